"""What a job's reads cost in disk time and link bandwidth: measured while it runs, else taken from similar jobs."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_hexdigest

from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import Booking, Proposal
from costage.broker.jobs.reasons import WaitCause
from costage.model.jobs import Job, JobKind
from costage.model.records import MeasuredCost
from costage.model.shares import needs_mount
from costage.scheduler.admission.calendars import Resource
from costage.scheduler.admission.capacity import SPARSE_FACTOR, CapacityForecast
from costage.scheduler.cache.replica_index import Floats

_MIN_AVERAGING_TIME, _MAX_AVERAGING_TIME = 1.75, 8.0
"""From the first reported read. Early samples decay fast, because workers then also fill their read-ahead."""
_RISE_WEIGHT, _FALL_WEIGHT = 1.5, 0.5
"""The weight, in the mean of similar jobs, of one that runs for its whole time limit."""
_UNMEASURED_FACTOR = 4.0
"""That of a scan of a quarter of each file. A job that has just started is booked at no less, which staggers starts."""
MAX_MOUNT_SPAN_RATE, _MAX_REMOTE_SPAN_RATE = 500e6, 250e6
"""What one worker's mount fetches in a second, gaps included, from its own site and over a link."""
_MAX_HISTORY_LENGTH = 20_000
_SAVED_TOLERANCE = 0.1
"""A cost is committed again once it has changed by this fraction."""


class ReadCost(NamedTuple):
    """Relative to a sequential reader."""

    disk_factor: float = 1.0
    link_factor: float = 1.0


@dataclass
class _Meter:
    started_at: float
    reported_at: float
    sampled_at: float
    read_size: float
    increments: Floats = field(default_factory=lambda: np.zeros(2))
    """Since `sampled_at`: the bytes sent, and the disk time in streamed bytes."""
    totals: Floats = field(default_factory=lambda: np.zeros(3))
    """The decayed sums of the bytes read and of the increments."""

    def add_sample(self, now: float, read_size: float) -> None:
        decay = math.exp(
            (self.sampled_at - now) / min(max(now - self.started_at, _MIN_AVERAGING_TIME), _MAX_AVERAGING_TIME)
        )
        self.totals = decay * self.totals + (max(read_size - self.read_size, 0), *self.increments)
        self.sampled_at, self.read_size, self.increments = now, read_size, np.zeros(2)


def _get_job_key(job_id: int) -> str:
    return f"job {job_id}"


def _list_keys(job: Job) -> list[str]:
    """Return the keys of the groups of similar jobs, the most similar first."""
    command = xxh3_64_hexdigest(msgspec.msgpack.encode(job.spec.command))
    return [f"command {command} {job.user}", f"command {command}", f"user {job.user}", "all"]


