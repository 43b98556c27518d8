"""Orders movers to check and write the files of `costage archive`, and judges what they find.

Orders are not committed. A mover uploads under a name of its own, and renames without replacing, so two movers that
have the same file only waste time.
"""

import contextlib
import heapq
import itertools
import math
from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.broker.tape.write_table import WriteTable
from costage.model.errors import UnavailableError
from costage.model.records import Replica, ReplicaLocation
from costage.model.tape_writes import TapeRequest, TapeRequestState, TapeWrite
from costage.protocol.api.mover_api import MoverOrders, MoverReport, WriteOrder, WriteResult
from costage.scheduler.tape.queue import TapeQueue

MAX_CORRUPT_COUNT = 3
MAX_ORDER_COUNT = 100
_ORDERED_TIME = 3.0
"""Besides its present file, a mover has orders for this many seconds of writing."""
_REQUEST_TURN_TIME = 300.0
"""A mover stays with one request for this long, which keeps a dataset together on tape. Then users take turns."""
_MIN_RETRY_DELAY, _MAX_RETRY_DELAY = 0.5, 600.0


@dataclass
class _Progress:
    request: TapeRequest
    queue: list[tuple[float, str]]
    """A heap of the time of each file's next order, and its path."""
    remaining_count: int
    retry_counts: Counter[str] = field(default_factory=Counter)
    buffered_paths: set[str] = field(default_factory=set)
    """The tape system has these on its disks, and has yet to write them."""


class _Assignment(NamedTuple):
    progress: _Progress
    path: str
    upload_size: int | None
    """None if the mover may only look at the file."""


