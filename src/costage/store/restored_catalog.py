"""Carries the removals and replacements of archive files that followed a backup into the restored catalog."""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable

from costage.model.errors import IntegrityError, UnavailableError
from costage.model.segments import CatalogSegment, Segment
from costage.model.state import ClusterState
from costage.store.codec import decode_value
from costage.store.peers import PeerClient
from costage.store.segment_store import fetch_segment


async def load_segment(peers: PeerClient, segment_id: str) -> Segment:
    data = await fetch_segment(peers, segment_id)
    segment: Segment = await asyncio.to_thread(decode_value, data, Segment)
    return segment


async def _find_common_paths(
    peers: PeerClient, restored: ClusterState, present: ClusterState, file_ids: set[int]
) -> dict[int, str]:
    """Return the paths of those of `file_ids` that name the same archive file in both states."""
    paths = {}
    for segment_id, record in restored.segments.items() if file_ids else ():
        common_ids = file_ids.intersection(range(record.first_file_id, record.first_file_id + record.file_count))
        if common_ids and present.segments.get(segment_id) == record:
            files = (await load_segment(peers, segment_id)).files
            paths.update({file_id: files[file_id - record.first_file_id].path for file_id in common_ids})
        await asyncio.sleep(0)  # The event loop has a lease to renew.
    return paths


async def keep_catalog_removals(
    peers: PeerClient, save_segment: Callable[[Segment], Awaitable[str]], restored: ClusterState, present: ClusterState
) -> None:
    """Replay each later segment as far as it removes or replaces files of `restored`."""
    later_segments = []
    for record in sorted(present.segments.values(), key=lambda record: record.index):
        if range(*record.removed_id_range) and record.segment_id not in restored.segments:
            with contextlib.suppress(UnavailableError, IntegrityError):  # A lost segment must not prevent the restore.
                later_segments.append((record.first_file_id, await load_segment(peers, record.segment_id)))
    file_ids = {file_id for _, segment in later_segments for file_id in segment.removed_file_ids}
    # An earlier restore may have replayed a change that this backup has.
    for segment_id, record in restored.segments.items():
        if file_ids and range(*record.removed_id_range) and segment_id not in present.segments:
            file_ids.difference_update((await load_segment(peers, segment_id)).removed_file_ids)
    paths = await _find_common_paths(peers, restored, present, file_ids)
    restored_ids = {path: file_id for file_id, path in paths.items()}
    for first_file_id, segment in later_segments:
        removed_paths = {paths.pop(file_id) for file_id in segment.removed_file_ids if file_id in paths}
        if not (removed_ids := tuple(sorted(restored_ids[path] for path in removed_paths))):
            continue
        indexes = [index for index, file in enumerate(segment.files) if file.path in removed_paths]
        for restored_id, index in enumerate(indexes, restored.next_file_id):
            paths[first_file_id + index] = path = segment.files[index].path
            restored_ids[path] = restored_id
        files = tuple(segment.files[index] for index in indexes)
        content_ids = tuple(segment.content_ids[index] for index in indexes)
        nonce = secrets.token_bytes(16)
        segment_id = await save_segment(Segment(files, content_ids, nonce=nonce, removed_file_ids=removed_ids))
        fields = segment_id, restored.next_file_id, len(files), restored.next_segment_index
        id_range = removed_ids[0], removed_ids[-1] + 1
        restored.apply(CatalogSegment(*fields, created_at=restored.time, removed_id_range=id_range))
