"""A model of etcd's fenced log, and the shell that elects a broker and runs the real `BrokerCore` on it."""

import contextlib
import copy
import hashlib
from collections import defaultdict

import msgspec

from costage.broker.core import BrokerCore
from costage.model.errors import CostageError, NotLeaderError, SupersededError, UnavailableError
from costage.model.identity import Identity
from costage.model.state import Delta
from costage.protocol.api.store_api import Position
from costage.protocol.rpc.base import ChangeRequest, GetRevision
from costage.protocol.rpc.conditions import RevisionCache
from costage.store.log.writer import LEASE_DURATION, TAKEOVER_TIMEOUT
from costage.store.names.namespace import Namespace
from tests.simulation.simulator.kernel import Future, Process, Task

CONTENT_KEY = b"simulation"
SERVICE = Identity("service", is_service=True)
TICK_INTERVAL = 0.25
_HEARTBEAT_INTERVAL = 0.5
_IDLE_COMMIT_INTERVAL = 5.0


class Etcd:
    """Linearizable, and available at each site that is connected to a majority of the members' sites."""

    def __init__(self, cluster):
        self._cluster = cluster
        self.deltas = []
        self.digest = hashlib.sha256()
        self.epoch = 0
        self.heartbeat_time = -TAKEOVER_TIMEOUT
        self.outage_count = 0
        self.member_positions = defaultdict(Position)
        """By site, the latest delta on the member's disk."""
        self.non_voting_site = None

    def _list_members(self, client_site):
        cluster, absent_sites = self._cluster, (self._cluster.destroyed_site, self.non_voting_site)
        return [
            site
            for site in cluster.broker_sites
            if site not in absent_sites and cluster.network.are_connected(client_site, site)
        ]

    def is_available(self, process):
        has_quorum = 2 * len(self._list_members(process.site)) > len(self._cluster.broker_sites)
        return has_quorum and not (self.outage_count or process.is_mute)

    def claim_leadership(self, site):
        if self._cluster.kernel.now - self.heartbeat_time < TAKEOVER_TIMEOUT:
            return None
        self.epoch, self._leader_site = self.epoch + 1, site
        self.renew_lease(self.epoch)
        return self.epoch

    def renew_lease(self, epoch):
        if epoch == self.epoch:
            self.heartbeat_time = self._cluster.kernel.now
        return epoch == self.epoch

    def append_delta(self, delta):
        """Return whether the log has `delta`, which an earlier attempt may have appended."""
        if delta.sequence <= len(self.deltas):
            return self.deltas[delta.sequence - 1].epoch == delta.epoch
        if delta.epoch != self.epoch:
            return False
        data = msgspec.msgpack.encode(delta)
        self.digest.update(data)
        self.deltas.append(msgspec.msgpack.decode(data, type=Delta))
        for site in self._list_members(self._leader_site):
            self.member_positions[site] = Position(delta.epoch, delta.sequence)
        self._cluster.handle_commit(self.deltas[-1])
        return True


