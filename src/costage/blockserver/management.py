"""Answers the management requests of `costage.protocol.block.management`."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Callable

import msgspec

from costage.blockserver.copier import Copier
from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.group_commit import GroupCommitter
from costage.blockserver.disk.log_archive import ArchiveStore
from costage.blockserver.network.dispatcher import MIN_SEND_SIZE, Dispatcher
from costage.blockserver.network.scheduler import RESERVED_FACTOR
from costage.model.errors import ProtocolError, SupersededError
from costage.model.striping.geometry import BLOCK_SIZE
from costage.model.versions import OWN_RELEASE
from costage.protocol.block import management as block_admin
from costage.protocol.block.frames import MAX_MESSAGE_SIZE, DiskError, PieceKey
from costage.protocol.block.log_archive import ArchiveRequest
from costage.protocol.block.management import (
    MAX_PIECES_PER_REQUEST,
    InventoryPage,
    JobLimits,
    JobUsage,
    PieceInfo,
    ServerStatus,
)
from costage.protocol.rpc.conditions import ChangeTracker, Condition, Revision

_logger = logging.getLogger(__name__)
_Request = block_admin.ManagementRequest | block_admin.TakeReadCounts
_decoder: msgspec.msgpack.Decoder[_Request | ArchiveRequest] = msgspec.msgpack.Decoder(_Request | ArchiveRequest)


class Manager:
    def __init__(self, disk: Disk, dispatcher: Dispatcher, site_share: float, copier: Copier) -> None:
        self._disk = disk
        self._store = disk.store
        self._archive = ArchiveStore(disk.store.directory)
        self._archive_lock = asyncio.Lock()
        self._dispatcher = dispatcher
        self._site_share = site_share
        self._copier = copier
        self.committer = GroupCommitter(disk)
        self._observations = ChangeTracker(secrets.randbits(63), time.monotonic())
        self._deletion_lock = asyncio.Lock()
        self.check_is_disk_slow: Callable[[], bool] = lambda: False

    async def handle_request(self, body: memoryview) -> bytes:
        try:
            request = _decoder.decode(body)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise ProtocolError(f"malformed management request: {error}") from None
        if not isinstance(request, ArchiveRequest):
            return msgspec.msgpack.encode(await self._execute_request(request))
        async with self._archive_lock:  # On a hung disk, the requests must not occupy every thread.
            reply = await self._disk.run(self._archive.handle_request, request, len(self._store.inventory))
        return msgspec.msgpack.encode(reply)

    async def _execute_request(self, request: _Request) -> object:
        match request:
            case block_admin.GetStatus(damage_cursor, job_limits):
                if job_limits:
                    self._set_job_limits(job_limits)
                return self._get_status(damage_cursor)
            case block_admin.TakeReadCounts(recorded_id):
                return self._dispatcher.read_counts.take_batch(recorded_id)
            case block_admin.ListInventory(after_key):
                keys = await self._disk.run(self._store.inventory.list_keys, after_key, MAX_PIECES_PER_REQUEST)
                await self._record_observation(keys)
                return await self._disk.run(self._list_inventory, keys)
            case block_admin.WritePieces(pieces=small_pieces):
                return await self.committer.write_pieces(small_pieces)
            case block_admin.DescribePieces(keys):
                revision = await self._record_observation(keys)
                described = await self._disk.run(lambda: list(filter(None, map(self._store.describe_piece, keys))))
                return [msgspec.structs.replace(piece, revision=revision) for piece in described]
            case block_admin.DeletePieces(keys):
                await self._disk.run(self._store.delete_pieces, keys)
                _logger.info("deleted pieces", extra={"action": "delete_pieces", "pieces": list(map(str, keys))})
            case block_admin.DeleteBlocks(pieces, condition):
                for key, block_numbers in pieces:
                    await asyncio.shield(self._delete_blocks(key, block_numbers, condition))
            case block_admin.VerifyPiece(key):
                return await self._disk.run(self._store.verify_piece, key)
            case block_admin.CopyFile():
                return await self._copier.copy_file(request)
            case block_admin.FetchPiece():
                return await self._copier.fetch_piece(request)
            case block_admin.SetLinkRates(rates):
                self._dispatcher.scheduler.set_link_rates(rates, minimum_rate=MIN_SEND_SIZE)
        return None

    async def _record_observation(self, keys: list[PieceKey]) -> Revision:
        """Supersede every delayed deletion of blocks of `keys`, and wait for one that has started."""
        async with self._deletion_lock:
            self._observations.record_changes(now := time.monotonic(), keys)
            return self._observations.get_revision(now)

    async def _delete_blocks(self, key: PieceKey, block_numbers: list[int], condition: Condition) -> None:
        async with self._deletion_lock:
            with contextlib.suppress(SupersededError):
                self._observations.check_condition(time.monotonic(), condition, [key])
                await self._disk.run(self._store.delete_blocks, key, block_numbers)

    def _set_job_limits(self, limits: JobLimits) -> None:
        share = RESERVED_FACTOR * self._site_share
        self._disk.scheduler.set_allowances({job_id: share * count for job_id, count in limits.disk_counts.items()})
        self._dispatcher.scheduler.set_job_rates(limits.rates)

    def _get_status(self, damage_cursor: int) -> ServerStatus:
        if read_error := self._disk.get_read_error():
            raise DiskError(read_error)
        inventory, scheduler = self._store.inventory, self._dispatcher.scheduler
        meter, job_times = self._disk.scheduler.meter, self._disk.scheduler.job_times
        damaged_pieces, damage_cursor = inventory.list_damage(damage_cursor)
        return ServerStatus(
            release=OWN_RELEASE,
            disk_id=self._store.disk_id,
            inventory_id=inventory.inventory_id,
            capacity=self._store.capacity,
            used_bytes=inventory.used_bytes,
            free_bytes=self._store.free_bytes,
            piece_count=len(inventory),
            damaged_pieces=damaged_pieces,
            damage_cursor=damage_cursor,
            write_error=self._store.write_error,
            sent_bytes=dict(scheduler.sent_bytes),
            unreserved_sent_bytes=dict(scheduler.unreserved_sent_bytes),
            throttled_sites=scheduler.list_throttled_sites(asyncio.get_running_loop().time()),
            backlog_seconds=self._dispatcher.measure_blocked_times(),
            received_bytes=self._store.received_bytes,
            received_site_bytes=dict(self._dispatcher.received_bytes),
            service_rate=self._dispatcher.get_service_rate(),
            disk_rate=meter.run_rate,
            run_memory=self._disk.runs.slot_count * BLOCK_SIZE,
            is_disk_slow=self.check_is_disk_slow(),
            busy_time=meter.busy_time,
            writing_time=self._disk.scheduler.writing_time,
            job_usage={
                job_id: JobUsage(job_times.get(job_id, 0.0), scheduler.job_sizes[job_id])
                for job_id in job_times.keys() | scheduler.job_sizes.keys()
            },
        )

    def _list_inventory(self, keys: list[PieceKey]) -> InventoryPage:
        inventory = self._store.inventory
        pieces: list[PieceInfo] = []
        next_key = keys[-1] if len(keys) == MAX_PIECES_PER_REQUEST else None
        encoded_size = 0
        for piece in filter(None, map(self._store.describe_piece, keys)):
            pieces.append(piece)
            encoded_size += len(msgspec.msgpack.encode(piece))
            if encoded_size > MAX_MESSAGE_SIZE // 16:
                next_key = piece.key
                break
        return InventoryPage(inventory.inventory_id, pieces, next_key)
