"""Bulk requests through the operator's command, which gets an action, a request id, and paths as its input."""

import contextlib
import os
import signal
import subprocess
import uuid

from costage.tape.drive import DriveFailedError
from costage.tape.staging import StagedFile


class CommandStageService:
    def __init__(self, command: list[str], timeout: float) -> None:
        self._command, self._timeout = command, timeout

    def submit_request(self, paths: list[str]) -> str:
        self._run_action("stage", request_id := str(uuid.uuid4()), paths)
        return request_id

    def poll_request(self, request_id: str, paths: list[str]) -> list[StagedFile]:
        online_paths = set(map(os.fsdecode, self._run_action("poll", request_id, paths).splitlines()))
        return [StagedFile(path, on_disk=True) for path in paths if path in online_paths]

    def release_files(self, request_id: str, paths: list[str]) -> None:
        self._run_action("release", request_id, paths)

    def cancel_files(self, request_id: str, paths: list[str]) -> None:
        self._run_action("cancel", request_id, paths)

    def delete_request(self, request_id: str) -> None:
        pass

    def _run_action(self, action: str, request_id: str, paths: list[str]) -> bytes:
        name, pipe = f"{self._command[0]} {action}", subprocess.PIPE
        try:
            process = subprocess.Popen(
                [*self._command, action, request_id], stdin=pipe, stdout=pipe, stderr=pipe, process_group=0
            )
        except OSError as error:
            raise DriveFailedError(f"cannot run tape.options.stage_command: {error}") from None
        with process:
            try:
                output, errors = process.communicate(os.fsencode("".join(f"{path}\n" for path in paths)), self._timeout)
            except subprocess.TimeoutExpired:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                raise DriveFailedError(f"{name} exceeded tape.options.timeout, {self._timeout:g} s") from None
        if process.returncode:
            detail = " ".join(errors[-300:].decode(errors="replace").split()) or "no message"
            raise DriveFailedError(f"{name} exited with status {process.returncode}: {detail}")
        return output