class Broker(Process):
    core = None

    def handle_start(self):
        self._epoch = self.core = None
        self.call_periodically(_HEARTBEAT_INTERVAL, self._attempt_election)

    @property
    def is_leader(self):
        return self.is_running and self.core is not None and self.kernel.now < self._lease_deadline

    def get_leader_time(self):
        return self.kernel.now + self._term_offset

    def _attempt_election(self):
        etcd = self.cluster.etcd
        if self._epoch is None and etcd.is_available(self) and (epoch := etcd.claim_leadership(self.site)):
            self.kernel.trace(self.name, "leads epoch", epoch)
            self._epoch, self._state = epoch, self.cluster.load_state(len(etcd.deltas))
            self._term_offset = max(self.get_time(), self._state.time) - self.kernel.now
            self._lease_deadline = self.kernel.now + LEASE_DURATION
            self._changes, self._waiters, self._wakeup = [], [], Future()
            self._is_committing, self._needs_core = False, True
            self._tasks = [Task(self._send_heartbeats()), Task(self._run_core()), Task(self._publish_files())]

    def _end_term(self):
        self._epoch = self.core = None
        for task in self._tasks:
            task.cancel()

    async def _transact(self, operation, argument):
        """Repeat a transaction until its reply arrives. One whose reply is lost has taken effect."""
        etcd, network = self.cluster.etcd, self.cluster.network
        while True:
            await self.sleep(self.random.uniform(0.002, 0.03))
            if etcd.is_available(self):
                result = operation(argument)
                await self.sleep(self.random.uniform(0.002, 0.03))
                if etcd.is_available(self) and not network.draw_error():
                    return result
            await self.sleep(0.5)

    async def _send_heartbeats(self):
        while True:
            sent_at = self.kernel.now
            if not await self._transact(self.cluster.etcd.renew_lease, self._epoch):
                return self._end_term()
            if self.kernel.now > self._lease_deadline + _HEARTBEAT_INTERVAL:
                self.core, self._needs_core = None, True
            self._lease_deadline = sent_at + LEASE_DURATION
            await self.sleep(_HEARTBEAT_INTERVAL if self.kernel.now < self._lease_deadline else 0.0)

    def _build_core(self):
        self._state.observers.clear()
        namespace = Namespace(self.cluster.catalog, self._state)
        self.core = BrokerCore(self.cluster.config, self._state, namespace, CONTENT_KEY, self.get_leader_time())
        self._needs_core = False

    async def _publish_files(self):
        while True:
            await self.sleep(2.0)
            with contextlib.suppress(UnavailableError):
                core = self.core
                if self.is_leader and (publication := core.write_requests.select_publication(self.get_leader_time())):
                    segment_id = str(len(self.cluster.segments))
                    self.cluster.segments[segment_id] = publication.segment
                    await self.sleep(self.random.uniform(0.01, 1.0))
                    if self.is_leader and self.core is core:
                        core.write_requests.publish_files(self.get_leader_time(), publication, segment_id)

    async def _run_core(self):
        state = self._state
        is_first_delta = True
        while True:
            now = self.get_leader_time()
            if not is_first_delta and self.kernel.now < self._lease_deadline:
                if self._needs_core:
                    self._build_core()
                self.core.handle_tick(now)
                self._changes += self.core.take_changes()
            waiters, self._waiters = self._waiters, []
            if self._changes or is_first_delta or now - state.time > _IDLE_COMMIT_INTERVAL:
                delta, self._changes = Delta(state.sequence + 1, self._epoch, now, self._changes), []
                self._is_committing = True
                if not await self._transact(self.cluster.etcd.append_delta, delta):
                    return self._end_term()
                state.sequence, state.epoch, state.time = delta.sequence, delta.epoch, delta.time
                self._is_committing = is_first_delta = False
            for waiter in waiters:
                waiter.set_result()
            if not self._waiters:
                self._wakeup = self.sleep(TICK_INTERVAL)
                await self._wakeup

    async def handle_request(self, identity, request):
        if not self.is_leader:
            raise NotLeaderError(f"{self.name} is a standby")
        reply = Future()
        try:
            reply.set_result(self.core.receive_request(self.get_leader_time(), identity, request))
        except CostageError as error:
            reply.set_result(error)
        self._changes += self.core.take_changes()
        await self.wait_for_commit()
        return await reply

    async def answer_request(self, identity, request):
        """Return the reply or the error, with the revision that accompanies it."""
        try:
            result = await self.handle_request(identity, request)
        except CostageError as error:
            result = error
        return result, self.core.guard.tracker.get_revision(self.get_leader_time()) if self.is_leader else None

    async def wait_for_commit(self):
        if self._changes or self._is_committing:
            self._waiters.append(Future())
            self.call_later(0.0, self._wakeup.set_result)
            await self._waiters[-1]


class BrokerClient:
    def __init__(self, process):
        self._process = process
        self._leader = None
        self.revisions = RevisionCache()

    async def call(self, identity, request):
        if not isinstance(request, ChangeRequest):
            return await self.forward_request(identity, request)
        condition = request.condition
        condition.request_id = condition.request_id or self._process.random.randbytes(16).hex()
        while True:
            revision = self.revisions.get_revision(self._process.kernel.now)
            condition.renew(revision or await self.forward_request(identity, GetRevision()))
            # The network passes objects by reference, and a delayed copy must keep its revision.
            message = msgspec.structs.replace(request, condition=copy.copy(condition))
            with contextlib.suppress(SupersededError):
                return await self.forward_request(identity, message)

    async def forward_request(self, identity, request):
        """Ask the latest leader, then all brokers. Raises UnavailableError if none answers."""
        if self._leader:
            with contextlib.suppress(UnavailableError):
                return await self._call_any([self._leader], identity, request)
        self._leader = None
        return await self._call_any(self._process.cluster.brokers, identity, request)

    def _call_any(self, brokers, identity, request):
        process, outcome, pending = self._process, Future(), list(brokers)
        for broker in brokers:

            def handle_reply(reply, broker=broker):
                result, revision = reply if isinstance(reply, tuple) else (reply, None)
                if revision:
                    self.revisions.record_revision(process.kernel.now, revision)
                pending.remove(broker)
                if not isinstance(result, UnavailableError):
                    self._leader = broker
                if not isinstance(result, UnavailableError) or not pending:
                    outcome.set_result(result)

            process.cluster.network.call(
                process,
                broker,
                broker.answer_request,
                identity,
                request,
                timeout=1.0,
                callback=handle_reply,
                may_repeat=True,
            )
        return outcome

    async def call_until_answered(self, identity, request):
        while True:
            try:
                return await self.call(identity, request)
            except UnavailableError as error:
                self._process.kernel.trace(self._process.name, "repeats", type(request).__name__, error)
                await self._process.sleep(1.0)
