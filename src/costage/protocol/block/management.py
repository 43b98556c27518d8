"""The msgpack bodies of the block protocol's MANAGE operation, which only services may use."""

from typing import Annotated, NamedTuple

import msgspec

from costage.model.striping.geometry import Layout
from costage.model.versions import Release
from costage.protocol.auth.capabilities import RequestClass
from costage.protocol.block.frames import MAX_LOAD_BLOCK_COUNT, PieceKey, UInt64
from costage.protocol.rpc.conditions import Condition, Revision

MAX_PIECES_PER_REQUEST = 1000
MAX_UNDIVIDED_COPY_SIZE = 32 << 20
"""One server copies a file of up to this size alone, without asking the others which blocks they have."""

PieceKeys = Annotated[list[PieceKey], msgspec.Meta(max_length=MAX_PIECES_PER_REQUEST)]


class JobUsage(NamedTuple):
    disk_time: float
    sent_size: int


class JobLimits(msgspec.Struct, frozen=True):
    """By job id, the bookings at the site that jobs exceed. A server then reserves only its share of them."""

    disk_counts: dict[int, Annotated[float, msgspec.Meta(gt=0)]]
    rates: dict[int, Annotated[float, msgspec.Meta(gt=0)]]


class ServerStatus(msgspec.Struct, frozen=True):
    disk_id: str
    """Random, and new whenever the server finds its directory empty."""
    inventory_id: str
    """Random, and new whenever pieces may have changed unreported: at each start, so also for an old or empty disk.

    An inventory that was listed under another value is invalid.
    """
    capacity: int
    used_bytes: int
    free_bytes: int
    """The smaller of the unused capacity and the file system's free space."""
    piece_count: int
    damaged_pieces: list[PieceKey]
    """Pieces found to lack a block since the request's `damage_cursor`: quarantined, or requested but absent."""
    damage_cursor: int
    write_error: str | None
    """Why the disk accepts no writes now, such as ENOSPC or EIO."""
    sent_bytes: dict[str, int]
    """Payload bytes since the start, by the client's site."""
    unreserved_sent_bytes: dict[str, int]
    """The part of `sent_bytes` that link rate limits apply to."""
    throttled_sites: list[str]
    """Sites for which a read waited for the link rate limit within the last seconds."""
    backlog_seconds: dict[str, float]
    """By the client's site, the time since the start during which some connection's socket accepted no more bytes."""
    received_bytes: int
    service_rate: float
    """The configured rate, reduced as far as the disk or the interface is slow; see `SLOW_RATE_FRACTION`."""
    disk_rate: float | None = None
    """A hard disk's measured rate in runs; None for flash, and until it is measured."""
    busy_time: float = 0.0
    """The disk seconds since the start."""
    writing_time: float = 0.0
    """The part of `busy_time` for recalls, fills and outputs."""
    job_usage: dict[int, JobUsage] = msgspec.field(default_factory=dict)
    """By job id, the totals of its reserved reads."""
    received_site_bytes: dict[str, int] = msgspec.field(default_factory=dict)
    """By the client's site, the bytes received since the start."""
    run_memory: int | None = None
    """The size of the buffers for loaded runs."""
    is_disk_slow: bool = False
    release: Release | None = None


class PieceInfo(msgspec.Struct, frozen=True, array_like=True):
    key: PieceKey
    block_numbers: list[int]
    """The durable blocks that are not quarantined, in ascending order."""
    stored_bytes: int
    record: bytes
    """The opaque record of an output; empty for cached files."""
    revision: Revision | None = None
    """The server's, in the reply to `DescribePieces`."""


class SmallPiece(msgspec.Struct, frozen=True, array_like=True):
    """Also the stored format of a server's write-ahead log."""

    key: PieceKey
    record: bytes
    blocks: list[tuple[int, bytes, bytes]]
    """The number, data and tags of each."""


class InventoryPage(msgspec.Struct, frozen=True):
    inventory_id: str
    pieces: list[PieceInfo]
    next_key: PieceKey | None
    """The `after_key` of the next page; None on the last."""


class CopyReplica(msgspec.Struct, frozen=True):
    generation: UInt64
    layout: Layout


