"""Models of the links, drives and sites around the broker. They follow the protocols, but move no bytes."""

import math
import random
from bisect import insort
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

from costage.model.config import ClusterConfig, MoverConfig, TapeConfig
from costage.model.jobs import JobKind, JobPlan, JobState, NoticeKind, find_stop_notice
from costage.model.records import Replica, ReplicaLocation, ReplicaState
from costage.model.state import Change, ClusterState
from costage.model.striping.bulk import compute_parity_sizes
from costage.protocol.mover_api import MoverReport, RecallOrder, RecallResult
from costage.protocol.service_api import AgentReport, JobReport, ReplicaKey, ServerHeartbeat

LinkKey = tuple[str, str]


@dataclass
class Transfer:
    link: LinkKey
    remaining_size: float
    on_completion: Callable[[], None]
    is_fill: bool = False


class NetworkModel:
    """Remote reads take their rate first; transfers get the rest of each link in order of arrival."""

    def __init__(self, config: ClusterConfig) -> None:
        self.rates = {(site.name, other.name): 1e18 for site in config.sites for other in config.sites}
        self.rates |= {sites: link.rate for link in config.links for sites in (link.sites, link.sites[::-1])}
        self.congestion: dict[LinkKey, float] = {}
        """The remaining fraction of a link's rate."""
        self.fill_rates = {site.name: math.inf for site in config.sites}
        """The limit on all fills into a site."""
        self.efficiency = 1.0
        """The part of a link's unreserved rate that transfers use."""
        self.transfers: list[Transfer] = []
        self.received_sizes: Counter[str] = Counter()
        self.saturated_links: set[LinkKey] = set()
        self.read_fractions: dict[LinkKey, float] = {}
        """For an overloaded link, the fraction of their rate that remote reads get."""
        self.latency = 0.0
        """From the last byte of a transfer, or from a tombstone, until its result is ready to be reported."""
        self._time = 0.0
        self.straggler_site: str | None = None
        """Fills from and to this site take twice their link time, and each ends after a further random delay."""
        self._generator = random.Random(0)
        self._callbacks: list[tuple[float, Callable[[], None]]] = []

    def call_later(self, callback: Callable[[], None], delay: float = 0.0) -> None:
        insort(self._callbacks, (self._time + self.latency + delay, callback), key=lambda item: item[0])

    def get_rate(self, link: LinkKey) -> float:
        return self.rates[link] * self.congestion.get(link, 1.0)

    def advance(
        self, duration: float, read_rates: Mapping[LinkKey, float], booked_rates: Mapping[LinkKey, float]
    ) -> None:
        budgets = {link: (self.get_rate(link) - rate) * duration for link, rate in read_rates.items()}
        self.saturated_links = {link for link, budget in budgets.items() if budget < 0}
        self.read_fractions = {link: self.get_rate(link) / read_rates[link] for link in self.saturated_links}
        for link, rate in read_rates.items():
            self.received_sizes[link[1]] += int(min(rate, self.get_rate(link)) * duration)
        budgets = {
            link: max(self.get_rate(link) - rate, 0.05 * self.get_rate(link)) * duration
            for link, rate in booked_rates.items()
        }
        transfers, self.transfers = self.transfers, []
        fill_budgets = {site: rate * duration for site, rate in self.fill_rates.items()}
        for transfer in transfers:
            link = transfer.link
            is_slow = transfer.is_fill and self.straggler_site in link
            efficiency = self.efficiency / (1 + is_slow)
            link_size = efficiency * max(budgets.setdefault(link, self.get_rate(link) * duration), 0)
            size = min(link_size, transfer.remaining_size)
            if transfer.is_fill:
                if size == link_size:  # Only block servers observe a link's rate.
                    self.saturated_links.add(link)
                size = min(size, fill_budgets[link[1]])
                fill_budgets[link[1]] -= size
            budgets[link] -= size / efficiency
            transfer.remaining_size -= size
            self.received_sizes[link[1]] += int(size) * (link[0] != link[1])
            if transfer.remaining_size > 0:
                self.transfers.append(transfer)
            else:
                self.call_later(transfer.on_completion, is_slow and self._generator.expovariate(1.0))
        self._time += duration
        while self._callbacks and self._callbacks[0][0] <= self._time:
            self._callbacks.pop(0)[1]()


