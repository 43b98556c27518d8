"""The files of unfinished jobs, as arrays."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np

from costage.broker.context import BrokerContext
from costage.broker.storage.space import Integers
from costage.model.jobs import Job, JobKind, JobStatus
from costage.model.records import FileInfo
from costage.model.shares import split_shares, split_workers
from costage.model.state import Change
from costage.model.tasks import count_tasks, list_original_indexes, split_tasks
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns
from costage.scheduler.tape.queue import CartridgeLoad, get_cartridge
from costage.store.catalog.file_columns import FileColumns

_MAX_UNEVEN_FILE_COUNT = 10
"""With more files than this for each worker, shares count as equal."""


class JobInput:
    """One attempt of a job. All arrays are in the order of `Job.file_ids`."""

    whole_indexes: Integers | None = None
    """Set if this has only some tasks: the index of each file in the whole input."""
    is_last = True
    """Whether no other task remains to run."""
    later_recall_size = 0
    """What the other tasks had on tape when these were selected."""

    def __init__(self, job: Job, files: FileColumns, process_indexes: Sequence[int] | None = None) -> None:
        self.job = job
        self.file_ids: Integers = files.rows["file_id"].copy()
        self.sizes: Integers = files.rows["size"].copy()
        self.content_ids: Integers = files.rows["content_id"].copy()
        self.positions: Integers = files.rows["position"].copy()
        self.cartridge_indexes: Integers = files.rows["cartridge"].copy()
        self.primary_count = min(job.primary_count, len(self.sizes))
        self.removed_count = len(job.file_ids) - len(self.sizes)
        self.cartridges = list(filter(None, files.cartridges))
        if len(self.cartridges) < len(files.cartridges):
            indexes: dict[str, int] = {}
            for position, (file_id, index) in enumerate(files.rows[["file_id", "cartridge"]].tolist()):
                name = get_cartridge(FileInfo(file_id, "", 0, 0, "", files.cartridges[index]))
                self.cartridge_indexes[position] = indexes.setdefault(name, len(indexes))
            self.cartridges = list(indexes)
        self._thread_counts = split_workers(job.worker_count, job.spec.process_count or job.worker_count)
        self._active_thread_counts = np.array(self._thread_counts, np.int64)
        if process_indexes is not None:
            self._active_thread_counts *= np.isin(np.arange(len(self._thread_counts)), process_indexes)
        self.worker_count = 0 if job.spec.kind is JobKind.STAGE else int(self._active_thread_counts.sum())

    def select_tasks(self, is_selected: Booleans) -> "JobInput":
        """Return the input of only these tasks, whose indexes stay the same."""
        part, indexes = JobInput.__new__(JobInput), np.flatnonzero(self.expand_tasks(is_selected))
        vars(part).update((name, value) for name, value in vars(self).items() if not hasattr(JobInput, name))
        for name in ("file_ids", "sizes", "content_ids", "positions", "cartridge_indexes"):
            setattr(part, name, getattr(self, name)[indexes])
        part.whole_indexes, part.primary_count = indexes, int(indexes.searchsorted(self.primary_count))
        part.task_indexes = self.task_indexes[indexes[: part.primary_count]]
        part.has_task = is_selected[: count_tasks(self.job)]
        return part

    @cached_property
    def has_task(self) -> Booleans:
        return np.ones(count_tasks(self.job), np.bool_)

    @cached_property
    def process_indexes(self) -> Integers:
        """The process whose share holds each file."""
        indexes = np.zeros(len(self.sizes), np.int64)
        for process_index, share in enumerate(split_tasks(self.job, self.sizes.tolist())):
            indexes[share] = process_index
        return indexes

    @cached_property
    def _worker_shares(self) -> list[Integers]:
        """The likely file indexes of each worker; empty unless each has only a few files."""
        if (
            self.job.spec.files_per_task
            or not self.job.worker_count <= self.primary_count <= _MAX_UNEVEN_FILE_COUNT * self.job.worker_count
        ):
            return []
        return [
            indexes[share]
            for process_index, thread_count in enumerate(self._thread_counts)
            for indexes in [np.flatnonzero(self.process_indexes[: self.primary_count] == process_index)]
            for share in filter(None, split_shares(self.sizes[indexes].tolist(), [1] * thread_count))
        ]

    @cached_property
    def is_read_later(self) -> Booleans:
        """Which files are known to follow another in their share. Read-ahead hides their first round trips."""
        is_later = np.zeros(len(self.sizes), np.bool_)
        for share in self._worker_shares:
            is_later[share[1:]] = True
        return is_later

    @property
    def _has_shares(self) -> bool:
        """False if the shares do not predict who reads a file, so that every worker may."""
        return self.job.spec.kind is JobKind.COMPUTE and self.primary_count >= len(self._thread_counts)

    def _count_threads(self, selection: Booleans) -> Integers:
        file_counts = np.bincount(self.process_indexes[selection], minlength=len(self._thread_counts))
        # Workers read whole files, unless there are more workers than files.
        readers_per_file = 1 if self.primary_count >= self.job.worker_count else self.job.worker_count
        thread_counts: Integers = np.minimum(file_counts * readers_per_file, self._active_thread_counts)
        return thread_counts

    @cached_property
    def is_secondary(self) -> Booleans:
        return np.arange(len(self.sizes)) >= self.primary_count

    @cached_property
    def task_indexes(self) -> Integers:
        """The task of each file of the dataset, for a job with `files_per_task`."""
        job, count = self.job, self.primary_count
        indexes = np.array(list_original_indexes(job)[:count], np.int64) if job.excluded_files else np.arange(count)
        return indexes // (job.spec.files_per_task or 1)

    def get_sizes_by_id(self, selection: Integers | Booleans) -> dict[int, int]:
        return dict(zip(self.file_ids[selection].tolist(), self.sizes[selection].tolist(), strict=True))

    def sum_by_task(self, values: Integers | Booleans) -> Integers:
        """Only for a job with `files_per_task`, like `expand_tasks`. Secondary files do not count."""
        return np.bincount(self.task_indexes, values[: self.primary_count], count_tasks(self.job)).astype(np.int64)

    def expand_tasks(self, is_selected: Booleans) -> Booleans:
        """Return which files the selected tasks need: their own, and the secondary ones."""
        selection = is_selected[self.task_indexes]
        return np.append(selection, np.full(len(self.sizes) - self.primary_count, selection.any()))

    def find_covered_tasks(self, selection: Booleans) -> Booleans:
        """Return which tasks need only selected files."""
        is_covered: Booleans = (self.sum_by_task(~selection) == 0) & selection[self.primary_count :].all()
        return is_covered & self.has_task

    def count_readers(self, selection: Booleans) -> int:
        """Return how many workers may read the selected files, which are at least one, at the same time."""
        has_secondary = bool(selection[self.primary_count :].any())
        if self.job.spec.files_per_task:
            return max(int(np.count_nonzero(self.sum_by_task(selection))), int(has_secondary))
        if has_secondary or selection.all() or not self._has_shares:
            return self.worker_count
        return int(self._count_threads(selection).sum())

    def count_concurrent_tasks(self, is_in_window: Booleans, selection: Booleans) -> int:
        """Like `count_readers`, for the tasks of a window, which start in the order of their indexes."""
        totals = np.append(0, (self.sum_by_task(selection) > 0)[self.sum_by_task(is_in_window) > 0].cumsum())
        width = min(self.job.worker_count, len(totals) - 1)
        return max(int((totals[width:] - totals[: len(totals) - width]).max()), 1)

    def limit_readers(self, selection: Booleans, is_placed: Booleans, reader_limit: float) -> Booleans:
        """Return the part of `selection`, in whole shares, that with `is_placed` has at most `reader_limit` readers."""
        if reader_limit >= self.worker_count:
            return selection
        if not self._has_shares:
            return np.zeros_like(selection)
        selection = selection & ~self.is_secondary
        placed_counts = self._count_threads(is_placed)
        new_counts = self._count_threads(selection | is_placed) - placed_counts
        is_allowed: Booleans = (new_counts == 0) | (new_counts.cumsum() + placed_counts.sum() <= reader_limit)
        return selection & is_allowed[self.process_indexes]

    def sum_by_cartridge(self, selection: Booleans) -> dict[str, CartridgeLoad]:
        """Return the load of the selected files on each cartridge, the largest first."""
        order = self.tape_order[selection[self.tape_order]]
        indexes, positions = self.cartridge_indexes[order], self.positions[order]
        is_seek = (positions > 0) & ((np.diff(indexes, prepend=-1) > 0) | (np.diff(positions, prepend=0) > 1))
        sizes, seek_counts = np.bincount(indexes, self.sizes[order]).tolist(), np.bincount(indexes, is_seek).tolist()
        used_indexes = sorted(np.flatnonzero(np.bincount(indexes)).tolist(), key=lambda index: -sizes[index])
        return {self.cartridges[index]: CartridgeLoad(sizes[index], seek_counts[index]) for index in used_indexes}

    @cached_property
    def tape_order(self) -> Integers:
        """The file indexes by cartridge and position."""
        order: Integers = np.lexsort((self.positions, self.cartridge_indexes))
        return order


class JobInputs:
    """Loads the input of each unfinished job from the catalog once."""

    def __init__(self, context: BrokerContext, index: ReplicaColumns) -> None:
        self._context = context
        self._index = index
        self._inputs: dict[int, JobInput] = {}
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, JobStatus) and (new.state.is_final or (isinstance(old, JobStatus) and old.state.is_final)):
            self.discard_input(new.job_id)
        elif isinstance(old, Job):
            self.discard_input(old.job_id)

    def __contains__(self, job_id: int) -> bool:
        return job_id in self._inputs

    def discard_input(self, job_id: int) -> None:
        self._inputs.pop(job_id, None)

    def add_input(self, job_input: JobInput) -> None:
        self._inputs[job_input.job.job_id] = job_input

    def get_input(self, job_id: int) -> JobInput:
        """The result lacks the input files that are outputs and were removed before it was loaded."""
        if job_id not in self._inputs:
            state = self._context.state
            job = state.jobs[job_id]
            files = self._context.namespace.get_columns(job.file_ids)
            self._index.extend_columns(max(job.file_ids, default=0))
            self.add_input(JobInput(job, files, state.job_statuses[job_id].worker_indexes))
        return self._inputs[job_id]
