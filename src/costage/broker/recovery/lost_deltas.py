"""The first step of a term: if etcd lacks committed deltas, rewrites it from a peer or from the log archive."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from costage.broker.leader.election import Election
from costage.model.config import ServerConfig
from costage.model.errors import NotLeaderError, UnavailableError
from costage.model.records import StateSource
from costage.protocol.api.store_api import Position
from costage.protocol.block.log_archive import Fence
from costage.store.log.follower import StateFollower
from costage.store.log.recovery import fail_unfinished_jobs
from costage.store.log.witnesses import find_archived_position
from costage.store.log.writer import LogWriter
from costage.store.log_archive.copies import list_segment_ids
from costage.store.log_archive.format import Chain
from costage.store.log_archive.reader import ArchiveReader
from costage.transfer.pool import ConnectionPool

_RETRY_INTERVAL = 0.25

_Result = TypeVar("_Result")

_logger = logging.getLogger(__name__)


class DeltaRecovery:
    def __init__(
        self,
        follower: StateFollower,
        election: Election,
        writer: LogWriter,
        load_servers: Callable[[], Sequence[ServerConfig]],
    ) -> None:
        self._follower = follower
        self._election = election
        self._writer = writer
        self._load_servers = load_servers

    async def recover_deltas(self, pool: ConnectionPool, content_key: bytes) -> None:
        follower, writer = self._follower, self._writer
        peer, (archived_position, has_witness_quorum) = await self._election.find_latest_positions()
        if peer:
            await follower.load_from_peer(peer)
        # All disks of etcd and the agents may be old, as after a restore of their virtual machines.
        if writer.head.sequence and not (has_witness_quorum or follower.is_etcd_behind):
            archived_position = await self._wait_for_servers(pool, content_key, self._find_position)
        # An empty log is no proof of a new cluster: the block servers may have outlived all control state.
        if follower.is_etcd_behind or not writer.head.sequence or writer.head.precedes(archived_position):
            await self._rewrite_from_archive(pool, content_key, has_witness_quorum)
        elif not writer.can_extend_checkpoint():
            await writer.rewrite_state(StateSource.CONFIRMED)
        follower.is_witness = True

    async def check_head(self, pool: ConnectionPool, content_key: bytes) -> None:
        """After a lapse of the lease, end the term if a peer or the archive has a later delta than etcd."""
        peer, (position, has_witness_quorum) = await self._election.find_latest_positions()
        if not (peer or has_witness_quorum):
            position = await self._wait_for_servers(pool, content_key, self._find_position)
        if peer or self._writer.head.precedes(position):
            raise NotLeaderError(f"etcd has lost the successor of delta {self._writer.head.sequence}")

    async def _find_position(self, reader: ArchiveReader) -> Position:
        return await find_archived_position(reader, self._follower.logged)

    async def _rewrite_from_archive(self, pool: ConnectionPool, content_key: bytes, has_witness_quorum: bool) -> None:
        follower = self._follower
        chain, has_pieces, epoch = await self._wait_for_servers(pool, content_key, self._fetch_chain)
        if epoch > self._writer.epoch:
            self._election.record_epoch(epoch)
            raise NotLeaderError(f"the log archive needs an epoch of {epoch} or more, not {self._writer.epoch}")
        source = StateSource.CONFIRMED if chain else StateSource.UNCONFIRMED
        if chain and follower.logged.position.precedes(chain.tip.position):
            _logger.info("loading the control state at delta %d from the log archive", chain.tip.position.sequence)
            await follower.load_image(chain.image)
            # A witness may lag behind the archive, but it knows each job that it has launched.
            if not has_witness_quorum:
                source = StateSource.ARCHIVE
                fail_unfinished_jobs(follower.state, "an archived log")
        if follower.state.sequence:
            sequences = self._writer.head.sequence, follower.state.sequence
            _logger.error("etcd ends at delta %d, but delta %d was committed: rewriting the control state", *sequences)
        elif has_pieces:
            # Earlier states have used fewer ids than there were seconds.
            follower.state.next_job_id = int(time.time())
        await self._restore_environments(chain.environments if chain else {})
        await self._writer.rewrite_state(source)

    async def _wait_for_servers(
        self, pool: ConnectionPool, content_key: bytes, read: Callable[[ArchiveReader], Awaitable[_Result]]
    ) -> _Result:
        while True:
            try:
                result = await read(ArchiveReader(pool, await asyncio.to_thread(self._load_servers), content_key))
            except UnavailableError as error:
                if self._follower.recovery_obstacle != str(error):
                    _logger.warning("%s", error)
                self._follower.recovery_obstacle = str(error)
                await asyncio.sleep(_RETRY_INTERVAL)
            else:
                self._follower.recovery_obstacle = ""
                return result

    async def _fetch_chain(self, reader: ArchiveReader) -> tuple[Chain | None, bool, int]:
        """Return the latest chain, whose segments are then here; whether a server has a piece; and the lowest epoch."""
        position, status = self._follower.logged.position, self._follower.state.archive_status
        chain = await reader.find_chain(Fence(self._writer.epoch), position, status.excluded_names)
        if chain:
            await self._fetch_segments(reader, chain)
        return chain, reader.has_pieces, max(reader.highest_epoch, chain.tip.position.epoch + 1 if chain else 0)

    async def _fetch_segments(self, reader: ArchiveReader, chain: Chain) -> None:
        segments = self._follower.segments
        for segment_id in await asyncio.to_thread(list_segment_ids, chain.image):
            with contextlib.suppress(UnavailableError):
                await asyncio.to_thread(segments.read_segment, segment_id)
                continue
            if (data := await reader.read_segment(segment_id)) is not None:
                await asyncio.to_thread(segments.write_segment, data)

    async def _restore_environments(self, entries: dict[bytes, bytes]) -> None:
        """Put those that etcd has lost. `EnvironmentCollector` then deletes any that no job needs."""
        follower, last_key = self._follower, b""
        positions = {peer: status.position for peer, status in (await follower.peers.collect_statuses()).items()}
        while part := await follower.environments.read_entries(last_key):
            entries, last_key = entries | part, max(part)
        # A key rotation changes the values, so the latest peer's come last.
        for peer in sorted(positions, key=lambda peer: (positions[peer].epoch, positions[peer].sequence)):
            entries |= await follower.peers.fetch_environments(peer)
        await self._writer.write_entries(entries)
