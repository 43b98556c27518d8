"""The worker's file interface on XRootD. It runs in the interpreter of XRootD's environment.

As a program, it copies the files of `COSTAGE_FILE_LIST` into the site's XCaches.
"""

import os
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from XRootD import client

from benchmarks.goodput.worker import Ranges

ATTEMPT_COUNT = 5
CACHE_BLOCK_SIZE = 2**20


class XrootdFile:
    """Reopens the file after an error, on another cache if its own has crashed."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._offset = 0
        self._file: client.File | None = None
        self._resources = ExitStack()

    def _open_file(self, needs_origin: bool) -> Any:
        # The file stays pinned while this connection is open.
        connection = self._resources.enter_context(socket.socket(socket.AF_UNIX))
        connection.connect(os.environ["STORAGE_SOCKET"])
        connection.sendall(f"{os.environ['COSTAGE_SITE']} {self._path} {needs_origin:d}\n".encode())
        self._file = client.File()
        status, _ = self._file.open(f"root://{connection.recv(256).decode()}/{self._path}", client.flags.OpenFlags.READ)
        if status.ok:
            self._resources.callback(self._file.close)
        return status

    def _call(self, operation: Callable[[client.File], Any]) -> Any:
        for attempt in range(ATTEMPT_COUNT):
            if self._file is not None or (status := self._open_file(needs_origin=attempt > 1)).ok:
                status, response = operation(self._file)
                if status.ok:
                    return response
            self.close()
            time.sleep(0.2 * attempt)
        raise OSError(f"cannot read {self._path}: {status.message}")

    def seek(self, offset: int) -> None:
        self._offset = offset

    def read(self, length: int) -> bytes:
        return self._call(lambda file: file.read(self._offset, length))

    def read_ranges(self, ranges: Ranges) -> list[bytes]:
        return [chunk.buffer for chunk in self._call(lambda file: file.vector_read(ranges))]

    def get_size(self) -> int:
        return self._call(lambda file: file.stat()).size

    def close(self) -> None:
        self._resources.close()
        self._file = None


def prefetch_file(path: str) -> None:
    """Read one byte of each block, which makes XCache fetch all of them in parallel."""
    with closing(XrootdFile(path)) as file:
        file.read_ranges([(offset, 1) for offset in range(0, file.get_size(), CACHE_BLOCK_SIZE)])


if __name__ == "__main__":
    paths = Path(os.environ["COSTAGE_FILE_LIST"]).read_text().splitlines()
    with ThreadPoolExecutor(len(paths)) as pool:
        list(pool.map(prefetch_file, paths))