class DriveModel:
    """A mover: it reads the mounted cartridge's orders by position, then mounts the first other cartridge."""

    def __init__(self, mover: MoverConfig, tape: TapeConfig, network: NetworkModel, log: list[dict[str, Any]]) -> None:
        self._mover, self._tape, self._network, self._log = mover, tape, network, log
        self._orders: dict[int, RecallOrder] = {}
        self._cartridge: str | None = None
        self._position = 0
        self._free_time = self._mount_end_time = 0.0
        self._read_end_times: dict[int, float] = {}
        """The spool."""
        self._destinations: dict[int, ReplicaLocation] = {}
        self.results: list[RecallResult] = []
        self.is_failed = False

    def set_orders(self, orders: list[RecallOrder]) -> None:
        self._orders = {order.file.file_id: order for order in orders}
        for result in self.results:
            self._destinations.pop(result.file_id, None)
        self.results = []
        self._read_end_times = {key: time for key, time in self._read_end_times.items() if key in self._orders}

    def _list_unread_orders(self) -> list[RecallOrder]:
        return [order for file_id, order in self._orders.items() if file_id not in self._read_end_times]

    def advance(self, now: float) -> None:
        while self._free_time <= now:
            if self.is_failed or not (orders := self._list_unread_orders()):
                self._free_time = now
                self._cartridge = None if self.is_failed else self._cartridge
                break
            self._start_operation(orders)
        for file_id, end_time in self._read_end_times.items():
            destination = self._orders[file_id].destination
            if end_time <= now and destination and self._destinations.get(file_id) != destination:
                self._send_file(file_id, destination)

    def _start_operation(self, orders: list[RecallOrder]) -> None:
        files = [order.file for order in orders if order.file.cartridge == self._cartridge]
        event: dict[str, Any] = {"event": "mount", "duration": self._tape.mount_time}
        if files:
            file = min(files, key=lambda file: (file.position < self._position, file.position))
            seek_time = self._tape.seek_time * (file.position != self._position)
            event = {"event": "read", "path": file.path, "offset": 0, "length": file.size, "seek_time": seek_time}
            event["duration"] = file.size / self._tape.drive_rate
            self._free_time += seek_time
            self._position = file.position + 1
            self._read_end_times[file.file_id] = self._free_time + event["duration"]
        else:
            self._cartridge, self._position = orders[0].file.cartridge, 0
            self._mount_end_time = self._free_time + self._tape.mount_time
        self._free_time += event["duration"]
        self._log.append(event | {"time": self._free_time, "drive": self._mover.drive, "cartridge": self._cartridge})

    def _send_file(self, file_id: int, destination: ReplicaLocation) -> None:
        self._destinations[file_id] = destination
        link, size = (self._mover.site, destination.site), self._orders[file_id].file.size
        size += int(compute_parity_sizes(size))  # A mover also sends the parity.
        self._network.transfers.append(
            Transfer(link, size, lambda: self.results.append(RecallResult(file_id, destination)))
        )

    def build_report(self, now: float) -> MoverReport:
        returned_ids = tuple(order.file.file_id for order in self._list_unread_orders()) if self.is_failed else ()
        error = "drive failure" * self.is_failed
        spooled_ids = tuple(self._read_end_times)
        cartridge = self._cartridge if now >= self._mount_end_time else None
        return MoverReport(
            self._mover.name, cartridge, error, spooled_ids, returned_ids, tuple(self.results), sent_at=now
        )


@dataclass
class JobRun:
    start_time: float
    remaining_time: float
    read_rates: dict[LinkKey, float]
    wait_time: float = 0.0
    state: JobState = JobState.RUNNING


