"""A model of a site's agent, block servers and disks."""

from functools import partial

from benchmarks.simulation.jobs import JobRun
from benchmarks.simulation.network import NetworkModel, Transfer
from costage.model.config import ClusterConfig
from costage.model.jobs import JobPlan
from costage.model.records import Recall, Replica, ReplicaState
from costage.model.state import Change, ClusterState
from costage.protocol.api.service_api import AgentReport, DiskLoad, ReplicaKey, ServerHeartbeat

_MIN_FILL_FRACTION = 0.02


class SiteModel:
    def __init__(self, name: str, config: ClusterConfig, state: ClusterState, network: NetworkModel) -> None:
        self.name, self._state, self._network = name, state, network
        self._servers = [server for server in config.servers if server.site == name]
        self._unfilled: dict[int, Replica] = {}
        self._fillable_ids: dict[int, None] = {}
        """Those of `_unfilled` that may have no recall."""
        self._sealed: list[ReplicaKey] = []
        self._deleted: list[ReplicaKey] = []
        self.stopped_servers: set[str] = set()
        self.usable_cpu_count: int | None = None
        self.disk_rate: float | None = None
        """What a hard disk delivers in long runs. With None, disks limit nothing."""
        self.run_memory: int | None = None
        self.disk_speeds: dict[str, float] = {}
        self._disk_loads: dict[int, DiskLoad] = {}
        self.spare_rate = float("inf")
        """What the disks have left for writes."""
        self.runs: dict[tuple[int, int], JobRun] = {}
        """By job id and attempt, until the plan is removed."""
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Replica) and new.site == self.name:
            self._unfilled.pop(new.file_id, None)
            if new.state is ReplicaState.DELETING:
                self._network.call_later(partial(self._deleted.append, ReplicaKey(new.file_id, new.generation)))
            elif new.state is not ReplicaState.SEALED:
                self._unfilled[new.file_id], self._fillable_ids[new.file_id] = new, None
        elif isinstance(old, Recall) and new is None:
            self._fillable_ids[old.file_id] = None
        elif isinstance(old, JobPlan) and new is None:
            self.runs.pop((old.job_id, old.attempt), None)

    def restart_servers(self) -> None:
        """The disks are intact, so the replicas that counted as damaged are whole again."""
        self.stopped_servers.clear()
        damaged = [replica for replica in self._unfilled.values() if replica.state is ReplicaState.DAMAGED]
        self._sealed += [ReplicaKey(replica.file_id, replica.generation) for replica in damaged]

    def start_fills(self, source_sites: list[str]) -> None:
        file_ids, self._fillable_ids = self._fillable_ids, {}
        for file_id in file_ids:
            if file_id in self._unfilled and file_id not in self._state.recalls:
                replicas = self._state.files.list_replicas(file_id)
                sealed_sites = (item.site for item in replicas if item.state is ReplicaState.SEALED)
                if sites := [site for site in sealed_sites if site in source_sites]:
                    replica = self._unfilled.pop(file_id)
                    seal = partial(self._sealed.append, ReplicaKey(file_id, replica.generation))
                    self._network.fills[sites[file_id % len(sites)], self.name].append(Transfer(replica.size, seal))
                else:
                    self._fillable_ids[file_id] = None

    def serve_reads(self, rates: dict[JobRun, float]) -> dict[JobRun, float]:
        """Return the fraction of its requested rate that each job gets. Disks serve jobs in admission order."""
        if self.disk_rate is None:
            return {}
        names = [server.name for server in self._servers if server.name not in self.stopped_servers]
        total_rate = self.disk_rate * sum(self.disk_speeds.get(name, 1) for name in names)
        free_rate = total_rate
        speeds, self._disk_loads = {}, {}
        for run in sorted(rates, key=lambda run: run.plan.admission_order):
            served_rate = min(rates[run] * run.profile.disk_factor, free_rate)
            speeds[run] = served_rate / (rates[run] * run.profile.disk_factor)
            free_rate -= served_rate
            self._disk_loads[run.plan.job_id] = DiskLoad(
                served_rate / self.disk_rate, speeds[run] * rates[run] * run.profile.link_factor
            )
        self.spare_rate = max(free_rate, _MIN_FILL_FRACTION * total_rate)
        return speeds

    @property
    def has_news(self) -> bool:
        return bool(self._sealed or self._deleted) or any(
            run.has_news or run.state.is_final for run in self.runs.values()
        )

    def take_report(self, probe_results: dict[str, bool]) -> AgentReport:
        network = self._network
        report = AgentReport(
            self.name,
            self._state.sequence,
            servers=tuple(
                ServerHeartbeat(
                    server.name,
                    server.address,
                    server.capacity,
                    server.rate,
                    disk_id=server.name,
                    host=server.host,
                    run_memory=self.run_memory,
                    disk_rate=self.disk_rate and self.disk_rate * self.disk_speeds.get(server.name, 1),
                )
                for server in self._servers
                if server.name not in self.stopped_servers
            ),
            probe_results=probe_results,
            sealed=tuple(self._sealed),
            deleted=tuple(self._deleted),
            jobs=tuple(run.build_report() for run in self.runs.values()),
            link_rates={
                link[1]: network.get_rate(link) for link in sorted(network.saturated_links) if link[0] == self.name
            },
            link_loads={link[1]: rate for link, rate in network.read_rates.items() if link[0] == self.name != link[1]},
            usable_cpu_count=self.usable_cpu_count,
            disk_loads=self._disk_loads,
            writing_disk_count=network.write_rates[self.name] / (self.disk_rate or float("inf")),
        )
        self._sealed.clear()
        self._deleted.clear()
        return report
