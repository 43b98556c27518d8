"""The reply to one read, sent from loaded runs or the page cache, without a disk wait or a buffer of its own."""

import os
import socket

from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.piece import PieceFile
from costage.model.errors import ProtocolError
from costage.model.striping.geometry import PAGE_SIZE
from costage.model.striping.tags import TAG_SIZE, TAGS_SIZE, Buffer, Extent
from costage.protocol.block.frames import REPLY_HEADER, STATUS_OK, BlockMissingError, PieceKey, cork_socket
from costage.transfer.channel import Channel

# Only the event loop's thread uses it, within one call. Bytes that the socket refuses are read again later.
_SEND_BUFFER = memoryview(bytearray(1 << 19))
_CHUNK_SIZE = 1 << 17
"""It stays in the CPU's cache between the copy and the encryption."""
_MAX_BUFFER_COUNT = os.sysconf("SC_IOV_MAX")
_PROBE_COST = 1 << 20
"""A further probe of the page cache takes as long as making one probe this much longer."""

BlockSegment = tuple[int, int, int]
"""A block number, and an offset and a length in the piece file."""


class NotInMemoryError(Exception):
    """The reply cannot continue until its piece is open, and `segments` are read from the disk."""

    def __init__(self, segments: list[BlockSegment]) -> None:
        self.segments = segments


def _list_uncached_segments(piece: PieceFile, segments: list[BlockSegment]) -> list[BlockSegment]:
    if len(segments) > 1:
        start, end = min([each[1] for each in segments]), max([each[1] + each[2] for each in segments])
        if end - start <= len(segments) * _PROBE_COST and piece.is_cached(start, end - start):
            return []
    return [each for each in segments if not piece.is_cached(*each[1:])]


