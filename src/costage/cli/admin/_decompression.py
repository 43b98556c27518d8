"""Decompresses concatenated streams. `bz2.open` and `lzma.open` take a damaged later stream for the end of the file."""

import bz2
import io
import lzma
from collections.abc import Callable
from typing import Any, BinaryIO

_CHUNK_SIZE = 1 << 16


class _StreamReader(io.RawIOBase):
    def __init__(
        self, file: BinaryIO, create_decompressor: Callable[[], bz2.BZ2Decompressor | lzma.LZMADecompressor]
    ) -> None:
        self._file, self._create_decompressor = file, create_decompressor
        self._decompressor = create_decompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            data = b""
            if self._decompressor.eof:
                data = self._decompressor.unused_data
                while not (data := data.lstrip(b"\0")):  # Null bytes may pad a stream.
                    if not (data := self._file.read(_CHUNK_SIZE)):
                        return 0
                self._decompressor = self._create_decompressor()
            elif self._decompressor.needs_input and not (data := self._file.read(_CHUNK_SIZE)):
                raise EOFError("the file ends inside a compressed stream")
            if output := self._decompressor.decompress(data, len(buffer)):
                buffer[: len(output)] = output
                return len(output)


def open_bzip2(file: BinaryIO) -> BinaryIO:
    return io.BufferedReader(_StreamReader(file, bz2.BZ2Decompressor))


def open_xz(file: BinaryIO) -> BinaryIO:
    return io.BufferedReader(_StreamReader(file, lzma.LZMADecompressor))
