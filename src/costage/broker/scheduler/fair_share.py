"""The order of the queue: priority, then fair share and age, with a bounded preference for cached data."""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping

from costage.broker.scheduler.resources import Resources
from costage.model.jobs import Job, JobKind

USAGE_HALF_LIFE = 4 * 3600.0


class FairShare:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._state = state = resources.context.state
        self._slot_count = max(sum(site.slots for site in resources.context.config.sites), 1)
        self._usages: dict[str, tuple[float, float]] = {}
        """By user, the decayed worker-seconds of ended jobs and the time of that value."""
        self._oldest_since: dict[int, float] = {}
        """When each job became the oldest queued job of its user."""
        for status in sorted(state.job_statuses.values(), key=lambda status: status.ended_at or 0):
            if status.started_at is not None and status.ended_at is not None:
                self.record_usage(status.ended_at, state.jobs[status.job_id], status.ended_at - status.started_at)

    def _get_usage(self, now: float, user: str) -> float:
        usage, time = self._usages.get(user, (0.0, now))
        return usage * math.exp2(min(time - now, 0) / USAGE_HALF_LIFE)

    def record_usage(self, now: float, job: Job, runtime: float) -> None:
        self._usages[job.user] = (self._get_usage(now, job.user) + job.slot_count * runtime, now)

    def _predict_work(self, job: Job) -> float:
        if job.spec.kind is JobKind.STAGE:
            return job.total_size / job.rate
        return job.slot_count * self._resources.runtimes.predict_runtime(self._resources.inputs.get_input(job.job_id))

    def order_jobs(self, now: float, cold_fractions: Mapping[int, float]) -> list[int]:
        """Return the waiting job ids, which are the keys of `cold_fractions`, from first to last.

        A job's rank is a virtual start time: when its user's share of the slots would have done that user's earlier
        work. Only the rank of each user's oldest job stands still as time passes, so every job becomes the first.
        """
        jobs = [self._state.jobs[job_id] for job_id in sorted(cold_fractions)]
        works: defaultdict[str, float] = defaultdict(float)
        for booking in self._resources.table.bookings.values():
            if booking.started_at is not None:
                works[booking.job.user] += self._predict_work(booking.job)
        policies = self._state.user_policies
        shares = {
            user: policies[user].share if user in policies else 1.0 for user in [*works, *(job.user for job in jobs)]
        }
        slots_per_share = self._slot_count / (sum(shares.values()) or 1)
        job_counts: Counter[str] = Counter()
        oldest_since, ranks = {}, {}
        for job in jobs:
            if not job_counts[job.user]:
                oldest_since[job.job_id] = self._oldest_since.get(job.job_id, now)
            job_counts[job.user] += 1
            delay = (self._get_usage(now, job.user) + works[job.user]) / (shares[job.user] * slots_per_share)
            delay += self._resources.policy.cold_penalty * cold_fractions[job.job_id] * job.time_limit
            priority = self._state.job_statuses[job.job_id].priority
            ranks[job.job_id] = (-priority, oldest_since.get(job.job_id, now) + delay)
            works[job.user] += self._predict_work(job)
        self._oldest_since = oldest_since
        return sorted(ranks, key=ranks.__getitem__)
