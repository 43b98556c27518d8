"""Finds the outputs on the block servers that a restored state lacks, and reads them from whatever pieces remain."""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import IO

import msgspec
import numpy as np
from msgspec.structs import replace

from costage.model.checksums import Hasher, get_algorithm
from costage.model.config import ClusterConfig
from costage.model.errors import CostageError, IntegrityError, UnavailableError, UsageError
from costage.model.file_table import ReplicaColumns
from costage.model.id_sets import ContentIndex, Integers
from costage.model.paths import normalize_path
from costage.model.placement import MAX_CONTENT_ID_OFFSET, derive_request_key
from costage.model.records import Output, Replica, ReplicaState, UploadManifest
from costage.model.segments import CANONICAL_CHECKSUM
from costage.model.state import ClusterState
from costage.model.striping.geometry import count_blocks
from costage.model.striping.health import DECODING_DISTANCE, Holding, is_recoverable
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import CopyReplica, PieceInfo
from costage.store.inferred_layouts import HeldBlocks, infer_holdings
from costage.store.names.namespace import Namespace
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool
from costage.transfer.read.reader import BlockReader
from costage.transfer.read.sources import SourceFile

_READ_TIMEOUT = 10.0
"""A read with a wrong stripe width ends only by this timeout."""

_Source = tuple[int, str]
"""The generation and the site of a replica."""


@dataclass
class FoundFile:
    """A file with pieces that the state does not expect."""

    content_id: int
    manifest: UploadManifest | None = None
    output: Output | None = None
    """Its name in the state, whose recorded replicas are gone."""
    sources: defaultdict[_Source, HeldBlocks] = field(default_factory=lambda: defaultdict(dict))
    unknown_pieces: list[tuple[str, PieceKey]] = field(default_factory=list)
    """Each with its server's name."""


def parse_manifest(piece: PieceInfo, content_key: bytes) -> UploadManifest | None:
    """Return the piece's manifest, unless it has none or its writer forged it."""
    with contextlib.suppress(msgspec.DecodeError, UnicodeError, UsageError):
        manifest = msgspec.msgpack.decode(piece.record, type=UploadManifest)
        is_valid = manifest.size >= 0 and CANONICAL_CHECKSUM.fullmatch(manifest.checksum)
        offset = derive_request_key(content_key, manifest.owner, manifest.upload_id) - piece.key.content_id
        if is_valid and 0 <= offset < MAX_CONTENT_ID_OFFSET:
            return replace(manifest, path=normalize_path(manifest.path))
    return None


def _select_contents(columns: ReplicaColumns) -> tuple[Integers, Integers]:
    file_ids, positions = np.unique(columns["file_id"], return_index=True)
    return columns["content_id"][positions].view(np.int64), file_ids


