"""Proposals, and the bookings that commit them. Pins are derived from the bookings."""

import math
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from costage.broker.context import BrokerContext
from costage.broker.jobs.inputs import JobInput, JobInputs
from costage.broker.storage.space import Integers
from costage.model.jobs import Job, JobPlan, JobState, JobStatus, TaskGrant, find_stop_notice
from costage.model.tasks import count_tasks, encode_task_set, get_unfinished_tasks, subtract_task_set, unite_task_sets
from costage.protocol.api.service_api import JobReport
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns, SiteMasks

NARROWING_TIME = 60.0
"""A job regains its full width this long after its last starved task."""
_PEAK_TOLERANCE = 2
"""By this many readers, an even mix of sources varies among consecutive tasks."""
PLANNED_FILE_COUNT = 10_000
"""Of a job with tasks, rounds plan about this many files, and further ones once half of them are read."""
_MIN_PLANNED_TASKS_PER_WORKER = 8


class SourceUse(NamedTuple):
    size: int
    reader_count: int
    """The most workers that read there at once."""


@dataclass(frozen=True, eq=False)
class Proposal:
    """Where a job would run and read."""

    job_input: JobInput
    site: str
    sources: SiteMasks
    """The bit of the site from which each file is read; 0 for the tasks that are outside the job's window."""
    uses: dict[str, SourceUse]

    @property
    def job(self) -> Job:
        return self.job_input.job

    @property
    def is_local(self) -> bool:
        return self.uses.keys() <= {self.site}

    def compute_loads(self, worker_count: int) -> dict[str, float]:
        """Return how many of `worker_count` workers keep each source's disks busy."""
        total_size, full_count, loads = sum(use.size for use in self.uses.values()) or 1, self.job.worker_count, {}
        for source, (size, reader_count) in self.uses.items():
            loads[source] = min(worker_count * size / total_size, reader_count)
            if self.job.spec.files_per_task:  # Consecutive tasks run together, and may all have the same source.
                peak_count = min(reader_count, full_count) - _PEAK_TOLERANCE
                loads[source] = max(loads[source], worker_count * peak_count / full_count)
        return loads

    def find_missing_files(self, index: ReplicaColumns) -> Booleans:
        """Return which files are not yet readable at their source."""
        return (self.sources & ~index.get_reachable(self.job_input.file_ids)).astype(np.bool_)


def build_proposal(index: ReplicaColumns, job_input: JobInput, site: str, sources: SiteMasks) -> Proposal:
    selections = {source: sources == index.site_bits[source] for source in index.list_sites(sources)}
    count_readers = job_input.count_readers
    if job_input.job.spec.files_per_task and len(selections) > 1:
        count_readers = partial(job_input.count_concurrent_tasks, sources > 0)
    uses = {
        source: SourceUse(int(job_input.sizes[selection].sum()), count_readers(selection))
        for source, selection in selections.items()
    }
    for source in index.list_sites(sources[job_input.primary_count :]) if job_input.job.secondary_count else ():
        uses[source] = SourceUse(uses[source].size, job_input.count_readers(sources > 0))
    return Proposal(job_input, site, sources, uses)


@dataclass(eq=False)
class Booking:
    """An admitted attempt, with what the broker has learned about it in this term."""

    proposal: Proposal
    plan: JobPlan
    booked_start: float
    """The start if every earlier job uses its whole time limit."""
    started_at: float | None = None
    excused_time: float = 0.0
    """The waits that the cluster has caused, which do not count against the time limit."""
    full_width_time: float = 0.0
    """The time that its slots so far would have taken if it had always held all of them."""
    ready_at: float = 0.0
    """The estimated end of staging."""
    missing_count: int = 0
    progressed_at: float = 0.0
    """When `missing_count`, that of the files which are not yet readable, last changed."""
    deadline_missing_count: int = -1
    """`missing_count` when the start deadline was set."""
    deadline_seal_counts: dict[str, int] = field(default_factory=dict)
    exited_tasks: bytes | None = None
    """None until the agent reports."""
    widths: dict[int, int] = field(default_factory=dict)
    """By grant version, the workers that the agent may hold because of it."""
    earlier_charged_time: float = 0.0
    """A lower bound of the part of the time limit that was used up before this term."""
    idle_since: float | None = None
    """When its last task at a closed site exited, or its last task whose files can be recalled."""
    narrowed_width: int = 0
    narrowed_until: float = 0.0
    first_read_times: dict[str, float] = field(default_factory=dict)
    """By source site, since when it has had a rate there."""
    shifted_at: float = -math.inf
    """When its readers last moved for disk time."""

    @property
    def job(self) -> Job:
        return self.proposal.job

    def get_max_width(self, now: float) -> int:
        return self.narrowed_width if now < self.narrowed_until else self.job.worker_count

    def reduce_width(self, now: float) -> None:
        """Give up the worker of a starved task."""
        width = self.narrowed_width if now < self.narrowed_until else self.held_worker_count
        self.narrowed_width, self.narrowed_until = max(width - 1, 1), now + NARROWING_TIME

    @property
    def held_worker_count(self) -> int:
        return max(self.widths.values(), default=self.proposal.job_input.worker_count)


