"""The reply to one read, sent from the page cache without a disk wait and without a buffer of its own."""

import os
import socket

from costage.blockserver.channel import Channel
from costage.blockserver.piece import PieceFile
from costage.blockserver.store import PieceStore
from costage.model.errors import IntegrityError, ProtocolError
from costage.model.striping.geometry import PAGE_SIZE
from costage.model.striping.tags import TAG_SIZE, TAGS_SIZE, Extent
from costage.protocol.block import REPLY_HEADER, STATUS_OK, BlockMissingError, PieceKey

# Only the event loop's thread uses it, within one call. Bytes that the socket refuses are read again later.
_SEND_BUFFER = memoryview(bytearray(1 << 19))
# The scrubber's thread also probes, so this must not be a part of `_SEND_BUFFER`.
_PROBE_BUFFERS = [bytearray(1)]


class NotCachedError(Exception):
    """The reply needs `ReadReply.load_data` before it can continue."""


def is_cached(descriptor: int, offset: int) -> bool:
    try:
        return os.preadv(descriptor, _PROBE_BUFFERS, offset, os.RWF_NOWAIT) == 1
    except OSError:
        return False


class ReadReply:
    __slots__ = (
        "_block_number",
        "_extents",
        "_header",
        "_is_cached",
        "_piece",
        "_segments",
        "_tags_length",
        "deadline",
        "is_started",
        "key",
        "length",
        "request_id",
    )

    def __init__(
        self, request_id: int, key: PieceKey, block_number: int, extents: list[Extent] | None, length: int
    ) -> None:
        """A page read has `extents`. A block read has `block_number`, and its `length` is an estimate."""
        self.request_id = request_id
        self.key = key
        self.length = length
        self.deadline = 0.0
        self.is_started = False
        """Whether some bytes were sent, so that the connection can carry nothing else until the rest follows."""
        self._block_number = block_number
        self._extents = extents
        self._piece: PieceFile | None = None
        self._header = b""
        # The unsent (offset, length) ranges of the piece file, in reverse order.
        self._segments: list[tuple[int, int]] = []
        self._tags_length = 0
        self._is_cached = False

    @property
    def is_finished(self) -> bool:
        return self.is_started and not self._segments

    @property
    def extent_count(self) -> int:
        return len(self._extents) if self._extents else 1

    def use_copy(self, piece: PieceFile) -> None:
        """Answer from `piece` instead of the store."""
        self._locate_segments(piece)
        self._is_cached = piece.is_in_memory

    def load_data(self, store: PieceStore, read_ahead_size: int) -> None:
        """Bring the unsent bytes into the page cache. This waits for the disk."""
        piece = self._piece or self._locate_segments(store.open_piece(self.key))
        try:
            for offset, length in reversed(self._segments) if self._extents or read_ahead_size else ():
                extra_length = 0 if self._extents else read_ahead_size
                os.posix_fadvise(piece.descriptor, offset, length + extra_length, os.POSIX_FADV_WILLNEED)
            with open(os.devnull, "wb", buffering=0) as sink:
                self._is_cached = all(
                    os.sendfile(sink.fileno(), piece.descriptor, offset, length) == length
                    for offset, length in reversed(self._segments)
                )
        except OSError:
            self._is_cached = False
        if not self._is_cached:
            store.verify_piece(self.key)
            raise IntegrityError(f"piece {self.key} is truncated or unreadable")

    def send_data(
        self, store: PieceStore, channel: Channel, limit: int, queue_delay: float, service_rate: float
    ) -> int:
        """Send at most about `limit` bytes and return their count, or raise one of `channel.WOULD_BLOCK`."""
        piece = self._piece
        if piece is None:
            if (piece := store.get_open_piece(self.key)) is None:
                raise NotCachedError
            self._locate_segments(piece)
        if not self._header and not self.is_started:
            data_length = self.length if self._extents else self._segments[0][1] - TAGS_SIZE
            self._header = REPLY_HEADER.pack(
                STATUS_OK, self._tags_length, self.request_id, data_length, queue_delay, service_rate
            )
        if not self._extents and not self._is_cached:
            self._probe_block(piece.descriptor)
        if self._extents or channel.is_encrypted:
            return self._send_copy(piece.descriptor, channel, limit)
        return self._send_file(piece.descriptor, channel, limit)

    def _locate_segments(self, piece: PieceFile) -> PieceFile:
        try:
            if self._extents:
                self._locate_extents(piece, self._extents)
            else:
                offset, length = piece.blocks[self._block_number]
                self._segments = [(offset - TAGS_SIZE, TAGS_SIZE + length)]
                self._tags_length = TAGS_SIZE
        except KeyError as error:
            raise BlockMissingError(f"block {error} of piece {self.key} is not stored") from None
        # The kernel's read-ahead uses large folios, unlike WILLNEED, but would multiply the disk traffic of page reads.
        piece.set_advice(os.POSIX_FADV_RANDOM if self._extents else os.POSIX_FADV_SEQUENTIAL)
        self._piece = piece
        return piece

    def _locate_extents(self, piece: PieceFile, extents: list[Extent]) -> None:
        tag_segments, data_segments = [], []
        for number, offset, length in reversed(extents):
            block_offset, block_length = piece.blocks[number]
            if offset + length > block_length:
                raise ProtocolError(f"extent with {offset=} and {length=} exceeds block {number} of {block_length} B")
            tags_length = -(-length // PAGE_SIZE) * TAG_SIZE
            self._tags_length += tags_length
            tag_segments.append((block_offset - TAGS_SIZE + offset // PAGE_SIZE * TAG_SIZE, tags_length))
            data_segments.append((block_offset + offset, length))
        self._segments = data_segments + tag_segments

    def _probe_block(self, descriptor: int) -> None:
        # `sendfile` has no non-blocking mode for the file. Three samples miss only a block that page reads have
        # cached at exactly these offsets, and that costs one disk wait on the event loop.
        offset, length = self._segments[0]
        for probe_offset in (offset, offset + length // 2, offset + length - 1):
            if not is_cached(descriptor, probe_offset):
                raise NotCachedError
        self._is_cached = True

    def _send_file(self, descriptor: int, channel: Channel, limit: int) -> int:
        offset, length = self._segments[0]
        while self._header:
            self._advance_position(channel.socket.send(self._header, socket.MSG_MORE))
        count = os.sendfile(channel.socket.fileno(), descriptor, offset, min(length, limit))
        if not count:
            raise NotCachedError
        self._advance_position(count)
        return count

    def _send_copy(self, descriptor: int, channel: Channel, limit: int) -> int:
        buffer = self._fill_buffer(descriptor, _SEND_BUFFER[:limit])
        # OpenSSL keeps a record that the socket refused, and expects the same bytes in the next call.
        self.is_started |= channel.is_encrypted
        count = channel.socket.send(buffer)
        try:
            while channel.is_encrypted and count < len(buffer):
                count += channel.socket.send(buffer[count:])
        except OSError:
            pass  # The next call raises it again.
        self._advance_position(count)
        return count

    def _fill_buffer(self, descriptor: int, buffer: memoryview) -> memoryview:
        flags = 0 if self._is_cached else os.RWF_NOWAIT
        end = len(self._header)
        buffer[:end] = self._header
        try:
            for offset, length in reversed(self._segments):
                target = buffer[end : end + length]
                if os.preadv(descriptor, (target,), offset, flags) != len(target):
                    raise NotCachedError
                end += length
                if end >= len(buffer):
                    break
        except OSError:
            raise NotCachedError from None
        return buffer[:end]

    def _advance_position(self, count: int) -> None:
        self.is_started = True
        self._header, count = self._header[count:], count - len(self._header)
        while count > 0:
            offset, length = self._segments.pop()
            if count < length:
                self._segments.append((offset + count, length - count))
            count -= length
