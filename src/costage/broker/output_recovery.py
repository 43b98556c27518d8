"""Recovers outputs from the manifests on the block servers, after committed deltas were lost or a backup restored."""

import asyncio
import contextlib
import logging
import posixpath
from collections import defaultdict
from collections.abc import Iterable

import msgspec
import numpy as np
from msgspec.structs import replace

from costage.broker.core_runner import CoreRunner
from costage.model.errors import AccessDeniedError, CostageError, UnavailableError, UsageError
from costage.model.file_table import FileTable, ReplicaColumns
from costage.model.id_sets import ContentIndex, Integers
from costage.model.identity import Identity
from costage.model.layout import Layout, count_blocks
from costage.model.paths import OUTPUT_ROOT, normalize_path
from costage.model.placement import derive_request_key
from costage.model.records import Output, Removal, Replica, ReplicaState, Server, ServerState, UploadManifest
from costage.model.segments import CANONICAL_CHECKSUM
from costage.model.state import Change
from costage.protocol.block import PieceKey
from costage.protocol.block_admin import CopyFile, CopyReplica, CopyServer, PieceInfo
from costage.protocol.capabilities import RequestClass, load_authority
from costage.protocol.tls import create_client_context
from costage.store.output_names import check_output_name
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

_CONCURRENCY = 32
_RETRY_INTERVAL = 0.5
_WARNING_ATTEMPT_COUNT = 60

_logger = logging.getLogger(__name__)

HeldBlocks = dict[str, set[int]]
"""The block numbers of each piece of one replica, by server."""


def parse_manifest(piece: PieceInfo, content_key: bytes) -> UploadManifest | None:
    """Return the piece's manifest, unless it has none or its writer forged it."""
    with contextlib.suppress(msgspec.DecodeError, UnicodeError, UsageError):
        manifest = msgspec.msgpack.decode(piece.record, type=UploadManifest)
        is_valid = manifest.size >= 0 and CANONICAL_CHECKSUM.fullmatch(manifest.checksum)
        if is_valid and derive_request_key(content_key, manifest.owner, manifest.upload_id) == piece.key.content_id:
            return replace(manifest, path=normalize_path(manifest.path))
    return None


def find_layout(layouts: Iterable[Layout], site: str, content_id: int, size: int, held: HeldBlocks) -> Layout | None:
    """Return a layout under which the `held` blocks are a readable replica, or None for an unfinished one.

    If its layout is not among `layouts`, the result has the id 0 and locates only the data blocks.
    """
    servers = {number: name for name, numbers in held.items() for number in numbers}
    if not held or len(servers) < (block_count := count_blocks(size)):
        return None
    degraded_layout = None
    for layout in layouts:
        if layout.site == site and (layout.parity_count or len(layout.servers) == 1):
            pieces = layout.map_blocks(content_id, size)
            if not (deviating := {name for name, numbers in pieces.items() if held.get(name) != set(numbers)}):
                return layout
            if layout.is_readable(content_id, size, deviating):
                degraded_layout = layout
    if not all(number in servers for number in range(block_count)):
        return degraded_layout
    return Layout(0, site, 1, 0, tuple((servers[(row - content_id) % block_count],) for row in range(block_count)))


def _index_outputs(files: FileTable) -> ContentIndex:
    def select_outputs(columns: ReplicaColumns) -> tuple[Integers, Integers]:
        is_durable = columns["is_durable"]
        file_ids, positions = np.unique(columns["file_id"][is_durable], return_index=True)
        return columns["content_id"][is_durable][positions].view(np.int64), file_ids

    return ContentIndex(map(select_outputs, files.iterate_columns()))


