"""The broker process: a standby that follows the log, and the active broker whenever it wins the election."""

import asyncio
import contextlib
import logging
import time
from pathlib import Path
from typing import Any

from costage.broker.indexes import StateIndexes
from costage.broker.leader.audit import describe_request, write_entries
from costage.broker.leader.core_runner import CoreRunner
from costage.broker.leader.election import Election
from costage.broker.leader.term import Term
from costage.broker.names.registrar import commit_segments, stage_segment
from costage.model.config import ClusterConfig, ProcessConfig, load_config
from costage.model.errors import NotLeaderError, UnavailableError, UsageError
from costage.model.identity import Identity
from costage.protocol.api.read_lease_api import RenewReadLease
from costage.protocol.api.store_api import CommitSegments, StageSegment
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest, list_subtypes
from costage.protocol.rpc.conditions import Revision
from costage.protocol.rpc.server import RpcServer
from costage.scheduler.tape.clock import LeaderClock
from costage.store.etcd.client import EtcdClient, connect_etcd
from costage.store.log.follower import StateFollower
from costage.store.log.writer import TAKEOVER_TIMEOUT, LogWriter

_FAILURE_DELAY = 1.0
_LEADER_SILENCE = 1.0
_INDEX_INTERVAL = 1.0

_logger = logging.getLogger(__name__)


class BrokerService:
    def __init__(
        self, config: ClusterConfig, config_path: Path, broker: ProcessConfig, follower: StateFollower, etcd: EtcdClient
    ) -> None:
        self._config_path = config_path
        self._config = config
        self._broker = broker
        self._follower = follower
        self._etcd = etcd
        self._election = Election(config, broker, follower, etcd)
        self._term: Term | None = None
        self._indexes = self._build_indexes()
        self._leader_clock = LeaderClock(follower.state)
        follower.listeners.append(self._leader_clock.record_state_time)
        follower.is_leading = lambda: self.get_revision() is not None

    def _build_indexes(self) -> StateIndexes:
        return StateIndexes(self._config, self._follower.state, self._follower.namespace, self._follower.state.time)

    async def handle_request(self, identity: Identity, request: Any) -> Any:
        if handler := self._follower.handlers.get(type(request)):
            return await handler(identity, request)
        runner = self._get_runner() or await self._wait_for_takeover()
        if isinstance(request, ChangeRequest) and type(request) not in runner.core.handlers:
            assert not request.needs_receipt(), "only the core's handlers get receipts"
            runner.core.guard.tracker.check_condition(runner.get_time(), request.condition, request.list_subjects())
        read_leases = self._term and self._term.read_leases
        assert read_leases, "a term has its grantor before its runner"
        match request:
            case RenewReadLease():
                runner.require_leadership()
                lease = read_leases.renew_lease(identity, request)
                if self._get_runner() is None:  # The heartbeat thread may just have ended a lapse.
                    raise NotLeaderError(f"{self._broker.name} has yet to confirm that no other broker has led")
                return lease
            case StageSegment():
                return await stage_segment(runner, identity, request)
            case CommitSegments():
                reply = await commit_segments(runner, identity, request)
                write_entries([describe_request(identity, request)])
                return reply
        return await read_leases.hold_error(runner.handle_request(identity, request))

    def get_revision(self) -> Revision | None:
        runner = self._get_runner()
        return runner.core.guard.tracker.get_revision(runner.get_time()) if runner and runner.is_active else None

    def _get_runner(self) -> CoreRunner | None:
        return self._term.runner if self._term and not self._term.has_lapsed else None

    async def _wait_for_takeover(self) -> CoreRunner:
        """Hold a request while the leader is silent, so that its sender neither polls nor loses time."""
        if time.monotonic() - self._follower.leader_seen_at > _LEADER_SILENCE or self._term:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TAKEOVER_TIMEOUT):
                    await self._follower.wait_until(lambda: self._get_runner() is not None)
        if runner := self._get_runner():
            return runner
        raise NotLeaderError(self._follower.recovery_obstacle or f"{self._broker.name} is a standby")

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for peer in self._follower.peers.peers:
                tasks.create_task(self._election.monitor_peer(peer))
            tasks.create_task(self._election.monitor_disk())
            tasks.create_task(self._election.monitor_etcd_member())
            tasks.create_task(self._maintain_indexes())
            while True:
                await self._election.wait_for_turn()
                await self._run_term()

    async def _maintain_indexes(self) -> None:
        while True:
            await asyncio.sleep(0 if self._term is None and self._indexes.run_deferred_step() else _INDEX_INTERVAL)

    async def _run_term(self) -> None:
        follower = self._follower
        min_epoch = self._election.get_highest_epoch() + 1
        writer = LogWriter(
            self._etcd, follower.logged, follower.status, self._broker.name, min_epoch, follower.segments
        )
        writer.entry_listener = follower.environments.save_entries
        term = self._term = Term(self._indexes, follower, self._election, writer, self._leader_clock, self._config_path)
        await follower.stop_following()
        delay = 0.0
        try:
            try:
                await writer.claim_leadership()
            except NotLeaderError:
                _logger.info("remaining a standby: another broker has won the election or sent a heartbeat")
            else:
                # In its own task, because a failed task group cancels the task that runs it.
                await asyncio.create_task(term.run())
        except* UnavailableError as group:
            _logger.warning("returning to standby: %s", group.exceptions)
        except* Exception:
            _logger.exception("returning to standby, without the uncommitted changes, after an internal error")
            follower.logged.detach_from_log()
            self._indexes.close()
            self._indexes, delay = self._build_indexes(), _FAILURE_DELAY
        finally:
            self._term = None
            await writer.resign(term.successor)
        follower.resume_following()
        await asyncio.sleep(delay)


async def run_service(config_path: Path, name: str) -> None:
    config = load_config(config_path)
    broker = next((broker for broker in config.brokers if broker.name == name), None)
    if broker is None:
        raise UsageError(f"{config_path} has no broker named {name!r}")
    async with StateFollower(config, broker) as follower, connect_etcd(config, broker.site) as etcd:
        service = BrokerService(config, config_path, broker, follower, etcd)
        request_types = [*follower.handlers, *list_subtypes(BrokerRequest)]
        server = RpcServer(config.security_directory, request_types, service.handle_request, service.get_revision)
        server.application.add_routes(follower.routes)
        try:
            await server.start(broker.address)
            await service.run()
        finally:
            await server.close()
