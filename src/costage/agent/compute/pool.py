"""Decides which supervisors a job with `files_per_task` has, and how many tasks each may run. Sans-I/O."""

import functools
from collections.abc import Collection, Iterable

import msgspec

from costage.model.jobs import BackendWait, TaskGrant, WorkerUsage
from costage.model.tasks import count_task_set, subtract_task_set, unite_task_sets
from costage.worker.job_directory import Assignments
from costage.worker.report import Progress

MAX_FAILED_START_COUNT = 3
"""The job ends when this many supervisors in a row have ended without taking a ready task, and none works."""


class JobProgress(msgspec.Struct, frozen=True):
    """The sum over a job's supervisors. `JobReport` describes the fields."""

    started_tasks: bytes = b""
    exited_tasks: bytes = b""
    finished_tasks: bytes = b""
    held_worker_count: int | None = None
    grant_version: int = 0
    usages: tuple[WorkerUsage, ...] = ()
    backend_wait: BackendWait | None = None


def _unite_all(bitmaps: Iterable[bytes]) -> bytes:
    return functools.reduce(unite_task_sets, bitmaps, b"")


def sum_progress(progresses: Collection[Progress]) -> JobProgress:
    return JobProgress(
        _unite_all(progress.started_tasks for progress in progresses),
        _unite_all(progress.exited_tasks for progress in progresses),
        _unite_all(progress.finished_tasks for progress in progresses),
    )


def _count_running_tasks(progress: Progress | None) -> int:
    return count_task_set(subtract_task_set(progress.started_tasks, progress.exited_tasks)) if progress else 0


class SupervisorPool:
    """A supervisor's first worker has the index `rank % worker_count`. No rank is used twice in an attempt."""

    def __init__(self, tasks: bytes, worker_count: int, holds_idle_slots: bool, ranks: Collection[int] = ()) -> None:
        """If a supervisor `holds_idle_slots`, each worker gets its own. `ranks` were started before a restart."""
        self.supervisors: dict[int, Progress | None] = dict.fromkeys(ranks)
        """By rank, those that have not ended. None means that one has not read its assignments yet."""
        self.assignments = Assignments(0, b"", dict.fromkeys(ranks, 0))
        self._tasks = tasks
        self._worker_count = worker_count
        self._holds_idle_slots = holds_idle_slots
        self._next_generation = max(ranks, default=-1) // worker_count + 1
        self._earlier_ranks = frozenset(ranks)
        self._ended = Progress()
        self._claimed_tasks = b""
        self._failed_start_count = 0
        self._granted_widths = {-1: worker_count} if ranks else {}
        """By version, the widths that a supervisor may still be using."""

    def handle_progress(self, rank: int, progress: Progress) -> None:
        if rank in self.supervisors:
            self.supervisors[rank] = progress

    def handle_exit(self, rank: int, claimed_tasks: bytes = b"") -> None:
        """No supervisor can take `claimed_tasks` any more. A killed one may not have recorded its last claim."""
        self._claimed_tasks = unite_task_sets(self._claimed_tasks, claimed_tasks)
        progress, ended = self.supervisors.pop(rank) or Progress(), self._ended
        started_tasks = unite_task_sets(ended.started_tasks, progress.started_tasks)
        self._ended = Progress(
            started_tasks, started_tasks, unite_task_sets(ended.finished_tasks, progress.finished_tasks)
        )
        if progress.started_tasks:
            self._failed_start_count = 0
        elif rank in self.assignments.widths.keys() - self._earlier_ranks and self._count_waiting_tasks(
            self.assignments.ready_tasks
        ):
            self._failed_start_count += 1

    @property
    def has_failed_starts(self) -> bool:
        return self._failed_start_count >= MAX_FAILED_START_COUNT

    @property
    def is_exhausted(self) -> bool:
        """Whether no further task can start."""
        has_given_up = self.has_failed_starts and not any(self.supervisors.values())
        return has_given_up or not self._count_waiting_tasks(self._tasks)

    def _sum_progress(self) -> JobProgress:
        return sum_progress([self._ended, *filter(None, self.supervisors.values())])

    def _count_waiting_tasks(self, ready_tasks: bytes) -> int:
        started_tasks = unite_task_sets(self._claimed_tasks, self._sum_progress().started_tasks)
        unstarted_tasks = subtract_task_set(self._tasks, started_tasks)
        return count_task_set(unstarted_tasks) - count_task_set(subtract_task_set(unstarted_tasks, ready_tasks))

    def apply_grant(self, grant: TaskGrant, *, may_start: bool = True) -> list[int]:
        """Update `assignments`, and return the ranks of the supervisors to start once those are written."""
        width = 0 if self.is_exhausted else min(grant.width, self._worker_count)
        waiting_count = self._count_waiting_tasks(grant.ready_tasks)
        # A supervisor that was told to end is not used again. It cannot tell by itself that others ran the last tasks.
        ranks = [] if self.is_exhausted else [rank for rank in self.supervisors if rank in self.assignments.widths]
        if self._holds_idle_slots:
            idle_ranks = {rank for rank in ranks if not _count_running_tasks(self.supervisors[rank])}
            ranks = sorted(ranks, key=lambda rank: (rank in idle_ranks, self.supervisors[rank] is None))[:width]
            new_count = min(width - len(self.supervisors), waiting_count - len(idle_ranks))
        else:
            new_count = int(not self.supervisors and width > 0)
        used_indexes = {rank % self._worker_count for rank in self.supervisors}
        free_indexes = sorted(set(range(self._worker_count)) - used_indexes)[: max(new_count, 0) * may_start]
        new_ranks = [self._next_generation * self._worker_count + index for index in free_indexes]
        self._next_generation += bool(new_ranks)
        self.supervisors |= dict.fromkeys(new_ranks)
        widths = dict.fromkeys(ranks + new_ranks, 1 if self._holds_idle_slots else width)
        self.assignments = Assignments(grant.version, grant.ready_tasks, widths)
        self._granted_widths[grant.version] = width
        return new_ranks

    def build_progress(self) -> JobProgress:
        version, progresses = self.assignments.grant_version, self.supervisors.values()
        if self._holds_idle_slots:
            oldest_version, used_count = version, len(self.supervisors)
        else:
            oldest_version = min([version, *(progress.grant_version if progress else -1 for progress in progresses)])
            used_count = sum(map(_count_running_tasks, progresses))
        if version in self._granted_widths:
            self._granted_widths = {key: width for key, width in self._granted_widths.items() if key >= oldest_version}
        width = min(max(self._granted_widths.values(), default=0), used_count + self._count_waiting_tasks(self._tasks))
        return msgspec.structs.replace(
            self._sum_progress(), held_worker_count=max(width, used_count), grant_version=version
        )
