"""The threads that wait for the disk, and the buffers of blocks on their way to it."""

import asyncio
import contextlib
import itertools
import mmap
import os
import queue
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from costage.blockserver.reply import ReadReply
from costage.blockserver.store import PieceStore
from costage.model.layout import BLOCK_SIZE

HARD_DISK_READ_AHEAD = 8 * BLOCK_SIZE
WRITE_BUFFER_COUNT = 48

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")


def is_rotational(directory: Path) -> bool:
    device = directory.stat().st_dev
    device_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
    # A partition has no queue of its own.
    paths = [path / "queue/rotational" for path in (device_path, device_path.parent)]
    return any(path.exists() and path.read_text().strip() == "1" for path in paths)


class Disk:
    """Reads have threads of their own, so they never queue behind an fsync."""

    def __init__(self, store: PieceStore) -> None:
        self.store = store
        self._read_ahead_size = HARD_DISK_READ_AHEAD if is_rotational(store.directory) else BLOCK_SIZE
        self._read_executor = ThreadPoolExecutor(8, "disk-read")
        self._write_executor = ThreadPoolExecutor(32, "disk-write")
        self._loads: queue.PriorityQueue[tuple[int, int, ReadReply, Future[None]]] = queue.PriorityQueue()
        self._load_numbers = itertools.count()
        self._buffer_semaphore = asyncio.Semaphore(WRITE_BUFFER_COUNT)
        self._free_buffers: list[memoryview] = []

    @property
    def is_out_of_buffers(self) -> bool:
        return self._buffer_semaphore.locked()

    def run(self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> asyncio.Future[_Result]:
        return asyncio.get_running_loop().run_in_executor(self._write_executor, function, *arguments)

    def load_reply(self, reply: ReadReply, priority: int) -> asyncio.Future[None]:
        """Read the reply's bytes into the page cache, before those of replies with a higher `priority` value."""
        future: Future[None] = Future()
        self._loads.put((priority, next(self._load_numbers), reply, future))
        self._read_executor.submit(self._load_next)
        return asyncio.wrap_future(future)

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

    def _load_next(self) -> None:
        *_, reply, future = self._loads.get_nowait()
        try:
            reply.load(self.store, self._read_ahead_size)
            future.set_result(None)
        except Exception as error:
            future.set_exception(error)
