"""Executes the planner's commands: what one server's copy of the log receives, and which of its files may go."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from costage.model.errors import IntegrityError, UnavailableError
from costage.model.segments import Archival, CatalogSegment
from costage.model.state import Change, ClusterState
from costage.protocol.api.store_api import Position
from costage.protocol.block.log_archive import CHUNK_SIZE
from costage.store.codec import decode_value
from costage.store.log import deltas as log
from costage.store.log_archive import format as archive_format
from costage.store.log_archive.client import ArchiveClient
from costage.store.log_archive.format import ArchiveCodec, LogFile, LogRecord, Tip, get_segment_name, parse_history_id
from costage.store.log_archive.planner import CommittedDelta

_MAX_INLINE_SIZE = 1 << 16
"""More bytes are encrypted in a thread."""

_logger = logging.getLogger(__name__)


class Snapshot(NamedTuple):
    """The whole control state at `position`."""

    position: Position
    image: log.Image
    environments: dict[bytes, bytes]
    segment_ids: Collection[str]
    time: float


def load_table(image: log.Image, record_type: type[Change]) -> ClusterState:
    """Return a state with one table of `image`, without the cost of loading the others."""
    pages = {name: data for name, data in image.pages.items() if name.startswith(f"{record_type.__name__}/")}
    state = log.load_image(log.Image(image.checkpoint, pages, [])).state
    for data in image.entries:
        for change in decode_value(data, log.LogEntry).delta.changes:
            is_removal = isinstance(change, Archival) and change.record_type == record_type.__name__
            if is_removal or isinstance(change, record_type):
                state.apply(change)
    return state


def list_segment_ids(image: log.Image) -> list[str]:
    return [*load_table(image, CatalogSegment).segments, *image.checkpoint.page_segments.values()]


class CopyWriter:
    def __init__(
        self,
        codec: ArchiveCodec,
        history_id: int,
        read_segment: Callable[[str], Awaitable[bytes]],
        keeps_other_histories: Callable[[], bool],
    ) -> None:
        self._codec = codec
        self._history_id = history_id
        self._read_segment = read_segment
        self._keeps_other_histories = keeps_other_histories

    async def inspect_copy(self, client: ArchiveClient) -> tuple[LogFile | None, bool]:
        """Return the latest log of this history, and whether the server has any file."""
        listing = await client.list_logs()
        logs = [self._codec.describe_log(each) for each in listing.logs]
        ranks = [
            (each.tip.position.epoch, each.tip.position.sequence, index)
            for index, each in enumerate(logs)
            if each.tip and parse_history_id(each.name) == self._history_id
        ]
        return logs[max(ranks)[-1]] if ranks else None, listing.has_files

    async def rewrite_copy(self, client: ArchiveClient, snapshot: Snapshot) -> LogFile:
        stored_names = set(await client.list_names())
        names = {segment_id: get_segment_name(self._history_id, segment_id) for segment_id in snapshot.segment_ids}
        is_complete = await self._write_segments(client, (key for key in names if names[key] not in stored_names))
        record = LogRecord(Tip(snapshot.position), [], snapshot.environments, snapshot.image)
        data = await asyncio.to_thread(self._codec.encode_record, record)
        tip = Tip(snapshot.position, len(data), snapshot.time * is_complete)
        data += self._codec.encode_record(LogRecord(tip))
        await client.write_file(name := archive_format.create_log_name(self._history_id), data)
        await self._delete_files(client, stored_names.difference(names.values()))
        return LogFile(name, len(data), tip)

    async def extend_copy(self, client: ArchiveClient, log_file: LogFile, deltas: Sequence[CommittedDelta]) -> LogFile:
        assert log_file.tip
        is_complete = await self._write_segments(client, (key for delta in deltas for key in delta.segment_ids))
        tip = replace(log_file.tip, position=deltas[-1].position, image_time=log_file.tip.image_time * is_complete)
        environments = {key: value for delta in deltas for key, value in delta.environments.items()}
        record = LogRecord(tip, [delta.data for delta in deltas], environments)
        if sum(map(len, record.entries)) <= _MAX_INLINE_SIZE:
            data = self._codec.encode_record(record)
        else:
            data = await asyncio.to_thread(self._codec.encode_record, record)
        await client.append_data(log_file.name, log_file.size, data)
        size = log_file.size + len(data)
        if len(data) > CHUNK_SIZE:  # A listing has only a small last record.
            await client.append_data(log_file.name, size, data := self._codec.encode_record(LogRecord(tip)))
            size += len(data)
        return LogFile(log_file.name, size, tip)

    async def erase_copy(self, client: ArchiveClient, position: Position | None = None) -> None:
        await self._delete_files(client, await client.list_names(), position)

    async def _write_segments(self, client: ArchiveClient, segment_ids: Iterable[str]) -> bool:
        """Return False if one was not available. That must not stop the archiving of every later change."""
        is_complete = True
        for segment_id in segment_ids:
            try:
                segment = await self._read_segment(segment_id)
            except (UnavailableError, IntegrityError) as error:
                _logger.error("cannot archive segment %s: %s", segment_id, error)
                is_complete = False
            else:
                data = await asyncio.to_thread(self._codec.encode_record, segment)
                await client.write_file(get_segment_name(self._history_id, segment_id), data)
        return is_complete

    async def _delete_files(
        self, client: ArchiveClient, names: Iterable[str], erased_position: Position | None = None
    ) -> None:
        """Logs go first, so that none remains without its segments."""
        is_any_unused = not self._keeps_other_histories()
        unused_names = sorted(each for each in names if is_any_unused or self._is_own_file(each))
        await client.delete_files(unused_names, erased_position)

    def _is_own_file(self, name: str) -> bool:
        return parse_history_id(name) == self._history_id
