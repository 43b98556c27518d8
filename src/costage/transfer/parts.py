"""The objects that the read planner tracks, and their verification. Sans-I/O."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from costage.model.striping.codes import reconstruct_block, reconstruct_pages
from costage.model.striping.geometry import PAGE_SIZE
from costage.model.striping.tags import TAG_SIZE, Buffer, Extent, TaggedBlock, count_pages, verify_block, verify_pages
from costage.transfer.connection import ServerEndpoint
from costage.transfer.estimates import STALE_TIME, ServerEstimate
from costage.transfer.page_store import FileRange, PageStore
from costage.transfer.sources import SourceFile

PageRuns = tuple[tuple[int, int], ...]
"""The ascending `(offset, length)` of disjoint runs of pages within one block."""
WHOLE_BLOCK: PageRuns = ()
PartKey = tuple[int, PageRuns]
"""A block number and the pages of it."""


@dataclass(slots=True, eq=False)
class Read:
    """Parts of one file that can serve as operands of each other's reconstruction."""

    file: SourceFile
    on_part: Callable[["Part"], None]
    """Receives each requested part once it is verified. It must not call the planner."""
    parts: dict[PartKey, "Part"] = field(default_factory=dict)
    requested_count: int = 0
    window: range = range(0)
    """The whole blocks that the owner has memory for and will request, so fetching one early wastes nothing.

    A read without a window keeps its parts until the last requested one arrives.
    """
    in_flight_limit: float = math.inf
    """Keeps read-ahead from sharing a saturated link with the part that is needed next."""
    deferred_parts: dict["Part", None] = field(default_factory=dict)
    """The requested parts that wait for `in_flight_limit` or a busy link, as an ordered set."""
    deadline_shift: float = 0.0
    """Added to the deadlines that servers and pacers see, but not to those that trigger hedges."""
    page_store: PageStore | None = None
    """Receives all verified data, operands included, and supplies operands."""

    @property
    def has_startable_part(self) -> bool:
        return bool(self.deferred_parts) and self.requested_count - len(self.deferred_parts) < self.in_flight_limit

    def find_part(self, block_number: int, runs: PageRuns) -> "Part | None":
        """Return the part if it is tracked or stored."""
        part = self.parts.get((block_number, runs))
        if part is not None or self.page_store is None or not runs:
            return part
        if pages := self.page_store.find_pages(_list_file_ranges(self.file, block_number, runs)):
            part = self.parts[block_number, runs] = Part(self, block_number, runs, len(pages[0]), *pages)
        return part

    def is_part_requested(self, block_number: int, runs: PageRuns) -> bool:
        part = self.parts.get((block_number, runs))
        return part is not None and part.is_requested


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
    is_requested: bool = False
    """Whether the owner waits for it; otherwise it is only an operand."""
    needed_at: float = math.inf
    review_at: float = math.inf
    """When the planner next looks for a faster route."""
    fetches: list["Fetch"] = field(default_factory=list)
    reconstructions: dict["Reconstruction", list["Part"]] = field(default_factory=dict)
    """The operands of each reconstruction in progress, parity last, by parity server name and generation."""
    dependents: list["Part"] = field(default_factory=list)
    """The parts that have this one as an operand."""

    @property
    def is_needed(self) -> bool:
        return not self.data and (self.is_requested or bool(self.dependents))

    def list_extents(self) -> list[Extent]:
        return [(self.block_number, offset, length) for offset, length in self.runs]

    def set_data(self, data: Buffer, tags: bytes) -> None:
        self.data, self.tags = data, tags
        if (store := self.read.page_store) is not None and self.block_number >= 0:
            runs = self.runs or ((0, self.length),)
            store.add_pages(_list_file_ranges(self.read.file, self.block_number, runs), data, tags)

    def verify_reply(self, data: Buffer, tags: bytes) -> bool:
        content_id = self.read.file.content_id
        if not self.runs:
            return verify_block(content_id, TaggedBlock(self.block_number, data, tags))
        return self.block_number < 0 or verify_pages(content_id, [(self.block_number, self.runs)], data, tags)

    def reconstruct_data(self, operands: list["Part"], absent_number: int | None) -> tuple[Buffer, bytes]:
        """Return the verified data and its original tags. Raises IntegrityError."""
        content_id = self.read.file.content_id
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