class ReadReply:
    __slots__ = (
        "_block_number",
        "_header",
        "_refused_size",
        "_segments",
        "_tags_length",
        "data_length",
        "deadline",
        "extents",
        "is_cached",
        "is_started",
        "key",
        "length",
        "piece",
        "request_id",
    )

    def __init__(
        self, request_id: int, key: PieceKey, block_number: int, extents: list[Extent] | None, length: int
    ) -> None:
        """A page read has `extents`. A block read has `block_number`, and its `length` is an estimate."""
        self.request_id = request_id
        self.key = key
        self.extents = extents
        self.length = self.data_length = length
        self.piece: PieceFile | None = None
        self.deadline = 0.0
        self.is_started = False
        """Whether some bytes were sent, so that the connection can carry nothing else until the rest follows."""
        self.is_cached = False
        """Whether its bytes were read into the page cache. Some file systems, such as ZFS, never confirm that."""
        self._block_number = block_number
        self._header = b""
        # The unsent segments, in reverse order.
        self._segments: list[BlockSegment] = []
        self._tags_length = self._refused_size = 0

    @property
    def is_finished(self) -> bool:
        return self.is_started and not self._segments

    @property
    def extent_count(self) -> int:
        return len(self.extents) if self.extents else 1

    def list_block_numbers(self) -> list[int]:
        return list(dict.fromkeys(extent[0] for extent in self.extents)) if self.extents else [self._block_number]

    def send_data(self, disk: Disk, channel: Channel, limit: int, queue_delay: float, service_rate: float) -> int:
        """Send at most about `limit` bytes and return their count, or raise BlockingIOError."""
        piece = self.piece
        if piece is None:
            if (piece := disk.store.get_open_piece(self.key)) is None:
                raise NotInMemoryError([])
            self._locate_segments(piece)
        slots = self._find_slots(disk, piece)
        if not self.is_started:
            data_length = self.data_length = self.length if self.extents else self._segments[0][2] - TAGS_SIZE
            if channel.is_encrypted:
                channel.fit_unsent_limit(self._tags_length + data_length)
            self._header = REPLY_HEADER.pack(
                STATUS_OK, self._tags_length, self.request_id, data_length, queue_delay, service_rate
            )
        if channel.is_encrypted:
            return self._send_encrypted(piece, slots, channel, limit)
        if None not in slots.values():
            count = channel.socket.sendmsg(self._list_buffers(piece, slots, limit))
        elif self.extents:
            count = channel.socket.send(self._fill_buffer(piece, slots, _SEND_BUFFER[:limit]))
        else:
            return self._send_file(piece.descriptor, channel, limit)
        self._advance_position(count)
        return count

    def _locate_segments(self, piece: PieceFile) -> None:
        try:
            if self.extents:
                self._locate_extents(piece, self.extents)
            else:
                offset, length = piece.blocks[self._block_number]
                self._segments = [(self._block_number, offset - TAGS_SIZE, TAGS_SIZE + length)]
                self._tags_length = TAGS_SIZE
        except KeyError as error:
            raise BlockMissingError(f"block {error} of piece {self.key} is not stored") from None
        self.piece = piece

    def _locate_extents(self, piece: PieceFile, extents: list[Extent]) -> None:
        tag_segments, data_segments, self._tags_length = [], [], 0
        for number, offset, length in reversed(extents):
            block_offset, block_length = piece.blocks[number]
            if offset + length > block_length:
                raise ProtocolError(f"extent with {offset=} and {length=} exceeds block {number} of {block_length} B")
            tags_length = -(-length // PAGE_SIZE) * TAG_SIZE
            self._tags_length += tags_length
            tag_segments.append((number, block_offset - TAGS_SIZE + offset // PAGE_SIZE * TAG_SIZE, tags_length))
            data_segments.append((number, block_offset + offset, length))
        self._segments = data_segments + tag_segments

    def _find_slots(self, disk: Disk, piece: PieceFile) -> dict[int, memoryview | None]:
        """Return the slot of each block that has unsent bytes, or None if these are in the page cache."""
        slots = {number: disk.find_loaded_block(piece, number) for number in {each[0] for each in self._segments}}
        if not self.is_cached and None in slots.values():
            if missing := _list_uncached_segments(piece, [each for each in self._segments if slots[each[0]] is None]):
                raise NotInMemoryError(missing)
            self.is_cached = not any(slots.values())
        return slots

    def _list_buffers(self, piece: PieceFile, slots: dict[int, memoryview | None], limit: int) -> list[Buffer]:
        buffers: list[Buffer] = [self._header]
        for number, offset, length in reversed(self._segments):
            if limit <= 0 or len(buffers) == _MAX_BUFFER_COUNT or (slot := slots[number]) is None:
                break
            start = piece.get_slot_offset(number, offset)
            buffers.append(slot[start : start + min(length, limit)])
            limit -= length
        return buffers

    def _send_file(self, descriptor: int, channel: Channel, limit: int) -> int:
        _, offset, length = self._segments[0]
        while self._header:
            self._advance_position(channel.socket.send(self._header, socket.MSG_MORE))
        count = os.sendfile(channel.socket.fileno(), descriptor, offset, min(length, limit))
        if not count:
            raise NotInMemoryError(self._segments)
        self._advance_position(count)
        return count

    def _send_encrypted(
        self, piece: PieceFile, slots: dict[int, memoryview | None], channel: Channel, limit: int
    ) -> int:
        """OpenSSL expects a chunk that the socket has refused again, with the same bytes and length."""
        sent_size = 0
        with cork_socket(channel.socket):
            try:
                while self._segments and sent_size < limit:
                    chunk = self._fill_buffer(
                        piece, slots, _SEND_BUFFER[: self._refused_size or min(limit, _CHUNK_SIZE)]
                    )
                    self.is_started, self._refused_size = True, len(chunk)
                    sent_size += channel.stream.send(chunk)
                    self._refused_size = 0
                    self._advance_position(len(chunk))
            except (OSError, NotInMemoryError):
                if not sent_size:  # Otherwise the next call raises it again.
                    raise
        return sent_size

    def _fill_buffer(self, piece: PieceFile, slots: dict[int, memoryview | None], buffer: memoryview) -> memoryview:
        end = len(self._header)
        buffer[:end] = self._header
        try:
            for number, offset, length in reversed(self._segments):
                target = buffer[end : end + length]
                if (slot := slots[number]) is not None:
                    target[:] = slot[piece.get_slot_offset(number, offset) :][: len(target)]
                elif os.preadv(piece.descriptor, (target,), offset) != len(target):
                    raise NotInMemoryError(self._segments)
                end += length
                if end >= len(buffer):
                    break
        except OSError:
            raise NotInMemoryError(self._segments) from None
        return buffer[:end]

    def _advance_position(self, count: int) -> None:
        self.is_started = True
        self._header, count = self._header[count:], count - len(self._header)
        while count > 0:
            number, offset, length = self._segments.pop()
            if count < length:
                self._segments.append((number, offset + count, length - count))
            count -= length
