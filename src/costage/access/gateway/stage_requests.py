"""The stage requests of the Tape REST API. Each is a staging job, plus the state of each file on the gateway's disk."""

import contextlib
import fcntl
import re
import secrets
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec

from costage.client.client import Client
from costage.model.durable import write_file
from costage.model.errors import (
    AccessDeniedError,
    JobNotFoundError,
    JobRefusedError,
    PathNotFoundError,
    UsageError,
)
from costage.model.identity import Identity
from costage.model.jobs import JobState
from costage.model.paths import normalize_path
from costage.protocol.api.user_api import StatPaths, StatResult

RETENTION_TIME = 7 * 86400.0
"""How long a request is kept after its last poll."""
JOB_LABEL = "tape-rest-api"
_TRANSIENT_REASON_CODES = ("input_removed", "start_deadline")
"""After such a failure, a new job can stage the files that still exist."""


def stat_paths(client: Client, paths: list[str], *, is_locality_only: bool = False) -> dict[str, StatResult]:
    return dict(zip(paths, client.session.call(StatPaths(paths, is_locality_only)) if paths else [], strict=True))


class StageRequestFile(msgspec.Struct, omit_defaults=True, rename="camel"):
    path: str
    state: Literal["SUBMITTED", "STARTED", "COMPLETED", "FAILED", "CANCELLED"]
    finished_at: int | None = None
    error: str | None = None

    def finish_staging(self, state: Literal["COMPLETED", "FAILED", "CANCELLED"], error: str | None = None) -> None:
        self.state, self.error, self.finished_at = state, error, int(time.time())


