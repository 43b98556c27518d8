"""Stores on the block servers, for a recovery, a label for each named output and a marker for each removed one."""

import asyncio
import contextlib
import itertools
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

import msgspec

from costage.broker.core_runner import CoreRunner
from costage.broker.recovery.names import find_output
from costage.broker.request_guard import RECEIPT_RETENTION
from costage.model.errors import CostageError, UnavailableError
from costage.model.paths import normalize_path
from costage.model.placement import accepts_replicas, is_label_quorum, list_label_servers
from costage.model.records import Output, Removal, RemovedContent, Replica, ReplicaState, Server, ServerState
from costage.model.state import Change
from costage.protocol.block import PieceKey
from costage.protocol.block_admin import MARKER_GENERATION_BASE, MAX_PIECES_PER_REQUEST, TOMBSTONE_LIFETIME, Label
from costage.protocol.rpc_base import BrokerRequest
from costage.protocol.upload_api import CommitUpload, FinishTask
from costage.protocol.user_api import RemoveOutput, RemoveOutputs, RenameOutput
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

_MARKERS_PER_SITE = 2
_BACKGROUND_BATCH_SIZE = 100
_MAX_BATCH_COUNT = 32
_RETRY_INTERVAL = 5.0
_REPLY_TIMEOUT = 2.0
"""After this time the sender receives the cause of the delay, and repeats its request."""
_MARKER_TIME_MARGIN = 60.0
"""Bounds the lag of `RemovedContent.removed_at`, which is the time of the previous delta."""
_NameRequest = CommitUpload | FinishTask | RemoveOutput | RemoveOutputs | RenameOutput

_Item = int | RemovedContent
"""The file id of an output to label, or a removal to mark."""


@dataclass
class _Progress:
    """The writes of an item that too few servers have stored."""

    version: float = 0.0
    keys: set[str | int] = field(default_factory=set)
    """The content id of the output, and its paths since its last durable label, until another output takes them."""
    holders: set[str] = field(default_factory=set)
    targets: set[str] = field(default_factory=set)
    is_durable: asyncio.Event = field(default_factory=asyncio.Event)
    is_urgent: bool = False
    """An urgent write is queued or running."""


