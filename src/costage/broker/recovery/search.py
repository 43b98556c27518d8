"""Replays from the block servers what missing deltas did: new replicas, deletions and renames."""

import asyncio
import contextlib
import itertools
import logging
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Container, Iterable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from costage.broker.core_runner import CoreRunner
from costage.broker.recovery.absent_outputs import AbsentOutputs
from costage.broker.recovery.labels import decode_marker, encode_marker
from costage.broker.recovery.layouts import HeldBlocks, find_layout, infer_holdings, is_piece_in_layout
from costage.broker.recovery.names import assign_name, build_output, find_output, list_conflicts, parse_manifest
from costage.broker.request_guard import RECEIPT_RETENTION
from costage.broker.storage.task_runs import record_removed_results
from costage.model.config import ClusterConfig, load_config
from costage.model.errors import CostageError, UnavailableError, UsageError
from costage.model.file_table import FileTable, ReplicaColumns
from costage.model.id_sets import ContentIndex, Integers
from costage.model.identity import Identity
from costage.model.placement import OUTPUT_SITE_COUNT
from costage.model.records import (
    PROVISIONAL_GENERATION_BASE,
    FileInfo,
    MissingNames,
    Output,
    PendingOutput,
    RecallCompletion,
    Removal,
    Replica,
    ReplicaRemoval,
    ReplicaState,
    Server,
    ServerState,
    Upload,
    UploadManifest,
    UploadState,
)
from costage.model.segments import SegmentKind
from costage.model.state import Change
from costage.model.striping.geometry import Layout
from costage.model.striping.health import Holding, is_recoverable
from costage.protocol.block import ConnectionFailedError, PieceKey
from costage.protocol.block_admin import MARKER_GENERATION_BASE, CopyFile, CopyReplica, CopyServer, PieceInfo
from costage.protocol.capabilities import RequestClass, load_authority
from costage.protocol.tls import create_client_context
from costage.store.catalog import Catalog
from costage.store.pending_names import may_hide_names
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

_SERVER_CONCURRENCY = 128
_FILE_CONCURRENCY = 32
_CATALOG_BATCH_SIZE = 10_000
_RETRY_INTERVAL = 1.0
_MAX_GUESSING_ROUNDS = 3

_logger = logging.getLogger(__name__)

_Item = TypeVar("_Item")
_Source = tuple[int, str]
"""The generation and the site of a replica."""


@dataclass
class _Candidate:
    """A file with pieces that the state does not expect."""

    holders: defaultdict[_Source, set[str]] = field(default_factory=lambda: defaultdict(set))
    manifest: UploadManifest | None = None
    archive_file: FileInfo | None = None
    copied_sources: frozenset[_Source] = frozenset()
    """The replicas of a cached file that a copy at their site has replaced."""
    failed_round_count: int = 0


def _index_contents(files: FileTable) -> ContentIndex:
    def select_files(columns: ReplicaColumns) -> tuple[Integers, Integers]:
        file_ids, positions = np.unique(columns["file_id"], return_index=True)
        return columns["content_id"][positions].view(np.int64), file_ids

    return ContentIndex(map(select_files, files.iterate_columns()))


def _find_archive_files(catalog: Catalog, file_count: int, content_ids: Container[int]) -> list[FileInfo]:
    batches = (range(start, start + _CATALOG_BATCH_SIZE) for start in range(0, file_count, _CATALOG_BATCH_SIZE))
    return [file for batch in batches for file in catalog.get_files(batch) if file.content_id in content_ids]


async def _find_expired_markers(content_ids: set[int], admin: ServerAdmin) -> set[int]:
    """Return those of `content_ids` of which the server has had a removal marker."""
    found_ids, index = set(), 0
    while page := await admin.list_expired_markers(index):
        found_ids.update(content_ids.intersection(page))
        index += len(page)
    return found_ids


async def _run_concurrently(action: Callable[[_Item], Awaitable[None]], items: Iterable[_Item], limit: int) -> None:
    """An item whose action fails is left for the next pass."""
    remaining_items = iter(list(items))

    async def run_actions() -> None:
        for item in remaining_items:
            try:
                await action(item)
            except CostageError as error:
                _logger.debug("postponing %s: %s", item, error)
            await asyncio.sleep(0)

    await asyncio.gather(*(run_actions() for _ in range(limit)))


