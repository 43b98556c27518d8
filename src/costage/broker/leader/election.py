"""Decides when a standby should become the active broker."""

import asyncio
import contextlib
import logging
import time

from costage.model.config import ClusterConfig, ProcessConfig
from costage.model.disk_monitor import DiskMonitor, describe_slow_disk
from costage.model.errors import UnavailableError
from costage.model.units import format_duration
from costage.protocol.api.store_api import PeerStatus, find_latest
from costage.store.codec import encode_value
from costage.store.etcd.client import EtcdClient, build_put
from costage.store.etcd.slow_members import CHECK_INTERVAL, list_slow_members, move_leader
from costage.store.log.deltas import CHALLENGER_KEY, Leader
from costage.store.log.follower import StateFollower
from costage.store.log.witnesses import PeerSurvey, evaluate_statuses
from costage.store.log.writer import TAKEOVER_TIMEOUT
from costage.store.peers import STATUS_TIMEOUT

CHALLENGE_DELAY = 2.0
"""How long a standby must reach more agents than the leader before the leader resigns."""
STARTUP_PEER_TIMEOUT = 5.0
MAX_CLOCK_OFFSET = 60.0
_RANK_DELAY = 0.1
_SLOW_SITE_DELAY = 1.0
_UNFIT_DELAY = 2 * TAKEOVER_TIMEOUT
"""A broker that is still indexing segments, or whose clock is off, leads only if no other does."""
_PEER_POLL_INTERVAL = 1.5
_PEER_RETRY_INTERVAL = 0.3
_MEMBER_POLL_INTERVAL = 1.0
_POLL_INTERVAL = 0.05
_ETCD_LEADER_CHECK_INTERVAL = 3.0

_logger = logging.getLogger(__name__)


