"""Applies the rules for outputs to fsspec's caching file systems. Caches of other file systems stay unchanged."""

import contextlib
import functools
import os
import secrets
import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.core import OpenFiles
from fsspec.implementations.cached import CachingFileSystem, LocalTempFile, WholeFileCacheFileSystem

from costage.client.write.close_context import (
    find_calling_frame,
    find_unwinding_error,
    get_thread_key,
    refuse_call_during_save,
)
from costage.client.write.output import OutputFile, flush_wrapper

_CHUNK_SIZE = 1 << 20
_INCOMPLETE_DIRECTORY = "costage-allow-incomplete"


def _get_target(filesystem: AbstractFileSystem) -> AbstractFileSystem:
    return _get_target(filesystem.fs) if isinstance(filesystem, CachingFileSystem) else filesystem


def find_costage_filesystem(filesystem: AbstractFileSystem) -> AbstractFileSystem | None:
    if (target := _get_target(filesystem)).protocol == "dir":
        return find_costage_filesystem(target.fs)
    return target if target.protocol == "costage" else None


def _is_backed_by_costage(filesystem: AbstractFileSystem) -> bool:
    return find_costage_filesystem(filesystem) is not None


class CachedOutput(LocalTempFile):  # type: ignore[misc]
    """A writable file of `simplecache::` or `filecache::`. It has a local name, and saves through an `OutputFile`."""

    output: OutputFile
    _is_closed = False
    _saving_thread_key: tuple[int, int] | None = None

    def __init__(self, fs: AbstractFileSystem, path: str, fn: str, mode: str = "wb", **options: Any) -> None:
        binary_mode = mode.replace("t", "").replace("b", "") + "b"
        output = _get_target(fs).open(path, binary_mode, autocommit=options.get("autocommit", True))
        self._cache_path, self._process_id = Path(fn), os.getpid()
        self._cache_path.unlink(missing_ok=True)
        (self._cache_path.parent / _INCOMPLETE_DIRECTORY / self._cache_path.name).unlink(missing_ok=True)
        # Other writers and readers of `path` get the same `fn`.
        local_path = self._cache_path.with_name(secrets.token_hex(8) + "".join(self._cache_path.suffixes))
        with open(local_path, "xb") as local_file:
            output.seek(0)
            # An append does not read the output, which would turn it into an update.
            shutil.copyfileobj(output if "+" in mode else output._spool, local_file)
        super().__init__(fs, path, str(local_path), mode.replace("x", "w"), **options)
        self.output, self._local_path = output, local_path

    @property
    def closed(self) -> bool:
        """As in `OutputFile`."""
        if self._saving_thread_key:
            refuse_call_during_save(self.output.name, self._saving_thread_key)
        return self._is_closed

    @closed.setter
    def closed(self, is_closed: bool) -> None:
        self._is_closed = is_closed

    def write(self, data: Any) -> int:
        refuse_call_during_save(self.output.name, self._saving_thread_key)
        return int(self.fh.write(data))

    def close(self) -> None:
        """As with an `OutputFile`, a failed call may be repeated."""
        if self.closed:
            return
        is_saved = False
        try:
            self._saving_thread_key = get_thread_key()
            if self.output.check_close_context() and not self.output.closed:
                self._copy_changes()
                self.output.close()
                is_saved = True
        finally:
            self._is_closed, self._saving_thread_key = self.output.closed, None
            # An append may have been merged with another writer's version.
            if is_saved and "a" not in self.mode and os.getpid() == self._process_id:
                self.fn: str = str(self._local_path.replace(self._cache_path))
            elif self.closed:
                self._discard_local_file()

    def _copy_changes(self) -> None:
        """Skip the unchanged prefix, so that an append stays one."""
        try:
            self.fh.close()
            with open(self.fn, "rb") as local_file:
                offset = self.output.seek(0)
                while (chunk := self.output._spool.read(_CHUNK_SIZE)) and local_file.read(len(chunk)) == chunk:
                    offset += len(chunk)
                if chunk:
                    self.output.truncate(offset)
                self.output.seek(local_file.seek(offset))
                shutil.copyfileobj(local_file, self.output)
        except OSError:
            self.output._discard_spool()
            raise

    def _discard_local_file(self) -> None:
        self.closed = True
        if os.getpid() == self._process_id:
            self._local_path.unlink(missing_ok=True)
        self.fh.close()

    def commit(self) -> None:
        self.close()

    def discard(self) -> None:
        self.output.abort()
        self._discard_local_file()

    def _dealloc_warn(self, source: object) -> None:
        if "output" in vars(self) and not self.closed:
            flush_wrapper(source)
            # At the interpreter's exit, fsspec has already removed a temporary cache directory.
            has_content = os.getpid() == self._process_id and not self.fh.closed
            content_path = f"/proc/self/fd/{self.fh.fileno()}" if has_content else None
            self.output._discard_with_warning("was not closed", content_path)
            self._discard_local_file()

    def __reduce__(self) -> Any:
        self.is_shared = True
        return super().__reduce__()

    def __del__(self) -> None:
        if "is_shared" in vars(self):  # The unpickled copy continues the local file, and uploads it.
            self.output._discard_spool()
        else:
            self._dealloc_warn(self)


