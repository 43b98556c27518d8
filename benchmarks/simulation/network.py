"""A model of the links between sites. It moves no bytes."""

import itertools
import math
from bisect import insort
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import TypeVar

from costage.model.config import ClusterConfig

LinkKey = tuple[str, str]
KeyT = TypeVar("KeyT")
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


def _divide_budget(demands: Mapping[KeyT, tuple[float, int]], budget: float) -> dict[KeyT, float]:
    """Return the max-min fair shares of `demands`, each of which is a size and a weight."""
    total_weight, shares = sum(weight for _, weight in demands.values()), {}
    for key, (size, weight) in sorted(demands.items(), key=lambda item: item[1][0] / item[1][1]):
        shares[key] = min(size, budget * weight / total_weight)
        budget, total_weight = budget - shares[key], total_weight - weight
    return shares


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
        write_demands: dict[LinkKey | None, tuple[float, int]] = {}
        fill_demands = {}
        for link, budget in budgets.items():
            size = _sum_sizes(queue := self.writes[link], budget)
            fill_demands[link] = _sum_sizes(self.fills[link], budget - size), 1
            if queue:
                write_demands[link] = size * queue[0].disk_factor, len({transfer.owner for transfer in queue})
        fill_size = min(sum(size for size, _ in fill_demands.values()), self.fill_rates[site] * duration)
        shares = _divide_budget(write_demands | {None: (fill_size * PARITY_FACTOR, 1)}, disk_budget)
        fill_shares = _divide_budget(fill_demands, shares[None] / PARITY_FACTOR)
        for link, budget in budgets.items():
            # A further byte makes up for rounding.
            if queue := self.writes[link]:
                self.write_rates[site] += shares[link] / duration
                budget -= self._send_bytes(link, queue, shares[link] / queue[0].disk_factor + 1)
            budget -= self._send_bytes(link, self.fills[link], fill_shares[link] + 1)
            if self.fills[link] and budget <= 0:  # Only block servers observe a link's rate.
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
