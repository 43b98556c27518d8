"""The banker's algorithm for cache space.

A retained file cannot be recalled again, so the part of a dataset that a waiting job has holds its space until that
job has run. If such parts fill the caches, no job can start unless another loses its files for a recall window.
"""

from collections.abc import Sequence

import numpy as np

from costage.broker.storage.space import Integers
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns
from costage.scheduler.tape.read_model import PrefetchRequest


class DeadlockCheck:
    """A unit is a set of files that must be cached together: a task, or the dataset of a job without tasks."""

    def __init__(self, index: ReplicaColumns, requests: Sequence[PrefetchRequest]) -> None:
        self._index = index
        columns, unit_count = [np.zeros((4, 0), np.int64)], 0
        for job_index, request in enumerate(requests):
            job_input = request.job_input
            units = np.full(len(job_input.sizes), unit_count)
            if job_input.job.spec.files_per_task:
                units[: job_input.primary_count] += 1 + job_input.task_indexes
            unit_count = int(units.max(initial=unit_count)) + 1
            rows = job_input.file_ids, job_input.sizes, units, np.full(len(units), job_index)
            columns.append(np.stack(rows)[:, request.is_needed])
        self._file_ids, self._sizes, self._unit_indexes, self._job_indexes = np.hstack(columns)

    def is_safe(self, min_retention_end: float, capacity: float, new_file_ids: Integers) -> bool:
        """Return whether caching `new_file_ids` leaves an order in which all jobs fit, or adds to no deficit."""
        index, file_ids = self._index, self._file_ids
        if self._sizes.sum() <= capacity:
            return True
        is_sealed = index.sealed[file_ids] > 0
        is_placed = is_sealed | (index.incomplete[file_ids] | index.pending[file_ids] > 0)
        is_retained = ~is_sealed | (index.retention_ends[file_ids] > min_retention_end)
        if not (is_new := np.isin(file_ids, new_file_ids) & ~is_placed).any():
            return True
        deficit = self._compute_deficit(capacity, is_placed | is_new, is_retained)
        return deficit <= 0 or deficit <= self._compute_deficit(capacity, is_placed, is_retained)

    def _compute_deficit(self, capacity: float, is_placed: Booleans, is_retained: Booleans) -> float:
        """Return the bytes to evict if the jobs with incomplete units run in ascending order of their missing size."""
        missing_sizes = np.bincount(self._unit_indexes, self._sizes * ~is_placed)[self._unit_indexes]
        rows = np.flatnonzero(is_placed & is_retained & (missing_sizes > 0))
        job_indexes, sizes = self._job_indexes[rows], self._sizes[rows]
        held_sizes = np.bincount(job_indexes, sizes)
        required_sizes = np.zeros(len(held_sizes))
        np.maximum.at(required_sizes, job_indexes, missing_sizes[rows])
        if sizes.sum() + required_sizes.max(initial=0) <= capacity:
            return 0
        # A file's space is released by the last of its jobs.
        job_order = np.argsort(-required_sizes, kind="stable")
        ranks = job_order.argsort()[job_indexes]
        order = ranks.argsort(kind="stable")
        last_rows = order[np.unique(self._file_ids[rows][order], return_index=True)[1]]
        used_sizes = np.bincount(ranks[last_rows], sizes[last_rows], len(job_order)).cumsum()
        excess_sizes = used_sizes + required_sizes[job_order] - capacity
        deficits = np.minimum(excess_sizes, used_sizes - held_sizes[job_order])
        return float(deficits[held_sizes[job_order] > 0].max(initial=0))
