"""The stage requests of one mover to a tape system that orders its own reads, such as CTA or dCache.

Such a system mounts a cartridge when enough of it is requested, or when a request is old enough. So the mover requests
all of its files at once, and downloads each when it reaches the system's disk buffer.
"""

import contextlib
import functools
import itertools
import logging
import random
import re
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Annotated, Protocol

import msgspec

from costage.model.config import Duration, Size
from costage.model.durable import write_file
from costage.tape.drive import DriveFailedError, FileUnavailableError, TapeFile
from costage.tape.paths import PathOptions

MAX_REQUEST_FILE_COUNT = 200
WITHDRAWAL_DELAY = 600.0
"""A file stays requested for this long after its order went away, because another mover may have received the order."""
_MAX_RETRY_DELAY = 600.0
_MAX_FAILED_POLL_COUNT = 10
_REQUESTS_FILE_NAME = "stage-requests.json"

_logger = logging.getLogger(__name__)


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

    def cancel_files(self, request_id: str, paths: list[str]) -> list[StagedFile] | None:
        """Return the files' states after the cancellation. Those that have come online keep their pins."""

    def delete_request(self, request_id: str) -> None: ...


@dataclass
class RequestedFile:
    request_id: str
    path: str
    """In the catalog."""
    size: int
    result: StagedFile | None = None
    """Set once the file is online or has failed."""
    unordered_since: float | None = None
    download_count: int = 0
    is_stale: bool = False
    """It must be requested again."""
    is_cancelled: bool = False
    """Nobody needs it. A further poll decides, since the release of a file that is online could repeat its read."""
    is_finished: bool = False


@dataclass(eq=False)
class _Fault:
    """The consecutive failures of one operation: a poll, a release, or the submission of some paths."""

    message: str = ""
    count: int = 0
    started_at: float = 0.0
    failed_at: float = 0.0
    is_isolated: bool = False
    """Another operation succeeded between two of the failures, so they are no outage."""


@dataclass
class _Request:
    request_id: str
    submitted_at: float
    polled_at: float
    files: dict[str, RequestedFile] = field(default_factory=dict)
    may_have_evictions: bool = False
    poll_fault: _Fault = field(default_factory=_Fault)
    release_fault: _Fault = field(default_factory=_Fault)


_Operation = tuple[_Fault, Callable[[], None]]


