"""Adds up what the site's block servers have measured for each job, and finds the jobs that exceed their booking."""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field

from costage.model.jobs import JobPlan
from costage.protocol.api.service_api import DiskLoad
from costage.protocol.block.management import JobLimits, JobUsage, ServerStatus

AVERAGING_TIME = 4.0
"""Longer than a sequential worker takes for a run, whose disk time comes at once."""
_TOLERANCE = 1.05
_CONTENDED_FRACTION = 0.8
"""Of a site's disk time. Below it no job's excess delays another job, and the broker books it once it is measured."""
_NO_USAGE = JobUsage(0.0, 0)


@dataclass(slots=True)
class _Round:
    start_time: float
    jobs: dict[int, JobUsage] = field(default_factory=dict)
    writing_time: float = 0.0
    server_count: int = 0

    def add_usage(self, job_id: int, disk_time: float, sent_size: int) -> None:
        usage = self.jobs.get(job_id, _NO_USAGE)
        self.jobs[job_id] = JobUsage(usage.disk_time + disk_time, usage.sent_size + sent_size)


def _compute_loads(now: float, rounds: list[_Round]) -> dict[int, DiskLoad]:
    total = _Round(rounds[0].start_time if rounds else now)
    for each in rounds:
        for job_id, usage in each.jobs.items():
            total.add_usage(job_id, *usage)
    duration = now - total.start_time
    return {key: DiskLoad(usage.disk_time / duration, usage.sent_size / duration) for key, usage in total.jobs.items()}


class UsageTracker:
    """One server cannot tell an excess from a job whose workers happen to be on its rows. The site's sum can."""

    def __init__(self, site: str) -> None:
        self.disk_loads: dict[int, DiskLoad] = {}
        self.writing_disk_count = 0.0
        self._site = site
        self._rounds: deque[_Round] = deque()

    def record_status(self, previous: ServerStatus | None, status: ServerStatus) -> None:
        if previous is None or previous.inventory_id != status.inventory_id:
            return
        self._rounds[-1].server_count += 1
        self._rounds[-1].writing_time += status.writing_time - previous.writing_time
        for job_id, (disk_time, sent_size) in status.job_usage.items():
            # A server forgets an idle job, whose totals then restart.
            earlier = previous.job_usage.get(job_id, _NO_USAGE)
            if disk_time > earlier.disk_time or sent_size > earlier.sent_size:
                increments = max(disk_time - earlier.disk_time, 0), max(sent_size - earlier.sent_size, 0)
                self._rounds[-1].add_usage(job_id, *increments)

    def start_round(self, now: float, plans: Mapping[int, JobPlan]) -> JobLimits:
        """Update the means from the finished rounds of polls, and return the limits to send with the next."""
        while len(self._rounds) > 1 and self._rounds[1].start_time <= now - AVERAGING_TIME:
            self._rounds.popleft()
        rounds = list(self._rounds)
        self._rounds.append(_Round(now))
        # The broker compares the loads with the workers' latest progress, and averages them itself.
        self.disk_loads, loads = _compute_loads(now, rounds[-1:]), _compute_loads(now, rounds)
        self.writing_disk_count = sum(each.writing_time / (now - rounds[0].start_time) for each in rounds)
        limits = JobLimits({}, {})
        booked_counts = {key: plans[key].disk_counts.get(self._site, 0) for key in loads.keys() & plans.keys()}
        used_count = sum(max(load.disk_count, booked_counts.get(key, 0)) for key, load in loads.items())
        is_contended = used_count > _CONTENDED_FRACTION * max((each.server_count for each in rounds), default=0)
        for job_id, disk_count in booked_counts.items():
            load, plan = loads[job_id], plans[job_id]
            if is_contended and 0 < disk_count < load.disk_count / _TOLERANCE:
                limits.disk_counts[job_id] = disk_count
            if 0 < (rate := plan.link_factor * sum(plan.source_rates.values())) < load.sent_rate / _TOLERANCE:
                limits.rates[job_id] = rate
        return limits
