"""A tape backend that runs the operator's recall command once for each file."""

import contextlib
import math
import os
import re
import select
import signal
import string
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Annotated

import msgspec

from costage.model.config import Duration, TapeConfig
from costage.model.errors import UsageError
from costage.model.tape_writes import StoredFile
from costage.tape.drive import (
    CHUNK_SIZE,
    CORRUPT_FILE_PATTERN,
    MISSING_FILE_PATTERN,
    DriveFailedError,
    FileUnavailableError,
    TapeDrive,
    TapeFile,
    TapeReadError,
    parse_options,
)
from costage.tape.fault_history import FaultHistory
from costage.tape.stage_commands import CommandStageService, kill_process_group
from costage.tape.staging import LibraryOptions, StageQueue
from costage.tape.write_commands import CommandWriter

_ERROR_TYPES = {
    os.EX_DATAERR: TapeReadError,
    os.EX_NOINPUT: TapeReadError,
    os.EX_TEMPFAIL: DriveFailedError,
    os.EX_UNAVAILABLE: FileUnavailableError,
    -signal.SIGKILL: DriveFailedError,
    -signal.SIGTERM: DriveFailedError,
}
"""By exit status. After any other, the command's standard error decides."""
_MAX_ERROR_SIZE = 16384
"""Less output than this may be an error message, and not the start of the file."""
_LOCAL_PREFIX = re.compile(r"""(?:^|[\s='"]|file://)(/.*|)$""")
"""Finds the directory in the text before `{path}`, as in `if=/mnt/hsm`, but not in a remote URL."""


class CommandOptions(LibraryOptions, frozen=True):
    command: Annotated[list[str], msgspec.Meta(min_length=1)]
    """Writes the file to standard output: from `{offset}` if it has that placeholder, else from the start."""
    stage_command: list[str] = msgspec.field(default_factory=list)
    """Makes bulk requests to a tape system that orders its own reads."""
    write_command: list[str] = msgspec.field(default_factory=list)
    retry_delay: Duration = 30.0


