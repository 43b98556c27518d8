"""The format of the delta log in etcd, and the state that results from replaying it."""

import os
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
import xxhash

from costage.model.errors import IntegrityError, UnavailableError
from costage.model.file_table import FileTable
from costage.model.segments import Purge, Segment
from costage.model.state import COUNTER_NAMES, ClusterState, Delta
from costage.protocol.api.store_api import Position
from costage.store.codec import decode_value
from costage.store.etcd.client import EtcdClient, KeyValue, get_prefix_end
from costage.store.log.pages import PageKey, PageSnapshot, find_changed_pages, load_page

LOG_PREFIX = b"/costage/log/"
"""Followers watch the keys with this prefix."""
LEADER_KEY = LOG_PREFIX + b"leader"
HEARTBEAT_KEY = LOG_PREFIX + b"heartbeat"
HEAD_KEY = LOG_PREFIX + b"head"
CHECKPOINT_KEY = LOG_PREFIX + b"checkpoint"
DELTA_PREFIX = LOG_PREFIX + b"delta/"
PAGE_PREFIX = b"/costage/page/"
DELTA_PART_PREFIX = b"/costage/part/"
LARGE_DELTA_MARKER = b"\xff"
"""Followed by the key prefix of its parts, this stands for a delta that exceeds one transaction."""
CHALLENGER_KEY = b"/costage/challenger"
PROBE_KEY = b"/costage/probe"
COMMIT_LEASE_KEY = b"/costage/commit-lease"

HEARTBEAT_INTERVAL = 0.4
CHECKPOINT_DELTA_COUNT = 2000
CHECKPOINT_CHANGE_COUNT = 200_000
CHECKPOINT_LOG_SIZE = 32 * 2**20


class LogGapError(UnavailableError):
    """An entry does not follow the position of the state."""


class Leader(msgspec.Struct, frozen=True):
    epoch: int = 0
    broker: str | None = None
    """None after a resignation."""
    successor: str | None = None


class LogEntry(msgspec.Struct, frozen=True):
    previous_digest: bytes
    delta: Delta


class Checkpoint(msgspec.Struct, frozen=True):
    """Every page contains the deltas up to `position`; a page may contain later ones too."""

    position: Position = Position()
    counters: dict[str, int | float] = msgspec.field(default_factory=dict)
    page_generation: int = 0
    """Changes when the whole state is rewritten, so that the old pages stay valid until the new ones are complete."""
    page_segments: dict[int, str] = msgspec.field(default_factory=dict)
    """By group of file pages, the id of the segment that has those of its pages that etcd does not."""


class Image(msgspec.Struct, frozen=True):
    """The whole state in its stored form, whether from etcd, an agent's disk, a peer or a backup."""

    checkpoint: Checkpoint
    pages: dict[str, bytes]
    entries: list[bytes]


class LogStatus(msgspec.Struct):
    """The values of the log's single keys as of `revision`."""

    revision: int = 0
    leader: Leader = Leader()
    leader_revision: int = 0
    heartbeat_revision: int = 0
    leader_agent_count: int = 0
    """How many agents the leader reaches."""
    head: Position = Position()
    head_revision: int = 0
    checkpoint: Checkpoint = msgspec.field(default_factory=Checkpoint)
    checkpoint_revision: int = 0

    def apply_put(self, put: KeyValue) -> None:
        self.revision = max(self.revision, put.mod_revision)
        if put.key == LEADER_KEY:
            self.leader, self.leader_revision = decode_value(put.value, Leader), put.mod_revision
        elif put.key == HEARTBEAT_KEY:
            self.leader_agent_count, self.heartbeat_revision = decode_value(put.value, int), put.mod_revision
        elif put.key == HEAD_KEY:
            self.head, self.head_revision = decode_value(put.value, Position), put.mod_revision
        elif put.key == CHECKPOINT_KEY:
            self.checkpoint, self.checkpoint_revision = decode_value(put.value, Checkpoint), put.mod_revision


def get_delta_key(sequence: int) -> bytes:
    return DELTA_PREFIX + b"%020d" % sequence


def get_delta_part_prefix(sequence: int, epoch: int = 0) -> bytes:
    return DELTA_PART_PREFIX + b"%020d/%020d/" % (sequence, epoch)


def get_page_prefix(page_generation: int) -> bytes:
    return PAGE_PREFIX + b"%020d/" % page_generation


def get_large_page_group(name: str) -> int:
    """Return the key in `Checkpoint.page_segments` of a page that is too large for etcd. No file group is negative."""
    return ~(xxhash.xxh3_64_intdigest(name.encode()) >> 1)


def compute_position(delta: Delta, data: bytes) -> Position:
    return Position(delta.epoch, delta.sequence, xxhash.xxh3_128_digest(data))