class SiteModel:
    """An agent with its block servers and slots."""

    def __init__(self, name: str, config: ClusterConfig, state: ClusterState, network: NetworkModel) -> None:
        self.name, self._state, self._network = name, state, network
        self._servers = [server for server in config.servers if server.site == name]
        self._unfilled: dict[int, Replica] = {}
        self._sealed: list[ReplicaKey] = []
        self._deleted: list[ReplicaKey] = []
        self.stopped_servers: set[str] = set()
        self.runs: dict[tuple[int, int], JobRun] = {}
        """By job id and attempt, until the plan is removed."""
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, Replica) and new.site == self.name:
            self._unfilled.pop(new.file_id, None)
            if new.state is ReplicaState.DELETING:
                self._network.call_later(partial(self._confirm_deletion, ReplicaKey(new.file_id, new.generation)))
            elif new.state is not ReplicaState.SEALED:
                self._unfilled[new.file_id] = new
        elif isinstance(old, JobPlan) and new is None:
            self.runs.pop((old.job_id, old.attempt), None)

    def _confirm_deletion(self, key: ReplicaKey) -> None:
        self._deleted.append(key)

    def restart_servers(self) -> None:
        """The disks are intact, so the replicas that counted as damaged are whole again."""
        self.stopped_servers.clear()
        damaged = [replica for replica in self._unfilled.values() if replica.state is ReplicaState.DAMAGED]
        self._sealed += [ReplicaKey(replica.file_id, replica.generation) for replica in damaged]

    def start_fills(self, source_sites: list[str]) -> None:
        for file_id in [file_id for file_id in self._unfilled if file_id not in self._state.recalls]:
            replicas = self._state.files.list_replicas(file_id)
            if sites := [
                item.site for item in replicas if item.state is ReplicaState.SEALED and item.site in source_sites
            ]:
                self._start_fill(self._unfilled.pop(file_id), sites[file_id % len(sites)])

    def _start_fill(self, replica: Replica, source: str) -> None:
        key = ReplicaKey(replica.file_id, replica.generation)
        self._network.transfers.append(
            Transfer((source, self.name), replica.size, lambda: self._sealed.append(key), is_fill=True)
        )

    def launch_job(self, now: float, plan: JobPlan, runtime: float) -> JobRun:
        read_rates: dict[LinkKey, float] = {}
        for file_id, source in plan.remote_sources.items():
            replica = self._state.files.get_replica(file_id, source)
            assert replica and replica.state is ReplicaState.SEALED, f"job {plan.job_id} starts before file {file_id}"
            read_rates[source, self.name] = read_rates.get((source, self.name), 0) + replica.size / runtime
        run = self.runs[plan.job_id, plan.attempt] = JobRun(now, runtime, read_rates)
        return run

    def advance_jobs(self, duration: float) -> None:
        for (job_id, _), run in self.runs.items():
            if run.state is not JobState.RUNNING:
                continue
            status, spec = self._state.job_statuses[job_id], self._state.jobs[job_id].spec
            assert spec.kind is JobKind.COMPUTE
            sources = self._state.job_plans[job_id].source_rates
            run.read_rates = {link: rate for link, rate in run.read_rates.items() if link[0] in sources}
            speed = min((self._network.read_fractions.get(link, 1.0) for link in run.read_rates), default=1.0)
            run.remaining_time -= speed * duration
            run.wait_time += (1 - speed) * duration
            is_revoked = any(notice.kind is NoticeKind.REVOKED for notice in status.notices)
            if status.state.is_final or find_stop_notice(status.notices, spec.on_revoke):
                run.state = JobState.REVOKED if is_revoked else status.state
            elif run.remaining_time <= 0:
                run.state = JobState.COMPLETED

    @property
    def has_news(self) -> bool:
        return bool(self._sealed or self._deleted) or any(run.state.is_final for run in self.runs.values())

    def take_report(self, probe_results: dict[str, bool]) -> AgentReport:
        network = self._network
        report = AgentReport(
            self.name,
            self._state.sequence,
            servers=tuple(
                ServerHeartbeat(server.name, server.address, server.capacity, server.rate, disk_id=server.name)
                for server in self._servers
                if server.name not in self.stopped_servers
            ),
            probe_results=probe_results,
            sealed=tuple(self._sealed),
            deleted=tuple(self._deleted),
            jobs=tuple(JobReport(job_id, attempt, run.state) for (job_id, attempt), run in self.runs.items()),
            link_rates={
                link[1]: network.get_rate(link) for link in sorted(network.saturated_links) if link[0] == self.name
            },
        )
        self._sealed, self._deleted = [], []
        return report
