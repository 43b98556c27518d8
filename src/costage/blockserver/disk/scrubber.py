"""Reads every stored block again at a limited rate, to find corruption before a reader or a second failure does.

Its runs also measure a disk that no client reads, such as one that they all avoid.
"""

import asyncio
import contextlib
import mmap
import os
import secrets
import time
from collections.abc import Iterator

from costage.blockserver.disk.driver import Disk
from costage.blockserver.disk.meter import RUN_BLOCK_COUNT, estimate_service_time
from costage.blockserver.disk.operations import DiskOperation
from costage.blockserver.disk.piece import SLOT_SIZE, PieceFile
from costage.model.errors import UnavailableError
from costage.model.striping.geometry import PAGE_SIZE
from costage.model.striping.tags import TAGS_SIZE, TaggedBlock, verify_block
from costage.protocol.block.frames import SLOW_RATE_FRACTION, PieceKey

SCRUB_FRACTION = 0.03
"""The scrubber's part of the server's rate."""
MAX_SCRUB_RATE = 20e6
"""In bytes a second: a pass over 20 TB takes 12 days."""
PASS_INTERVAL = 10.0
# The time charged for opening a piece, which bounds the seek rate on small pieces.
_PIECE_INTERVAL = 0.1
# Waking a thread costs more than verifying a small piece, so one wake-up does the work of this many seconds.
_BATCH_DURATION = 1.0
_MEASUREMENT_INTERVAL = 1.0
# A read that arrives during a run waits for it.
_BLOCKS_PER_RUN = RUN_BLOCK_COUNT // 2

_Step = tuple[float, tuple[PieceFile, list[int]] | None]
"""The time that is charged, and the blocks that remain to be read from the disk."""


async def run_scrubber(disk: Disk, rate: float) -> None:
    # A random start lets a server that restarts often reach all pieces, without a stored position.
    after_key: PieceKey | None = PieceKey(secrets.randbits(64), 0)
    while True:
        await scrub_pieces(disk, rate, after_key)
        after_key = None
        await _sleep_unless_slow(disk, _PIECE_INTERVAL if _is_slow(disk) else PASS_INTERVAL)


async def scrub_pieces(disk: Disk, rate: float, after_key: PieceKey | None = None) -> None:
    steps = _scrub_in_steps(disk, rate, after_key)
    buffer = memoryview(mmap.mmap(-1, _BLOCKS_PER_RUN * SLOT_SIZE, mmap.MAP_PRIVATE))
    slots = [buffer[start : start + SLOT_SIZE] for start in range(0, len(buffer), SLOT_SIZE)]
    while (step := await disk.run(_run_batch, steps, account=disk.background_account))[0]:
        duration, run = step
        if run:
            await _scrub_run(disk, *run, slots)
        await _sleep_unless_slow(disk, duration)


def _is_slow(disk: Disk) -> bool:
    return disk.scheduler.get_speed(time.monotonic()) < SLOW_RATE_FRACTION


async def _sleep_unless_slow(disk: Disk, duration: float) -> None:
    """Clients avoid a slow disk, so only the scrubber's runs show its recovery."""
    while duration > 0:
        await asyncio.sleep(min(duration, _MEASUREMENT_INTERVAL))
        duration = 0 if _is_slow(disk) else duration - _MEASUREMENT_INTERVAL


def _run_batch(steps: Iterator[_Step]) -> _Step:
    total_duration, run = 0.0, None
    while run is None and total_duration < _BATCH_DURATION and (step := next(steps, None)):
        total_duration, run = total_duration + step[0], step[1]
    return total_duration, run


def _scrub_in_steps(disk: Disk, rate: float, after_key: PieceKey | None) -> Iterator[_Step]:
    store = disk.store
    while keys := store.inventory.list_keys(after_key, 1):
        (after_key,) = keys
        yield _PIECE_INTERVAL, None
        with contextlib.suppress(UnavailableError, OSError):  # The piece was deleted, or the next pass tries again.
            piece = store.load_piece(after_key)
            if piece.has_quarantined_space():
                # A full scan also restores the blocks that a transient read error put into quarantine.
                store.verify_piece(after_key)
                yield piece.end_offset / rate, None
                continue
            all_numbers = list(piece.blocks)
            for start in range(0, len(all_numbers), _BLOCKS_PER_RUN):
                numbers = all_numbers[start : start + _BLOCKS_PER_RUN]
                duration = sum(piece.blocks[number][1] for number in numbers) / rate
                if after_key not in store.inventory:
                    break
                if _is_slow(disk) or not all(piece.is_cached(*piece.blocks[number]) for number in numbers):
                    yield duration, (piece, numbers)
                elif all(store.check_block(piece, number) for number in numbers):
                    yield duration, None
                else:
                    break


async def _scrub_run(disk: Disk, piece: PieceFile, numbers: list[int], slots: list[memoryview]) -> None:
    segments, suspect_numbers, is_finished = [piece.blocks[number] for number in numbers], [], asyncio.Event()

    def verify_run(_: DiskOperation) -> None:
        is_read = piece.read_run(segments, slots[: len(segments)])
        for number, (_offset, length), slot in zip(numbers, segments, slots, strict=False):
            block = TaggedBlock(number, slot[PAGE_SIZE:][:length], bytes(slot[PAGE_SIZE - TAGS_SIZE : PAGE_SIZE]))
            if not (is_read and verify_block(piece.key.content_id, block)):
                suspect_numbers.append(number)

    def check_suspects() -> None:
        with contextlib.suppress(UnavailableError, OSError):
            os.posix_fadvise(piece.descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            all(disk.store.check_block(piece, number) for number in suspect_numbers)

    expected_time = estimate_service_time(segments)
    disk.submit_operation(
        DiskOperation(
            disk.background_account, 0, expected_time, verify_run, [lambda _: is_finished.set()], piece, segments, True
        )
    )
    await is_finished.wait()
    if suspect_numbers:
        await disk.run(check_suspects, account=disk.background_account)
