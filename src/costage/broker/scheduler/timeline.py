"""All bookings on two sets of calendars: guaranteed, by time limits, and expected, by predicted run times."""

import math
from collections.abc import Iterable, Sequence

from costage.broker.scheduler.bookings import Booking
from costage.broker.scheduler.calendars import CalendarSet, Demand
from costage.broker.scheduler.runtimes import RuntimePredictor

_TIME_TOLERANCE = 1e-3


class Timeline:
    """A snapshot at `now`. `stop_time` is how long a job may hold its resources after it is told to stop."""

    def __init__(
        self, now: float, capacities: Demand, bookings: Iterable[Booking], runtimes: RuntimePredictor, stop_time: float
    ) -> None:
        self.now = now
        self.capacities = capacities
        self._stop_time = stop_time
        self.running = CalendarSet(capacities)
        self.expected = CalendarSet(capacities)
        self.expected_ends: dict[Booking, float] = {}
        """Like `expected`, it has only the running jobs."""
        self.waiting: list[Booking] = []
        for booking in bookings:
            if booking.started_at is None:
                self.waiting.append(booking)
            else:
                self._add_running_job(booking, booking.started_at, runtimes.predict_runtime(booking.job_input))
        # Rescheduling in the order of the previous starts never moves a job later, unless capacity or staging slipped.
        self._start_order = sorted(self.waiting, key=lambda booking: max(booking.booked_start, booking.ready_at))
        self.guaranteed = self.running.copy()
        for booking in self._start_order:
            booking.booked_start = self.book_earliest(self.guaranteed, booking, booking.job.time_limit)

    def _add_running_job(self, booking: Booking, started_at: float, runtime: float) -> None:
        end = started_at + booking.job.time_limit
        self.running.add_booking(self.now, end if end > self.now else self.now + self._stop_time, booking.demand)
        # A job that has outlasted its prediction is expected to run a little longer, in proportion to its age. An
        # overrun ends on demand: expecting a later end would keep the job that needs it from being admitted.
        expected_end = min(max(started_at + runtime, self.now + 0.05 * (self.now - started_at)), end)
        self.expected_ends[booking] = max(expected_end, self.now + _TIME_TOLERANCE)
        self.expected.add_booking(self.now, self.expected_ends[booking], booking.demand)

    def book_earliest(self, calendars: CalendarSet, booking: Booking, duration: float) -> float:
        start = calendars.find_start(max(self.now, booking.ready_at), duration, booking.demand)
        if start < math.inf:
            calendars.add_booking(start, start + duration, booking.demand)
        return start

    def find_delayed_booking(self, candidate: Booking, heads: Sequence[Booking] = ()) -> Booking | None:
        """Return a booking that forbids starting `candidate` now, if there is one.

        `heads` may not be delayed at all. Other admitted jobs may be, as long as they meet their start deadlines.
        """
        calendars = self.running.copy()
        calendars.add_booking(self.now, self.now + candidate.job.time_limit, candidate.demand)
        for head in heads:
            if not head.demand.keys().isdisjoint(candidate.demand):
                baseline = self.running.copy()
                latest_start = self.book_earliest(baseline, head, head.job.time_limit) + _TIME_TOLERANCE
                is_delayed = self.book_earliest(calendars.copy(), head, head.job.time_limit) > latest_start
                # A head that has to wait for the deadlines of admitted jobs must not keep those jobs waiting.
                if is_delayed and not (candidate in self.waiting and self._find_late_booking(baseline, head)):
                    return head
        return self._find_late_booking(calendars, candidate)

    def _find_late_booking(self, calendars: CalendarSet, booked: Booking) -> Booking | None:
        """Add the admitted jobs but `booked` to `calendars`, and return the first that misses its deadline."""
        for booking in self._start_order:
            if booking.job is not booked.job:
                latest_start = max(booking.booked_start, booking.start_deadline - 2 * self._stop_time)
                if self.book_earliest(calendars, booking, booking.job.time_limit) > latest_start + _TIME_TOLERANCE:
                    return booking
        return None
