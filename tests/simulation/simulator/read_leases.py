"""The real `ReadLeaseTable` and `ReadLeaseHolder` between brokers that fail over and agents whose watches lag.

Each save gives its path a new version. No lookup may return an older one than a client knew at its start.
"""

import math
from collections import Counter, defaultdict

from costage.model.errors import NotLeaderError, UnavailableError
from costage.protocol.api.read_lease_api import READ_LEASE_DURATION
from costage.protocol.api.store_api import Position
from costage.store.log.deltas import HEARTBEAT_INTERVAL
from costage.store.log.writer import LEASE_DURATION, TAKEOVER_TIMEOUT
from costage.store.read_leases.holder import ReadLeaseHolder
from costage.store.read_leases.scopes import get_scope
from costage.store.read_leases.table import ReadLeaseTable
from tests.simulation.simulator.invariants import InvariantError
from tests.simulation.simulator.kernel import Future, Kernel, Process, Task
from tests.simulation.simulator.network import Network

SITES = "east", "west", "north"
ONE_WAY_TIME = 0.02
_POLL_INTERVAL = 0.01
_LOOKUP_TIMEOUT = 1.5


class _SiteProcess(Process):
    """Its monotonic clock has its own origin and rate, and runs on while it is paused."""

    def __init__(self, cluster, name, site):
        super().__init__(cluster, name, site)
        self._clock_rate, self.clock_offset = self.random.uniform(0.992, 1.008), self.random.uniform(0, 1000)

    def get_time(self):
        return self.clock_offset + self.kernel.now * self._clock_rate

    @property
    def reaches_etcd(self):
        return sum(self.cluster.network.are_connected(self.site, site) for site in SITES) > len(SITES) / 2

    async def transact(self, operation):
        await self.sleep(ONE_WAY_TIME)
        while not self.reaches_etcd:
            await self.sleep(0.2)
        result = operation()
        await self.sleep(ONE_WAY_TIME)
        return result


class Broker(_SiteProcess):
    def handle_start(self):
        self.epoch = self.table = None
        self._seen_heartbeat, self._leader_seen_at = None, self.get_time()
        self.call_periodically(0.1, self._attempt_election)

    def _attempt_election(self):
        etcd = self.cluster
        if self.epoch is not None or not self.reaches_etcd:
            return
        if self._seen_heartbeat != etcd.heartbeat_count:
            self._seen_heartbeat, self._leader_seen_at = etcd.heartbeat_count, self.get_time()
        if etcd.leader in (None, self) or self.get_time() > self._leader_seen_at + TAKEOVER_TIMEOUT:
            heartbeat_time = self.get_time() if etcd.was_lost else self._leader_seen_at
            etcd.epoch, etcd.leader, etcd.was_lost = etcd.epoch + 1, self, False
            etcd.heartbeat_count += 1
            self.epoch, self._heartbeat_time, self._saves = etcd.epoch, -math.inf, []
            self._head = etcd.append_delta(self.epoch, [])
            self.table = ReadLeaseTable(self._head, heartbeat_time)
            self._tasks = Task(self._send_heartbeats()), Task(self._commit_saves())

    def end_term(self):
        self.epoch = self.table = None
        for task in self._tasks:
            task.cancel()

    async def _send_heartbeats(self):
        def put_heartbeat():
            self.cluster.heartbeat_count += (
                is_leader := self.cluster.epoch == self.epoch and not self.cluster.was_lost
            )
            return is_leader

        while True:
            sent_at = self.get_time()
            if not await self.transact(put_heartbeat):
                return self.end_term()
            self._heartbeat_time = sent_at
            await self.sleep(HEARTBEAT_INTERVAL)

    async def _commit_saves(self):
        while True:
            while not self._saves:
                await self.sleep(_POLL_INTERVAL)
            saves, self._saves = self._saves, []
            paths = [path for path, _ in saves]
            self.table.begin_commit(self.get_time(), self._head.sequence + 1, set(map(get_scope, paths)))
            if not (head := await self.transact(lambda paths=paths: self.cluster.append_delta(self.epoch, paths))):
                return self.end_term()
            self._head = head
            self.table.finish_commit(self.get_time())
            for _, future in saves:
                future.set_result(head.sequence)

    def _require_leadership(self):
        if self.table is None or self.get_time() >= self._heartbeat_time + LEASE_DURATION:
            raise NotLeaderError(f"{self.name} is a standby")

    def renew_lease(self, request):
        self._require_leadership()
        return self.table.renew_lease(self.get_time(), self._heartbeat_time, request)

    async def save_output(self, path):
        self._require_leadership()
        table = self.table
        self._saves.append((path, future := Future()))
        sequence = await future
        await self.sleep(2 * ONE_WAY_TIME)  # The log archive.
        archived_at = self.kernel.now
        while self.get_time() < table.get_visible_time(sequence, [get_scope(path)]):
            await self.sleep(_POLL_INTERVAL)
        self.cluster.save_delays[path].append((archived_at, self.kernel.now - archived_at))
        return sequence


