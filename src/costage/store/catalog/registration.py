"""Adds, replaces and removes archive files in the catalog."""

import asyncio
import contextlib
import itertools
import sqlite3
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import msgspec

from costage.model.config import ClusterConfig
from costage.model.errors import ConflictError, UnavailableError, UsageError
from costage.model.segments import ArchiveFile
from costage.protocol.api.admin_api import GetClusterStatus
from costage.protocol.api.service_api import REPORT_INTERVAL
from costage.protocol.api.store_api import MAX_SEGMENT_FILE_COUNT, CommitSegments, StageSegment, StagingResult
from costage.protocol.api.tape_api import ARCHIVE_LOOKUP_LIFETIME
from costage.protocol.rpc.async_client import BrokerClient
from costage.store.peers import PeerClient, connect_peers

MAX_REPLACEMENT_COUNT = 1000
"""More changed files in one dump suggest a wrong radix, seed or algorithm, which would empty the caches."""
_BROKER_TIMEOUT = 60.0
_ATTEMPT_COUNT = 5
_ANNOUNCEMENT_DELAY = 4 * REPORT_INTERVAL

ProgressCallback = Callable[[str, int, int], None]
"""Receives the name of a phase, its completed work and its total work."""


class RegistrationResult(msgspec.Struct, frozen=True):
    added_count: int
    updated_count: int
    """Includes the replaced files."""
    unchanged_count: int
    replacements: list[str]
    conflicts: list[str]


class SortedFiles:
    """Sorts any number of files in a temporary database, and rejects a list that contradicts itself."""

    def __init__(self, numbered_files: Iterable[tuple[int, ArchiveFile]], unit: str = "file") -> None:
        """Error messages name a file by `unit` and its number, such as "line 7"."""
        self._unit = unit
        self._connection = sqlite3.connect("", check_same_thread=False)
        self._connection.executescript(
            "PRAGMA journal_mode=OFF; PRAGMA cache_size=-262144;"
            "CREATE TABLE files (number, path, size, checksum, cartridge, position, has_zero_position)"
        )
        rows = ((number, *msgspec.structs.astuple(file)) for number, file in numbered_files)
        self.row_count = self._connection.executemany("INSERT INTO files VALUES (?,?,?,?,?,?,?)", rows).rowcount

    def close(self) -> None:
        self._connection.close()

    def __iter__(self) -> Iterator[ArchiveFile]:
        """Yield each path once, with its first tape copy."""
        unit = self._unit
        # The earlier files whose paths are prefixes of the current path.
        prefixes: list[tuple[int, ArchiveFile]] = []
        rows = self._connection.execute("SELECT * FROM files ORDER BY path, rowid")
        for number, path, size, checksum, cartridge, position, has_zero_position in rows:
            file = ArchiveFile(path, size, checksum, cartridge, position, bool(has_zero_position))
            while prefixes and not file.path.startswith(prefixes[-1][1].path):
                prefixes.pop()
            if prefixes:
                other_number, other = prefixes[-1]
                if (other.path, other.size, other.checksum) == (file.path, file.size, file.checksum):
                    continue
                if other.path == file.path:
                    raise UsageError(
                        f"{unit} {number}: {file.path} has another size or checksum in {unit} {other_number}"
                    )
                if file.path.startswith(other.path + "/"):
                    raise UsageError(
                        f"{unit} {number}: {other.path} is a directory here, but a file in {unit} {other_number}"
                    )
            prefixes.append((number, file))
            yield file


async def register_files(config: ClusterConfig, files: Iterable[ArchiveFile]) -> RegistrationResult:
    with contextlib.closing(SortedFiles(enumerate(files, start=1))) as sorted_files:
        result = await register_sorted_files(config, sorted_files, lambda phase, completed, total: None)
    if result.updated_count:
        await wait_for_stale_sites(config, True, lambda sites: None)
    return result


async def register_sorted_files(
    config: ClusterConfig, files: SortedFiles, report_progress: ProgressCallback, may_replace_all: bool = False
) -> RegistrationResult:
    """Commit all changes at once, and return when every reachable broker and agent knows them.

    A registered file keeps its id when it moves to another cartridge. Another size or checksum replaces it.
    """

    async def stage_files(broker: BrokerClient) -> list[StagingResult]:
        return await _stage_segments(broker, files, report_progress, may_replace_all)

    results = await _change_catalog(config, stage_files, report_progress)
    replacements = [message for result in results for message in result.replacements]
    conflicts = [message for result in results for message in result.conflicts]
    added_count = sum(result.segment.file_count for result in results if result.segment) - len(replacements)
    updated_count = sum(result.segment.updated_file_count for result in results if result.segment) + len(replacements)
    unchanged_count = files.row_count - added_count - updated_count - len(conflicts)
    return RegistrationResult(added_count, updated_count, unchanged_count, replacements, conflicts)


