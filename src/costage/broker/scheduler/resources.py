"""The derived views of the cluster that all parts of the scheduler share."""

from collections import Counter
from collections.abc import Mapping

from costage.broker.indexes import StateIndexes
from costage.broker.scheduler.bookings import Booking, BookingTable
from costage.broker.scheduler.cache_space import CacheSpace
from costage.broker.scheduler.capacity import CapacityForecast
from costage.broker.scheduler.eviction import EvictionOrder
from costage.broker.scheduler.policy import Policy
from costage.broker.scheduler.quotas import RecallQuotas
from costage.broker.scheduler.runtimes import RuntimePredictor
from costage.broker.scheduler.staging import Stager
from costage.broker.scheduler.timeline import Timeline
from costage.broker.storage.space import OUTPUT_RESERVE

_STOP_LATENCY = 3.0
"""The time for a stop to reach the agent and for its report to return, on top of the grace period."""
_MIN_TAPE_LEAD = 2.5


class Resources:
    def __init__(self, indexes: StateIndexes, policy: Policy) -> None:
        self.context = context = indexes.context
        self.policy = policy
        self.index = indexes.replicas
        self.inputs = indexes.inputs
        self.table = BookingTable(context, self.index, self.inputs)
        self.tape = indexes.tape
        self.space = CacheSpace(context, self.index, EvictionOrder(self.index, self.tape))
        self.stager = Stager(context, self.index, self.space)
        self.quotas = RecallQuotas(context)
        self.forecast = CapacityForecast(context)
        self.runtimes = RuntimePredictor()
        self.stop_time = context.config.grace_period + _STOP_LATENCY
        self._budgets: tuple[object, Mapping[str, float]] = (None, {})
        self._timeline: tuple[int, Timeline] | None = None

    @property
    def tape_lead(self) -> float:
        """How long before a drive runs out of work its next recalls are requested."""
        return max(self.policy.tape_lead_mounts * self.tape.positioning_time, _MIN_TAPE_LEAD)

    def get_timeline(self, now: float) -> Timeline:
        if self._timeline is None or (self._timeline[0], self._timeline[1].now) != (self.table.version, now):
            capacities = self.forecast.forecast_capacities(now)
            timeline = Timeline(now, capacities, self.table.bookings.values(), self.runtimes, self.stop_time)
            self.space.work += len(self.table.bookings) / 25
            self._timeline = (self.table.version, timeline)
        return self._timeline[1]

    def invalidate_timeline(self) -> None:
        self._timeline = None

    def list_writable_sites(self, now: float) -> list[str]:
        return [site for site in self.index.site_bits if self.space.is_site_writable(now, site)]

    def sum_output_sizes(self, *proposals: Booking) -> Counter[str]:
        """Return by site the declared output sizes of all bookings and of `proposals`."""
        writer_sizes: Counter[str] = Counter()
        for booking in (self.table.bookings | {proposal.job.job_id: proposal for proposal in proposals}).values():
            if booking.job.spec.output_size:
                writer_sizes[booking.site] += booking.job.spec.output_size
        sizes: Counter[str] = Counter()
        for site, size in writer_sizes.items():
            for layout in self.context.servers.list_output_layouts(self.context.config, site, 0)[:2]:
                sizes[layout.site] += size
        return sizes

    def estimate_budgets(self, now: float, urgency: float = 0) -> Mapping[str, float]:
        """Return the footprint that each writable site can add for a job of `urgency`, evictions included."""
        key = (now, urgency, self.index.version, self.space.version)
        if key != self._budgets[0]:
            self._budgets = key, self._compute_budgets(now, urgency)
        return self._budgets[1]

    def _compute_budgets(self, now: float, urgency: float) -> Mapping[str, float]:
        output_sizes = self.sum_output_sizes()
        self.space.work += 0.1 + len(self.context.state.servers) / 1000
        return {
            site: self.space.estimate_free_size(site)
            + int(self.space.compute_footprints(site, self.index.sizes[file_ids]).sum())
            - self.stager.get_pending_size(site)
            - max(output_sizes[site] - OUTPUT_RESERVE * self.space.estimate_capacity(site), 0)
            for site in self.list_writable_sites(now)
            for file_ids in [self.space.list_evictable_files(now, site, urgency)]
        }
