"""The seekable input file."""

import io
import itertools
import math
import operator
import os
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Any

from costage.client.read.context import ReadCall, ReadContext
from costage.client.read.locations import LOOKUP_BATCH_SIZE, RemoteFile
from costage.client.read.ranges import MAX_BATCH_SIZE, Fragment, Range, fetch_fragments, iterate_batches
from costage.client.read.scan import Access
from costage.client.read.stream import Stream, StreamTable
from costage.client.read.window import BlockSink
from costage.client.session import Session
from costage.model.errors import ConflictError, UsageError
from costage.model.paths import is_output_path, normalize_path
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.model.striping.tags import Buffer
from costage.protocol.api.user_api import build_incomplete_error

_MAX_CONTEXT_COUNT = 64
_FIRST_LOOKUP_TIMEOUT = 5.0
_LINE_CHUNK_SIZE = 1 << 14


class _ProcessState:
    def __init__(self, inherited_state: "_ProcessState | None" = None) -> None:
        # A forked child must neither use nor finalize its parent's locks and connections.
        self._inherited_state = inherited_state
        self._lock = threading.Lock()
        self._contexts: OrderedDict[Hashable, ReadContext] = OrderedDict()
        self._streams: StreamTable | None = None

    def get_context(self, session: Session) -> tuple[ReadContext, StreamTable]:
        with self._lock:
            self._streams = self._streams or StreamTable()
            context = self._contexts[session.key] = self._contexts.get(session.key) or ReadContext(session)
            self._contexts.move_to_end(session.key)
            if len(self._contexts) > _MAX_CONTEXT_COUNT:
                self._contexts.popitem(last=False)
            return context, self._streams


_process_state = _ProcessState()


def _replace_process_state() -> None:
    global _process_state
    _process_state = _ProcessState(_process_state)


os.register_at_fork(after_in_child=_replace_process_state)


