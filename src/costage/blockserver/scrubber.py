"""Reads every stored block again at a limited rate, to find corruption before a reader or a second failure does."""

import asyncio
import contextlib
import os
import secrets
from collections.abc import Iterator

from costage.blockserver.disk import Disk
from costage.blockserver.piece import PieceFile
from costage.blockserver.reply import is_cached
from costage.blockserver.store import PieceStore
from costage.model.errors import UnavailableError
from costage.protocol.block import PieceKey

SCRUB_FRACTION = 0.03
"""The scrubber's part of the server's rate."""
MAX_SCRUB_RATE = 20e6
"""In bytes a second: a pass over 20 TB takes 12 days."""
PASS_INTERVAL = 10.0
# The time charged for opening a piece, which bounds the seek rate on small pieces.
_PIECE_INTERVAL = 0.1
# Waking a thread costs more than verifying a small piece, so one wake-up does the work of this many seconds.
_BATCH_DURATION = 1.0


async def run_scrubber(disk: Disk, rate: float) -> None:
    # A random start lets a server that restarts often reach all pieces, without a stored position.
    after_key: PieceKey | None = PieceKey(secrets.randbits(64), 0)
    while True:
        await scrub_pieces(disk, rate, after_key)
        after_key = None
        await asyncio.sleep(PASS_INTERVAL)


async def scrub_pieces(disk: Disk, rate: float, after_key: PieceKey | None = None) -> None:
    durations = _scrub_in_steps(disk.store, rate, after_key)
    while duration := await disk.run(_run_batch, durations):
        await asyncio.sleep(duration)


def _run_batch(durations: Iterator[float]) -> float:
    total_duration = 0.0
    while total_duration < _BATCH_DURATION and (duration := next(durations, None)) is not None:
        total_duration += duration
    return total_duration


def _scrub_in_steps(store: PieceStore, rate: float, after_key: PieceKey | None) -> Iterator[float]:
    """Yield the time that is charged for each step."""
    while keys := store.inventory.list_keys(after_key, 1):
        (after_key,) = keys
        yield _PIECE_INTERVAL
        with contextlib.suppress(UnavailableError, OSError):  # The piece was deleted, or the next pass tries again.
            piece = store.load_piece(after_key)
            if piece.has_quarantined_space():
                # A full scan also restores the blocks that a transient read error put into quarantine.
                store.verify_piece(after_key)
                yield piece.end_offset / rate
                continue
            for number, (_, length) in piece.blocks.items():
                if not _scrub_block(store, piece, number):
                    break
                yield length / rate


def _scrub_block(store: PieceStore, piece: PieceFile, number: int) -> bool:
    offset, length = piece.blocks[number]
    # Without read-ahead and with the final advice, scrubbing displaces nothing from the page cache.
    piece.set_advice(os.POSIX_FADV_RANDOM)
    was_cached = is_cached(piece.descriptor, offset)
    is_intact = store.check_block(piece, number)
    if not was_cached:
        os.posix_fadvise(piece.descriptor, offset, length, os.POSIX_FADV_DONTNEED)
    return is_intact
