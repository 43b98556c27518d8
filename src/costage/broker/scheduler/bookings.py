"""Bookings: the working form of job plans. Pins are derived from them."""

import math
from dataclasses import dataclass, field, replace

import numpy as np

from costage.broker.context import BrokerContext
from costage.broker.scheduler.calendars import Resource
from costage.broker.scheduler.job_input import JobInput, JobInputs
from costage.broker.scheduler.replica_index import ReplicaIndex, SiteMasks
from costage.model.jobs import Job, JobKind, JobPlan


@dataclass(eq=False)
class Booking:
    """Where a job runs and reads. It is a proposal until `BookingTable.commit_booking`."""

    job_input: JobInput
    site: str
    sources: SiteMasks
    """The bit of the site from which each file is read."""
    source_rates: dict[str, float]
    has_parity: bool = True
    is_staged: bool = False
    ready_at: float = 0.0
    """The estimated end of staging."""
    fills_due_at: float = math.inf
    """The earliest such estimate since no file needs tape any more."""
    booked_start: float = math.inf
    """The start if every earlier job uses its whole time limit."""
    expected_start: float = math.inf
    start_deadline: float = math.inf
    started_at: float | None = None
    admission_order: float = math.inf
    demand: dict[Resource, float] = field(init=False)

    def __post_init__(self) -> None:
        self.demand = {}
        if self.job.spec.kind is JobKind.COMPUTE:
            self.demand[Resource("slots", self.site)] = self.job_input.worker_count * self.job.slots_per_worker
        for source, rate in self.source_rates.items():
            self.demand[Resource("bandwidth", source)] = rate
            if source != self.site:
                self.demand[Resource("link", source, self.site)] = rate

    @property
    def job(self) -> Job:
        return self.job_input.job

    def sum_source_sizes(self, index: ReplicaIndex) -> dict[str, int]:
        return {
            source: int(self.job_input.sizes[self.sources == index.site_bits[source]].sum())
            for source in index.list_sites(self.sources)
        }

    def replace_sources(self, other: "Booking", rate_fraction: float) -> "Booking":
        """Return this booking with the sources of `other`, at `rate_fraction` of its rates."""
        rates = {source: rate * rate_fraction for source, rate in other.source_rates.items() if rate_fraction}
        return replace(self, sources=other.sources, source_rates=rates)


class BookingTable:
    """One booking for each committed plan, in admission order. Nothing else writes plans."""

    def __init__(self, context: BrokerContext, index: ReplicaIndex, inputs: JobInputs) -> None:
        self._context = context
        self._index = index
        self._inputs = inputs
        self.bookings: dict[int, Booking] = {}
        self._next_order = 1 + max((plan.admission_order for plan in context.state.job_plans.values()), default=0)
        self.version = 0

    def load_plans(self) -> None:
        """Load the plans of the previous leader. Must succeed before any eviction, since it restores the pins."""
        state = self._context.state
        if len(self.bookings) < len(state.job_plans):
            for plan in sorted(state.job_plans.values(), key=lambda plan: plan.admission_order):
                if plan.job_id not in self.bookings:
                    self._add_booking(self._convert_plan(plan))

    def _convert_plan(self, plan: JobPlan) -> Booking:
        job_input, site_bits = self._inputs.get_input(plan.job_id), self._index.site_bits
        sources = np.full(len(job_input.file_ids), site_bits[plan.site], self._index.mask_type)
        if plan.remote_sources:
            sources[:] = [site_bits[plan.remote_sources.get(each, plan.site)] for each in job_input.file_ids.tolist()]
        return Booking(
            job_input,
            plan.site,
            sources,
            plan.source_rates,
            plan.has_parity,
            booked_start=plan.estimated_start,
            start_deadline=plan.start_deadline,
            started_at=self._context.state.job_statuses[plan.job_id].started_at,
            admission_order=plan.admission_order,
        )

    def _add_booking(self, booking: Booking) -> None:
        previous = self.bookings.get(booking.job.job_id)
        self.bookings[booking.job.job_id] = booking
        self._index.pinned[booking.job_input.file_ids] |= booking.sources
        if previous:
            self._derive_pins(previous)
        self.version += 1

    def _derive_pins(self, removed: Booking) -> None:
        self._index.pinned[removed.job_input.file_ids] = 0
        for booking in self.bookings.values():
            self._index.pinned[booking.job_input.file_ids] |= booking.sources

    def commit_booking(self, booking: Booking, rate: float) -> None:
        """Commit the plan of a new booking, or replace the job's plan. `rate` is that of each worker."""
        if booking.admission_order == math.inf:
            booking.admission_order = self._next_order
            self._next_order += 1
        remote_sources = {
            file_id: source
            for source in self._index.list_sites(booking.sources)
            if source != booking.site
            for file_id in booking.job_input.file_ids[booking.sources == self._index.site_bits[source]].tolist()
        }
        plan = JobPlan(
            job_id=booking.job.job_id,
            site=booking.site,
            rate=rate,
            admission_order=int(booking.admission_order),
            estimated_start=booking.booked_start,
            start_deadline=booking.start_deadline,
            remote_sources=remote_sources,
            source_rates=booking.source_rates,
            attempt=self._context.state.job_statuses[booking.job.job_id].attempt,
            has_parity=booking.has_parity,
        )
        self._context.apply(plan)
        self._add_booking(booking)

    def remove_booking(self, job_id: int) -> Booking:
        self._context.remove_record(JobPlan, job_id)
        booking = self.bookings.pop(job_id)
        self._derive_pins(booking)
        self.version += 1
        return booking
