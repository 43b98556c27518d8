"""The rule for local files: a task fails if it destroys data that another task of its job has written.

Each write is attributed to its task before it happens. If the file then holds another task's data, that content is
recorded, and the file must have it again when the task ends.
"""

import contextlib
import os
import stat
import time
from collections.abc import Iterator

from costage.model.paths import LOCK_NAME
from costage.model.processes import (
    list_descendants,
    list_process_directory,
    read_named_fields,
    read_process_file,
    read_process_link,
)
from costage.model.tasks import decode_task_set, encode_task_set, subtract_task_set, unite_task_sets
from costage.worker.errors import OverwriteError, ShareError
from costage.worker.file_operations import FileOperation, WriteMode, is_below
from costage.worker.overwrites import hash_prefix
from costage.worker.submit_tree import FileKind, SubmitTree
from costage.worker.write_records import ExpectedContent, FileRecord, WriteRecords

CLOSE_TIMEOUT = 3.0
"""How long a write waits for another task to close the file, whose content is final only then."""
_POLL_INTERVAL = 0.01
_MAX_PID_FILE_SIZE = 16
_SQLITE_HEADER = b"SQLite format 3\0"


def get_file_status(path: str) -> os.stat_result | None:
    try:
        return os.lstat(path)
    except OSError:
        return None


def _is_sqlite_database(path: str) -> bool:
    """SQLite updates a shared file in place, under its own locks."""
    with contextlib.suppress(OSError), open(path, "rb") as file:
        return file.read(len(_SQLITE_HEADER)) == _SQLITE_HEADER
    return False


def iterate_locked_paths() -> Iterator[str]:
    """Yield the files on which a descendant holds an exclusive lock."""
    for process_id in list_descendants(os.getpid()):
        for number in list_process_directory(process_id, "fd"):
            if b" WRITE " in read_process_file(process_id, f"fdinfo/{number}"):
                yield read_process_link(process_id, f"fd/{number}")


def _read_size(path: str) -> int:
    """Over NFS, only an open revalidates the cached size."""
    with open(path, "rb") as file:
        return os.fstat(file.fileno()).st_size


def _is_pid_file(path: str, record: FileRecord) -> bool:
    with open(path, "rb") as file:
        return file.read(_MAX_PID_FILE_SIZE).removesuffix(b"\n") in record.process_ids


def _has_content(path: str, expected: ExpectedContent) -> bool:
    if not os.path.isfile(path):
        return False
    if expected.is_update and _is_sqlite_database(path):
        return True
    return (expected.may_grow or _read_size(path) == expected.size) and hash_prefix(
        path, expected.size
    ) == expected.digest


