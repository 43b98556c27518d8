"""Models of the block server, with its disk, and of the replica writer."""

import contextlib
import functools
from dataclasses import dataclass, field

from msgspec.structs import replace

from costage.blockserver.disk.store import DELETION_MEMORY
from costage.model.errors import CostageError, SupersededError, UnavailableError
from costage.model.records import ServerState
from costage.model.striping.geometry import BLOCK_SIZE, get_block_extent, get_stored_size
from costage.protocol.block import management as block_admin
from costage.protocol.block.frames import BlockMissingError, DiskError, DiskFullError, PieceDeletedError, PieceKey
from costage.protocol.rpc.conditions import ChangeTracker
from tests.simulation.simulator.content import StoredBlock, build_block, is_recoverable, list_covered_blocks
from tests.simulation.simulator.kernel import Future, Process

_CAPACITY_SLACK = 1.1
_INVENTORY_PAGE_SIZE = 8
_SCRUB_INTERVAL = 15.0
_SLOW_DISK_DELAY = 2.0


@dataclass
class Disk:
    disk_id: str
    pieces: dict = field(default_factory=dict)
    """By key, the stored blocks by number. A piece is replaced and never changed, so a snapshot can share it."""


def compute_piece_size(piece):
    return sum(
        get_stored_size(
            get_block_extent(size, number if number >= 0 else list_covered_blocks(size, data_count, number)[0])[1]
        )
        for number, (size, data_count, _) in piece.items()
    )


