"""Computes the unreserved rates of the site's links, and divides the outgoing ones among its servers and movers."""

import math
from collections.abc import Iterable, Mapping
from functools import partial
from typing import NamedTuple

from costage.agent.storage.calls import CallTable
from costage.agent.storage.servers import ServerPoller
from costage.model.config import ClusterConfig
from costage.model.errors import CostageError
from costage.model.jobs import JobPlan, JobState, JobStatus
from costage.model.state import Change, ClusterState
from costage.protocol.block.management import ServerStatus, SetLinkRates

UPDATE_INTERVAL = 1.0
MIN_UNRESERVED_FRACTION = 0.04
"""Staging and best-effort readers keep this fraction of a fully booked link, out of the headroom."""
MIN_UNRESERVED_RATE = 100e3
MIN_SERVER_FRACTION = 0.25
"""The servers may use this part of the unreserved rate beside busy movers, so that a new fill can show its demand."""
LAUNCH_DURATION = 1.5
LAUNCH_FACTOR = 4.0
"""A job's workers start together and fill their read-ahead, so its booking counts this much for `LAUNCH_DURATION`."""
SITE_RATE_FRACTION = 0.3
LAUNCH_SITE_RATE_FRACTION = 0.1
"""All copies together start at these parts of the sum of the servers' rates. Each byte reaches a server 2.2 times."""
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
        self.demand = self.unreserved_rate * (2 if site in new.throttled_sites else 1)


class _Booking(NamedTuple):
    plan: JobPlan
    launched_at: float


def divide_rate(rate: float, demands: Mapping[str, float]) -> dict[str, float]:
    """Return the max-min fair division of `rate`. What no demand needs is divided evenly."""
    rates = {}
    for index, name in enumerate(sorted(demands, key=demands.__getitem__)):
        rates[name] = min(demands[name], rate / (len(demands) - index))
        rate -= rates[name]
    return {name: own_rate + rate / len(rates) for name, own_rate in rates.items()}


