"""The real broker core among modelled sites and drives, stepped in virtual time."""

import random
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from msgspec.structs import replace

from benchmarks.goodput.workload import File
from benchmarks.simulation.jobs import JobProfile, JobRun
from benchmarks.simulation.network import LinkKey, NetworkModel
from benchmarks.simulation.outputs import OutputModel
from benchmarks.simulation.sites import SiteModel
from benchmarks.simulation.tape import Drive, LibraryMoverModel, MountPolicy, MoverModel, SharedLibrary
from costage.broker.core import BrokerCore
from costage.model.config import ClusterConfig, TapeConfig
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobSpec, JobState
from costage.model.records import FileInfo, ReplicaState
from costage.model.shares import split_shares, split_workers
from costage.model.state import ClusterState
from costage.protocol.api.job_api import JobView, SubmitJob
from costage.protocol.api.service_api import REPORT_INTERVAL
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest, GetRevision
from costage.store.catalog.index import Catalog
from costage.store.names.namespace import Namespace
from costage.testbed.configuration import DirectoryLayout, build_config
from costage.testbed.topology import Topology

ReplyT = TypeVar("ReplyT")
SERVICE = Identity("service", is_service=True)
START_TIME = 1_800_000_000.0
TIME_STEP = 0.1


def build_model_config(topology: Topology, **config_values: Any) -> ClusterConfig:
    tape = TapeConfig("model", {}, topology.tape.rate, topology.tape.mount_time, topology.tape.seek_time)
    return replace(build_config(DirectoryLayout("model"), topology, tape, "model"), **config_values)


