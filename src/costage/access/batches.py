"""Divides the gateway's memory and its one interpreter among concurrent downloads."""

import contextlib
import threading
from collections.abc import Iterator

from costage.client.io_thread import get_io_loop
from costage.model.striping.geometry import BLOCK_SIZE

_TOTAL_BATCH_SIZE = 512 * BLOCK_SIZE
"""Each download holds one batch while its client is slow."""
_MIN_BATCH_SIZE = 1 << 16
_READER_COUNT = 32
_SLOT_TIMEOUT = 0.5
"""A read that waits for tape must not block the others."""

_download_keys: set[object] = set()
_reader_slots = threading.Semaphore(_READER_COUNT)


@contextlib.contextmanager
def count_download() -> Iterator[None]:
    _download_keys.add(key := object())
    try:
        yield
    finally:
        _download_keys.remove(key)


def is_sole_download() -> bool:
    return len(_download_keys) == 1


def get_batch_size(max_size: int) -> int:
    """Use parts of blocks only past the budget: their reads take several times the CPU time."""
    if (download_count := len(_download_keys)) <= _READER_COUNT:
        return max_size
    return min(max(_TOTAL_BATCH_SIZE >> (download_count - 1).bit_length(), _MIN_BATCH_SIZE), BLOCK_SIZE)


@contextlib.contextmanager
def limit_readers(*, is_job: bool) -> Iterator[None]:
    """Let few threads wait in the client library, where each polls. A job's wait must be measured there."""

    def release_slot() -> None:
        if is_released.acquire(blocking=False):
            _reader_slots.release()

    if is_job or len(_download_keys) <= _READER_COUNT:
        yield
        return
    is_released, loop = threading.Lock(), get_io_loop()
    _reader_slots.acquire()
    loop.call_soon_threadsafe(loop.call_later, _SLOT_TIMEOUT, release_slot)
    try:
        yield
    finally:
        release_slot()
