"""The threads that wait for the disk, and the buffers of blocks on their way to it."""

import asyncio
import heapq
import itertools
import math
import mmap
import os
import queue
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, TypeVarTuple

from costage.blockserver.reply import ReadReply
from costage.blockserver.store import PieceStore
from costage.model.striping.geometry import BLOCK_SIZE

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


_Operation = tuple[int, int, asyncio.Future[Any], Callable[..., Any], tuple[Any, ...]]
"""Priority, sequence number, future, function and arguments."""


class _ThreadPool:
    """Runs the lowest priority value first, for less CPU time than `ThreadPoolExecutor` (journal/staging-rate.md)."""

    def __init__(self, max_thread_count: int, name: str) -> None:
        self.start_times: dict[asyncio.Future[Any], float] = {}
        """Of the unfinished operations, the oldest first."""
        self._max_thread_count = max_thread_count
        self._name = name
        self._threads: list[threading.Thread] = []
        self._operations: list[_Operation] = []
        self._operation_lock = threading.Lock()
        self._wakeups: queue.SimpleQueue[bool] = queue.SimpleQueue()
        """True for each of `_operations`; False ends a thread."""
        self._sequence_numbers = itertools.count()

    def submit(self, priority: int, function: Callable[..., _Result], *arguments: Any) -> asyncio.Future[_Result]:
        future: asyncio.Future[_Result] = asyncio.get_running_loop().create_future()
        self.start_times[future] = time.monotonic()
        if len(self._threads) < min(len(self.start_times), self._max_thread_count):
            self._threads.append(threading.Thread(target=self._run_operations, name=self._name, daemon=True))
            self._threads[-1].start()
        with self._operation_lock:
            heapq.heappush(self._operations, (priority, next(self._sequence_numbers), future, function, arguments))
        self._wakeups.put(True)
        return future

    def close(self) -> None:
        """Wait for the submitted operations."""
        for _ in self._threads:
            self._wakeups.put(False)
        while self._threads:
            self._threads.pop().join()

    def _run_operations(self) -> None:
        while self._wakeups.get():
            self._run_next_operation()

    def _run_next_operation(self) -> None:
        with self._operation_lock:
            _, _, future, function, arguments = heapq.heappop(self._operations)
        result = failure = None
        try:
            result = function(*arguments)
        except Exception as error:
            failure = error
        future.get_loop().call_soon_threadsafe(self._finish_operation, future, result, failure)

    def _finish_operation(self, future: asyncio.Future[Any], result: Any, error: Exception | None) -> None:
        del self.start_times[future]
        if future.cancelled():
            return
        if error is None:
            future.set_result(result)
        else:
            future.set_exception(error)


class Disk:
    """Reads have threads of their own, so they never queue behind an fsync."""

    def __init__(self, store: PieceStore) -> None:
        self.store = store
        self._read_ahead_size = choose_read_ahead_size(store.directory)
        self._read_pool = _ThreadPool(8, "disk-read")
        self._write_pool = _ThreadPool(32, "disk-write")
        self._buffer_semaphore = asyncio.Semaphore(WRITE_BUFFER_COUNT)
        self._free_buffers: list[memoryview] = []

    @property
    def is_out_of_buffers(self) -> bool:
        return self._buffer_semaphore.locked()

    def get_read_error(self) -> str | None:
        pools = self._read_pool, self._write_pool
        duration = time.monotonic() - min(next(iter(pool.start_times.values()), math.inf) for pool in pools)
        if duration > HUNG_DISK_TIMEOUT:
            return f"a disk operation has not returned for {duration:.0f} s"
        return self.store.read_error

    def run(self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> asyncio.Future[_Result]:
        return self._write_pool.submit(0, function, *arguments)

    def run_read(self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> asyncio.Future[_Result]:
        return self._read_pool.submit(0, function, *arguments)

    def load_reply(self, reply: ReadReply, priority: int) -> asyncio.Future[None]:
        """Read the reply's bytes into the page cache, before those of replies with a higher `priority` value."""
        return self._read_pool.submit(priority, reply.load_data, self.store, self._read_ahead_size)

    async def acquire_buffer(self) -> memoryview:
        await self._buffer_semaphore.acquire()
        return self._free_buffers.pop() if self._free_buffers else memoryview(mmap.mmap(-1, BLOCK_SIZE))

    def release_buffer(self, buffer: memoryview) -> None:
        self._free_buffers.append(buffer)
        self._buffer_semaphore.release()

    def close(self) -> None:
        self._read_pool.close()
        self._write_pool.close()
