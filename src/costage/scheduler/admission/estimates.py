"""Estimates when a job's files are readable, behind the staging of the jobs that a round has planned before it."""

import math
from collections import Counter

from costage.broker.jobs.bookings import Proposal
from costage.broker.jobs.reasons import WaitCause
from costage.model.config import ClusterConfig
from costage.scheduler.admission.calendars import Demand, Resource
from costage.scheduler.admission.timeline import Timeline
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns
from costage.scheduler.tape.estimate import TapeEstimate
from costage.scheduler.tape.queue import TapeQueue

_STAGING_LATENCY = 0.3
"""The commits and reports between a plan and its first transfer, and between its last transfer and the launch."""
_FILE_TIME = 0.005
"""To create, write and seal one replica, however small. Large files hide it."""
_MIN_LINK_FRACTION = 0.05
"""Transfers get this part of a link even when reads have booked all of it, or when its forecast is briefly 0."""
_FILL_FRACTION = 0.25
"""The part of a site's bandwidth that fills get."""


class StagingEstimator:
    def __init__(
        self, config: ClusterConfig, index: ReplicaColumns, tape: TapeQueue, timeline: Timeline, ceilings: Demand
    ) -> None:
        self._index, self._timeline, self._ceilings = index, timeline, ceilings
        self._tape = TapeEstimate(timeline.now, config.tape, tape)
        self._tape_sites = {mover.site for mover in config.movers}
        self._fill_backlogs: Counter[str] = Counter()

    def _estimate_transfer_rate(self, origins: set[str], site: str) -> float:
        links = [Resource(WaitCause.LINK, origin, site) for origin in sorted(origins - {site})]
        rates = (
            max(self._timeline.get_free_amount(0, link), _MIN_LINK_FRACTION * self._ceilings[link]) for link in links
        )
        return min(
            sum(rates) or math.inf, _FILL_FRACTION * self._ceilings[Resource(WaitCause.BANDWIDTH, site)] or math.inf
        )

    def estimate_ready_time(self, proposal: Proposal, is_missing: Booleans) -> float:
        """Return when all missing files are readable, or for a task job those of one task."""
        now, index, job_input = self._timeline.now, self._index, proposal.job_input
        if not is_missing.any():
            return now
        is_on_tape, ends = is_missing & ~index.find_stored_files(job_input.file_ids), [now]
        fraction = 1 / job_input.count_readers(is_missing) if proposal.job.spec.files_per_task else 1
        ends.append(now + fraction * _FILE_TIME * int(is_missing.sum()))
        if is_on_tape.any() and (fraction == 1 or (is_on_tape == is_missing).all()):
            is_recalling = index.is_recalling[job_input.file_ids]
            queued, new = (
                job_input.sum_by_cartridge(is_on_tape & selection) for selection in (is_recalling, ~is_recalling)
            )
            ends.append((max if fraction == 1 else min)(self._tape.estimate_ends(queued, new, fraction), default=now))
        for site in index.list_sites(proposal.sources[is_missing]):
            selection = is_missing & (proposal.sources == index.site_bits[site])
            origins = set(index.list_sites(index.sealed[job_input.file_ids[selection]]))
            size = fraction * int(job_input.sizes[selection].sum()) + self._fill_backlogs[site] * bool(origins)
            ends.append(now + size / self._estimate_transfer_rate(origins or self._tape_sites, site))
        return max(ends) + _STAGING_LATENCY

    def add_job(self, proposal: Proposal, is_needed: Booleans, is_admitted: bool) -> None:
        index, job_input = self._index, proposal.job_input
        if (is_cold := is_needed & index.find_cold_files(job_input.file_ids)).any():
            self._tape.add_loads(job_input.sum_by_cartridge(is_cold))
        if is_admitted:
            is_filled = proposal.find_missing_files(index) & (index.sealed[job_input.file_ids] > 0)
            self._fill_backlogs[proposal.site] += int(job_input.sizes[is_filled].sum())
