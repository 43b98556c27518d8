"""A tape backend for systems with the WLCG Tape REST API, such as CTA and dCache.

Such a system schedules its own drives, and needs a deep queue for that. So the mover requests all of its files at once,
and downloads each when it reaches the system's disk buffer.
"""

import re
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus

from costage.model.config import TapeConfig
from costage.tape.drive import (
    FILE_FAULT_PATTERN,
    FileUnavailableError,
    TapeDrive,
    TapeFile,
    TapeReadError,
    parse_options,
)
from costage.tape.rest_client import DownloadRefusedError, RestOptions, StagedFile, TapeRestClient

MAX_REQUEST_FILE_COUNT = 200
MAX_DOWNLOAD_COUNT = 3
"""A file is staged again after this many interrupted downloads, or after one that the door refuses."""
WITHDRAWAL_DELAY = 600.0
"""A file stays requested for this long after its order went away, because another mover may have received the order."""


@dataclass
class _Request:
    request_id: str
    submitted_at: float
    order_times: dict[str, float]
    """By path, when each file that has not been read was last ordered."""
    polled_at: float
    results: dict[str, StagedFile] = field(default_factory=dict)
    """The files that are online or have failed, and are not yet released."""
    download_counts: Counter[str] = field(default_factory=Counter)
    stale_paths: set[str] = field(default_factory=set)
    """The files to request again. They are released only afterwards, so that one that is on disk stays there."""


class RestDrive(TapeDrive):
    def __init__(self, config: TapeConfig, name: str) -> None:
        super().__init__(config, name)
        self._options = parse_options(config, RestOptions)
        self.queue_depth, self.retry_delay = self._options.queue_depth, self._options.retry_delay
        self._client = TapeRestClient(self._options)
        self._requests: list[_Request] = []
        self._control_path = ""
        """The latest downloaded file. A service that calls it missing too has lost its namespace, not one file."""

    def _get_remote_path(self, file: TapeFile) -> str:
        return self._options.translate_path(file.path)

    def check_health(self) -> None:
        self._client.check_service()

    def prefetch_files(self, files: Sequence[TapeFile]) -> set[str]:
        now = time.monotonic()
        ordered_files = {self._get_remote_path(file): file for file in files}
        for request in list(self._requests):
            request.order_times = {
                path: now if path in ordered_files else order_time
                for path, order_time in request.order_times.items()
                if path in ordered_files or now < order_time + WITHDRAWAL_DELAY
            }
            self._poll_request(now, request)
            self._release_files(request)
        requested_paths = {
            path for request in self._requests for path in request.order_times.keys() - request.stale_paths
        }
        new_paths = [path for path in ordered_files if path not in requested_paths]
        for start in range(0, len(new_paths), MAX_REQUEST_FILE_COUNT):
            paths = new_paths[start : start + MAX_REQUEST_FILE_COUNT]
            request_id = self._client.submit_request(paths)
            for request in self._requests:
                for path in request.stale_paths.intersection(paths):
                    request.order_times.pop(path, None)
            self._requests.append(_Request(request_id, now, dict.fromkeys(paths, now), now))
        finished_paths = {path for request in self._requests for path in request.results.keys() - request.stale_paths}
        return {file.path for path, file in ordered_files.items() if path in finished_paths}

    def _poll_request(self, now: float, request: _Request) -> None:
        pending_paths = request.order_times.keys() - request.results.keys()
        # Files that are already on disk finish at once, and others after minutes to hours.
        interval = min(self._options.poll_interval, (now - request.submitted_at) / 5)
        if not pending_paths or now < request.polled_at + interval:
            return
        files, request.polled_at = self._client.poll_request(request.request_id), now
        if files is None:
            request.order_times, request.results = {}, {}
        for file in files or ():
            if (path := re.sub("/+", "/", file.path)) in pending_paths and (file.is_online or file.failure):
                request.results[path] = file
        if now > request.submitted_at + self._options.stage_timeout:
            request.stale_paths |= pending_paths - request.results.keys()

    def _release_files(self, request: _Request) -> None:
        paths = sorted(request.results.keys() - request.order_times.keys())
        if online_paths := [path for path in paths if request.results[path].is_online]:
            self._client.release_files(request.request_id, online_paths)
        for path in paths:
            del request.results[path]
        if not request.order_times:
            self._client.delete_request(request.request_id)
            self._requests.remove(request)

    def read_file(self, file: TapeFile, offset: int, write: Callable[[bytes], None]) -> None:
        path = self._get_remote_path(file)
        request = next((each for each in self._requests if path in each.results and path in each.order_times), None)
        if request is None:
            raise FileUnavailableError("the file must be staged again")
        if failure := request.results[path].failure:
            del request.order_times[path]
            error_type = TapeReadError if self._is_file_at_fault(path, failure) else FileUnavailableError
            raise error_type(f"{self._options.url} could not stage {path}: {failure}")
        try:
            for chunk in self._client.iterate_chunks(path, offset):
                write(chunk)
        except TapeReadError:
            del request.order_times[path]
            raise
        except FileUnavailableError as error:
            status = error.status if isinstance(error, DownloadRefusedError) else HTTPStatus.SERVICE_UNAVAILABLE
            request.download_counts[path] += 1
            if status != HTTPStatus.SERVICE_UNAVAILABLE or request.download_counts[path] >= MAX_DOWNLOAD_COUNT:
                request.stale_paths.add(path)
            if status == HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE:
                raise TapeReadError(f"expected {file.size} bytes, but {error}") from None
            raise
        del request.order_times[path]
        self._control_path = path

    def _is_file_at_fault(self, path: str, failure: str) -> bool:
        """Services report their own faults as errors of each file, so a file's error needs confirmation."""
        if not FILE_FAULT_PATTERN.search(failure):
            return False
        if "not accessible" in failure:
            # EOS has one message for a missing file and for an expired token. Its door distinguishes them.
            try:
                next(self._client.iterate_chunks(path, 0), None)
                return False
            except DownloadRefusedError as error:
                if error.status != HTTPStatus.NOT_FOUND:
                    return False
        has_control = self._control_path not in ("", path)
        return not (has_control and FILE_FAULT_PATTERN.search(self._client.fetch_lookup_error(self._control_path)))
