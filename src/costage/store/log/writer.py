"""The leader's side of the delta log: election, heartbeats, commits and checkpoints, each fenced by the epoch."""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from costage.model.errors import IntegrityError, NotLeaderError, ProtocolError, UnavailableError
from costage.model.records import StateSource
from costage.model.segments import Segment
from costage.model.state import Change, Delta
from costage.protocol.api.store_api import Position
from costage.store.codec import LEADER_FORMAT_VERSION, decode_value, encode_state, encode_value
from costage.store.etcd.client import (
    MAX_FRAGMENT_COUNT,
    MAX_REQUEST_SIZE,
    CompactedError,
    EtcdClient,
    LeaseNotFoundError,
    Operation,
    TransactionReply,
    build_delete,
    build_get,
    build_large_write,
    build_put,
    compare_revision,
    compare_value,
    get_prefix_end,
)
from costage.store.etcd.commit_leases import COMMIT_LEASE_MARGIN, Lease
from costage.store.log import deltas as log
from costage.store.log.deltas import Checkpoint, Leader, LoggedState, LogStatus
from costage.store.log.pages import FILE_PAGE_PREFIX, PageSnapshot, get_group_range, select_excess_groups
from costage.store.log.recovery import begin_recovery

LEASE_DURATION = 2.2
"""How long after sending a successful heartbeat the leader may answer from memory."""
TAKEOVER_TIMEOUT = 2.5
"""How long a standby must see no heartbeat. It exceeds the lease by more than any difference of clock rates."""
MAX_DELTA_SIZE = MAX_REQUEST_SIZE - 2**16
"""The largest compressed delta in one transaction. The margin holds its keys and conditions."""
COMMIT_LEASE_DURATION = 20
"""Of the etcd lease by which etcd refuses a late delta. Deltas share it while it ends before their deadlines."""

_COMMIT_LEASE_INTERVAL = 4.0
_MAX_PAGE_COUNT = 128 - MAX_FRAGMENT_COUNT  # etcd allows 128 operations in a transaction.
_MAX_PAGE_BATCH_SIZE = 512 * 2**10
_DELTA_PART_SIZE = 2 * 2**20
_MAX_DELETED_GROUP_COUNT = 100
_MAX_ETCD_PAGE_SIZE = MAX_DELTA_SIZE // 2
_LARGE_PAGE_RETRY_INTERVAL = 30.0

_logger = logging.getLogger(__name__)


class PageSegmentStore(Protocol):
    async def save_segment(self, segment: Segment) -> str: ...
    async def ensure_segment(self, segment_id: str) -> bytes: ...
    def retain_page_segments(self, segment_ids: Collection[str]) -> None: ...


def _build_trim(end_sequence: int) -> list[Operation]:
    return [
        build_delete(log.DELTA_PREFIX, log.get_delta_key(end_sequence)),
        build_delete(log.DELTA_PART_PREFIX, log.get_delta_part_prefix(end_sequence)),
    ]


