"""The bookable capacity of slots, bandwidth, disk time and links: configured ceilings, lowered by observed rates."""

import itertools
import math
import statistics
from collections import Counter
from collections.abc import Mapping

from costage.broker.context import BrokerContext
from costage.broker.jobs.reasons import WaitCause
from costage.model.records import Server
from costage.model.state import Change
from costage.model.striping.geometry import BLOCK_SIZE, Layout
from costage.protocol.api.service_api import AgentReport
from costage.scheduler.admission.calendars import Resource

SPARSE_FACTOR = 1.5
"""A reader counts as a scan if a byte costs the disks this many times that of a sequential one."""
_UNCONFIGURED_LINK_RATE = 1e13
_MAX_WRITE_FRACTION = 0.25
_MIN_HEALTHY_DISK_RATE = 175e6
"""That of the block servers' reference disk. A lower measurement may be temporary, so it refuses no job."""
_RUN_MEMORY = 1e9
_MIN_SCAN_FRACTION, _MAX_SCAN_FRACTION, _SCAN_FRACTION_PER_BYTE = 0.35, 0.7, 0.003 / BLOCK_SIZE
"""The part of a disk's rate at which scans stay on rate beside a slow disk or a lost host, by its buffers' size."""
OBSERVATION_LIFETIME = 5.0
"""Rates are observed only under a backlog. Without a new observation, a server's forecast returns to its ceiling."""
LINK_RECOVERY_TIME = 60.0
_PROBE_FACTOR = 2.0
"""For `LINK_RECOVERY_TIME` after a backlog, a link is booked at this many times what it has carried since.

Its traffic so probes it. If it is still congested, readers get over half of their rate, and none starves.
"""


def compute_steered_rate(layout: Layout, server_rates: Mapping[str, float]) -> float:
    """Return the largest read rate of `layout` when readers replace the blocks of slow servers by parity."""
    # At the total rate R a server carries at most its own rate, and at most all of its blocks, parity included.
    expansion = 1 + layout.parity_count / layout.data_count
    shares = {name: share * expansion for name, share in layout.read_shares.items() if share}
    total_rate, slow_rate, other_share = float("inf"), 0.0, expansion
    for name in sorted(shares, key=lambda name: server_rates[name] / shares[name]):
        slow_rate += server_rates[name]
        other_share -= shares[name]
        # The margin covers the rounding of shares to whole cells.
        if other_share < 0.99:
            total_rate = min(total_rate, slow_rate / (1 - other_share))
    return total_rate


