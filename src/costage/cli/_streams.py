"""Standard streams that transfer every byte, also if they are unbuffered or another process has set O_NONBLOCK."""

import io
import select
import sys
from typing import Any


class BlockingStream(io.RawIOBase):
    def __init__(self, descriptor: int, mode: str) -> None:
        self._file = io.FileIO(descriptor, mode, closefd=False)
        self.name = "<stdin>" if self._file.readable() else "<stdout>"

    def fileno(self) -> int:
        return self._file.fileno()

    def isatty(self) -> bool:
        return self._file.isatty()

    def readable(self) -> bool:
        return self._file.readable()

    def writable(self) -> bool:
        return self._file.writable()

    def readinto(self, buffer: Any) -> int:
        while (size := self._file.readinto(buffer)) is None:
            select.select([self], [], [])
        return size

    def write(self, data: Any) -> int:
        remainder = view = memoryview(data).cast("B")
        while remainder := remainder[self._file.write(remainder) or 0 :]:
            select.select([], [self], [])
        return len(view)


def replace_standard_streams() -> None:
    if sys.stdin:
        sys.stdin = io.TextIOWrapper(io.BufferedReader(BlockingStream(0, "r")), sys.stdin.encoding, sys.stdin.errors)
    if isinstance(output := sys.stdout, io.TextIOWrapper):
        stream: Any = BlockingStream(1, "w")
        sys.stdout = io.TextIOWrapper(
            stream if output.write_through else io.BufferedWriter(stream),
            output.encoding,
            output.errors,
            line_buffering=output.line_buffering,
            write_through=output.write_through,
        )