class Reconstruction(NamedTuple):
    generation: int
    parity_servers: tuple[str, ...]
    absent_number: int | None
    """The data block that a second parity block replaces."""


@dataclass(slots=True, eq=False)
class Fetch:
    """One request to a server: a single whole block, or the pages of several blocks."""

    file: SourceFile
    server: ServerEndpoint
    generation: int
    estimate: ServerEstimate
    sent_at: float
    preceding_bytes: int
    """The bytes that this client had pending at the server before the request."""
    parts: list[Part] = field(default_factory=list)
    length: int = 0
    extent_count: int = 0
    needed_at: float = math.inf
    is_substitute: bool = False
    is_server_probe: bool = False
    """Whether it reads one page only to measure the server."""
    is_background: bool = False
    """Whether its deadline is so late that it delays no other request at the server, and its delay means nothing."""

    @property
    def can_probe_site(self) -> bool:
        """A congested link answers a probe quickly, which must not keep a reader from another site's copy."""
        return not self.estimate.site.round_trip or len(self.file.replicas) == 1

    def add_pending_bytes(self, byte_count: int) -> None:
        self.estimate.site.pending_bytes += byte_count
        if self.is_background:
            self.estimate.site.background_bytes += byte_count
        else:
            self.estimate.pending_bytes += byte_count

    def compute_delay(self, now: float) -> float:
        """Return the time that the request has taken beyond the round trip and the transfer; it may be negative."""
        estimate = self.estimate
        transfer_time = (self.preceding_bytes + self.length) / estimate.rate
        return now - max(self.sent_at, estimate.connected_at) - estimate.site.round_trip - transfer_time

    def record_reply(self, now: float, queue_delay: float, service_rate: float) -> None:
        estimate = self.estimate
        delay = max(self.compute_delay(now), 0.0)
        if self.is_server_probe:
            estimate.delay = delay
            if now - estimate.site.replied_at > STALE_TIME and self.can_probe_site:
                estimate.site.limit_delay(delay)
        else:
            if not self.is_background:
                estimate.record_delay(delay)
                estimate.site.record_network_delay(0.0 if estimate.is_slow else delay - 2 * queue_delay)
            elif estimate.site.round_trip or delay < estimate.site.delay:
                estimate.site.record_delay(estimate, delay)
            estimate.site.adjust_read_ahead_limit(self.length)
        estimate.record_reply(now)
        estimate.record_load(queue_delay, service_rate)

    def predict_remaining_time(self, now: float) -> float:
        estimate, delay = self.estimate, self.compute_delay(now)
        lateness = delay - max(estimate.delay, estimate.site.delay)
        # A delay that is expected, at a slow server or in a general slowdown, still makes an early reply unlikely.
        return max(-lateness, 2 * lateness, 2 * delay if estimate.is_slow else min(estimate.site.delay, delay))


def _list_file_ranges(file: SourceFile, block_number: int, runs: PageRuns) -> list[FileRange]:
    block_offset = block_number * file.block_size
    return [(block_offset + offset, length) for offset, length in runs]


def clip_runs(runs: PageRuns, block_length: int) -> PageRuns:
    """Return the same pages in a block of `block_length` bytes. A partial last page can grow or shrink."""
    return tuple(
        (offset, min(count_pages(length) * PAGE_SIZE, block_length - offset))
        for offset, length in runs
        if offset < block_length
    )


def get_part_length(runs: PageRuns, block_length: int) -> int:
    return sum([length for _, length in runs]) if runs else block_length
