"""The bookings of one planning round: in use now, guaranteed by time limits, and expected by predicted run times."""

import math
from typing import NamedTuple

from costage.broker.jobs.reasons import WaitReason
from costage.model.jobs import Job
from costage.model.tasks import count_tasks
from costage.model.units import format_duration
from costage.scheduler.admission.calendars import CalendarSet, Demand, Resource, describe_resource, describe_shortage

_TIME_TOLERANCE = 1e-3


class Interval(NamedTuple):
    start: float
    end: float
    demand: Demand


def get_task_time_limit(job: Job) -> float:
    """Return for how long a worker that starts cannot be taken back."""
    return (
        job.time_limit / math.ceil(count_tasks(job) / job.worker_count) if job.spec.files_per_task else job.time_limit
    )


def get_start_duration(job: Job) -> float:
    """Return for how long a new worker's resources must be free.

    Two task times exceed every running task's, so a task job yields to a job that waits for those tasks to end.
    """
    return min(2 * get_task_time_limit(job), job.time_limit)


class Timeline:
    def __init__(self, now: float, capacities: Demand) -> None:
        self.now = now
        """The time of the present slice."""
        self.capacities = capacities
        self.used, self._guaranteed, self._expected = (CalendarSet(capacities) for _ in range(3))
        self.used_intervals: dict[int, Interval] = {}
        self._guaranteed_intervals: dict[int, Interval] = {}
        self.expected_intervals: dict[int, Interval] = {}

    @staticmethod
    def _set_interval(calendars: CalendarSet, intervals: dict[int, Interval], job_id: int, interval: Interval) -> None:
        if job_id in intervals:
            calendars.remove_booking(*intervals.pop(job_id))
        if interval.start < math.inf:
            intervals[job_id] = interval
            calendars.add_booking(*interval)

    @staticmethod
    def _exclude_job(calendars: CalendarSet, intervals: dict[int, Interval], job_id: int) -> CalendarSet:
        return calendars.exclude_booking(*intervals[job_id]) if job_id in intervals else calendars

    def guarantee_start(self, job_id: int, start: float, duration: float, demand: Demand) -> None:
        self._set_interval(
            self._guaranteed, self._guaranteed_intervals, job_id, Interval(start, start + duration, demand)
        )

    def expect_start(self, job_id: int, start: float, duration: float, demand: Demand) -> None:
        self._set_interval(self._expected, self.expected_intervals, job_id, Interval(start, start + duration, demand))

    def set_running(self, job_id: int, demand: Demand, latest_end: float, expected_end: float) -> None:
        self._set_interval(self.used, self.used_intervals, job_id, Interval(0, math.inf, demand))
        self.guarantee_start(job_id, 0, latest_end, demand)
        self.expect_start(job_id, 0, max(expected_end, self.now + _TIME_TOLERANCE), demand)

    def find_guaranteed_start(self, job_id: int, earliest: float, duration: float, demand: Demand) -> float:
        calendars = self._exclude_job(self._guaranteed, self._guaranteed_intervals, job_id)
        return calendars.find_start(max(earliest, self.now), duration, demand)

    def find_expected_start(self, job_id: int, earliest: float, duration: float, demand: Demand) -> float:
        return self._exclude_job(self._expected, self.expected_intervals, job_id).find_start(earliest, duration, demand)

    def get_free_amount(self, job_id: int, resource: Resource) -> float:
        """Return what the other running jobs leave."""
        own_amount = self.used_intervals[job_id].demand.get(resource, 0) if job_id in self.used_intervals else 0
        return self.used[resource].get_free_amount(self.now, self.now) + own_amount

    def get_unpromised_amount(self, job_id: int, duration: float, resource: Resource) -> float:
        """Return what the time limits and guaranteed starts of the other jobs leave for `duration`."""
        calendar, interval = self._guaranteed[resource], self._guaranteed_intervals.get(job_id)
        if interval and resource in interval.demand:
            calendar = calendar.copy()
            calendar.add_booking(interval.start, interval.end, -interval.demand[resource])
        return calendar.get_free_amount(self.now, self.now + duration)

    def find_obstacle(self, job_id: int, duration: float, demand: Demand) -> WaitReason | None:
        """Return why the job cannot have `demand` from now on."""
        now = self.now
        if shortage := self._exclude_job(self.used, self.used_intervals, job_id).find_shortage(now, now, demand):
            resource, free_amount = shortage
            return describe_shortage(resource, demand[resource], free_amount, self.capacities[resource])
        calendars = self._exclude_job(self._guaranteed, self._guaranteed_intervals, job_id)
        if not (shortage := calendars.find_shortage(now, now + duration, demand)):
            return None
        resource, _ = shortage
        _, _, other_id = min(
            (other_id in self.used_intervals, interval.start, other_id)
            for other_id, interval in self._guaranteed_intervals.items()
            if other_id != job_id and resource in interval.demand
        )
        text = f"needs {describe_resource(resource, demand[resource])} for {format_duration(duration)}"
        return WaitReason(resource.kind, f"{text}, which would delay the booking of job {other_id}")