class CommandDrive(TapeDrive):
    def __init__(self, config: TapeConfig, name: str) -> None:
        super().__init__(config, name)
        options = parse_options(config, CommandOptions)
        self._command, self.retry_delay = options.command, options.retry_delay
        self._translate_path = options.translate_path
        self._writer = CommandWriter(options.write_command, options.timeout)
        self._service = CommandStageService(options.stage_command, options.timeout)
        self._queue = StageQueue(self._service, options)
        self.queue_depth = options.queue_depth if options.stage_command else 0
        self._path_prefix = options.path_prefix.rstrip("/")
        self._remote_roots: set[str] = set()
        """Directories that did not exist on this host when the command delivered a file below them."""
        self._history = FaultHistory()
        self._process: subprocess.Popen[bytes] | None = None
        self._failure, self._failed_at = "", -math.inf
        try:
            self._format_command(TapeFile("/", 0, "", "", 0), 0)
        except (LookupError, ValueError, AttributeError) as error:
            names = ", ".join(f"{{{name}}}" for name in (*TapeFile.__struct_fields__, "offset", "drive"))
            raise UsageError(
                f"invalid placeholder in tape.options.command ({error}): expected {names}, or {{{{ and }}}} for braces"
            ) from None
        self._has_offset = any(part[1] == "offset" for each in self._command for part in string.Formatter().parse(each))

    def load_state(self, directory: Path) -> None:
        if self.queue_depth:
            self._queue.load_requests(directory)

    def _format_command(self, file: TapeFile, offset: int, arguments: list[str] | None = None) -> list[str]:
        values = msgspec.structs.asdict(file) | {"offset": offset, "drive": self.name}
        values["path"] = self._translate_path(file.path)
        return [argument.format_map(values) for argument in (self._command if arguments is None else arguments)]

    def check_health(self) -> None:
        if time.monotonic() < self._failed_at + self.retry_delay:
            raise DriveFailedError(self._failure)

    def abort_operation(self) -> None:
        for process in (self._process, self._writer.process):
            if process is not None and process.returncode is None:
                kill_process_group(process)

    def translate_path(self, path: str) -> str:
        return self._translate_path(path)

    def stat_file(self, path: str, algorithm: str) -> StoredFile | None:
        return self._writer.stat_file(path, algorithm)

    def upload_file(self, file: TapeFile, path: str, chunks: Iterable[bytes]) -> None:
        self._writer.run_action(["put", path, str(file.size), file.checksum], chunks)

    def rename_file(self, path: str, new_path: str) -> None:
        self._writer.run_action(["rename", path, new_path])

    def remove_file(self, path: str) -> None:
        self._writer.run_action(["remove", path])

    def prefetch_files(self, files: Sequence[TapeFile]) -> set[str]:
        with self._record_failure():
            return self._queue.update_requests(files, self.recall_window)

    def cancel_files(self, files: Sequence[TapeFile]) -> None:
        self._queue.cancel_files(files)

    def read_file(self, file: TapeFile, offset: int, write: Callable[[bytes], None]) -> None:
        with self._record_failure():
            (self._read_staged_file if self.queue_depth else self._run_command)(file, offset, write)

    def _read_staged_file(self, file: TapeFile, offset: int, write: Callable[[bytes], None]) -> None:
        entry = self._queue.get_staged_entry(file)
        try:
            # The read of an evicted file would block all others until its own mount.
            entry.is_stale = True  # If the poll fails, the request may be broken.
            is_online = self._service.poll_request(entry.request_id, [self._translate_path(file.path)])
            entry.is_stale = False
            if not is_online:
                raise FileUnavailableError("the tape system evicted the file from its buffer before it was read")
            self._run_command(file, offset, write)
        except TapeReadError:
            entry.is_finished = True
            raise
        except FileUnavailableError:
            self._queue.record_eviction(entry)
            raise
        entry.is_finished = True

    @contextlib.contextmanager
    def _record_failure(self) -> Iterator[None]:
        try:
            yield
        except DriveFailedError as error:
            self._failure, self._failed_at = str(error), time.monotonic()
            raise

    def _run_command(self, file: TapeFile, offset: int, write: Callable[[bytes], None]) -> None:
        # Only a command that delivers the bytes before a failure shows that it stops at that byte again.
        overlap = CHUNK_SIZE if self._history.has_failure(file.path) else 0
        position = start = max(0, offset - overlap) if self._has_offset else 0
        command = self._format_command(file, start)
        with tempfile.TemporaryFile() as error_output:
            try:
                process = self._process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=error_output, process_group=0
                )
            except OSError as error:
                raise DriveFailedError(f"cannot run the recall command: {error}") from None
            with process:
                try:
                    while chunk := _read_chunk(process, file.size - position):
                        # A short chunk before the file's end may be the error message of a failed command.
                        if len(chunk) == CHUNK_SIZE or position + len(chunk) == file.size or not process.wait():
                            write(chunk[max(0, offset - position) :])
                        position += len(chunk)
                except BaseException:
                    self.abort_operation()
                    raise
            # The status of a shell pipeline is 0 even if its first command could not reach the service.
            if process.returncode or position == start:
                error_output.seek(max(0, error_output.seek(0, os.SEEK_END) - _MAX_ERROR_SIZE))
                text = error_output.read().decode(errors="replace")
                stop_position = position if position - start > _MAX_ERROR_SIZE else None
                error_type = _ERROR_TYPES.get(process.returncode) or (
                    TapeReadError if self._is_file_at_fault(file, text, stop_position) else FileUnavailableError
                )
                detail = " ".join(text[-300:].split()) or "no message"
                raise error_type(f"at byte {position}, {command[0]} exited with status {process.returncode}: {detail}")
        self._history.record_delivery(file.path)
        self._remote_roots.update(root for root in self._list_local_paths(file) if not _has_entries(root))

    def _is_file_at_fault(self, file: TapeFile, text: str, stop_position: int | None) -> bool:
        path = self._translate_path(file.path)
        lines = [line.replace(path, "") for line in text.splitlines() if path in line]
        if any(map(CORRUPT_FILE_PATTERN.search, lines)):
            return self._history.confirm_symptom(file.path, "corrupt")
        if not any(map(MISSING_FILE_PATTERN.search, lines)):
            return stop_position is not None and self._history.confirm_stop(file.path, stop_position)
        for root, local_path in self._list_local_paths(file).items():
            if _has_entries(os.path.dirname(local_path)):
                return not os.path.exists(local_path)
            if root not in self._remote_roots and not _has_entries(root):
                return False  # The archive is not mounted.
        return self._history.confirm_symptom(file.path, "missing")

    def _list_local_paths(self, file: TapeFile) -> dict[str, str]:
        """Return where the command's arguments may name the file on this host, by the archive's root directory."""
        arguments = [each.partition("{path}")[0] for each in self._command if re.search("(?<!{){path}", each)]
        matches = filter(None, map(_LOCAL_PREFIX.search, self._format_command(file, 0, arguments)))
        roots = {match[1] + self._path_prefix: match[1] for match in matches}
        return {root: prefix + self._translate_path(file.path) for root, prefix in roots.items() if root}


def _has_entries(directory: str) -> bool:
    try:
        with os.scandir(directory) as entries:
            return any(entries)
    except OSError:
        return False


def _read_chunk(process: subprocess.Popen[bytes], remaining_size: int) -> bytes:
    """Return the next output. After the file's last byte, a daemon that inherited the pipe may keep it open."""
    assert process.stdout is not None
    chunk = process.stdout.read(min(CHUNK_SIZE, max(remaining_size, 0)))
    if len(chunk) < remaining_size:
        return chunk
    os.set_blocking(descriptor := process.stdout.fileno(), False)
    while True:
        has_exited = process.poll() is not None
        if (excess := process.stdout.read(CHUNK_SIZE - len(chunk))) is not None or has_exited:
            break
        select.select([descriptor], [], [], 0.1)
    os.set_blocking(descriptor, True)
    # The caller takes a short chunk for the end of the output, and waits for the exit.
    return chunk + excess + process.stdout.read(CHUNK_SIZE - len(chunk) - len(excess)) if excess else chunk
