"""One run: a cluster, a workload and faults drawn from a seed, then convergence without faults."""

import functools
import math
from collections import Counter

from msgspec.structs import replace

from costage.model.jobs import JobState
from costage.model.segments import CatalogSegment
from costage.model.state import ClusterState
from costage.protocol.api.job_api import CancelJob, ListJobs
from costage.store.catalog.index import Catalog
from tests.simulation.simulator.agents import Agent
from tests.simulation.simulator.brokers import SERVICE, Broker, Etcd
from tests.simulation.simulator.faults import FaultInjector
from tests.simulation.simulator.invariants import InvariantError
from tests.simulation.simulator.invariants.convergence import find_divergence
from tests.simulation.simulator.invariants.copies import CopyChecker
from tests.simulation.simulator.invariants.durability import DurabilityChecker
from tests.simulation.simulator.invariants.names import NameChecker
from tests.simulation.simulator.invariants.reads import ReadChecker
from tests.simulation.simulator.invariants.recalls import RecallChecker
from tests.simulation.simulator.invariants.reservations import ReservationChecker
from tests.simulation.simulator.kernel import Kernel, Process
from tests.simulation.simulator.movers import Mover
from tests.simulation.simulator.network import Network
from tests.simulation.simulator.servers import BlockServer
from tests.simulation.simulator.tape_writes import TapeSystem
from tests.simulation.simulator.topology import build_server_config, draw_config, draw_files
from tests.simulation.simulator.workload import Workload

FAULT_DURATION = 30.0
CONVERGENCE_TIMEOUT = 400.0


