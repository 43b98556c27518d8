"""Which tasks have written each local file. All machines of a job share the records, and each attempt inherits them."""

import contextlib
import errno
import fcntl
import functools
import hashlib
import os
import secrets
from collections.abc import Iterator
from pathlib import Path

import msgspec

from costage.model.tasks import decode_task_set, encode_task_set, subtract_task_set, unite_task_sets
from costage.worker.job_directory import Launch

_WRITER_ATTRIBUTE = "user.costage.task"


class FileRecord(msgspec.Struct):
    attempt: int
    writers: bytes = b""
    """A bitmap of the tasks whose data the file holds."""
    open_tasks: dict[int, bool] = {}
    """For each task that may have the file open for writing, whether all of its descriptors have O_APPEND."""
    replacing_task: int | None = None
    """The last writer, if it has an `ExpectedContent` for the other writers' data."""
    process_ids: list[bytes] = []
    """In decimal, those of the process that last created or replaced the file, its parent and its children."""
    overwritten_tasks: set[int] = set()
    """The tasks whose process id another task has replaced or removed while they ran."""
    retry_id: str | None = None
    stale_writers: bytes = b""
    """The tasks that wrote the file in a run which is repeated without the user's request."""
    size: int = 0
    """Before the latest operation."""
    idle_writers: bytes = b""
    """The tasks that first opened the file at `size`, for appending."""


class ExpectedContent(msgspec.Struct, frozen=True):
    """Other tasks' data that a task was about to write over. The file must have it when that task ends."""

    attempt: int
    path: bytes
    writers: bytes
    size: int
    digest: bytes
    is_update: bool
    may_grow: bool


