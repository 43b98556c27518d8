"""Writes the outputs that a commit carries inline, and replaces their data by receipts.

The agent has open connections and the servers' own replies, so such a save needs no reservation and no verification.
An output without a receipt makes the broker answer that the client must reserve an upload.
"""

import asyncio
import contextlib
import secrets
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from msgspec.structs import replace

from costage.agent.slow_sites import SlowSites
from costage.agent.storage.provisional import WRITE_TIMEOUT, ProvisionalReplica, ProvisionalReplicas, issue_receipt
from costage.agent.uploads import encode_manifest
from costage.model.attempts import require_running_attempt
from costage.model.checksums import Hasher
from costage.model.config import ClusterConfig
from costage.model.errors import CostageError, IntegrityError
from costage.model.identity import Identity
from costage.model.paths import normalize_path
from costage.model.placement import ServerIndex, derive_request_key
from costage.model.striping.codes import compute_parities
from costage.model.striping.geometry import count_blocks, get_block_extent
from costage.model.striping.tags import TaggedBlock, tag_block
from costage.protocol.api.upload_api import CommitUpload, check_inline_size
from costage.protocol.auth.capabilities import load_cluster_keys
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import SmallPiece
from costage.protocol.rpc.conditions import Revision
from costage.store.log.follower import StateFollower
from costage.store.names.output_names import check_output_name
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

PROBE_DELAY = 0.4
"""A site that has not stored an output after this long is probed."""
COLLECTION_INTERVAL = 1.0

_Queues = defaultdict[str, list[tuple[ProvisionalReplica, SmallPiece]]]


class SmallOutputWriter:
    def __init__(
        self,
        config: ClusterConfig,
        follower: StateFollower,
        pool: ConnectionPool,
        get_revision: Callable[[], Revision | None],
        slow_sites: SlowSites,
    ) -> None:
        self._follower = follower
        self._pool = pool
        self._get_revision = get_revision
        self._servers = ServerIndex(follower.state)
        self._replicas = ProvisionalReplicas(config, follower.state, self._servers)
        self._key = load_cluster_keys(config.security_directory).content_key
        self._slow_sites = slow_sites
        self._tasks: set[asyncio.Task[None]] = set()
        self.full_sites: tuple[str, ...] = ()

    async def run_forever(self) -> None:
        while True:
            await asyncio.sleep(COLLECTION_INTERVAL)
            for name, keys in self._replicas.take_orphans().items():
                self._start_task(self._delete_pieces(name, keys))

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        return task

    async def _delete_pieces(self, server_name: str, keys: list[PieceKey]) -> None:
        with contextlib.suppress(CostageError):  # The server's next audit finds them.
            if server := self._follower.state.servers.get(server_name):
                await ServerAdmin(self._pool, server).delete_pieces(keys)

    async def write_outputs(self, identity: Identity, commits: Sequence[CommitUpload]) -> tuple[CommitUpload, ...]:
        """Return `commits` without their data, and with a receipt for each output that is on disk at two sites."""
        check_inline_size(commits)
        queues: _Queues = defaultdict(list)
        placements = [self._queue_pieces(identity, commit, queues) for commit in commits]
        unsealed = [replica for replicas in placements for replica in replicas]
        # The writes to slow servers continue after the commit, and the sites' agents repair those that fail.
        tasks = {self._start_task(self._write_pieces(name, queue)) for name, queue in queues.items()}
        deadline = time.monotonic() + WRITE_TIMEOUT
        while unsealed and tasks and (timeout := min(deadline - time.monotonic(), PROBE_DELAY)) > 0:
            done, tasks = await asyncio.wait(tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            unsealed = [replica for replica in unsealed if not replica.is_sealed()]
            if not done:
                self._slow_sites.start_probes(replica.layout.site for replica in unsealed)
        return tuple(
            replace(commit, data=None, write_receipt=issue_receipt(self._key, identity.user, replicas))
            for commit, replicas in zip(commits, placements, strict=True)
        )

    def _may_commit(self, identity: Identity, commit: CommitUpload) -> bool:
        """A stale refusal only sends the client to the reservation, where the broker decides."""
        state, namespace, spec = self._follower.state, self._follower.namespace, commit.spec
        try:
            state.check_ban(identity)
            require_running_attempt(state, identity)
            check_output_name(namespace, state, identity, normalize_path(spec.path), spec.overwrite)
        except CostageError:
            return False
        return True

    def _queue_pieces(self, identity: Identity, commit: CommitUpload, queues: _Queues) -> list[ProvisionalReplica]:
        spec, revision = commit.spec, self._get_revision()
        if commit.data is None or revision is None or not self._may_commit(identity, commit):
            return []
        (hasher := Hasher()).update(commit.data)
        if (actual := (len(commit.data), hasher.get_checksum())) != (spec.size, commit.checksum):
            raise IntegrityError(f"{spec.path}: the size and checksum are {actual}, not {(spec.size, commit.checksum)}")
        spec = replace(spec, upload_id=secrets.token_hex(16))
        new_id = derive_request_key(self._key, identity.user, spec.upload_id)
        skipped_sites = self.full_sites + self._slow_sites.list_sites()
        replicas = self._replicas.place_output(revision.time, spec.site, new_id, spec.size, skipped_sites)
        record = encode_manifest(identity, spec, commit.checksum, commit.is_complete)
        blocks_by_code: dict[tuple[int, int], dict[int, TaggedBlock]] = {}
        for replica in replicas:
            key, layout, pieces = replica.key, replica.layout, replica.pieces
            if (code := (layout.data_count, layout.parity_count)) not in blocks_by_code:
                blocks_by_code[code] = _encode_blocks(key.content_id, commit.data, *code)
            for name in pieces.keys() - self._servers.unavailable:
                blocks = (blocks_by_code[code][number] for number in pieces[name])
                piece = SmallPiece(key, record, [(each.number, bytes(each.data), each.tags) for each in blocks])
                queues[name].append((replica, piece))
        return replicas

    async def _write_pieces(self, server_name: str, queue: list[tuple[ProvisionalReplica, SmallPiece]]) -> None:
        with contextlib.suppress(CostageError):
            server = ServerAdmin(self._pool, self._follower.state.servers[server_name])
            results = await server.write_pieces([piece for _, piece in queue])
            for (replica, _), is_stored in zip(queue, results, strict=True):
                if is_stored:
                    replica.synced_servers.add(server_name)


def _encode_blocks(content_id: int, data: bytes, data_count: int, parity_count: int) -> dict[int, TaggedBlock]:
    extents = (get_block_extent(len(data), number) for number in range(count_blocks(len(data))))
    blocks = [tag_block(content_id, number, data[start : start + size]) for number, (start, size) in enumerate(extents)]
    for index, first in enumerate(range(0, data_block_count := len(blocks), data_count)):
        stripe = blocks[first : min(first + data_count, data_block_count)]
        blocks += compute_parities(content_id, index, stripe, parity_count)
    return {block.number: block for block in blocks}