class Election:
    def __init__(self, config: ClusterConfig, broker: ProcessConfig, follower: StateFollower, etcd: EtcdClient) -> None:
        self._config = config
        self._broker = broker
        self._follower = follower
        self._etcd = etcd
        self._started_at = time.monotonic()
        self._peer_statuses: dict[ProcessConfig, PeerStatus | None] = {}
        self._highest_epoch = 0
        self._logged_errors: dict[str, str] = {}
        self._clock_offsets: dict[ProcessConfig, float] = {}
        """How far this broker's clock is ahead of each peer that answers."""
        self._is_clock_off = self._is_disk_slow = self._is_member_slow = False

    async def monitor_peer(self, peer: ProcessConfig) -> None:
        while True:
            sent_at = time.monotonic()
            status = await self._follower.peers.get_status(peer)
            if not status and time.monotonic() > sent_at + STATUS_TIMEOUT + _POLL_INTERVAL:
                # The timeout passed while this broker was busy.
                status = await self._follower.peers.get_status(peer)
            self._peer_statuses[peer] = status
            self._clock_offsets.pop(peer, None)
            if status and status.time and time.monotonic() < sent_at + MAX_CLOCK_OFFSET / 2:
                self._clock_offsets[peer] = time.time() - status.time
            self._update_impairments()
            await asyncio.sleep(_PEER_POLL_INTERVAL if status else _PEER_RETRY_INTERVAL)

    async def monitor_disk(self) -> None:
        with DiskMonitor(self._broker.data_directory) as disk:
            while True:
                self._is_disk_slow = disk.check_is_slow()
                self._update_impairments()
                await asyncio.sleep(CHECK_INTERVAL)

    async def monitor_etcd_member(self) -> None:
        """Each of this broker's transactions waits for the member at its site."""
        addresses = {member.address for member in self._config.etcd if member.site == self._broker.site}
        while addresses:
            with contextlib.suppress(UnavailableError):
                self._is_member_slow = not addresses.isdisjoint(await list_slow_members(self._etcd, timeout=3))
            await asyncio.sleep(_MEMBER_POLL_INTERVAL)

    def _update_impairments(self) -> None:
        name, impairments = self._broker.name, []
        offsets = sorted(each for each in self._clock_offsets.values() if abs(each) > MAX_CLOCK_OFFSET)
        self._is_clock_off = 2 * len(offsets) > len(self._clock_offsets) + 1
        if self._is_clock_off:
            offset = offsets[len(offsets) // 2]
            difference = f"{format_duration(round(abs(offset)))} {'ahead of' if offset > 0 else 'behind'}"
            impairments.append(f"the clock of {name} is {difference} those of most agents and brokers")
        if self._is_disk_slow:
            impairments.append(describe_slow_disk(name))
        self._follower.impairments = tuple(impairments)

    def count_reachable_agents(self) -> int:
        return sum(self._peer_statuses.get(agent) is not None for agent in self._config.agents)

    def count_served_agents(self) -> int:
        """A standby with a higher count challenges the leader. A slow broker is still better than a cut-off one."""
        if self._follower.segments.is_failing or self._is_clock_off:
            return 0
        return max(self.count_reachable_agents() - (self._is_disk_slow or self._is_member_slow), 0)

    async def find_latest_positions(self) -> tuple[ProcessConfig | None, PeerSurvey]:
        """Return the latest peer if it is ahead, and what the peers know of lost deltas."""
        # The quorum may have formed, with a reverted member, since the latest polls of `monitor_peer`.
        statuses = await self._follower.collect_latest_statuses()
        latest_peer, latest_position = None, self._follower.logged.position
        for peer, status in (self._peer_statuses | statuses).items():
            if status and latest_position.precedes(status.position):
                latest_peer, latest_position = peer, status.position
        return latest_peer, evaluate_statuses(self._config, statuses)

    def record_epoch(self, epoch: int) -> None:
        self._highest_epoch = max(self._highest_epoch, epoch)

    def get_highest_epoch(self) -> int:
        positions = [status.position for status in self._peer_statuses.values() if status]
        return max(self._highest_epoch, find_latest([self._follower.logged.position, *positions]).epoch)

    def _is_ready(self) -> bool:
        follower = self._follower
        # Only the agents can tell a broker that has just started whether etcd has lost data.
        has_heard_agents = 2 * self.count_reachable_agents() > len(self._config.agents) or (
            follower.status.head.sequence > 0 and time.monotonic() - self._started_at > STARTUP_PEER_TIMEOUT
        )
        # Agents and brokers of an earlier release exit on the first delta that they cannot decode.
        if any(peer not in self._peer_statuses for peer in follower.peers.peers):
            return False
        if follower.peers.protocol_errors:
            if has_heard_agents and self._logged_errors != follower.peers.protocol_errors:
                self._logged_errors = dict(follower.peers.protocol_errors)
                _logger.error("not leading while an agent or broker runs another release: %s", self._logged_errors)
            return False
        has_state = follower.is_current or (follower.is_etcd_reachable and follower.is_etcd_behind)
        return has_heard_agents and has_state and not follower.catalog.is_rebuilding

    def _get_takeover_time(self, ready_at: float) -> float:
        leader = self._follower.status.leader
        holder = leader.broker or leader.successor
        free_at = self._follower.leader_seen_at
        if self._follower.namespace.get_stale_kinds() or self._follower.segments.is_failing or self._is_clock_off:
            free_at, ready_at = free_at + _UNFIT_DELAY, ready_at + _UNFIT_DELAY * self._is_clock_off
        elif self._is_disk_slow or self._is_member_slow:
            free_at += _SLOW_SITE_DELAY
        # An earlier process of the same name has ended, because this one holds its address.
        if holder == self._broker.name:
            return free_at
        # Brokers that start together become ready together, so the rank also delays from `ready_at`.
        rank_delay = _RANK_DELAY * [each for each in self._config.brokers if each.name != holder].index(self._broker)
        return max(ready_at, free_at + (TAKEOVER_TIMEOUT if holder else 0.0)) + rank_delay

    async def wait_for_turn(self) -> None:
        follower = self._follower
        ready_at = time.monotonic()
        challenge_at = ready_at + CHALLENGE_DELAY
        while not (self._is_ready() and time.monotonic() >= self._get_takeover_time(ready_at)):
            if not self._is_ready():
                ready_at = time.monotonic()
            is_fit = self._is_ready() and not follower.namespace.get_stale_kinds()
            if not is_fit or self.count_served_agents() <= follower.status.leader_agent_count:
                challenge_at = time.monotonic() + CHALLENGE_DELAY
            elif time.monotonic() >= challenge_at:
                challenge_at = time.monotonic() + CHALLENGE_DELAY
                challenge = encode_value(Leader(follower.status.leader.epoch, self._broker.name))
                with contextlib.suppress(UnavailableError):
                    await self._etcd.transact([], [build_put(CHALLENGER_KEY, challenge)], timeout=0.5)
            await asyncio.sleep(_POLL_INTERVAL)

    async def keep_etcd_leader_local(self) -> None:
        """With the etcd leader at the broker's site, a commit takes one round trip between sites instead of two."""
        members = sorted(self._config.etcd, key=lambda member: member.site != self._broker.site)
        if self._follower.state.jobs:
            # A move can drop a proposal, which would delay the first admissions after a failover.
            await asyncio.sleep(_ETCD_LEADER_CHECK_INTERVAL)
        while members[0].site == self._broker.site and not members[0].is_external:
            for member in members[1:]:
                with contextlib.suppress(UnavailableError):
                    await move_leader(self._etcd, member.address, members[0].address)
            await asyncio.sleep(_ETCD_LEADER_CHECK_INTERVAL)