class Salvage:
    """It considers only pieces from before an open recovery, so the cluster may be in use."""

    def __init__(
        self, config: ClusterConfig, state: ClusterState, namespace: Namespace, pool: ConnectionPool, content_key: bytes
    ) -> None:
        self._state = state
        self._namespace = namespace
        self._content_key = content_key
        self._servers = {server.name: server for server in config.servers}
        self._admins = {server.name: ServerAdmin(pool, server) for server in config.servers}
        self._reader = BlockReader(pool)
        self._files = state.files.take_snapshot(state.files.list_page_indexes())
        self._index = ContentIndex(map(_select_contents, self._files.iterate_columns()))
        self._is_stored = np.zeros(state.next_file_id, bool)
        self._found: dict[int, FoundFile] = {}

    def _list_replicas(self, content_id: int) -> list[Replica]:
        groups = map(self._files.list_replicas, self._index.list_candidates(content_id))
        return [replica for group in groups for replica in group if replica.content_id == content_id]

    async def list_servers(self) -> None:
        results = await asyncio.gather(*map(self._list_server, self._servers))
        if names := [name for name, is_listed in zip(self._servers, results, strict=True) if not is_listed]:
            raise UnavailableError(
                f"the salvage needs the block servers {', '.join(names)}: "
                "start them, or remove those that are gone from the configuration file"
            )

    async def _list_server(self, name: str) -> bool:
        after_key = None
        with contextlib.suppress(CostageError):
            while True:
                page = await self._admins[name].list_inventory(after_key)
                for piece in page.pieces:
                    self._examine_piece(name, piece)
                if (after_key := page.next_key) is None:
                    return True
        return False

    def _examine_piece(self, server_name: str, piece: PieceInfo) -> None:
        (content_id, generation), site = piece.key, self._servers[server_name].site
        replicas = self._list_replicas(content_id)
        if replicas:
            self._is_stored[replicas[0].file_id] = True
        is_known = any((replica.generation, replica.site) == (generation, site) for replica in replicas)
        if not is_known and self._state.is_generation_lost(generation):
            found = self._found.setdefault(content_id, FoundFile(content_id))
            found.manifest = found.manifest or parse_manifest(piece, self._content_key)
            found.sources[generation, site][server_name] = set(piece.block_numbers)
            found.unknown_pieces.append((server_name, piece.key))

    async def _query_blocks(self, replica: Replica) -> HeldBlocks:
        names = [name for name, server in self._servers.items() if server.site == replica.site]
        key = PieceKey(replica.content_id, replica.generation)
        replies = await asyncio.gather(*(self._admins[name].describe_pieces([key]) for name in names))
        return {name: set(piece.block_numbers) for name, pieces in zip(names, replies, strict=True) for piece in pieces}

    async def list_lost_outputs(self) -> list[Output]:
        """Return the recorded outputs of which no server has a piece. They may have been removed, or be lost."""
        outputs = []
        for columns in self._files.iterate_columns():
            file_ids = np.unique(columns["file_id"][columns["is_durable"]])
            for output in self._namespace.find_outputs(file_ids[~self._is_stored[file_ids]].tolist()):
                replicas = self._files.list_replicas(output.file_id)
                is_old = all(self._state.is_generation_under_recovery(replica.generation) for replica in replicas)
                # Blocks may have moved between the listings of two servers.
                if output.size and is_old and not any(await asyncio.gather(*map(self._query_blocks, replicas))):
                    outputs.append(output)
        return outputs

    async def delete_cached_pieces(self) -> None:
        """The state does not count their space, which the salvaged outputs may need."""
        for found in [] if self._state.may_await_restore else self._found.values():
            if not (found.manifest or any(replica.is_durable for replica in self._list_replicas(found.content_id))):
                await self.delete_pieces(found)

    async def delete_pieces(self, found: FoundFile) -> None:
        await asyncio.gather(*(self._admins[name].delete_pieces([key]) for name, key in found.unknown_pieces))

    async def list_whole_outputs(self) -> list[FoundFile]:
        """Return the files to save again: those that the state lacks, or has only with replicas that are gone."""
        files = []
        for found in self._found.values():
            replicas = [each for each in self._list_replicas(found.content_id) if each.is_durable]
            if found.manifest and not (replicas and await self._has_recorded_copy(found, replicas)):
                outputs = self._namespace.find_outputs([replica.file_id for replica in replicas[:1]])
                found.output = outputs[0] if outputs else None
                if (found.output or not replicas) and (not found.manifest.size or self._list_guesses(found)):
                    files.append(found)
        return files

    async def _has_recorded_copy(self, found: FoundFile, replicas: Iterable[Replica]) -> bool:
        """Also add the recorded replicas to the sources of `found`."""
        holdings, size = [], 0
        for replica in replicas:
            layout, size = self._state.layouts.get(replica.layout_id), replica.size
            if layout and replica.state is not ReplicaState.DELETING and (held := await self._query_blocks(replica)):
                found.sources[replica.generation, replica.site] = held
                expected = layout.map_blocks(replica.content_id, size)
                missing = {number for name in expected for number in set(expected[name]) - held.get(name, set())}
                holdings.append(Holding(layout, missing))
        return not size or (bool(holdings) and is_recoverable(size, holdings))

    def _list_guesses(self, found: FoundFile) -> list[list[CopyReplica]]:
        """Return the ways to read one or two replicas, with the stripe widths of known layouts first."""
        assert found.manifest
        size, layouts = found.manifest.size, self._state.layouts.values()
        known_widths = {(layout.site, layout.data_count) for layout in layouts if layout.parity_count}
        holdings = {key: infer_holdings(key[1], found.content_id, size, held) for key, held in found.sources.items()}

        def count_unknown_widths(sources: list[CopyReplica]) -> int:
            widths = {(each.layout.site, each.layout.data_count) for each in sources if each.layout.parity_count}
            return len(widths - known_widths)

        guesses = [
            [CopyReplica(generation, each.layout) for (generation, _), each in zip(group, guess, strict=True)]
            for group in [*itertools.combinations(holdings, 1), *itertools.combinations(holdings, 2)]
            for guess in itertools.product(*(holdings[source] for source in group))
            if is_recoverable(size, guess)
        ]
        return sorted(guesses, key=count_unknown_widths)

    async def read_output(self, found: FoundFile, target: IO[bytes]) -> None:
        """Write the content to the empty `target`. The tags refuse what a wrong stripe width decodes."""
        assert found.manifest
        failure: CostageError | None = None
        for sources in self._list_guesses(found) if found.manifest.size else ():
            try:
                return await self._copy_blocks(found.content_id, found.manifest, sources, target)
            except CostageError as error:
                failure = error
                target.seek(0)
                target.truncate()
        if failure:
            raise failure

    async def _copy_blocks(
        self, content_id: int, manifest: UploadManifest, sources: list[CopyReplica], target: IO[bytes]
    ) -> None:
        file = SourceFile(content_id, manifest.size, b"", sources, self._servers)
        hasher, numbers = Hasher(get_algorithm(manifest.checksum)), range(count_blocks(manifest.size))
        blocks = self._reader.iterate_blocks(file, numbers, window=DECODING_DISTANCE, timeout=_READ_TIMEOUT)
        async with contextlib.aclosing(blocks):
            async for block in blocks:
                hasher.update(block.data)
                target.write(block.data)
        if (checksum := hasher.get_checksum()) != manifest.checksum:
            raise IntegrityError(f"its blocks have the checksum {checksum}: expected {manifest.checksum}")
