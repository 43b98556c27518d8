"""The real `ArchivePlanner` and `ChainSelector` between a broker that commits deltas and servers whose disks fail."""

import itertools

from costage.model.errors import CostageError, UnavailableError
from costage.model.records import ArchiveStatus, Server, ServerState
from costage.protocol.api.store_api import Position, find_latest
from costage.protocol.block.log_archive import ArchiveListing
from costage.store.log_archive import planner
from costage.store.log_archive.format import LogFile, Tip
from costage.store.log_archive.planner import ArchivePlanner, CommittedDelta
from costage.store.log_archive.selection import ChainSelector
from tests.simulation.simulator.invariants import InvariantError
from tests.simulation.simulator.kernel import Kernel, Process, Task
from tests.simulation.simulator.network import Network

IMAGE_SIZE, DELTA_SIZE = 1 << 20, 20_000
SEEK_TIME = 0.012
ROUND_TRIP = 0.06
"""The longest in `Network`."""
_DETECTION_DELAY = 3.0


class ArchiveServer(Process):
    def __init__(self, cluster, name, site):
        super().__init__(cluster, name, site)
        self.logs, self.epoch, self.sync_count, self.sync_time = {}, 0, 0, SEEK_TIME
        self.erased_position, self.first_logs = Position(), {}

    def handle_start(self):
        self._fence = self.epoch, 0

    async def list_logs(self, fence):
        self._fence = max(self._fence, fence)
        return list(self.logs.values())

    async def change_logs(self, fence, log, expected=None, erased_position=None):
        """Extend the log `expected`, or else replace all logs."""
        await self.sleep(self.sync_time)
        if fence < self._fence or (expected and self.logs.get(expected.name) != expected):
            raise UnavailableError("the fence or the size is outdated")
        self._fence, self.epoch, self.sync_count = fence, fence[0], self.sync_count + 1
        self.logs = {**(self.logs if expected else {}), **({log.name: log} if log else {})}
        self.erased_position = find_latest([self.erased_position, erased_position or Position()])
        self.first_logs = self.first_logs or self.logs
        return log


class Leader(Process):
    """Each start is a new term."""

    def handle_start(self):
        cluster, self._fences, self._serial_numbers, self._waiters = self.cluster, {}, itertools.count(1), []
        self._wakeup_time = None
        cluster.commit_delta(self.incarnation)
        self.planner = ArchivePlanner(
            self.get_time(),
            cluster.records,
            cluster.deltas[-300:],
            lambda: {each.site for each in cluster.records.values()},
            cluster.statuses[-1],
        )
        self._run_planner()

    def commit_change(self, is_awaited):
        self.planner.add_delta(delta := self.cluster.commit_delta(self.incarnation))
        if is_awaited:
            self.planner.request_sync(self.get_time(), delta.position.sequence)
            self._waiters.append((delta.position.sequence, self.kernel.now))
        self._run_planner()

    def _run_planner(self):
        if (status := self.planner.plan_status(now := self.get_time())) != self.planner.status:
            self.planner.add_delta(self.cluster.commit_delta(self.incarnation, status))
            self.planner.handle_status(now, status)
        for command in self.planner.take_commands(now):
            Task(self._run_command(command))
        while self._waiters and self._waiters[0][0] <= self.planner.archived_sequence:
            sequence, requested_at = self._waiters.pop(0)
            self.cluster.record_acknowledgement(sequence, self.kernel.now - requested_at)
        if (wakeup_time := self.planner.get_wakeup_time()) != self._wakeup_time:
            self._wakeup_time = wakeup_time
            self.call_later(wakeup_time - now + 1e-6, self._run_planner)

    async def _run_command(self, command):
        name, plan, log = command.server.name, self.planner, None
        server = self.cluster.servers[name]
        match command:
            case planner.InspectCopy():
                self._fences[name] = self.incarnation, next(self._serial_numbers)
                handler, arguments = server.list_logs, ()
            case planner.RewriteCopy():
                tip = Tip(self.cluster.deltas[-1].position, IMAGE_SIZE, self.get_time())
                handler, arguments = server.change_logs, [LogFile(f"logs/0-{self.random.random()}", IMAGE_SIZE, tip)]
                self.cluster.rewrite_count += 1
            case planner.ExtendCopy(_, old, deltas):
                if [each.previous_digest for each in deltas] != [old.tip.position.digest] + [
                    each.position.digest for each in deltas[:-1]
                ]:
                    raise InvariantError("broken chain", f"{name} receives deltas that do not follow {old.tip}")
                tip = Tip(deltas[-1].position, old.tip.image_size, old.tip.image_time)
                handler, arguments = (
                    server.change_logs,
                    (LogFile(old.name, old.size + DELTA_SIZE * len(deltas), tip), old),
                )
            case planner.EraseCopy():
                handler, arguments = server.change_logs, [None, None, command.position]
        plan.handle_call(self.get_time(), name, is_running=True)
        try:
            log = await self.cluster.network.call(self, server, handler, self._fences[name], *arguments)
        except CostageError:
            plan.handle_failure(self.get_time(), name)
        else:
            log = next(iter(log), None) if isinstance(log, list) else log
            plan.handle_success(self.get_time(), name, log, has_files=bool(log))
        self._run_planner()


