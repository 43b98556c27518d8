"""The order of the queue: priority, then fair share and age, with a bounded preference for cached data."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping

from costage.broker.context import BrokerContext
from costage.broker.jobs.reasons import Assessment
from costage.model.jobs import Job, JobKind

USAGE_HALF_LIFE = 4 * 3600.0


class FairShare:
    def __init__(self, context: BrokerContext) -> None:
        self._state = state = context.state
        self._slot_count = max(sum(site.slots for site in context.config.sites), 1)
        self._usages: dict[str, tuple[float, float]] = {}
        """By user, the decayed worker-seconds and the time of that value."""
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

    def advance_queue(self, now: float, job_ids: Iterable[int], assessments: Mapping[int, Assessment]) -> list[int]:
        """Return `job_ids` from first to last.

        A job's rank is a virtual start time: when its user's share of the slots would have done that user's earlier
        work. Only the rank of each user's oldest job stands still as time passes, so every job becomes the first.
        """
        state, ranks = self._state, dict.fromkeys(sorted(job_ids), (0, 0.0))
        jobs = [state.jobs[job_id] for job_id in ranks]
        works: defaultdict[str, float] = defaultdict(float)
        for job in (state.jobs[job_id] for job_id in state.job_plans if job_id not in ranks):
            works[job.user] += _estimate_work(job)
        users, policies = dict.fromkeys([*works, *(job.user for job in jobs)]), state.user_policies
        shares = {user: policies[user].share if user in policies else 1.0 for user in users}
        slots_per_share, oldest_since = self._slot_count / (sum(shares.values()) or 1), {}
        for job in jobs:
            job_id, user, time = job.job_id, job.user, now
            if user in users:
                del users[user]
                time = oldest_since[job_id] = self._oldest_since.get(job_id, now)
                works[user] += self._get_usage(now, user)
            time += works[user] / (shares[user] * slots_per_share)
            if (assessment := assessments.get(job_id)) and assessment.recall_size:
                time += job.time_limit * assessment.recall_size / job.total_size
            ranks[job_id] = -state.job_statuses[job_id].priority, time
            works[user] += _estimate_work(job)
        self._oldest_since = oldest_since
        return sorted(ranks, key=ranks.__getitem__)


def _estimate_work(job: Job) -> float:
    """Users ask for about twice the time that they need."""
    return job.total_size / job.rate if job.spec.kind is JobKind.STAGE else job.slot_count * job.time_limit / 2
