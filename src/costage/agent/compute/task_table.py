"""Which worker has each task of an attempt, and which tasks to assign or withdraw next. Sans-I/O.

A worker holds its running task and its next one, so no message passes between two tasks, and its mount can read ahead.
"""

import itertools
from collections.abc import Iterable, Iterator

from costage.protocol.api.pilot_api import AssignTask, ShareResult, WithdrawTask


class TaskTable:
    """Sets of tasks are integers with one bit for each. No operation takes time for each worker."""

    def __init__(self, task_mask: int) -> None:
        self.unassigned = task_mask
        self.started = self.exited = self.finished = 0
        self.results: dict[int, ShareResult] = {}
        self.queues: dict[int, list[int]] = {}
        """By the index of each busy worker, its tasks that have not exited."""
        self._worker_indexes: dict[int, int] = {}
        """The inverse of `queues`."""
        self._available_workers: set[int] = set()
        self._free_workers: dict[int, None] = {}
        self._workers_without_next: dict[int, None] = {}
        self._next_tasks: dict[int, int] = {}
        """By the index of an available worker, its next task, unless that is being withdrawn."""
        self._withdrawn_tasks: set[int] = set()

    def count_queued_tasks(self) -> int:
        """Return the number of tasks that wait behind another."""
        return len(self._worker_indexes) - len(self.queues)

    def count_free_workers(self) -> int:
        return len(self._free_workers)

    def get_worker_index(self, index: int) -> int:
        return self._worker_indexes[index]

    def set_availability(self, worker_indexes: Iterable[int], is_available: bool) -> None:
        for worker_index in worker_indexes:
            (self._available_workers.add if is_available else self._available_workers.discard)(worker_index)
            self._classify_worker(worker_index)

    def _classify_worker(self, worker_index: int) -> None:
        for table in (self._free_workers, self._workers_without_next, self._next_tasks):
            table.pop(worker_index, None)
        if worker_index in self._available_workers:
            match self.queues.get(worker_index):
                case None:
                    self._free_workers[worker_index] = None
                case [_]:
                    self._workers_without_next[worker_index] = None
                case [_, index] if index not in self._withdrawn_tasks:
                    self._next_tasks[worker_index] = index

    def record_assignment(self, index: int, worker_index: int) -> None:
        self.unassigned &= ~(1 << index)
        self.queues.setdefault(worker_index, []).append(index)
        self._worker_indexes[index] = worker_index
        self._classify_worker(worker_index)

    def record_withdrawal(self, index: int) -> None:
        self._withdrawn_tasks.add(index)
        self._classify_worker(self._worker_indexes[index])

    def record_start(self, index: int) -> None:
        self.started |= 1 << index
        self._withdrawn_tasks.discard(index)

    def record_return(self, index: int) -> None:
        self.unassigned |= 1 << index
        self._free_worker(index)

    def record_exit(self, index: int) -> None:
        self.exited |= 1 << index
        self._free_worker(index)

    def record_result(self, result: ShareResult) -> None:
        self.unassigned &= ~(1 << result.index)
        self.finished |= (not result.reason_code) << result.index
        self.results[result.index] = result
        self.record_exit(result.index)

    def _free_worker(self, index: int) -> None:
        self._withdrawn_tasks.discard(index)
        if (worker_index := self._worker_indexes.pop(index, None)) is not None:
            self.queues[worker_index].remove(index)
            if not self.queues[worker_index]:
                del self.queues[worker_index]
            self._classify_worker(worker_index)

    def plan_shares(self) -> list[AssignTask]:
        """A share runs on the worker with its index."""
        return [AssignTask(index, index) for index in self._free_workers if self.unassigned >> index & 1]

    def plan_tasks(self, width: int, ready_mask: int) -> Iterator[AssignTask | WithdrawTask]:
        """Keep up to `width` workers busy. The caller records each command before it takes the next."""
        while ready := self.unassigned & ready_mask:
            vacancy_count = width - len(self.queues)
            if vacancy_count > 0 and self._free_workers:
                workers = self._free_workers
            elif 0 <= vacancy_count < ready.bit_count() and self._workers_without_next:
                workers = self._workers_without_next  # A task is left for each worker that is still to connect.
            else:
                break
            yield AssignTask((ready & -ready).bit_length() - 1, next(iter(workers)))
        vacancy_count = width - len(self.queues)
        idle_count = min(vacancy_count, len(self._free_workers)) - len(self._withdrawn_tasks)
        # In a job that is too wide, the first workers to finish must stay free.
        count = None if vacancy_count < 0 else max(idle_count, 0)
        yield from map(WithdrawTask, list(itertools.islice(self._next_tasks.values(), count)))