class Cluster:
    def __init__(self, seed, *, fault_names=(), is_idle=False, is_tracing=False):
        """`fault_names` replaces the seed's choice of fault kinds. With `is_idle`, no load or fault is drawn."""
        self.kernel = Kernel(seed, is_tracing)
        generator = self.kernel.random
        self.config, self.files = draw_config(generator), draw_files(generator)
        self.catalog = Catalog()
        self.catalog.add_files(self.files)
        self.tape_error_counts = {
            file.path: generator.choice([1, 1, math.inf])
            for file in self.files
            if file.size and generator.random() < 0.05
        }
        """By path, how many further tape reads fail."""
        self.tape = TapeSystem(self)
        self.segments = {}
        self.max_clock_skew = generator.choice([0.0, 0.0, 1.0, 20.0])
        self.event_counts = Counter()
        self.destroyed_site = None
        self.broker_sites = [broker.site for broker in self.config.brokers]
        self.network, self.etcd = Network(self.kernel), Etcd(self)
        self.controller = Process(self, "controller", None).start()
        """Runs the faults and the checks, and never fails."""
        self.state = self.load_state(0)
        """What the log holds. Only the checks read it."""
        self.brokers = [Broker(self, config.name, config.site) for config in self.config.brokers]
        self.agents = [Agent(self, config) for config in self.config.agents]
        self.movers = [Mover(self, config) for config in self.config.movers]
        self.servers = {config.name: BlockServer(self, config) for config in self.config.servers}
        self.copies, self.reads, self.recalls = CopyChecker(self), ReadChecker(self), RecallChecker(self)
        self.durability, self.reservations = DurabilityChecker(self), ReservationChecker(self)
        self.names = NameChecker(self)
        self.workload, self._faults = Workload(self), FaultInjector(self, FAULT_DURATION)
        if not is_idle:
            self.workload.schedule_actions(FAULT_DURATION + 5)
            self._faults.schedule_faults(FAULT_DURATION, fault_names)
        for process in self.list_processes():
            self.start_process(process)

    def load_state(self, sequence):
        state = ClusterState()
        state.next_file_id = len(self.files)
        for delta in self.etcd.deltas[:sequence]:
            state.apply_delta(delta)
        return state

    def handle_commit(self, delta):
        for change in delta.changes:
            self.kernel.trace(f"delta {delta.sequence}:", change)
        for record in (change for change in delta.changes if isinstance(change, CatalogSegment)):
            self.catalog.load_segment(record, self.segments[record.segment_id])
            self.tape.check_publication(self.segments[record.segment_id])
        self.state.apply_delta(delta)
        for agent in self.agents:
            if agent.is_running:
                agent.call_later(self.kernel.random.uniform(0.001, 0.1), agent.follow_log)

    def get_file(self, file_id):
        return self.catalog.get_files([file_id])[0]

    def find_leader(self):
        return next((broker for broker in self.brokers if broker.is_leader and broker.is_responsive), None)

    def list_unfinished_jobs(self):
        leader = self.find_leader()
        return leader.core.handle_request(leader.get_leader_time(), SERVICE, ListJobs()) if leader else []

    def list_servers(self, site=None):
        return [server for server in self.servers.values() if site in (None, server.site) and not server.is_removed]

    def list_processes(self, site=None):
        processes = [*self.brokers, *self.agents, *self.movers, *self.servers.values()]
        return [process for process in processes if site in (None, process.site)]

    def start_process(self, process):
        if process.site != self.destroyed_site and not process.is_running:
            process.clock_offset = self.kernel.random.uniform(-1, 1) * self.max_clock_skew
            process.start()

    def remove_process(self, process):
        self.kernel.trace("FAULT removes", process.name)
        process.crash()
        process.is_removed = True

    def fail_disk(self, server, error_name, loses_blocks):
        self.kernel.trace("FAULT fails the disk of", server.name, error_name, loses_blocks)
        server.disk_failure = error_name
        if loses_blocks:
            server.corrupt_disk()

    def add_server(self, site):
        siblings = [server for server in self.config.servers if server.site == site]
        config = build_server_config(site, len(siblings), siblings[0].capacity)
        self.config = replace(self.config, servers=(*self.config.servers, config))
        self.servers[config.name] = BlockServer(self, config)
        self.start_process(self.servers[config.name])

    def run(self):
        """Return a digest of the whole run. Raises InvariantError, or whatever a core raises."""
        self.kernel.trace(replace(self.config, servers=(), brokers=(), agents=(), links=(), movers=(), sites=()))
        self.kernel.advance_time(FAULT_DURATION + 5)
        self.wait_for_convergence()
        for output in self.state.outputs.values():
            self.workload.start_action(functools.partial(_read_output, output), output.owner)
        self.wait_for_convergence()
        return f"{self.etcd.digest.hexdigest()[:16]} {self.kernel.now} {self.kernel.random.random()}"

    def wait_for_convergence(self):
        deadline = self.kernel.now + CONVERGENCE_TIMEOUT
        error = InvariantError("blocked client", "a drain has not ended")
        while self.kernel.now < deadline:
            self.kernel.advance_time(1.0)
            if all(task.is_done for task in self._faults.tasks):
                if (error := find_divergence(self)) is None:
                    return
                if self.kernel.now % 20 == 0:
                    self._remove_destroyed_outputs()
                    self._cancel_jobs_of_destroyed_site()
        for view in self.list_unfinished_jobs():
            self.kernel.trace("job", view.id, view.state, view.site, view.reason)
        raise error

    def _cancel_jobs_of_destroyed_site(self):
        """They rightly wait with a reason, since the broker cannot know that the site will never return."""
        for view in self.list_unfinished_jobs() if self.destroyed_site else ():
            is_bound = view.site == self.destroyed_site or f"agent of {self.destroyed_site}" in view.reason
            if is_bound and view.state is JobState.QUEUED and view.id in self.state.jobs:
                self.workload.start_action(functools.partial(_cancel_job, self.state.jobs[view.id]), view.user)

    def _remove_destroyed_outputs(self):
        """No promise covers an output whose two sites both lost it before a repair. Its owner removes the name."""
        for output in self.state.outputs.values():
            if self.durability.has_double_failure(output) and not self.durability.list_sealed_sites(output):
                self.event_counts["output lost at two sites"] += 1
                self.workload.start_action(functools.partial(self._remove_output, output), output.owner)

    async def _remove_output(self, output, client, identity):
        for job in list(self.state.jobs.values()):
            if output.file_id in job.file_ids:
                await _cancel_job(job, client, identity)
        await self.workload.remove_output(client, identity, output.path)


async def _cancel_job(job, client, identity):
    await client.broker.call_until_answered(identity, CancelJob(str(job.job_id)))


async def _read_output(output, client, identity):
    await client.read_file(identity, output.path)
