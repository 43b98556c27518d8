"""Unbuffered reads: byte ranges become page runs and whole blocks, with one vector request for each server."""

import threading
import time
from collections.abc import Iterator, Sequence

from costage.client.read.context import ReadCall
from costage.client.reservation_monitor import MAX_REQUEST_SLACK
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE, get_block_size
from costage.transfer.read.parts import WHOLE_BLOCK, LoadPlan, Part, PartKey, Read

Range = tuple[int, int]
"""`(offset, length)` in the file."""
Fragment = tuple[int, int, int]
"""`(offset, end, index of the range)`, within one block. Lists of fragments are ascending."""

MAX_BATCH_SIZE = 16 * BLOCK_SIZE
"""Bounds the receive buffers of one call, which exist in addition to its results."""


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


def plan_parts(fragments: list[Fragment], size: int) -> tuple[list[PartKey], dict[int, list[slice]]]:
    """Return one part for each block that `fragments` touch, and by block the slice of each fragment in its data."""
    block_size = get_block_size(size)
    runs_by_block: dict[int, list[tuple[int, int]]] = {}
    runs: list[tuple[int, int]] = []
    slices_by_block: dict[int, list[slice]] = {}
    slices: list[slice] = []
    block_start = block_end = run_start = run_end = run_position = 0
    for offset, end, _ in fragments:
        page_start = offset - offset % PAGE_SIZE
        if offset >= block_end:
            block_start = offset - offset % block_size
            block_end = min(block_start + block_size, size)
            runs = runs_by_block[offset // block_size] = []
            slices = slices_by_block[offset // block_size] = []
            run_start, run_position = page_start, 0
        elif page_start > run_end:
            run_position += run_end - run_start
            run_start = page_start
        else:
            runs.pop()
        if end > run_end:
            run_end = page_end if (page_end := end + -end % PAGE_SIZE) < block_end else block_end
        runs.append((run_start - block_start, run_end - run_start))
        slices.append(slice(run_position + offset - run_start, run_position + end - run_start))
    keys = [
        (number, WHOLE_BLOCK if runs[0][1] == min(block_size, size - number * block_size) else tuple(runs))
        for number, runs in runs_by_block.items()
    ]
    return keys, slices_by_block


def fetch_fragments(call: ReadCall, plan: LoadPlan, fragments: list[Fragment], size: int) -> list[bytes]:
    """Return the verified bytes of each fragment, `size` in all, from the servers that `plan` has loaded them on."""
    context, source = call.context, call.file.source
    keys, slices = plan_parts(fragments, source.size)
    chunks: dict[int, list[bytes]] = {}
    # A lock that the I/O thread releases is the cheapest way to wake this thread.
    is_finished = threading.Lock()
    is_finished.acquire()
    received_size = recorded_size = 0

    def store_part(part: Part) -> None:
        nonlocal received_size
        received_size += part.length
        # The receiving thread copies them while they are in its core's cache.
        chunks[part.block_number] = list(map(bytes, map(part.data.__getitem__, slices[part.block_number])))
        if len(chunks) == len(keys):
            is_finished.release()

    def poll_parts(timeout: float) -> bool:
        nonlocal recorded_size
        is_done = is_finished.acquire(timeout=timeout)
        # At a low rate one batch can take longer than the starvation window, so bytes count as they arrive.
        new_size = received_size - recorded_size
        context.monitor.record_bytes(new_size)
        recorded_size += new_size
        return is_done

    # A reply within the time that the reserved rate allows is not worth the extra load of a reconstruction.
    slack = context.monitor.rate and min(size / context.monitor.rate, MAX_REQUEST_SLACK)
    read = Read(source, store_part, plan, deadline_shift=context.monitor.compute_slack(size) - slack)
    needed_at = time.monotonic() + slack
    try:
        requests = [(key, needed_at) for key in keys]
        context.loop.call_soon_threadsafe(context.reader.request_parts, read, range(0), requests)
        call.wait_until(poll_parts, size)
    except BaseException:
        context.loop.call_soon_threadsafe(context.reader.close_read, read)
        raise
    return [chunk for number in slices for chunk in chunks[number]]
