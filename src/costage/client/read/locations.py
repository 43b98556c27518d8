"""The cache of file locations. Its threads make the lookups, so that no read or I/O callback waits for an agent."""

import asyncio
import contextlib
import functools
import logging
import math
import os
import threading
import time
from collections import OrderedDict
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from costage.client.interrupts import Event, start_daemon_thread
from costage.client.reservation_monitor import ReservationMonitor
from costage.client.session import Session
from costage.client.worker_share import get_worker_thread_count, is_share_path
from costage.model.errors import CostageError, IntegrityError, PathNotFoundError, UnavailableError, VersionConflictError
from costage.model.paths import is_output_path
from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT, Layout
from costage.model.units import format_duration
from costage.protocol.api.tape_api import ARCHIVE_LOOKUP_LIFETIME
from costage.protocol.api.user_api import LocatedFile, LocateFiles, Locations, OutputLease, PartialResult
from costage.transfer.read.reader import BlockReader
from costage.transfer.read.sources import SourceFile, SourceReplica

LOOKUP_BATCH_SIZE = 256
_MAX_CACHED_FILE_COUNT = 4096
_MAX_LOCATION_AGE = 60.0
_MAX_PROVISIONAL_LOCATION_AGE = 5.0
_MAX_CACHED_LAYOUT_COUNT = 128
_LOOKUP_TIMEOUT = 10.0
_MIN_REFRESH_DELAY = 0.1
_MAX_REFRESH_DELAY = 2.0
_BLOCKED_TIME = 1.0
"""A file counts as blocked for this long after one of its parts had no route."""

_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class RemoteFile:
    """One version of a path. Its content id and size never change once it is located."""

    path: str
    source: SourceFile = field(init=False)
    is_located: bool = False
    has_answer: Event = field(default_factory=Event)
    """Set once the file is located, or has an `error`. An open clears it to confirm an old lookup."""
    lease: OutputLease | None = None
    is_complete: bool = True
    partial_result: PartialResult | None = None
    is_reserved: bool = True
    """Whether waits for the file count against the job's reservation."""
    error: CostageError | None = None
    """From the last lookup. Reads continue on the previous location for as long as it works."""
    wait_reason: str = ""
    estimated_wait: float | None = None
    has_announced_wait: bool = False
    is_queued: bool = False
    requires_current_state: bool = False
    """Set if reads were blocked at the last lookup, since an agent without etcd would repeat a stale answer forever."""
    lookup_deadline: float = -math.inf
    """When the last caller that waits for the first lookup times out."""
    reservation_version: int = -1
    expires_at: float = math.inf
    looked_up_at: float = -math.inf
    confirmed_at: float = -math.inf
    """The send time of the latest lookup that returned this version."""
    refresh_delay: float = _MIN_REFRESH_DELAY

    def is_confirmed(self, opened_at: float) -> bool:
        """The catalog may have replaced the file. For an input of the job, that would have ended the job."""
        return self.is_reserved or opened_at <= self.confirmed_at + ARCHIVE_LOOKUP_LIFETIME

    def describe_wait(self) -> str:
        if not self.wait_reason:
            return self.path
        estimate = "" if self.estimated_wait is None else f" (about {format_duration(self.estimated_wait)})"
        return f"{self.path} is not available yet: {self.wait_reason}{estimate}"

    def announce_wait(self) -> None:
        """Say once on standard error what the file waits for."""
        if self.wait_reason and not self.has_announced_wait:
            self.has_announced_wait = True
            _logger.warning("costage: %s", self.describe_wait())


