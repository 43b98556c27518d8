"""The stage requests of one mover to a tape system that orders its own reads, such as CTA or dCache.

Such a system mounts a cartridge when enough of it is requested, or when a request is old enough. So the mover requests
all of its files at once, and downloads each when it reaches the system's disk buffer.
"""

import itertools
import re
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Annotated, Protocol

import msgspec

from costage.model.config import Duration, Size
from costage.tape.drive import FileUnavailableError, TapeFile
from costage.tape.paths import PathOptions

MAX_REQUEST_FILE_COUNT = 200
WITHDRAWAL_DELAY = 600.0
"""A file stays requested for this long after its order went away, because another mover may have received the order."""


class LibraryOptions(PathOptions, frozen=True, kw_only=True):
    queue_depth: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 10_000
    buffer_size: Size = 10 * 10**12
    """The limit of requested, unreleased bytes. One stream of 400 MB/s downloads the default in 7 hours."""
    poll_interval: Duration = 30.0
    stage_timeout: Duration = 6 * 3600.0
    """A file that is not online after this long is requested again: it may have been evicted between two polls."""
    timeout: Duration = 60.0


class StagedFile(msgspec.Struct, rename="camel"):
    """EOS (CTA) sends `on_disk`, and dCache `state`."""

    path: str
    on_disk: bool | None = None
    state: str | None = None
    error: str | None = None

    @property
    def is_online(self) -> bool:
        return bool(self.on_disk) or self.state == "COMPLETED"

    @property
    def failure(self) -> str:
        # EOS may send an error for a file that is on disk.
        has_failed = self.state in ("FAILED", "CANCELLED", "CANCELED") if self.state else not self.on_disk
        return (self.error or self.state or "") if has_failed else ""


class StageService(Protocol):
    """Every method raises `DriveFailedError` during an outage."""

    def submit_request(self, paths: list[str]) -> str: ...

    def poll_request(self, request_id: str, paths: list[str]) -> list[StagedFile] | None:
        """Return None if the service no longer has the request."""

    def release_files(self, request_id: str, paths: list[str]) -> None: ...

    def cancel_files(self, request_id: str, paths: list[str]) -> None:
        """Also release those that have come online since the latest poll."""

    def delete_request(self, request_id: str) -> None: ...


@dataclass
class RequestedFile:
    request_id: str
    size: int
    result: StagedFile | None = None
    """Set once the file is online or has failed."""
    unordered_since: float | None = None
    download_count: int = 0
    is_stale: bool = False
    """It must be requested again. It is released only afterwards, so that a file that is on disk stays there."""
    is_finished: bool = False


@dataclass
class _Request:
    request_id: str
    submitted_at: float
    polled_at: float
    files: dict[str, RequestedFile] = field(default_factory=dict)
    may_have_evictions: bool = False


class StageQueue:
    def __init__(self, service: StageService, options: LibraryOptions) -> None:
        self._service, self._options = service, options
        self._requests: list[_Request] = []
        self._latest: dict[str, RequestedFile] = {}
        """By remote path, the entry of the latest request for each unreleased file."""

    def update_requests(self, files: Sequence[TapeFile]) -> set[str]:
        """Request `files` in order, up to `buffer_size`, and return the paths of those that are online or failed."""
        now = time.monotonic()
        ordered_files = {self._options.translate_path(file.path): file for file in files}
        for path, entry in self._latest.items():
            # The delay starts now, not at the latest order, so that an outage cancels no request.
            entry.unordered_since = None if path in ordered_files else entry.unordered_since or now
            entry.is_finished |= entry.unordered_since is not None and now >= entry.unordered_since + WITHDRAWAL_DELAY
        for request in list(self._requests):
            self._poll_request(now, request)
            self._release_finished_files(request)
        self._submit_requests(now, ordered_files)
        return {file.path for path, file in ordered_files.items() if self._has_result(path)}

    def get_staged_entry(self, file: TapeFile) -> RequestedFile:
        if not self._has_result(path := self._options.translate_path(file.path)):
            raise FileUnavailableError("the file must be staged again")
        return self._latest[path]

    def cancel_files(self, files: Iterable[TapeFile]) -> None:
        for file in files:
            if entry := self._latest.get(self._options.translate_path(file.path)):
                entry.is_finished = True

    def record_eviction(self, entry: RequestedFile) -> None:
        """A full buffer evicts many files. One poll finds them all, so that they share their next mount."""
        entry.is_stale = True
        for request in self._requests:
            request.may_have_evictions = True

    def _has_result(self, path: str) -> bool:
        entry = self._latest.get(path)
        return bool(entry and entry.result and not entry.is_stale and not entry.is_finished)

    def _submit_requests(self, now: float, ordered_files: dict[str, TapeFile]) -> None:
        paths = [path for path, entry in self._latest.items() if entry.is_stale and path in ordered_files]
        used_size = sum(entry.size for entry in self._latest.values())
        for path in itertools.filterfalse(self._latest.__contains__, ordered_files):
            if used_size and used_size + ordered_files[path].size > self._options.buffer_size:
                break
            used_size += ordered_files[path].size
            paths.append(path)
        for start in range(0, len(paths), MAX_REQUEST_FILE_COUNT):
            batch = paths[start : start + MAX_REQUEST_FILE_COUNT]
            self._requests.append(request := _Request(self._service.submit_request(batch), now, now))
            for path in batch:
                if stale_entry := self._latest.get(path):
                    stale_entry.is_finished = True
                request.files[path] = self._latest[path] = RequestedFile(request.request_id, ordered_files[path].size)

    def _poll_request(self, now: float, request: _Request) -> None:
        entries = {path: entry for path, entry in request.files.items() if not entry.is_finished}
        # Files that are already on disk finish at once, and others after minutes to hours.
        interval = min(self._options.poll_interval, (now - request.submitted_at) / 5)
        is_needed = any(request.may_have_evictions or not entry.result for entry in entries.values())
        if not is_needed or now < request.polled_at + interval:
            return
        files = self._service.poll_request(request.request_id, list(entries))
        request.polled_at, request.may_have_evictions = now, False
        results = {re.sub("/+", "/", file.path): file for file in files or () if file.is_online or file.failure}
        is_expired = files is None or now > request.submitted_at + self._options.stage_timeout
        for path, entry in entries.items():
            entry.is_stale |= path not in results and (is_expired or entry.result is not None)
            entry.result = results.get(path, entry.result)

    def _release_finished_files(self, request: _Request) -> None:
        results = {path: entry.result for path, entry in request.files.items() if entry.is_finished}
        if pending_paths := [path for path, result in results.items() if result is None]:
            self._service.cancel_files(request.request_id, pending_paths)
        if online_paths := [path for path, result in results.items() if result and result.is_online]:
            self._service.release_files(request.request_id, online_paths)
        for path in results:
            if request.files.pop(path) is self._latest.get(path):
                del self._latest[path]
        if not request.files:
            self._service.delete_request(request.request_id)
            self._requests.remove(request)