class StageRequest(msgspec.Struct):
    """Its methods block."""

    id: str
    user: str
    created_at: int
    files: list[StageRequestFile]
    job_id: int | None = None
    version: Literal[1] = 1
    job_paths: list[str] | None = None
    """The files of the job, if the pending files do not fit in one. The others get the next job."""

    def list_pending_files(self) -> list[StageRequestFile]:
        return [file for file in self.files if file.finished_at is None]

    def select_files(self, paths: Iterable[str]) -> list[StageRequestFile]:
        files = {file.path: file for file in self.files}
        try:
            return [files[path] for path in paths]
        except KeyError as error:
            raise UsageError(f"the stage request {self.id} has no file {error}") from None

    def replace_job(self, client: Client) -> None:
        """Stage the pending files with a new job. It starts before the old one ends, so their recalls continue."""
        old_job_id, self.job_id, self.job_paths = self.job_id, None, None
        if self._submit_job(client, self.list_pending_files()):
            self._fail_refused_files(client)
            self._submit_largest_prefix(client)
        if old_job_id is not None:
            client.get_job(old_job_id).cancel()

    def _submit_job(self, client: Client, files: list[StageRequestFile], dry_run: bool = False) -> str:
        """Return the reason for a refusal, or an empty string."""
        try:
            job = client.stage([file.path for file in files], label=JOB_LABEL, dry_run=dry_run) if files else None
        except (JobRefusedError, PathNotFoundError) as error:
            return str(error)
        if job and not dry_run:
            self.job_id = job.id
        return ""

    def _fail_refused_files(self, client: Client) -> None:
        """Fail the files that have been removed, and those that are too large by themselves."""
        sizes, results = {}, stat_paths(client, [file.path for file in self.list_pending_files()])
        for file in self.list_pending_files():
            try:
                sizes[file.path] = results[file.path].get_entry().size
            except PathNotFoundError as error:
                file.finish_staging("FAILED", str(error))
        for file in sorted(self.list_pending_files(), key=lambda file: -sizes[file.path]):
            if not (refusal := self._submit_job(client, [file], dry_run=True)):
                return
            file.finish_staging("FAILED", refusal)

    def _submit_largest_prefix(self, client: Client) -> None:
        files = self.list_pending_files()
        while refusal := self._submit_job(client, files):
            if len(files) == 1:
                files[0].finish_staging("FAILED", refusal)
            files = files[: len(files) // 2] or self.list_pending_files()
        self.job_paths = [file.path for file in files]

    def cancel_files(self, client: Client, files: list[StageRequestFile]) -> None:
        if files := [file for file in files if file.finished_at is None]:
            for file in files:
                file.finish_staging("CANCELLED")
            self.replace_job(client)

    def update_files(self, client: Client) -> None:
        if self.job_id is None or not self.list_pending_files():
            return
        status = client.get_job(self.job_id).last_status
        job_paths = set(self.job_paths or (file.path for file in self.files))
        staged_paths = job_paths if status.state is JobState.COMPLETED else set()
        other_paths = [file.path for file in self.list_pending_files() if file.path not in staged_paths]
        results = stat_paths(client, other_paths, is_locality_only=True)
        for file in self.list_pending_files():
            try:
                is_staged = file.path in staged_paths or bool(results[file.path].get_entry().sites)
            except PathNotFoundError as error:
                file.finish_staging("FAILED", str(error))
                continue
            if is_staged:
                file.finish_staging("COMPLETED")
            elif status.state is JobState.CANCELLED:
                file.finish_staging("CANCELLED")
            else:
                file.state = (
                    "STARTED" if file.path in job_paths and status.state is not JobState.QUEUED else "SUBMITTED"
                )
        if status.state.is_final and self.list_pending_files():
            if status.state is JobState.FAILED and status.reason_code not in _TRANSIENT_REASON_CODES:
                # One corrupt file fails the whole job. Its reason names that file, and the others are staged again.
                pattern = r"(?:^|\s){}(?:$|[\s:,;])"
                paths = [path for path in job_paths if path in status.reason]
                paths = [path for path in paths if re.search(pattern.format(re.escape(path)), status.reason)]
                failed_paths = {max(paths, key=len)} if paths else job_paths
                for file in self.list_pending_files():
                    if file.path in failed_paths:
                        file.finish_staging("FAILED", status.reason)
            self.replace_job(client)


def start_request(client: Client, identity: Identity, paths: list[str]) -> StageRequest:
    files, results = [StageRequestFile(path, "SUBMITTED") for path in paths], stat_paths(client, paths)
    for file in files:
        try:
            identity.require_stage(normalize_path(file.path))
            if (entry := results[file.path].get_entry()).is_directory:
                file.finish_staging("FAILED", f"{file.path}: is a directory")
            elif not entry.is_on_tape:
                file.finish_staging("COMPLETED")
        except (AccessDeniedError, PathNotFoundError, UsageError) as error:
            file.finish_staging("FAILED", str(error))
    request = StageRequest(secrets.token_hex(16), identity.user, int(time.time()), files)
    request.replace_job(client)
    return request


class StageRequestStore:
    """One JSON file a request, so that polling continues after the gateway restarts."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)

    def _load_request(self, request_id: str, identity: Identity) -> StageRequest:
        if re.fullmatch("[0-9a-f]{32}", request_id) and (path := self._directory / request_id).exists():
            request = msgspec.json.decode(path.read_bytes(), type=StageRequest)
            if request.user == identity.user:
                return request
        raise JobNotFoundError(f"{identity.user} has no stage request {request_id[:50]!r}")

    @contextlib.contextmanager
    def lock_request(self, request_id: str, identity: Identity) -> Iterator[StageRequest]:
        """Exclude the other threads and processes. Each use renews the lock file, which expires with the request."""
        self._load_request(request_id, identity)
        with (self._directory / f"{request_id}.lock").open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield self._load_request(request_id, identity)

    def save_request(self, request: StageRequest) -> None:
        write_file(self._directory / request.id, msgspec.json.encode(request))

    def remove_request(self, request: StageRequest) -> None:
        (self._directory / request.id).unlink(missing_ok=True)

    def remove_expired_requests(self) -> None:
        for path in self._directory.iterdir():
            with contextlib.suppress(FileNotFoundError):
                if path.stat().st_mtime < time.time() - RETENTION_TIME:
                    path.unlink()