class CopyServer(msgspec.Struct, frozen=True):
    name: str
    site: str
    address: str
    rate: float = 0.0
    """The configured rate of a source server, which tells the copy whether that server is slow."""


class CopyResult(msgspec.Struct, frozen=True):
    incomplete_servers: list[str]
    """The destination servers that may still lack blocks. The replica is readable nevertheless."""


class _Request(msgspec.Struct, frozen=True, tag=True):
    pass


class GetStatus(_Request, frozen=True):
    """Fails with `DiskError` while the disk cannot read, so that the server counts as unreachable."""

    damage_cursor: int = 0
    job_limits: JobLimits | None = None
    """Replaces the server's limits, unless it is None."""
    padding: bytes = b""
    """Makes the request measure the rate of its path."""


class ReadCountBatch(msgspec.Struct, frozen=True):
    batch_id: int
    counts: list[tuple[str, int | None, int, int]]
    """The user, the job id, the content id and the bytes sent."""


class TakeReadCounts(_Request, frozen=True):
    """The server repeats its latest batch unless that has `recorded_id`."""

    recorded_id: int


class ListInventory(_Request, frozen=True):
    after_key: PieceKey | None = None


class WritePieces(_Request, frozen=True):
    """Store new pieces with one sync. The reply tells for each whether it is durable."""

    pieces: Annotated[list[SmallPiece], msgspec.Meta(max_length=MAX_PIECES_PER_REQUEST)]


class DescribePieces(_Request, frozen=True):
    keys: PieceKeys


class DeletePieces(_Request, frozen=True):
    """For some seconds, the server refuses further writes to `keys`, also to those that it did not hold."""

    keys: PieceKeys


class DeleteBlocks(_Request, frozen=True):
    """Delete the listed block numbers of each piece, and a piece that has no others. They may be written again.

    The server skips a piece that it has described or listed since the revision in `condition`: an agent may rely on it.
    """

    pieces: Annotated[list[tuple[PieceKey, list[int]]], msgspec.Meta(max_length=MAX_PIECES_PER_REQUEST)]
    condition: Condition


class VerifyPiece(_Request, frozen=True):
    key: PieceKey


class SetLinkRates(_Request, frozen=True):
    rates: dict[str, Annotated[float, msgspec.Meta(ge=0)]]
    """This server's share of each outgoing link's unreserved rate, by destination site. Other sites have no limit."""


class CopyFile(_Request, frozen=True):
    """Store the blocks that `destination` lacks. For a repair, list `destination` among the `sources` too."""

    content_id: UInt64
    size: UInt64
    sources: list[CopyReplica]
    destination: CopyReplica
    servers: list[CopyServer]
    """The servers of all these layouts. One that is left out counts as unreachable."""
    request_class: RequestClass = RequestClass.RESERVED_WRITE
    record: bytes = b""
    has_source_record: bool = False
    """The file is an output, so the new pieces get the record of a source piece."""
    combines_sources: bool = False
    """No single source need be whole, so a block may depend on the reconstruction of others."""
    max_part_count: int = 1
    """How many servers may share a fill whose blocks must be encoded anew."""
    stripe_range: tuple[int, int] | None = None
    """The first and the end index of one such part."""
    needs_all_pieces: bool = False
    """Write only the blocks that the destination lacks, and wait for its slowest server."""
    needs_idle_server: bool = False
    """Fail with `ServerBusyError` if the copy would share the server's rate with another."""


class SourceRun(msgspec.Struct, frozen=True):
    """Blocks that `server` reads in one disk operation."""

    server: CopyServer
    generation: UInt64
    block_lengths: Annotated[dict[int, int], msgspec.Meta(min_length=1, max_length=MAX_LOAD_BLOCK_COUNT)]
    """By block number, in stripe order."""


class FetchPiece(_Request, frozen=True):
    """Add to the server's own piece what the sources deliver of `runs`. The reply lists the piece's blocks."""

    key: PieceKey
    runs: list[SourceRun]
    request_class: RequestClass
    record: bytes


ManagementRequest = (
    GetStatus
    | ListInventory
    | WritePieces
    | DescribePieces
    | DeletePieces
    | DeleteBlocks
    | VerifyPiece
    | SetLinkRates
    | CopyFile
    | FetchPiece
)