class CostModel:
    def __init__(self, context: BrokerContext, forecast: CapacityForecast) -> None:
        self._context, self._forecast, self._records = context, forecast, context.state.measured_costs
        self._meters: dict[int, _Meter] = {}
        self._costs = {key: ReadCost(each.disk_factor, each.link_factor) for key, each in self._records.items()}
        self._ended_keys = {key for key in self._records if key.startswith("job ")}
        self._ended_keys -= set(map(_get_job_key, context.state.job_plans))

    def has_hard_disks(self, site: str) -> bool:
        return site in self._forecast.disk_rates

    def get_streaming_ceiling(self, job: Job, site: str) -> float:
        return self._forecast.get_streaming_ceiling(site, job.total_size, job.spec.read_fraction)

    def get_link_ceiling(self, link: Resource) -> float:
        return self._forecast.get_ceilings()[link]

    def get_measured_cost(self, job: Job) -> ReadCost | None:
        return self._costs.get(_get_job_key(job.job_id))

    def get_known_cost(self, job: Job) -> ReadCost | None:
        """A scan costs the disks its whole span, and on the mount the link too."""
        if (cost := self.get_measured_cost(job)) or not (fraction := job.spec.read_fraction):
            return cost
        return ReadCost(1 / fraction, 1 / fraction if needs_mount(job.spec.command) else 1)

    def get_cost(self, job: Job) -> ReadCost:
        if cost := self.get_known_cost(job):
            return cost
        costs = [self._costs[key] for key in _list_keys(job) if key in self._costs] or [ReadCost()]
        # Booking too much delays a start until the first measurement, but booking too little starves a job.
        return ReadCost(*map(max, zip(*costs[:2], strict=True)))

    def may_be_sparse(self, job: Job, site: str) -> bool:
        is_unknown = self.has_hard_disks(site) and not self.get_known_cost(job)
        return is_unknown or self.get_cost(job).disk_factor > SPARSE_FACTOR

    def needs_local_reads(self, job: Job) -> bool:
        """Return whether the job is known to miss its rate over any link."""
        cost = self.get_known_cost(job)
        return bool(cost and cost.link_factor > SPARSE_FACTOR and cost.link_factor * job.rate > _MAX_REMOTE_SPAN_RATE)

    def get_link_allowance(self, job: Job) -> float:
        """Return the bytes that servers should reserve for each byte that the job reads."""
        return max(self.get_cost(job).link_factor, 1 if self.get_known_cost(job) else _UNMEASURED_FACTOR)

    def measure_job(self, now: float, booking: Booking, read_size: int | None) -> None:
        """`read_size` is None for workers without a supervisor, which are taken to need all that they receive."""
        job, job_id, reports = booking.job, booking.job.job_id, self._context.agent_reports
        loads = {site: report.disk_loads[job_id] for site, report in reports.items() if job_id in report.disk_loads}
        if not (read_size or job_id in self._meters or (loads and read_size is None)):
            return
        meter, disk_rates = (
            self._meters.setdefault(job_id, _Meter(now, now, now, read_size or 0)),
            self._forecast.disk_rates,
        )
        for site, load in loads.items():
            rates = np.array([load.sent_rate, load.disk_count * disk_rates.get(site, 0)])
            meter.increments += (now - meter.reported_at) * rates
        meter.reported_at, duration = now, now - meter.sampled_at
        # Supervisors report less often than servers, so a sample ends with one of their reports.
        if (size := meter.read_size + meter.increments[0] if read_size is None else read_size) == meter.read_size:
            return
        meter.add_sample(now, size)
        if loads and now >= meter.started_at + _MIN_AVERAGING_TIME and meter.totals[0] > job.rate:
            _, link_factor, disk_factor = np.maximum(meter.totals / meter.totals[0], 1).tolist()
            cost, (own_key, *group_keys) = ReadCost(disk_factor, link_factor), _list_keys(job)
            self._ended_keys.discard(_get_job_key(job_id))
            for key in (_get_job_key(job_id), own_key):
                self._set_cost(key, cost)
            for key in group_keys:
                self._add_sample(key, cost, duration / job.time_limit)

    def _add_sample(self, key: str, cost: ReadCost, weight: float) -> None:
        """The mean rises faster than it falls."""
        pairs = zip(self._costs.get(key, cost), cost, strict=True)
        steps = ((old, new - old, _RISE_WEIGHT if new > old else _FALL_WEIGHT) for old, new in pairs)
        self._set_cost(key, ReadCost(*(old + min(weight * factor, 1) * step for old, step, factor in steps)))

    def _set_cost(self, key: str, cost: ReadCost) -> None:
        self._costs[key], record = cost, self._records.get(key)
        if record and np.allclose((record.disk_factor, record.link_factor), cost, rtol=_SAVED_TOLERANCE):
            return
        self._context.apply(MeasuredCost(key, *cost, self._has_starved(key)))
        if len(self._records) > _MAX_HISTORY_LENGTH:
            self._ended_keys.add(next(iter(self._records)))
        for ended_key in sorted(self._ended_keys):
            self._context.remove_record(MeasuredCost, ended_key)
            del self._costs[ended_key]
        self._ended_keys.clear()

    def _has_starved(self, key: str) -> bool:
        return key in self._records and self._records[key].has_starved

    def has_starved(self, job: Job) -> bool:
        """Return whether an earlier run of the user's command has starved."""
        return self._has_starved(_list_keys(job)[0])

    def record_starvation(self, job: Job) -> None:
        if cost := self.get_measured_cost(job):
            self._costs[key := _list_keys(job)[0]] = cost
            self._context.apply(MeasuredCost(key, *cost, has_starved=True))

    def record_end(self, job: Job) -> None:
        """An observer of the state calls this, so the job's record is removed later."""
        self._meters.pop(job.job_id, None)
        if self.get_measured_cost(job):
            self._ended_keys.add(_get_job_key(job.job_id))

    def compute_spare_disk_count(self, job_id: int, site: str, bookings: Iterable[Booking]) -> float:
        """Return the disk time that no other running job holds, including the reserve for a host's failure."""
        plans = (each.plan for each in bookings if each.started_at is not None and each.job.job_id != job_id)
        return self._forecast.count_working_disks(site) - sum(plan.disk_counts.get(site, 0) for plan in plans)

    def _compute_disk_counts(self, proposal: Proposal, worker_count: int, rate: float) -> dict[str, float]:
        span_rate, get_disk_rate = rate * self.get_cost(proposal.job).disk_factor, self._forecast.get_disk_rate
        return {
            site: load * span_rate / get_disk_rate(site) for site, load in proposal.compute_loads(worker_count).items()
        }

    def _count_usable_disks(self, job: Job, site: str) -> float:
        forecast = self._forecast
        if self.has_hard_disks(site) and self.may_be_sparse(job, site):
            return min(forecast.forecast_disk_count(site), forecast.count_scan_disks(site))
        return forecast.forecast_disk_count(site)

    def compute_disk_fraction(self, proposal: Proposal) -> float:
        """Return the part of its rate that the job would get if it had the disks of its sources to itself."""
        job = proposal.job
        counts = self._compute_disk_counts(proposal, proposal.job_input.worker_count, job.rate)
        # A lower rate is permanent, and workers detect starvation against it, so an outage must not set it.
        fractions = (
            self._count_usable_disks(job, site) / count
            for site, count in counts.items()
            if count and not self._forecast.has_disk_outage(site)
        )
        return min([1, *fractions])

    def compute_deliverable_rate(self, proposal: Proposal) -> float:
        """Return a lower rate if the job exceeds all disks, and its command has starved or would get under half."""
        job = proposal.job
        if (key := _list_keys(job)[0]) not in self._costs or job.spec.files_per_task:
            return job.rate
        fraction = self.compute_disk_fraction(proposal)
        own_fraction = fraction * self.get_cost(job).disk_factor / self._costs[key].disk_factor
        return job.rate * (fraction if self._has_starved(key) or 2 * own_fraction < 1 else 1)

    def is_newly_measured(self, now: float, booking: Booking) -> bool:
        """Return whether the job's cost is that of its first reads. A later rise may be a fault of the disks."""
        meter = self._meters.get(booking.job.job_id)
        return bool(meter and now < meter.started_at + _MAX_AVERAGING_TIME and self.get_measured_cost(booking.job))

    def _compute_start_count(self, job: Job, site: str, disk_count: float) -> float:
        """What the job's own earlier runs do not confirm may take the reserve for a host's failure."""
        forecast, own_cost = self._forecast, self._costs.get(_list_keys(job)[0], ReadCost())
        capacity = forecast.forecast_disk_count(site)
        reserve = (1 - self._context.config.headroom) * forecast.count_working_disks(site) - capacity
        return max(
            disk_count * own_cost.disk_factor / self.get_cost(job).disk_factor, min(disk_count, capacity) - reserve
        )

    def compute_demand(
        self, proposal: Proposal, worker_count: int, rate: float | None = None, run_time: float | None = None
    ) -> dict[Resource, float]:
        """A cost never raises a demand above its capacity, so that the job can still run alone, unless it can narrow.

        `rate` and `run_time` are those of a job that has started.
        """
        job, site, forecast = proposal.job, proposal.site, self._forecast
        rate = job.rate if rate is None else rate
        can_narrow = job.spec.files_per_task and worker_count > 1 and self.get_known_cost(job)
        demand: dict[Resource, float] = {}
        if job.spec.kind is JobKind.COMPUTE:
            demand[Resource(WaitCause.SLOTS, site)] = worker_count * job.slots_per_worker
        for source, load in proposal.compute_loads(worker_count).items():
            if peak_rate := min(proposal.uses[source].reader_count, worker_count) * rate:
                amounts = self.compute_source_demand(job, site, source, peak_rate, load * rate, run_time)
                for resource, amount in amounts.items():
                    match None if can_narrow else resource.kind:
                        case WaitCause.LINK:
                            amount = max(min(amount, self.get_link_ceiling(resource)), peak_rate)
                        case WaitCause.DISK_TIME:
                            amount = min(amount, forecast.forecast_disk_count(source))
                        case WaitCause.SCAN_RATE:
                            amount = min(amount, forecast.forecast_scan_rate(source))
                    demand[resource] = amount
        return demand

    def compute_source_demand(
        self, job: Job, site: str, source: str, peak_rate: float, mean_rate: float, run_time: float | None
    ) -> dict[Resource, float]:
        """Return what workers at `site` need in order to read from `source` at these total rates."""
        cost, disk_rate = self.get_cost(job), self._forecast.get_disk_rate(source)
        demand, disk_count = (
            {Resource(WaitCause.BANDWIDTH, source): peak_rate},
            mean_rate * cost.disk_factor / disk_rate,
        )
        if source != site:
            demand[Resource(WaitCause.LINK, source, site)] = peak_rate * cost.link_factor
        if self.has_hard_disks(source) and not self.get_known_cost(job):
            if run_time is None:
                disk_count = self._compute_start_count(job, source, disk_count)
            elif run_time < _MAX_AVERAGING_TIME:
                disk_count *= max(_UNMEASURED_FACTOR / cost.disk_factor, 1)
        demand[Resource(WaitCause.DISK_TIME, source)] = disk_count
        if self.may_be_sparse(job, source) and self._forecast.forecast_scan_rate(source) < math.inf:
            demand[Resource(WaitCause.SCAN_RATE, source)] = disk_count * disk_rate
        return demand
