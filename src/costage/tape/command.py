"""A tape backend that runs the operator's recall command once for each file."""

import contextlib
import math
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from typing import Annotated

import msgspec

from costage.model.config import Duration, Section, TapeConfig
from costage.model.errors import UsageError
from costage.tape.drive import (
    CHUNK_SIZE,
    DriveFailedError,
    FileUnavailableError,
    TapeDrive,
    TapeFile,
    TapeReadError,
    parse_options,
)

_ERROR_TYPES = {
    os.EX_TEMPFAIL: DriveFailedError,
    os.EX_UNAVAILABLE: FileUnavailableError,
    -signal.SIGKILL: DriveFailedError,
    -signal.SIGTERM: DriveFailedError,
}
"""The exit statuses that do not count as a failed read of the file."""


class CommandOptions(Section, frozen=True):
    command: Annotated[list[str], msgspec.Meta(min_length=1)]
    """Writes the file to standard output: from `{offset}` if it has that placeholder, else from the start."""
    retry_delay: Duration = 30.0


class CommandDrive(TapeDrive):
    def __init__(self, config: TapeConfig, name: str) -> None:
        super().__init__(config, name)
        options = parse_options(config, CommandOptions)
        self._command, self.retry_delay = options.command, options.retry_delay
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
        return [argument.format_map(values) for argument in self._command]

    def check_health(self) -> None:
        if time.monotonic() < self._failed_at + self.retry_delay:
            raise DriveFailedError(self._failure)

    def abort_operation(self) -> None:
        if (process := self._process) is not None and process.returncode is None:
            # The whole group, because a script's children would keep the pipe open.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

    def read_file(self, file: TapeFile, offset: int, write: Callable[[bytes], None]) -> None:
        try:
            self._run_command(file, offset, write)
        except DriveFailedError as error:
            self._failure, self._failed_at = str(error), time.monotonic()
            raise

    def _run_command(self, file: TapeFile, offset: int, write: Callable[[bytes], None]) -> None:
        command = self._format_command(file, offset)
        skip_count = 0 if any("{offset}" in argument for argument in self._command) else offset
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
                        write(chunk[skip_count:])
                        skip_count = max(0, skip_count - len(chunk))
                except BaseException:
                    self.abort_operation()
                    raise
            if process.returncode:
                error_output.seek(max(0, error_output.seek(0, os.SEEK_END) - 300))
                detail = " ".join(error_output.read().decode(errors="replace").split())
                error_type = _ERROR_TYPES.get(process.returncode, TapeReadError)
                raise error_type(f"{command[0]} exited with status {process.returncode}: {detail}")
