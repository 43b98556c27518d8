"""What an agent requests for readers without a reservation, beyond the recalls of the files that they open."""

import asyncio
import contextlib
import math
import posixpath
import time
from collections import OrderedDict
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, NamedTuple

from costage.model.config import ClusterConfig
from costage.model.errors import CostageError
from costage.model.identity import Identity
from costage.model.records import FileInfo
from costage.protocol.api.stage_api import StageFiles, StagingEstimate
from costage.protocol.api.user_api import MAX_LOCATE_PATH_COUNT, ListDirectory
from costage.store.names.namespace import Namespace

MIN_RUN_LENGTH = 4
RECALL_FACTOR = 4
"""The most files that are recalled ahead for each opened one, which bounds the cost of a run that ends."""
_MAX_RUN_COUNT = 1000
REPETITION_TIME = 600.0
"""A second open of a remote file within this time starts a fill."""
BURST_TIME = 2.0
"""An open this soon after another waits for the fill, since many more are likely to share the link."""
_FILL_LATENCY, MAX_FILL_WAIT = 5.0, 30.0
_MAX_OPENED_FILE_COUNT = 100_000

StageCall = Callable[[StageFiles], Coroutine[Any, Any, list[StagingEstimate]]]


class _Run(NamedTuple):
    """Consecutive files of one directory that a user has opened."""

    length: int = 0
    requested_count: int = 0
    """Of the files that follow."""


class RecallPredictor:
    """A loop, a glob or `cp -r` opens files in listing order. Recalled one at a time, each could cost a mount."""

    def __init__(self, namespace: Namespace, is_cold: Callable[[int], bool]) -> None:
        self._namespace, self._is_cold = namespace, is_cold
        self._runs: OrderedDict[tuple[str, str], _Run] = OrderedDict()
        """By user and the path that would continue the run."""

    def _list_next_paths(self, path: str, count: int) -> list[str]:
        listing = self._namespace.list_directory(ListDirectory(posixpath.dirname(path), start_after=path, limit=count))
        return [entry.path for entry in listing.entries if not entry.is_directory]

    def record_open(self, identity: Identity, file: FileInfo) -> list[int]:
        """Return the ids of the further files to recall now. Only a cold file begins a run."""
        run = self._runs.pop((identity.user, file.path), None)
        if not (run or self._is_cold(file.file_id)) or not (next_paths := self._list_next_paths(file.path, 1)):
            return []
        length, requested_count = (run.length + 1, max(run.requested_count - 1, 0)) if run else (1, 0)
        window, paths = min(RECALL_FACTOR * length, MAX_LOCATE_PATH_COUNT), []
        if length >= MIN_RUN_LENGTH and requested_count <= window // 4:
            paths, requested_count = self._list_next_paths(file.path, window)[requested_count:], window
        key = identity.user, next_paths[0]
        # A reader repeats its lookup while it waits.
        self._runs[key] = max(self._runs.get(key, _Run()), _Run(length, requested_count))
        if len(self._runs) > _MAX_RUN_COUNT:
            self._runs.popitem(last=False)
        file_ids = (self._namespace.get_file(path).file_id for path in paths if identity.can_read(path))
        return list(filter(self._is_cold, file_ids))


@dataclass(slots=True)
class _RemoteOpens:
    opened_at: float = -math.inf
    requested_at: float = -math.inf
    fill_deadline: float = -math.inf
    """Until when opens may wait for the fill."""
    is_burst: bool = False


class BestEffortRequests:
    """Its requests run in the background with the reader's token. A failure only costs time."""

    def __init__(self, config: ClusterConfig, predictor: RecallPredictor, stage_files: StageCall) -> None:
        self._config, self._predictor, self._stage_files = config, predictor, stage_files
        self._opens: OrderedDict[tuple[str, int], _RemoteOpens] = OrderedDict()
        """By the reader's site and file id."""
        self._tasks: set[asyncio.Task[bool]] = set()

    def _start_request(self, request: StageFiles) -> asyncio.Task[bool]:
        """The task's result is whether the first file is on its way."""

        async def send_request() -> bool:
            with contextlib.suppress(CostageError):
                return bool((await self._stage_files(request))[0].wait_reason)
            return False

        self._tasks.add(task := asyncio.create_task(send_request()))
        task.add_done_callback(self._tasks.remove)
        return task

    def recall_next_files(self, identity: Identity, file: FileInfo, site: str | None) -> None:
        with contextlib.suppress(CostageError):
            if file_ids := self._predictor.record_open(identity, file):
                self._start_request(StageFiles(tuple(file_ids), site))

    def record_remote_open(self, file: FileInfo, site: str, source: str, on_refusal: Callable[[], None]) -> None:
        now, opens = time.monotonic(), self._opens.pop((site, file.file_id), None) or _RemoteOpens()
        self._opens[site, file.file_id] = opens
        if len(self._opens) > _MAX_OPENED_FILE_COUNT:
            self._opens.popitem(last=False)
        interval, opens.opened_at = now - opens.opened_at, now
        opens.is_burst = interval < BURST_TIME
        if interval >= REPETITION_TIME:
            opens.fill_deadline = -math.inf
        elif now > opens.requested_at + BURST_TIME:
            link = self._config.get_link(site, source)
            duration = _FILL_LATENCY + (2 * file.size / link.rate if link else 0)
            # A fill that was refused, or has missed its deadline, delays no further open.
            if opens.fill_deadline == -math.inf and duration <= MAX_FILL_WAIT:
                opens.fill_deadline = now + duration

            def handle_reply(task: asyncio.Task[bool]) -> None:
                if task.cancelled() or not task.result():
                    opens.fill_deadline = 0.0
                    on_refusal()

            opens.requested_at = now
            self._start_request(StageFiles((file.file_id,), site, should_copy=True)).add_done_callback(handle_reply)

    def get_fill_wait(self, file_id: int, site: str) -> float:
        """Return for how much longer an open should wait for the file's replica at `site`."""
        opens = self._opens.get((site, file_id))
        return max(opens.fill_deadline - time.monotonic(), 0) if opens and opens.is_burst else 0

    def record_seal(self, file_id: int, site: str) -> None:
        self._opens.pop((site, file_id), None)
