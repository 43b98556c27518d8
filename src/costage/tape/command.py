"""A tape backend that runs the operator's recall command once for each file."""

import contextlib
import math
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Annotated

import msgspec

from costage.model.config import Duration, TapeConfig
from costage.model.errors import UsageError
from costage.tape.drive import (
    CHUNK_SIZE,
    FILE_FAULT_PATTERN,
    DriveFailedError,
    FileUnavailableError,
    TapeDrive,
    TapeFile,
    TapeReadError,
    parse_options,
)
from costage.tape.stage_commands import CommandStageService
from costage.tape.staging import LibraryOptions, StageQueue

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


class CommandOptions(LibraryOptions, frozen=True):
    command: Annotated[list[str], msgspec.Meta(min_length=1)]
    """Writes the file to standard output: from `{offset}` if it has that placeholder, else from the start."""
    stage_command: list[str] = msgspec.field(default_factory=list)
    """Makes bulk requests to a tape system that orders its own reads."""
    retry_delay: Duration = 30.0


class CommandDrive(TapeDrive):
    def __init__(self, config: TapeConfig, name: str) -> None:
        super().__init__(config, name)
        options = parse_options(config, CommandOptions)
        self._command, self.retry_delay = options.command, options.retry_delay
        self._translate_path = options.translate_path
        self._service = CommandStageService(options.stage_command, options.timeout)
        self._queue = StageQueue(self._service, options)
        self.queue_depth = options.queue_depth if options.stage_command else 0
        self._local_roots = [each.partition("{path}")[0] for each in self._command if "{path}" in each]
        self._seen_roots = set(filter(os.path.isdir, self._local_roots))
        self._process: subprocess.Popen[bytes] | None = None
        self._failure, self._failed_at = "", -math.inf
        try:
            self._format_command(TapeFile("/", 0, "", "", 0), 0)
        except (LookupError, ValueError, AttributeError) as error:
            names = ", ".join(f"{{{name}}}" for name in (*TapeFile.__struct_fields__, "offset", "drive"))
            raise UsageError(
                f"invalid placeholder in tape.options.command ({error}): expected {names}, or {{{{ and }}}} for braces"
            ) from None

    def _format_command(self, file: TapeFile, offset: int) -> list[str]:
        values = msgspec.structs.asdict(file) | {"offset": offset, "drive": self.name}
        values["path"] = self._translate_path(file.path)
        return [argument.format_map(values) for argument in self._command]

    def check_health(self) -> None:
        if time.monotonic() < self._failed_at + self.retry_delay:
            raise DriveFailedError(self._failure)

    def abort_operation(self) -> None:
        if (process := self._process) is not None and process.returncode is None:
            # The whole group, because a script's children would keep the pipe open.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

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
        command = self._format_command(file, offset)
        position = offset if any("{offset}" in argument for argument in self._command) else 0
        with tempfile.TemporaryFile() as error_output:
            try:
                process = self._process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=error_output, process_group=0
                )
            except OSError as error:
                raise DriveFailedError(f"cannot run the recall command: {error}") from None
            with process:
                assert process.stdout is not None
                try:
                    while chunk := process.stdout.read(CHUNK_SIZE):
                        # A short chunk before the file's end may be the error message of a failed command.
                        if len(chunk) == CHUNK_SIZE or position + len(chunk) == file.size or not process.wait():
                            write(chunk[max(0, offset - position) :])
                            position += len(chunk)
                except BaseException:
                    self.abort_operation()
                    raise
            # The status of a shell pipeline is 0 even if its first command could not reach the service.
            if process.returncode or position in (0, offset):
                error_output.seek(max(0, error_output.seek(0, os.SEEK_END) - _MAX_ERROR_SIZE))
                text = error_output.read().decode(errors="replace")
                error_type = _ERROR_TYPES.get(process.returncode) or self._classify_error(file, text)
                detail = " ".join(text[-300:].split()) or "no message"
                raise error_type(f"at byte {position}, {command[0]} exited with status {process.returncode}: {detail}")

    def _classify_error(self, file: TapeFile, text: str) -> type[TapeReadError | FileUnavailableError]:
        path = self._translate_path(file.path)
        names_file = any(path in line and FILE_FAULT_PATTERN.search(line) for line in text.splitlines())
        return TapeReadError if names_file and not self._is_archive_unmounted() else FileUnavailableError

    def _is_archive_unmounted(self) -> bool:
        """Return whether a local directory that precedes `{path}` in the command is empty or has disappeared."""
        self._seen_roots.update(filter(os.path.isdir, self._local_roots))
        try:
            return not all(map(os.listdir, self._seen_roots))
        except OSError:
            return True
