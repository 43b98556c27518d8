"""Measures the site's outgoing links, and divides their unreserved rates among its servers."""

import math
from collections import defaultdict

from costage.agent.storage.calls import CallTable
from costage.agent.storage.servers import ServerPoller
from costage.model.config import ClusterConfig
from costage.model.errors import CostageError
from costage.model.jobs import JobState
from costage.model.state import ClusterState
from costage.protocol.block_admin import ServerStatus, SetLinkRates

UPDATE_INTERVAL = 1.0
MIN_UNRESERVED_FRACTION = 0.02
"""Best-effort readers keep this fraction of a fully booked link, out of the headroom."""
IDLE_WEIGHT = 0.1
"""The part of a link's unreserved rate that is spread evenly, so that an idle server can show its demand."""
BACKLOG_FRACTION = 0.9
"""A server is backlogged towards a site if the network blocked it for this fraction of an interval."""


class _Traffic:
    """What one server sent to one site between two statuses."""

    def __init__(self, site: str, old: ServerStatus, new: ServerStatus, duration: float) -> None:
        def compute_rate(
            old_totals: dict[str, int] | dict[str, float], totals: dict[str, int] | dict[str, float]
        ) -> float:
            return (totals.get(site, 0) - old_totals.get(site, 0)) / duration

        self.rate = compute_rate(old.sent_bytes, new.sent_bytes)
        self.unreserved_rate = compute_rate(old.unreserved_sent_bytes, new.unreserved_sent_bytes)
        self.is_backlogged = compute_rate(old.backlog_seconds, new.backlog_seconds) >= BACKLOG_FRACTION
        self.is_throttled = site in new.throttled_sites


class LinkController:
    def __init__(self, config: ClusterConfig, site: str, state: ClusterState, calls: CallTable, poller: ServerPoller):
        self.observed_rates: dict[str, float] = {}
        """The rate towards each site whose link had a backlog throughout the latest interval."""
        self._headroom = config.headroom
        self._ceilings = {
            other: link.rate for link in config.links if site in link.sites for other in link.sites if other != site
        }
        self._site = site
        self._state = state
        self._calls = calls
        self._poller = poller
        self._next_update_at = -math.inf
        self._samples: dict[str, tuple[float, ServerStatus]] = {}
        self._previous_samples: dict[str, tuple[float, ServerStatus]] = {}
        self._unlimited_servers: set[str] = set()
        """The servers whose limits have been removed."""

    def handle_status(self, now: float, server_name: str, status: ServerStatus) -> None:
        self._samples[server_name] = now, status

    def update_rates(self, now: float) -> None:
        if now < self._next_update_at:
            return
        self._next_update_at = now + UPDATE_INTERVAL
        booked_rates = self._sum_booked_rates()
        limits: dict[str, dict[str, float]] = {name: {} for name in self._samples}
        self.observed_rates = {}
        for site in self._ceilings:
            traffic = {name: self._measure_traffic(name, site) for name in self._samples}
            self._observe_link(site, list(traffic.values()))
            for name, limit in self._divide_link(site, traffic, booked_rates[site]).items():
                limits[name][site] = limit
        for name, rates in limits.items():
            if rates or name not in self._unlimited_servers:
                self._send_limits(name, rates)
        self._previous_samples, self._samples = self._samples, {}

    def _sum_booked_rates(self) -> defaultdict[str, float]:
        booked_rates: defaultdict[str, float] = defaultdict(float)
        for plan in self._state.job_plans.values():
            if self._state.job_statuses[plan.job_id].state is JobState.RUNNING:
                booked_rates[plan.site] += plan.source_rates.get(self._site, 0.0)
        return booked_rates

    def _measure_traffic(self, name: str, site: str) -> _Traffic:
        end, new = self._samples[name]
        start, old = self._previous_samples.get(name, (end, new))
        # The counters restart with the server.
        return _Traffic(site, old if old.inventory_id == new.inventory_id else new, new, max(end - start, 0.001))

    def _observe_link(self, site: str, traffic: list[_Traffic]) -> None:
        # The backlog of one server, or of a minority, shows slow servers and not a slow link.
        backlogged_count = sum(server.is_backlogged for server in traffic)
        active_count = sum(server.is_backlogged or server.rate > 0 for server in traffic)
        if backlogged_count >= min(2, len(traffic)) and 2 * backlogged_count > active_count:
            self.observed_rates[site] = sum(server.rate for server in traffic)

    def _divide_link(self, site: str, traffic: dict[str, _Traffic], booked_rate: float) -> dict[str, float]:
        """Return each server's limit in proportion to its demand; none while nothing on the link is reserved."""
        reserved_rate = max(booked_rate, sum(server.rate - server.unreserved_rate for server in traffic.values()))
        if not reserved_rate:
            return {}
        ceiling = self._ceilings[site]
        capacity = min(ceiling, self.observed_rates.get(site, ceiling))
        budget = max(capacity * (1 - self._headroom) - reserved_rate, ceiling * MIN_UNRESERVED_FRACTION)
        weights = {
            name: server.unreserved_rate * (2 if server.is_throttled else 1) + IDLE_WEIGHT * budget / len(traffic)
            for name, server in traffic.items()
        }
        total_weight = sum(weights.values())
        return {name: budget * weight / total_weight for name, weight in weights.items()}

    def _send_limits(self, name: str, rates: dict[str, float]) -> None:
        def handle_reply(now: float, error: CostageError | None) -> None:
            if error:
                self._unlimited_servers.discard(name)

        (self._unlimited_servers.discard if rates else self._unlimited_servers.add)(name)
        self._calls.start_call(self._poller.servers[name].endpoint, SetLinkRates(rates), handle_reply)