class InputFile(io.BufferedIOBase):
    """A read-only file. A read returns verified bytes, and is short only at the end of the file.

    `pread` and `read_ranges` are thread-safe. The file can be pickled, and used after a fork.
    """

    mode = "rb"
    _state: _ProcessState | None = None
    _context: ReadContext
    _stream: Stream
    _file: RemoteFile

    def __init__(self, session: Session, path: str, timeout: float | None, content_id: int | None = None) -> None:
        if timeout is not None and not (isinstance(timeout, int | float) and timeout >= 0):
            raise UsageError(f"invalid timeout {timeout!r}: expected a number of seconds, or None")
        self.name = normalize_path(path)
        self._session = session
        self._timeout = timeout
        self.content_id = content_id
        self._position = 0
        self._recent_pages = (0, b"")
        """The offset and the bytes around the last small read."""
        self._attach_to_process()
        self.size = self._file.source.size
        self.is_complete = self._file.is_complete

    def __reduce__(self) -> tuple[Any, ...]:
        self._check_open()
        return InputFile, (self._session, self.name, self._timeout, self.content_id), {"_position": self._position}

    def __repr__(self) -> str:
        return f"<costage.InputFile name={self.name!r}>"

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        self._check_open()
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        self._check_open()
        origin = {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: self.size}.get(whence)
        if origin is None or (position := origin + operator.index(offset)) < 0:
            raise UsageError(f"{self.name}: invalid seek with {offset=} and {whence=}")
        self._position = position
        return position

    def read(self, size: int | None = -1, /) -> bytes:
        data = self.pread(self._position, self.size if size is None or size < 0 else size)
        self._position += len(data)
        return data

    def read1(self, size: int = -1, /) -> bytes:
        return self.read(BLOCK_SIZE if size < 0 else size)

    def readinto(self, buffer: Any, /) -> int:
        view = memoryview(buffer).cast("B")
        offset, length = self._clip_range(self._position, len(view))
        position = 0
        for chunk in self._read_range(offset, length):
            view[position : position + len(chunk)] = chunk
            position += len(chunk)
        self._position += length
        return length

    def readline(self, size: int | None = -1, /) -> bytes:
        self.start_call()
        start = offset = self._position
        end = self.size if size is None or size < 0 else min(self.size, start + size)
        chunks = []
        while offset < end:
            pages_offset, pages = self._recent_pages
            if not 0 <= offset - pages_offset < len(pages):
                pages_offset, pages = self._recent_pages = offset, self.pread(offset, _LINE_CHUNK_SIZE)
            if (index := pages.find(b"\n", offset - pages_offset)) >= 0:
                end = min(end, pages_offset + index + 1)
            chunks.append(pages[offset - pages_offset : end - pages_offset])
            offset += len(chunks[-1])
        self._position = offset
        return b"".join(chunks)

    def pread(self, offset: int, length: int) -> bytes:
        """Return up to `length` bytes from `offset`, without using or changing the position."""
        offset, length = self._clip_range(offset, length)
        chunks = self._read_range(offset, length)
        if length <= MAX_BATCH_SIZE:
            return b"".join(chunks)
        # `join` would hold all chunks and the result at once.
        result = io.BytesIO()
        result.writelines(chunks)
        return result.getvalue()

    def pread_chunks(self, offset: int, length: int) -> list[Buffer]:
        """Like `pread`, but without the copy that joins the chunks."""
        return list(self._read_range(*self._clip_range(offset, length)))

    def read_ranges(self, ranges: Iterable[Range]) -> list[bytes]:
        """Return the bytes of each `(offset, length)`, in order. Ranges may be unsorted, overlapping or empty."""
        return list(map(b"".join, self.read_range_chunks(ranges)))

    def read_range_chunks(self, ranges: Iterable[Range]) -> list[list[Buffer]]:
        """Like `read_ranges`, but without the copy that joins the chunks of each range."""
        call, size = self.start_call(), self.size
        clipped_ranges = [
            (offset, length)
            if type(offset) is type(length) is int and 0 <= offset <= offset + length <= size
            else self._clip_range(offset, length)
            for offset, length in ranges
        ]
        pieces: list[list[Buffer]] = [[] for _ in clipped_ranges]
        for fragments in iterate_batches(clipped_ranges, self._file.source.block_size):
            for (_, _, index), chunk in zip(fragments, self._read_batch(call, fragments), strict=True):
                pieces[index].append(chunk)
        return pieces

    def attach_sink(self, sink: BlockSink) -> None:
        """Offer the blocks of read-ahead to the cache of `sink`. All handles of the file that do so share them."""
        _, streams = _process_state.get_context(self._session)
        self._stream = streams.share_stream(self._stream, sink, id(self))

    def close(self) -> None:
        if self._state and not self.closed:
            self._context.leases.remove_lease(id(self))
            if self._state is _process_state:
                self._stream.close(id(self))
        super().close()

    def _attach_to_process(self) -> None:
        context, streams = _process_state.get_context(self._session)
        file_order, paths = streams.read_ahead.file_order, [self.name]
        if not all(map(context.locator.get_cached_file, paths + file_order.list_next_paths(self.name, 32))):
            paths += file_order.list_lookup_paths(self.name, LOOKUP_BATCH_SIZE - 1)
        opened_at = time.monotonic()
        deadline = math.inf if self._timeout is None else opened_at + self._timeout
        file = context.locator.start_lookup(paths, deadline, self._file.lease if self._state else None)
        call = ReadCall(context, file, self._timeout)
        call.wait_until(lambda timeout: context.locator.wait_for_answer(file, opened_at, timeout))
        if file.is_located and isinstance(file.error, ConflictError) and not is_output_path(self.name):
            return self._attach_to_process()  # The cached version is gone, and the locator now drops it.
        if (error := file.error) and not (file.is_located and file.source.replicas and file.is_confirmed(opened_at)):
            call.raise_failure(error)
        if self.content_id not in (None, file.source.content_id):
            call.raise_failure(ConflictError(f"{self.name} was replaced after it was opened"))
        # A job's dataset has an incomplete output only if the user asked for it.
        if not (file.is_complete or file.is_reserved or self._session.allow_incomplete):
            call.raise_failure(build_incomplete_error(self.name))
        if (
            (result := file.partial_result)
            and not self._session.allow_incomplete
            and (refusal := result.find_read_refusal(self.name, self._session.job_id))
        ):
            call.raise_failure(refusal)
        file.announce_wait()
        if self._state:
            self._context.leases.remove_lease(id(self))
        self._context, self._file, self.content_id = context, file, file.source.content_id
        if file.lease:
            context.leases.add_lease(id(self), file)
        self._stream = streams.open_stream(context, file, id(self))
        self._state = _process_state

    def _check_open(self) -> None:
        if self.closed:
            raise UsageError(f"{self.name}: I/O operation on closed file")

    def start_call(self) -> ReadCall:
        self._check_open()
        if self._state is not _process_state:
            self._attach_to_process()
        self._context.locator.check_freshness(self._file)
        return ReadCall(self._context, self._file, self._timeout)

    def _clip_range(self, offset: int, length: int) -> Range:
        offset, length = operator.index(offset), operator.index(length)
        if offset < 0 or length < 0:
            raise UsageError(f"{self.name}: invalid range with {offset=} and {length=}: neither may be negative")
        return offset, length if offset + length <= self.size else max(0, self.size - offset)

    def _read_range(self, offset: int, length: int) -> Iterable[Buffer]:
        call, end = self.start_call(), offset + length
        window = self._stream.continue_scan(offset, end) if PAGE_SIZE <= length <= BLOCK_SIZE else None
        if window and (chunk := self._stream.get_chunk(call, window, offset, end)):
            self._context.monitor.record_bytes(length)
            return (chunk,)
        return self._iterate_chunks(call, offset, length)

    def _iterate_chunks(self, call: ReadCall, offset: int, length: int) -> Iterator[Buffer]:
        """Yield a range in order. A small read keeps its pages, since parsers often read a few bytes at a time."""
        end = offset + length
        pages_offset, pages = self._recent_pages
        if 0 <= offset - pages_offset < len(pages):
            yield pages[offset - pages_offset : end - pages_offset]
            offset = pages_offset + len(pages)
        if end - offset >= PAGE_SIZE:
            yield from self._iterate_blocks(call, offset, end)
        elif offset < end:
            pages_offset = offset - offset % PAGE_SIZE
            pages = b"".join(self._iterate_blocks(call, pages_offset, min(end + -end % PAGE_SIZE, self.size)))
            self._recent_pages = pages_offset, pages
            yield pages[offset - pages_offset : end - pages_offset]

    def _iterate_blocks(self, call: ReadCall, offset: int, end: int) -> Iterator[Buffer]:
        for fragments in iterate_batches([(offset, end - offset)], self._file.source.block_size):
            yield from self._read_batch(call, fragments)

    def _read_batch(self, call: ReadCall, fragments: list[Fragment]) -> Iterator[Buffer]:
        """Yield the bytes of each fragment: from the buffer as far as it has them, and then from the servers."""
        size, end, range_count = 0, -1, 0
        for offset, fragment_end, _ in fragments:
            size += fragment_end - offset
            range_count += offset > end
            end = max(end, fragment_end)
        index = 0
        window, is_buffered = self._stream.record_access(Access(fragments[0][0], end, size, range_count))
        if is_buffered:
            while index < len(fragments) and (chunk := self._stream.get_chunk(call, window, *fragments[index][:2])):
                self._context.monitor.record_bytes(len(chunk))
                index, size = index + 1, size - len(chunk)
                yield chunk
        if index < len(fragments):
            yield from fetch_fragments(call, window.read.plan, fragments[index:], size)


