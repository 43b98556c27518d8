"""Reads the tasks' logs from the journals of a job's attempts. A follower costs time only for new records."""

import bisect
import contextlib
import functools
import math
import threading
from array import array
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from costage.agent.compute import journal
from costage.agent.compute.directories import AttemptDirectory
from costage.agent.compute.migration import migrate_directory
from costage.agent.compute.records import EventReceived
from costage.model.errors import IntegrityError
from costage.protocol.api.job_api import LogChunk, LogCursor, Logs, ReadLogs
from costage.protocol.api.pilot_api import STREAMS, LogWritten, TaskStarted, TaskSucceeded

MAX_REPLY_SIZE = 4 << 20
_CACHED_INDEX_COUNT = 512


class LogSource(NamedTuple):
    directory: AttemptDirectory
    size: float = math.inf
    """The part of the journal that is durable."""


class _JournalIndex:
    """Thread-safe, because its sequences only grow. A log's key is its task's index and then its stream's."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.size = 0
        self.started_indexes: set[int] = set()
        self.succeeded_indexes: set[int] = set()
        self.keys, self.end_offsets, self.record_offsets = array("q"), array("q"), array("q")
        """For each `LogWritten`."""
        self._log_sizes: Counter[int] = Counter()
        self._lock = threading.Lock()

    def add_records(self, size: float) -> None:
        # A task whose records are damaged has no `TaskSucceeded` here, and so counts as missing.
        with self._lock, contextlib.suppress(IntegrityError):
            for record, end in journal.iterate_records(self.path, self.size) if self.size < size else ():
                if end > size:
                    break
                match record:
                    case EventReceived(_, TaskStarted(index)):
                        self.started_indexes.add(index)
                    case EventReceived(_, TaskSucceeded(index)):
                        self.succeeded_indexes.add(index)
                    case EventReceived(_, LogWritten(index, stream, data)):
                        self._log_sizes[key := index * len(STREAMS) + STREAMS.index(stream)] += len(data)
                        self.keys.append(key)
                        self.end_offsets.append(self._log_sizes[key])
                        self.record_offsets.append(self.size)
                self.size = end


@functools.lru_cache(_CACHED_INDEX_COUNT)
def _get_index(path: Path, inode: int, directory_inode: int) -> _JournalIndex:
    """A restore can give a path to another journal."""
    return _JournalIndex(path)


def _load_indexes(sources: dict[int, LogSource]) -> dict[int, _JournalIndex]:
    indexes = {}
    for attempt, (directory, size) in sources.items():
        with contextlib.suppress(FileNotFoundError):
            if not (path := directory.journal_path).exists():
                migrate_directory(directory)
            index = _get_index(path, path.stat().st_ino, path.parent.stat().st_ino)
            index.add_records(size)
            indexes[attempt] = index
    return indexes


def read_logs(
    sources: dict[int, LogSource], request: ReadLogs, has_ended: bool, counted_attempts: dict[int, int] | None
) -> Logs:
    """Return the data after the request's cursor, in the order of the tasks. `sources` is by attempt.

    `counted_attempts` selects the runs that make up a completed job's result. Otherwise each task's last run counts.
    """
    indexes, cursor = _load_indexes(sources), request.cursor

    @functools.cache
    def find_attempt(task_index: int) -> int | None:
        if task_index in request.excluded_indexes:
            return None
        if counted_attempts is None:
            return max((key for key, index in indexes.items() if task_index in index.started_indexes), default=None)
        # A task that failed here has succeeded at another site.
        attempts = (key for key, index in indexes.items() if task_index in index.succeeded_indexes)
        return max((key for key in attempts if key >= counted_attempts.get(task_index, math.inf)), default=None)

    names = {attempt: index.path.parent.name for attempt, index in indexes.items()}
    end_offsets = cursor.end_offsets or {names[attempt]: index.size for attempt, index in indexes.items()}
    entries = []
    for attempt, index in indexes.items():
        bounds = (offsets.get(names[attempt], 0) for offsets in (cursor.start_offsets, end_offsets))
        for position in range(*(bisect.bisect_left(index.record_offsets, bound) for bound in bounds)):
            entry = index.keys[position], attempt, position
            if entry > cursor.last_entry and find_attempt(entry[0] // len(STREAMS)) == attempt:
                entries.append(entry)
    entries.sort()
    chunks, entry_count = _read_chunks(indexes, entries)
    if entry_count < len(entries):
        next_cursor = LogCursor(cursor.start_offsets, end_offsets, entries[entry_count - 1])
    else:
        next_cursor = LogCursor(cursor.start_offsets | end_offsets)
    is_finished = has_ended and not (cursor.end_offsets or next_cursor.end_offsets)
    task_indexes = counted_attempts if is_finished and counted_attempts else ()
    completed_indexes = frozenset(index for index in task_indexes if find_attempt(index) is not None)
    return Logs(chunks, is_finished, completed_indexes, frozenset(indexes), next_cursor)


def _read_chunks(indexes: dict[int, _JournalIndex], entries: list[tuple[int, int, int]]) -> tuple[list[LogChunk], int]:
    """Return one chunk for each log, and the number of `entries` that fit into a reply."""
    parts: dict[tuple[int, int], list[bytes]] = {}
    end_offsets, size, entry_count = {}, 0, 0
    with contextlib.ExitStack() as stack:
        open_journal = functools.cache(lambda attempt: stack.enter_context(indexes[attempt].path.open("rb")))
        for key, attempt, position in entries:
            if size >= MAX_REPLY_SIZE:
                break
            (file := open_journal(attempt)).seek(indexes[attempt].record_offsets[position])
            record = journal.read_record(file)
            if not (isinstance(record, EventReceived) and isinstance(record.event, LogWritten)):
                raise IntegrityError(f"{file.name} has lost a part of a log")
            parts.setdefault((key, attempt), []).append(record.event.data)
            end_offsets[key, attempt] = indexes[attempt].end_offsets[position]
            size, entry_count = size + len(record.event.data), entry_count + 1
    chunks = []
    for (key, attempt), data in parts.items():
        task_index, stream = key // len(STREAMS), STREAMS[key % len(STREAMS)]
        log_name = f"{indexes[attempt].path.parent.name}/{task_index}.{stream}"
        chunks.append(LogChunk(log_name, task_index, stream, b"".join(data), end_offsets[key, attempt]))
    return chunks, entry_count
