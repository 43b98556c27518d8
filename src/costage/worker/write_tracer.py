"""Attributes the local writes of a reaper's descendants to their task."""

import contextlib
import errno
import os
import queue
import signal
import stat
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from costage.model.linux import get_cached_file_identity
from costage.model.processes import iterate_process_tree, list_process_directory, read_named_fields
from costage.worker.collisions import TaskWrites, get_file_status, iterate_locked_paths
from costage.worker.errors import ShareError
from costage.worker.file_operations import (
    FileOperation,
    WriteMode,
    connects_to_container_engine,
    decode_call,
    reads_other_file,
)
from costage.worker.lease import POLL_INTERVAL, AttemptLease
from costage.worker.original_opens import OriginalOpens
from costage.worker.run_results import RunResults
from costage.worker.seccomp import SystemCall, SystemCallListener
from costage.worker.submit_tree import FileKind, SubmitTree
from costage.worker.write_records import WriteRecords

TRACE_VARIABLE = "COSTAGE_TRACE_WRITES"
_MAX_THREAD_COUNT = 64
_EXECUTION_TIMEOUT = 2.0
"""A call that fails changes no file, so nothing shows that it has been executed."""
_EXECUTION_POLL_INTERVAL = 0.001
_MIN_SCAN_INTERVAL, _MAX_SCAN_INTERVAL = 0.02, 0.5
_TIMESTAMP_RESOLUTION = 0.02


def _get_version(path: str) -> tuple[int, int, int] | None:
    status = get_file_status(path)
    return (status.st_size, status.st_ino, status.st_ctime_ns) if status else None


def _scan_write_descriptors() -> dict[tuple[int, int], bool]:
    """Return, by the identity of each file that a descendant writes, whether all its descriptors have O_APPEND."""
    files: dict[tuple[int, int], bool] = {}
    for process_id in iterate_process_tree(os.getpid()):
        for number in list_process_directory(process_id, "fd") if process_id != os.getpid() else ():
            with contextlib.suppress(OSError, KeyError):
                if os.lstat(link := f"/proc/{process_id}/fd/{number}").st_mode & stat.S_IWUSR:
                    identity = get_cached_file_identity(link)
                    flags = int(read_named_fields(process_id, f"fdinfo/{number}")[b"flags"], 8)
                    files[identity] = files.get(identity, True) and bool(flags & os.O_APPEND)
    return files


def _iterate_moved_files(operation: FileOperation) -> Iterator[FileOperation]:
    for parent, _, names in os.walk(operation.source_path):
        for source_path in (f"{parent}/{name}" for name in names):
            path = operation.path + source_path.removeprefix(operation.source_path)
            yield FileOperation(path, WriteMode.REPLACE, os.O_CREAT | os.O_EXCL, source_path)