class CapacityForecast:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._observations: dict[str | Resource, tuple[float, float]] = {}
        """The smoothed rate and the time of the latest observation, by server name or link."""
        self._ceilings: dict[Resource, float] = {}
        self._layout_rates: dict[int, tuple[dict[str, float], float]] = {}
        self._holds: dict[str | Resource, tuple[float, float]] = {}
        """By link, the end and the length of the time for which its latest observation stays valid."""
        self._carried_rates: dict[Resource, float] = {}
        """By link, its highest load since its latest backlog."""
        self.disk_rates: dict[str, float] = {}
        """By site with hard disks, their median streaming rate."""
        self._scan_fractions: dict[str, float] = {}
        self._disk_counts: dict[str, tuple[int, int, int]] = {}
        self._balances: dict[str, float] = {}
        self.version = 0
        """Changes with the servers and layouts."""
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new or old, Server | Layout):
            self._ceilings, self._layout_rates = {}, {}
            self._disk_counts.clear()
            self._balances.clear()
            self.version += 1

    def handle_agent_report(self, now: float, report: AgentReport) -> None:
        for server in report.servers:
            if server.observed_rate is not None:
                self._record_rate(now, server.name, server.observed_rate)
        if disk_rates := [server.disk_rate for server in report.servers if server.disk_rate]:
            self.disk_rates[report.site] = statistics.median(disk_rates)
        if sizes := [server.run_memory for server in report.servers if server.disk_rate and server.run_memory]:
            fraction = _MIN_SCAN_FRACTION + _SCAN_FRACTION_PER_BYTE * statistics.median(sizes)
            self._scan_fractions[report.site] = min(fraction, _MAX_SCAN_FRACTION)
        for destination, rate in report.link_loads.items():
            link = Resource(WaitCause.LINK, report.site, destination)
            self._carried_rates[link] = max(self._carried_rates.get(link, 0), rate)
        for destination, rate in report.link_rates.items():
            self._record_rate(now, link := Resource(WaitCause.LINK, report.site, destination), rate)
            self._carried_rates[link] = 0

    def _record_rate(self, now: float, key: str | Resource, rate: float) -> None:
        self._observations[key] = ((self._get_observed_rate(now, key, rate) + rate) / 2, now)

    def _get_observed_rate(self, now: float, key: str | Resource, default: float) -> float:
        rate, observed_at = self._observations.get(key, (default, now))
        return rate if now < max(observed_at + OBSERVATION_LIFETIME, self._holds.get(key, (0, 0))[0]) else default

    def _forecast_link_rate(self, now: float, link: Resource) -> float:
        rate, observed_at = self._observations.get(link, (math.inf, now))
        rate = max(rate, self._carried_rates.get(link, 0))
        if self._get_observed_rate(now, link, math.inf) < math.inf:
            return rate
        return _PROBE_FACTOR * rate if now < observed_at + LINK_RECOVERY_TIME else math.inf

    def hold_observation(self, now: float, link: Resource) -> None:
        """A job has lost its rate on `link`, which will look idle without it. Each repetition doubles the hold."""
        end, duration = self._holds.get(link, (0.0, 0.0))
        if now >= end and self._get_observed_rate(now, link, math.inf) < math.inf:
            duration = 2 * duration if now < end + 2 * duration else self._context.config.server_lost_timeout
            self._holds[link] = now + duration, duration

    def _count_disks(self, site: str) -> tuple[int, int, int]:
        """Return the reachable disks, those that remain without the site's largest host, and all."""
        if site not in self._disk_counts:
            servers = self._context.servers
            names = {name for layout in self._list_layouts(site) for name in layout.servers}
            host_counts = sorted(Counter(map(servers.hosts.get, names)).values())
            self._disk_counts[site] = len(names - servers.unavailable), sum(host_counts[:-1] or host_counts), len(names)
        return self._disk_counts[site]

    def count_working_disks(self, site: str) -> int:
        return self._count_disks(site)[0]

    def has_disk_outage(self, site: str) -> bool:
        """Return whether more disks are unreachable than the reserve for a host's failure covers."""
        reachable_count, planned_count, _ = self._count_disks(site)
        return reachable_count < planned_count

    def forecast_disk_count(self, site: str) -> float:
        report, count = self._context.agent_reports.get(site), min(self._count_disks(site))
        # Writes take the time that reads leave, so only a bounded part of it is set aside for them.
        write_count = min(report.writing_disk_count if report else 0, _MAX_WRITE_FRACTION * count)
        return count - max(self._context.config.headroom * count, write_count)

    def count_scan_disks(self, site: str) -> float:
        if site not in self._scan_fractions:
            return math.inf
        return self._count_disks(site)[2] * self._scan_fractions[site]

    def forecast_scan_rate(self, site: str) -> float:
        return self.count_scan_disks(site) * self._compute_balance(site) * self.disk_rates.get(site, 1)

    def _compute_balance(self, site: str) -> float:
        """Return the mean disk's load over the busiest one's, in the layouts that a disk's loss has left uneven.

        Its cells can move only within its host. A scan waits for its busiest disk.
        """
        if site not in self._balances:
            active_layouts = self._context.servers.list_active_layouts(site)
            server_sets = [set(layout.servers) for layout in active_layouts]
            layouts = [each for each in self._context.state.layouts.values() if set(each.servers) in server_sets]
            shares = [list(each.read_shares.values()) for each in layouts if each not in active_layouts]
            self._balances[site] = min((statistics.fmean(each) / max(each) for each in shares), default=1.0)
        return self._balances[site]

    def get_streaming_ceiling(self, site: str, dataset_size: int, read_fraction: float | None) -> float:
        """Return the rate that the site's hard disks give readers, unless its memory holds the dataset."""
        disk_count = self._count_disks(site)[1]
        if site not in self.disk_rates or dataset_size <= disk_count * _RUN_MEMORY:
            return math.inf
        usable_count, fraction = (1 - self._context.config.headroom) * disk_count, read_fraction or 1
        if fraction * SPARSE_FACTOR < 1:
            usable_count = min(usable_count, self.count_scan_disks(site))
        return usable_count * max(self.disk_rates[site], _MIN_HEALTHY_DISK_RATE) * fraction

    def get_disk_rate(self, site: str) -> float:
        """Flash, and a hard disk that is not yet measured, count at the server's configured rate."""
        if site in self.disk_rates:
            return self.disk_rates[site]
        total_rate = self.get_ceilings()[Resource(WaitCause.BANDWIDTH, site)] / (1 - self._context.config.headroom)
        return total_rate / sum(len(layout.servers) for layout in self._list_layouts(site)) if total_rate else math.inf

    def _list_layouts(self, site: str) -> list[Layout]:
        """A site whose servers accept no new replica still serves reads, from its newest layout."""
        layouts = self._context.servers.list_active_layouts(site)
        return layouts or [layout for layout in self._context.state.layouts.values() if layout.site == site][-1:]

    def get_ceilings(self) -> dict[Resource, float]:
        """Return the capacities with every server and link at its configured rate."""
        if not self._ceilings:
            config, servers = self._context.config, self._context.state.servers
            for site in config.sites:
                self._ceilings[Resource(WaitCause.SLOTS, site.name)] = site.slots
                self._ceilings[Resource(WaitCause.BANDWIDTH, site.name)] = (1 - config.headroom) * sum(
                    min(servers[name].rate / share for name, share in layout.read_shares.items() if share)
                    for layout in self._list_layouts(site.name)
                )
            for source, destination in itertools.permutations((site.name for site in config.sites), 2):
                link = config.get_link(source, destination)
                rate = link.rate if link else _UNCONFIGURED_LINK_RATE
                self._ceilings[Resource(WaitCause.LINK, source, destination)] = (1 - config.headroom) * rate
        return self._ceilings

    def _forecast_layout_rate(self, now: float, layout: Layout) -> float:
        servers, unavailable = self._context.state.servers, self._context.servers.unavailable
        rates = {
            name: 0.0 if name in unavailable else self._get_observed_rate(now, name, servers[name].rate)
            for name in layout.servers
        }
        known_rates, total_rate = self._layout_rates.get(layout.layout_id, ({}, 0.0))
        if rates != known_rates:
            _, total_rate = self._layout_rates[layout.layout_id] = rates, compute_steered_rate(layout, rates)
        return total_rate

    def forecast_capacities(self, now: float) -> dict[Resource, float]:
        capacities = dict(self.get_ceilings())
        for resource, ceiling in capacities.items():
            if resource.kind is WaitCause.SLOTS:
                report = self._context.agent_reports.get(resource.site)
                if report and report.usable_cpu_count is not None:
                    slot_cpus = self._context.config.get_site(resource.site).slot_cpus
                    capacities[resource] = min(ceiling, report.usable_cpu_count // slot_cpus)
                continue
            if resource.kind is WaitCause.BANDWIDTH:
                rate = sum(self._forecast_layout_rate(now, layout) for layout in self._list_layouts(resource.site))
            else:
                rate = self._forecast_link_rate(now, resource)
            capacities[resource] = min(ceiling, (1 - self._context.config.headroom) * rate)
        for site in self._context.config.sites:
            capacities[Resource(WaitCause.DISK_TIME, site.name)] = self.forecast_disk_count(site.name)
            capacities[Resource(WaitCause.SCAN_RATE, site.name)] = self.forecast_scan_rate(site.name)
        return capacities
