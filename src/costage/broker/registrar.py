"""Checks new archive files against the catalog, saves them as segments, and commits the segments."""

import asyncio
import itertools
import secrets
from collections.abc import Callable, Sequence

from msgspec.structs import replace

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


def build_segment(catalog: Catalog, files: Sequence[ArchiveFile], may_correct: Callable[[int], bool]) -> Segment:
    """Return a segment with the files that are new or changed. Each error message starts with a path and a colon.

    `may_correct` tells whether the checksum of a file id may change.
    """
    paths = [file.path for file in files]
    if len(paths) > MAX_SEGMENT_FILE_COUNT or any(first >= second for first, second in itertools.pairwise(paths)):
        raise UsageError(f"a segment must have at most {MAX_SEGMENT_FILE_COUNT} distinct files, in path order")
    existing_files = {file.path: file for file in catalog.find_files(paths)}
    new_files, updated_files = [], []
    for file in files:
        validate_archive_file(file)
        if (existing := existing_files.get(file.path)) is None:
            new_files.append(file)
        elif existing.size != file.size or (existing.checksum != file.checksum and not may_correct(existing.file_id)):
            raise UsageError(
                f"{file.path}: already registered with {existing.size} bytes and {existing.checksum},"
                f" not {file.size} bytes and {file.checksum}: archive files are immutable"
            )
        else:
            if file.cartridge is None:
                file = replace(file, cartridge=existing.cartridge, position=existing.position)
            if file != ArchiveFile(file.path, file.size, existing.checksum, existing.cartridge, existing.position):
                updated_files.append(file)
    if directory := catalog.find_directory(paths):
        raise UsageError(f"{directory}: the catalog has a directory of this name")
    for ancestor in catalog.find_files(_list_ancestors(paths)):
        path = next(path for path in paths if path.startswith(ancestor.path + "/"))
        raise UsageError(f"{path}: {ancestor.path} is a file in the catalog, not a directory")
    content_ids = tuple(number >> 1 for number in memoryview(secrets.token_bytes(8 * len(new_files))).cast("Q"))
    return Segment(tuple(new_files), content_ids, tuple(updated_files))


def _get_catalog_version(runner: CoreRunner) -> str:
    segments = runner.follower.state.segments.values()
    return max(((each.index, each.segment_id) for each in segments if each.kind is SegmentKind.FILES), default=(0, ""))[
        1
    ]


async def stage_segment(runner: CoreRunner, identity: Identity, request: StageSegment) -> StagedSegment | None:
    identity.require_admin()
    follower, files = runner.follower, request.files
    follower.namespace.require_segments(SegmentKind.FILES)
    version, staged_at = _get_catalog_version(runner), runner.get_time()

    def may_correct(file_id: int) -> bool:
        # A disk copy has matched the registered checksum.
        return request.may_correct_checksums and not follower.state.files.list_replicas(file_id)

    segment = await asyncio.to_thread(build_segment, follower.catalog, files, may_correct)
    if not (segment.files or segment.updated_files):
        return None
    segment_id = await follower.segments.save_segment(segment)
    return StagedSegment(
        segment_id, len(segment.files), len(segment.updated_files), files[0].path, files[-1].path, version, staged_at
    )


async def commit_segments(runner: CoreRunner, identity: Identity, request: CommitSegments) -> int:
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
    return runner.follower.state.sequence
