"""Keeps each of uproot's sources on one version of its file. uproot reads by path, and pickles only the URL."""

import contextlib
import copyreg
import functools
import io
import os
import pickle
import sys
from collections.abc import Callable, Mapping
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.core import OpenFile
from fsspec.implementations.cached import CachingFileSystem
from xxhash import xxh3_128

from costage.client.reservation_monitor import refuse_read
from costage.model.errors import ConflictError

_CHUNK_SIZE = 1 << 20


def install_source_hooks() -> None:
    """uproot has imported this module before it creates a file system, and costage does not depend on it."""
    if source_type := getattr(sys.modules.get("uproot.source.fsspec"), "FSSpecSource", None):
        _patch_source_type(source_type)


@functools.cache
def _patch_source_type(source_type: Any) -> None:
    copyreg.pickle(source_type, _reduce_source)
    source_type.chunk, source_type.chunks = map(_add_version_check, (source_type.chunk, source_type.chunks))


def _add_version_check(method: Callable[..., Any]) -> Callable[..., Any]:
    """A chained URL bypasses the version check of `CostageFileSystem`. The source's pickle keeps its version."""

    @functools.wraps(method)
    def read_chunks(source: Any, *arguments: Any, **options: Any) -> Any:
        *layers, filesystem = _list_filesystems(source._fs)
        if layers and filesystem.protocol == "costage" and not source.closed:
            version, path = _read_version(source, layers), source._file_path
            if vars(source).setdefault("_costage_version", version) != version:
                error = ConflictError(f"{path} was replaced since uproot opened it: reopen it")
                refuse_read(filesystem._client.session, path, error)
        return method(source, *arguments, **options)

    return read_chunks


def _list_filesystems(filesystem: AbstractFileSystem) -> list[AbstractFileSystem]:
    """Return the file systems of a chained URL, from the outermost. Only an archive has the attribute `of`."""
    if isinstance(filesystem, CachingFileSystem) or filesystem.protocol == "dir":
        return [filesystem, *_list_filesystems(filesystem.fs)]
    if isinstance(archive_file := getattr(filesystem, "of", None), OpenFile):
        return [filesystem, *_list_filesystems(archive_file.fs)]
    return [filesystem]


def _read_version(source: Any, layers: list[AbstractFileSystem]) -> int:
    """An archive keeps its file open, so its members keep their versions for the lifetime of its file system."""
    layer = next((layer for layer in layers if layer.protocol != "dir"), None)
    if layer is None or isinstance(layer, CachingFileSystem):
        return _read_file_version(source)
    if layer.of.fobjects and hasattr(file := layer.of.fobjects[0], "content_id"):
        return int(file.content_id)
    versions = vars(source._fs).setdefault("_costage_member_versions", {})
    if source._file_path not in versions:
        versions[source._file_path] = _read_file_version(source)
    return int(versions[source._file_path])


def _read_file_version(source: Any) -> int:
    """A cache stores no content id, so a hash identifies its copy. It is computed again only for another local file."""
    with source._fs.open(source._file_path) as file:
        if hasattr(file, "content_id"):
            return int(file.content_id)
        identity = None
        # An archive's member has no local file, nor has a file that `blockcache::` decompresses.
        with contextlib.suppress(io.UnsupportedOperation, AttributeError):
            status = os.fstat(file.fileno())
            identity = file.name, status.st_ino, status.st_size, status.st_ctime_ns
        if identity and identity == vars(source).get("_costage_file_identity"):
            return int(source._costage_file_hash)
        hasher = xxh3_128()
        while data := file.read(_CHUNK_SIZE):
            hasher.update(data)
        vars(source).update(_costage_file_hash=hasher.intdigest(), _costage_file_identity=identity)
        return hasher.intdigest()


def _reduce_source(source: Any) -> Any:
    if content_ids := vars(source._fs).get("_content_ids"):
        return _restore_source, (type(source), source.__getstate__(), content_ids.copy())
    return source.__reduce_ex__(pickle.DEFAULT_PROTOCOL)


def _restore_source(source_type: Any, state: dict[str, Any], content_ids: Mapping[str, int]) -> Any:
    source = source_type.__new__(source_type)
    source.__setstate__(state)
    source._fs._content_ids.update(content_ids)
    return source
