"""Checks changes of the archive against the catalog, saves them as segments, and commits the segments."""

import asyncio
import itertools
import math
import secrets
from collections.abc import Sequence

from msgspec.structs import replace

from costage.broker.leader.core_runner import CoreRunner
from costage.model.errors import ConflictError, UsageError
from costage.model.identity import Identity
from costage.model.paths import list_ancestors, normalize_path
from costage.model.records import FileInfo
from costage.model.segments import ArchiveFile, Segment, SegmentKind, validate_archive_file
from costage.protocol.api.store_api import (
    MAX_SEGMENT_FILE_COUNT,
    CommitSegments,
    StagedSegment,
    StageSegment,
    StagingResult,
)
from costage.store.catalog.index import Catalog
from costage.store.catalog.segment_store import STAGING_TIMEOUT


def _complete_tape_position(file: ArchiveFile, existing: FileInfo) -> ArchiveFile:
    """Keep the registered cartridge and position where `file` has none. A position belongs to its cartridge."""
    if file.cartridge not in (None, existing.cartridge):
        return file
    position = file.position if file.position or file.has_zero_position else existing.position
    return replace(file, cartridge=existing.cartridge, position=position)


def build_segment(catalog: Catalog, files: Sequence[ArchiveFile]) -> tuple[Segment, StagingResult]:
    """Return a segment with the files that are new or changed, and the messages about them."""
    paths = [file.path for file in files]
    if len(paths) > MAX_SEGMENT_FILE_COUNT or any(first >= second for first, second in itertools.pairwise(paths)):
        raise UsageError(f"a segment must have at most {MAX_SEGMENT_FILE_COUNT} distinct files, in path order")
    existing_files = {file.path: file for file in catalog.find_files(paths)}
    directories = catalog.find_directories(paths)
    ancestors = {file.path for file in catalog.find_files(list_ancestors(paths))}
    new_files, updated_files, removed_ids, result = [], [], [], StagingResult(None, [], [])
    for file in files:
        validate_archive_file(file)
        if file.path in directories:
            result.conflicts.append(f"{file.path}: the catalog has a directory of this name")
        elif ancestors and (conflicts := ancestors & list_ancestors([file.path])):
            result.conflicts.append(f"{file.path}: {conflicts.pop()} is a file in the catalog, not a directory")
        elif (existing := existing_files.get(file.path)) is None:
            new_files.append(file)
        elif (existing.size, existing.checksum) != (file.size, file.checksum):
            new_files.append(_complete_tape_position(file, existing))
            removed_ids.append(existing.file_id)
            result.replacements.append(
                f"{file.path}: {file.size} bytes and {file.checksum},"
                f" instead of {existing.size} bytes and {existing.checksum}"
            )
        else:
            moved_file = _complete_tape_position(file, existing)
            if (moved_file.cartridge, moved_file.position) != existing.tape_position:
                updated_files.append(moved_file)
    content_ids = tuple(number >> 1 for number in memoryview(secrets.token_bytes(8 * len(new_files))).cast("Q"))
    return Segment(tuple(new_files), content_ids, tuple(updated_files), removed_file_ids=tuple(removed_ids)), result


def build_removal(catalog: Catalog, path: str) -> tuple[Segment, StagingResult]:
    prefix = path.rstrip("/")
    file_ids = catalog.find_file_ids([path]) or catalog.scan_file_ids(
        f"{prefix}/", f"{prefix}0", MAX_SEGMENT_FILE_COUNT
    )
    return Segment(removed_file_ids=tuple(file_ids)), StagingResult(None, [], [])


def _get_catalog_version(runner: CoreRunner) -> str:
    segments = runner.follower.state.segments.values()
    return max(((each.index, each.segment_id) for each in segments if each.kind is SegmentKind.FILES), default=(0, ""))[
        1
    ]


async def stage_segment(runner: CoreRunner, identity: Identity, request: StageSegment) -> StagingResult:
    identity.require_admin()
    follower, files = runner.follower, request.files
    follower.namespace.require_segments(SegmentKind.FILES)
    version, staged_at = _get_catalog_version(runner), runner.get_time()
    runner.core.write_requests.import_time = staged_at
    if request.removed_path is None:
        segment, result = await asyncio.to_thread(build_segment, follower.catalog, files)
    else:
        segment, result = await asyncio.to_thread(build_removal, follower.catalog, normalize_path(request.removed_path))
    if segment == Segment():
        return result
    segment_id = await follower.segments.save_segment(segment)
    counts, paths = (len(segment.files), len(segment.updated_files)), [file.path for file in files] or [""]
    staged = StagedSegment(segment_id, *counts, paths[0], paths[-1], version, staged_at, segment.removed_file_ids)
    return replace(result, segment=staged)


async def commit_segments(runner: CoreRunner, identity: Identity, request: CommitSegments) -> int:
    identity.require_admin()
    segments = [segment for segment in request.segments if segment.segment_id not in runner.follower.state.segments]
    if any(first.last_path >= second.first_path for first, second in itertools.pairwise(segments)):
        raise UsageError("the segments must be in path order, and must not overlap")
    version, now = _get_catalog_version(runner), runner.get_time()
    if any(segment.catalog_version != version or now - segment.staged_at > STAGING_TIMEOUT for segment in segments):
        raise ConflictError("the catalog or the active broker changed during the registration: nothing was registered")
    runner.require_leadership()
    runner.core.write_requests.import_time = -math.inf
    if removed_ids := {file_id for segment in segments for file_id in segment.removed_file_ids}:
        runner.core.catalog_changes.withdraw_files(now, removed_ids)
    for segment in segments:
        runner.add_segment(segment.segment_id, SegmentKind.FILES, segment.file_count, segment.removed_file_ids)
    if removed_ids:
        runner.core.catalog_changes.require_confirmations(segments[-1].segment_id)
    await runner.wait_for_commit()
    await runner.wait_for_archive(request, None)
    return runner.follower.state.sequence
