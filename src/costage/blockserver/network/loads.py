"""One connection's use of the disk: its loads, and its reads that find their bytes absent from memory."""

import asyncio
import functools
import itertools
import time
from collections.abc import Callable

from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.operations import Callback, DiskOperation
from costage.blockserver.disk.piece import PieceFile
from costage.blockserver.disk.scans import PieceLoad, PieceScan, find_reading_scan
from costage.blockserver.network.reply import BlockSegment, ReadReply
from costage.model.errors import ProtocolError
from costage.protocol.auth.capabilities import Claims
from costage.protocol.block.frames import BlockMissingError, PieceKey, ServerBusyError

MAX_LOAD_COUNT = 256
MAX_SCAN_COUNT = 256
MAX_SCAN_BLOCK_COUNT = 1024
MAX_OPERATION_COUNT = 1 << 14
_RELEASE_DELAY, _DELEGATION_TIMEOUT = 0.05, 3.0
"""A client and its decoding server read the same blocks at once. The first must not release them for reuse."""


class Loader:
    def __init__(self, disk: Disk, send_result: Callable[[int, PieceKey, Exception | None], None]) -> None:
        """`send_result` receives the request id, the piece and the error of each finished load."""
        self.account = disk.background_account
        self.loads: dict[int, tuple[PieceKey, PieceLoad]] = {}
        """The unanswered loads, by request id."""
        self._is_delegated = False
        self._disk = disk
        self._send_result = send_result
        self._scans: dict[PieceKey, list[PieceScan]] = {}
        self._operations: dict[ReadReply, DiskOperation] = {}

    def set_claims(self, claims: Claims) -> None:
        self.account, self._is_delegated = self._disk.scheduler.get_account(claims), claims.is_delegated
        for scan in itertools.chain(*self._scans.values()):
            scan.account = self.account

    def add_load(self, request_id: int, key: PieceKey, numbers: list[int], deadline: float, duration: float) -> None:
        if request_id in self.loads:
            raise ProtocolError(f"request id {request_id} is already pending")
        block_count = sum(len(scan.pending) for scan in self._scans.get(key, ()))
        if len(self.loads) >= MAX_LOAD_COUNT or block_count >= MAX_SCAN_BLOCK_COUNT:
            raise ServerBusyError(f"{len(self.loads)} loads, and {block_count} blocks of piece {key}, are pending")
        load = PieceLoad(functools.partial(self._finish_load, request_id))
        self.loads[request_id] = key, load
        self._queue_load(key, list(dict.fromkeys(numbers)), deadline, duration, load, None)

    def cancel_load(self, request_id: int) -> None:
        if request_id in self.loads:
            key, load = self.loads.pop(request_id)
            load.callback = None
            for scan in self._scans.get(key, ()):
                self._disk.runs.cancel_load(scan, load)

    def fetch_segments(self, reply: ReadReply, segments: list[BlockSegment], callback: Callback) -> None:
        """Call `callback` once `reply`, which lacks `segments`, may continue."""
        disk, now, scans = self._disk, time.monotonic(), self._list_scans(reply.key)

        def wait_for_block(piece: PieceFile, number: int) -> bool:
            scan = find_reading_scan(max(now, reply.deadline), scans, number)
            return disk.runs.wait_for_block(now, scan, piece, number, reply.deadline, callback)

        def finish_read(error: Exception | None) -> None:
            reply.is_cached = True
            callback(error)

        if error := self._find_queue_error():
            callback(error)
        elif reply.piece is None:
            disk.open_piece(self.account, reply.deadline, reply.key, callback)
        elif any(wait_for_block(reply.piece, each[0]) for each in segments):
            disk.schedule_dispatch()
        else:
            ranges = [each[1:] for each in segments]
            self._operations[reply] = disk.cache_segments(
                self.account, reply.deadline, reply.piece, ranges, finish_read
            )

    def remove_read(self, reply: ReadReply) -> None:
        """`reply` was sent, cancelled or has failed."""
        if operation := self._operations.pop(reply, None):
            self._disk.scheduler.remove_operation(operation)
        if not reply.is_finished:
            return
        now, arguments = time.monotonic(), (reply.key, reply.list_block_numbers(), reply.deadline, not reply.extents)
        if self._is_delegated:
            self.account.delegated_at = now
        if now < self.account.delegated_at + _DELEGATION_TIMEOUT:
            asyncio.get_running_loop().call_later(_RELEASE_DELAY, self._record_read, *arguments)
        else:
            self._record_read(*arguments)

    def _record_read(self, key: PieceKey, numbers: list[int], deadline: float, is_whole: bool) -> None:
        if scans := self._list_scans(key):
            now, runs = time.monotonic(), self._disk.runs
            for number in numbers:
                scan = find_reading_scan(max(now, deadline), scans, number)
                if scan and runs.record_read(now, scan, number, is_whole=is_whole):
                    self._disk.schedule_dispatch()

    def remove_finished_scans(self) -> None:
        """A scan keeps its piece open, also after the piece's deletion."""
        self._remove_scans(lambda scan: not (scan.held or scan.pending))

    def close(self) -> None:
        while self.loads:
            self.loads.popitem()[1][1].callback = None
        self._remove_scans(lambda _: True)

    def _list_scans(self, key: PieceKey) -> list[PieceScan]:
        return self._disk.runs.list_scans(self.account, key) if self._is_delegated else self._scans.get(key, [])

    def _remove_scans(self, predicate: Callable[[PieceScan], bool]) -> None:
        for scan in (removed := list(filter(predicate, itertools.chain(*self._scans.values())))):
            (scans := self._scans[scan.piece.key]).remove(scan)
            if not scans:
                del self._scans[scan.piece.key]
        # This answers loads, and a failed send closes the loader.
        for scan in removed:
            self._disk.runs.remove_scan(scan)

    def _choose_scan(self, piece: PieceFile, first_number: int, deadline: float) -> PieceScan:
        for scan in self._scans.get(piece.key, ()):
            if scan.piece is piece and scan.is_continued_by(first_number, deadline):
                return scan
        if sum(map(len, self._scans.values())) >= MAX_SCAN_COUNT:
            oldest = min(itertools.chain(*self._scans.values()), key=lambda scan: scan.expiry_time)
            self._remove_scans(lambda scan: scan is oldest or not (scan.held or scan.pending))
        self._scans.setdefault(piece.key, []).append(scan := PieceScan(self.account, piece))
        return scan

    def _queue_load(
        self,
        key: PieceKey,
        numbers: list[int],
        deadline: float,
        duration: float,
        load: PieceLoad,
        error: Exception | None,
    ) -> None:
        disk, piece = self._disk, self._disk.store.get_open_piece(key)
        if load.callback is None:
            return None
        if error := error or self._find_queue_error():
            return load.finish(error)
        if piece is None:
            retry = functools.partial(self._queue_load, key, numbers, deadline, duration, load)
            return disk.open_piece(self.account, deadline, key, retry)
        if absent_numbers := [number for number in numbers if number not in piece.blocks]:
            return load.finish(BlockMissingError(f"block {absent_numbers[0]} of piece {key} is not stored"))
        # Flash has no seeks to save, so it reads only the pages that are asked for.
        if disk.scheduler.meter.is_flash or all(piece.is_cached(*piece.blocks[number]) for number in numbers):
            return load.finish(None)
        is_first_load = piece.key not in self._scans
        scan = self._choose_scan(piece, numbers[0], deadline)
        disk.runs.add_load(time.monotonic(), scan, numbers, deadline, duration, load)
        if is_first_load and self.account.job_id is not None:
            disk.runs.replace_unread_scans(scan, numbers[0])
        return disk.schedule_dispatch()

    def _find_queue_error(self) -> ServerBusyError | None:
        is_full = self._disk.scheduler.count_operations(self.account) >= MAX_OPERATION_COUNT
        return ServerBusyError(f"{MAX_OPERATION_COUNT} disk operations are already queued") if is_full else None

    def _finish_load(self, request_id: int, error: Exception | None) -> None:
        self._send_result(request_id, self.loads.pop(request_id)[0], error)