class OutputRecovery:
    def __init__(self, runner: CoreRunner, content_key: bytes, pool: ConnectionPool) -> None:
        self._runner = runner
        self._context = runner.core.context
        self._state = state = runner.follower.state
        self._content_key = content_key
        self._pool = pool
        self._listed_servers: set[str] = set()
        self._manifests: dict[int, UploadManifest] = {}
        self._generations: defaultdict[int, set[tuple[int, str]]] = defaultdict(set)
        """By content id, the generation and site of each replica that has a piece where the state expects none."""
        self._initial_files = state.files.take_snapshot(state.files.list_page_indexes())
        self._initial_outputs: ContentIndex | None = None
        self._recovered_file_ids: dict[int, int] = {}

    async def run_pass(self) -> None:
        """Return once the pieces of every server that is not lost are accounted for. A repetition continues."""
        # With millions of outputs, this takes longer than the leader's lease.
        self._initial_outputs = self._initial_outputs or await asyncio.to_thread(_index_outputs, self._initial_files)
        semaphore = asyncio.Semaphore(_CONCURRENCY)

        async def list_server(server: Server) -> None:
            async with semaphore:
                await self._list_server(server)

        async def recover_output(content_id: int) -> None:
            async with semaphore:
                await self._recover_output(content_id, self._manifests[content_id])
                del self._manifests[content_id], self._generations[content_id]

        servers = [server for server in self._list_servers() if server.name not in self._listed_servers]
        results = await asyncio.gather(*map(list_server, servers), return_exceptions=True)
        # Of several versions of one path, the newest gets the name.
        content_ids = sorted(self._manifests, key=lambda content_id: -self._manifests[content_id].created_at)
        first_versions = {self._manifests[content_id].path: content_id for content_id in reversed(content_ids)}
        results += await asyncio.gather(*map(recover_output, first_versions.values()), return_exceptions=True)
        for error in filter(None, results):
            raise error
        if self._manifests:
            await self.run_pass()

    def _list_servers(self, site: str | None = None) -> list[Server]:
        servers = self._state.servers.values()
        return [server for server in servers if server.state is not ServerState.LOST and site in (None, server.site)]

    def _find_file_id(self, content_id: int) -> int | None:
        assert self._initial_outputs
        for file_id in self._initial_outputs.list_candidates(content_id):
            if self._initial_files.list_replicas(file_id)[0].content_id == content_id:
                return file_id
        return self._recovered_file_ids.get(content_id)

    def _find_replica(self, content_id: int, site: str) -> Replica | None:
        file_id = self._find_file_id(content_id)
        return None if file_id is None else self._state.files.get_replica(file_id, site)

    def _is_unexpected(self, server: Server, piece: PieceInfo) -> bool:
        replica = self._find_replica(piece.key.content_id, server.site)
        if replica is None or replica.generation != piece.key.generation:
            return any(recovery.covers_generation(piece.key.generation) for recovery in self._state.recoveries.values())
        pieces = self._state.layouts[replica.layout_id].map_blocks(replica.content_id, replica.size)
        return not set(piece.block_numbers).issubset(pieces.get(server.name, ()))

    async def _list_server(self, server: Server) -> None:
        after_key = None
        while server.name not in self._listed_servers:
            page = await ServerAdmin(self._pool, server).list_inventory(after_key)
            for piece in page.pieces:
                manifest = parse_manifest(piece, self._content_key) if piece.record else None
                if manifest and self._is_unexpected(server, piece):
                    self._manifests[piece.key.content_id] = manifest
                    self._generations[piece.key.content_id].add((piece.key.generation, server.site))
            if (after_key := page.next_key) is None:
                self._listed_servers.add(server.name)

    async def _query_blocks(self, site: str, key: PieceKey) -> HeldBlocks:
        servers = self._list_servers(site)
        replies = await asyncio.gather(*(ServerAdmin(self._pool, server).describe_pieces([key]) for server in servers))
        pairs = zip(servers, replies, strict=True)
        return {server.name: set(piece.block_numbers) for server, pieces in pairs for piece in pieces}

    async def _recover_replica(self, site: str, key: PieceKey, manifest: UploadManifest) -> Replica | None:
        """The result has no file id yet."""
        held = await self._query_blocks(site, key)
        if not (layout := find_layout(self._state.layouts.values(), site, key.content_id, manifest.size, held)):
            return None
        generation = key.generation
        if not layout.layout_id:
            if not (active_layouts := self._context.servers.list_active_layouts(site)):
                raise UnavailableError(f"site {site} has no layout that accepts {manifest.path}")
            source = CopyReplica(generation, layout)
            # Another generation, because the parity blocks of the old one may belong to other stripes.
            generation = max(recovery.next_generation for recovery in self._state.recoveries.values()) - 1
            layout = active_layouts[key.content_id % len(active_layouts)]
            servers = [CopyServer(server.name, site, server.address) for server in self._list_servers(site)]
            destination, record = CopyReplica(generation, layout), manifest.encode()
            request = CopyFile(
                key.content_id, manifest.size, [source], destination, servers, RequestClass.REPAIR, record
            )
            await ServerAdmin(self._pool, servers[key.content_id % len(servers)]).copy_file(request)
        return Replica(0, site, ReplicaState.SEALED, generation, layout.layout_id, manifest.size, key.content_id, True)

    async def _is_erased(self, output: Output) -> bool:
        """Return whether a missing delta must have tombstoned `output`: its servers answer, and none holds a piece."""
        for replica in self._state.files.list_replicas(output.file_id):
            is_answering = self._context.servers.lost.isdisjoint(self._state.layouts[replica.layout_id].servers)
            if not is_answering or await self._query_blocks(
                replica.site, PieceKey(output.content_id, replica.generation)
            ):
                return output.size == 0
        return output.content_id not in self._manifests

    async def _recover_output(self, content_id: int, manifest: UploadManifest) -> None:
        replicas: dict[str, Replica] = {}
        for generation, site in sorted(self._generations[content_id]):
            if site not in replicas and (
                replica := await self._recover_replica(site, PieceKey(content_id, generation), manifest)
            ):
                replicas[site] = replica
        previous = self._context.namespace.get_output(manifest.path)
        erased = previous if previous and await self._is_erased(previous) else None
        if any(replica.layout_id not in self._state.layouts for replica in replicas.values()):
            raise UnavailableError(f"a layout of {manifest.path} was removed during its recovery")
        changes: list[Change] = []
        if (file_id := self._find_file_id(content_id)) is not None:
            if all(replica.state is ReplicaState.DELETING for replica in self._state.files.list_replicas(file_id)):
                return
        elif replicas and content_id not in self._state.uploads:
            file_id = self._state.next_file_id
            changes = self._name_output(file_id, content_id, manifest, erased)
        else:
            return
        self._runner.apply_changes([*changes, *(replace(replica, file_id=file_id) for replica in replicas.values())])
        self._recovered_file_ids[content_id] = file_id

    def _name_output(
        self, file_id: int, content_id: int, manifest: UploadManifest, erased: Output | None
    ) -> list[Change]:
        path, namespace, changes = manifest.path, self._context.namespace, list[Change]()
        try:
            may_replace = namespace.get_output(path) == erased
            if replaced := check_output_name(namespace, self._state, Identity(manifest.owner), path, may_replace):
                replicas = self._state.files.list_replicas(replaced.file_id)
                changes += (replace(replica, state=ReplicaState.DELETING) for replica in replicas)
        except (OSError, AccessDeniedError):
            path = f"{OUTPUT_ROOT}/{manifest.owner}/recovered-{content_id:016x}-{posixpath.basename(path)[:200]}"
        _logger.warning("recovered the output %s as %s", manifest.path, path)
        fields = manifest.size, content_id, manifest.checksum, manifest.owner, manifest.created_at, manifest.is_complete
        return [Output(path, file_id, *fields), *changes]


async def recover_outputs(runner: CoreRunner, site: str, content_key: bytes) -> None:
    """Finish the state's recoveries, which allows agents to delete unknown pieces again."""
    state, security_directory = runner.follower.state, runner.core.context.config.security_directory
    if not state.recoveries:
        return
    capability = load_authority(security_directory).issue_service_capability("broker", RequestClass.REPAIR)
    with contextlib.closing(ConnectionPool(site, capability, create_client_context(security_directory))) as pool:
        recovery, attempt_count = OutputRecovery(runner, content_key, pool), 0
        while state.recoveries:
            try:
                await recovery.run_pass()
                runner.apply_changes([Removal("Recovery", epoch) for epoch in state.recoveries])
            except CostageError as error:
                if (attempt_count := attempt_count + 1) % _WARNING_ATTEMPT_COUNT == 0:
                    _logger.warning("the search for outputs on the block servers is waiting: %s", error)
                await asyncio.sleep(_RETRY_INTERVAL)
    _logger.info("finished the search for outputs on the block servers")
