"""Adds archive files to the catalog, all of them or none."""

import asyncio
import contextlib
import itertools
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import msgspec

from costage.model.config import ClusterConfig
from costage.model.errors import ConflictError, UsageError
from costage.model.segments import ArchiveFile
from costage.protocol.rpc_async import BrokerClient
from costage.protocol.store_api import MAX_SEGMENT_FILE_COUNT, CommitSegments, StagedSegment, StageSegment
from costage.store.peers import PeerClient, connect_peers

_BROKER_TIMEOUT = 60.0
_ATTEMPT_COUNT = 5

ProgressCallback = Callable[[str, int, int], None]
"""Receives the name of a phase, its completed work and its total work."""


class RegistrationResult(msgspec.Struct, frozen=True):
    added_count: int
    updated_count: int
    unchanged_count: int


class SortedFiles:
    """Sorts any number of files in a temporary database, and rejects a list that contradicts itself."""

    def __init__(self, numbered_files: Iterable[tuple[int, ArchiveFile]], unit: str = "file") -> None:
        """Error messages name a file by `unit` and its number, such as "line 7"."""
        self._unit = unit
        self._connection = sqlite3.connect("", check_same_thread=False)
        self._connection.executescript(
            "PRAGMA journal_mode=OFF; PRAGMA cache_size=-262144;"
            "CREATE TABLE files (number, path, size, checksum, cartridge, position)"
        )
        rows = ((number, *msgspec.structs.astuple(file)) for number, file in numbered_files)
        self.row_count = self._connection.executemany("INSERT INTO files VALUES (?,?,?,?,?,?)", rows).rowcount

    def close(self) -> None:
        self._connection.close()

    def locate_error(self, error: UsageError, batch: Iterable[ArchiveFile]) -> UsageError:
        """Add the number of the file in `batch` whose path starts the message."""
        message = str(error)
        for path in [file.path for file in batch if message.startswith(f"{file.path}: ")][-1:]:
            (number,) = self._connection.execute("SELECT min(number) FROM files WHERE path = ?", (path,)).fetchone()
            return UsageError(f"{self._unit} {number}: {message}")
        return error

    def __iter__(self) -> Iterator[ArchiveFile]:
        """Yield each path once, with its first tape copy."""
        unit = self._unit
        # The earlier files whose paths are prefixes of the current path.
        prefixes: list[tuple[int, ArchiveFile]] = []
        for number, *columns in self._connection.execute("SELECT * FROM files ORDER BY path, rowid"):
            file = ArchiveFile(*columns)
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
        return await register_sorted_files(config, sorted_files, lambda phase, completed, total: None)


async def register_sorted_files(
    config: ClusterConfig, files: SortedFiles, report_progress: ProgressCallback, may_correct_checksums: bool = False
) -> RegistrationResult:
    """Return once every reachable broker and agent knows the files.

    A registered path keeps its id and may move to another cartridge; another size or checksum is a UsageError.
    """
    async with connect_peers(config) as peers:
        broker = BrokerClient(peers.client, [broker.address for broker in config.brokers])
        for attempt_number in itertools.count(1):
            segments = await _stage_segments(broker, files, report_progress, may_correct_checksums)
            try:
                sequence = await broker.call(CommitSegments(tuple(segments)), timeout=_BROKER_TIMEOUT)
                break
            except ConflictError:
                if attempt_number == _ATTEMPT_COUNT:
                    raise
        await wait_for_catalogs(peers, sequence, len(segments), report_progress)
    added_count = sum(segment.file_count for segment in segments)
    updated_count = sum(segment.updated_file_count for segment in segments)
    return RegistrationResult(added_count, updated_count, files.row_count - added_count - updated_count)


async def _stage_segments(
    broker: BrokerClient, files: SortedFiles, report_progress: ProgressCallback, may_correct_checksums: bool
) -> list[StagedSegment]:
    segments, iterator, staged_count = [], iter(files), 0

    def take_batch() -> tuple[ArchiveFile, ...]:
        return tuple(itertools.islice(iterator, MAX_SEGMENT_FILE_COUNT))

    with ThreadPoolExecutor(1) as executor:
        next_batch = executor.submit(take_batch)
        while batch := await asyncio.wrap_future(next_batch):
            next_batch = executor.submit(take_batch)
            try:
                if segment := await broker.call(StageSegment(batch, may_correct_checksums), timeout=_BROKER_TIMEOUT):
                    segments.append(segment)
            except UsageError as error:
                executor.shutdown()
                raise files.locate_error(error, batch) from None
            report_progress("Saving", staged_count := staged_count + len(batch), files.row_count)
    return segments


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