class Agent(_SiteProcess):
    watch_lag = 0.0

    def handle_start(self):
        """The disk may be old."""
        self.position, self.versions = Position(), Counter()
        self._apply_deltas(self.random.randint(0, len(self.cluster.deltas)))
        self.holder = ReadLeaseHolder(self.random.getrandbits(63), self.get_time(), self.position)
        self._request_count = self._waiter_count = 0
        self.call_periodically(_POLL_INTERVAL, self._run_step)

    def _apply_deltas(self, sequence):
        changed_paths = set()
        for position, paths, _ in self.cluster.deltas[self.position.sequence : sequence]:
            self.position = position
            self.versions |= dict.fromkeys(paths, self.position.sequence)
            changed_paths.update(paths)
        return changed_paths

    def _run_step(self):
        deltas, sequence = self.cluster.deltas, self.position.sequence
        while self.reaches_etcd and sequence < len(deltas) and deltas[sequence][2] + self.watch_lag <= self.kernel.now:
            sequence += 1
        paths, now = self._apply_deltas(sequence), self.get_time()
        self.holder.record_changes(now, self.position, paths)
        if self.holder.get_renewal_time(now) <= now or (self._waiter_count and not self._request_count):
            request = self.holder.take_request(now)
            self._request_count += len(self.cluster.brokers)

            def handle_reply(reply):
                self._request_count -= 1
                if not isinstance(reply, Exception):
                    self.holder.handle_reply(self.get_time(), now, request, reply)

            for broker in self.cluster.brokers:
                options = {"timeout": 10 * READ_LEASE_DURATION, "callback": handle_reply, "may_repeat": True}
                self.cluster.network.call(self, broker, broker.renew_lease, request, **options)

    async def look_up(self, path):
        scopes, deadline = [get_scope(path)], self.kernel.now + _LOOKUP_TIMEOUT
        self.holder.watch_scopes(self.get_time(), scopes)
        is_local = self.holder.has_lease(self.get_time(), scopes)
        head_sequence = 0 if is_local else await self.transact(lambda: len(self.cluster.deltas))
        while self.position.sequence < head_sequence:
            if self.kernel.now > deadline:
                raise UnavailableError(f"{self.name} cannot confirm its state")
            await self.sleep(_POLL_INTERVAL)
        version, changes = self.versions[path], self.holder.find_invisible_changes([path])
        self._waiter_count += 1
        while changes and not self.holder.is_visible(self.get_time(), changes):
            is_local = await self.sleep(_POLL_INTERVAL)
        self._waiter_count -= 1
        self.cluster.lookup_counts[self.site, bool(is_local)] += 1
        return version


class LeaseCluster:
    """Also stands for etcd. A recovery of lost control state restores every delta, but not the heartbeats."""

    def __init__(self, seed):
        self.kernel = Kernel(seed)
        self.network = Network(self.kernel)
        self.deltas, self.epoch, self.leader, self.heartbeat_count, self.was_lost = [], 0, None, 0, False
        self.servers = {}
        self.known_versions, self.lookup_counts, self.save_delays = Counter(), Counter(), defaultdict(list)
        self.controller = Process(self, "controller", None).start()
        self.brokers = [Broker(self, f"broker-{site}", site).start() for site in SITES]
        self.agents = [Agent(self, f"agent-{site}", site).start() for site in SITES]
        self.clients = {site: Process(self, f"client-{site}", site).start() for site in SITES}

    def append_delta(self, epoch, paths):
        if epoch != self.epoch or self.was_lost:
            return None
        self.deltas.append((Position(epoch, len(self.deltas) + 1), paths, self.kernel.now))
        return self.deltas[-1][0]

    def lose_control_state(self):
        """The leader keeps its own lease until its next heartbeat, but a standby claims at once."""
        self.leader, self.was_lost = None, True

    def _record_version(self, path, version):
        if not isinstance(version, Exception):
            self.known_versions[path] = max(self.known_versions[path], version)

    def save_output(self, path):
        if broker := self.leader:
            client, callback = self.clients[broker.site], lambda version: self._record_version(path, version)
            self.network.call(client, broker, broker.save_output, path, timeout=10, callback=callback)

    def look_up(self, agent, path):
        known_version, started_at = self.known_versions[path], self.kernel.now

        def check_version(version):
            if not isinstance(version, Exception) and version < known_version:
                message = (
                    f"{agent.name} gave version {version} of {path}, but {known_version} was known by {started_at}"
                )
                raise InvariantError("stale lookup", message)
            self._record_version(path, version)

        self.network.call(self.clients[agent.site], agent, agent.look_up, path, timeout=10, callback=check_version)

    def run_load(self, duration, saved_paths, watched_paths, save_rate=10):
        generator = self.kernel.random
        for _ in range(round(duration / 0.02)):
            if saved_paths and generator.random() < 0.02 * save_rate:
                self.save_output(generator.choice(saved_paths))
            for agent in self.agents:
                self.look_up(agent, generator.choice(watched_paths))
            self.kernel.advance_time(0.02)
