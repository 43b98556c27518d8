"""A tape backend that runs the operator's recall command once for each file."""

import subprocess
import tempfile
from collections.abc import Callable
from typing import Annotated

import msgspec

from costage.model.config import Section, TapeConfig
from costage.model.errors import UsageError
from costage.tape.drive import DriveFailedError, TapeDrive, TapeFile, TapeReadError

DRIVE_FAILED_STATUS = 75
"""EX_TEMPFAIL: the exit status that does not count as a failed read of the file."""
_CHUNK_SIZE = 2**20


class CommandOptions(Section, frozen=True):
    command: Annotated[list[str], msgspec.Meta(min_length=1)]
    """Writes the file to standard output: from `{offset}` if it has that placeholder, else from the start."""


class CommandDrive(TapeDrive):
    def __init__(self, config: TapeConfig, name: str) -> None:
        super().__init__(config, name)
        try:
            self._command = msgspec.convert(config.options, CommandOptions).command
            self._format_command(TapeFile("/", 0, "", "", 0), 0)
        except (msgspec.ValidationError, LookupError, ValueError) as error:
            raise UsageError(f"invalid tape.options for the command backend: {error!r}") from None

    def _format_command(self, file: TapeFile, offset: int) -> list[str]:
        values = msgspec.structs.asdict(file) | {"offset": offset, "drive": self.name}
        return [argument.format_map(values) for argument in self._command]

    def read_file(self, file: TapeFile, offset: int, write: Callable[[bytes], None]) -> None:
        command = self._format_command(file, offset)
        skip_count = 0 if any("{offset}" in argument for argument in self._command) else offset
        with tempfile.TemporaryFile() as error_output:
            try:
                process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=error_output
                )
            except OSError as error:
                raise DriveFailedError(f"cannot run the recall command: {error}") from None
            with process:
                assert process.stdout is not None
                try:
                    while chunk := process.stdout.read(_CHUNK_SIZE):
                        write(chunk[skip_count:])
                        skip_count = max(0, skip_count - len(chunk))
                except BaseException:
                    process.kill()
                    raise
            if process.returncode:
                error_output.seek(max(0, error_output.seek(0, 2) - 300))
                detail = " ".join(error_output.read().decode(errors="replace").split())
                error_type = DriveFailedError if process.returncode == DRIVE_FAILED_STATUS else TapeReadError
                raise error_type(f"{command[0]} exited with status {process.returncode}: {detail}")
