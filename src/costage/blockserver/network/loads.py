"""One connection's use of the disk: its loads, and its reads that find their bytes absent from memory."""

import functools
import time
from collections.abc import Callable

from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.operations import Callback, DiskOperation
from costage.blockserver.disk.runs import Load, Scan
from costage.blockserver.network.reply import BlockSegment, ReadReply
from costage.model.errors import ProtocolError
from costage.protocol.block import BlockMissingError, PieceKey, ServerBusyError
from costage.protocol.capabilities import Claims

MAX_LOAD_COUNT = 256
MAX_SCAN_COUNT = 256
MAX_SCAN_BLOCK_COUNT = 1024
MAX_OPERATION_COUNT = 1 << 14


class Loader:
    def __init__(self, disk: Disk, send_result: Callable[[int, PieceKey, Exception | None], None]) -> None:
        """`send_result` receives the request id, the piece and the error of each finished load."""
        self.account = disk.background_account
        self.loads: dict[int, tuple[PieceKey, Load]] = {}
        """The unanswered loads, by request id."""
        self._disk = disk
        self._send_result = send_result
        self._scans: dict[PieceKey, Scan] = {}
        self._operations: dict[ReadReply, DiskOperation] = {}

    def set_claims(self, claims: Claims) -> None:
        self.account = self._disk.scheduler.get_account(claims)
        for scan in self._scans.values():
            scan.account = self.account

    def add_load(self, request_id: int, key: PieceKey, numbers: list[int], deadline: float, duration: float) -> None:
        if request_id in self.loads:
            raise ProtocolError(f"request id {request_id} is already pending")
        block_count = len(self._scans[key].pending) if key in self._scans else 0
        if len(self.loads) >= MAX_LOAD_COUNT or block_count >= MAX_SCAN_BLOCK_COUNT:
            raise ServerBusyError(f"{len(self.loads)} loads, and {block_count} blocks of piece {key}, are pending")
        load = Load(functools.partial(self._finish_load, request_id))
        self.loads[request_id] = key, load
        self._queue_load(key, list(dict.fromkeys(numbers)), deadline, duration, load, None)

    def cancel_load(self, request_id: int) -> None:
        if request_id in self.loads:
            key, load = self.loads.pop(request_id)
            load.callback = None
            if key in self._scans:
                self._disk.runs.cancel_load(self._scans[key], load)

    def fetch_segments(self, reply: ReadReply, segments: list[BlockSegment], callback: Callback) -> None:
        """Call `callback` once `reply`, which lacks `segments`, may continue."""
        disk = self._disk
        wait_for_block = functools.partial(disk.runs.wait_for_block, time.monotonic(), self._scans.get(reply.key))

        def finish_read(error: Exception | None) -> None:
            reply.is_cached = True
            callback(error)

        if error := self._find_queue_error():
            callback(error)
        elif reply.piece is None:
            disk.open_piece(self.account, reply.deadline, reply.key, callback)
        elif any(wait_for_block(reply.piece, each[0], reply.deadline, callback) for each in segments):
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
        scan, runs = self._scans.get(reply.key) if reply.is_finished else None, self._disk.runs
        if scan and runs.record_read(time.monotonic(), scan, reply.last_block_number, is_whole=not reply.extents):
            self._disk.schedule_dispatch()

    def remove_finished_scans(self) -> None:
        """A scan keeps its piece open, also after the piece's deletion."""
        for key in [key for key, scan in self._scans.items() if not (scan.held or scan.pending)]:
            self._disk.runs.remove_scan(self._scans.pop(key))

    def close(self) -> None:
        while self.loads:
            self.loads.popitem()[1][1].callback = None
        while self._scans:
            self._disk.runs.remove_scan(self._scans.popitem()[1])

    def _queue_load(
        self, key: PieceKey, numbers: list[int], deadline: float, duration: float, load: Load, error: Exception | None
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
        if key in self._scans and self._scans[key].piece is not piece:
            disk.runs.remove_scan(self._scans.pop(key))
        scan = self._scans[key] = self._scans.pop(key) if key in self._scans else Scan(self.account, piece)
        if len(self._scans) > MAX_SCAN_COUNT:
            disk.runs.remove_scan(self._scans.pop(next(iter(self._scans))))
        disk.runs.add_load(time.monotonic(), scan, numbers, deadline, duration, load)
        return disk.schedule_dispatch()

    def _find_queue_error(self) -> ServerBusyError | None:
        is_full = self._disk.scheduler.count_operations(self.account) >= MAX_OPERATION_COUNT
        return ServerBusyError(f"{MAX_OPERATION_COUNT} disk operations are already queued") if is_full else None

    def _finish_load(self, request_id: int, error: Exception | None) -> None:
        self._send_result(request_id, self.loads.pop(request_id)[0], error)