class StageQueue:
    def __init__(self, service: StageService, options: LibraryOptions) -> None:
        self._service, self._options = service, options
        self._requests: list[_Request] = []
        self._latest: dict[str, RequestedFile] = {}
        """By remote path, the entry of the latest request for each unfinished file."""
        self._submission_faults: dict[str, _Fault] = {}
        """By remote path. The paths of one batch share a fault."""
        self._succeeded_at = 0.0
        self._requests_path: Path | None = None
        self._saved_ids: list[str] = []

    def load_requests(self, directory: Path) -> None:
        """Adopt the requests of the previous process, so that they are cancelled or released.

        The list may be out of date, so each needed file is requested again unless it is online.
        """
        self._requests_path, now = directory / _REQUESTS_FILE_NAME, time.monotonic()
        try:
            requests = msgspec.json.decode(self._requests_path.read_bytes(), type=dict[str, dict[str, str]])
        except FileNotFoundError:
            return
        except (OSError, msgspec.DecodeError, ValueError) as error:
            _logger.warning("cannot read %s, so earlier stage requests must expire: %s", self._requests_path, error)
            return
        for request_id, paths in requests.items():
            self._requests.append(request := _Request(request_id, now, now))
            for remote_path, path in paths.items():
                if older_entry := self._latest.get(remote_path):
                    older_entry.is_finished = True
                entry = RequestedFile(request_id, path, 0, is_stale=True)
                request.files[remote_path] = self._latest[remote_path] = entry

    def _save_requests(self) -> None:
        if self._requests_path and (request_ids := [each.request_id for each in self._requests]) != self._saved_ids:
            requests = {
                each.request_id: {key: file.path for key, file in each.files.items()} for each in self._requests
            }
            with contextlib.suppress(OSError):  # A full disk must not stop the recalls, and the pins expire.
                write_file(self._requests_path, msgspec.json.encode(requests))
                self._saved_ids = request_ids

    def update_requests(self, files: Sequence[TapeFile], recall_window: float) -> set[str]:
        """Request `files` in order, up to `buffer_size`, and return the paths of those that are online or failed.

        The result also has the cancelled files that are online, which the caller must read.
        """
        now = time.monotonic()
        ordered_files = {self._options.translate_path(file.path): file for file in files}
        self._expire_entries(now, ordered_files, recall_window)
        try:
            # Operations that have failed go last, so that none can keep the others from running.
            self._run_operations(self._list_polls(now), is_retry=False)
            self._release_finished_files(now)
            self._run_operations(self._list_submissions(ordered_files), is_retry=False)
            self._run_operations([*self._list_polls(now), *self._list_submissions(ordered_files)], is_retry=True)
        except DriveFailedError:
            for entry in self._latest.values():
                entry.unordered_since = None  # The mover returns its orders in an outage, which must cancel nothing.
            # A mover gets no orders while it is out of service, and only new requests can show a fault to be isolated.
            if files:
                raise
        finally:
            self._save_requests()
        ready_paths = {file.path for path, file in ordered_files.items() if self._is_ready(path)}
        return ready_paths | {
            entry.path for path, entry in self._latest.items() if entry.is_cancelled and self._has_result(path)
        }

    def get_staged_entry(self, file: TapeFile) -> RequestedFile:
        if not self._has_result(path := self._options.translate_path(file.path)):
            fault = self._submission_faults.get(path)
            raise FileUnavailableError(fault.message if fault else "the file must be staged again")
        return self._latest[path]

    def cancel_files(self, files: Iterable[TapeFile]) -> None:
        for file in files:
            if entry := self._latest.get(self._options.translate_path(file.path)):
                entry.is_cancelled, entry.unordered_since = True, None

    def record_eviction(self, entry: RequestedFile) -> None:
        """A full buffer evicts many files. One poll finds them all, so that they share their next mount."""
        entry.is_stale = True
        for request in self._requests:
            request.may_have_evictions = True

    def _has_result(self, path: str) -> bool:
        entry = self._latest.get(path)
        return bool(entry and entry.result and not entry.is_stale and not entry.is_finished)

    def _is_ready(self, path: str) -> bool:
        """A path that the service refuses by itself is read too, which defers it with the service's message."""
        fault = self._submission_faults.get(path)
        return self._has_result(path) or bool(fault and fault.is_isolated and fault.count > 1)

    def _expire_entries(self, now: float, ordered_files: dict[str, TapeFile], recall_window: float) -> None:
        options = self._options
        self._submission_faults = {
            path: fault
            for path, fault in self._submission_faults.items()
            if now < fault.failed_at + 2 * _MAX_RETRY_DELAY
        }
        sizes = {path: entry.size for path, entry in self._latest.items() if not entry.is_finished}
        excess_size = (
            sum((sizes | {path: each.size for path, each in ordered_files.items()}).values()) - options.buffer_size
        )
        for path, entry in self._latest.items():
            entry.unordered_since = None if path in ordered_files else entry.unordered_since or now
            if entry.unordered_since is None:
                entry.is_cancelled = False
            elif (age := now - entry.unordered_since) >= WITHDRAWAL_DELAY and not entry.is_finished:
                entry.is_cancelled = True
                # The library has read the file, so it stays pinned for the recall window, unless its space is needed.
                if entry.result and (age >= recall_window or excess_size > 0):
                    entry.is_finished, excess_size = True, excess_size - entry.size
            has_failed = entry.result is not None and not entry.result.is_online
            entry.is_finished |= entry.is_cancelled and (has_failed or (entry.is_stale and not entry.result))
        for request in self._requests:
            fault = request.poll_fault
            is_broken = fault.is_isolated and now - fault.started_at > _MAX_FAILED_POLL_COUNT * options.poll_interval
            if is_broken or (fault.count > 1 and now > request.submitted_at + options.stage_timeout):
                for entry in request.files.values():
                    entry.is_stale |= not entry.result

    def _run_operations(self, operations: list[_Operation], *, is_retry: bool) -> None:
        """Run the retries, or else the first attempts, up to the first failure. Raise unless it is isolated."""
        selected = [(fault, run) for fault, run in operations if bool(fault.count) == is_retry]
        for fault, run in sorted(selected, key=lambda operation: operation[0].failed_at):
            max_delay = _MAX_RETRY_DELAY if fault.is_isolated else self._options.poll_interval
            if time.monotonic() < fault.failed_at + min((fault.failed_at - fault.started_at) / 5, max_delay):
                continue
            try:
                run()
            except DriveFailedError as error:
                fault.is_isolated |= is_retry and self._succeeded_at > fault.failed_at
                fault.message, fault.count, fault.failed_at = str(error), fault.count + 1, time.monotonic()
                fault.started_at = fault.started_at or fault.failed_at
                if not fault.is_isolated:
                    raise
                _logger.warning("the tape system refuses one request, and accepts others: %s", error)
                return
            self._succeeded_at = time.monotonic()

    def _list_submissions(self, ordered_files: dict[str, TapeFile]) -> list[_Operation]:
        paths = [path for path, entry in self._latest.items() if entry.is_stale and path in ordered_files]
        used_size = sum(entry.size for entry in self._latest.values())
        for path in itertools.filterfalse(self._latest.__contains__, ordered_files):
            if used_size and used_size + ordered_files[path].size > self._options.buffer_size:
                break
            # Refused paths must not use up the buffer.
            used_size += 0 if self._is_ready(path) else ordered_files[path].size
            paths.append(path)
        batches: dict[_Fault, dict[str, TapeFile]] = {}
        new_fault = _Fault()
        for path in paths:
            if len(batches.get(new_fault, ())) == MAX_REQUEST_FILE_COUNT:
                new_fault = _Fault()
            batches.setdefault(self._submission_faults.get(path, new_fault), {})[path] = ordered_files[path]
        return [(fault, functools.partial(self._submit_batch, fault, files)) for fault, files in batches.items()]

    def _submit_batch(self, fault: _Fault, files: dict[str, TapeFile]) -> None:
        paths, now = list(files), time.monotonic()
        if fault.count > 1 and not fault.is_isolated and self._succeeded_at < fault.failed_at:
            # One path shows whether the service is down, or refuses another path of the batch.
            paths = [random.choice(paths)]
        try:
            request = _Request(self._service.submit_request(paths), now, now)
        except DriveFailedError:
            self._submission_faults |= dict.fromkeys(paths, fault)
            if fault.is_isolated and len(paths) > 1:
                for half in (paths[: len(paths) // 2], paths[len(paths) // 2 :]):
                    self._submission_faults |= dict.fromkeys(
                        half, replace(fault, count=1, started_at=now, failed_at=now)
                    )
            raise
        self._requests.append(request)
        for path in paths:
            self._submission_faults.pop(path, None)
            if stale_entry := self._latest.get(path):
                stale_entry.is_finished = True
            request.files[path] = self._latest[path] = RequestedFile(
                request.request_id, files[path].path, files[path].size
            )

    def _list_polls(self, now: float) -> list[_Operation]:
        def is_due(request: _Request) -> bool:
            entries = [entry for entry in request.files.values() if not entry.is_finished]
            pending = [entry for entry in entries if not entry.result]
            # Files that are already on disk finish at once, and others after minutes to hours.
            interval = min(self._options.poll_interval, (now - request.submitted_at) / 5)
            is_needed = bool(entries if request.may_have_evictions else pending)
            return (is_needed and now >= request.polled_at + interval) or any(each.is_cancelled for each in pending)

        return [
            (each.poll_fault, functools.partial(self._poll_request, each)) for each in filter(is_due, self._requests)
        ]

    def _poll_request(self, request: _Request) -> None:
        entries = {path: entry for path, entry in request.files.items() if not entry.is_finished}
        files, now = self._service.poll_request(request.request_id, list(entries)), time.monotonic()
        request.polled_at, request.may_have_evictions, request.poll_fault = now, False, _Fault()
        results = {re.sub("/+", "/", file.path): file for file in files or () if file.is_online or file.failure}
        is_expired = files is None or now > request.submitted_at + self._options.stage_timeout
        for path, entry in entries.items():
            is_online = path in results and results[path].is_online
            # A request whose polls had failed may still deliver.
            entry.is_stale &= bool(entry.result) or not is_online
            entry.is_stale |= path not in results and (is_expired or entry.result is not None)
            entry.is_finished |= entry.is_cancelled and not is_online
            entry.result = results.get(path, entry.result)

    def _release_finished_files(self, now: float) -> None:
        self._latest = {path: entry for path, entry in self._latest.items() if not entry.is_finished}
        operations: list[_Operation] = []
        for request in self._requests:
            # A service may cancel or release by path, which would also hit a later request for the file.
            paths = [
                path
                for path, entry in request.files.items()
                if entry.is_finished and (path not in self._latest or self._latest[path].is_stale)
            ]
            if paths or not request.files:
                operations.append((request.release_fault, functools.partial(self._release_files, request, paths, now)))
        try:
            self._run_operations(operations, is_retry=False)
            self._run_operations(operations, is_retry=True)
        except DriveFailedError as error:
            _logger.warning("cannot release staged files: %s", error)
        self._requests = [request for request in self._requests if not self._is_abandoned(now, request)]

    def _is_abandoned(self, now: float, request: _Request) -> bool:
        fault = request.release_fault
        is_overdue = fault.is_isolated and now > fault.started_at + self._options.stage_timeout
        return is_overdue and all(entry.is_finished for entry in request.files.values())

    def _release_files(self, request: _Request, paths: list[str], update_time: float) -> None:
        results = {path: request.files[path].result for path in paths}

        def list_pending_paths() -> list[str]:
            return [path for path, result in results.items() if result is None]

        def record_online_files(files: list[StagedFile] | None) -> None:
            for file in files or ():
                if file.is_online and (path := re.sub("/+", "/", file.path)) in results and not results[path]:
                    entry = request.files[path]
                    entry.result = results[path] = file
                    if entry.is_cancelled and path not in self._latest:
                        # The library has read it since the poll that decided its cancellation.
                        entry.is_finished = entry.is_stale = False
                        self._latest[path] = entry
                        del results[path]

        has_cancellation = any(request.files[path].is_cancelled for path in list_pending_paths())
        if has_cancellation and request.polled_at < update_time and not request.poll_fault.is_isolated:
            record_online_files(self._service.poll_request(request.request_id, list_pending_paths()))
        if pending_paths := list_pending_paths():
            record_online_files(self._service.cancel_files(request.request_id, pending_paths))
        if online_paths := [path for path, result in results.items() if result and result.is_online]:
            self._service.release_files(request.request_id, online_paths)
        for path in results:
            del request.files[path]
        if not request.files:
            self._service.delete_request(request.request_id)
            self._requests.remove(request)
        request.release_fault = _Fault()
