"""Stores on the block servers, for a recovery, a label for each named output and a marker for each removed one."""

import asyncio
import contextlib
import itertools
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

import msgspec

from costage.broker.core_runner import CoreRunner
from costage.broker.recovery.names import find_output
from costage.broker.request_guard import RECEIPT_RETENTION
from costage.model.errors import CostageError, UnavailableError
from costage.model.placement import accepts_replicas, list_label_servers
from costage.model.records import Output, Removal, RemovedContent, Replica, ReplicaState, Server, ServerState
from costage.model.state import Change
from costage.protocol.block import PieceKey
from costage.protocol.block_admin import MAX_PIECES_PER_REQUEST, TOMBSTONE_LIFETIME, Label
from costage.protocol.rpc_base import BrokerRequest
from costage.protocol.upload_api import CommitUpload, FinishTask
from costage.protocol.user_api import RemoveOutput, RemoveOutputs, RenameOutput
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

MARKER_GENERATION_BASE = 1 << 63
"""A removal marker is a tombstone whose generation is this base plus the fields of its `RemovedContent`.

It applies to every replica at every site. The tombstone of a replica does not, since a move leaves one too."""

_MARKERS_PER_SITE = 2
_BACKGROUND_BATCH_SIZE = 100
_MAX_BATCH_COUNT = 32
_RETRY_INTERVAL = 5.0
_REPLY_DELAY_LIMIT = 2.0
"""A broker that is cut off from the block servers still answers, and stores the labels when it reaches them again."""
_NAME_REQUESTS = (CommitUpload, FinishTask, RemoveOutput, RemoveOutputs, RenameOutput)

_Item = int | RemovedContent
"""The file id of an output to label, or a removal to mark."""


