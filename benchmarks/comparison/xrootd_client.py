"""The worker's file interface on XRootD. It runs in the interpreter of XRootD's environment.

As a program, it runs the cache operations of `batch` that arrive on standard input.
"""

import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any

from XRootD import client

from benchmarks.goodput.access import Ranges
from benchmarks.goodput.worker import JobFile, OpenFunction

READ_AHEAD_TIME = 2.0
_RETRY_INTERVAL = 0.1
_ONLY_IF_CACHED = "?only-if-cached=1"


def _check_reply(status: Any, response: Any) -> Any:
    if not status.ok:
        raise OSError(status.message)
    return response


class XrootdFile:
    """Consecutive reads of one length are pipelined `read_ahead_size` ahead."""

    def __init__(self, url: str, read_ahead_size: float = 0) -> None:
        self._file = client.File()
        _check_reply(*self._file.open(url, client.flags.OpenFlags.READ))
        self._size = _check_reply(*self._file.stat()).size
        self._read_ahead_size = read_ahead_size
        self._offset = self._requested_offset = 0
        self._replies: deque[tuple[int, int, Future[Any]]] = deque()

    def seek(self, offset: int) -> None:
        self._offset = offset

    def read(self, length: int) -> bytes:
        length = min(length, self._size - self._offset)
        if not self._replies or self._replies[0][:2] != (self._offset, length):
            self._replies.clear()
            self._requested_offset = self._offset
        while self._requested_offset < min(self._offset + length + self._read_ahead_size, self._size):
            reply: Future[Any] = Future()
            extent = self._requested_offset, min(length, self._size - self._requested_offset)
            status = self._file.read(*extent, callback=lambda *values, reply=reply: reply.set_result(values[:2]))
            _check_reply(status, None)
            self._replies.append((*extent, reply))
            self._requested_offset += length
        self._offset += length
        return _check_reply(*self._replies.popleft()[2].result())

    def read_ranges(self, ranges: Ranges) -> list[bytes]:
        return [chunk.buffer for chunk in _check_reply(*self._file.vector_read(ranges))]

    def close(self) -> None:
        while self._replies:
            self._replies.pop()[2].result()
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
    """XCache fetches the rest of a file that has been read from, for as long as it is open."""
    url = f"root://{address}/{path}"
    with closing(XrootdFile(url)) as file:
        while True:
            file.read_ranges([(0, 1)])
            with suppress(OSError):
                return XrootdFile(url + _ONLY_IF_CACHED).close()
            time.sleep(_RETRY_INTERVAL)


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