class LogWriter:
    """One term of leadership. Every method raises NotLeaderError once the term has ended, and waits out an outage."""

    def __init__(
        self,
        etcd: EtcdClient,
        logged: LoggedState,
        status: LogStatus,
        broker: str,
        min_epoch: int,
        segments: PageSegmentStore | None = None,
    ) -> None:
        """Without `segments`, all pages go to etcd, and a later leader's checkpoints move the excess."""
        self._segments = segments
        self._etcd = etcd
        self._logged = logged
        # The clock keeps epochs increasing even if etcd and every reachable peer have lost the latest one.
        self.epoch = max(status.leader.epoch + 1, min_epoch, int(time.time()))
        self._leader_value = encode_value(Leader(self.epoch, broker), LEADER_FORMAT_VERSION)
        self._fences = [compare_value(log.LEADER_KEY, self._leader_value)]
        self._election_conditions = [
            compare_revision(log.LEADER_KEY, status.leader_revision),
            compare_revision(log.HEARTBEAT_KEY, status.heartbeat_revision),
            compare_revision(log.HEAD_KEY, status.head_revision),
        ]
        self.head = status.head
        """The latest position known to be committed."""
        self._checkpoint = status.checkpoint
        self._checkpoint_revision = status.checkpoint_revision
        self.lease_deadline = 0.0
        self.lapse_count = 0
        """How often the lease has been renewed so late that another broker may have led meanwhile."""
        self._has_failed_heartbeat = False
        self._commit_lease = "", -math.inf
        """Its id, and when it expires."""
        self.entry_listener: Callable[[Mapping[bytes, bytes], int], None] = lambda entries, revision: None
        """Called with the committed changes of keys outside the log."""
        self.delta_listener: Callable[[Position, Position, bytes, list[Change]], None] = lambda *arguments: None
        """Called after each commit with the previous and the new head, the entry and its changes."""

    def has_lease(self) -> bool:
        return time.monotonic() < self.lease_deadline

    async def _run_transaction(
        self, conditions: Sequence[Operation], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionReply:
        while True:
            try:
                return await self._etcd.transact(conditions, success, failure)
            except UnavailableError as error:
                _logger.warning("retrying a transaction: %s", error)

    async def _confirm_leadership(self) -> None:
        """A damaged member that has missed an election accepts the former leader's transactions."""
        while not self.has_lease():
            try:
                reply = await self._etcd.read_keys([log.LEADER_KEY])
            except UnavailableError as error:
                _logger.warning("retrying to confirm the leadership: %s", error)
                continue
            if [entry.value for entry in reply.list_entries()] != [self._leader_value]:
                raise self._end_term("etcd names another leader")
            return

    async def _put_once(
        self, key: bytes, value: bytes, conditions: Sequence[Operation], operations: Sequence[Operation]
    ) -> int:
        """Put `key` together with `operations`, and return the revision.

        After a timeout the repeated transaction fails its conditions, and the key tells whether the first one won.
        """
        reply = await self._run_transaction(conditions, [*operations, build_put(key, value)], [build_get(key)])
        await self._confirm_leadership()
        if reply.succeeded:
            return reply.header.revision
        for entry in reply.list_entries():
            if entry.value == value:
                return entry.mod_revision
        raise self._end_term(f"etcd refused its write of {key.decode()}")

    def _end_term(self, cause: str) -> NotLeaderError:
        self.lease_deadline = 0.0
        return NotLeaderError(f"the broker is not the leader of epoch {self.epoch}: {cause}")

    async def claim_leadership(self) -> None:
        """Succeeds only if neither a heartbeat nor a delta was committed after the constructor's `status`."""
        puts = [build_put(log.HEAD_KEY, encode_value(self.head))]
        await self._put_once(log.LEADER_KEY, self._leader_value, self._election_conditions, puts)

    async def renew_lease(self, agent_count: int, etcd: EtcdClient | None = None) -> str | None:
        """Send one heartbeat, and return the standby that asks for the leadership, if any.

        Another thread must pass its own `etcd` client.
        """
        transact = partial((etcd or self._etcd).transact, self._fences, timeout=LEASE_DURATION, needs_witness=True)
        reads = [build_get(log.HEAD_KEY), build_get(log.CHALLENGER_KEY)]
        try:
            # A heartbeat that commits without a witness gives no lease, but keeps the standbys from taking over.
            if self._has_failed_heartbeat:
                await transact([build_put(log.PROBE_KEY, b"")])
            sent_at, known_head = time.monotonic(), self.head
            reply = await transact([build_put(log.HEARTBEAT_KEY, encode_value(agent_count)), *reads])
        except UnavailableError as error:
            _logger.warning("heartbeat failed: %s", error)
            self._has_failed_heartbeat = True
            return None
        self._has_failed_heartbeat = False
        if not reply.succeeded:
            raise self._end_term("etcd refused its heartbeat")
        values = {entry.key: entry.value for entry in reply.list_entries()}
        if decode_value(values[log.HEAD_KEY], Position).precedes(known_head):
            raise self._end_term(f"etcd has lost delta {known_head.sequence}")
        self.lapse_count += 0 < self.lease_deadline < time.monotonic() - log.HEARTBEAT_INTERVAL
        self.lease_deadline = sent_at + LEASE_DURATION
        if log.CHALLENGER_KEY not in values:
            return None
        challenger: Leader = decode_value(values[log.CHALLENGER_KEY], Leader)
        return challenger.broker if challenger.epoch == self.epoch else None

    async def resign(self, successor: str | None) -> None:
        """Spare the standbys their timeout. No heartbeat may be in progress."""
        self.lease_deadline = 0.0
        put_leader = build_put(log.LEADER_KEY, encode_value(Leader(self.epoch, None, successor), LEADER_FORMAT_VERSION))
        with contextlib.suppress(UnavailableError):
            await self._etcd.transact(self._fences, [put_leader], timeout=0.5)

    async def _grant_commit_lease(self, duration: int) -> tuple[str, float]:
        while True:
            try:
                grant = await self._etcd.call("lease/grant", {"TTL": duration}, Lease)
                return grant.lease_id, time.monotonic() + grant.remaining_seconds
            except UnavailableError as error:
                _logger.warning("retrying the grant of an etcd lease: %s", error)

    async def maintain_commit_lease(self) -> None:
        """Spare each commit the round trip of a grant."""
        while True:
            self._commit_lease = await self._grant_commit_lease(COMMIT_LEASE_DURATION)
            await asyncio.sleep(_COMMIT_LEASE_INTERVAL)

    async def _build_deadline_put(self, deadline: float) -> Operation:
        """Return an operation that fails its transaction after `deadline`, also one that a network has held back."""
        (lease_id, expires_at), max_expiry_time = self._commit_lease, deadline - COMMIT_LEASE_MARGIN
        min_expiry_time = time.monotonic() + COMMIT_LEASE_DURATION / 2
        while not min_expiry_time < expires_at <= max_expiry_time:
            # One second is left for the grant.
            if (duration := int(max_expiry_time - time.monotonic()) - 1) < 1:
                raise TimeoutError
            lease_id, expires_at = await self._grant_commit_lease(min(duration, COMMIT_LEASE_DURATION))
            min_expiry_time = -math.inf
            if duration >= COMMIT_LEASE_DURATION:
                self._commit_lease = lease_id, expires_at
        return {"request_put": {"key": log.COMMIT_LEASE_KEY, "value": b"", "lease": lease_id}}

    async def commit_changes(
        self, changes: list[Change], now: float, entries: Mapping[bytes, bytes] = {}, deadline: float = math.inf
    ) -> None:
        """Append the changes that were applied to the state since the previous commit, as one delta.

        `entries` are keys outside the log that the changes need. They take no further round trip if they fit.
        At `deadline`, on the monotonic clock, the term ends, and a delta that has not committed never will.
        """
        delta = Delta(self.head.sequence + 1, self.epoch, now, changes)
        self._logged.state.check_version(changes)
        data = encode_state(log.LogEntry(self.head.digest, delta), self._logged.state.cluster_version)
        decode_value(data, log.LogEntry)  # An undecodable delta would stop every follower, also after a restart.
        position = log.compute_position(delta, data)
        conditions = [*self._fences, compare_value(log.HEAD_KEY, encode_value(self.head))]
        value = data
        if len(data) > MAX_DELTA_SIZE:
            prefix, size = log.get_delta_part_prefix(delta.sequence, self.epoch), _DELTA_PART_SIZE
            parts = {prefix + b"%020d" % offset: data[offset : offset + size] for offset in range(0, len(data), size)}
            value, entries = log.LARGE_DELTA_MARKER + prefix, {**entries, **parts}
        writes = build_large_write(log.get_delta_key(position.sequence), value)
        try:
            async with asyncio.timeout(deadline - time.monotonic() if deadline < math.inf else None):
                if len(entries) < _MAX_PAGE_COUNT - 1 and len(data) + sum(map(len, entries.values())) <= MAX_DELTA_SIZE:
                    writes += [build_put(key, value) for key, value in entries.items()]
                else:
                    await self.write_entries(entries)
                    entries = {}
                revision = await self._put_head(position, conditions, writes, deadline)
        except TimeoutError:
            raise self._end_term(f"delta {delta.sequence} did not commit before its requests expired") from None
        previous, self.head = self.head, position
        self._logged.advance_position(delta, data)
        self.entry_listener(entries, revision)
        self.delta_listener(previous, position, data, changes)

    async def _put_head(
        self, position: Position, conditions: Sequence[Operation], writes: Sequence[Operation], deadline: float
    ) -> int:
        while True:
            deadline_puts = [await self._build_deadline_put(deadline)] if deadline < math.inf else []
            try:
                return await self._put_once(log.HEAD_KEY, encode_value(position), conditions, [*writes, *deadline_puts])
            except LeaseNotFoundError:
                self._commit_lease = "", -math.inf

    async def write_entries(self, entries: Mapping[bytes, bytes]) -> None:
        """Put keys outside the log, and delete those whose value is empty."""
        pending = list(entries.items())
        while pending:
            writes, batch, size = list[Operation](), {}, 0
            while pending and len(writes) < _MAX_PAGE_COUNT and size < _MAX_PAGE_BATCH_SIZE:
                key, value = pending.pop()
                writes += build_large_write(key, value)
                batch[key], size = value, size + len(value)
            if not (reply := await self._run_transaction(self._fences, writes)).succeeded:
                raise self._end_term(f"etcd refused its write of {key.decode()}")
            self.entry_listener(batch, reply.header.revision)

    def can_extend_checkpoint(self) -> bool:
        """A state from a peer does not tell which pages changed between etcd's checkpoint and its own position."""
        return self._logged.base_sequence <= self._checkpoint.position.sequence

    def prepare_checkpoint(self) -> tuple[Checkpoint, PageSnapshot]:
        if not self.can_extend_checkpoint():
            raise IntegrityError(f"the pages that changed before delta {self._logged.base_sequence} are unknown")
        checkpoint, snapshot = self._logged.take_snapshot(is_full=False)
        return replace(self._checkpoint, position=checkpoint.position, counters=checkpoint.counters), snapshot

    async def write_checkpoint(self, checkpoint: Checkpoint, snapshot: PageSnapshot) -> None:
        """Store a snapshot whose changes are all committed, then trim the log and compact etcd.

        Both stop at the previous checkpoint, so that a follower that is slightly behind need not reload.
        """
        previous_revision = self._checkpoint_revision
        await self._write_pages(checkpoint, snapshot, _build_trim(self._checkpoint.position.sequence + 1))
        if previous_revision:
            with contextlib.suppress(UnavailableError):
                await self._etcd.compact(previous_revision)

    async def rewrite_state(self, source: StateSource = StateSource.UNCONFIRMED) -> None:
        """Atomically replace the content of etcd with the state in memory, which every follower then reloads."""
        state = self._logged.state
        self._logged.detach_from_log()
        begin_recovery(state, self.epoch, time.time(), source)
        state.epoch, state.sequence = self.epoch, max(state.sequence, self.head.sequence) + 1
        position = Position(state.epoch, state.sequence, os.urandom(16))
        checkpoint, snapshot = self._logged.take_snapshot(is_full=True)
        operations = [
            *_build_trim(position.sequence),
            build_delete(log.PAGE_PREFIX, log.get_page_prefix(self.epoch)),
            build_put(log.HEAD_KEY, encode_value(position)),
        ]
        await self._write_pages(
            replace(checkpoint, position=position, page_generation=self.epoch), snapshot, operations
        )
        self.head = self._logged.position = position

    async def _move_pages_to_segments(
        self, segments: PageSegmentStore, checkpoint: Checkpoint, snapshot: PageSnapshot
    ) -> tuple[Checkpoint, list[Operation]]:
        """Return a checkpoint that names the new segments, and the deletions that must commit together with it."""
        prefix = log.get_page_prefix(checkpoint.page_generation)
        file_prefix = prefix + FILE_PAGE_PREFIX.encode()
        segment_ids, deletions = dict(checkpoint.page_segments), list[Operation]()
        try:
            entries = await self._etcd.scan(file_prefix, get_prefix_end(file_prefix), keys_only=True)
            stored_indexes = {int(entry.key.removeprefix(file_prefix)) for entry in entries}
            for group in select_excess_groups(stored_indexes | snapshot.file_page_indexes):
                start, end = (prefix + name.encode() for name in get_group_range(group))
                pages = {}
                if group in segment_ids:
                    pages = decode_value(await segments.ensure_segment(segment_ids[group]), Segment).pages
                entries = await self._etcd.scan(start, end) if stored_indexes else []
                pages |= {entry.key.removeprefix(prefix).decode(): entry.value for entry in entries}
                pages |= await asyncio.to_thread(snapshot.encode_group, group)
                segment_ids[group] = await segments.save_segment(Segment(pages=pages))
                snapshot.discard_group(group)
                deletions += [build_delete(start, end)] if entries else []
                if len(deletions) == _MAX_DELETED_GROUP_COUNT:
                    break
        except (UnavailableError, CompactedError, IntegrityError) as error:
            _logger.warning("leaving file pages in etcd until the next checkpoint: %s", error)
        return replace(checkpoint, page_segments=segment_ids), deletions

    async def _save_large_page(self, name: str, data: bytes) -> str:
        if not self._segments:
            raise ProtocolError(f"page {name} has {len(data)} bytes: the limit is {_MAX_ETCD_PAGE_SIZE}")
        while True:
            try:
                return await self._segments.save_segment(Segment(pages={name: data}))
            except UnavailableError as error:
                _logger.warning("retrying to save page %s as a segment: %s", name, error)
                await asyncio.sleep(_LARGE_PAGE_RETRY_INTERVAL)

    async def _write_pages(
        self, checkpoint: Checkpoint, snapshot: PageSnapshot, operations: Sequence[Operation]
    ) -> None:
        if self._segments:
            checkpoint, deletions = await self._move_pages_to_segments(self._segments, checkpoint, snapshot)
            operations = [*operations, *deletions]
        # The second condition stops a delayed duplicate from overwriting a page of a later checkpoint.
        conditions = [*self._fences, compare_revision(log.CHECKPOINT_KEY, self._checkpoint_revision)]
        prefix = log.get_page_prefix(checkpoint.page_generation)
        segment_ids = dict(checkpoint.page_segments)
        index: int | None = 0
        while index is not None:
            pages, index = await asyncio.to_thread(snapshot.encode_pages, index, _MAX_PAGE_COUNT, _MAX_PAGE_BATCH_SIZE)
            writes = []
            for name, data in pages.items():
                segment_ids.pop(log.get_large_page_group(name), None)
                if len(data) <= _MAX_ETCD_PAGE_SIZE:
                    writes += build_large_write(prefix + name.encode(), data)
                else:
                    segment_ids[log.get_large_page_group(name)] = await self._save_large_page(name, data)
                    operations = [*operations, *build_large_write(prefix + name.encode(), b"")]
            if writes and not (await self._run_transaction(conditions, writes)).succeeded:
                raise self._end_term("etcd refused its checkpoint")
        checkpoint = replace(checkpoint, page_segments=segment_ids)
        self._checkpoint_revision = await self._put_once(
            log.CHECKPOINT_KEY, encode_value(checkpoint), conditions, operations
        )
        self._checkpoint = checkpoint
        self._logged.finish_checkpoint(checkpoint)
        if self._segments:
            self._segments.retain_page_segments(checkpoint.page_segments.values())