class BlockServer(Process):
    def __init__(self, cluster, config):
        super().__init__(cluster, config.name, config.site)
        self.config = config
        self.disk = self.create_disk()
        self.write_error = None
        self.disk_failure = None
        """A lasting error under the running process: ENOSPC for writes, or EIO for every operation."""
        self.service_rate = config.rate

    @property
    def is_retired(self):
        return self.is_removed or bool(self.disk_failure)

    def _require_readable_disk(self):
        if self.disk_failure == "EIO":
            raise DiskError("cannot read: EIO")

    def create_disk(self):
        return Disk(f"{self.random.getrandbits(32):08x}")

    def copy_disk(self):
        return Disk(self.disk.disk_id, dict(self.disk.pieces))

    def replace_disk(self, disk):
        previous, self.disk = self.disk, disk
        changed_keys = [key for key, piece in previous.pieces.items() if disk.pieces.get(key) != piece]
        self.cluster.copies.record_damage(self, changed_keys)

    def corrupt_disk(self):
        pieces = {
            key: {number: block._replace(corruption="flipped") for number, block in piece.items()}
            for key, piece in self.disk.pieces.items()
            if self.disk_failure != "EIO"
        }
        self.replace_disk(Disk(self.disk.disk_id, pieces))

    def handle_start(self):
        self._deletion_times = {}
        self._inventory_id = f"{self.name}/{self.incarnation}"
        self._observations = ChangeTracker(self.incarnation, self.kernel.now)
        self._first_cursor = self.incarnation * 10**6
        self._damaged_keys = []
        self.call_periodically(_SCRUB_INTERVAL, self._scrub_disk)

    def _scrub_disk(self):
        for key in self.disk.pieces:
            self.verify_piece(key)

    def verify_piece(self, key):
        piece = self.disk.pieces.get(key, {})
        intact = {number: block for number, block in piece.items() if not block.corruption}
        if intact != piece:
            self.disk.pieces[key] = intact
            self._damaged_keys.append(key)
        return sorted(intact)

    def handle_management(self, request):
        if self.is_disk_slow and isinstance(request, block_admin.DescribePieces):
            return self._execute_request_late(request)
        return self._execute_request(request)

    async def _execute_request_late(self, request):
        await self.sleep(_SLOW_DISK_DELAY)
        return self._execute_request(request)

    def _execute_request(self, request):
        self._require_readable_disk()
        match request:
            case block_admin.GetStatus():
                return self.get_status(request.damage_cursor)
            case block_admin.ListInventory(after_key):
                keys = sorted(key for key in self.disk.pieces if after_key is None or key > after_key)
                next_key = keys[_INVENTORY_PAGE_SIZE - 1] if len(keys) >= _INVENTORY_PAGE_SIZE else None
                pieces = self._describe_pieces(keys[:_INVENTORY_PAGE_SIZE])
                return block_admin.InventoryPage(self._inventory_id, pieces, next_key)
            case block_admin.DescribePieces():
                revision = self._observations.get_revision(self.kernel.now)
                return [replace(piece, revision=revision) for piece in self._describe_pieces(request.keys)]
            case block_admin.DeletePieces():
                return self._delete_pieces(request.keys)
            case block_admin.DeleteBlocks():
                for key, numbers in request.pieces:
                    with contextlib.suppress(SupersededError):
                        self._observations.check_condition(self.kernel.now, request.condition, [key])
                        self._delete_blocks(key, numbers)
            case block_admin.VerifyPiece():
                return self.verify_piece(request.key)
            case block_admin.CopyFile():
                return self._copy_file(request)

    def get_status(self, damage_cursor=0):
        self._require_readable_disk()
        return block_admin.ServerStatus(
            disk_id=self.disk.disk_id,
            inventory_id=self._inventory_id,
            capacity=self.config.capacity,
            used_bytes=0,
            free_bytes=self.config.capacity,
            piece_count=len(self.disk.pieces),
            damaged_pieces=self._damaged_keys[max(damage_cursor - self._first_cursor, 0) :],
            damage_cursor=self._first_cursor + len(self._damaged_keys),
            write_error=self.write_error or self.disk_failure,
            sent_bytes={},
            unreserved_sent_bytes={},
            throttled_sites=[],
            backlog_seconds={},
            received_bytes=0,
            service_rate=self.service_rate,
            is_disk_slow=self.is_disk_slow,
        )

    def _describe_pieces(self, keys):
        self._observations.record_changes(self.kernel.now, keys)
        pieces = self.disk.pieces
        return [block_admin.PieceInfo(key, sorted(pieces[key]), 0, b"") for key in keys if key in pieces]

    def _delete_pieces(self, keys):
        self._deletion_times |= dict.fromkeys(keys, self.kernel.now)
        for key in keys:
            self._delete_blocks(key, self.disk.pieces.get(key, ()))

    def _delete_blocks(self, key, numbers):
        if (piece := self.disk.pieces.pop(key, None)) is not None:
            self.kernel.trace(self.name, "deletes", key, list(numbers))
            if kept := {number: block for number, block in piece.items() if number not in numbers}:
                self.disk.pieces[key] = kept
            self.cluster.durability.check_deletion(self, key, piece)
            self.cluster.copies.check_deletion(self, key, piece)

    async def write_piece(self, key, blocks):
        await self.sleep(self.random.uniform(0, 2) * (0.01 + len(blocks) * BLOCK_SIZE / self.service_rate))
        if key in self._deletion_times and self.kernel.now < self._deletion_times[key] + DELETION_MEMORY:
            raise PieceDeletedError(f"piece {key} was deleted")
        if error := self.write_error or self.disk_failure:
            raise DiskError(error)
        if (
            sum(map(compute_piece_size, (self.disk.pieces | {key: blocks}).values()))
            > self.config.capacity * _CAPACITY_SLACK
        ):
            raise DiskFullError(f"cannot write piece {key}: ENOSPC")
        self.kernel.trace(self.name, "stores", key, list(blocks))
        self.disk.pieces[key] = self.disk.pieces.get(key, {}) | blocks

    def read_blocks(self, key, numbers):
        self._require_readable_disk()
        piece = self.disk.pieces.get(key, {})
        if not all(number in piece for number in numbers):
            raise BlockMissingError(f"{self.name} lacks one of the blocks {numbers} of piece {key}")
        return [build_block(key.content_id, number, piece[number]) for number in numbers]

    def _read_intact_blocks(self, key, numbers):
        if key not in self.disk.pieces:
            return None
        return {number: self.disk.pieces[key][number] for number in self.verify_piece(key) if number in numbers}

    async def _read_replica(self, request, replica, server_names):
        """Return by server the blocks that it holds where the layout of `replica` expects them."""
        key, futures, pieces = PieceKey(request.content_id, replica.generation), {}, {}
        for name, numbers in replica.layout.map_pieces(request.content_id, request.size).items():
            if name in server_names:
                server = self.cluster.servers[name]
                futures[name] = self.cluster.network.call(
                    self, server, server._read_intact_blocks, key, numbers, timeout=1.0
                )
        for name, future in futures.items():
            try:
                pieces[name] = await future
            except UnavailableError:
                continue
        return {name: piece for name, piece in pieces.items() if piece is not None}

    async def _copy_file(self, request):
        names, destination = [server.name for server in request.servers], request.destination
        held = await self._read_replica(request, destination, names)
        sources = []
        for source in request.sources:
            sources += (await self._read_replica(request, source, names)).values()
        if not is_recoverable(request.size, sources):
            await self.sleep(self.random.uniform(0, 3))
            raise UnavailableError(f"the sources lack a block of content {request.content_id:016x}")
        key = PieceKey(request.content_id, destination.generation)
        await write_replica(self, destination.layout, names, key, request.size, held)
        return block_admin.CopyResult([])


def list_up_servers(cluster_map):
    return [name for name, server in cluster_map.servers.items() if server.state is ServerState.UP]


def write_replica(writer, layout, server_names, key, size, held_pieces=None):
    """Return a future that is done once the replica is sealed or cannot be. A straggler's write continues."""
    sealed, pending, failed = Future(), set(), set()
    pieces = layout.map_pieces(key.content_id, size)

    def is_readable_without(names):
        return layout.is_readable(key.content_id, size, names) if size else not names.issuperset(pieces)

    def handle_reply(name, result):
        pending.discard(name)
        if isinstance(result, CostageError):
            failed.add(name)
        if is_readable_without(pending | failed):
            sealed.set_result()
        elif not is_readable_without(failed):
            sealed.set_result(UnavailableError(f"cannot seal replica {key}: {sorted(failed)} failed"))

    for name, numbers in pieces.items():
        held = (held_pieces or {}).get(name, ())
        blocks = {number: StoredBlock(size, layout.data_count) for number in numbers if number not in held}
        if (blocks or not size) and name in server_names:
            pending.add(name)
            server, callback = writer.cluster.servers[name], functools.partial(handle_reply, name)
            writer.cluster.network.call(writer, server, server.write_piece, key, blocks, callback=callback)
        elif blocks or not size:
            failed.add(name)
    writer.call_later(0.001, handle_reply, None, None)
    return sealed
