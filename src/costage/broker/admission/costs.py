"""What a job's reads cost in disk time and link bandwidth: measured while it runs, else taken from similar jobs."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from costage.broker.admission.calendars import Resource
from costage.broker.admission.capacity import CapacityForecast
from costage.broker.cache.replica_index import Floats
from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import Booking, Proposal
from costage.broker.jobs.reasons import Wait
from costage.model.jobs import Job, JobKind

_READ_AHEAD_SIZE = 200e6
_MAX_WARMUP_TIME = 4.0
"""While a worker fills its read-ahead, the servers deliver more than it is given."""
_RISE_WEIGHT, _FALL_WEIGHT = 1.5, 0.5
"""The weight, in the mean of similar jobs, of one that runs for its whole time limit."""
_MAX_HISTORY_LENGTH = 50_000

_HistoryKey = tuple[str, int]
"""A user and the hash of a command; an empty name or 0 stands for all."""


class ReadCost(NamedTuple):
    """Relative to a sequential reader."""

    disk_factor: float = 1.0
    link_factor: float = 1.0


@dataclass
class _Meter:
    measured_at: float
    read_size: int
    totals: Floats
    """The decayed sums of the bytes read, the bytes sent, and the disk time in streamed bytes."""


def _list_keys(job: Job) -> list[_HistoryKey]:
    return [(job.user, hash(job.spec.command)), ("", hash(job.spec.command)), (job.user, 0), ("", 0)]


class CostModel:
    def __init__(self, context: BrokerContext, forecast: CapacityForecast) -> None:
        self._context, self._forecast = context, forecast
        self._meters: dict[int, _Meter] = {}
        self._costs: dict[int, ReadCost] = {}
        self._history: dict[_HistoryKey, ReadCost] = {}
        self._starved_keys: set[_HistoryKey] = set()

    def has_hard_disks(self, site: str) -> bool:
        return site in self._forecast.disk_rates

    def get_cost(self, job: Job) -> ReadCost:
        if job.job_id in self._costs:
            return self._costs[job.job_id]
        costs = [self._history[key] for key in _list_keys(job) if key in self._history] or [ReadCost()]
        # Booking too much delays a start until the first measurement, but booking too little starves a job.
        return ReadCost(*map(max, zip(*costs[:2], strict=True)))

    def measure_job(self, now: float, booking: Booking, read_size: int | None) -> None:
        job_id, reports = booking.job.job_id, self._context.agent_reports
        loads = {site: report.disk_loads[job_id] for site, report in reports.items() if job_id in report.disk_loads}
        warmup_time = min(_READ_AHEAD_SIZE / booking.job.rate, _MAX_WARMUP_TIME)
        if booking.started_at is None or now < booking.started_at + warmup_time:
            return
        meter = self._meters.setdefault(job_id, _Meter(now, read_size or 0, np.zeros(3)))
        duration, get_disk_rate = now - meter.measured_at, self._forecast.disk_rates.get
        sent_size = duration * sum(load.sent_rate for load in loads.values())
        disk_size = duration * sum(load.disk_count * get_disk_rate(site, 0) for site, load in loads.items())
        new_size = sent_size if read_size is None else max(read_size - meter.read_size, 0)
        meter.totals = meter.totals * math.exp(-duration / (2 * warmup_time)) + (new_size, sent_size, disk_size)
        meter.measured_at, meter.read_size = now, read_size or 0
        if loads and meter.totals[0] > booking.job.rate * warmup_time / 4:
            _, link_factor, disk_factor = np.maximum(meter.totals / meter.totals[0], 1).tolist()
            self._costs[job_id] = self._history[_list_keys(booking.job)[0]] = ReadCost(disk_factor, link_factor)
            for key in _list_keys(booking.job)[1:]:
                self._add_sample(key, self._costs[job_id], duration / booking.job.time_limit)

    def _add_sample(self, key: _HistoryKey, cost: ReadCost, weight: float) -> None:
        """The mean rises faster than it falls."""
        pairs = zip(self._history.get(key, cost), cost, strict=True)
        steps = ((old, new - old, _RISE_WEIGHT if new > old else _FALL_WEIGHT) for old, new in pairs)
        self._history[key] = ReadCost(*(old + min(weight * factor, 1) * step for old, step, factor in steps))

    def record_starvation(self, job: Job) -> None:
        if job.job_id in self._costs:
            self._starved_keys.add(_list_keys(job)[0])

    def record_end(self, job: Job) -> None:
        self._meters.pop(job.job_id, None)
        self._costs.pop(job.job_id, None)
        while len(self._history) > _MAX_HISTORY_LENGTH:
            del self._history[key := next(iter(self._history))]
            self._starved_keys.discard(key)

    def _compute_disk_counts(self, proposal: Proposal, worker_count: int, rate: float) -> dict[str, float]:
        total_size = sum(use.size for use in proposal.uses.values()) or 1
        total_rate = worker_count * rate * self.get_cost(proposal.job).disk_factor
        get_disk_rate = self._forecast.get_disk_rate
        return {site: total_rate * use.size / total_size / get_disk_rate(site) for site, use in proposal.uses.items()}

    def compute_deliverable_rate(self, proposal: Proposal) -> float:
        """Return less than the job's rate if its command has starved before, and needs more than all disks give."""
        job = proposal.job
        if _list_keys(job)[0] not in self._starved_keys or job.spec.files_per_task:
            return job.rate
        counts = self._compute_disk_counts(proposal, proposal.job_input.worker_count, job.rate)
        fractions = (self._forecast.forecast_disk_count(site) / count for site, count in counts.items() if count)
        return job.rate * min([1, *fractions])

    def compute_demand(self, proposal: Proposal, worker_count: int, rate: float | None = None) -> dict[Resource, float]:
        """A cost never raises a demand above its capacity, so that the job can still run alone."""
        job, site, forecast = proposal.job, proposal.site, self._forecast
        rate = job.rate if rate is None else rate
        demand: dict[Resource, float] = {}
        if job.spec.kind is JobKind.COMPUTE:
            demand[Resource(Wait.SLOTS, site)] = worker_count * job.slots_per_worker
        for source, disk_count in self._compute_disk_counts(proposal, worker_count, rate).items():
            if source_rate := min(proposal.uses[source].reader_count, worker_count) * rate:
                demand[Resource(Wait.BANDWIDTH, source)] = source_rate
                if source != site:
                    link = Resource(Wait.LINK, source, site)
                    link_rate = min(source_rate * self.get_cost(job).link_factor, forecast.get_ceilings()[link])
                    demand[link] = max(source_rate, link_rate)
                demand[Resource(Wait.DISK_TIME, source)] = min(disk_count, forecast.forecast_disk_count(source))
        return demand
