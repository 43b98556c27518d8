"""The threads that wait for the disk, and the buffers of blocks on their way to it."""

import asyncio
import contextlib
import itertools
import math
import mmap
import os
import queue
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar, TypeVarTuple

from costage.blockserver.reply import ReadReply
from costage.blockserver.store import PieceStore
from costage.model.layout import BLOCK_SIZE

HARD_DISK_READ_AHEAD = 8 * BLOCK_SIZE
WRITE_BUFFER_COUNT = 16
HUNG_DISK_TIMEOUT = 120.0

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")


def choose_read_ahead_size(directory: Path) -> int:
    """Return how far a block read must request read-ahead, or 0 if the kernel's own suffices."""
    device = directory.stat().st_dev
    device_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
    # A partition has no queue of its own.
    for queue_path in (device_path / "queue", device_path.parent / "queue"):
        if queue_path.exists() and int((queue_path / "rotational").read_text()):
            kernel_size = 1024 * int((queue_path / "read_ahead_kb").read_text())
            return HARD_DISK_READ_AHEAD if kernel_size < HARD_DISK_READ_AHEAD else 0
    return 0


class Disk:
    """Reads have threads of their own, so they never queue behind an fsync."""

    def __init__(self, store: PieceStore) -> None:
        self.store = store
        self._read_ahead_size = choose_read_ahead_size(store.directory)
        self._read_executor = ThreadPoolExecutor(8, "disk-read")
        self._write_executor = ThreadPoolExecutor(32, "disk-write")
        self._loads: queue.PriorityQueue[tuple[int, int, ReadReply, Future[None]]] = queue.PriorityQueue()
        self._load_numbers = itertools.count()
        self._buffer_semaphore = asyncio.Semaphore(WRITE_BUFFER_COUNT)
        self._free_buffers: list[memoryview] = []
        self._start_times: dict[asyncio.Future[Any], float] = {}

    @property
    def is_out_of_buffers(self) -> bool:
        return self._buffer_semaphore.locked()

    def get_write_error(self) -> str | None:
        duration = time.monotonic() - next(iter(self._start_times.values()), math.inf)
        if duration > HUNG_DISK_TIMEOUT:
            return f"a disk operation has not returned for {duration:.0f} s"
        return self.store.write_error

    def run(self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> asyncio.Future[_Result]:
        return self._track_operation(self._write_executor.submit(function, *arguments))

    def load_reply(self, reply: ReadReply, priority: int) -> asyncio.Future[None]:
        """Read the reply's bytes into the page cache, before those of replies with a higher `priority` value."""
        future: Future[None] = Future()
        self._loads.put((priority, next(self._load_numbers), reply, future))
        self._read_executor.submit(self._load_next)
        return self._track_operation(future)

    @contextlib.asynccontextmanager
    async def acquire_buffer(self) -> AsyncIterator[memoryview]:
        async with self._buffer_semaphore:
            buffer = self._free_buffers.pop() if self._free_buffers else memoryview(mmap.mmap(-1, BLOCK_SIZE))
            try:
                yield buffer
            finally:
                self._free_buffers.append(buffer)

    def close(self) -> None:
        self._read_executor.shutdown(cancel_futures=True)
        self._write_executor.shutdown()

    def _track_operation(self, operation: Future[_Result]) -> asyncio.Future[_Result]:
        future = asyncio.wrap_future(operation)
        self._start_times[future] = time.monotonic()
        future.add_done_callback(self._start_times.pop)
        return future

    def _load_next(self) -> None:
        *_, reply, future = self._loads.get_nowait()
        try:
            reply.load(self.store, self._read_ahead_size)
            future.set_result(None)
        except Exception as error:
            future.set_exception(error)
