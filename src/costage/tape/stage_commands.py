"""Bulk requests through the operator's command, which gets an action, a request id, and paths as its input."""

import contextlib
import os
import signal
import subprocess
import tempfile
import uuid

from costage.tape.drive import DriveFailedError
from costage.tape.staging import StagedFile


def kill_process_group(process: subprocess.Popen[bytes]) -> None:
    """The whole group, because a script's children would continue. A command under `sudo` may refuse the signal."""
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(process.pid, signal.SIGKILL)


class CommandStageService:
    def __init__(self, command: list[str], timeout: float) -> None:
        self._command, self._timeout = command, timeout

    def submit_request(self, paths: list[str]) -> str:
        self._run_action("stage", request_id := str(uuid.uuid4()), paths)
        return request_id

    def poll_request(self, request_id: str, paths: list[str]) -> list[StagedFile]:
        return self._list_online_files("poll", request_id, paths)

    def release_files(self, request_id: str, paths: list[str]) -> None:
        self._run_action("release", request_id, paths)

    def cancel_files(self, request_id: str, paths: list[str]) -> list[StagedFile]:
        return self._list_online_files("cancel", request_id, paths)

    def delete_request(self, request_id: str) -> None:
        pass

    def _list_online_files(self, action: str, request_id: str, paths: list[str]) -> list[StagedFile]:
        online_paths = set(map(os.fsdecode, self._run_action(action, request_id, paths).splitlines()))
        return [StagedFile(path, on_disk=True) for path in paths if path in online_paths]

    def _run_action(self, action: str, request_id: str, paths: list[str]) -> bytes:
        name = f"{self._command[0]} {action}"
        # Files, not pipes: a recall that the command starts in the background inherits them, and outlives it.
        with tempfile.TemporaryFile() as stdin, tempfile.TemporaryFile() as stdout, tempfile.TemporaryFile() as stderr:
            stdin.write(os.fsencode("".join(f"{path}\n" for path in paths)))
            stdin.seek(0)
            try:
                process = subprocess.Popen(
                    [*self._command, action, request_id], stdin=stdin, stdout=stdout, stderr=stderr, process_group=0
                )
            except OSError as error:
                raise DriveFailedError(f"cannot run tape.options.stage_command: {error}") from None
            try:
                process.wait(self._timeout)
            except subprocess.TimeoutExpired:
                kill_process_group(process)
                raise DriveFailedError(f"{name} exceeded tape.options.timeout, {self._timeout:g} s") from None
            if process.returncode:
                stderr.seek(max(0, stderr.seek(0, os.SEEK_END) - 300))
                detail = " ".join(stderr.read(300).decode(errors="replace").split()) or "no message"
                raise DriveFailedError(f"{name} exited with status {process.returncode}: {detail}")
            stdout.seek(0)
            return stdout.read()