def encode_marker(removed: RemovedContent) -> PieceKey:
    return PieceKey(
        removed.content_id, MARKER_GENERATION_BASE + (removed.removed_at // 60 << 32) + removed.committed_at
    )


def decode_marker(marker: PieceKey) -> RemovedContent:
    minute, committed_at = divmod(marker.generation - MARKER_GENERATION_BASE, 1 << 32)
    return RemovedContent(marker.content_id, committed_at, 60 * minute)


def _needs_label(output: Output) -> bool:
    return bool(output.renamed_at) or (output.task_index is not None and output.is_complete)


def _get_disk_state(server: Change | None) -> tuple[str, bool] | None:
    return (server.inventory_id, accepts_replicas(server)) if isinstance(server, Server) else None


def _choose_marker_servers(names: list[str], content_id: int) -> set[str]:
    """The names are far apart in the sorted list, and so usually those of different hosts."""
    offsets = (index * len(names) // _MARKERS_PER_SITE for index in range(_MARKERS_PER_SITE))
    return {names[(content_id + offset) % len(names)] for offset in offsets}


class LabelWriter:
    def __init__(self, runner: CoreRunner, pool: ConnectionPool) -> None:
        self._runner = runner
        self._state = state = runner.follower.state
        self._pool = pool
        self._urgent_items: dict[_Item, None] = {}
        self._urgent_stored = asyncio.Event()
        """Set once one server has stored each of `_urgent_items`, or all have failed to."""
        self._awaited_events: set[asyncio.Event] = set()
        # The previous leader may have stopped before it wrote these.
        outputs = sorted(filter(_needs_label, state.outputs.values()), key=lambda output: output.named_at)
        items: list[_Item] = [*(output.file_id for output in outputs), *state.removed_contents.values()]
        self._background_items = dict.fromkeys(items)
        self._failed_items: dict[_Item, None] = {}
        self._failed_servers: set[str] = set()
        self._marked_ids: set[int] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._has_urgent_items, self._has_changed_disks = asyncio.Event(), asyncio.Event()
        self._has_changed_disks.set()
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, RemovedContent) or (isinstance(new, Output) and _needs_label(new)):
            self._urgent_items[new.file_id if isinstance(new, Output) else new] = None
            self._awaited_events.add(self._urgent_stored)
            self._has_urgent_items.set()
        elif isinstance(new, Replica) and old and new.is_durable and new.state is ReplicaState.SEALED:
            self._background_items[new.file_id] = None
        elif isinstance(new, Server) and _get_disk_state(new) != _get_disk_state(old):
            self._has_changed_disks.set()

    async def wait_for_labels(self, request: BrokerRequest[Any]) -> None:
        """Delay the reply to a change of names until a recovery would find that change."""
        if isinstance(request, _NAME_REQUESTS):
            await self._wait_until_stored()

    async def _wait_until_stored(self) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_REPLY_DELAY_LIMIT):
                for event in list(self._awaited_events):
                    await event.wait()

    async def run_forever(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._write_background_items())
                tasks.create_task(self._maintain_markers())
                while True:
                    await self._has_urgent_items.wait()
                    while len(self._awaited_events) > _MAX_BATCH_COUNT:
                        await next(iter(self._awaited_events - {self._urgent_stored})).wait()
                    self._start_urgent_write()
        finally:
            # A restore may have ended the term, so that no successor knows of the latest commits.
            self._start_urgent_write()
            await self._wait_until_stored()
            for task in self._tasks:
                task.cancel()

    def _start_urgent_write(self) -> None:
        """Each write is a task of its own, so that a mute server delays no later one."""
        items, is_stored = list(self._urgent_items), self._urgent_stored
        self._urgent_items, self._urgent_stored = {}, asyncio.Event()
        self._has_urgent_items.clear()
        for item in items:
            self._background_items.pop(item, None)

        async def write_items() -> None:
            try:
                for start in range(0, len(items), MAX_PIECES_PER_REQUEST):
                    await self._write_batch(items[start : start + MAX_PIECES_PER_REQUEST])
            finally:
                is_stored.set()
                self._awaited_events.discard(is_stored)

        self._add_task(asyncio.create_task(write_items()))

    def _add_task(self, task: asyncio.Task[None]) -> asyncio.Task[None]:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _write_background_items(self) -> None:
        retry_at = 0.0
        while True:
            if time.monotonic() >= retry_at:
                retry_at = time.monotonic() + _RETRY_INTERVAL
                self._background_items, self._failed_items = self._failed_items | self._background_items, {}
                self._failed_servers.clear()
                with contextlib.suppress(UnavailableError):
                    self._expire_removals()
            # The latest changes go first, so that retries do not delay them.
            items = list(itertools.islice(reversed(self._background_items), _BACKGROUND_BATCH_SIZE))
            for item in items:
                del self._background_items[item]
            await asyncio.gather(*await self._write_batch(items, self._failed_servers))
            await asyncio.sleep(0 if items else _RETRY_INTERVAL / 10)

    def _expire_removals(self) -> None:
        state, oldest_time = self._state, self._runner.get_time() - RECEIPT_RETENTION
        if not state.recoveries:
            expired_ids = [key for key in self._marked_ids if state.removed_contents[key].committed_at < oldest_time]
            self._runner.apply_changes(Removal("RemovedContent", key) for key in expired_ids)
            self._marked_ids.difference_update(expired_ids)

    def _list_marker_candidates(self) -> dict[str, list[str]]:
        """Return by site the servers that may store markers."""
        sites = defaultdict(list)
        for name, server in sorted(self._state.servers.items()):
            if server.is_reachable and accepts_replicas(server):
                sites[server.site].append(name)
        return sites

    async def _write_batch(
        self, items: list[_Item], skipped_servers: Iterable[str] = ()
    ) -> Iterable[asyncio.Task[None]]:
        """Wait until one server has stored each item, or all have failed to. Return the writes that still run."""
        batches: defaultdict[str, dict[_Item, Label | PieceKey]] = defaultdict(dict)
        has_removals = any(isinstance(item, RemovedContent) for item in items)
        candidates = self._list_marker_candidates() if has_removals else {}
        try:
            for item in items:
                for name, value in self._list_writes(item, candidates):
                    batches[name][item] = value
            await self._runner.wait_for_commit()
        except UnavailableError:
            self._failed_items |= dict.fromkeys(items)
            return ()
        for name in skipped_servers:
            self._failed_items |= dict.fromkeys(batches.pop(name, ()))
        unstored_items = {item for batch in batches.values() for item in batch}
        pending = {
            self._add_task(asyncio.create_task(self._send_batch(name, batch, unstored_items)))
            for name, batch in batches.items()
        }
        while pending and unstored_items:
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        return pending

    def _list_writes(self, item: _Item, candidates: dict[str, list[str]]) -> list[tuple[str, Label | PieceKey]]:
        if isinstance(item, RemovedContent):
            if not candidates:
                self._failed_items[item] = None
            marker = encode_marker(item)
            return [(name, marker) for each in candidates.values() for name in _choose_marker_servers(each, marker[0])]
        if not ((output := find_output(self._runner.follower.namespace, item)) and _needs_label(output)):
            return []
        value = msgspec.msgpack.encode(output)
        return [
            (name, Label(PieceKey(replica.content_id, replica.generation), output.renamed_at, value))
            for replica in self._state.files.list_replicas(item)
            if replica.state is not ReplicaState.DELETING
            for name in list_label_servers(self._state.layouts[replica.layout_id], replica.content_id, replica.size)
        ]

    async def _send_batch(self, name: str, batch: dict[_Item, Label | PieceKey], unstored_items: set[_Item]) -> None:
        server = self._state.servers[name]
        if server.is_reachable:
            admin = ServerAdmin(self._pool, server)
            try:
                if labels := [value for value in batch.values() if isinstance(value, Label)]:
                    await admin.write_labels(labels)
                await admin.record_tombstones(keys := [each for each in batch.values() if isinstance(each, PieceKey)])
            except CostageError:
                self._failed_servers.add(name)
            else:
                self._marked_ids.update(key.content_id for key in keys if key[0] in self._state.removed_contents)
                return unstored_items.difference_update(batch)
        if server.state in (ServerState.UP, ServerState.UNREACHABLE):
            self._failed_items |= dict.fromkeys(batch)

    async def _maintain_markers(self) -> None:
        while True:
            await self._has_changed_disks.wait()
            self._has_changed_disks.clear()
            if not await self._copy_markers():
                self._has_changed_disks.set()
                await asyncio.sleep(_RETRY_INTERVAL)

    async def _copy_markers(self) -> bool:
        """Give each site the markers that it has lost with a disk, or will lose with a drain. Return False to retry."""
        candidates = self._list_marker_candidates()
        counts: defaultdict[str, Counter[PieceKey]] = defaultdict(Counter)
        markers: set[PieceKey] = set()
        oldest_time = self._state.time - TOMBSTONE_LIFETIME

        async def list_markers(server: Server) -> bool:
            after_key = None
            with contextlib.suppress(CostageError):
                while keys := await ServerAdmin(self._pool, server).list_tombstones(after_key, MARKER_GENERATION_BASE):
                    markers.update(key for key in keys if decode_marker(key).removed_at > oldest_time)
                    counts[server.site].update(keys if server.name in candidates.get(server.site, ()) else ())
                    after_key = keys[-1]
                return True
            return False

        async def write_markers(name: str, keys: list[PieceKey]) -> bool:
            with contextlib.suppress(CostageError):
                await ServerAdmin(self._pool, self._state.servers[name]).record_tombstones(keys)
                return True
            return False

        servers = [server for server in self._state.servers.values() if server.is_reachable]
        results = await asyncio.gather(*map(list_markers, servers))
        while keys := [markers.pop() for _ in range(min(len(markers), MAX_PIECES_PER_REQUEST))]:
            batches = defaultdict(list)
            for key, (site, names) in itertools.product(keys, candidates.items()):
                if counts[site][key] < min(_MARKERS_PER_SITE, len(names)):
                    for name in _choose_marker_servers(names, key.content_id):
                        batches[name].append(key)
            results += await asyncio.gather(*itertools.starmap(write_markers, batches.items()))
            await asyncio.sleep(0)
        return all(results)
