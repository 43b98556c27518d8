"""Applies the rules for closing an output to fsspec's compressors and caches, which wrap it."""

import contextlib
import io
import warnings
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from fsspec.compression import compr
from fsspec.implementations.cached import LocalTempFile

from costage.client.write.close_context import find_calling_frame, find_unwinding_error
from costage.client.write.output import OutputFile


class _CompressedOutput(io.BufferedIOBase):
    """fsspec's compressors do not close the file that they wrap, and only its `close` saves an output."""

    def __init__(self, file: OutputFile, compressor: Any) -> None:
        self._file, self._compressor, self.name = file, compressor, file.name

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return int(self._compressor.write(data))

    def seekable(self) -> bool:
        return bool(self._compressor.seekable())

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return int(self._compressor.seek(offset, whence))

    def tell(self) -> int:
        return int(self._compressor.tell())

    def close(self) -> None:
        self._compressor.close()
        self._file.close()
        super().close()

    def _dealloc_warn(self, source: object) -> None:
        self._file._dealloc_warn(source)
        with contextlib.suppress(ValueError):  # The discarded file refuses the compressor's last bytes.
            self._compressor.close()

    def __del__(self) -> None:
        self._dealloc_warn(self)


class _ClosingCodec:
    """An entry of fsspec's codec registry. Files of other file systems pass through it unchanged."""

    def __init__(self, codec: Callable[..., Any]) -> None:
        self._codec = codec

    def __call__(self, file: Any, *arguments: Any, **options: Any) -> Any:
        compressor = self._codec(file, *arguments, **options)
        is_output = isinstance(file, OutputFile) and "r" not in options.get("mode", "r")
        return _CompressedOutput(file, compressor) if is_output else compressor


def wrap_codecs() -> None:
    """`OpenFile` applies the codec itself, so only the registry can connect the two `close` methods."""
    for name, codec in list(compr.items()):
        if name and not isinstance(codec, _ClosingCodec):
            compr[name] = _ClosingCodec(codec)


def _record_finalization(file: LocalTempFile, wrapper: object) -> None:
    file.was_garbage_collected = True
    file.fh._dealloc_warn(wrapper)


# A text wrapper that is garbage collected calls this before `close`. Nothing else tells that from a deliberate one.
LocalTempFile._dealloc_warn = _record_finalization


def find_committing_file() -> LocalTempFile | None:
    """Return the file of `simplecache::` or `filecache::` whose `close` has called this."""
    frame = find_calling_frame("LocalTempFile.commit")
    return frame.f_locals["self"] if frame else None


def discard_unclosed_file(file: LocalTempFile) -> bool:
    """Discard `file` if only garbage collection has closed it, and return whether it has."""
    if "was_garbage_collected" not in vars(file):
        return False
    Path(file.name).unlink(missing_ok=True)
    warnings.warn(f"{file.path} was not closed, so it was not saved", RuntimeWarning, stacklevel=1)
    return True


def refuse_interrupted_commit(local_paths: Iterable[str]) -> None:
    """`simplecache::` and `filecache::` upload their copies also when an exception has ended the `with` block."""
    if (error := find_unwinding_error()) and find_calling_frame("LocalTempFile.commit", ".commit_many"):
        for path in local_paths:
            Path(path).unlink(missing_ok=True)  # The cache would serve the partial content to readers.
        raise error