class WriteTracer:
    def __init__(
        self,
        records: WriteRecords,
        tree: SubmitTree,
        original_digests: dict[bytes, bytes] | None,
        lease: AttemptLease,
    ) -> None:
        """Call this in the thread that starts the commands. Unless `original_digests` is None, reads are traced too."""
        self.originals = OriginalOpens(records, original_digests or {})
        self._written_paths: set[str] = set()
        self._read_names: set[bytes] = set()
        """The last components of the paths whose reads are checked."""
        self._traces_reads = original_digests is not None
        self._records = records
        self._tree = tree
        self._lease = lease
        self._has_exited = threading.Event()
        self._task_index = -1
        self._run_results: RunResults | None = None
        self._error: ShareError | None = None
        self._filter_error = self._inspection_error = ""
        self._open_files: dict[tuple[str, int], object] = {}
        """By path and task index, a token of the latest open. Changed only under the lock of the file's record."""
        self._in_place_files: set[tuple[str, int]] = set()
        """Those that may have a descriptor without O_APPEND."""
        self._has_opened = threading.Event()
        self._execution_events: dict[int, threading.Event] = {}
        """By thread id. Its next call proves that the previous one has been executed."""
        self._pending_calls: queue.Queue[SystemCall] = queue.Queue()
        self._is_listening = threading.Event()
        # Threads that start before the filter is installed are not subject to it, nor are those that they start.
        for function in (self._receive_calls, self._watch_descriptors):
            threading.Thread(target=self._run_thread, args=[function], daemon=True).start()
        try:
            self._listener = SystemCallListener(
                self._traces_reads, traces_mappings=bool(original_digests) or records.has_several_runs
            )
            self._is_listening.set()
        except OSError as error:
            self._filter_error = str(error)

    def _run_thread(self, function: Callable[[], None]) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # They must interrupt the main thread.
        self._is_listening.wait()
        function()

    @contextlib.contextmanager
    def trace_command(self, task_index: int) -> Iterator[None]:
        """The block runs a command until its last process has exited."""
        if task_index != self._task_index:
            if self._run_results:
                self._run_results.close()
            self._run_results = RunResults()
        self._task_index, self._error, self._inspection_error = task_index, None, ""
        self._written_paths, self._read_names = set(), self.originals.names.copy()
        self._has_exited.clear()
        started_at = time.time() - _TIMESTAMP_RESOLUTION
        try:
            with self._records.mark_running(task_index):
                yield
        finally:
            self._has_exited.set()
            self._pending_calls.join()
            self._has_opened.set()
        if self._error:
            raise self._error
        cause = self._filter_error or self._inspection_error
        if cause and (self._records.has_several_tasks or self._records.has_several_runs):
            self._require_recorded_changes(started_at, cause)

    def check_earlier_runs(self) -> None:
        """Call this after each successful command."""
        if self._run_results:
            self._run_results.finish_run(TaskWrites(self._records, self._tree, self._task_index))
            for status in self._run_results.take_read_files():
                self._records.record_read(status)

    def _is_shared(self, path: str) -> bool:
        """Return whether an attempt at another site may use the same file."""
        return self._tree.may_contain(path) and self._tree.classify_file(path, os.getpid()) is FileKind.RESULT

    def holds_shared_file(self) -> bool:
        """Return whether the command has locked such a file, or may write one without a traced call."""
        paths = [path for path, task_index in self._open_files.copy() if task_index == self._task_index]
        return bool(self._filter_error) or any(map(self._is_shared, [*paths, *iterate_locked_paths()]))

    def _require_recorded_changes(self, started_at: float, cause: str) -> None:
        for path in self._tree.iterate_paths():
            status = get_file_status(path)
            is_changed = status and stat.S_ISREG(status.st_mode) and status.st_size and status.st_ctime >= started_at
            if is_changed and not self._records.has_record(path):
                raise ShareError(
                    "output_failed",
                    f"cannot tell which task wrote {path!r} ({cause}): use --output, or submit with "
                    f"{TRACE_VARIABLE}=0 if no two tasks write one file",
                )

    def _receive_calls(self) -> None:
        # A call may wait for another task, or for a file system that a process of this task serves.
        executor = ThreadPoolExecutor(_MAX_THREAD_COUNT)
        while True:
            call = self._listener.receive_call()
            if call.thread_id == os.getpid() or reads_other_file(call, self._read_names):
                self._listener.resume_call(call)
                continue
            if event := self._execution_events.get(call.thread_id):
                event.set()
            self._pending_calls.put(call)
            executor.submit(self._handle_next_call)

    @contextlib.contextmanager
    def _record_failure(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._error = self._error or ShareError("output_failed", f"cannot record a local write: {error!r}")

    def _handle_next_call(self) -> None:
        call = self._pending_calls.get()
        with self._record_failure():
            try:
                self._handle_call(call)
            except ShareError as error:
                self._error = error
                self._listener.resume_call(call, errno.EPERM)
        self._pending_calls.task_done()
        self._listener.resume_call(call)

    def _handle_call(self, call: SystemCall) -> None:
        try:
            if call.name == "connect":
                with contextlib.suppress(PermissionError):
                    if connects_to_container_engine(call):
                        self._inspection_error = "a container engine ran processes for the task"
                return
            operation = decode_call(call)
        except (FileNotFoundError, ProcessLookupError):
            return  # The thread was killed, or its descriptor is invalid.
        except PermissionError as error:
            self._inspection_error = str(error)
            return
        if not self._tree.may_contain(operation.path):
            return
        while operation.mode is not WriteMode.READ and self._lease.is_expired() and self._is_shared(operation.path):
            if self._has_exited.wait(POLL_INTERVAL):
                return self._listener.resume_call(call, errno.EPERM)
        writes = TaskWrites(self._records, self._tree, self._task_index, call.thread_id, self._traces_reads)
        is_watched = self._records.has_several_runs or self._tree.may_be_scratch_file(operation.path, call.thread_id)
        runs = self._run_results if is_watched else None
        if runs and operation.mode is WriteMode.MAP:
            runs.record_mapping(operation.path)
        if operation.mode is WriteMode.READ and operation.path in self._written_paths:
            writes.check_read(operation.path)
        if operation.mode in (WriteMode.READ, WriteMode.MAP):
            return self.originals.record_operation(operation)
        if operation.mode is WriteMode.LOCK:
            return writes.record_lock(operation)
        status = get_file_status(operation.path)
        if (source := get_file_status(operation.source_path)) and stat.S_ISDIR(source.st_mode):
            for moved_file in _iterate_moved_files(operation):
                with writes.record_operation(moved_file):
                    self.originals.record_operation(moved_file)
        elif not status or stat.S_ISREG(status.st_mode) or source:
            # The periodic scan never catches up with a file that is reopened all the time.
            if (
                operation.mode is WriteMode.APPEND
                and (key := (operation.path, self._task_index)) in self._in_place_files
            ):
                self._record_closes({key: self._open_files.get(key, object())})
            with writes.record_operation(operation) as has_effect:
                if has_effect:
                    with runs.record_operation(operation, writes) if runs else contextlib.nullcontext():
                        self._execute_call(call, operation)

    def _execute_call(self, call: SystemCall, operation: FileOperation) -> None:
        """Return once the file shows the call's effect, so that the next holder of its record's lock sees it."""
        version = _get_version(operation.path)
        is_truncated = operation.mode is WriteMode.REPLACE and version and version[0]
        changes_version = not version or is_truncated or operation.source_path or operation.mode is WriteMode.REMOVE
        self.originals.record_operation(operation)
        if operation.mode is WriteMode.REPLACE or not version:
            self._written_paths.add(operation.path)
            self._read_names.add(os.fsencode(os.path.basename(operation.path)))
        has_continued = self._execution_events[call.thread_id] = threading.Event()
        self._listener.resume_call(call)
        deadline = time.monotonic() + _EXECUTION_TIMEOUT
        while changes_version and _get_version(operation.path) == version and time.monotonic() < deadline:
            if has_continued.wait(_EXECUTION_POLL_INTERVAL) or not os.path.exists(f"/proc/{call.thread_id}"):
                break
        if self._execution_events.get(call.thread_id) is has_continued:
            del self._execution_events[call.thread_id]
        if operation.flags & os.O_ACCMODE:
            self._open_files[operation.path, self._task_index] = object()
            if not operation.flags & os.O_APPEND:
                self._in_place_files.add((operation.path, self._task_index))
            self._has_opened.set()

    def _watch_descriptors(self) -> None:
        interval = _MIN_SCAN_INTERVAL
        while True:
            has_opened = self._has_opened.wait(interval if self._open_files else None)
            self._has_opened.clear()
            interval = _MIN_SCAN_INTERVAL if has_opened else min(2 * interval, _MAX_SCAN_INTERVAL)
            open_files = self._open_files.copy()
            time.sleep(_MIN_SCAN_INTERVAL)  # A resumed open has no descriptor yet.
            with self._record_failure():
                self._record_closes(open_files)

    def _record_closes(self, open_files: dict[tuple[str, int], object]) -> None:
        descriptors = _scan_write_descriptors() if open_files else {}
        for (path, task_index), token in open_files.items():
            status = get_file_status(path)
            appends = descriptors.get((status.st_dev, status.st_ino)) if status else None
            if appends is False:
                continue
            # The next attempt may have started, and would take its own data for that of a lost run.
            with self._records.lock_record(path, inherits=False) as record:
                if self._open_files.get((path, task_index)) is not token:
                    continue
                self._in_place_files.discard((path, task_index))
                if appends:
                    record.open_tasks[task_index] = True
                else:
                    record.open_tasks.pop(task_index, None)
                    del self._open_files[path, task_index]
