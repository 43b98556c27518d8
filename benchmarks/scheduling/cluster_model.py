"""The real broker core among modelled sites and drives, stepped in virtual time."""

import random
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from msgspec.structs import replace

from benchmarks.goodput.workload import File
from benchmarks.scheduling.hardware import DriveModel, JobRun, LinkKey, NetworkModel, SiteModel
from costage.broker.core import BrokerCore
from costage.broker.scheduler.policy import Policy
from costage.model.config import ClusterConfig, TapeConfig
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobSpec, JobState
from costage.model.records import FileInfo
from costage.model.state import ClusterState
from costage.protocol.job_api import JobView, SubmitJob
from costage.protocol.rpc_base import BrokerRequest, ChangeRequest, GetRevision
from costage.protocol.service_api import REPORT_INTERVAL
from costage.store.catalog import Catalog
from costage.store.namespace import Namespace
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
    def __init__(self, config: ClusterConfig, files: Iterable[File], policy: Policy | None = None) -> None:
        self.config, tape = config, config.tape
        self._policy = policy or Policy()
        self._catalog = Catalog()
        generator = random.Random(0)
        self._catalog.add_files(
            FileInfo(index, file.path, file.size, generator.getrandbits(63), "adler32:1", file.cartridge, file.position)
            for index, file in enumerate(files)
        )
        self.now = START_TIME
        self.state = ClusterState()
        self.network = NetworkModel(self.config)
        self.tape_log: list[dict[str, Any]] = []
        self.sites = {
            item.site: SiteModel(item.site, self.config, self.state, self.network) for item in self.config.agents
        }
        self.drives = {mover.name: DriveModel(mover, tape, self.network, self.tape_log) for mover in self.config.movers}
        self.unreachable: set[str] = set()
        """The names of sites and movers that are cut off."""
        self.runtimes: dict[int, float] = {}
        self.runs: dict[int, JobRun] = {}
        """The latest run of each job."""
        self._report_times: dict[str, float] = {}
        self._observers = list(self.state.observers)
        self._core: BrokerCore | None = None
        self._election_time = self.now
        self.advance(2 * TIME_STEP)

    @property
    def core(self) -> BrokerCore:
        if self._core is None:
            self.state.observers[:] = self._observers
            self._core = BrokerCore(self.config, self.state, Namespace(self._catalog, self.state), b"key", self.now)
            self._core.scheduler.resources.policy = self._policy
        return self._core

    @property
    def has_leader(self) -> bool:
        return self.now >= self._election_time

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
        view = self.call(SubmitJob(spec, None), Identity(user))
        self.runtimes[view.id] = runtime
        return view

    def advance(self, duration: float) -> None:
        for _ in range(round(duration / TIME_STEP)):
            self.step()

    def advance_until(self, predicate: Callable[[], object], timeout: float = 600.0) -> None:
        deadline = self.now + timeout
        while not predicate():
            if self.now > deadline:
                raise TimeoutError(f"the condition is still false after {timeout} s of virtual time")
            self.step()

    def step(self) -> None:
        self.now += TIME_STEP
        sites = [site for site in self.sites.values() if site.name not in self.unreachable]
        self._launch_jobs()
        read_rates: Counter[LinkKey] = Counter()
        for site in self.sites.values():
            site.advance_jobs(TIME_STEP)
            for run in site.runs.values():
                read_rates.update(run.read_rates)
        for site in sites:
            site.start_fills([source.name for source in sites])
        for drive in self.drives.values():
            drive.advance(self.now)
        booked_rates: Counter[LinkKey] = Counter()
        for job_id, plan in self.state.job_plans.items():
            if self.state.job_statuses[job_id].state is JobState.RUNNING:
                booked_rates.update({(source, plan.site): rate for source, rate in plan.source_rates.items()})
        self.network.advance(TIME_STEP, read_rates, booked_rates)
        if self.has_leader:
            self._send_reports(sites)
            self.run_tick()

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
                self.runs[job_id] = self.sites[plan.site].launch_job(self.now, plan, self.runtimes[job_id])

    def _is_report_due(self, name: str, has_news: bool) -> bool:
        if name in self.unreachable or not (has_news or self.now >= self._report_times.get(name, 0)):
            return False
        self._report_times[name] = self.now + REPORT_INTERVAL - TIME_STEP / 2
        return True

    def _send_reports(self, sites: list[SiteModel]) -> None:
        failed_names = [name for site in sites for name in sorted(site.stopped_servers)]
        if self.unreachable:
            failed_names += [server.name for server in self.config.servers if server.site in self.unreachable]
        for site in sites:
            if self._is_report_due(site.name, site.has_news):
                self.call(site.take_report(dict.fromkeys(failed_names, False)))
        for name, drive in self.drives.items():
            if self._is_report_due(name, bool(drive.results)):
                drive.set_orders(self.call(drive.build_report(self.now)).orders)
