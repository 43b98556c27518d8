"""Divides a job's readers among the sites that have its files, by the disk time and the links that are free."""

import bisect
import functools
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import BookingTable, Proposal, build_proposal
from costage.broker.jobs.inputs import JobInput
from costage.broker.jobs.reasons import WaitCause, WaitReason
from costage.model.jobs import Job, JobKind, NoticeKind
from costage.model.units import format_rate
from costage.scheduler.admission.calendars import TOLERANCE, Demand, Resource, describe_resource
from costage.scheduler.admission.costs import CostModel
from costage.scheduler.admission.space import SpacePlanner
from costage.scheduler.admission.timeline import Timeline, get_start_duration
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns

DISK_WAITS = (WaitCause.BANDWIDTH, WaitCause.DISK_TIME, WaitCause.SCAN_RATE)
SOURCE_WAITS = (*DISK_WAITS, WaitCause.LINK)
MAX_LOCAL_WAIT_FRACTION = 0.5
"""The part of its time limit for which a job that may miss its rate over a link waits for its own site."""
_MAX_STREAM_FACTOR = 1.8
"""With parity and seeks, sequential readers measure 1.2 to 1.5. A scan of half of each file measures 2 or more."""
_ROUND_TRIP_CODE = "round_trips"
_PROBE_TIME, _PROBE_STEP_COUNT = 2.0, 2
"""A job takes a quarter of an idle link, and twice as much after each interval, in which servers report a backlog."""
_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2
"""Tasks move in the order of their index times this, modulo 1, so consecutive tasks have an even mix of sources."""

ReaderLimits = dict[str, int]
"""By source site, how many of a job's workers may read there."""


