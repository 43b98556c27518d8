"""Writes through the operator's `write_command`, which gets an action and paths as its arguments."""

import contextlib
import os
import subprocess
import tempfile
from collections.abc import Iterable

from costage.model.checksums import get_algorithm, parse_checksum
from costage.model.errors import UsageError
from costage.model.tape_writes import StoredFile
from costage.tape.drive import FileUnavailableError, WriteRefusedError
from costage.tape.stage_commands import kill_process_group


class CommandWriter:
    def __init__(self, command: list[str], timeout: float) -> None:
        self._command, self._timeout = command, timeout
        self.process: subprocess.Popen[bytes] | None = None

    def stat_file(self, path: str, algorithm: str) -> StoredFile | None:
        if (output := self.run_action(["stat", path, algorithm])) is None:
            return None
        with contextlib.suppress(ValueError, UsageError):
            size, checksum, location, *position = output.split()
            checksum = parse_checksum(checksum, algorithm)
            if get_algorithm(checksum) == algorithm and location in ("disk", "tape") and len(position) in (0, 2):
                cartridge, number = position or (None, "0")
                if max(int(size), int(number)) < 2**63 and int(number) >= 0 and len(cartridge or "") < 256:
                    return StoredFile(int(size), checksum, location == "tape", cartridge, int(number))
        raise FileUnavailableError(
            f"{self._command[0]} stat printed {output[:200]!r}: expected SIZE {algorithm}:VALUE, disk or tape, "
            "and optionally CARTRIDGE POSITION"
        )

    def run_action(self, arguments: list[str], chunks: Iterable[bytes] = ()) -> str | None:
        """Return the output, or None if the file to describe or to remove does not exist."""
        if not self._command:
            raise WriteRefusedError("the tape backend accepts no writes: tape.options has no write_command")
        name = f"{self._command[0]} {arguments[0]}"
        # Files, not pipes: a migration that the command starts in the background inherits them.
        with tempfile.TemporaryFile() as stdout, tempfile.TemporaryFile() as stderr:
            try:
                process = self.process = subprocess.Popen(
                    [*self._command, *arguments], stdin=subprocess.PIPE, stdout=stdout, stderr=stderr, process_group=0
                )
            except OSError as error:
                raise FileUnavailableError(f"cannot run tape.options.write_command: {error}") from None
            assert process.stdin is not None
            try:
                with contextlib.suppress(BrokenPipeError):
                    process.stdin.writelines(chunks)
                    process.stdin.close()
                process.wait(None if arguments[0] == "put" else self._timeout)  # The mover aborts a stalled upload.
            except BaseException as error:
                kill_process_group(process)  # Before its input ends, which it would take for the end of the file.
                if isinstance(error, subprocess.TimeoutExpired):
                    raise FileUnavailableError(f"{name} exceeded tape.options.timeout, {self._timeout:g} s") from None
                raise
            finally:
                with contextlib.suppress(BrokenPipeError):
                    process.stdin.close()
            if process.returncode == os.EX_NOINPUT and arguments[0] in ("stat", "remove"):
                return None
            if process.returncode:
                stderr.seek(max(0, stderr.seek(0, os.SEEK_END) - 300))
                detail = " ".join(stderr.read(300).decode(errors="replace").split()) or "no message"
                error_type = WriteRefusedError if process.returncode == os.EX_NOPERM else FileUnavailableError
                raise error_type(f"{name} exited with status {process.returncode}: {detail}")
            stdout.seek(0)
            return stdout.read(4096).decode(errors="replace")
