"""The segment files of one broker or agent, and the task that keeps its catalog in step with the state."""

import asyncio
import contextlib
import hashlib
import logging
import os
import re
import time
from collections.abc import Callable, Collection
from operator import attrgetter
from pathlib import Path

from msgspec.structs import replace

from costage.model.durable import create_directory, write_file
from costage.model.errors import IntegrityError, UnavailableError, UsageError
from costage.model.segments import CatalogSegment, Purge, Segment
from costage.model.state import ClusterState
from costage.protocol.api.store_api import ReadSegment, WriteSegment
from costage.store.catalog.index import Catalog, find_obsolete_segments
from costage.store.codec import decode_value, encode_value
from costage.store.peers import TRANSFER_TIMEOUT, PeerClient

STAGING_TIMEOUT = 86400.0
"""A segment must be committed within this time after it is saved."""
UNREFERENCED_FILE_RETENTION = 7 * STAGING_TIMEOUT
_REPLICATION_TIMEOUT = 8.0
_MIN_REPLICATION_RATE = 1e6
_CHECK_INTERVAL = 60.0
_RETRY_INTERVAL = 1.0

_logger = logging.getLogger(__name__)


def compute_segment_id(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


async def fetch_segment(peers: PeerClient, segment_id: str) -> bytes:
    data = await peers.call_any(ReadSegment(segment_id), TRANSFER_TIMEOUT)
    if compute_segment_id(data) != segment_id:
        raise IntegrityError(f"a peer sent corrupt data for segment {segment_id}")
    return data


class SegmentStore:
    def __init__(self, directory: Path, site: str, peers: PeerClient) -> None:
        self._directory = directory
        self._peers = peers
        self._remote_peers = PeerClient(peers.client, [peer for peer in peers.peers if peer.site != site])
        self._is_changed = asyncio.Event()
        self._scrubbed_id = ""
        self._page_segment_ids: set[str] = set()
        self._is_checkpoint_known = False
        self._has_write_failed = self._has_update_failed = False
        create_directory(directory)

    @property
    def is_failing(self) -> bool:
        """Whether the latest attempt to store a segment here, or to update the catalog, has failed."""
        return self._has_write_failed or self._has_update_failed

    def write_segment(self, data: bytes) -> str:
        segment_id = compute_segment_id(data)
        try:
            write_file(self._directory / segment_id, data)
        except OSError as error:
            self._has_write_failed = True
            raise UnavailableError(f"cannot save a catalog segment in {self._directory}: {error}") from None
        self._has_write_failed = False
        return segment_id

    def read_segment(self, segment_id: str) -> bytes:
        if not re.fullmatch("[0-9a-f]{64}", segment_id):
            raise UsageError(f"invalid segment id {segment_id[:80]!r}: expected 64 hexadecimal digits")
        try:
            data = (self._directory / segment_id).read_bytes()
        except OSError as error:
            raise UnavailableError(f"cannot read a catalog segment: {error}") from None
        if compute_segment_id(data) != segment_id:
            raise UnavailableError(f"{self._directory / segment_id} is corrupt")
        return data

    async def save_segment(self, segment: Segment) -> str:
        """Return the segment's id once it is fsynced here and at another site."""
        data = await asyncio.to_thread(encode_value, replace(segment, nonce=os.urandom(16)))
        # The local write comes first, because only this copy can be removed if the other fails.
        segment_id = await asyncio.to_thread(self.write_segment, data)
        try:
            timeout = _REPLICATION_TIMEOUT + len(data) / _MIN_REPLICATION_RATE
            await self._remote_peers.call_any(WriteSegment(data), timeout)
        except UnavailableError:
            (self._directory / segment_id).unlink(missing_ok=True)
            raise
        return segment_id

    async def ensure_segment(self, segment_id: str) -> bytes:
        with contextlib.suppress(UnavailableError):
            return await asyncio.to_thread(self.read_segment, segment_id)
        data = await fetch_segment(self._peers, segment_id)
        await asyncio.to_thread(self.write_segment, data)
        return data

    def request_update(self) -> None:
        self._is_changed.set()

    def retain_page_segments(self, segment_ids: Collection[str]) -> None:
        """Keep a copy of the segments of the latest checkpoint."""
        self._is_checkpoint_known = True
        if self._page_segment_ids != set(segment_ids):
            for segment_id in self._page_segment_ids.difference(segment_ids):
                # The retention starts now, because a backup or a follower may be loading the previous checkpoint.
                with contextlib.suppress(OSError):
                    os.utime(self._directory / segment_id)
            self._page_segment_ids = set(segment_ids)
            self.request_update()

    async def maintain_catalog(self, catalog: Catalog, state: ClusterState, notify: Callable[[], None]) -> None:
        """Load each committed segment, and call `notify` when the catalog matches the state."""
        state.observers.append(lambda old, new: self.request_update() if isinstance(new, Purge) else None)
        loop = asyncio.get_running_loop()
        catalog.corruption_listeners.append(lambda: loop.call_soon_threadsafe(self.request_update))
        while True:
            self._is_changed.clear()
            try:
                await self._update_catalog(catalog, state)
                self._has_update_failed = False
                notify()
                await self._check_files(state.segments.keys() | self._page_segment_ids)
            except (UnavailableError, IntegrityError, OSError) as error:
                _logger.warning("cannot update the catalog: %s", error)
                self._has_update_failed = catalog.segments.keys() != state.segments.keys()
                await asyncio.sleep(_RETRY_INTERVAL)
                continue
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_CHECK_INTERVAL):
                    await self._is_changed.wait()

    async def _update_catalog(self, catalog: Catalog, state: ClusterState) -> None:
        if catalog.is_rebuilding:
            await asyncio.to_thread(catalog.discard_if_corrupt)
        # The leader's state also has records that may never commit; its time advances only at a commit.
        all_records, commit_time, loaded = list(state.segments.values()), state.time, catalog.segments

        def compare_segments() -> tuple[list[CatalogSegment], list[CatalogSegment]]:
            records = sorted((each for each in all_records if each.created_at <= commit_time), key=attrgetter("index"))
            obsolete = find_obsolete_segments(loaded.values(), records)
            return obsolete, records if obsolete else [each for each in records if each.segment_id not in loaded]

        obsolete_records, records = await asyncio.to_thread(compare_segments)
        for record in obsolete_records:
            # The retention of the file starts now.
            (self._directory / record.segment_id).touch()
        if obsolete_records:
            await asyncio.to_thread(catalog.unload_segments, obsolete_records)
        for purge in state.purges.values():
            for path in map(self._directory.joinpath, purge.segment_ids):
                # A later file is from the restore of a backup that precedes the purge.
                if path.exists() and path.stat().st_mtime <= purge.committed_at:
                    path.unlink()
        for record in records:
            if record.segment_id not in catalog.segments:
                segment = await asyncio.to_thread(decode_value, await self.ensure_segment(record.segment_id), Segment)
                await asyncio.to_thread(catalog.load_segment, record, segment)
        catalog.finish_rebuild()

    async def _check_files(self, segment_ids: set[str]) -> None:
        """Fetch the missing files, verify one other, and remove those that no record can refer to any more."""

        def compare_files() -> tuple[set[str], set[str]]:
            names = set(os.listdir(self._directory))
            later_ids = (segment_id for segment_id in segment_ids if segment_id > self._scrubbed_id)
            self._scrubbed_id = min(later_ids, default=min(segment_ids, default=""))
            return segment_ids - (names - {self._scrubbed_id}), names - segment_ids

        unverified_ids, unused_names = await asyncio.to_thread(compare_files)
        for segment_id in unverified_ids:
            await self.ensure_segment(segment_id)
        if not self._is_checkpoint_known:
            return  # An agent that starts while etcd is down cannot tell which files hold pages.
        for path in map(self._directory.joinpath, unused_names):
            with contextlib.suppress(FileNotFoundError):
                if time.time() - path.stat().st_mtime > UNREFERENCED_FILE_RETENTION:
                    path.unlink()
