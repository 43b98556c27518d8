"""Checks new archive files against the catalog, saves them as segments, and commits the segments."""

import asyncio
import itertools
import secrets
from collections.abc import Sequence

from costage.broker.core_runner import CoreRunner
from costage.model.errors import ConflictError, UsageError
from costage.model.identity import Identity
from costage.model.segments import ArchiveFile, Segment, SegmentKind, validate_archive_file
from costage.protocol.store_api import MAX_SEGMENT_FILE_COUNT, CommitSegments, StagedSegment, StageSegment
from costage.store.catalog import Catalog
from costage.store.segment_store import STAGING_TIMEOUT


def _list_ancestors(paths: Sequence[str]) -> set[str]:
    ancestors: set[str] = set()
    for path in paths:
        while (path := path.rpartition("/")[0]) and path not in ancestors:
            ancestors.add(path)
    return ancestors


def build_segment(catalog: Catalog, files: Sequence[ArchiveFile]) -> Segment:
    """Return a segment with the files that the catalog lacks, or has at another tape position."""
    paths = [file.path for file in files]
    if len(paths) > MAX_SEGMENT_FILE_COUNT or any(first >= second for first, second in itertools.pairwise(paths)):
        raise UsageError(f"a segment must have at most {MAX_SEGMENT_FILE_COUNT} distinct files, in path order")
    existing_files = {file.path: file for file in catalog.find_files(paths)}
    new_files, moved_files = [], []
    for file in files:
        validate_archive_file(file)
        if (existing := existing_files.get(file.path)) is None:
            new_files.append(file)
        elif (existing.size, existing.checksum) != (file.size, file.checksum):
            raise UsageError(
                f"{file.path} is already registered with {existing.size} bytes and {existing.checksum},"
                f" not {file.size} bytes and {file.checksum}: archive files are immutable"
            )
        elif file.cartridge is not None and (existing.cartridge, existing.position) != (file.cartridge, file.position):
            moved_files.append(file)
    if directory := catalog.find_directory(paths):
        raise UsageError(f"{directory} cannot be a file: it is a directory in the catalog")
    for ancestor in catalog.find_files(_list_ancestors(paths)):
        raise UsageError(f"{ancestor.path} cannot be a directory: it is a file in the catalog")
    content_ids = tuple(number >> 1 for number in memoryview(secrets.token_bytes(8 * len(new_files))).cast("Q"))
    return Segment(tuple(new_files), content_ids, tuple(moved_files))


def _get_catalog_version(runner: CoreRunner) -> tuple[int, int]:
    state = runner.follower.state
    return state.epoch, sum(segment.kind is SegmentKind.FILES for segment in state.segments.values())


async def stage_segment(runner: CoreRunner, identity: Identity, request: StageSegment) -> StagedSegment | None:
    identity.require_admin()
    follower, files = runner.follower, request.files
    follower.namespace.require_segments(SegmentKind.FILES)
    version, staged_at = _get_catalog_version(runner), runner.get_time()
    segment = await asyncio.to_thread(build_segment, follower.catalog, files)
    if not (segment.files or segment.moved_files):
        return None
    segment_id = await follower.segments.save_segment(segment)
    return StagedSegment(
        segment_id, len(segment.files), len(segment.moved_files), files[0].path, files[-1].path, version, staged_at
    )


async def commit_segments(runner: CoreRunner, identity: Identity, request: CommitSegments) -> None:
    identity.require_admin()
    segments = [segment for segment in request.segments if segment.segment_id not in runner.follower.state.segments]
    if any(first.last_path >= second.first_path for first, second in itertools.pairwise(segments)):
        raise UsageError("the segments must be in path order, and must not overlap")
    version, now = _get_catalog_version(runner), runner.get_time()
    if any(segment.catalog_version != version or now - segment.staged_at > STAGING_TIMEOUT for segment in segments):
        raise ConflictError("the catalog or the active broker changed during the registration: nothing was registered")
    for segment in segments:
        runner.add_segment(segment.segment_id, SegmentKind.FILES, segment.file_count)
    await runner.wait_for_commit()