class ArchiveCluster:
    agents = ()

    def __init__(self, seed, server_counts):
        """`server_counts` is by site. The broker is at the first one."""
        self.kernel = Kernel(seed)
        self.network, self.deltas, self.delays = Network(self.kernel), [], []
        self.acknowledged_sequence = self.rewrite_count = 0
        self.statuses = [ArchiveStatus()]
        """By sequence."""
        self.servers = {
            (name := f"{site}-{index}"): ArchiveServer(self, name, site).start()
            for site, count in server_counts.items()
            for index in range(count)
        }
        self.records = {}
        self.controller = Process(self, "controller", None).start()
        self._report_servers()
        self.controller.call_periodically(_DETECTION_DELAY, self._report_servers)
        self.leader = Leader(self, "broker", next(iter(server_counts))).start()

    def _report_servers(self):
        for name, server in self.servers.items():
            state = ServerState.UP if server.is_responsive else ServerState.UNREACHABLE
            is_draining = name in self.records and self.records[name].is_draining
            self.records[name] = Server(name, server.site, f"{name}:1", 1, 1.0, "", state, is_draining)

    def commit_delta(self, epoch, status=None):
        self.statuses.append(status or self.statuses[-1])
        head = self.deltas[-1].position if self.deltas else Position()
        position = Position(epoch, head.sequence + 1, self.kernel.random.randbytes(8))
        self.deltas.append(CommittedDelta(head.digest, position, b"", committed_at=self.controller.get_time()))
        return self.deltas[-1]

    def run_load(self, duration, rate=20, awaited_fraction=0.5):
        for _ in range(int(duration * rate)):
            self.leader.commit_change(self.kernel.random.random() < awaited_fraction)
            self.kernel.advance_time(1 / rate)

    def list_holders(self, site):
        return [name for name, server in self.servers.items() if server.site == site and server.logs]

    def record_acknowledgement(self, sequence, delay):
        self.acknowledged_sequence = sequence
        self.delays.append(delay)

    def recover_sequence(self, silent_names=(), erased_names=(), old_names=()):
        """Return the last delta of the chain that a recovery would replay now, or None if it would wait."""
        selector, tips = ChainSelector({name: server.site for name, server in self.servers.items()}), {}
        for name, server in self.servers.items():
            if name not in silent_names:
                is_intact = name not in erased_names and name not in old_names
                logs = server.logs if is_intact else server.first_logs if name in old_names else {}
                listing = ArchiveListing([], True, 1, 0, is_intact, server.erased_position if is_intact else Position())
                selector.handle_listing(name, listing, list(logs.values()))
                tips |= {(name, log.name): log.tip for log in logs.values()}
        while key := selector.find_unread_log():
            selector.handle_log(*key, tips[key])
            selector.handle_state(tips[key].position, self.statuses[tips[key].position.sequence].excluded_names)
        if selector.list_awaited_servers():
            return None
        return tips[key].position.sequence if (key := selector.get_latest_log()) else 0

    def check_recoveries(self, sites):
        """No acknowledged delta is lost because any servers are silent, nor if one site's disks are old or empty."""
        generator, names = self.kernel.random, sorted(self.servers)
        silent_sets = [generator.sample(names, generator.randint(0, len(names))) for _ in range(3)]
        silent_sets += [sorted(status.excluded_names) for status in set(self.statuses)]
        cases = [(silent_names, (), ()) for silent_names in silent_sets]
        for site in sites:
            site_names = [name for name in names if self.servers[name].site == site]
            cases += [(site_names, (), ()), ((), site_names, ()), (generator.choice(silent_sets[:3]), (), site_names)]
        for case in cases:
            if (sequence := self.recover_sequence(*case)) is not None and sequence < self.acknowledged_sequence:
                raise InvariantError(
                    "unarchived change", f"with silent, erased and old {case}, a recovery ends at delta {sequence}"
                )
