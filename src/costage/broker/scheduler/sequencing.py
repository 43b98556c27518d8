"""The order of a planning round: that of the backlog's plan, within the bounds that protect the first jobs."""

import math
from collections import Counter

from costage.broker.scheduler.backlog import Backlog
from costage.broker.scheduler.lifecycle import JobLifecycle
from costage.broker.scheduler.resources import Resources


class Sequencer:
    def __init__(self, resources: Resources, lifecycle: JobLifecycle, backlog: Backlog) -> None:
        self._resources = resources
        self._lifecycle = lifecycle
        self._backlog = backlog
        self._first_ids: dict[str | None, int] = {}
        """By fair share, each site's first job that waits to start; under None, the first that waits for admission."""
        self._protected_ids: list[int] = []
        self._overtake_counts: Counter[int] = Counter()
        self._unassessed_ids: set[int] = set()

    def order_jobs(self, fair_ids: list[int], claimant_ids: list[int]) -> list[int]:
        """Return the order in which to plan the waiting jobs."""
        self._protected_ids = self._list_protected_jobs(fair_ids)
        first_ids = [*self._protected_ids, *(job_id for job_id in claimant_ids if job_id in fair_ids)]
        self._backlog.set_queue(fair_ids, first_ids)
        self._unassessed_ids = set(fair_ids).difference(
            job_id for job_id, item in self._lifecycle.assessments.items() if item.reason.code != "site_unreachable"
        )
        self._claim_quotas(fair_ids)
        order = [*self._list_predecessors(fair_ids), *first_ids, *self._backlog.start_order, *fair_ids]
        statuses = self._resources.context.state.job_statuses
        return sorted(dict.fromkeys(order), key=lambda job_id: -statuses[job_id].priority)

    def is_protected(self, job_id: int) -> bool:
        """After a failover or a site's outage, a round protects the first job that it finds waiting at each site."""
        return job_id in self._protected_ids or job_id in self._unassessed_ids

    def _claim_quotas(self, fair_ids: list[int]) -> None:
        resources, quotas = self._resources, self._resources.quotas
        quotas.claims = {}
        for job_id in fair_ids:
            assessment, user = self._lifecycle.assessments.get(job_id), resources.context.state.jobs[job_id].user
            needs_tape = assessment is not None and assessment.reason.code in ("recall_quota", "tape")
            if needs_tape and user not in quotas.claims and quotas.get_quota(user) < math.inf:
                quotas.claims[user] = job_id, resources.inputs.get_input(job_id).sum_cold_size(resources.index)

    def _list_predecessors(self, fair_ids: list[int]) -> list[int]:
        """Return the staging jobs that precede a protected job of their site, whose estimate must include them."""
        assessments, job_ids = self._lifecycle.assessments, []
        sites = {site for site, job_id in self._first_ids.items() if site and job_id in self._protected_ids}
        for job_id in fair_ids:
            if (assessment := assessments.get(job_id)) and assessment.site in sites:
                if job_id in self._protected_ids:
                    sites.remove(assessment.site)
                elif assessment.reason.code == "staging":
                    job_ids.append(job_id)
        return job_ids

    def _list_protected_jobs(self, fair_ids: list[int]) -> list[int]:
        policy, self._first_ids = self._resources.policy, {}
        for job_id in fair_ids:
            if assessment := self._lifecycle.assessments.get(job_id):
                if assessment.reason.is_start_shortage:
                    self._first_ids.setdefault(assessment.site, job_id)
                elif assessment.reason.code in ("tape", "cache"):
                    self._first_ids.setdefault(None, job_id)
        counts = self._overtake_counts = Counter({job_id: self._overtake_counts[job_id] for job_id in fair_ids})
        first_site = next(filter(None, self._first_ids), "")
        limits = {None: policy.admission_overtakes, first_site: 0}
        return [
            job_id
            for site, job_id in self._first_ids.items()
            if counts[job_id] >= limits.get(site, policy.start_overtakes)
        ]

    def record_progress(self, job_id: int, site: str | None) -> None:
        """The job has started at `site`; with None, it has been admitted."""
        if (first_id := self._first_ids.get(site, job_id)) != job_id:
            self._overtake_counts[first_id] += 1