class TaskWrites:
    """Thread-safe."""

    def __init__(
        self, records: WriteRecords, tree: SubmitTree, task_index: int, process_id: int = 0, traces_reads: bool = False
    ) -> None:
        """`process_id` is that of the writer, whose environment names its caches."""
        self._process_id = process_id or os.getpid()
        self._traces_reads = traces_reads
        self._records = records
        self._tree = tree
        self._index = task_index
        self._own_task = encode_task_set([task_index])

    def classify_file(self, path: str) -> FileKind:
        """A file whose writers take turns under a lock is their shared state, like a cache."""
        if self._is_guarded_by_own_lock(path):
            return FileKind.CACHE
        kind = self._tree.classify_file(path, self._process_id)
        if kind is FileKind.CACHE or (self._holds_lock() and not self._tree.is_visible(path)):
            return FileKind.CACHE
        return kind

    def record_lock(self, operation: FileOperation) -> None:
        # HDF5 locks each file that it writes, but never waits for its turn.
        if LOCK_NAME.search(operation.path) or not operation.flags & os.O_NONBLOCK:
            self._records.record_lock(operation.path)

    def _is_guarded_by_own_lock(self, path: str) -> bool:
        return self._records.was_locked(path) and bool(LOCK_NAME.search(path) or not self._tree.is_visible(path))

    def _holds_lock(self) -> bool:
        paths = iterate_locked_paths() if self._process_id != os.getpid() else ()
        return any(LOCK_NAME.search(path) or self._records.was_locked(path) for path in paths)

    def check_read(self, path: str) -> None:
        """Raise if another task has replaced the process id that this one wrote to `path`."""
        with self._records.lock_record(path) as record:
            is_overwritten = self._index in record.overwritten_tasks
        if is_overwritten:
            raise OverwriteError(
                f"another task overwrote {self.format_name(path)!r} before this one read it back: "
                "put {index} in the file's name, and submit the job again"
            )

    def _find_concurrent_writers(self, record: FileRecord, path: str, mode: WriteMode) -> set[int]:
        keeps_content = mode in (WriteMode.APPEND, WriteMode.UPDATE)
        tasks = {index for index, appends in record.open_tasks.items() if not (appends and keeps_content)}
        # A close is recorded late, or never if its reaper has exited.
        tasks = set(filter(self._records.is_running, tasks - {self._index}))
        is_exempt = tasks and (
            self.classify_file(path) is FileKind.CACHE or (keeps_content and _is_sqlite_database(path))
        )
        return set() if is_exempt else tasks

    @contextlib.contextmanager
    def _lock_closed_file(self, path: str, mode: WriteMode) -> Iterator[tuple[FileRecord, bool]]:
        """Yield the record, and whether a concurrent writer has outlasted `CLOSE_TIMEOUT`."""
        deadlines: dict[int, float] = {}
        while True:
            with self._records.lock_record(path) as record:
                tasks, now = self._find_concurrent_writers(record, path, mode), time.monotonic()
                deadlines = {index: deadlines.get(index, now + CLOSE_TIMEOUT) for index in tasks}
                if not tasks or now >= min(deadlines.values()):
                    yield record, bool(tasks)
                    return
            time.sleep(_POLL_INTERVAL)

    @contextlib.contextmanager
    def record_operation(self, operation: FileOperation) -> Iterator[bool]:
        """Execute `operation` inside the block. It gets False if the operation will change no regular file."""
        path, mode, flags, source_path = operation
        writers = self._own_task
        if source_path and self._records.has_record(source_path):
            with self._records.lock_record(source_path) as source:
                writers = unite_task_sets(writers, source.writers)
        with self._lock_closed_file(path, WriteMode.APPEND if flags & os.O_EXCL else mode) as (record, is_open):
            status = get_file_status(path)
            if (flags & os.O_EXCL) if status else (not flags & os.O_CREAT):
                yield False
                return
            size = status.st_size if status and stat.S_ISREG(status.st_mode) else 0
            if status and size and mode is not WriteMode.APPEND and not record.writers:
                self._require_known_writer(operation, status)
            self._check_repeated_append(record, operation, size)
            other_writers = subtract_task_set(record.writers, self._own_task)
            if other_writers and record.replacing_task != self._index:
                record.replacing_task = None
                is_unsaved = status and stat.S_ISREG(status.st_mode) and not self._records.is_saved(status)
                if not is_unsaved:
                    record.writers = b""
                elif is_open or mode is not WriteMode.APPEND:
                    self._protect_content(record, operation, other_writers, is_open)
            previous_writers, record.writers = record.writers, unite_task_sets(record.writers, writers)
            if mode is WriteMode.REMOVE:
                record.writers = subtract_task_set(record.writers, self._own_task)
            elif flags & os.O_ACCMODE:
                record.open_tasks[self._index] = bool(flags & os.O_APPEND) and record.open_tasks.get(self._index, True)
            if mode is WriteMode.REPLACE or not status:
                record.overwritten_tasks.discard(self._index)
                fields = read_named_fields(self._process_id, "status")
                record.process_ids = [fields[name] for name in (b"Tgid", b"PPid") if name in fields]
                record.process_ids += read_process_file(self._process_id, f"task/{self._process_id}/children").split()
            yield True
            if record.writers != previous_writers or source_path or not status:
                self._records.label_file(path, record.writers)

    def _check_repeated_append(self, record: FileRecord, operation: FileOperation, size: int) -> None:
        """Raise if `operation` appends to data of the task's lost run, and keep the fields that show this current."""
        path, mode = operation.path, operation.mode
        if record.stale_writers and os.path.isfile(path):
            size = _read_size(path)
        if size != record.size:
            record.size, record.idle_writers = size, b""
        is_discarded = not size or mode in (WriteMode.REPLACE, WriteMode.REMOVE)
        record.stale_writers = b"" if is_discarded else subtract_task_set(record.stale_writers, record.idle_writers)
        if mode is not WriteMode.APPEND:
            return
        if not subtract_task_set(self._own_task, record.stale_writers) and self._may_hold_rows(path):
            raise ShareError(
                "output_failed",
                f"the task runs again after a loss, and would repeat its appends to {self.format_name(path)!r}: "
                "remove the data of its earlier run from that file and from every other file to which it appends, "
                "except logs, and retry",
            )
        if subtract_task_set(self._own_task, record.writers):
            record.idle_writers = unite_task_sets(record.idle_writers, self._own_task)

    def _may_hold_rows(self, path: str) -> bool:
        """A lock permits its holder's overwrite, but does not make a repeated append harmless."""
        is_lock_file = LOCK_NAME.search(path) and self._records.was_locked(path)
        return not is_lock_file and self._tree.classify_file(path, self._process_id) is FileKind.RESULT

    def _protect_content(self, record: FileRecord, operation: FileOperation, writers: bytes, is_open: bool) -> None:
        path, is_update = operation.path, operation.mode is WriteMode.UPDATE
        if (kind := self.classify_file(path)) is FileKind.CACHE:
            writers = b""
        elif _is_pid_file(path, record):
            # A running writer may read the id back, which only `check_read` detects.
            tasks = set(filter(self._records.is_running, decode_task_set(writers)))
            if self._traces_reads:
                record.overwritten_tasks = tasks.union(filter(self._records.is_running, record.overwritten_tasks))
            writers = b"" if self._traces_reads else encode_task_set(tasks)
        elif kind is not FileKind.RESULT or (
            self._records.was_read(os.lstat(path)) and not self._tree.is_visible(path)
        ):
            writers = encode_task_set(filter(self._records.is_running, decode_task_set(writers)))
        if not writers or (not (size := _read_size(path)) and not is_open):
            record.writers = encode_task_set(record.open_tasks)
            return
        # Two descriptors without O_APPEND write over each other, so any growth may then have destroyed data.
        digest, may_grow = hash_prefix(path, size), is_update and not is_open
        content = ExpectedContent(self._records.attempt, os.fsencode(path), writers, size, digest, is_update, may_grow)
        self._records.add_expected_content(self._index, content)
        record.replacing_task = self._index

    def _require_known_writer(self, operation: FileOperation, status: os.stat_result) -> None:
        path, records = operation.path, self._records
        if (
            not records.unrecorded_tasks
            or status.st_mtime < records.submitted_at
            or not (is_below(path, self._tree.root) or records.has_job_label(path))
            or LOCK_NAME.search(path)
            or self.classify_file(path) is not FileKind.RESULT
        ):
            return
        if not (
            records.has_own_label(path, self._index)
            or (operation.mode is WriteMode.UPDATE and _is_sqlite_database(path))
        ):
            raise OverwriteError(
                f"the task may not overwrite {self.format_name(path)!r}, because a finished task may have written it, "
                "in an attempt whose records are not at this site: remove that file if it is no result, and retry"
            )

    def format_name(self, path: str) -> str:
        return path.removeprefix(f"{self._tree.root}/")

    def is_destroyed(self, expected: ExpectedContent) -> bool:
        if self._is_guarded_by_own_lock(path := os.fsdecode(expected.path)) or _has_content(path, expected):
            return False
        # Another task may be writing the same bytes again.
        with self._lock_closed_file(path, WriteMode.UPDATE):
            return not _has_content(path, expected)

    def check_contents(self) -> None:
        """Raise if the task, in any of its runs, has destroyed data that counts. Call this after its last command."""
        names, overwritten_tasks = [], set()
        for expected in self._records.list_expected_contents(self._index):
            writers = self._records.remove_reruns(expected.writers, expected.attempt)
            if writers and self.is_destroyed(expected):
                names.append(self.format_name(os.fsdecode(expected.path)))
                overwritten_tasks |= decode_task_set(writers)
        if names:
            raise OverwriteError(
                f"several workers overwrote {names[0]!r}, or one removed it: "
                "put {index} in the file's name, or match it with --output, and submit the job again",
                overwritten_tasks,
            )
        if self._records.has_unrecorded_overwrite(self._index):
            raise OverwriteError(
                "the task wrote over another task's local file in an attempt whose records are not at this site: "
                "submit the job again"
            )
        self._records.remove_expected_contents(self._index)