def _lock_existing_file(descriptor: int, path: str) -> bool:
    """Return False if the previous holder of the lock has removed the file."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        return os.path.samestat(os.fstat(descriptor), os.stat(path))
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.ESTALE):
            return False
        raise


class WriteRecords:
    def __init__(self, directory: Path, launch: Launch) -> None:
        self._directory = directory
        self._marker_directory = Path(launch.working_directory, f".costage-overwrites-{launch.submitted_at:.6f}")
        """Has the `writers` of each task's expected contents, for an attempt at another site."""
        self.attempt = launch.attempt
        self._retry_id = None if launch.output_globs else launch.retry_id
        """None if any rerun may repeat a local append."""
        self.submitted_at = launch.submitted_at
        self._overwriting_tasks = decode_task_set(launch.overwriting_tasks)
        self.has_several_tasks, self.has_several_runs = launch.task_count > 1, launch.has_several_runs
        directory.mkdir(exist_ok=True)
        temporary_path = directory / secrets.token_hex()
        temporary_path.write_bytes(encode_task_set(share.index for share in launch.shares))
        temporary_path.replace(directory / f"{launch.attempt}.launched")
        self._launched_tasks: dict[int, bytes] = {}
        missing_attempt = None
        for attempt in range(launch.attempt):
            try:
                self._launched_tasks[attempt] = (directory / f"{attempt}.launched").read_bytes()
            except FileNotFoundError:
                missing_attempt = attempt
        self._launched_tasks[launch.attempt] = encode_task_set(share.index for share in launch.shares)
        all_tasks = encode_task_set(range(launch.task_count))
        self.unrecorded_tasks = b"" if missing_attempt is None else self.remove_reruns(all_tasks, missing_attempt)
        """Those that may have finished in an attempt whose records are missing, such as one at another site."""

    def remove_reruns(self, tasks: bytes, attempt: int) -> bytes:
        """Return those of `tasks` whose run in `attempt` still counts."""
        reruns = (launched for later, launched in self._launched_tasks.items() if later > attempt)
        return subtract_task_set(tasks, functools.reduce(unite_task_sets, reruns, b""))

    def _get_record_path(self, path: str) -> str:
        return f"{self._directory}/{hashlib.sha256(os.fsencode(path)).hexdigest()}"

    def has_record(self, path: str) -> bool:
        return os.path.exists(self._get_record_path(path))

    def record_change(self, path: str) -> None:
        Path(f"{self._get_record_path(path)}.changed").touch()

    def was_changed(self, path: str) -> bool:
        """Return whether the job has changed this original of a copied file, and not merely opened it for writing."""
        return os.path.exists(f"{self._get_record_path(path)}.changed")

    def record_lock(self, path: str) -> None:
        Path(f"{self._get_record_path(path)}.locked").touch()

    def was_locked(self, path: str) -> bool:
        return os.path.exists(f"{self._get_record_path(path)}.locked")

    @contextlib.contextmanager
    def mark_running(self, task_index: int) -> Iterator[None]:
        with (self._directory / f"{task_index}.running").open("wb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def is_running(self, task_index: int) -> bool:
        with (self._directory / f"{task_index}.running").open("a+b") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    def _inherit_record(self, record: FileRecord) -> None:
        writers = self.remove_reruns(record.writers, record.attempt)
        stale_writers = unite_task_sets(record.stale_writers, subtract_task_set(record.writers, writers))
        is_requested = self._retry_id is None or self._retry_id != record.retry_id
        record.writers, record.stale_writers = writers, b"" if is_requested else stale_writers
        record.attempt, record.open_tasks, record.replacing_task = self.attempt, {}, None
        record.overwritten_tasks.clear()

    @contextlib.contextmanager
    def lock_record(self, path: str, inherits: bool = True) -> Iterator[FileRecord]:
        """Yield the record of `path`, and save its changes. This excludes other threads, processes and machines.

        Unless `inherits`, another attempt's record stays unchanged, and an empty one is yielded.
        """
        record_path = self._get_record_path(path)
        while True:
            with open(os.open(record_path, os.O_RDWR | os.O_CREAT, 0o600), "rb") as file:
                if not _lock_existing_file(file.fileno(), record_path):
                    continue
                line = file.readline()
                record = msgspec.json.decode(line, type=FileRecord) if line else FileRecord(self.attempt)
                if record.attempt != self.attempt:
                    if not inherits:
                        yield FileRecord(self.attempt)
                        return
                    self._inherit_record(record)
                record.retry_id = self._retry_id
                yield record
                if not (record.writers or record.stale_writers or record.overwritten_tasks):
                    os.unlink(record_path)
                elif (new_line := msgspec.json.encode(record) + b"\n") != line:
                    os.pwrite(file.fileno(), new_line, 0)  # Without truncation, a kill leaves a whole first line.
                return

    def add_expected_content(self, task_index: int, content: ExpectedContent) -> None:
        with (self._directory / f"{task_index}.expected").open("ab") as file:
            file.write(msgspec.json.encode(content) + b"\n")
        with contextlib.suppress(OSError):  # With `--output`, the site may lack the submit directory.
            while True:
                self._marker_directory.mkdir(exist_ok=True)
                # Another task removes the directory while it is empty.
                with (
                    contextlib.suppress(FileNotFoundError),
                    (self._marker_directory / str(task_index)).open("a") as marker,
                ):
                    return print(content.writers.hex(), file=marker)

    def has_unrecorded_overwrite(self, task_index: int) -> bool:
        """Return whether the task may have destroyed the data of one of `unrecorded_tasks`."""
        if not self.unrecorded_tasks:
            return False
        try:
            bitmaps = map(bytes.fromhex, (self._marker_directory / str(task_index)).read_text().split())
        except OSError:
            return task_index in self._overwriting_tasks
        return any(subtract_task_set(writers, self.unrecorded_tasks) != writers for writers in bitmaps)

    def list_expected_contents(self, task_index: int) -> list[ExpectedContent]:
        """Those of the task's earlier runs are included, since their overwrites persist."""
        try:
            data = (self._directory / f"{task_index}.expected").read_bytes()
        except FileNotFoundError:
            return []
        return msgspec.json.Decoder(ExpectedContent).decode_lines(data)

    def remove_expected_contents(self, task_index: int) -> None:
        (self._directory / f"{task_index}.expected").unlink(missing_ok=True)
        with contextlib.suppress(OSError):
            (self._marker_directory / str(task_index)).unlink()
            self._marker_directory.rmdir()

    def _get_save_marker(self, status: os.stat_result) -> Path:
        return self._directory / f"{status.st_ino}-{status.st_size}-{status.st_mtime_ns}.saved"

    def record_save(self, status: os.stat_result) -> None:
        """This version of a file is saved as an output, so its overwrite loses nothing."""
        self._get_save_marker(status).touch()

    def record_read(self, status: os.stat_result) -> None:
        """This version of a file was read while its writer ran."""
        self._get_save_marker(status).with_suffix(".read").touch()

    def was_read(self, status: os.stat_result) -> bool:
        return self._get_save_marker(status).with_suffix(".read").exists()

    def is_saved(self, status: os.stat_result) -> bool:
        return self._get_save_marker(status).exists()

    def _encode_label(self, writers: bytes) -> bytes:
        return f"{self.submitted_at} {sorted(decode_task_set(writers))[:2]}".encode()

    def label_file(self, path: str, writers: bytes) -> None:
        """Let a rerun recognize its own file without the records, if the file system has extended attributes."""
        with contextlib.suppress(OSError):
            os.setxattr(path, _WRITER_ATTRIBUTE, self._encode_label(writers), follow_symlinks=False)

    def has_job_label(self, path: str) -> bool:
        with contextlib.suppress(OSError):
            return os.getxattr(path, _WRITER_ATTRIBUTE).startswith(f"{self.submitted_at} ".encode())
        return False

    def has_own_label(self, path: str, task_index: int) -> bool:
        try:
            return os.getxattr(path, _WRITER_ATTRIBUTE) == self._encode_label(encode_task_set([task_index]))
        except OSError:
            return False
