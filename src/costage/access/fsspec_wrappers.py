"""Applies the rules for closing an output to fsspec's compressors and ZIP archives, which wrap it."""

import contextlib
import functools
import io
from collections.abc import Callable, Iterable
from typing import Any, cast

from fsspec import AbstractFileSystem
from fsspec.compression import compr
from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.zip import ZipFileSystem

from costage.access.fsspec_caches import CachedOutput, get_output
from costage.client.write.close_context import find_calling_frame, get_thread_key, refuse_call_during_save
from costage.client.write.output import OutputFile, flush_wrapper


class _CompressedOutput(io.BufferedIOBase):
    """fsspec's compressors do not close the file that they wrap, and only its `close` saves an output."""

    _saving_thread_key: tuple[int, int] | None = None

    def __init__(self, file: OutputFile | CachedOutput, compressor: Any, close_file: Callable[[], None]) -> None:
        self._file, self._compressor, self._close_file, self.name = file, compressor, close_file, file.name

    @property
    def closed(self) -> bool:
        """As in `OutputFile`."""
        refuse_call_during_save(self.name, self._saving_thread_key)
        return super().closed

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        refuse_call_during_save(self.name, self._saving_thread_key)
        return int(self._compressor.write(data))

    def seekable(self) -> bool:
        return bool(self._compressor.seekable())

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return int(self._compressor.seek(offset, whence))

    def tell(self) -> int:
        return int(self._compressor.tell())

    def close(self) -> None:
        refuse_call_during_save(self.name, self._saving_thread_key)
        try:
            self._saving_thread_key = get_thread_key()
            self._compressor.close()
            self._close_file()
            super().close()
        finally:
            self._saving_thread_key = None

    def _dealloc_warn(self, source: object) -> None:
        if self.closed:
            return
        for wrapper in (source, self._compressor):
            flush_wrapper(wrapper)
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


_initialize_archive = ZipFileSystem.__init__
_initialize_open_files = OpenFiles.__init__


class _ZipOutputFileSystem(ZipFileSystem):  # type: ignore[misc]
    """Closes with the members that its URL names. fsspec would close it only at garbage collection."""

    named_paths: frozenset[str]
    unclosed_paths: set[str]
    _is_saved = False

    def _open(self, path: str, mode: str = "rb", **options: Any) -> Any:
        if "r" in mode:
            return super()._open(path, mode, **options)
        self._reopen_archive()
        return _CompressedOutput(self.fo, super()._open(path, mode, **options), lambda: self._finish_member(path))

    def pipe_file(self, path: str, *arguments: Any, **options: Any) -> None:
        self._reopen_archive()
        super().pipe_file(path, *arguments, **options)
        self._finish_member(path)

    def _get_output(self) -> OutputFile:
        return cast(OutputFile, get_output(self.fo))

    def _finish_member(self, path: str) -> None:
        if self._get_output().check_close_context() and (path := self._strip_protocol(path)) in self.named_paths:
            self.unclosed_paths.discard(path)
            if not self.unclosed_paths:
                self.close()
                self._is_saved = True

    def _reopen_archive(self) -> None:
        if self._is_saved:
            options = {"compression": self.zip.compression, "compresslevel": self.zip.compresslevel}
            file = OpenFile(self.of.fs, self.of.path, "r+b")
            _initialize_archive(self, file, "a", allowZip64=self.force_zip_64, **options)
            self._is_saved = False

    def close(self) -> None:
        if self._get_output().closed:
            self.zip.fp = None  # A discarded output cannot take the central directory.
        self.zip.close()
        self.fo.close()


def _track_members(archive: AbstractFileSystem, paths: Iterable[str]) -> bool:
    """Make `archive` close with the members `paths` if it is a ZIP output, and return whether it is."""
    if not (isinstance(archive, ZipFileSystem) and isinstance(archive.of, OpenFile) and get_output(archive.fo)):
        return False
    if type(archive) is ZipFileSystem:
        archive.__class__ = _ZipOutputFileSystem
    archive.named_paths = frozenset(map(archive._strip_protocol, paths))
    archive.unclosed_paths = set(archive.named_paths)
    return True


@functools.wraps(_initialize_archive)
def _track_url_member(archive: ZipFileSystem, *arguments: Any, **options: Any) -> None:
    _initialize_archive(archive, *arguments, **options)
    if get_output(archive.fo) and (frame := find_calling_frame("url_to_fs")):
        _track_members(archive, (path for path, protocol, _ in frame.f_locals.get("chain", ()) if protocol == "zip"))


@functools.wraps(_initialize_open_files)
def _track_open_files(files: OpenFiles, *arguments: Any, **options: Any) -> None:
    _initialize_open_files(files, *arguments, **options)
    archive = files.fs.fs if isinstance(files.fs, CachingFileSystem) else files.fs
    if find_calling_frame("open_files") and _track_members(archive, (file.path for file in files)):
        instances = type(files.fs)._cache
        for key in [key for key, instance in instances.items() if instance is files.fs]:
            del instances[key]  # The next open of the URL would get the closed archive.


ZipFileSystem.__init__ = _track_url_member
OpenFiles.__init__ = _track_open_files
