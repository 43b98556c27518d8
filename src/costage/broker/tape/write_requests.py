"""Accepts requests to move outputs to tape, and publishes their files in the catalog. See docs/tape.md."""

import math
from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace

from costage.broker.context import BrokerContext, Handlers
from costage.broker.names.outputs import OutputNames
from costage.broker.tape.write_table import WriteTable
from costage.model.errors import (
    ConflictError,
    PathExistsError,
    PathNotFoundError,
    QuotaExceededError,
    UsageError,
)
from costage.model.identity import Identity
from costage.model.paths import OUTPUT_ROOT, SNAPSHOT_ROOT, is_output_path, is_within, list_ancestors, normalize_path
from costage.model.placement import derive_request_key
from costage.model.records import Output, ReplicaState
from costage.model.segments import ArchiveFile, CatalogSegment, Segment, SegmentKind
from costage.model.tape_writes import TapeRequest, TapeRequestState, TapeWrite
from costage.protocol.api.tape_api import (
    ArchiveOutputs,
    ArchiveStatus,
    CancelArchiving,
    GetArchiveStatus,
    ListArchiveRequests,
)
from costage.scheduler.tape.queue import TapeQueue

MAX_REQUEST_FILE_COUNT = 10_000
"""One delta publishes all files of a request."""
MAX_USER_FILE_COUNT = 2 * MAX_REQUEST_FILE_COUNT
MAX_USER_REQUEST_COUNT = 1000
"""Of unfinished requests, and of finished ones that are remembered."""
REQUEST_RETENTION = 30 * 86400.0
IMPORT_PAUSE = 30.0
"""A publication would make a catalog import fail, so none follows a step of one for this long."""
_EXPIRY_INTERVAL = 60.0
_RELEASE_BATCH_SIZE = 100


class Publication(NamedTuple):
    request: TapeRequest
    segment: Segment
    outputs: list[Output]


def _derive_request_id(source: str, destination: str) -> int:
    return derive_request_key(b"archive", normalize_path(source), normalize_path(destination))


