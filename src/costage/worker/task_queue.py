"""Gives a supervisor's free workers the tasks that the agent has declared ready, and records their progress.

No message passes between two tasks: the supervisor takes a task by creating its file list exclusively. So a task starts
at most once in an attempt, whichever supervisors see it, and the job continues while its agent restarts.
"""

import contextlib
import threading
from pathlib import Path

import msgspec
from msgspec.structs import replace

from costage.model.tasks import decode_task_set, encode_task_set, unite_task_sets
from costage.worker.job_directory import Assignments, JobDirectory, Launch, Share
from costage.worker.report import Progress, write_report


class ProgressRecorder:
    """Thread-safe."""

    def __init__(self, path: Path) -> None:
        self.progress = Progress()
        self._path = path
        self._lock = threading.RLock()

    def record_start(self, index: int) -> None:
        self._add_task("started_tasks", index)

    def record_exit(self, index: int) -> None:
        self._add_task("exited_tasks", index)

    def record_success(self, index: int) -> None:
        self._add_task("finished_tasks", index)

    def record_version(self, grant_version: int) -> None:
        self._update_progress(grant_version=grant_version)

    def _add_task(self, field: str, index: int) -> None:
        with self._lock:
            self._update_progress(**{field: unite_task_sets(getattr(self.progress, field), encode_task_set([index]))})

    def _update_progress(self, **fields: object) -> None:
        # The results, and not this file, decide the job's state.
        with self._lock, contextlib.suppress(OSError):
            self.progress = replace(self.progress, **fields)
            write_report(self._path, self.progress)


class TaskQueue:
    """Thread-safe."""

    def __init__(self, directory: JobDirectory, launch: Launch, rank: int, recorder: ProgressRecorder) -> None:
        self._directory = directory
        self._rank = rank
        self._recorder = recorder
        self._has_peers = launch.supervisor_width != launch.worker_count
        self._tasks = {task.index: task for task in launch.shares}
        """Those that are not known to have started."""
        self._ready_indexes: dict[int, None] = {}
        self._next_indexes: dict[int, int] = {}
        """By worker index, the task whose data is being loaded. Another worker takes it only instead of waiting."""
        self._announced_indexes: set[int] = set()
        self._encoded_assignments = b""
        self._width = self._running_count = 0
        self._is_closed = False
        self._has_changed = threading.Condition()

    def load_assignments(self) -> None:
        try:
            data = self._directory.assignments_path.read_bytes()
        except OSError:
            return  # Over NFS, a read can race the file's replacement.
        if data == self._encoded_assignments:
            return
        self._encoded_assignments, assignments = data, msgspec.msgpack.decode(data, type=Assignments)
        with self._has_changed:
            self._ready_indexes = dict.fromkeys(sorted(decode_task_set(assignments.ready_tasks) & self._tasks.keys()))
            self._width = assignments.widths.get(self._rank, 0)
            self._is_closed |= self._rank not in assignments.widths
            self._recorder.record_version(assignments.grant_version)
            self._has_changed.notify_all()

    def close(self) -> None:
        with self._has_changed:
            self._is_closed = True
            self._has_changed.notify_all()

    def take_task(self, worker_index: int) -> tuple[Share, Share | None] | None:
        """Wait for a task. Return it with the one that will probably follow, or None if the worker is to end."""
        with self._has_changed:
            while self._tasks and not self._is_closed:
                if not self._ready_indexes or self._running_count >= self._width:
                    self._has_changed.wait()
                    continue
                index = self._choose_next_index(worker_index)
                index = next(iter(self._ready_indexes)) if index is None else index
                is_claimed = _create_exclusively(self._directory.get_task_path(index, "files"))
                del self._ready_indexes[index]
                task = self._tasks.pop(index)
                if not self._tasks:
                    self._has_changed.notify_all()
                if is_claimed:
                    self._running_count += 1
                    self._recorder.record_start(index)
                    next_index = self._choose_next_index(worker_index)
                    return task, None if next_index is None else self._tasks[next_index]
        return None

    def release_worker(self) -> None:
        """The caller's next `take_task` uses the free slot, so no other worker wakes."""
        with self._has_changed:
            self._running_count -= 1

    def _choose_next_index(self, worker_index: int) -> int | None:
        if self._next_indexes.get(worker_index) in self._ready_indexes:
            return self._next_indexes[worker_index]
        for index in self._ready_indexes:
            if index not in self._announced_indexes:
                self._announced_indexes.add(index)
                with contextlib.suppress(OSError):
                    if not self._has_peers or _create_exclusively(self._directory.get_task_path(index, "next")):
                        self._next_indexes[worker_index] = index
                        return index
        return None


def _create_exclusively(path: Path) -> bool:
    try:
        path.touch(exist_ok=False)
    except FileExistsError:
        return False
    return True