def _unpack_tasks(job: Job, tasks: bytes) -> Booleans:
    bitmap = np.frombuffer(tasks.ljust(count_tasks(job) // 8 + 1, b"\0"), np.uint8)
    return np.unpackbits(bitmap, bitorder="little").view(np.bool_)


def _select_task_files(job_input: JobInput, tasks: bytes) -> Booleans:
    return job_input.expand_tasks(_unpack_tasks(job_input.job, tasks))


class BookingTable:
    """One booking for each committed plan, in admission order. Nothing else writes plans or grants."""

    def __init__(self, context: BrokerContext, index: ReplicaColumns, inputs: JobInputs) -> None:
        self._context, self._index, self.inputs = context, index, inputs
        self.bookings: dict[int, Booking] = {}
        self._next_order = 1 + max((plan.admission_order for plan in context.state.job_plans.values()), default=0)
        self._unpinned_ids: list[Integers] = []
        self.source_waits: WeakKeyDictionary[JobInput, tuple[float, float]] = WeakKeyDictionary()
        """For how long a job has waited for the disks or the fills of its sources, and when that was last added up."""
        self._planned_inputs: WeakKeyDictionary[JobInput, JobInput] = WeakKeyDictionary()
        """By the whole input."""

    def get_planned_input(self, job_id: int) -> JobInput:
        """Return the job's input, or that of its next tasks. The job's booking follows a change of these tasks."""
        whole = self.inputs.get_input(job_id)
        job, booking = whole.job, self.bookings.get(job_id)
        files_per_task = job.spec.files_per_task or whole.primary_count
        task_count = max(PLANNED_FILE_COUNT // max(files_per_task, 1), _MIN_PLANNED_TASKS_PER_WORKER * job.worker_count)
        if job.has_empty_input or whole.removed_count or whole.primary_count <= task_count * files_per_task:
            return whole
        old = booking.proposal.job_input if booking else self._planned_inputs.get(whole)
        if old and old.whole_indexes is not None:
            needed_count = np.count_nonzero(old.sum_by_task(self.find_needed_files(old)))
            if old.is_last or 2 * needed_count >= task_count:
                return old
        part = self._planned_inputs[whole] = self._select_next_tasks(whole, old, task_count)
        if booking:
            sources = np.zeros(len(whole.sizes), self._index.mask_type)
            sources[booking.proposal.job_input.whole_indexes] = booking.proposal.sources
            self._unpinned_ids.append(booking.proposal.job_input.file_ids)
            booking.proposal = build_proposal(self._index, part, booking.plan.site, sources[part.whole_indexes])
        return part

    def _select_next_tasks(self, whole: JobInput, old: JobInput | None, task_count: int) -> JobInput:
        """Keep the tasks of `old`, of the grant and of recalls. Add cached ones, then those of a cartridge a drive."""
        job, is_needed = whole.job, self.find_needed_files(whole)
        is_open = whole.sum_by_task(is_needed) > 0
        is_unread = whole.sum_by_task(self.find_unread_files(whole) | self.find_starved_files(whole)) > 0
        grant = self._context.state.task_grants.get(job.job_id)
        is_kept = _unpack_tasks(job, grant.ready_tasks if grant else b"")[: len(is_open)] | ~is_open
        is_kept |= whole.sum_by_task(self._index.is_recalling[whole.file_ids]) > 0
        is_selected = is_unread & (is_kept | old.has_task if old else is_kept)
        is_on_tape = ~self._index.find_stored_files(whole.file_ids)
        tasks = np.flatnonzero(is_open & ~is_selected)
        first_indexes = whole.task_indexes.searchsorted(tasks)
        cartridge_groups = whole.cartridge_indexes[first_indexes] // max(len(self._context.config.movers), 1)
        order = np.lexsort(
            (whole.positions[first_indexes], cartridge_groups, whole.sum_by_task(~is_on_tape)[tasks] == 0)
        )
        is_selected[tasks[order[: max(task_count - int((is_selected & is_open).sum()), 0)]]] = True
        part, is_later = whole.select_tasks(is_selected), is_needed & ~whole.expand_tasks(is_selected)
        part.is_last, part.later_recall_size = not is_later.any(), int(whole.sizes[is_later & is_on_tape].sum())
        return part

    def load_plans(self, isolate_job: Callable[[int], AbstractContextManager[None]]) -> None:
        """Load the plans of the previous leader. Must succeed before any eviction, since it restores the pins."""
        state = self._context.state
        if len(self.bookings) < len(state.job_plans):
            for plan in sorted(state.job_plans.values(), key=lambda plan: plan.admission_order):
                if plan.job_id not in self.bookings:
                    with isolate_job(plan.job_id):
                        self._load_plan(plan)

    def _load_plan(self, plan: JobPlan) -> None:
        state, job_input, site_bits = self._context.state, self.get_planned_input(plan.job_id), self._index.site_bits
        sources = np.full(len(job_input.file_ids), site_bits[plan.site], self._index.mask_type)
        if plan.remote_sources:
            sources[:] = [site_bits[plan.remote_sources.get(each, plan.site)] for each in job_input.file_ids.tolist()]
        if job_input.job.spec.files_per_task:
            grant = state.task_grants.get(plan.job_id)
            sources *= _select_task_files(job_input, grant.ready_tasks if grant else b"") & self.find_needed_files(
                job_input
            )
        proposal, started_at = (
            build_proposal(self._index, job_input, plan.site, sources),
            state.job_statuses[plan.job_id].started_at,
        )
        self.bookings[plan.job_id] = Booking(proposal, plan, plan.estimated_start, started_at)
        self.bookings[plan.job_id].first_read_times = dict.fromkeys(plan.source_rates if started_at else (), 0)
        self._index.pinned[job_input.file_ids] |= sources

    def find_needed_files(self, job_input: JobInput) -> Booleans:
        """Return the unread files, without those of the tasks that lack a file whose recall has failed."""
        is_unread, failures = self.find_unread_files(job_input), self._context.state.file_failures
        if not (failures and job_input.job.spec.files_per_task) or job_input.removed_count:
            return is_unread
        has_failed = np.isin(job_input.file_ids, list(failures)) & (self._index.sealed[job_input.file_ids] == 0)
        is_runnable = job_input.find_covered_tasks(~has_failed) & (job_input.sum_by_task(is_unread) > 0)
        return job_input.expand_tasks(is_runnable) if has_failed.any() else is_unread

    def find_starved_files(self, job_input: JobInput) -> Booleans:
        """Return the files of the stopped tasks, which the next attempt reads."""
        notices = self._context.state.job_statuses[job_input.job.job_id].notices
        indexes = [notice.task_index for notice in notices if notice.task_index is not None]
        if not (indexes and job_input.job.spec.files_per_task):
            return np.zeros(len(job_input.file_ids), np.bool_)
        return _select_task_files(
            job_input, encode_task_set(set(indexes).intersection(range(count_tasks(job_input.job))))
        )

    def find_unread_files(self, job_input: JobInput) -> Booleans:
        """The worker of a share may read any file of the dataset, but a task reads only its own."""
        job, status = job_input.job, self._context.state.job_statuses.get(job_input.job.job_id)
        if not (job.spec.files_per_task and status):
            return np.ones(len(job_input.file_ids), np.bool_)
        return job_input.expand_tasks(self.find_remaining_tasks(job))

    def find_remaining_tasks(self, job: Job) -> Booleans:
        """Return which tasks have neither finished nor exited in this attempt. The array may be longer."""
        status = self._context.state.job_statuses.get(job.job_id) or JobStatus(job.job_id, JobState.QUEUED)
        exited_tasks = self.bookings[job.job_id].exited_tasks if job.job_id in self.bookings else None
        return _unpack_tasks(job, subtract_task_set(get_unfinished_tasks(job, status), exited_tasks or b""))

    def take_order(self) -> int:
        """Servers that are short of time serve jobs in this order, so a job takes it anew when it starts."""
        self._next_order += 1
        return self._next_order - 1

    def add_booking(self, proposal: Proposal) -> Booking:
        """The caller pins its sources and commits its plan."""
        job, status = proposal.job, self._context.state.job_statuses[proposal.job.job_id]
        plan = JobPlan(job.job_id, proposal.site, job.rate, self.take_order(), 0, 0, attempt=status.attempt)
        return self.bookings.setdefault(job.job_id, Booking(proposal, plan, 0))

    def commit_plan(self, booking: Booking, plan: JobPlan) -> None:
        booking.plan = plan
        if plan != self._context.state.job_plans.get(plan.job_id):
            self._context.apply(plan)

    def pin_sources(self, booking: Booking, proposal: Proposal) -> None:
        if len(file_ids := proposal.job_input.file_ids[booking.proposal.sources & ~proposal.sources > 0]):
            self._unpinned_ids.append(file_ids)
        booking.proposal = proposal
        self._index.pinned[proposal.job_input.file_ids] |= proposal.sources

    def grant_tasks(self, booking: Booking, width: int, is_ready: Booleans) -> None:
        """`is_ready` has an entry for each task."""
        job_id, ready_tasks = booking.job.job_id, np.packbits(is_ready, bitorder="little").tobytes().rstrip(b"\0")
        grant = self._context.state.task_grants.get(job_id, TaskGrant(job_id, 0, -1, b""))
        if (width, ready_tasks) != (grant.width, subtract_task_set(grant.ready_tasks, booking.exited_tasks or b"")):
            self._context.apply(TaskGrant(job_id, grant.version + 1, width, ready_tasks))
            booking.widths[grant.version + 1] = width

    def record_progress(self, booking: Booking, report: JobReport) -> bool:
        """Return whether the report releases anything."""
        status = self._context.state.job_statuses[report.job_id]
        if status.state.is_final or find_stop_notice(status.notices, booking.job.spec.on_revoke):
            return False  # A job that is stopped keeps its resources until it has ended.
        previous = booking.exited_tasks, booking.held_worker_count
        booking.exited_tasks = unite_task_sets(booking.exited_tasks or b"", report.exited_tasks)
        if report.held_worker_count is not None and report.grant_version >= min(booking.widths, default=0):
            grant = self._context.state.task_grants.get(report.job_id)
            # This leader knows only the latest of its predecessor's grants.
            if booking.widths or not grant or grant.version == report.grant_version:
                later_widths = {
                    version: width for version, width in booking.widths.items() if version > report.grant_version
                }
                booking.widths = {report.grant_version: report.held_worker_count} | later_widths
        return previous != (booking.exited_tasks, booking.held_worker_count)

    def remove_booking(self, job_id: int) -> None:
        """Remove whichever of the job's plan, grant and booking exist."""
        if job_id in self._context.state.job_plans:
            self._context.remove_record(JobPlan, job_id)
        if job_id in self._context.state.task_grants:
            self._context.remove_record(TaskGrant, job_id)
        if booking := self.bookings.pop(job_id, None):
            self._unpinned_ids.append(booking.proposal.job_input.file_ids)

    def release_pins(self) -> bool:
        """Derive the pins again if a booking has given up any, and return whether one has."""
        unpinned_ids, self._unpinned_ids = self._unpinned_ids, []
        for file_ids in unpinned_ids:
            self._index.pinned[file_ids] = 0
        for booking in self.bookings.values() if unpinned_ids else ():
            self._index.pinned[booking.proposal.job_input.file_ids] |= booking.proposal.sources
        return bool(unpinned_ids)
