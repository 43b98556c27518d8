"""A model of the links between sites. It moves no bytes."""

import itertools
import math
from bisect import insort
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from costage.model.config import ClusterConfig

LinkKey = tuple[str, str]
_MIN_UNRESERVED_FRACTION = 0.05
PARITY_FACTOR = 1.25


@dataclass
class Transfer:
    remaining_size: float
    on_completion: Callable[[], None]
    owner: str | int = ""
    """A mover's name or a job's id."""
    disk_factor: float = PARITY_FACTOR
    """Disk bytes for each byte on the link. A mover sends the parity itself."""


def _sum_sizes(queue: deque[Transfer], max_size: float) -> float:
    sizes = itertools.accumulate(transfer.remaining_size for transfer in queue)
    size = 0.0
    for size in sizes:
        if size >= max_size:
            return max_size
    return size


class NetworkModel:
    """On a link, remote reads take their rate first, then recalls and outputs, then fills, each kind in order."""

    def __init__(self, config: ClusterConfig) -> None:
        self.rates = {(site.name, other.name): 1e18 for site in config.sites for other in config.sites}
        self.rates |= {sites: link.rate for link in config.links for sites in (link.sites, link.sites[::-1])}
        self.congestion: dict[LinkKey, float] = {}
        """The remaining fraction of a link's rate."""
        self.fill_rates = {site.name: math.inf for site in config.sites}
        """The limit on all fills into a site."""
        self.efficiency = 1.0
        """The part of a link's unreserved rate that transfers use."""
        self.writes: defaultdict[LinkKey, deque[Transfer]] = defaultdict(deque)
        self.fills: defaultdict[LinkKey, deque[Transfer]] = defaultdict(deque)
        self.received_sizes: Counter[str] = Counter()
        self.write_rates: defaultdict[str, float] = defaultdict(float)
        """By site, what recalls and outputs wrote, with parity, in the latest step."""
        self.saturated_links: set[LinkKey] = set()
        self.read_rates: dict[LinkKey, float] = {}
        """What remote reads got in the latest step."""
        self.read_fractions: dict[LinkKey, float] = {}
        """For an overloaded link, the fraction of their rate that remote reads get."""
        self.latency = 0.0
        """From the last byte of a transfer, or from a tombstone, until its result is ready to be reported."""
        self._time = 0.0
        self._callbacks: list[tuple[float, Callable[[], None]]] = []

    def call_later(self, callback: Callable[[], None]) -> None:
        insort(self._callbacks, (self._time + self.latency, callback), key=lambda item: item[0])

    def get_rate(self, link: LinkKey) -> float:
        return self.rates[link] * self.congestion.get(link, 1.0)

    def _send_bytes(self, link: LinkKey, queue: deque[Transfer], max_size: float) -> float:
        sent_size = 0.0
        while queue and sent_size + queue[0].remaining_size <= max_size:
            sent_size += queue[0].remaining_size
            self.call_later(queue.popleft().on_completion)
        if queue:
            queue[0].remaining_size -= max_size - sent_size
            sent_size = max_size
        self.received_sizes[link[1]] += int(sent_size) * (link[0] != link[1])
        return sent_size

    def _write_to_site(self, site: str, duration: float, budgets: dict[LinkKey, float], disk_budget: float) -> None:
        """Like a block server, give each mover, each job's outputs and all fills equal turns at the disks."""
        flows: list[tuple[float, int, LinkKey | None]] = []
        fill_size = 0.0
        for link, budget in budgets.items():
            size = _sum_sizes(queue := self.writes[link], budget)
            fill_size += _sum_sizes(self.fills[link], budget - size)
            if queue:
                owner_count = len({transfer.owner for transfer in queue})
                flows.append((size * queue[0].disk_factor, owner_count, link))
        fill_budget = self.fill_rates[site] * duration
        flows.append((min(fill_size, fill_budget) * PARITY_FACTOR, 1, None))
        turn_count, shares = sum(count for _, count, _ in flows), {}
        for demand, count, key in sorted(flows, key=lambda flow: flow[0] / flow[1]):
            shares[key] = min(demand, disk_budget * count / turn_count)
            disk_budget, turn_count = disk_budget - shares[key], turn_count - count
        fill_budget = min(fill_budget, (shares[None] + disk_budget) / PARITY_FACTOR + 1)
        for link, budget in budgets.items():
            if queue := self.writes[link]:
                self.write_rates[site] += shares[link] / duration
                budget -= self._send_bytes(link, queue, shares[link] / queue[0].disk_factor + 1)
            is_link_bound = budget <= fill_budget
            fill_budget -= self._send_bytes(link, self.fills[link], max(min(budget, fill_budget), 0))
            if self.fills[link] and is_link_bound:  # Only block servers observe a link's rate.
                self.saturated_links.add(link)

    def advance(self, duration: float, read_rates: Mapping[LinkKey, float], spare_rates: Mapping[str, float]) -> None:
        """`spare_rates` has what each site's disks have left for writes, parity included."""
        self.saturated_links = {link for link, rate in read_rates.items() if rate > self.get_rate(link)}
        self.read_fractions = {link: self.get_rate(link) / read_rates[link] for link in self.saturated_links}
        self.read_rates = {link: min(rate, self.get_rate(link)) for link, rate in read_rates.items()}
        for link, rate in self.read_rates.items():
            self.received_sizes[link[1]] += int(rate * duration) * (link[0] != link[1])
        self.write_rates.clear()
        busy_links = sorted({link for link, queue in (*self.writes.items(), *self.fills.items()) if queue})
        for site in sorted({link[1] for link in busy_links}):
            budgets = {
                link: max(rate - read_rates.get(link, 0), _MIN_UNRESERVED_FRACTION * rate) * self.efficiency * duration
                for link in busy_links
                if link[1] == site
                for rate in [self.get_rate(link)]
            }
            self._write_to_site(site, duration, budgets, spare_rates.get(site, 0) * duration)
        self._time += duration
        while self._callbacks and self._callbacks[0][0] <= self._time:
            self._callbacks.pop(0)[1]()