class PieceSearch:
    """Every step is idempotent, so a new leader starts again from the first server.

    What an earlier step has made invisible to that listing is in the state's `PendingOutput` records.
    """

    def __init__(self, runner: CoreRunner, content_key: bytes, pool: ConnectionPool) -> None:
        self._runner = runner
        self._context = runner.core.context
        self._state = state = runner.follower.state
        self._content_key = content_key
        self._pool = pool
        self._initial_files = state.files.take_snapshot(state.files.list_page_indexes())
        self._initial_layouts = dict(state.layouts)
        """The broker removes a layout that no recorded replica uses."""
        self._initial_index: ContentIndex | None = None
        self._absent_outputs = AbsentOutputs(FileTable())
        pending_outputs = state.pending_outputs.values()
        self._recovered_file_ids = {each.content_id: each.file_id for each in pending_outputs if each.file_id >= 0}
        self.removed_servers: Container[str] = ()
        """The servers that the configuration no longer has."""
        self._listed_servers: set[str] = set()
        self._candidates: defaultdict[int, _Candidate] = defaultdict(_Candidate)
        self._pending_ids: set[int] = set()
        """The content ids of the candidates that have pieces which were not yet examined."""
        self._tombstones: set[tuple[int, int, str]] = set()
        self._tombstoned_ids: set[int] = set()
        self._removed_ids: set[int] = set()
        """The content ids that have a removal marker."""
        self._unapplied_markers = set(map(encode_marker, state.removed_contents.values()))
        """Those of the state's records may not have reached a server."""
        self._suspect_file_ids = {each.file_id for each in pending_outputs if each.may_be_removed}
        """The outputs that lose their names unless a server has their data."""
        self._labels = {each.content_id: each.label for each in pending_outputs if each.label}
        self._labelled_ids = defaultdict[str, set[int]](set)
        """By path, the outputs with data that the present state had given it before the restore."""
        for label in (label for label in self._labels.values() if label.size):
            self._labelled_ids[label.path].add(label.content_id)
        """By content id, the latest label, or else the manifest's name, until the output has that name."""

    def observe_change(self, old: Change | None, new: Change | None) -> None:
        match new:
            case Replica(state=ReplicaState.DELETING) if self._state.is_generation_under_recovery(new.generation):
                self._tombstones.add((new.content_id, new.generation, new.site))

    async def run_pass(self) -> None:
        """Account for the pieces of each server that answers, and end the recovery once no server or output is left."""
        # With millions of files, this takes longer than the leader's lease.
        if self._initial_index is None:
            self._absent_outputs = await asyncio.to_thread(AbsentOutputs, self._initial_files)
            self._initial_index = await asyncio.to_thread(_index_contents, self._initial_files)
        await _run_concurrently(self._list_server, self._list_pending_servers(), _SERVER_CONCURRENCY)
        for kind in (SegmentKind.FILES, SegmentKind.OUTPUTS):
            self._context.namespace.require_segments(kind)
        await self._identify_archive_files()
        await _run_concurrently(self._apply_marker, self._unapplied_markers, 1)
        known_ids = [content_id for content_id in self._pending_ids if self._find_file_id(content_id) is not None]
        await _run_concurrently(self._recover_file, known_ids, _FILE_CONCURRENCY)
        await self._examine_absent_outputs()
        await _run_concurrently(self._remove_erased_output, self._suspect_file_ids, 1)
        await _run_concurrently(self._apply_label, self._labels, 1)
        versions: defaultdict[str, list[int]] = defaultdict(list)
        new_outputs = map(self._describe_output, self._pending_ids.difference(known_ids))
        for output in sorted(new_outputs, key=lambda output: (-output.renamed_at, output.saved_at)):
            versions[output.path].append(output.content_id)
        await _run_concurrently(self._recover_versions, versions.values(), _FILE_CONCURRENCY)
        # The last renames may have freed further paths.
        await _run_concurrently(self._apply_label, self._labels, 1)
        self._record_unlisted_outputs()
        self._record_progress()

    def _record_unlisted_outputs(self) -> None:
        """Requests for the path of a committed output wait until it is listed, since an append would replace it."""
        state = self._state
        for content_id, label in self._labels.items():
            if label.renamed_at and self._find_file_id(content_id) is None:
                is_removed = content_id in self._removed_ids or content_id in state.removed_contents
                old = state.pending_outputs.get(content_id)
                pending = None if is_removed else replace(old or PendingOutput(content_id, -1), label=label)
                if pending != old:
                    self._runner.apply_changes([pending or Removal("PendingOutput", content_id)])

    async def _examine_absent_outputs(self) -> None:
        state, server_names = self._state, [server.name for server in self._list_pending_servers()]
        missing_names = max((each.missing_names for each in state.recoveries.values()), default=MissingNames.NONE)
        if missing_names is MissingNames.ANY and not may_hide_names(state, server_names):
            await _run_concurrently(self._mark_absent_output, self._absent_outputs.list_file_ids(), 1)
        if not server_names and (records := self._list_absent_outputs()):
            find_removals = partial(_find_expired_markers, {pending.content_id for pending in records})
            removed_ids: set[int] = set()

            async def query_server(name: str) -> None:
                removed_ids.update(await self._call_server(name, find_removals))

            await _run_concurrently(query_server, self._listed_servers, _SERVER_CONCURRENCY)
            await _run_concurrently(partial(self._resolve_absent_output, removed_ids), records, _FILE_CONCURRENCY)

    def _list_absent_outputs(self) -> list[PendingOutput]:
        return [pending for pending in self._state.pending_outputs.values() if pending.is_absent]

    async def _mark_absent_output(self, file_id: int) -> None:
        # Earlier releases may have stored no piece of an empty output.
        if (output := find_output(self._context.namespace, file_id)) and (output.size or output.renamed_at):
            self._runner.apply_changes([replace(self._get_pending_output(output), is_absent=True)])
        self._absent_outputs.discard_contents(each.content_id for each in self._initial_files.list_replicas(file_id))

    async def _resolve_absent_output(self, removed_ids: set[int], pending: PendingOutput) -> None:
        """Without evidence of its removal, an output is lost: a disk that has returned old lacks its pieces too."""
        state, file_id = self._state, pending.file_id
        has_blocks = bool(await self._list_stored_replicas(file_id))
        if self._list_pending_servers():
            return
        if (output := find_output(self._context.namespace, file_id)) and output.content_id in self._pending_ids:
            return
        unsearched_sites = {each.site for name, each in state.servers.items() if name not in self._listed_servers}
        if output and not has_blocks:
            if output.content_id in removed_ids or self._get_pending_output(output).may_be_removed:
                self._remove_output(output)
            elif not unsearched_sites:
                self._runner.apply_changes(
                    ReplicaRemoval(file_id, each.site) for each in state.files.list_replicas(file_id)
                )
                self._runner.apply_changes([replace(output, is_lost=True)])
                _logger.error("no block server has data of the output %s", output.path)
        self._runner.apply_changes([replace(state.pending_outputs[pending.content_id], is_absent=False)])

    def _name_lost_outputs(self) -> None:
        """A dataset must fail, not shrink, if the servers of one of its outputs were given up."""
        for pending in list(self._state.pending_outputs.values()):
            if pending.was_listed and pending.label and self._find_file_id(pending.content_id) is None:
                conflicts = list_conflicts(self._context.namespace, pending.label.path)
                if all(holder.named_at < pending.label.named_at for holder in conflicts):
                    self._assign_name(replace(pending.label, file_id=self._state.next_file_id, is_lost=True))
                    _logger.error("no block server has data of the output %s", pending.label.path)

    def _list_pending_servers(self) -> list[Server]:
        """An operator gives up a lost server by draining it, or by removing it from the configuration."""
        return [
            server
            for name, server in sorted(self._state.servers.items())
            if name not in self._listed_servers
            and not (
                server.state is ServerState.LOST
                and ((server.is_draining and not server.may_be_resumed) or name in self.removed_servers)
            )
        ]

    def _record_progress(self) -> None:
        names = tuple(server.name for server in self._list_pending_servers())
        output_count = sum(self._candidates[content_id].manifest is not None for content_id in self._pending_ids)
        has_open_items = self._suspect_file_ids or self._unapplied_markers or self._list_absent_outputs()
        if is_finished := not (names or output_count or has_open_items):
            self._name_lost_outputs()
        for recovery in list(self._state.recoveries.values()):
            if is_finished:
                self._runner.apply_changes([Removal("PendingOutput", key) for key in self._state.pending_outputs])
                self._runner.apply_changes([Removal("Recovery", recovery.epoch)])
            elif names != recovery.pending_servers or recovery.never_listed_servers is None:
                _logger.warning("the search for outputs awaits %d copies and the servers %s", output_count, names)
                previous_names = recovery.never_listed_servers
                unlisted = tuple(name for name in names if previous_names is None or name in previous_names)
                self._runner.apply_changes([replace(recovery, pending_servers=names, never_listed_servers=unlisted)])

    def _find_file_id(self, content_id: int) -> int | None:
        assert self._initial_index
        if content_id in self._recovered_file_ids:
            return self._recovered_file_ids[content_id]
        for file_id in self._initial_index.list_candidates(content_id):
            if self._initial_files.list_replicas(file_id)[0].content_id == content_id:
                return file_id
        return None

    def _find_replica(self, key: PieceKey, site: str) -> Replica | None:
        file_id = self._find_file_id(key.content_id)
        replica = None if file_id is None else self._state.files.get_replica(file_id, site)
        return replica if replica and replica.generation == key.generation else None

    async def _list_server(self, server: Server) -> None:
        admin, after_key = ServerAdmin(self._pool, server), None
        while True:
            page = await admin.list_inventory(after_key)
            self._skip_lost_job_ids(piece.key for piece in page.pieces)
            self._absent_outputs.discard_contents(piece.key.content_id for piece in page.pieces)
            for piece in page.pieces:
                if self._state.is_generation_under_recovery(piece.key.generation):
                    self._examine_piece(server, piece)
            if (after_key := page.next_key) is None:
                break
        while keys := await admin.list_tombstones(after_key):
            self._skip_lost_job_ids(keys)
            for key in keys:
                if key.generation >= MARKER_GENERATION_BASE:
                    self._removed_ids.add(key.content_id)
                    self._unapplied_markers.add(key)
                elif self._state.is_generation_under_recovery(key.generation):
                    self._examine_tombstone(server.site, key)
            after_key = keys[-1]
        self._listed_servers.add(server.name)

    def _skip_lost_job_ids(self, keys: Iterable[PieceKey]) -> None:
        """A piece or tombstone from before an empty state shows that the cluster has issued job ids and names."""
        for recovery in [each for each in self._state.recoveries.values() if not each.lost_since]:
            # Earlier states have used fewer ids than there were seconds.
            next_job_id = int(recovery.started_at)
            if recovery.next_job_id < next_job_id and any(recovery.follows_generation(key.generation) for key in keys):
                self._runner.apply_changes([replace(recovery, next_job_id=next_job_id, missing_names=MissingNames.ANY)])

    def _examine_piece(self, server: Server, piece: PieceInfo) -> None:
        content_id, generation = piece.key
        if piece.label:
            label = msgspec.msgpack.decode(piece.label, type=Output)
            if content_id not in self._labels or label.renamed_at > self._labels[content_id].renamed_at:
                self._labels[content_id] = label
        if replica := self._find_replica(piece.key, server.site):
            layout = self._state.layouts[replica.layout_id]
            is_deleted = replica.state is ReplicaState.DELETING
            # An output's repair may have finished since, and its sources may be gone.
            is_unsealed = replica.state is ReplicaState.FILLING and piece.record
            if is_deleted or (
                not is_unsealed and is_piece_in_layout(layout, content_id, server.name, piece.block_numbers)
            ):
                return
        candidate = self._candidates[content_id]
        candidate.holders[generation, server.site].update([server.name], layout.servers if replica else ())
        candidate.manifest = candidate.manifest or parse_manifest(piece, self._content_key)
        self._pending_ids.add(content_id)

    def _examine_tombstone(self, site: str, key: PieceKey) -> None:
        self._tombstones.add((*key, site))
        self._tombstoned_ids.add(key.content_id)
        if (replica := self._find_replica(key, site)) and replica.state is not ReplicaState.DELETING:
            self._runner.apply_changes([replace(replica, state=ReplicaState.DELETING)])
            if replica.is_durable:
                self._suspect_removal(replica)

    async def _apply_marker(self, marker: PieceKey) -> None:
        content_id, removed = marker.content_id, decode_marker(marker)
        # The writer may still repeat its commit, whose receipt is lost.
        if (
            removed.committed_at > self._state.time - RECEIPT_RETENTION
            and content_id not in self._state.removed_contents
        ):
            self._runner.apply_changes([removed])
        file_id = self._find_file_id(content_id)
        if file_id is not None and (output := find_output(self._context.namespace, file_id)):
            self._remove_output(output)
        self._unapplied_markers.remove(marker)

    def _remove_output(self, output: Output) -> None:
        replicas = self._list_live_replicas(output.file_id)
        self._runner.apply_changes(replace(replica, state=ReplicaState.DELETING) for replica in replicas)
        self._runner.apply_changes([Removal("Output", output.path)])
        self._context.record_output_deletion(output, "it was deleted or replaced after the restored state")
        # A displaced output has its former path in its label.
        self._reopen_tasks(output, self._labels.get(output.content_id, output).path)

    def _has_other_version(self, path: str, content_id: int) -> bool:
        holder = self._context.namespace.get_output(path)
        holder_ids = {holder.content_id} if holder and holder.size else set()
        return bool(holder_ids.union(self._labelled_ids.get(path, ())) - {content_id})

    def _reopen_tasks(self, output: Output, path: str) -> None:
        """`output` has lost `path`. A complete present state has recorded that, unless the job had completed."""
        job_ids = filter(None, {output.job_id, *(run.job_id for run in output.task_runs)})
        jobs = map(self._context.namespace.find_job, job_ids)
        # A rerun would overwrite a user's correction.
        if any(recovery.missing_names is not MissingNames.NONE for recovery in self._state.recoveries.values()) or (
            any(status.was_completed for _, status in filter(None, jobs))
            and not self._has_other_version(path, output.content_id)
        ):
            record_removed_results(self._context, self._state.time, Identity(output.owner), [output])

    def _get_pending_output(self, file: Output | Replica) -> PendingOutput:
        pending = self._state.pending_outputs.get(file.content_id)
        return replace(pending, file_id=file.file_id) if pending else PendingOutput(file.content_id, file.file_id)

    def _suspect_removal(self, file: Output | Replica) -> None:
        if not (pending := self._get_pending_output(file)).may_be_removed:
            self._runner.apply_changes([replace(pending, may_be_removed=True)])
        # A conflict of names is found again in each pass, but is examined only once.
        if isinstance(file, Replica) or not pending.may_be_removed:
            self._suspect_file_ids.add(file.file_id)

    async def _identify_archive_files(self) -> None:
        candidates = {content_id: self._candidates[content_id] for content_id in self._pending_ids}
        if unknown_ids := {key for key, each in candidates.items() if not (each.manifest or each.archive_file)}:
            catalog, file_count = self._runner.follower.catalog, self._state.next_file_id
            for file in await asyncio.to_thread(_find_archive_files, catalog, file_count, unknown_ids):
                candidates[file.content_id].archive_file = file
                self._recovered_file_ids[file.content_id] = file.file_id
                unknown_ids.remove(file.content_id)
            self._pending_ids -= unknown_ids

    def _list_live_replicas(self, file_id: int | None) -> list[Replica]:
        replicas = [] if file_id is None else self._state.files.list_replicas(file_id)
        return [replica for replica in replicas if replica.state is not ReplicaState.DELETING]

    async def _list_stored_replicas(self, file_id: int) -> list[Replica]:
        """Return the live replicas of which a listed server has a piece."""
        stored = []
        for replica in self._list_live_replicas(file_id):
            names = {name for name, server in self._state.servers.items() if server.site == replica.site}
            if await self._query_blocks(PieceKey(replica.content_id, replica.generation), names):
                stored.append(replica)
        return stored

    async def _remove_erased_output(self, file_id: int) -> None:
        """Remove an output that has a tombstone and no data. A site that lost its disks has lost its tombstones too."""
        # Until every server has answered, the data may be in a replica that was created after the backup.
        is_decided, examined = not self._list_pending_servers(), self._list_live_replicas(file_id)
        stored = await self._list_stored_replicas(file_id) if is_decided else examined
        empty_copies = {(each.site, each.generation) for each in examined if each not in stored}
        output = find_output(self._context.namespace, file_id)
        replicas = self._list_live_replicas(file_id)
        if output and output.content_id in self._pending_ids:
            return
        # A repair may have started between the tombstones of the two replicas.
        if output and not any(
            each.is_readable and (each.site, each.generation) not in empty_copies for each in replicas
        ):
            if is_decided:
                self._remove_output(output)
            elif not (pending := self._get_pending_output(output)).is_absent:
                self._runner.apply_changes([replace(pending, is_absent=True)])
        if is_decided:
            self._suspect_file_ids.remove(file_id)

    async def _apply_label(self, content_id: int) -> None:
        file_id, label = self._find_file_id(content_id), self._labels[content_id]
        if file_id is not None and (output := find_output(self._context.namespace, file_id)):
            if label.renamed_at >= output.renamed_at and label.path != output.path:
                # The label stays, because the tombstone or label of the path's holder may be on a late server.
                self._assign_name(replace(label, file_id=file_id))
                if label.renamed_at > output.renamed_at:
                    self._reopen_tasks(output, output.path)
            else:
                del self._labels[content_id]
                if (pending := self._state.pending_outputs.get(content_id)) and pending.file_id < 0:
                    self._runner.apply_changes([Removal("PendingOutput", content_id)])

    def _assign_name(self, output: Output) -> None:
        def may_displace(holder: Output) -> bool:
            label = self._labels.get(holder.content_id, holder)
            # Only a label proves that the newer output is not an upload whose commit was refused.
            is_replaced = holder.named_at < output.named_at and (bool(output.renamed_at) or self._is_deleted(holder))
            return is_replaced or (label.renamed_at > holder.renamed_at and label.path != holder.path)

        for holder in list_conflicts(self._context.namespace, output.path):
            if holder.named_at < output.named_at:
                self._suspect_removal(holder)
        self._record_commit(output)
        for displaced in assign_name(self._runner, output, may_displace):
            label = self._labels.setdefault(displaced.content_id, displaced)
            if (pending := self._get_pending_output(displaced)).label != label:
                self._runner.apply_changes([replace(pending, label=label)])

    def _record_commit(self, label: Output) -> None:
        """A writer that missed the reply repeats its commit. That must succeed, also after a rename or a removal."""
        state, candidate = self._state, self._candidates.get(label.content_id)
        is_recent = label.renamed_at and label.saved_at > state.time - RECEIPT_RETENTION
        manifest = candidate.manifest if candidate and is_recent else None
        if manifest and not manifest.is_staged and label.content_id not in state.uploads:
            fields = label.content_id, label.file_id, manifest.path, label.owner, label.size, UploadState.COMMITTED
            self._runner.apply_changes([Upload(*fields, label.saved_at, output=replace(label, path=manifest.path))])

    def _is_deleted(self, output: Output) -> bool:
        """A restripe or a move to another site leaves a tombstone too, but also a new replica."""
        generations = (replica.generation for replica in self._list_live_replicas(output.file_id))
        replica_count = sum(map(self._state.is_generation_under_recovery, generations))
        return output.content_id in self._tombstoned_ids and replica_count < OUTPUT_SITE_COUNT

    def _describe_output(self, content_id: int) -> Output:
        manifest = self._candidates[content_id].manifest
        assert manifest
        return self._labels.get(content_id) or build_output(content_id, manifest)

    async def _recover_versions(self, content_ids: list[int]) -> None:
        """The first version gets the name: that with the latest label, or else the oldest one, which none replaced."""
        for content_id in content_ids:
            await self._recover_file(content_id)

    def _may_be_needed(self, content_id: int) -> bool:
        state, candidate, file_id = self._state, self._candidates[content_id], self._find_file_id(content_id)
        if file_id is not None and self._context.namespace.get_files([file_id]):
            return True
        if (
            (pending := state.pending_outputs.get(content_id))
            and pending.was_uncommitted
            and content_id not in self._labels
        ):
            return False
        generations = [generation for generation, _ in candidate.holders]
        if upload := state.uploads.get(content_id):
            # Only a replica that the broker created later shows that the output outlived the recorded state.
            is_committed = upload.state is UploadState.COMMITTED
            generations = [each for each in generations if is_committed and each < PROVISIONAL_GENERATION_BASE]
        pairs = itertools.product(state.recoveries.values(), generations)
        return (
            candidate.manifest is not None
            and content_id not in state.removed_contents
            and content_id not in self._removed_ids
            and any(recovery.covers_generation(generation) for recovery, generation in pairs)
        )

    async def _recover_file(self, content_id: int) -> None:
        candidate, replicas = self._candidates[content_id], []
        while self._may_be_needed(content_id):
            listed_count = len(self._listed_servers)
            try:
                replicas = await self._recover_replicas(content_id, candidate)
                break
            except CostageError:
                # The others may suffice without a server that has stopped answering since it was listed.
                if len(self._listed_servers) == listed_count:
                    raise
        # A user may have removed the file meanwhile.
        if replicas and self._may_be_needed(content_id):
            if (file_id := self._find_file_id(content_id)) is None:
                file_id = self._state.next_file_id
            if not self._context.namespace.get_files([file_id]):
                label = self._labels[content_id] = self._describe_output(content_id)
                self._assign_name(replace(label, file_id=file_id))
            self._recovered_file_ids[content_id] = file_id
            self._runner.apply_changes(self._list_adoptions(file_id, replicas))
            if (pending := self._state.pending_outputs.get(content_id)) and pending.is_absent:
                self._runner.apply_changes([replace(pending, is_absent=False)])
        self._pending_ids.remove(content_id)

    def _list_adoptions(self, file_id: int, replicas: list[tuple[Replica, Layout]]) -> list[Change]:
        changes: list[Change] = []
        sealed = {each.site: each for each in self._list_live_replicas(file_id) if each.state is ReplicaState.SEALED}
        if not (sealed or replicas[0][0].is_durable):
            changes.append(RecallCompletion(file_id, max(each.started_at for each in self._state.recoveries.values())))
        for replica, layout in replicas:
            present = sealed.get(replica.site)
            if present is None or self._state.is_generation_under_recovery(present.generation):
                changes += [layout] * (layout.layout_id not in self._state.layouts)
                changes.append(replace(replica, file_id=file_id))
        return changes

    async def _call_server(self, name: str, call: Callable[[ServerAdmin], Awaitable[_Item]]) -> _Item:
        try:
            return await call(ServerAdmin(self._pool, self._state.servers[name]))
        except CostageError:
            self._listed_servers.discard(name)
            raise

    async def _query_blocks(self, key: PieceKey, names: set[str]) -> HeldBlocks:
        listed_names = sorted(names & self._listed_servers)
        calls = (self._call_server(name, lambda admin: admin.describe_pieces([key])) for name in listed_names)
        pairs = zip(listed_names, await asyncio.gather(*calls), strict=True)
        return {name: set(piece.block_numbers) for name, pieces in pairs for piece in pieces}

    async def _recover_replicas(self, content_id: int, candidate: _Candidate) -> list[tuple[Replica, Layout]]:
        """Return a sealed replica, without a file id, for each site that has the whole file or has now received it."""
        file, is_output = candidate.manifest or candidate.archive_file, candidate.manifest is not None
        assert file
        found: dict[str, tuple[int, Layout]] = {}
        unmatched: dict[_Source, list[Holding]] = {}
        for (generation, site), names in sorted(candidate.holders.items()):
            is_copied = (generation, site) in candidate.copied_sources
            if (content_id, generation, site) not in self._tombstones and not is_copied:
                held = await self._query_blocks(PieceKey(content_id, generation), names)
                all_layouts = (self._initial_layouts | self._state.layouts).values()
                layouts = [each for each in all_layouts if each.site == site]
                if is_output:
                    layouts = [each for each in layouts if each.parity_count or len(each.servers) == 1]
                if layout := find_layout(layouts, content_id, file.size, held):
                    found[site] = generation, layout
                elif holdings := infer_holdings(site, content_id, file.size, held):
                    unmatched[generation, site] = holdings
        if not found and (copy := await self._copy_with_guessed_layouts(content_id, file, unmatched)):
            found[copy[1].site] = copy
            if not is_output:
                candidate.copied_sources |= {source for source in unmatched if source[1] == copy[1].site}
                candidate.copied_sources -= {(copy[0], copy[1].site)}
        # Otherwise a large cache would fill its disks, and no output could be copied until the search has ended.
        # A server that joined after the backup may be listed only after the copy.
        for generation, site in candidate.copied_sources:
            await self._delete_pieces(PieceKey(content_id, generation), candidate.holders[generation, site])
        if is_output and len(found) == 1:
            # If this fails, a repair gives the output its second replica.
            with contextlib.suppress(UnavailableError):
                unmatched = {source: holdings for source, holdings in unmatched.items() if source[1] not in found}
                if copy := await self._copy_with_guessed_layouts(content_id, file, unmatched):
                    found[copy[1].site] = copy
        return [
            (Replica(0, site, ReplicaState.SEALED, generation, each.layout_id, file.size, content_id, is_output), each)
            for site, (generation, each) in found.items()
            if (content_id, generation, site) not in self._tombstones
        ]

    async def _delete_pieces(self, key: PieceKey, names: set[str]) -> None:
        async def delete_piece(name: str) -> None:
            await ServerAdmin(self._pool, self._state.servers[name]).delete_pieces([key])

        await _run_concurrently(delete_piece, sorted(names & self._listed_servers), _SERVER_CONCURRENCY)

    async def _copy_with_guessed_layouts(
        self, content_id: int, file: UploadManifest | FileInfo, holdings: dict[_Source, list[Holding]]
    ) -> tuple[int, Layout] | None:
        """Copy from one or two replicas with each combination of stripe widths, those of known layouts first."""
        layouts = (self._initial_layouts | self._state.layouts).values()
        known_widths = {(layout.site, layout.data_count) for layout in layouts if layout.parity_count}

        def count_unknown_widths(sources: list[CopyReplica]) -> int:
            widths = {(each.layout.site, each.layout.data_count) for each in sources if each.layout.parity_count}
            return len(widths - known_widths)

        guesses = [
            [CopyReplica(generation, each.layout) for (generation, _), each in zip(group, guess, strict=True)]
            for group in [*itertools.combinations(holdings, 1), *itertools.permutations(holdings, 2)]
            for guess in itertools.product(*(holdings[source] for source in group))
            if is_recoverable(file.size, guess)
        ]
        # A copy with a wrong width ends only by a timeout, so unknown widths wait until no server can bring the blocks.
        is_last_resort = not self._list_pending_servers()
        failure_count = 0
        for sources in sorted(guesses, key=count_unknown_widths):
            layout = self._choose_destination(content_id, sources[0].layout.site)
            if layout and (is_last_resort or not count_unknown_widths(sources)):
                try:
                    return await self._copy_file(content_id, file, sources, layout), layout
                except CostageError as error:
                    _logger.debug("cannot copy the content %016x: %s", content_id, error)
                    failure_count += bool(count_unknown_widths(sources))
        # The pieces of an abandoned upload fail every guess, and must not keep the recovery open.
        candidate = self._candidates[content_id]
        candidate.failed_round_count += 0 < failure_count == len(guesses)
        if guesses and candidate.failed_round_count < _MAX_GUESSING_ROUNDS:
            raise UnavailableError(f"no copy of the content {content_id:016x} has succeeded")
        return None

    def _choose_destination(self, content_id: int, site: str) -> Layout | None:
        index = self._context.servers
        layouts = [
            layout
            for layout in index.list_active_layouts(site)
            if layout.tolerates_loss(set(layout.servers) - self._listed_servers)
        ]
        return layouts[content_id % len(layouts)] if layouts else None

    async def _copy_file(
        self, content_id: int, file: UploadManifest | FileInfo, sources: list[CopyReplica], layout: Layout
    ) -> int:
        """Return the generation of the new replica."""
        # Another generation, because the parity blocks of the old one may belong to other stripes.
        generation = max(recovery.next_generation for recovery in self._state.recoveries.values()) - 1
        generation -= layout.layout_id
        sites, listed = {source.layout.site for source in sources}, map(self._state.servers.get, self._listed_servers)
        servers = [CopyServer(each.name, each.site, each.address) for each in listed if each and each.site in sites]
        record = file.encode() if isinstance(file, UploadManifest) else b""
        destination = CopyReplica(generation, layout)
        request = CopyFile(content_id, file.size, sources, destination, servers, RequestClass.REPAIR, record)
        copier = random.choice([each for each in servers if each.site == layout.site])
        try:
            await ServerAdmin(self._pool, copier).copy_file(replace(request, combines_sources=len(sources) > 1))
        except ConnectionFailedError:
            self._listed_servers.discard(copier.name)
            raise
        return generation


def connect_block_servers(config: ClusterConfig, site: str) -> ConnectionPool:
    capability = load_authority(config.security_directory).issue_service_capability("broker", RequestClass.REPAIR)
    return ConnectionPool(site, capability, create_client_context(config.security_directory), config.servers)


async def finish_recoveries(runner: CoreRunner, pool: ConnectionPool, content_key: bytes, config_path: Path) -> None:
    state = runner.follower.state
    if not state.recoveries:
        return
    search = PieceSearch(runner, content_key, pool)
    state.observers.append(search.observe_change)
    configured_names, loaded_time = set(state.servers), None
    while state.recoveries:
        # Servers join and leave the file without a restart of the broker.
        with contextlib.suppress(OSError, UsageError):
            if (modified_time := config_path.stat().st_mtime_ns) != loaded_time:
                config = await asyncio.to_thread(load_config, config_path)
                configured_names, loaded_time = {server.name for server in config.servers}, modified_time
            search.removed_servers = state.servers.keys() - configured_names
        with contextlib.suppress(UnavailableError):
            await search.run_pass()
        await asyncio.sleep(_RETRY_INTERVAL)
    state.observers.remove(search.observe_change)
    _logger.info("finished the search for outputs on the block servers")
