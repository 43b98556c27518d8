"""Shifts the readers of running jobs between sites, so that the jobs that need their own site's disks get them."""

from dataclasses import dataclass, field

from costage.broker.jobs.bookings import Booking, Proposal
from costage.broker.jobs.reasons import WaitCause
from costage.model.jobs import Job
from costage.scheduler.admission.booker import Booker
from costage.scheduler.admission.calendars import TOLERANCE, Demand, Resource
from costage.scheduler.admission.pool import DISK_WAITS, DiskPool
from costage.scheduler.admission.proposer import Staging

_REMOTE_HOLD_TIME = 10.0
"""Readers that were moved off a site's disks stay away this long, so that the job that needs the disks gets them."""


@dataclass(frozen=True)
class ReaderShifter:
    pool: DiskPool
    booker: Booker
    _exhausted: set[Resource] = field(default_factory=set)
    """What no further move can release in this round. Otherwise each waiting job would try each running one."""

    def _is_reading(self, booking: Booking) -> bool:
        return (
            booking.job.job_id in self.pool.timeline.used_intervals
            and bool(booking.held_worker_count and booking.proposal.uses)
            and not self.booker.lifecycle.is_stopping(booking)
        )

    def _find_shortages(self, job: Job, demand: Demand) -> dict[Resource, float]:
        get_available_amount = self.pool.build_availability(job)
        shortages = {
            key: amount - get_available_amount(key) for key, amount in demand.items() if key.kind in DISK_WAITS
        }
        return {key: amount for key, amount in shortages.items() if amount > TOLERANCE}

    def _has_overbooked_link(self, booking: Booking) -> bool:
        timeline, job_id = self.pool.timeline, booking.job.job_id
        return any(
            resource.kind is WaitCause.LINK and amount > timeline.get_free_amount(job_id, resource) + TOLERANCE
            for resource, amount in timeline.used_intervals[job_id].demand.items()
        )

    def _shift_booking(self, booking: Booking, proposal: Proposal) -> bool:
        """Commit `proposal` unless it takes more of a resource than is available, and return whether it did."""
        if proposal is booking.proposal:
            return False
        held = self.pool.timeline.used_intervals[booking.job.job_id].demand
        get_available_amount = self.pool.build_availability(booking.job)
        demand = self.booker.compute_running_demand(booking, proposal)
        if any(amount > max(get_available_amount(key), held.get(key, 0)) + TOLERANCE for key, amount in demand.items()):
            return False
        self.booker.update_booking(booking, Staging(proposal))
        return True

    def _spread_booking(self, booking: Booking, released: Demand) -> bool:
        limits = self.pool.find_limits(booking.proposal, released)
        if is_shifted := self._shift_booking(
            booking, self.pool.spread_readers(booking.proposal, booking.held_worker_count, limits)
        ):
            booking.shifted_at = self.pool.timeline.now
        return is_shifted

    def release_disks(self, job: Job, demand: Demand) -> bool:
        """Move other jobs' readers off the disks that lack `demand`, and return whether any moved."""
        pool, shortages, is_shifted = self.pool, self._find_shortages(job, demand), False
        if shortages.keys() <= self._exhausted:
            return False
        for booking in sorted(pool.table.bookings.values(), key=lambda each: -each.plan.admission_order):
            if shortages and booking.job.job_id != job.job_id and self._is_reading(booking):
                held = pool.timeline.used_intervals[booking.job.job_id].demand
                released = {key: amount for key, amount in shortages.items() if key in held}
                if (
                    released
                    and pool.costs.get_known_cost(booking.job)
                    and pool.can_read_remotely(booking.proposal.job_input)
                    and self._spread_booking(booking, released)
                ):
                    shortages, is_shifted = self._find_shortages(job, demand), True
        self._exhausted.update(shortages)
        return is_shifted

    def relieve_booking(self, booking: Booking) -> None:
        """Move readers off the links and disks that no longer carry a job. A job with tasks narrows for disk time."""
        pool, job = self.pool, booking.job
        if not (self._is_reading(booking) and pool.costs.get_known_cost(job)):
            return
        if self._has_overbooked_link(booking) and pool.can_read_remotely(booking.proposal.job_input):
            self._spread_booking(booking, {})
            if self._has_overbooked_link(booking):  # The reserve for a host's failure takes the rest.
                limits = pool.find_limits(booking.proposal) | {booking.plan.site: job.worker_count}
                proposal = pool.spread_readers(booking.proposal, booking.held_worker_count, limits)
                self.booker.update_booking(booking, Staging(proposal))
        if job.spec.files_per_task:
            return
        demand = pool.timeline.used_intervals[job.job_id].demand
        is_short = self._find_shortages(job, demand) or pool.costs.compute_disk_fraction(booking.proposal) < 1
        if is_short and not (pool.can_read_remotely(booking.proposal.job_input) and self._spread_booking(booking, {})):
            self.release_disks(job, demand)

    def return_booking(self, booking: Booking) -> None:
        """Move a job's readers to the copies at its own site, if the disks there have the time for all of them."""
        pool, job, proposal = self.pool, booking.job, booking.proposal
        is_closed = pool.timeline.now < pool.space.closed_until.get(proposal.site, 0)
        if proposal.is_local or is_closed or not self._is_reading(booking):
            return
        can_read_remotely = pool.can_read_remotely(booking.proposal.job_input)
        if can_read_remotely and pool.timeline.now < booking.shifted_at + _REMOTE_HOLD_TIME:
            return
        for source in sorted(proposal.uses.keys() - {proposal.site}):
            proposal = pool.move_readers(proposal, source, proposal.site, 1)
        if proposal is booking.proposal or pool.costs.compute_disk_fraction(proposal) < 1:
            return
        if not can_read_remotely:
            self.release_disks(job, self.booker.compute_running_demand(booking, proposal))
        self._shift_booking(booking, proposal)
