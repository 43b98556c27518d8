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
        self.waiting: list[Booking] = []
        for booking in bookings:
            if booking.started_at is None:
                self.waiting.append(booking)
            else:
                self._add_running_job(booking, booking.started_at, runtimes.predict_runtime(booking.job))
        # Rescheduling in the order of the previous starts never moves a job later, unless capacity or staging slipped.
        self._start_order = sorted(self.waiting, key=lambda booking: max(booking.booked_start, booking.ready_at))
        self.guaranteed = self.running.copy()
        for booking in self._start_order:
            booking.booked_start = self.book_earliest(self.guaranteed, booking, booking.job.time_limit)
        for booking in self.waiting:
            booking.expected_start = self.book_earliest(self.expected, booking, runtimes.predict_runtime(booking.job))

    def _add_running_job(self, booking: Booking, started_at: float, runtime: float) -> None:
        end = started_at + booking.job.time_limit
        if end <= self.now:
            # An overrun ends on demand. Expecting a later end would keep the job that needs it from being admitted.
            self.running.add_booking(self.now, self.now + self._stop_time, booking.demand)
            self.expected.add_booking(self.now, self.now + _TIME_TOLERANCE, booking.demand)
            return
        self.running.add_booking(self.now, end, booking.demand)
        # A job that has outlasted its prediction is expected to run a little longer, in proportion to its age.
        expected_end = max(started_at + runtime, self.now + 0.1 * (self.now - started_at) + _TIME_TOLERANCE)
        self.expected.add_booking(self.now, min(expected_end, end), booking.demand)

    def book_earliest(self, calendars: CalendarSet, booking: Booking, duration: float) -> float:
        start = calendars.find_start(max(self.now, booking.ready_at), duration, booking.demand)
        if start < math.inf:
            calendars.add_booking(start, start + duration, booking.demand)
        return start

    def find_delayed_booking(self, candidate: Booking, heads: Sequence[Booking] = ()) -> Booking | None:
        """Return a booking that forbids starting `candidate` now, if there is one.

        `heads`, the first queued jobs, and each site's first staged job may not be delayed at all. Other admitted
        jobs may be delayed for as long as they still meet their start deadlines.
        """
        first_jobs: dict[str, Booking] = {}
        for booking in self.waiting:
            if booking.is_staged and booking.admission_order < candidate.admission_order:
                first_jobs.setdefault(booking.site, booking)
        calendars = self.running.copy()
        calendars.add_booking(self.now, self.now + candidate.job.time_limit, candidate.demand)
        for booking in self._start_order:
            if booking is not candidate:
                latest_start = booking.booked_start
                if first_jobs.get(booking.site) is not booking:
                    latest_start = max(latest_start, booking.start_deadline - 2 * self._stop_time)
                if self.book_earliest(calendars, booking, booking.job.time_limit) > latest_start + _TIME_TOLERANCE:
                    return booking
        baseline = self.guaranteed.copy() if heads else self.guaranteed
        for head in heads:
            latest_start = self.book_earliest(baseline, head, head.job.time_limit)
            if self.book_earliest(calendars, head, head.job.time_limit) > latest_start + _TIME_TOLERANCE:
                return head
        return None
