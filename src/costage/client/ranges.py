"""Unbuffered reads: byte ranges become page runs and whole blocks, with one vector request for each server."""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from costage.client.fragments import Fragment, plan_parts
from costage.client.read_context import ReadCall
from costage.client.reservation_monitor import MAX_REQUEST_SLACK
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE
from costage.model.striping.tags import Buffer
from costage.transfer.page_store import FileRange, PageStore
from costage.transfer.parts import Part, PartKey, Read

Range = FileRange

MAX_BATCH_SIZE = 16 * BLOCK_SIZE
"""Bounds the receive buffers of one call, which exist in addition to its results."""


class _Deadline(NamedTuple):
    needed_at: float
    shift: float


def iterate_batches(ranges: Sequence[Range], block_size: int) -> Iterator[list[Fragment]]:
    """Yield ascending `(offset, end, index in ranges)` fragments, none of which crosses a block boundary."""
    fragments = []
    for index, (offset, length) in enumerate(ranges):
        end = offset + length
        while (boundary := offset - offset % block_size + block_size) < end:
            fragments.append((offset, boundary, index))
            offset = boundary
        if offset < end:
            fragments.append((offset, end, index))
    fragments.sort()
    first_index = batch_size = 0
    for index, (offset, end, _) in enumerate(fragments):
        if batch_size >= MAX_BATCH_SIZE:
            yield fragments[first_index:index]
            first_index, batch_size = index, 0
        batch_size += end - offset + PAGE_SIZE
    if fragments:
        yield fragments[first_index:]


def fetch_ranges(call: ReadCall, ranges: Sequence[Range], size: int) -> list[bytes]:
    """Return the `size` bytes of `ranges`, which lie within the file, and may be unsorted, overlapping or empty."""
    pieces: list[list[bytes]] = [[] for _ in ranges]
    deadline = _compute_deadline(call, size)
    for fragments in iterate_batches(ranges, call.file.source.block_size):
        chunks = _fetch_fragments(call, fragments, size, deadline)
        for (_, _, index), chunk in zip(fragments, chunks, strict=True):
            pieces[index].append(chunk)
    return list(map(b"".join, pieces))


def fetch_pages(call: ReadCall, ranges: Sequence[Range], request_size: int, store: PageStore) -> int:
    """Add the pages of `ranges` to `store`, for a request of `request_size` bytes, and return their total length."""
    source, deadline = call.file.source, _compute_deadline(call, request_size)
    return sum(
        _fetch_parts(call, plan_parts(fragments, source.size)[0], request_size, deadline, lambda *_: None, store)
        for fragments in iterate_batches(ranges, source.block_size)
    )


def _compute_deadline(call: ReadCall, request_size: int) -> _Deadline:
    # A reply within the time that the reserved rate allows is not worth the extra load of a reconstruction.
    rate = call.context.monitor.rate
    slack = rate and min(request_size / rate, MAX_REQUEST_SLACK)
    return _Deadline(rate and time.monotonic() + slack, call.context.monitor.compute_slack(request_size) - slack)


def _fetch_fragments(call: ReadCall, fragments: list[Fragment], size: int, deadline: _Deadline) -> list[bytes]:
    direct_reader, source = call.context.direct_reader, call.file.source
    if direct_reader.select_replica(None, source):
        with call.measure_wait(size):
            direct_chunks = direct_reader.read_fragments(source, fragments)
        if direct_chunks is not None:
            call.context.monitor.record_bytes(sum(map(len, direct_chunks)))
            return direct_chunks
    keys, slices = plan_parts(fragments, source.size)
    chunks: dict[int, list[bytes]] = {}

    def cut_chunks(block_number: int, data: Buffer) -> None:
        # The receiving thread copies them while they are in its core's cache.
        chunks[block_number] = list(map(bytes, map(data.__getitem__, slices[block_number])))

    _fetch_parts(call, keys, size, deadline, cut_chunks)
    return [chunk for number in slices for chunk in chunks[number]]


def _fetch_parts(
    call: ReadCall,
    keys: list[PartKey],
    request_size: int,
    deadline: _Deadline,
    on_data: Callable[[int, Buffer], None],
    store: PageStore | None = None,
) -> int:
    # A lock that the I/O thread releases is the cheapest way to wake this thread.
    is_finished = threading.Lock()
    is_finished.acquire()
    received_size = recorded_size = 0
    received_numbers: set[int] = set()

    def store_part(part: Part) -> None:
        nonlocal received_size
        received_size += part.length
        on_data(part.block_number, part.data)
        received_numbers.add(part.block_number)
        if len(received_numbers) == len(keys):
            is_finished.release()

    def poll_parts(timeout: float) -> bool:
        nonlocal recorded_size
        is_done = is_finished.acquire(timeout=timeout)
        # At a low rate one batch can take longer than the starvation window, so bytes count as they arrive.
        new_size = received_size - recorded_size
        call.context.monitor.record_bytes(new_size)
        recorded_size += new_size
        return is_done

    loop, reader = call.context.loop, call.context.reader
    read = Read(call.file.source, store_part, deadline_shift=deadline.shift, page_store=store)
    try:
        loop.call_soon_threadsafe(reader.request_scattered_parts, read, keys, deadline.needed_at)
        call.wait_until(poll_parts, request_size)
    except BaseException:
        loop.call_soon_threadsafe(reader.close_read, read)
        raise
    return received_size
