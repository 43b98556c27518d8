"""The worker's file interface on XRootD. It runs in the interpreter of XRootD's environment.

As a program, it runs the cache operations of `batch` that arrive on standard input.
"""

import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any

from XRootD import client

from benchmarks.goodput.access import Ranges
from benchmarks.goodput.worker import JobFile, OpenFunction

READ_AHEAD_TIME = 2.0
_RETRY_INTERVAL = 0.1
_CACHE_BLOCK_SIZE = 4 * 2**20
_PREFETCH_BLOCK_COUNT = 2
"""XCache prefetches further by itself. With `oss.preread`, short vectors of three or more ranges crash it."""
_ONLY_IF_CACHED = "?only-if-cached=1"


def _check_reply(status: Any, response: Any) -> Any:
    if not status.ok:
        raise OSError(status.message)
    return response


class XrootdFile:
    """Consecutive reads of one length are issued `read_ahead_size` ahead."""

    def __init__(self, url: str, read_ahead_size: float = 0) -> None:
        self._file = client.File()
        _check_reply(*self._file.open(url, client.flags.OpenFlags.READ))
        self.size = _check_reply(*self._file.stat()).size
        self._read_ahead_size = read_ahead_size
        self._offset = self._requested_offset = 0
        self._replies: deque[tuple[int, int, Future[Any]]] = deque()
        # The binding's asynchronous reads leak their buffers (XRootD 5.9.2).
        self._reader = ThreadPoolExecutor(1)

    def seek(self, offset: int) -> None:
        self._offset = offset

    def read(self, length: int) -> bytes:
        if self._offset >= self.size:  # An XCache whose disk has failed can report a file as too short.
            raise OSError(f"offset {self._offset} is not below the reported size {self.size}")
        length = min(length, self.size - self._offset)
        if not self._replies or self._replies[0][:2] != (self._offset, length):
            self._replies.clear()
            self._requested_offset = self._offset
        while self._requested_offset < min(self._offset + length + self._read_ahead_size, self.size):
            extent = self._requested_offset, min(length, self.size - self._requested_offset)
            self._replies.append((*extent, self._reader.submit(self._file.read, *extent)))
            self._requested_offset += length
        self._offset += length
        return _check_reply(*self._replies.popleft()[2].result())

    def read_ranges(self, ranges: Ranges) -> list[bytes]:
        return [chunk.buffer for chunk in _check_reply(*self._file.vector_read(ranges))]

    def close(self) -> None:
        self._reader.shutdown(cancel_futures=True)
        self._file.close()


class _FailoverFile:
    """Tries its URLs in turn until one works, through a recall, a reboot or the replacement of a disk."""

    def __init__(self, job: JobFile, path: str) -> None:
        first, *others = (f"root://{address}/{path}" for address in job.addresses[path])
        self._urls = deque([first, *(url + _ONLY_IF_CACHED for url in others)])
        self._read_ahead_size = READ_AHEAD_TIME * job.rate * (job.pattern == "sequential")
        self._offset = 0
        self._file: XrootdFile | None = None

    def _retry_operation(self, operation: Callable[[XrootdFile], Any]) -> Any:
        while True:
            with suppress(OSError):
                self._file = self._file or XrootdFile(self._urls[0], self._read_ahead_size)
                self._file.seek(self._offset)
                return operation(self._file)
            self.close()
            self._urls.rotate()
            time.sleep(_RETRY_INTERVAL)

    def seek(self, offset: int) -> None:
        self._offset = offset

    def read(self, length: int) -> bytes:
        return self._retry_operation(lambda file: file.read(length))

    def read_ranges(self, ranges: Ranges) -> list[bytes]:
        return self._retry_operation(lambda file: file.read_ranges(ranges))

    def close(self) -> None:
        if self._file:
            self._file.close()
        self._file = None


def load_client(job: JobFile) -> OpenFunction:
    return partial(_FailoverFile, job)


def _prefetch_file(address: str, path: str) -> None:
    """Read one byte of each block, which makes XCache fetch it. Raise unless the file is then complete."""
    url = f"root://{address}/{path}"
    with closing(XrootdFile(url)) as file:
        ranges = [(offset, 1) for offset in range(0, file.size, _CACHE_BLOCK_SIZE)]
        for index in range(0, len(ranges), _PREFETCH_BLOCK_COUNT):
            file.read_ranges(ranges[index : index + _PREFETCH_BLOCK_COUNT])
    time.sleep(_RETRY_INTERVAL)
    XrootdFile(url + _ONLY_IF_CACHED).close()


def _evict_file(address: str, path: str) -> None:
    command = [Path(sys.executable).with_name("xrdfs"), address, "cache", "fevict", path]
    subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, check=True)


def _run_operation(request_id: str, operation: str, address: str, path: str) -> None:
    is_successful = False
    try:
        {"prefetch": _prefetch_file, "evict": _evict_file}[operation](address, path)
        is_successful = True
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"cannot {operation} {path} at {address}: {str(error).strip()}", file=sys.stderr)
    sys.stdout.buffer.write(f"{request_id} {is_successful}\n".encode())
    sys.stdout.buffer.flush()


if __name__ == "__main__":
    for line in sys.stdin:
        threading.Thread(target=_run_operation, args=line.split(), daemon=True).start()