@dataclass(frozen=True)
class DiskPool:
    """It changes nothing."""

    context: BrokerContext
    index: ReplicaColumns
    table: BookingTable
    space: SpacePlanner
    costs: CostModel
    timeline: Timeline

    def get_run_time(self, job: Job) -> float | None:
        booking = self.table.bookings.get(job.job_id)
        return None if not booking or booking.started_at is None else self.timeline.now - booking.started_at

    def record_wait(self, job_input: JobInput, reason: WaitReason | None, width: int) -> None:
        """Add up for how long the job's workers lack disk time, or local copies of files that other sites have."""
        is_waiting: object = reason and reason.code in SOURCE_WAITS
        if reason and reason.code is WaitCause.STAGING:
            is_waiting = self.index.get_reachable(job_input.file_ids[self.table.find_needed_files(job_input)]).all()
        now = self.timeline.now
        duration, recorded_at = self.table.source_waits.get(job_input, (0.0, now))
        if is_waiting:
            duration += (now - recorded_at) * (1 - width / (job_input.job.worker_count or 1))
        self.table.source_waits[job_input] = duration, now

    def is_overdue(self, job_input: JobInput) -> bool:
        duration, _ = self.table.source_waits.get(job_input, (0.0, 0.0))
        return duration > MAX_LOCAL_WAIT_FRACTION * job_input.job.time_limit

    def can_read_remotely(self, job_input: JobInput) -> bool:
        """Return whether read-ahead is known to hide a link's round trips, or the job has waited long enough to try."""
        job, costs = job_input.job, self.costs
        status = self.context.state.job_statuses.get(job.job_id)
        has_missed_rate = status and any(
            notice.kind in (NoticeKind.TASK_REVOKED, NoticeKind.RATE_REDUCED) or notice.reason_code == _ROUND_TRIP_CODE
            for notice in status.notices
        )
        if job.spec.kind is not JobKind.COMPUTE or has_missed_rate:
            return False
        if not (cost := costs.get_known_cost(job)):
            return self.is_overdue(job_input) and not costs.has_starved(job)
        # An undeclared job that seeks may read at random, and a mounted scan would move its whole span.
        is_predictable = cost.disk_factor <= _MAX_STREAM_FACTOR or job.spec.read_fraction is not None
        return is_predictable and cost.link_factor <= _MAX_STREAM_FACTOR

    def bypass_fills(self, proposal: Proposal, is_missing: Booleans) -> Proposal:
        """Give the missing files any source that has them, first the one at which most workers could read."""
        sources, reachable = proposal.sources.copy(), self.index.get_reachable(proposal.job_input.file_ids)
        limits = self.find_limits(proposal)
        for source in sorted(limits, key=limits.__getitem__):
            sources[is_missing & (reachable & self.index.site_bits[source] > 0)] = self.index.site_bits[source]
        return build_proposal(self.index, proposal.job_input, proposal.site, sources)

    def get_probed_rate(self, job: Job, link: Resource) -> float:
        """A link shows congestion only under load, so the readers that a job can do without enter it in steps."""
        booking, report = self.table.bookings.get(job.job_id), self.context.agent_reports.get(link.site)
        now = self.timeline.now
        duration = now - (booking.first_read_times.get(link.site, now) if booking else now)
        step_count = duration // _PROBE_TIME
        starts_jointly = not job.spec.files_per_task and self.get_run_time(job) is None
        if starts_jointly or step_count >= _PROBE_STEP_COUNT:
            return math.inf
        return max(
            self.costs.get_link_ceiling(link) * 2 ** (step_count - _PROBE_STEP_COUNT),
            2 * report.link_loads.get(link.destination, 0) if report else 0,
        )

    def find_unprobed_link(self, job: Job, demand: Demand) -> WaitReason | None:
        for link, rate in demand.items():
            if link.kind is WaitCause.LINK and rate > (limit := self.get_probed_rate(job, link)) + TOLERANCE:
                text = f"needs {describe_resource(link, rate)}, which its first tasks probe with {format_rate(limit)}"
                return WaitReason(WaitCause.LINK, text)
        return None

    def build_availability(self, job: Job) -> Callable[[Resource], float]:
        """Return a function that gives what the job may use without delaying another's start."""
        timeline, job_id = self.timeline, job.job_id
        duration, kept = get_start_duration(job), dict[Resource, float]()
        if not job.spec.files_per_task and (run_time := self.get_run_time(job)) is not None:
            duration, kept = max(duration - run_time, 0), dict(timeline.used_intervals[job_id].demand)

        @functools.cache
        def get_available_amount(resource: Resource) -> float:
            unpromised_amount = timeline.get_unpromised_amount(job_id, duration, resource)
            if resource.kind is WaitCause.LINK:
                unpromised_amount = min(unpromised_amount, self.get_probed_rate(job, resource))
            return min(timeline.get_free_amount(job_id, resource), max(unpromised_amount, kept.get(resource, 0)))

        return get_available_amount

    def find_limits(self, proposal: Proposal, released: Demand | None = None) -> ReaderLimits:
        """`released` is what the job must leave to another one, of what it holds."""
        job, site, run_time = proposal.job, proposal.site, self.get_run_time(proposal.job)
        get_available_amount = self.build_availability(job)
        held = self.timeline.used_intervals[job.job_id].demand if released else {}

        def is_excessive(source: str, count: int) -> bool:
            demand = self.costs.compute_source_demand(job, site, source, count * job.rate, count * job.rate, run_time)
            return any(
                amount - TOLERANCE
                > (held[key] - released[key] if released and key in released else get_available_amount(key))
                for key, amount in demand.items()
            )

        holders = self.index.get_reachable(proposal.job_input.file_ids[proposal.sources > 0])
        # A reader pins its replica, so it does not move to a site where a job waits for space.
        targets = (each for each in self.index.list_sites(holders) if each == site or each not in self.space.claims)
        counts = range(1, job.worker_count + 1)
        return {
            source: bisect.bisect_left(counts, True, key=functools.partial(is_excessive, source))
            for source in dict.fromkeys([*proposal.uses, *targets])
        }

    def move_readers(self, proposal: Proposal, source: str, target: str, fraction: float) -> Proposal:
        """Move at most `fraction` of the job's tasks or shares from `source` to `target`, if it has their files."""
        job_input, bits = proposal.job_input, self.index.site_bits
        sources = proposal.sources.copy()
        primary_sources = sources[: job_input.primary_count]
        units = job_input.task_indexes if proposal.job.spec.files_per_task else job_input.process_indexes
        units = units[: job_input.primary_count]
        is_at_source = primary_sources == bits[source]
        is_absent = self.index.get_reachable(job_input.file_ids[: len(units)]) & bits[target] == 0
        movable = np.flatnonzero((np.bincount(units, is_at_source) > 0) > np.bincount(units, is_at_source & is_absent))
        count = math.floor(fraction * np.count_nonzero(np.bincount(units, primary_sources > 0)) + 1e-9)
        moved = movable[(movable * _GOLDEN_RATIO % 1).argsort()[:count]]
        if not len(moved):
            return proposal
        primary_sources[is_at_source & np.isin(units, moved)] = bits[target]
        return build_proposal(self.index, job_input, proposal.site, sources)

    def spread_readers(self, proposal: Proposal, worker_count: int, limits: Mapping[str, int]) -> Proposal:
        """Move the readers that exceed the limit of their source, as far as the limits of other sites allow."""
        # Only hard disks show whether a local job reads sequentially.
        for source in [each for each in proposal.uses if each != proposal.site or self.costs.has_hard_disks(each)]:
            for target in sorted(limits.keys() - {source}, key=lambda key: (key != proposal.site, -limits[key], key)):
                loads = proposal.compute_loads(worker_count)
                if (excess := loads.get(source, 0) - limits[source]) <= TOLERANCE:
                    break
                if (count := min(math.ceil(excess - TOLERANCE), limits[target] - loads.get(target, 0))) > 0:
                    proposal = self.move_readers(proposal, source, target, count / worker_count)
        return proposal