def announce_files(
    session: Session,
    paths: list[str],
    next_paths: list[str],
    create_sink: Callable[[str, int, int], BlockSink] | None = None,
) -> None:
    """Locate the files of a task that is about to start and of the worker's next one, and read ahead in the first.

    `create_sink` receives a file's path, content id and size. Without it the servers only load, for another process.
    """

    def prepare_first_file() -> None:
        if file.has_answer.wait(_FIRST_LOOKUP_TIMEOUT) and file.is_located:
            sink = create_sink(file.path, file.source.content_id, file.source.size) if create_sink else None
            read_ahead.prepare_first_file(context, file, sink)

    context, streams = _process_state.get_context(session)
    read_ahead = streams.read_ahead
    # An output is located at each open, since it may change until then.
    paths, next_paths = (list(itertools.filterfalse(is_output_path, each)) for each in (paths, next_paths))
    if paths:
        with read_ahead.lock:
            read_ahead.file_order.add_sequence(paths, next_paths)
        file = context.locator.start_lookup((paths + next_paths)[:LOOKUP_BATCH_SIZE], -math.inf)
        threading.Thread(target=prepare_first_file, name="costage-first-file", daemon=True).start()


def announce_next_files(session: Session, last_path: str, paths: list[str]) -> None:
    """Locate the archive files that will follow `last_path`, and let read-ahead continue into them."""
    context, streams = _process_state.get_context(session)
    if paths:
        with streams.read_ahead.lock:
            streams.read_ahead.file_order.add_next_paths(last_path, paths)
        context.locator.start_lookup(paths[:LOOKUP_BATCH_SIZE], -math.inf)


def open_input(session: Session, path: str, *, timeout: float | None = None) -> InputFile:
    """Open a file, and request its recall if it is cold. `timeout` limits each wait, in seconds."""
    return InputFile(session, path, timeout)