class Locator:
    """Thread-safe. Each lookup also renews the capability of `reader`."""

    def __init__(
        self, session: Session, monitor: ReservationMonitor, loop: asyncio.AbstractEventLoop, reader: BlockReader
    ) -> None:
        self._session = session
        self._monitor = monitor
        self._loop = loop
        self._reader = reader
        self._lock = threading.Lock()
        self._cache: OrderedDict[str, RemoteFile] = OrderedDict()
        self._unopened_files: OrderedDict[str, RemoteFile] = OrderedDict()
        """Located ahead of their opens, with room for each worker's batches, so that no worker evicts another's."""
        self._max_unopened_count = max(_MAX_CACHED_FILE_COUNT, 2 * LOOKUP_BATCH_SIZE * get_worker_thread_count())
        self._queues: dict[Hashable, list[RemoteFile]] = {}
        """Each has a thread. Separate queues keep a lookup that waits for etcd or the broker from delaying others."""
        self._layouts: dict[int, tuple[int, Layout]] = {}
        """By id, with the digest. Replaced and never changed, so that a lookup keeps the layouts that it names."""
        if locations := _read_launch_locations(session):
            self._cache_layouts(locations)
            self._loop.call_soon_threadsafe(self._update_reader, locations)
            files = [self._get_file(located.path, is_opened=False) for located in locations.files]
            for file, located in zip(files, locations.files, strict=True):
                file.reservation_version = monitor.version
                _finish_lookup(file, self._update_file(file, located, locations))
            if first_file := next((file for file in files if is_share_path(file.path)), None):
                self.open_connections(first_file)

    def open_connections(self, file: RemoteFile) -> None:
        """A sparse reader's first reads, and a failover, would wait for one handshake after another."""
        if file.is_reserved or self._is_large_remote_file(file):
            self._loop.call_soon_threadsafe(self._connect_first_row, file.source)

    def _is_large_remote_file(self, file: RemoteFile) -> bool:
        replicas = file.source.replicas if file.source.size > MAX_DATA_COUNT * BLOCK_SIZE else ()
        return any(replica.layout.site != self._session.site for replica in replicas[:1])

    def get_cached_file(self, path: str) -> RemoteFile | None:
        file = self._cache.get(path) or self._unopened_files.get(path)
        return file if file is not None and file.is_located else None

    def start_lookup(self, paths: Sequence[str], deadline: float, lease: OutputLease | None = None) -> RemoteFile:
        """Start locating those of `paths` that are not cached, and return the first path's file.

        `lease` selects the version of a single output that the parent of this process has open.
        """
        with self._lock:
            files = [self._get_file(path, is_opened=path == paths[0]) for path in dict.fromkeys(paths)]
            files[0].lease = lease
            files[0].lookup_deadline = max(files[0].lookup_deadline, deadline)
            for file in files:
                if not file.is_located:
                    self._enqueue_file(file, queue_key=files[0])
        return files[0]

    def wait_for_answer(self, file: RemoteFile, opened_at: float, timeout: float) -> bool:
        """Return whether `file` has an error, or a lookup that is recent enough for an open at `opened_at`."""
        if file.is_reserved and not file.has_answer.wait(timeout):  # Also a file that is not located yet.
            return False
        if not (file.error or file.is_confirmed(opened_at)):
            with self._lock:
                file.has_answer.clear()
                self._enqueue_file(file, queue_key="confirmations")
            file.has_answer.wait(timeout)
        return bool(file.error) or file.is_confirmed(opened_at)

    def check_freshness(self, file: RemoteFile) -> None:
        if file.reservation_version != self._monitor.version or time.monotonic() >= file.expires_at:
            self.request_refresh(file)

    def request_refresh(self, file: RemoteFile) -> None:
        if not file.is_queued and time.monotonic() >= file.looked_up_at + file.refresh_delay:
            with self._lock:
                queue_key = is_output_path(file.path), file.lease is None, file.requires_current_state
                self._enqueue_file(file, queue_key)

    def _get_file(self, path: str, *, is_opened: bool) -> RemoteFile:
        if is_output_path(path):
            # An output can be replaced at any time, so each open looks it up.
            return RemoteFile(path)
        cache = self._cache if is_opened or path in self._cache else self._unopened_files
        file = self._cache.pop(path, None) or self._unopened_files.pop(path, None)
        if file is None or file.error is not None:
            file = RemoteFile(path)
        cache[path] = file
        if len(cache) > (_MAX_CACHED_FILE_COUNT if cache is self._cache else self._max_unopened_count):
            cache.popitem(last=False)
        return file

    def _enqueue_file(self, file: RemoteFile, queue_key: Hashable) -> None:
        if file.is_queued:
            return
        if queue_key not in self._queues:
            # In this order, an interrupt leaves a thread without a queue, and never the reverse.
            start_daemon_thread(self._run_lookups, queue_key)
        files = self._queues.setdefault(queue_key, [])
        file.is_queued = True
        files.append(file)

    def _run_lookups(self, queue_key: Hashable) -> None:
        while True:
            with self._lock:
                if not (files := self._queues.get(queue_key, [])[:LOOKUP_BATCH_SIZE]):
                    self._queues.pop(queue_key, None)
                    return
                del self._queues[queue_key][:LOOKUP_BATCH_SIZE]
            self._locate_files(files)
            with self._lock:
                for file in files:
                    file.is_queued = False
                    if not (file.is_located or file.has_answer.is_set()) and time.monotonic() < file.lookup_deadline:
                        self._enqueue_file(file, queue_key=file)

    def _locate_files(self, files: list[RemoteFile]) -> None:
        version = self._monitor.version
        paths, is_strict = [file.path for file in files], files[0].requires_current_state
        known_layouts, is_readable = self._layouts, files[0].is_located and files[0].source.replicas
        request = LocateFiles(
            paths,
            self._session.site,
            should_stage=True,
            requires_current_state=is_strict,
            known_layout_digests=frozenset(digest for digest, _ in known_layouts.values()),
            leases=tuple(file.lease for file in files if file.lease),
            open_timeout=None if is_readable else max(files[0].lookup_deadline - time.monotonic(), 0) / 2,
        )
        # The first attempt ends before the caller's timeout, so that the timeout's message can name the cause.
        remaining_times = [file.lookup_deadline - time.monotonic() for file in files if file.looked_up_at == -math.inf]
        timeout = min([_LOOKUP_TIMEOUT, *(0.9 * remaining for remaining in remaining_times if remaining > 0)])
        sent_at = time.monotonic()
        try:
            locations = self._session.call(request, timeout=timeout)
        except UnavailableError as error:
            for file in files:
                file.wait_reason, file.estimated_wait, file.looked_up_at = str(error), None, time.monotonic()
                file.requires_current_state = False
        except CostageError as error:
            if len(files) == 1:
                is_removed = files[0].is_located and isinstance(error, PathNotFoundError)
                _finish_lookup(files[0], _build_replacement_error(files[0]) if is_removed else error)
            else:
                self._locate_files(files[: len(files) // 2])
                self._locate_files(files[len(files) // 2 :])
        else:
            self._cache_layouts(locations)
            for layout_id, (_, layout) in known_layouts.items():
                locations.cluster_map.layouts.setdefault(layout_id, layout)
            self._loop.call_soon_threadsafe(self._update_reader, locations)
            for file, located in zip(files, locations.files, strict=True):
                file.reservation_version = version
                file.error = self._update_file(file, located, locations)
                if file.source.content_id == located.location.content_id:
                    file.confirmed_at = sent_at
                _finish_lookup(file, file.error)
            self.open_connections(files[0])

    def _cache_layouts(self, locations: Locations) -> None:
        layouts = locations.cluster_map.layouts
        retained = self._layouts if len(self._layouts) < _MAX_CACHED_LAYOUT_COUNT else {}
        self._layouts = retained | {key: (digest, layouts[key]) for key, digest in locations.layout_digests.items()}

    def _update_reader(self, locations: Locations) -> None:
        reader, servers = self._reader, locations.cluster_map.servers
        reader.pool.set_capability(locations.capability)
        for site, (rate, worker_count) in locations.link_shares.items():
            reader.set_start_rate(site, rate * min(get_worker_thread_count() / worker_count, 1.0))
        for server in servers.values():
            is_new = server.name not in reader.planner.routes.servers
            health = reader.planner.routes.get_health(server)
            health.configured_rate = server.rate
            observed_rate = locations.observed_rates.get(server.name, server.rate if is_new else health.rate)
            health.rate = observed_rate or server.rate
            if is_new and not (server.is_reachable and observed_rate):
                health.error = UnavailableError(f"block server {server.name} at {server.address} is unreachable")

    def _connect_first_row(self, source: SourceFile) -> None:
        if source.replicas:
            for name in source.servers.keys() & source.replicas[0].layout.get_row(source.content_id, 0):
                self._reader.pool.get_connection(source.servers[name])

    def _update_file(self, file: RemoteFile, located: LocatedFile, locations: Locations) -> CostageError | None:
        location, servers, layouts = located.location, locations.cluster_map.servers, locations.cluster_map.layouts
        replicas = [SourceReplica(replica.generation, layouts[replica.layout_id]) for replica in location.replicas]
        source = SourceFile(location.content_id, location.size, location.grant, replicas, servers)
        if not file.is_located:
            source.request_refresh = functools.partial(self.request_refresh, file)
            file.source, file.lease, file.is_located = source, located.lease or file.lease, True
        elif source.content_id != file.source.content_id:
            return _build_replacement_error(file)
        else:
            self._loop.call_soon_threadsafe(self._reader.relocate_file, file.source, source)
        lifetime = locations.capability.expires_at - time.time()
        max_age = _MAX_PROVISIONAL_LOCATION_AGE if located.is_provisional else _MAX_LOCATION_AGE
        file.expires_at = time.monotonic() + min(lifetime / 2, max_age)
        file.is_complete, file.is_reserved = located.is_complete, located.is_reserved
        file.partial_result = located.partial_result
        file.requires_current_state = time.monotonic() - file.source.blocked_at < _BLOCKED_TIME
        file.wait_reason, file.estimated_wait = located.wait_reason, located.estimated_wait
        return IntegrityError(located.failure) if located.failure else None


def _read_launch_locations(session: Session) -> Locations | None:
    """Return the locations that the agent wrote at the launch of this process's job, unless they are stale."""
    if "COSTAGE_LOCATION_FILE" not in os.environ or os.environ.get("COSTAGE_JOB_ID") != str(session.job_id):
        return None
    path = Path(os.environ["COSTAGE_LOCATION_FILE"])
    with contextlib.suppress(OSError):
        if time.time() - path.stat().st_mtime <= _MAX_LOCATION_AGE:
            return msgspec.msgpack.decode(path.read_bytes(), type=Locations)
    return None


def _finish_lookup(file: RemoteFile, error: CostageError | None) -> None:
    file.error = error
    file.looked_up_at = time.monotonic()
    file.refresh_delay = min(1.1 * file.refresh_delay, _MAX_REFRESH_DELAY)
    file.has_answer.set()


def _build_replacement_error(file: RemoteFile) -> VersionConflictError:
    return VersionConflictError(f"{file.path} was removed or replaced while it was open")
