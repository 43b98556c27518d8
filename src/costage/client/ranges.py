"""Unbuffered reads: byte ranges become page runs and whole blocks, with one vector request for each server."""

import threading
import time
from collections.abc import Callable, Iterator, Sequence

from costage.client.read_context import ReadCall
from costage.model.layout import BLOCK_SIZE, PAGE_SIZE
from costage.model.tags import Buffer
from costage.transfer.parts import WHOLE_BLOCK, Part, PartKey, Read

Range = tuple[int, int]
"""`(offset, length)`"""

MAX_BATCH_SIZE = 16 * BLOCK_SIZE
"""Bounds the receive buffers of one call, which exist in addition to its results."""
_MAX_SLACK = 2.0


def iterate_batches(ranges: Sequence[Range]) -> Iterator[list[tuple[int, int, int]]]:
    """Yield ascending `(offset, end, index in ranges)` fragments, none of which crosses a block boundary."""
    fragments = []
    for index, (offset, length) in enumerate(ranges):
        end = offset + length
        while (boundary := offset - offset % BLOCK_SIZE + BLOCK_SIZE) < end:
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


def plan_parts(fragments: list[tuple[int, int, int]], size: int) -> tuple[list[PartKey], dict[int, list[slice]]]:
    """Return one part for each block that `fragments` touch, and by block the slice of each fragment in its data."""
    runs_by_block: dict[int, list[tuple[int, int]]] = {}
    runs: list[tuple[int, int]] = []
    slices_by_block: dict[int, list[slice]] = {}
    slices: list[slice] = []
    block_start = block_end = run_start = run_end = run_position = 0
    for offset, end, _ in fragments:
        page_start = offset - offset % PAGE_SIZE
        if offset >= block_end:
            block_start = offset - offset % BLOCK_SIZE
            block_end = min(block_start + BLOCK_SIZE, size)
            runs = runs_by_block[offset // BLOCK_SIZE] = []
            slices = slices_by_block[offset // BLOCK_SIZE] = []
            run_start, run_position = page_start, 0
        elif page_start > run_end:
            run_position += run_end - run_start
            run_start = page_start
        else:
            runs.pop()
        if end > run_end:
            run_end = min(end + -end % PAGE_SIZE, block_end)
        runs.append((run_start - block_start, run_end - run_start))
        slices.append(slice(run_position + offset - run_start, run_position + end - run_start))
    keys = [
        (number, WHOLE_BLOCK if runs[0][1] == min(BLOCK_SIZE, size - number * BLOCK_SIZE) else tuple(runs))
        for number, runs in runs_by_block.items()
    ]
    return keys, slices_by_block


def fetch_ranges(call: ReadCall, ranges: Sequence[Range]) -> list[bytes]:
    """Return the bytes of each range. The ranges lie within the file, and may be unsorted, overlapping or empty."""
    pieces: list[list[bytes]] = [[] for _ in ranges]
    now, size, rate = time.monotonic(), sum([length for _, length in ranges]), call.context.monitor.rate
    call.context.direct_reader.record_read(now, size)
    # A reply within the time that the reserved rate allows is not worth the extra load of a reconstruction.
    needed_at = rate and now + min(size / rate, _MAX_SLACK)
    for fragments in iterate_batches(ranges):
        chunks = _fetch_fragments(call, *plan_parts(fragments, call.file.source.size), needed_at)
        for (_, _, index), chunk in zip(fragments, chunks, strict=True):
            pieces[index].append(chunk)
    return list(map(b"".join, pieces))


def _fetch_fragments(
    call: ReadCall, keys: list[PartKey], slices: dict[int, list[slice]], needed_at: float
) -> list[bytes]:
    chunks: dict[int, list[bytes]] = {}

    def cut_chunks(block_number: int, data: Buffer) -> None:
        # The receiving thread copies them while they are in its core's cache.
        chunks[block_number] = list(map(bytes, map(data.__getitem__, slices[block_number])))

    is_direct = call.context.direct_reader.read_pages(call.file.source, keys, cut_chunks)
    if not is_direct:
        _fetch_parts(call, keys, needed_at, cut_chunks)
    fragments = [chunk for number in slices for chunk in chunks[number]]
    if is_direct:
        call.context.monitor.record_bytes(sum(map(len, fragments)))
    return fragments


def _fetch_parts(call: ReadCall, keys: list[PartKey], needed_at: float, on_data: Callable[[int, Buffer], None]) -> None:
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
    read = Read(call.file.source, store_part)
    try:
        loop.call_soon_threadsafe(reader.request_scattered_parts, read, keys, needed_at)
        call.wait_until(poll_parts)
    except BaseException:
        loop.call_soon_threadsafe(reader.close_read, read)
        raise