def encode_marker(removed: RemovedContent) -> PieceKey:
    return PieceKey(
        removed.content_id, MARKER_GENERATION_BASE + (removed.removed_at // 60 << 32) + removed.committed_at
    )


def decode_marker(marker: PieceKey) -> RemovedContent:
    minute, committed_at = divmod(marker.generation - MARKER_GENERATION_BASE, 1 << 32)
    return RemovedContent(marker.content_id, committed_at, 60 * minute)


def _needs_label(output: Output) -> bool:
    return not output.is_lost and (bool(output.renamed_at) or (output.task_index is not None and output.is_complete))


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
        self._urgent_tasks: set[asyncio.Task[None]] = set()
        self._progress: dict[_Item, _Progress] = {}
        self._file_ids: defaultdict[str | int, set[_Item]] = defaultdict(set)
        """By each of `_Progress.keys`."""
        self._unmarked: dict[RemovedContent, None] = {}
        """The removals in `_progress`, oldest first."""
        self._write_counts: Counter[_Item] = Counter()
        # The previous leader may have stopped before it wrote these.
        records: list[Output | RemovedContent] = [*filter(_needs_label, state.outputs.values())]
        records += state.removed_contents.values()
        records.sort(key=lambda record: record.named_at if isinstance(record, Output) else record.removed_at)
        items = list(map(self._track_record, records))
        self._background_items = dict.fromkeys(items)
        self._failed_items: dict[_Item, None] = {}
        self._failed_servers: set[str] = set()
        self._marked_ids: set[int] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._has_urgent_items, self._has_changed_disks = asyncio.Event(), asyncio.Event()
        self._has_changed_disks.set()
        state.observers.append(self._observe_change)

    def _track_record(self, record: Output | RemovedContent) -> _Item:
        item = record.file_id if isinstance(record, Output) else record
        progress = self._progress.setdefault(item, _Progress())
        if isinstance(record, Output):
            progress.version, progress.holders = record.renamed_at, set()
            for previous_holder in self._file_ids.pop(record.path, ()):
                self._progress[previous_holder].keys.remove(record.path)
            for key in (record.path, record.content_id):
                progress.keys.add(key)
                self._file_ids[key].add(item)
        else:
            self._unmarked[record] = None
        return item

    def _finish_item(self, item: _Item) -> None:
        if progress := self._progress.pop(item, None):
            progress.is_durable.set()
            if isinstance(item, RemovedContent):
                del self._unmarked[item]
                self._marked_ids.add(item.content_id)
                for file_id in list(self._file_ids.get(item.content_id, ())):
                    self._finish_item(file_id)
            for key in progress.keys:
                self._file_ids[key].remove(item)
                if not self._file_ids[key]:
                    del self._file_ids[key]

    def _queue_urgent_item(self, item: _Item) -> None:
        self._urgent_items[item], self._progress[item].is_urgent = None, True
        self._has_urgent_items.set()

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, RemovedContent) or (isinstance(new, Output) and _needs_label(new)):
            self._queue_urgent_item(self._track_record(new))
        elif isinstance(new, Replica) and old and new.is_durable and new.state is ReplicaState.SEALED:
            self._background_items[new.file_id] = None
        elif isinstance(new, Server) and _get_disk_state(new) != _get_disk_state(old):
            self._has_changed_disks.set()

    def is_label_pending(self, output: Output) -> bool:
        """Return whether a server that is not lost may lack the label. A new leader finds it only in the state."""
        queues = self._progress, self._background_items, self._failed_items, self._write_counts
        return any(output.file_id in queue for queue in queues)

    def _list_awaited_items(self, request: _NameRequest) -> list[_Item]:
        """A repeated request changes nothing, so the items are derived from the request, not from its changes."""
        keys: Iterable[str | int] = ()
        match request:
            case CommitUpload():
                keys = [normalize_path(request.spec.path)]
            case RenameOutput():
                keys = [normalize_path(request.new_path)]
            case FinishTask():
                keys = request.content_ids
        oldest_time = request.condition.first_time - _MARKER_TIME_MARGIN
        removals = itertools.takewhile(lambda removed: removed.removed_at >= oldest_time, reversed(self._unmarked))
        return [*(item for key in keys for item in self._file_ids.get(key, ())), *removals]

    async def wait_for_labels(self, request: BrokerRequest[Any]) -> None:
        """Return once a recovery would find the change of names that `request` has made, or raise UnavailableError."""
        items = self._list_awaited_items(request) if isinstance(request, _NameRequest) else []
        awaited = {item: self._progress[item] for item in items}
        for item, progress in awaited.items():
            if not progress.is_urgent:
                self._queue_urgent_item(item)
        try:
            async with asyncio.timeout(_REPLY_TIMEOUT):
                for progress in awaited.values():
                    await progress.is_durable.wait()
        except TimeoutError:
            names = ", ".join(sorted(progress.targets - progress.holders))
            cause = f"the block servers {names} have not stored it" if names else "too few block servers are reachable"
            raise UnavailableError(f"the change has taken effect, but is not yet durable: {cause}") from None

    async def run_forever(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._write_background_items())
                tasks.create_task(self._maintain_markers())
                while True:
                    await self._has_urgent_items.wait()
                    while len(self._urgent_tasks) >= _MAX_BATCH_COUNT:
                        await asyncio.wait(self._urgent_tasks, return_when=asyncio.FIRST_COMPLETED)
                    self._start_urgent_write()
        finally:
            # A restore may have ended the term, so that no successor knows of the latest commits.
            self._start_urgent_write()
            await asyncio.wait(self._urgent_tasks, timeout=_REPLY_TIMEOUT)
            for task in self._tasks:
                task.cancel()

    def _start_urgent_write(self) -> None:
        """Each write is a task of its own, so that a mute server delays no later one."""
        items, self._urgent_items = list(self._urgent_items), {}
        self._has_urgent_items.clear()
        for item in items:
            self._background_items.pop(item, None)

        async def write_items() -> None:
            for start in range(0, len(items), MAX_PIECES_PER_REQUEST):
                await self._write_batch(items[start : start + MAX_PIECES_PER_REQUEST])
            for progress in filter(None, map(self._progress.get, items)):
                progress.is_urgent = False

        self._urgent_tasks.add(task := self._add_task(asyncio.create_task(write_items())))
        task.add_done_callback(self._urgent_tasks.discard)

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
            self._marked_ids &= state.removed_contents.keys()
            expired_ids = [key for key in self._marked_ids if state.removed_contents[key].committed_at < oldest_time]
            self._runner.apply_changes(Removal("RemovedContent", key) for key in expired_ids)
            self._marked_ids.difference_update(expired_ids)

    def _list_marker_candidates(self) -> dict[str, list[str]]:
        """Return by site the servers that may store markers."""
        servers, sites = self._state.servers, defaultdict(list)
        reachable_names = sorted(name for name, server in servers.items() if server.is_reachable)
        preferred_names = [name for name in reachable_names if accepts_replicas(servers[name])]
        for name in preferred_names if is_label_quorum(servers, preferred_names) else reachable_names:
            sites[servers[name].site].append(name)
        return sites

    async def _write_batch(
        self, items: list[_Item], skipped_servers: Iterable[str] = ()
    ) -> Iterable[asyncio.Task[None]]:
        """Wait until each item is durable, or all its writes have ended. Return the writes that still run."""
        batches: defaultdict[str, dict[_Item, Label | PieceKey]] = defaultdict(dict)
        has_removals = any(isinstance(item, RemovedContent) for item in items)
        candidates = self._list_marker_candidates() if has_removals else {}
        try:
            for item in items:
                for name, value in self._list_writes(item, candidates):
                    batches[name][item] = value
                    if item in self._progress:
                        self._progress[item].targets.add(name)
            with self._count_writes(items):
                await self._runner.wait_for_commit()
        except UnavailableError:
            self._failed_items |= dict.fromkeys(items)
            return ()
        for name in skipped_servers:
            self._failed_items |= dict.fromkeys(batches.pop(name, ()))
        pending = {self._add_task(asyncio.create_task(self._send_batch(*pair))) for pair in batches.items()}
        with self._count_writes(items):
            await asyncio.sleep(0)  # Each task counts its own writes once it has started.
        while pending and not self._progress.keys().isdisjoint(items):
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        self._failed_items |= dict.fromkeys(item for item in items if item in self._progress)
        return pending

    @contextlib.contextmanager
    def _count_writes(self, items: list[_Item]) -> Iterator[None]:
        self._write_counts.update(items)
        try:
            yield
        finally:
            self._write_counts.subtract(items)
            for item in items:
                if not self._write_counts[item]:
                    del self._write_counts[item]

    def _list_writes(self, item: _Item, candidates: dict[str, list[str]]) -> list[tuple[str, Label | PieceKey]]:
        if isinstance(item, RemovedContent):
            marker = encode_marker(item)
            return [(name, marker) for each in candidates.values() for name in _choose_marker_servers(each, marker[0])]
        if not ((output := find_output(self._runner.follower.namespace, item)) and _needs_label(output)):
            if item in self._progress and not (output is None and self._has_unmarked_content(item)):
                self._finish_item(item)
            return []
        value = msgspec.msgpack.encode(output)
        return [
            (name, Label(PieceKey(replica.content_id, replica.generation), output.renamed_at, value))
            for replica in self._state.files.list_replicas(item)
            if replica.state is not ReplicaState.DELETING
            for name in list_label_servers(self._state.layouts[replica.layout_id], replica.content_id, replica.size)
        ]

    def _has_unmarked_content(self, file_id: int) -> bool:
        """The marker of a removed output takes the place of its label."""
        keys = self._progress[file_id].keys
        return any(self._state.removed_contents.get(key) in self._unmarked for key in keys if isinstance(key, int))

    def _record_holder(self, name: str, item: _Item, version: float) -> None:
        if (progress := self._progress.get(item)) and progress.version == version:
            progress.holders.add(name)
            if is_label_quorum(self._state.servers, progress.holders):
                self._finish_item(item)

    async def _send_batch(self, name: str, batch: dict[_Item, Label | PieceKey]) -> None:
        server = self._state.servers[name]
        if server.is_reachable:
            admin = ServerAdmin(self._pool, server)
            labels = [value for value in batch.values() if isinstance(value, Label)]
            try:
                with self._count_writes(list(batch)):
                    # The search finds a label only beside its piece.
                    missing_keys = set(await admin.write_labels(labels) if labels else ())
                    await admin.record_tombstones([value for value in batch.values() if isinstance(value, PieceKey)])
            except CostageError:
                self._failed_servers.add(name)
            else:
                for item, value in batch.items():
                    if not (isinstance(value, Label) and value.key in missing_keys):
                        self._record_holder(name, item, value.version if isinstance(value, Label) else 0.0)
                return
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