def get_output(file: object) -> OutputFile | None:
    return file.output if isinstance(file, CachedOutput) else file if isinstance(file, OutputFile) else None


def _get_archive_file(filesystem: AbstractFileSystem) -> Any:
    """Return the file below a ZIP file system, if that is an output."""
    file = getattr(_get_target(filesystem), "fo", None)
    return file if get_output(file) else None


def refuse_interrupted_commit(local_paths: Iterable[str]) -> None:
    """An unpickled cache file uploads its content also when an exception has ended the `with` block."""
    if (error := find_unwinding_error()) and find_calling_frame("LocalTempFile.commit"):
        for path in local_paths:
            Path(path).unlink(missing_ok=True)
        raise error


def _create_cache_file(file_type: type, fs: AbstractFileSystem, *arguments: Any, **options: Any) -> Any:
    # An unpickled file, which gets `fn` by position, continues the local file.
    is_output = "fn" in options and _is_backed_by_costage(fs)
    return object.__new__(CachedOutput if is_output else file_type)


def _discard_enclosing_output(file: LocalTempFile, wrapper: object) -> None:
    """A text wrapper that is garbage collected calls this before `close`. `file` may be a member of a ZIP output."""
    if not file.closed and (archive_file := _get_archive_file(file.fs)):
        archive_file._dealloc_warn(wrapper)
        file.autocommit = False
    file.fh._dealloc_warn(wrapper)


_commit_many = WholeFileCacheFileSystem.commit_many
_open_many = WholeFileCacheFileSystem.open_many
_open_block_cache = CachingFileSystem._open
_make_cache = CachingFileSystem._mkcache


def _create_cache_directory(cache: CachingFileSystem) -> None:
    """A cache hit checks nothing, so readers with `allow_incomplete` keep their copies in a subdirectory."""
    filesystem = find_costage_filesystem(cache) if "fs" in object.__getattribute__(cache, "__dict__") else None
    directory = Path(cache.storage[-1])
    if filesystem and filesystem._client.session.allow_incomplete and directory.name != _INCOMPLETE_DIRECTORY:
        cache.storage = [*cache.storage[:-1], str(directory / _INCOMPLETE_DIRECTORY)]
        cache._metadata._storage = cache.storage
        cache._metadata.load()
    _make_cache(cache)


def _open_cached_files(cache: WholeFileCacheFileSystem, files: OpenFiles, **options: Any) -> Any:
    """fsspec would take `r+b` for a read, and never upload the changes."""
    if {"r", "+"} <= set(files.mode) and _is_backed_by_costage(cache):
        return [file.open() for file in files]
    return _open_many(cache, files, **options)


def _commit_files(cache: WholeFileCacheFileSystem, files: list[LocalTempFile]) -> None:
    """fsspec would first upload the files without their buffered bytes, and whatever their mode."""
    if not (any(map(get_output, files)) or _get_archive_file(cache)):
        _commit_many(cache, files)
        return
    with contextlib.ExitStack() as stack:
        for file in reversed(files):
            stack.callback(lambda closed_file: Path(closed_file.fn).unlink(missing_ok=True), file)
            stack.callback(file.close)


def _open_without_block_cache(cache: CachingFileSystem, path: str, mode: str = "rb", *args: Any, **options: Any) -> Any:
    """`blockcache::` would mix the blocks of two versions of a file, and apply an update only to its local copy."""
    if not _is_backed_by_costage(cache):
        return _open_block_cache(cache, path, mode, *args, **options)
    compression = cache.compression if mode == "rb" else None
    return cache.fs.open(cache._strip_protocol(path), mode, compression=compression, **options)


def _delegate_path_test(name: str) -> None:
    """A cache's inherited `exists` and `isfile` report a file as missing after any error, such as an expired token."""
    original_method = getattr(CachingFileSystem, name)

    @functools.wraps(original_method)
    def test_path(cache: CachingFileSystem, path: str, *arguments: Any, **options: Any) -> Any:
        if _is_backed_by_costage(cache):
            return getattr(cache.fs, name)(cache._strip_protocol(path))
        return original_method(cache, path, *arguments, **options)

    setattr(CachingFileSystem, name, test_path)


_delegate_path_test("exists")
_delegate_path_test("isfile")
LocalTempFile.__new__ = staticmethod(_create_cache_file)
LocalTempFile._dealloc_warn = _discard_enclosing_output
WholeFileCacheFileSystem.open_many = _open_cached_files
WholeFileCacheFileSystem.commit_many = _commit_files
CachingFileSystem._open = _open_without_block_cache
CachingFileSystem._mkcache = _create_cache_directory