class ClusterModel:
    def __init__(self, config: ClusterConfig, files: Iterable[File], mount_policy: MountPolicy | None = None) -> None:
        self.config, tape = config, config.tape
        self._catalog = Catalog()
        generator, files = random.Random(0), list(files)
        self._catalog.add_files(
            FileInfo(index, file.path, file.size, generator.getrandbits(63), "adler32:1", file.cartridge, file.position)
            for index, file in enumerate(files)
        )
        self.now = START_TIME
        self.time_step, self.slices_per_step = TIME_STEP, 3
        self.state = ClusterState()
        self.state.next_file_id = len(files)
        self.network = NetworkModel(self.config)
        self.outputs = OutputModel(config, self.state, self.network, self.call)
        self.tape_log: list[dict[str, Any]] = []
        self.sites = {
            item.site: SiteModel(item.site, self.config, self.state, self.network) for item in self.config.agents
        }
        self._library = mount_policy and SharedLibrary(mount_policy)
        self.drives: dict[str, MoverModel] = {}
        for mover in config.movers:
            parts = config, mover, Drive(mover.drive, tape, self.tape_log), self.network
            self.drives[mover.name] = LibraryMoverModel(*parts, self._library) if self._library else MoverModel(*parts)
            self.drives[mover.name].list_stopped_servers = self._list_stopped_servers
        self.unreachable: set[str] = set()
        """The names of sites and movers that are cut off."""
        self.profiles: dict[int, JobProfile] = {}
        self.runs: dict[int, JobRun] = {}
        """The latest run of each job."""
        self._report_times: dict[str, float] = {}
        self._observers = list(self.state.observers)
        self._core: BrokerCore | None = None
        self._election_time = self.now
        self.advance(2 * self.time_step)

    @property
    def core(self) -> BrokerCore:
        if self._core is None:
            self.state.observers[:] = self._observers
            self._core = BrokerCore(self.config, self.state, Namespace(self._catalog, self.state), b"key", self.now)
        return self._core

    @property
    def has_leader(self) -> bool:
        return self.now >= self._election_time

    def _list_stopped_servers(self, site: str) -> set[str]:
        return self.sites[site].stopped_servers if site in self.sites else set()

    def restart_broker(self, downtime: float = 0.0) -> None:
        """Discard everything that the broker holds outside the control state."""
        self._core, self._election_time = None, self.now + downtime

    def call(self, request: BrokerRequest[ReplyT], identity: Identity = SERVICE) -> ReplyT:
        return self.core.handle_request(self.now, identity, request)

    def send_request(self, request: ChangeRequest[ReplyT], identity: Identity = SERVICE) -> ReplyT:
        """Like `call`, but with a condition, as over the network."""
        request.condition.renew(self.call(GetRevision()))
        return self.core.receive_request(self.now, identity, request)

    def submit_job(self, spec: JobSpec, runtime: float, user: str) -> JobView:
        """Submit a job of which each task reads its files once, in `runtime`."""
        view = self.call(SubmitJob(spec, None), Identity(user))
        self.build_profile(view.id, runtime)
        return view

    def build_profile(self, job_id: int, runtime: float) -> None:
        """A job with dependencies needs this again once it has its files."""
        spec = (job := self.state.jobs[job_id]).spec
        sizes = self.core.context.namespace.get_columns(job.file_ids).rows["size"].tolist()
        if spec.task_count:
            tasks: list[list[int]] = [[] for _ in range(spec.task_count)]
        elif count := spec.files_per_task:
            tasks = [list(range(len(sizes))[start : start + count]) for start in range(0, len(sizes), count)]
        else:
            tasks = split_shares(sizes, split_workers(job.worker_count, spec.process_count or job.worker_count))
        task_sizes = [sum(sizes[index] for index in task) for task in tasks]
        self.profiles[job_id] = JobProfile([runtime] * len(tasks), tasks, task_sizes)

    def fill_cache(self, site: str, file_ids: Iterable[int], age: float) -> None:
        """Add sealed replicas that were last used `age` ago, if they fit."""
        context, state = self.core.context, self.state
        new_ids = [file_id for file_id in file_ids if not state.files.get_replica(file_id, site)]
        files = list(context.namespace.get_files(new_ids).values())
        layout = max(context.servers.list_active_layouts(site), key=context.space.estimate_free_size)
        if context.space.has_space(layout, files):
            for file in files:
                context.set_replica_state(context.create_replica(file, layout), ReplicaState.SEALED)
            use_times = self.core.scheduler.index.use_times
            use_times[new_ids] = use_times[new_ids].clip(self.now - age)
            self.core.take_changes()

    def advance(self, duration: float) -> None:
        for _ in range(round(duration / self.time_step)):
            self.step()

    def advance_until(self, predicate: Callable[[], object], timeout: float = 600.0) -> None:
        deadline = self.now + timeout
        while not predicate():
            if self.now > deadline:
                raise TimeoutError(f"the condition is still false after {timeout} s of virtual time")
            self.step()

    def step(self) -> None:
        self.now += self.time_step
        sites = [site for site in self.sites.values() if site.name not in self.unreachable]
        self._launch_jobs()
        read_rates = self._advance_jobs()
        for site in sites:
            site.start_fills([source.name for source in sites])
        if self._library:
            self._library.advance(self.now)
        for drive in self.drives.values():
            drive.advance(self.now)
        self.network.advance(self.time_step, read_rates, {name: site.spare_rate for name, site in self.sites.items()})
        if self.has_leader:
            self._send_reports(sites)
            self.outputs.send_requests()
            for _ in range(self.slices_per_step):
                self.run_tick()
                if not self.core.scheduler.is_planning:
                    break

    def _advance_jobs(self) -> dict[LinkKey, float]:
        """Return the rate that remote reads ask of each link."""
        runs = [run for site in self.sites.values() for run in site.runs.values() if not run.state.is_final]
        for run in runs:
            run.follow_state(self.now - self.time_step)
        rates, speeds = {run: run.sum_rates() for run in runs}, dict.fromkeys(runs, 1.0)
        read_rates: defaultdict[LinkKey, float] = defaultdict(float)
        for name, site in self.sites.items():
            site_rates = {run: rates[run][name] for run in runs if rates[run].get(name)}
            disk_speeds = site.serve_reads(site_rates)
            for run, rate in site_rates.items():
                link = name, run.plan.site
                speeds[run] = min(speeds[run], disk_speeds.get(run, 1), self.network.read_fractions.get(link, 1))
                read_rates[link] += rate * run.profile.link_factor
        for run in runs:
            run.advance(self.now - self.time_step, self.time_step, speeds[run])
        return read_rates

    def run_tick(self) -> None:
        self.core.handle_tick(self.now)
        self.core.take_changes()

    def _launch_jobs(self) -> None:
        for job_id, plan in self.state.job_plans.items():
            if (
                self.state.job_statuses[job_id].state is JobState.RUNNING
                and self.state.jobs[job_id].spec.kind is JobKind.COMPUTE
                and plan.site not in self.unreachable
                and (job_id, plan.attempt) not in self.sites[plan.site].runs
            ):
                self.runs[job_id] = JobRun(self.state, plan, self.profiles[job_id], self.outputs, self.runs.get(job_id))
                self.sites[plan.site].runs[job_id, plan.attempt] = self.runs[job_id]

    def _is_report_due(self, name: str, has_news: bool) -> bool:
        if name in self.unreachable or not (has_news or self.now >= self._report_times.get(name, 0)):
            return False
        self._report_times[name] = self.now + REPORT_INTERVAL - self.time_step / 2
        return True

    def _send_reports(self, sites: list[SiteModel]) -> None:
        failed_names = [name for site in sites for name in sorted(site.stopped_servers)]
        if self.unreachable:
            failed_names += [server.name for server in self.config.servers if server.site in self.unreachable]
        for site in sites:
            if self._is_report_due(site.name, site.has_news):
                self.call(site.take_report(dict.fromkeys(failed_names, False)))
        for name, drive in self.drives.items():
            if self._is_report_due(name, drive.has_news):
                drive.set_orders(self.call(drive.build_report(self.now)))