class LinkController:
    def __init__(self, config: ClusterConfig, site: str, state: ClusterState, calls: CallTable, poller: ServerPoller):
        self.observed_rates: dict[str, float] = {}
        """The rate towards each site whose link had a backlog throughout the latest interval."""
        self.sent_rates: dict[str, float] = {}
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
        self._traffic: dict[str, dict[str, _Traffic]] = {other: {} for other in self._ceilings}
        """By destination site and server, for the latest interval."""
        self._mover_demands: dict[str, tuple[float, Mapping[str, float]]] = {}
        """By mover, the time of its latest request, and its demand by destination site."""
        self._bookings: dict[int, _Booking] = {}
        """By job id, the running jobs that read over a link."""
        self._launch_end_time = -math.inf
        """Until then, a job of this site makes its first reads."""
        self._changed_job_ids = set(state.job_plans)
        self._has_launch = False
        self._sent_limits: dict[str, tuple[str, SetLinkRates]] = {}
        """By server, with its `inventory_id`, which changes when it restarts without the limits."""
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(record := new or old, JobPlan | JobStatus):
            self._changed_job_ids.add(record.job_id)
        if isinstance(new, JobStatus) and isinstance(old, JobStatus) and new.site == self._site:
            self._has_launch |= new.state is JobState.RUNNING and old.state is not JobState.RUNNING

    def handle_status(self, now: float, server_name: str, status: ServerStatus) -> None:
        self._samples[server_name] = now, status

    def divide_fill_rate(self, now: float, sources: Iterable[str], site_rate: float) -> dict[str, float]:
        """Return the rate at which copies from each of `sources` may start. `site_rate` is the sum over the servers."""
        link_rates = {
            source: self._compute_budget(self._ceilings[source], self._sum_booked_rate(now, source, self._site))
            if source in self._ceilings
            else math.inf
            for source in sources
        }
        fraction = LAUNCH_SITE_RATE_FRACTION if now < self._launch_end_time else SITE_RATE_FRACTION
        rates = divide_rate(fraction * site_rate, link_rates)
        return {source: min(rates[source], rate) for source, rate in link_rates.items()}

    def allocate_mover_rates(self, now: float, mover: str, demands: Mapping[str, float]) -> dict[str, float]:
        """Return the mover's limit towards each site. On a link that it does not use yet, it gets a new sender's."""
        self._mover_demands[mover] = now, demands
        rates = {}
        for site in self._ceilings:
            site_demands = self._get_mover_demands(now, site) | {mover: demands.get(site) or math.inf}
            _, mover_budget = self._split_budget(now, site, site_demands)
            rates[site] = divide_rate(mover_budget, site_demands)[mover]
        return rates

    def update_rates(self, now: float) -> None:
        has_new_booking = self._update_bookings(now)
        if now >= self._next_update_at:
            self._next_update_at = now + UPDATE_INTERVAL
            self.observed_rates, self.sent_rates = {}, {}
            for site in self._ceilings:
                self._traffic[site] = {name: self._measure_traffic(name, site) for name in self._samples}
                self._observe_link(site, list(self._traffic[site].values()))
            self._previous_samples, self._samples = self._samples, {}
        elif not has_new_booking:
            return
        limits = {
            site: self._divide_among_servers(now, site)
            for site in self._ceilings
            if self._sum_reserved_rate(now, site) or self._get_mover_demands(now, site)
        }
        for name, (_, status) in self._previous_samples.items():
            request = SetLinkRates({site: rates[name] for site, rates in limits.items()})
            if self._sent_limits.get(name) != (status.inventory_id, request):
                self._sent_limits[name] = status.inventory_id, request
                self._calls.start_call(self._poller.servers[name].endpoint, request, partial(self._handle_reply, name))

    def _handle_reply(self, name: str, now: float, error: CostageError | None) -> None:
        if error:
            self._sent_limits.pop(name, None)

    def _update_bookings(self, now: float) -> bool:
        """Return whether a job has started to use a link."""
        if self._has_launch:
            self._has_launch, self._launch_end_time = False, now + LAUNCH_DURATION
        has_new_booking = False
        for job_id in sorted(self._changed_job_ids):
            plan, status = self._state.job_plans.get(job_id), self._state.job_statuses.get(job_id)
            old = self._bookings.pop(job_id, None)
            is_running = status is not None and status.state is JobState.RUNNING
            if is_running and plan and plan.source_rates.keys() - {plan.site}:
                self._bookings[job_id] = _Booking(plan, old.launched_at if old else now)
                has_new_booking |= plan.site != self._site and (old is None or old.plan != plan)
        self._changed_job_ids.clear()
        return has_new_booking

    def _measure_traffic(self, name: str, site: str) -> _Traffic:
        end, new = self._samples[name]
        start, old = self._previous_samples.get(name, (end, new))
        # The counters restart with the server.
        return _Traffic(site, old if old.inventory_id == new.inventory_id else new, new, max(end - start, 0.001))

    def _observe_link(self, site: str, traffic: list[_Traffic]) -> None:
        # The backlog of one server, or of a minority, shows slow servers and not a slow link.
        backlogged_count = sum(server.is_backlogged for server in traffic)
        active_count = sum(server.is_backlogged or server.rate > 0 for server in traffic)
        if rate := sum(server.rate for server in traffic):
            self.sent_rates[site] = rate
        if backlogged_count >= min(2, len(traffic)) and 2 * backlogged_count > active_count:
            self.observed_rates[site] = rate

    def _sum_booked_rate(self, now: float, source: str, destination: str) -> float:
        return sum(
            plan.source_rates.get(source, 0.0) * (LAUNCH_FACTOR if now < launched_at + LAUNCH_DURATION else 1)
            for plan, launched_at in self._bookings.values()
            if plan.site == destination
        )

    def _sum_reserved_rate(self, now: float, site: str) -> float:
        measured_rate = sum(server.rate - server.unreserved_rate for server in self._traffic[site].values())
        return max(self._sum_booked_rate(now, self._site, site), measured_rate)

    def _compute_budget(self, capacity: float, reserved_rate: float) -> float:
        # Paced traffic needs little headroom. Reserved reads arrive in bursts, whose queue must drain.
        budget = capacity * (1 - self._headroom / 2) - reserved_rate * (1 + 2 * self._headroom)
        return max(budget, capacity * MIN_UNRESERVED_FRACTION, MIN_UNRESERVED_RATE)

    def _get_mover_demands(self, now: float, site: str) -> dict[str, float]:
        return {
            mover: demands[site]
            for mover, (requested_at, demands) in self._mover_demands.items()
            if demands.get(site) and now < requested_at + UPDATE_INTERVAL
        }

    def _split_budget(self, now: float, site: str, mover_demands: Mapping[str, float]) -> tuple[float, float]:
        """Return the parts of the link's unreserved rate for all servers and for all movers."""
        ceiling = self._ceilings[site]
        capacity = min(ceiling, self.observed_rates.get(site, ceiling))
        budget = self._compute_budget(capacity, self._sum_reserved_rate(now, site))
        if not mover_demands:
            return budget, 0.0
        server_demand = sum(server.demand for server in self._traffic[site].values())
        # Movers ask five times as often as servers are measured, so they get what the servers leave unused.
        mover_budget = budget - min(server_demand, max(budget / 2, budget - sum(mover_demands.values())))
        server_budget = budget - min(mover_budget, sum(mover_demands.values()))
        return max(server_budget, MIN_SERVER_FRACTION * budget), mover_budget

    def _divide_among_servers(self, now: float, site: str) -> dict[str, float]:
        """Return each server's limit, in proportion to its demand."""
        budget, _ = self._split_budget(now, site, self._get_mover_demands(now, site))
        traffic = self._traffic[site]
        weights = {name: server.demand + IDLE_WEIGHT * budget / len(traffic) for name, server in traffic.items()}
        total_weight = sum(weights.values())
        return {name: budget * weight / total_weight for name, weight in weights.items()}
