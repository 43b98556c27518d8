"""Applies the rules for closing an output to fsspec's compressors and ZIP archives, which wrap it."""

import contextlib
import io
from collections.abc import Callable
from typing import Any

from fsspec.compression import compr
from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.zip import ZipFileSystem

from costage.access.fsspec_caches import CachedOutput, get_output
from costage.client.write.close_context import find_calling_frame
from costage.client.write.output import OutputFile


class _CompressedOutput(io.BufferedIOBase):
    """fsspec's compressors do not close the file that they wrap, and only its `close` saves an output."""

    def __init__(self, file: OutputFile | CachedOutput, compressor: Any, close_file: Callable[[], None]) -> None:
        self._file, self._compressor, self._close_file, self.name = file, compressor, close_file, file.name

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
        self._close_file()
        super().close()

    def _dealloc_warn(self, source: object) -> None:
        if self.closed:
            return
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
        is_output = isinstance(file, OutputFile | CachedOutput) and "r" not in options.get("mode", "r")
        return _CompressedOutput(file, compressor, file.close) if is_output else compressor


def wrap_codecs() -> None:
    """`OpenFile` applies the codec itself, so only the registry can connect the two `close` methods."""
    for name, codec in list(compr.items()):
        if name and not isinstance(codec, _ClosingCodec):
            compr[name] = _ClosingCodec(codec)


class _ZipOutputFileSystem(ZipFileSystem):  # type: ignore[misc]
    """The archive of a URL for `fsspec.open` or `open_files`. fsspec would close it only at garbage collection."""

    unclosed_paths: set[str]

    def _open(self, path: str, mode: str = "rb", **options: Any) -> Any:
        def close_member() -> None:
            if self.output.check_close_context():
                self.unclosed_paths.discard(self._strip_protocol(path))
                if not self.unclosed_paths:
                    self.close()

        member = super()._open(path, mode, **options)
        return member if "r" in mode else _CompressedOutput(self.fo, member, close_member)

    def close(self) -> None:
        if self.output.closed:
            self.zip.fp = None  # A discarded output cannot take the central directory.
        self.zip.close()
        self.fo.close()


_initialize_open_files = OpenFiles.__init__


def _track_zip_members(files: OpenFiles, *arguments: Any, **options: Any) -> None:
    _initialize_open_files(files, *arguments, **options)
    archive = files.fs.fs if isinstance(files.fs, CachingFileSystem) else files.fs
    owns_file = type(archive) is ZipFileSystem and isinstance(archive.of, OpenFile)
    if owns_file and (output := get_output(archive.fo)) and find_calling_frame("open_files"):
        archive.__class__, archive.output = _ZipOutputFileSystem, output
        archive.unclosed_paths = {archive._strip_protocol(file.path) for file in files}
        instances = type(files.fs)._cache
        for key in [key for key, instance in instances.items() if instance is files.fs]:
            del instances[key]  # The next open of the URL would get the closed archive.


OpenFiles.__init__ = _track_zip_members
