"""The objects that the read planner tracks, and their verification. Sans-I/O."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from costage.model.striping.codes import reconstruct_block, reconstruct_pages
from costage.model.striping.geometry import PAGE_SIZE
from costage.model.striping.tags import TAG_SIZE, Buffer, Extent, TaggedBlock, count_pages, verify_block, verify_pages
from costage.transfer.connection import ServerEndpoint
from costage.transfer.read.health import ServerHealth
from costage.transfer.read.sources import SourceFile

PageRuns = tuple[tuple[int, int], ...]
"""The ascending `(offset, length)` of disjoint runs of pages within one block."""
WHOLE_BLOCK: PageRuns = ()
PartKey = tuple[int, PageRuns]
"""A block number and the pages of it."""


class Source(NamedTuple):
    """One stored block."""

    server_name: str
    generation: int
    block_number: int
    block_length: int


class Route(NamedTuple):
    """A data block's own source, or the operands of its reconstruction, parity last."""

    sources: tuple[Source, ...]
    detour_cost: float
    absent_number: int | None = None
    """The data block that a second parity block replaces."""


class DecodingRow(NamedTuple):
    """The fields of a `Decoding` that name the operands."""

    data_count: int
    server_names: tuple[str, ...]


@dataclass(slots=True, eq=False)
class LoadPlan:
    """The blocks that a scan has asked servers to load. Reads of these blocks take the same routes."""

    deadlines: dict[int, float] = field(default_factory=dict)
    """By ascending block number."""
    routes: dict[int, Route] = field(default_factory=dict)
    loads: dict[Source, "Load"] = field(default_factory=dict)
    is_dense: bool = True
    """Whether whole stripes are read, so that a reconstruction transfers no extra bytes."""


@dataclass(slots=True, eq=False)
class Read:
    """Parts of one file that can serve as operands of each other's reconstruction."""

    file: SourceFile
    on_part: Callable[["Part"], None]
    """Receives each requested part once it is verified, or has a `deferred_reply`. It must not call the planner."""
    plan: LoadPlan = field(default_factory=LoadPlan)
    parts: dict[PartKey, "Part"] = field(default_factory=dict)
    window: range = range(0)
    """The blocks that the owner has memory for and will request. Their parts are kept.

    A read without a window keeps its parts until the last requested one arrives.
    """
    in_flight_limit: float = math.inf
    """Keeps read-ahead from sharing a saturated link with the part that is needed next."""
    in_flight_count: int = 0
    queued_parts: deque["Part"] = field(default_factory=deque)
    deadline_shift: float = 0.0
    """Added to the deadlines that servers see, but not to those that trigger a failover."""
    defers_verification: bool = False
    """Whether the owner calls `Part.get_verified_data` in its own thread, because the I/O thread limits its rate."""

    @property
    def fetches_whole_stripes(self) -> bool:
        """Whether the operands of a reconstruction would soon be fetched anyway."""
        return bool(self.window) and self.in_flight_limit >= self.file.stripe_width


@dataclass(slots=True, eq=False)
class Part:
    """A whole block, or some of its pages."""

    read: Read
    block_number: int
    runs: PageRuns
    length: int
    data: Buffer = b""
    """Empty until the part is verified. Parity pages are verified only through the reconstruction that uses them."""
    tags: bytes = b""
    deferred_reply: tuple[Buffer, bytes] | None = None
    """Data and tags that are not verified yet."""
    may_defer: bool = True
    """Only the first reply is deferred, so the planner sees the corruption when it fetches the part again."""
    is_requested: bool = False
    """Whether the owner waits for it; otherwise it is only an operand."""
    needs_own_fetch: bool = False
    needed_at: float = math.inf
    route: Route | None = None
    fetches: list["Fetch"] = field(default_factory=list)
    operands: list["Part"] = field(default_factory=list)
    dependents: list["Part"] = field(default_factory=list)
    """The parts that have this one as an operand."""

    @property
    def is_needed(self) -> bool:
        return not self.data and (self.is_requested or bool(self.dependents))

    def get_verified_data(self) -> Buffer:
        """Return `data`, after verifying a deferred reply or dropping a corrupt one. Any thread may call this."""
        if reply := self.deferred_reply:
            if self.verify_reply(*reply):
                self.tags, self.data = reply[1], reply[0]
            self.deferred_reply = None
        return self.data

    def list_extents(self) -> list[Extent]:
        return [(self.block_number, offset, length) for offset, length in self.runs]

    def verify_reply(self, data: Buffer, tags: bytes) -> bool:
        content_id = self.read.file.content_id
        if not self.runs:
            return verify_block(content_id, TaggedBlock(self.block_number, data, tags))
        return self.block_number < 0 or verify_pages(content_id, [(self.block_number, self.runs)], data, tags)

    def reconstruct_data(self, absent_number: int | None) -> tuple[Buffer, bytes]:
        """Return the verified data and its original tags. Raises IntegrityError."""
        content_id, operands = self.read.file.content_id, self.operands
        if not self.runs:
            blocks = [TaggedBlock(operand.block_number, operand.data, operand.tags) for operand in operands]
            return reconstruct_block(content_id, self.block_number, self.length, blocks, absent_number)[1:]
        data, tags = bytearray(), b""
        for extent in self.list_extents():
            # An operand has a prefix of this part's runs, so a run has the same position in each of them.
            start, end = len(data), len(data) + extent[2]
            tag_slice = slice(count_pages(start) * TAG_SIZE, count_pages(end) * TAG_SIZE)
            pages = [TaggedBlock(each.block_number, each.data[start:end], each.tags[tag_slice]) for each in operands]
            result = reconstruct_pages(content_id, extent, pages, absent_number)
            data += result.data
            tags += result.tags
        return data, tags


@dataclass(slots=True, eq=False)
class Ping:
    server: ServerEndpoint
    health: ServerHealth


@dataclass(slots=True, eq=False)
class PieceRequest:
    server: ServerEndpoint
    health: ServerHealth
    read: Read
    generation: int
    sent_at: float
    needed_at: float
    review_at: float = math.inf


@dataclass(slots=True, eq=False)
class Load(PieceRequest):
    """Makes a server read blocks into its memory, in one disk operation."""

    sources: list[Source] = field(default_factory=list)
    last_needed_at: float = 0.0
    is_complete: bool = False


@dataclass(slots=True, eq=False)
class Fetch(PieceRequest):
    """Transfers a single whole block, or the pages of several blocks."""

    parts: list[Part] = field(default_factory=list)
    length: int = 0
    extent_count: int = 0
    decoding_row: DecodingRow | None = None
    """Set if the server reconstructs the parts."""


Request = Ping | Load | Fetch


def clip_runs(runs: PageRuns, block_length: int) -> PageRuns:
    """Return the same pages in a block of `block_length` bytes. A partial last page can grow or shrink."""
    return tuple(
        (offset, min(count_pages(length) * PAGE_SIZE, block_length - offset))
        for offset, length in runs
        if offset < block_length
    )


def get_part_length(runs: PageRuns, block_length: int) -> int:
    return sum([length for _, length in runs]) if runs else block_length