class LoggedState:
    """A `ClusterState` with its position in the log, and the pages that changed after the latest checkpoint."""

    def __init__(self) -> None:
        self.state = ClusterState()
        self.position = Position()
        self.base_sequence = 0
        """The changed pages are known only for the deltas after this one."""
        self._page_sequences: dict[PageKey, int] = {}
        self._delta_count = self._change_count = self._log_size = 0

    def apply_entry(self, data: bytes) -> None:
        entry: LogEntry = decode_value(data, LogEntry)
        if entry.previous_digest != self.position.digest:
            raise LogGapError(f"delta {entry.delta.sequence} does not follow delta {self.position.sequence}")
        self.state.apply_delta(entry.delta)
        self.advance_position(entry.delta, data)

    def advance_position(self, delta: Delta, data: bytes) -> None:
        """Move past a delta whose changes the state already has."""
        self.state.sequence, self.state.epoch, self.state.time = delta.sequence, delta.epoch, delta.time
        self.position = compute_position(delta, data)
        self._page_sequences |= dict.fromkeys(find_changed_pages(delta.changes), delta.sequence)
        self._delta_count += 1
        if any(type(change) is Purge for change in delta.changes):
            self._delta_count = CHECKPOINT_DELTA_COUNT
        self._change_count += len(delta.changes)
        self._log_size += len(data)

    def detach_from_log(self) -> None:
        """Mark the state as containing uncommitted changes. No entry follows it, so a follower reloads it."""
        self.position = msgspec.structs.replace(self.position, digest=os.urandom(16))

    def replace_with(self, other: "LoggedState") -> None:
        self.state.replace_with(other.state)
        vars(self).update(vars(other), state=self.state)

    def is_checkpoint_due(self) -> bool:
        return (
            self._delta_count >= CHECKPOINT_DELTA_COUNT
            or self._change_count >= CHECKPOINT_CHANGE_COUNT
            or self._log_size >= CHECKPOINT_LOG_SIZE
        )

    def take_snapshot(self, *, is_full: bool) -> tuple[Checkpoint, PageSnapshot]:
        """Copy all pages, or those changed since the latest `finish_checkpoint`."""
        if not is_full:
            self._delta_count = self._change_count = self._log_size = 0
        counters: dict[str, Any] = {name: getattr(self.state, name) for name in COUNTER_NAMES}
        snapshot = PageSnapshot(self.state, None if is_full else self._page_sequences)
        return Checkpoint(self.position, counters), snapshot

    def finish_checkpoint(self, checkpoint: Checkpoint) -> None:
        self.base_sequence = max(self.base_sequence, checkpoint.position.sequence)
        self._page_sequences = {
            key: sequence for key, sequence in self._page_sequences.items() if sequence > checkpoint.position.sequence
        }


def load_image(image: Image, previous_files: FileTable | None = None) -> LoggedState:
    """The result shares the unchanged pages of `previous_files`, so that a reload does not double the memory."""
    logged = LoggedState()
    logged.position = image.checkpoint.position
    logged.finish_checkpoint(image.checkpoint)
    for name, value in image.checkpoint.counters.items():
        setattr(logged.state, name, value)
    for name, data in image.pages.items():
        if data:
            load_page(logged.state, name, data, previous_files)
    # Pages arrive in no useful order, but jobs and layouts are expected in the order of their creation.
    for table in logged.state.tables.values():
        records = {key: table[key] for key in sorted(table)}
        table.clear()
        table.update(records)
    try:
        for data in image.entries:
            logged.apply_entry(data)
    except LogGapError as error:
        raise IntegrityError(f"corrupt control state: {error}") from None
    return logged


async def read_log_status(etcd: EtcdClient, timeout: float) -> LogStatus:
    reply = await etcd.read_keys([LEADER_KEY, HEARTBEAT_KEY, HEAD_KEY, CHECKPOINT_KEY], timeout)
    status = LogStatus(reply.header.revision)
    for put in reply.list_entries():
        status.apply_put(put)
    return status


async def read_entries(etcd: EtcdClient, status: LogStatus, after_sequence: int) -> list[bytes]:
    entries = await etcd.scan(get_delta_key(after_sequence + 1), get_prefix_end(DELTA_PREFIX), status.revision)
    values = [entry.value for entry in entries]
    for index, value in enumerate(values):
        if value.startswith(LARGE_DELTA_MARKER + DELTA_PART_PREFIX):
            prefix = value.removeprefix(LARGE_DELTA_MARKER)
            parts = await etcd.scan(prefix, get_prefix_end(prefix), status.revision)
            values[index] = b"".join(part.value for part in parts)
    return values


async def read_image(
    etcd: EtcdClient, status: LogStatus, fetch_segment: Callable[[str], Awaitable[bytes]] | None = None
) -> Image:
    """Without `fetch_segment`, the image may lack pages of the file table, and those too large for etcd."""
    prefix = get_page_prefix(status.checkpoint.page_generation)
    entries = await etcd.scan(prefix, get_prefix_end(prefix), status.revision, needs_witness=True)
    pages = {entry.key.removeprefix(prefix).decode(): entry.value for entry in entries}
    image = Image(status.checkpoint, pages, await read_entries(etcd, status, status.checkpoint.position.sequence))
    if fetch_segment:
        for segment_id in status.checkpoint.page_segments.values():
            for name, data in decode_value(await fetch_segment(segment_id), Segment).pages.items():
                pages.setdefault(name, data)
    return image