class WriteRequests:
    def __init__(self, context: BrokerContext, table: WriteTable, names: OutputNames, tape: TapeQueue) -> None:
        self._context, self._table, self._names, self._tape = context, table, names, tape
        self._requests = context.state.tape_requests
        self.import_time = -math.inf
        """When an unfinished catalog import last staged a segment."""
        self._attempt_times: dict[TapeRequest, float] = {}
        self._next_expiry_time = 0.0
        self.handlers: Handlers = {
            ArchiveOutputs: self._archive_outputs,
            CancelArchiving: self._cancel_request,
            GetArchiveStatus: lambda now, identity, query: self._build_status(now, self._get_request(identity, query)),
            ListArchiveRequests: self._list_requests,
        }

    def _archive_outputs(self, now: float, identity: Identity, message: ArchiveOutputs) -> ArchiveStatus:
        context, source, destination = self._context, *map(normalize_path, (message.source, message.destination))
        if not is_output_path(source) or source == OUTPUT_ROOT or is_within(source, SNAPSHOT_ROOT):
            raise UsageError(f"invalid source {source!r}: expected an output, or a directory of outputs")
        if is_output_path(destination) or destination == "/":
            raise UsageError(f"invalid destination {destination!r}: expected a path outside {OUTPUT_ROOT}")
        identity.require_read(source)
        identity.require_write(source, modify=True)
        identity.require_archive(destination, context.config.archive_root)
        earlier = self._requests.get(request_id := _derive_request_id(source, destination))
        if earlier and not earlier.state.is_final:
            return self._build_status(now, earlier)
        if not (context.namespace.get_output(source) or context.namespace.is_directory(source)):
            if earlier and earlier.state is TapeRequestState.COMPLETED:
                return self._build_status(now, earlier)
            raise PathNotFoundError(f"{source}: no such file or directory")
        files = context.namespace.resolve_dataset([source], identity, allow_incomplete=message.allow_incomplete)
        total_size, state = sum(file.size for file in files), TapeRequestState.CHECKING
        request = TapeRequest(request_id, identity.user, source, destination, state, now, len(files), total_size)
        self._check_limits(request)
        writes = [TapeWrite(normalize_path(destination + each.path[len(source) :]), request_id, each) for each in files]
        self._check_sources(writes)
        self._check_overlap(destination)
        writes = list(map(self._resume_write, writes))
        if conflict := self._find_conflict(writes):
            raise PathExistsError(conflict)
        self._remove_request(request_id)
        context.apply(request)
        for write in writes:
            context.apply(write)
        return self._build_status(now, request)

    def _check_limits(self, request: TapeRequest) -> None:
        others = [other for other in self._table.active_requests.values() if other.user == request.user]
        file_count = request.file_count + sum(other.file_count for other in others)
        for count, limit, subject in (
            (request.file_count, MAX_REQUEST_FILE_COUNT, "files in one request"),
            (file_count, MAX_USER_FILE_COUNT, f"files in the unfinished requests of {request.user}"),
            (len(others) + 1, MAX_USER_REQUEST_COUNT, f"unfinished requests of {request.user}"),
        ):
            if count > limit:
                raise QuotaExceededError(f"cannot archive {request.source}: {count} {subject} exceed {limit}")

    def _check_sources(self, writes: list[TapeWrite]) -> None:
        outputs = self._context.namespace.find_outputs([write.source.file_id for write in writes])
        self._names.require_unarchived(outputs)
        for output in outputs:
            if not output.is_complete:
                raise ConflictError(f"cannot archive {output.path}: its writer has not closed it")

    def _check_overlap(self, destination: str) -> None:
        for other in self._table.active_requests.values():
            if is_within(destination, other.destination) or is_within(other.destination, destination):
                raise ConflictError(f"{destination}: an unfinished request of {other.user} has {other.destination}")

    def _resume_write(self, write: TapeWrite) -> TapeWrite:
        """The same version may be on tape already. Adler-32 is too weak to tell that for any other file there."""
        earlier = self._context.state.tape_writes.get(write.path)
        is_same = earlier and earlier.source.content_id == write.source.content_id
        return TapeWrite(write.path, write.request_id, write.source, earlier.movers) if earlier and is_same else write

    def _find_conflict(self, writes: list[TapeWrite]) -> str:
        """An import of the tape system's dump may have registered a file that a mover has just written."""
        self._context.namespace.require_segments(SegmentKind.FILES)
        catalog, writes_by_path = self._context.namespace.catalog, {write.path: write for write in writes}
        for path in catalog.find_directories(writes_by_path):
            return f"{path}: the archive has a directory of this name"
        for file in catalog.find_files([*writes_by_path, *list_ancestors(writes_by_path)]):
            write = writes_by_path.get(file.path)
            source = write.source if write and write.movers else None
            if not source or (file.size, file.checksum) != (source.size, source.checksum):
                return f"{file.path}: the archive has a file of this name"
        return ""

    def _get_request(self, identity: Identity, query: CancelArchiving | GetArchiveStatus) -> TapeRequest:
        identity.require_stat(normalize_path(query.source))
        if request := self._requests.get(_derive_request_id(query.source, query.destination)):
            return request
        raise PathNotFoundError(f"there is no request to archive {query.source} as {query.destination}")

    def _cancel_request(self, now: float, identity: Identity, message: CancelArchiving) -> ArchiveStatus:
        request = self._get_request(identity, message)
        identity.require_write(request.source, modify=True)
        if not request.state.is_final:
            self._table.end_request(now, request.request_id, TapeRequestState.CANCELLED, f"by {identity.user}")
        return self._build_status(now, self._requests[request.request_id])

    def _list_requests(self, now: float, identity: Identity, query: ListArchiveRequests) -> list[ArchiveStatus]:
        return [
            self._build_status(now, request)
            for request in sorted(self._requests.values(), key=lambda request: request.requested_at)
            if identity.is_privileged or (request.user == identity.user and identity.can_stat(request.source))
        ]

    def _build_status(self, now: float, request: TapeRequest) -> ArchiveStatus:
        reason = request.reason or self._table.wait_reasons.get(request.request_id, "")
        sizes = [write.source.size for write in self._table.list_writes(request.request_id) if write.tape_position]
        totals = request.file_count, request.total_size
        if request.state in (TapeRequestState.CHECKING, TapeRequestState.WRITING):
            drives, paths = self._tape.get_drives(now), self._table.written_paths
            uploads = (
                f"{name} writes {paths[name]}" for name in drives if is_within(paths.get(name, ""), request.destination)
            )
            reason = next(uploads, reason or "it waits for a drive")
            reason = reason if drives else "no drive is in service: see `costage admin recalls`"
        return ArchiveStatus(
            *(request.source, request.destination, request.user, request.state, reason, *totals),
            *(totals if request.state is TapeRequestState.COMPLETED else (len(sizes), sum(sizes))),
            *(request.requested_at, request.ended_at),
        )

    def select_publication(self, now: float) -> Publication | None:
        """The caller saves the segment at two sites, and then calls `publish_files`."""
        requests = (each for each in self._table.active_requests.values() if each.state is TapeRequestState.PUBLISHING)
        self._attempt_times = {request: self._attempt_times.get(request, 0.0) for request in requests}
        if not self._attempt_times:
            return None
        # An attempt searches the inputs of all jobs, so the requests that wait for one take turns.
        request = min(self._attempt_times, key=self._attempt_times.__getitem__)
        self._attempt_times[request] = now
        return self._prepare_publication(now, request)

    def _prepare_publication(self, now: float, request: TapeRequest) -> Publication | None:
        table, writes, outputs = self._table, self._table.list_writes(request.request_id), []
        if now < self.import_time + IMPORT_PAUSE:
            table.wait_reasons[request.request_id] = "it waits for the end of a catalog import"
            return None
        found = self._context.namespace.find_outputs([write.source.file_id for write in writes])
        outputs_by_key = {(output.path, output.content_id): output for output in found}
        for write in writes:
            output = outputs_by_key.get((write.source.path, write.source.content_id)) or table.confirm_source(
                now, write
            )
            if not output:
                return None
            outputs.append(output)
        if conflict := self._find_conflict(writes):
            table.end_request(now, request.request_id, TapeRequestState.FAILED, conflict)
            return None
        try:
            self._names.require_no_reader(outputs)
        except ConflictError as error:
            table.wait_reasons[request.request_id] = f"the outputs keep their names while {error}"
            return None
        imported_paths = {file.path for file in self._context.namespace.catalog.find_files(w.path for w in writes)}
        writes = [write for write in writes if write.path not in imported_paths]
        segment = Segment(
            tuple(ArchiveFile(w.path, w.source.size, w.source.checksum, *w.tape_position or ()) for w in writes),
            tuple(write.source.content_id for write in writes),
            file_ids=tuple(write.source.file_id for write in writes),
        )
        return Publication(request, segment, outputs)

    def publish_files(self, now: float, publication: Publication, segment_id: str) -> None:
        """The files keep their ids, so their replicas become cached copies without moving a byte."""
        request, segment, outputs = publication
        context, state = self._context, self._context.state
        is_current = self._requests.get(request.request_id) == request
        if not is_current or self._prepare_publication(now, request) != publication:
            return
        self._names.remove_archived_names(now, request.user, outputs)
        for file_id in sorted({output.file_id for output in outputs}.difference(segment.file_ids)):
            context.delete_replicas(file_id)
        if segment.files:
            index = state.next_segment_index
            context.apply(CatalogSegment(segment_id, state.next_file_id, len(segment.files), index, created_at=now))
        self._table.end_request(now, request.request_id, TapeRequestState.COMPLETED)

    def _remove_write(self, write: TapeWrite) -> None:
        """The replicas of a published file become evictable."""
        context = self._context
        if self._requests[write.request_id].state is TapeRequestState.COMPLETED:
            for replica in context.state.files.list_replicas(write.source.file_id):
                if replica.is_durable and replica.state is not ReplicaState.DELETING:
                    context.apply(replace(replica, is_durable=False))
        context.remove_record(TapeWrite, write.path)

    def _remove_request(self, request_id: int) -> None:
        for write in self._table.list_writes(request_id):
            self._remove_write(write)
        if request_id in self._requests:
            self._context.remove_record(TapeRequest, request_id)

    def handle_tick(self, now: float) -> None:
        for write in self._table.list_published_writes(_RELEASE_BATCH_SIZE):
            self._remove_write(write)
        if now >= self._next_expiry_time:
            self._next_expiry_time = now + _EXPIRY_INTERVAL
            self._forget_requests(now)

    def _forget_requests(self, now: float) -> None:
        """Remove the finished ones that are old, or beyond their user's limits."""
        request_counts, file_counts = Counter[str](), Counter[str]()
        finished = [(each.ended_at, each.request_id, each.user) for each in self._requests.values() if each.ended_at]
        for ended_at, request_id, user in sorted(finished, reverse=True):
            request_counts[user] += 1
            file_counts[user] += (file_count := len(self._table.list_writes(request_id)))
            has_excess = request_counts[user] > MAX_USER_REQUEST_COUNT or file_counts[user] > MAX_USER_FILE_COUNT
            if now - ended_at > REQUEST_RETENTION or has_excess:
                file_counts[user] -= file_count
                self._remove_request(request_id)