async def remove_path(config: ClusterConfig, path: str) -> int:
    """Remove an archive file or directory, one segment at a time, and return the number of files."""

    async def stage_removal(broker: BrokerClient) -> list[StagingResult]:
        return [await broker.call(StageSegment(removed_path=path), timeout=_BROKER_TIMEOUT)]

    file_count = 0
    while segment := (await _change_catalog(config, stage_removal, lambda phase, completed, total: None))[0].segment:
        file_count += len(segment.removed_file_ids)
    return file_count


async def _change_catalog(
    config: ClusterConfig,
    stage_changes: Callable[[BrokerClient], Awaitable[list[StagingResult]]],
    report_progress: ProgressCallback,
) -> list[StagingResult]:
    async with connect_peers(config) as peers:
        broker = BrokerClient(peers.client, [broker.address for broker in config.brokers])
        for attempt_number in itertools.count(1):
            results = await stage_changes(broker)
            segments = tuple(result.segment for result in results if result.segment)
            try:
                sequence = await broker.call(CommitSegments(segments), timeout=_BROKER_TIMEOUT)
                break
            except ConflictError:
                if attempt_number == _ATTEMPT_COUNT:
                    raise
        await wait_for_catalogs(peers, sequence, len(segments), report_progress)
    return results


async def wait_for_stale_sites(
    config: ClusterConfig, has_changed_files: bool, announce_sites: Callable[[tuple[str, ...]], None]
) -> None:
    """Return once no site serves a replaced or removed file, also of an earlier command that was interrupted."""
    announced_sites: tuple[str, ...] = ()
    announcement_time = time.monotonic() + _ANNOUNCEMENT_DELAY
    async with connect_peers(config) as peers:
        broker = BrokerClient(peers.client, [broker.address for broker in config.brokers])
        while True:
            with contextlib.suppress(UnavailableError):
                if not (sites := (await broker.call(GetClusterStatus(), timeout=_BROKER_TIMEOUT)).stale_catalog_sites):
                    break
                has_changed_files = True
                if sites != announced_sites and time.monotonic() > announcement_time:
                    announce_sites(announced_sites := sites)
            await asyncio.sleep(REPORT_INTERVAL / 2)
    if has_changed_files:
        await asyncio.sleep(ARCHIVE_LOOKUP_LIFETIME)


async def _stage_segments(
    broker: BrokerClient, files: SortedFiles, report_progress: ProgressCallback, may_replace_all: bool
) -> list[StagingResult]:
    results, iterator, staged_count, replacement_count = [], iter(files), 0, 0

    def take_batch() -> tuple[ArchiveFile, ...]:
        return tuple(itertools.islice(iterator, MAX_SEGMENT_FILE_COUNT))

    with ThreadPoolExecutor(1) as executor:
        next_batch = executor.submit(take_batch)
        while batch := await asyncio.wrap_future(next_batch):
            next_batch = executor.submit(take_batch)
            results.append(result := await broker.call(StageSegment(batch), timeout=_BROKER_TIMEOUT))
            replacement_count += len(result.replacements)
            if replacement_count > MAX_REPLACEMENT_COUNT and not may_replace_all:
                raise UsageError(
                    f"it changes more than {MAX_REPLACEMENT_COUNT:,} registered files, such as"
                    f" {result.replacements[0]}: give --replace-all if that is intended"
                )
            report_progress("Saving", staged_count := staged_count + len(batch), files.row_count)
    return results


async def wait_for_catalogs(
    peers: PeerClient, sequence: int, segment_count: int, report_progress: ProgressCallback
) -> None:
    """Return once each peer that follows the log has applied delta `sequence` and indexed its segments."""
    statuses = await peers.collect_statuses()
    while pending := {
        peer: status.missing_segment_count
        for peer, status in statuses.items()
        if status.is_following and (status.missing_segment_count or status.position.sequence < sequence)
    }:
        report_progress("Indexing", max(0, segment_count - max(pending.values())), segment_count)
        await asyncio.sleep(0.05)
        statuses = await PeerClient(peers.client, list(pending)).collect_statuses()