class WriteDispatcher:
    def __init__(self, context: BrokerContext, table: WriteTable, tape: TapeQueue) -> None:
        self._context, self._table, self._tape = context, table, tape
        self._writes = context.state.tape_writes
        self._progress: dict[int, _Progress] = {}
        self._assignments: dict[str, dict[int, _Assignment]] = {}
        """By mover and order id."""
        self._order_ids = itertools.count(int(context.started_at * 10**6))
        self._turns: dict[str, tuple[int, float]] = {}
        """By mover, the id of the request that it writes, and since when."""
        self._turn_times: dict[str, float] = {}
        """By user."""

    def add_orders(self, now: float, report: MoverReport, reply: MoverOrders) -> MoverOrders:
        self._table.written_paths[report.mover] = "" if report.drive_error else report.written_path
        if not (self._table.active_requests or self._progress):
            return reply
        self._update_progress()
        assignments, drives = self._assignments.setdefault(report.mover, {}), self._tape.get_drives(now)
        for result in report.write_results:
            if (assignment := assignments.pop(result.order_id, None)) and self._is_current(assignment.progress):
                self._record_result(now, assignment, result)
        for mover, others in self._assignments.items():
            for order_id, (progress, path, _) in list(others.items()):
                if mover not in drives or not self._is_current(progress):
                    del others[order_id]
                    heapq.heappush(progress.queue, (0.0, path))
        # A new leader first hears which files the movers are writing.
        if self._may_write(now, report.mover) and now - self._context.started_at >= SILENCE_TIMEOUT:
            with contextlib.suppress(UnavailableError):  # Recalls must not wait for the catalog's outputs.
                self._assign_files(now, report.mover)
        site = next((mover.site for mover in self._context.config.movers if mover.name == report.mover), None)
        orders = [self._build_order(key, each, site) for key, each in assignments.items() if self._is_current(each[0])]
        layout_ids = {source.layout_id for order in orders for source in order.sources or ()}
        cluster_map = self._context.state.build_cluster_map(sorted(layout_ids.union(reply.cluster_map.layouts)))
        return replace(reply, write_orders=orders, cluster_map=cluster_map)

    def _is_current(self, progress: _Progress) -> bool:
        return self._table.active_requests.get(progress.request.request_id) is progress.request

    def _update_progress(self) -> None:
        self._progress = {key: progress for key, progress in self._progress.items() if self._is_current(progress)}
        for request_id, request in self._table.active_requests.items():
            if request_id not in self._progress and request.state is not TapeRequestState.PUBLISHING:
                queue = [(0.0, write.path) for write in self._table.list_writes(request_id) if not write.tape_position]
                self._progress[request_id] = _Progress(request, queue, len(queue))

    def _may_write(self, now: float, mover: str) -> bool:
        """At most half of the drives write, and one without recalls is preferred."""
        drives = self._tape.get_drives(now).keys()
        writers = {name for name in drives if self._assignments.get(name)}
        if mover not in drives or (len(writers - {mover}) >= math.ceil(len(drives) / 2)):
            return False
        readers = {name for queue in self._tape.list_queues() for name in queue.list_readers()}
        return mover not in readers or mover in writers or not drives - readers - writers

    def _choose_request(self, now: float, mover: str) -> _Progress | None:
        due = {
            key: progress
            for key, progress in self._progress.items()
            if progress.queue and progress.queue[0][0] <= now and self._is_current(progress)
        }
        request_id, started_at = self._turns.get(mover, (0, -math.inf))
        if due and not (request_id in due and now < started_at + _REQUEST_TURN_TIME):
            requests = (progress.request for progress in due.values())
            request = min(requests, key=lambda each: (self._turn_times.get(each.user, 0.0), each.requested_at))
            request_id = request.request_id
            self._turns[mover], self._turn_times[request.user] = (request_id, now), now
        return due.get(request_id)

    def _assign_files(self, now: float, mover: str) -> None:
        assignments, max_size = self._assignments[mover], _ORDERED_TIME * self._context.config.tape.drive_rate
        others = self._tape.get_drives(now).keys() - {mover}
        busy_paths = set(map(self._table.written_paths.get, others))
        while len(assignments) < MAX_ORDER_COUNT and (progress := self._choose_request(now, mover)):
            if sum(each.upload_size or 0 for each in itertools.islice(assignments.values(), 1, None)) > max_size:
                return
            write = self._writes[progress.queue[0][1]]
            if not self._table.confirm_source(now, write):
                continue
            heapq.heappop(progress.queue)
            if write.path in busy_paths:
                heapq.heappush(progress.queue, (now + SILENCE_TIMEOUT, write.path))
                continue
            is_upload = progress.request.state is TapeRequestState.WRITING and write.path not in progress.buffered_paths
            if is_upload and mover not in write.movers:
                self._context.apply(replace(write, movers=(*write.movers, mover)))
            assignment = _Assignment(progress, write.path, write.source.size if is_upload else None)
            assignments[next(self._order_ids)] = assignment

    def _list_sources(self, write: TapeWrite) -> list[Replica]:
        """Damaged replicas may add up to the file, but their repair does that without occupying a drive."""
        replicas = [each for each in self._context.state.files.list_replicas(write.source.file_id) if each.is_readable]
        sealed = (replica for replica in replicas if not replica.is_damaged)
        return replicas if any(map(self._context.servers.is_replica_reachable, sealed)) else []

    def _build_order(self, order_id: int, assignment: _Assignment, site: str | None) -> WriteOrder:
        write, sources = self._writes[assignment.path], None
        if assignment.upload_size is not None and (replicas := self._list_sources(write)):
            replicas.sort(key=lambda each: (each.is_damaged, self._context.config.get_distance(site, each.site)))
            sources = tuple(ReplicaLocation(each.site, each.generation, each.layout_id) for each in replicas)
        return WriteOrder(order_id, replace(write.source, path=write.path), sources, write.movers)

    def _record_result(self, now: float, assignment: _Assignment, result: WriteResult) -> None:
        progress, write, stored = assignment.progress, self._writes[assignment.path], result.stored
        is_checking = progress.request.state is TapeRequestState.CHECKING
        is_equal = stored and (stored.size, stored.checksum) == (write.source.size, write.source.checksum)
        if result.is_corrupt:
            self._context.apply(write := replace(write, corrupt_count=write.corrupt_count + 1))
        if result.is_refused or write.corrupt_count >= MAX_CORRUPT_COUNT:
            count = f", in each of {MAX_CORRUPT_COUNT} attempts" * result.is_corrupt
            self._fail_request(now, write, f"{result.error}{count}")
        elif result.error:
            self._defer_file(now, progress, write.path, f"{write.path} will be tried again: {result.error}")
        elif stored and (not is_equal or (is_checking and not write.movers)):
            self._fail_request(
                now,
                write,
                f"the tape system already has a file of this name, with {stored.size} bytes and {stored.checksum}; "
                f"{write.source.path} has {write.source.size} bytes and {write.source.checksum}",
            )
        elif is_checking:
            self._finish_file(progress, write.path, TapeRequestState.WRITING)
        elif stored is None:
            progress.buffered_paths.discard(write.path)
            cause = "the tape system has lost its upload"
            cause = cause if self._list_sources(write) else f"no whole copy of {write.source.path} is reachable"
            self._defer_file(now, progress, write.path, f"{write.path} will be tried again: {cause}")
        elif stored.is_on_tape or not stored.size:  # Tape systems keep empty files in their namespace only.
            self._context.apply(replace(write, tape_position=(stored.cartridge, stored.position)))
            self._finish_file(progress, write.path, TapeRequestState.PUBLISHING)
        else:
            progress.buffered_paths.add(write.path)
            self._defer_file(now, progress, write.path, f"the tape system has not yet written {write.path} to tape")

    def _fail_request(self, now: float, write: TapeWrite, cause: str) -> None:
        self._table.end_request(now, write.request_id, TapeRequestState.FAILED, f"cannot write {write.path}: {cause}")

    def _defer_file(self, now: float, progress: _Progress, path: str, reason: str) -> None:
        delay = min(_MIN_RETRY_DELAY * 1.5 ** min(progress.retry_counts[path], 20), _MAX_RETRY_DELAY)
        progress.retry_counts[path] += 1
        heapq.heappush(progress.queue, (now + delay, path))
        self._table.wait_reasons[progress.request.request_id] = reason

    def _finish_file(self, progress: _Progress, path: str, next_state: TapeRequestState) -> None:
        progress.remaining_count -= 1
        progress.retry_counts.pop(path, None)
        if not progress.retry_counts:
            self._table.wait_reasons.pop(progress.request.request_id, None)
        if not progress.remaining_count:
            self._context.apply(replace(progress.request, state=next_state))
            self._update_progress()
