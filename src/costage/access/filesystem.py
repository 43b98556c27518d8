"""The fsspec file system for `costage://` URLs."""

import contextlib
import fnmatch
import glob
import itertools
import os
import posixpath
import re
import warnings
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from fsspec import AbstractFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK, Callback
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import isfilelike, stringify_path

from costage.access.entries import get_modification_time
from costage.access.fsspec_caches import refuse_interrupted_commit
from costage.access.fsspec_wrappers import wrap_codecs
from costage.access.uproot_sources import install_source_hooks
from costage.client.client import Client
from costage.client.copying import (
    Copy,
    copy_file,
    describe_incomplete_output,
    download_file,
    remove_temporary_files,
    request_recalls,
)
from costage.client.reservation_monitor import refuse_read
from costage.client.transfers import (
    DOWNLOAD_CANCEL_TIMEOUT,
    PARALLEL_TRANSFER_COUNT,
    UPLOAD_CANCEL_TIMEOUT,
    ProgressCallback,
    map_in_threads,
    run_transfers,
)
from costage.client.write.batches import upload_small_files
from costage.client.write.output import upload_file
from costage.model.errors import (
    AccessDeniedError,
    ConflictError,
    CostageError,
    PathIsDirectoryError,
    PathNotFoundError,
    UsageError,
)
from costage.model.paths import OUTPUT_ROOT, URL_PREFIX, is_job_directory, is_output_path, is_within, normalize_path
from costage.model.patterns import may_select_path
from costage.protocol.api.user_api import MAX_LISTED_LEVEL_COUNT, Entry, ListDirectory, ListLevels

MAX_TRACKED_FILE_COUNT = 100_000

_Pairs = list[tuple[str, str]]
"""The sources and targets that fsspec has chosen for an operation, collected so that it runs afterwards."""
_Bounds = int | list[int | None] | None


class _GlobSearch(NamedTuple):
    pattern: str
    entries: dict[str, Entry]
    unused_listings: dict[str, list[Entry]]
    """By directory, what the listing of an ancestor has fetched."""

    def may_match_below(self, directory: str) -> bool:
        names, components = directory.split("/"), self.pattern.split("/")
        if "**" in components:
            components = components[: components.index("**")]
        elif len(names) >= len(components):
            return False
        return all(map(fnmatch.fnmatchcase, names, components))

    def _build_request(self, directory: str) -> ListDirectory:
        """Return a listing of `directory` that may omit the entries which neither match nor lead to a match."""
        components, depth = self.pattern.split("/"), directory.rstrip("/").count("/") + 1
        fixed_components = list(itertools.takewhile("**".__ne__, components))[depth : depth + MAX_LISTED_LEVEL_COUNT]
        name_prefix, *child_prefixes = [re.split(r"[*?\[]", each)[0] for each in fixed_components] or [""]
        # A job has a directory for each task. The archive has few, in which the catalog filters the files.
        if child_prefixes and directory.startswith(f"{OUTPUT_ROOT}/"):
            return ListLevels(directory, name_prefix=name_prefix, child_prefixes=tuple(child_prefixes))
        return ListDirectory(
            directory, name_prefix=name_prefix, file_pattern=components[-1] * bool(components[-1].strip("*"))
        )

    def list_directory(self, client: Client, directory: str) -> list[Entry]:
        if directory not in self.unused_listings:
            request = self._build_request(directory)
            level_count = len(request.child_prefixes) if isinstance(request, ListLevels) else 0
            listings: dict[str, list[Entry]] = {directory: []}
            for entry in client.fetch_entries(request):
                self.entries[entry.path] = entry
                listings.setdefault(max(posixpath.dirname(entry.path), directory, key=len), []).append(entry)
                if entry.is_directory and entry.path.count("/") <= directory.count("/") + level_count and level_count:
                    listings[entry.path] = []
            self.unused_listings.update(listings)
        return self.unused_listings.pop(directory)


def _convert_entry(entry: Entry) -> dict[str, Any]:
    # fsspec and Dask hash this for their cache keys, so it omits where the file is cached.
    return {
        "name": entry.path,
        "type": "directory" if entry.is_directory else "file",
        "size": entry.size,
        "checksum": entry.checksum,
        "mtime": entry.saved_at,
        "is_complete": entry.is_complete,
    }


def _convert_range(start: int | None, end: int | None, size: int) -> tuple[int, int]:
    """Return the (offset, length) of slice bounds."""
    offset, end_offset, _ = slice(start, end).indices(size)
    return offset, max(end_offset - offset, 0)


def _is_literal_name(filesystem: AbstractFileSystem, path: str) -> bool:
    try:
        return glob.has_magic(path) and bool(filesystem.exists(path))
    except AccessDeniedError:
        return False  # A glob such as /outputs/*/a names no path that the token covers.


def _escape_existing_prefix(filesystem: AbstractFileSystem, pattern: str) -> tuple[str, str]:
    """Return the longest prefix that exists or has no wildcard, and a glob that takes it literally."""
    prefix = pattern
    while glob.has_magic(prefix) and not _is_literal_name(filesystem, prefix):
        prefix = posixpath.dirname(prefix)
    return prefix, glob.escape(prefix) + pattern.removeprefix(prefix)


def _check_list_lengths(sources: Any, targets: Any) -> None:
    """fsspec would drop the rest of the longer list."""
    if isinstance(sources, list) and isinstance(targets, list) and len(sources) != len(targets):
        raise UsageError(f"expected one target for each of the {len(sources)} sources, but got {len(targets)}")


def _resolve_target(
    source_filesystem: AbstractFileSystem, source: Any, target_filesystem: AbstractFileSystem, target: Any
) -> tuple[Any, Any]:
    """Give a literal name the target of a plain one. fsspec would choose it by the rules for globs."""
    source, target = (os.fspath(path) if isinstance(path, os.PathLike) else path for path in (source, target))
    if not (isinstance(source, str) and isinstance(target, str) and _is_literal_name(source_filesystem, source)):
        return source, target
    if target.endswith("/") or target_filesystem.isdir(target):
        target = posixpath.join(target, posixpath.basename(source))
    if source_filesystem.isfile(source):
        return [source_filesystem._strip_protocol(source)], [target_filesystem._strip_protocol(target)]
    return source, target


def _expand_source_list(
    filesystem: AbstractFileSystem, sources: Any, targets: Any, maxdepth: int | None, *, ignore_missing: bool = False
) -> tuple[Any, Any]:
    """Prepare a recursive transfer. fsspec skips a list's missing names, and its directories if `targets` is a list."""

    def is_directory(name: str) -> bool:
        is_optional = ignore_missing or (glob.has_magic(name) and not isinstance(targets, list))
        with contextlib.suppress(*(FileNotFoundError, AccessDeniedError) if is_optional else ()):
            return bool(filesystem.info(name)["type"] == "directory")
        return False

    if not isinstance(sources, list):
        return sources, targets
    names = list(map(filesystem._strip_protocol, sources))
    directories = set(itertools.compress(names, map_in_threads(is_directory, names)))
    if not isinstance(targets, list):
        return sources, targets
    # The caller has selected the content of a directory whose children are listed too.
    directories.difference_update(map(posixpath.dirname, names))
    pairs = []
    for name, target in zip(names, map(os.fspath, targets), strict=True):
        if name in directories:
            pairs += [(path, target.rstrip("/") + path.removeprefix(name)) for path in filesystem.find(name, maxdepth)]
        else:
            pairs.append((name, target))
    return [source for source, _ in pairs], [target for _, target in pairs]


def _transfer_files(
    transfer_file: Callable[..., None], pairs: _Pairs, callback: Callback, cancel_timeout: float, done_count: int = 0
) -> None:
    def transfer_pair(source: str, target: str, on_progress: ProgressCallback) -> None:
        def report_progress(byte_count: int) -> None:
            file_callback.relative_update(byte_count)
            on_progress(byte_count)

        with callback.branched(source, target) as file_callback:
            transfer_file(source, target, callback=file_callback, on_progress=report_progress)

    callback.set_size(done_count + len(pairs))
    # Of several sources with one target, the last must win.
    thread_count = PARALLEL_TRANSFER_COUNT if len(pairs) == len({target for _, target in pairs}) else 1
    transfers = [partial(transfer_pair, *pair) for pair in pairs]
    run_transfers(
        transfers, thread_count, lambda count, _: callback.absolute_update(done_count + count), cancel_timeout
    )


def _check_collisions(moves: _Pairs) -> None:
    used_paths = {source for source, _ in moves}
    for source, target in moves:
        if target != source and target in used_paths:
            raise UsageError(f"cannot move {source}: {target} is another file's source or target; nothing was moved")
        used_paths.add(target)


class CostageFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """`config`, `site`, `token` and `allow_incomplete` are the arguments of `costage.Client`.

    `wait_timeout` limits each wait, in seconds. `timeout` is accepted and ignored: coffea passes 60 s, which
    is shorter than a tape recall. There is no `close`, because uproot would call it when it closes any one file.
    """

    protocol = "costage"
    root_marker = "/"
    # Instances share their connections anyway, and a cached one would keep an earlier environment's token.
    cachable = False

    def __init__(
        self,
        config: str | None = None,
        site: str | None = None,
        token: str | None = None,
        wait_timeout: float | None = None,
        *,
        allow_incomplete: bool = False,
        **options: Any,
    ) -> None:
        super().__init__(**options)
        install_source_hooks()
        self._client = Client(config, site, token, timeout=wait_timeout, allow_incomplete=allow_incomplete)
        self._wait_timeout = wait_timeout
        self._content_ids: OrderedDict[str, int] = OrderedDict()
        """The version of each file that this instance has read a range of."""

    def __reduce__(self) -> tuple[Any, ...]:
        return *super().__reduce__(), {"_content_ids": self._content_ids.copy()}

    def _copy_allowing_incomplete(self) -> "CostageFileSystem":
        return type(self)(*self.storage_args, **self.storage_options | {"allow_incomplete": True})

    def invalidate_cache(self, path: str | None = None) -> None:
        if path is None:
            self._content_ids.clear()
        else:
            self._content_ids.pop(self._strip_protocol(path), None)

    @staticmethod
    def _get_kwargs_from_urls(path: str) -> dict[str, Any]:
        install_source_hooks()  # fsspec may reuse a cache whose file system is older than the import of uproot.
        return {}

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return normalize_path("/" + stringify_path(path).removeprefix(URL_PREFIX))

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        return _convert_entry(self._client.stat(self._strip_protocol(path)))

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(get_modification_time(self._client.stat(self._strip_protocol(path))), UTC)

    def ls(self, path: str, detail: bool = True, search: _GlobSearch | None = None, **options: Any) -> list[Any]:
        """Refuse the directory of an unfinished job, unless this is a step of a glob's `search`."""
        path = self._strip_protocol(path)
        if search:
            entries = search.list_directory(self._client, path)
        else:
            entries = list(self._client.list_directory(path))
            self._client.check_selection(path, entries)
        return [_convert_entry(entry) if detail else entry.path for entry in entries]

    # The inherited `exists` and `isfile` report a file as missing after any error, such as an expired token.

    def exists(self, path: str, **options: Any) -> bool:
        return self._find_type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._find_type(path) == "file"

    def _find_type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except PathNotFoundError:
            return None

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any) -> Any:
        if mode != "rb":
            if not autocommit:
                raise UsageError(f"{path}: transactions are not supported: each output is saved when it is closed")
            self.invalidate_cache(path)
            wrap_codecs()
        return self._client.open(self._strip_protocol(path), mode, timeout=self._wait_timeout)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        return self._read_ranges(path, [(start, end)])[0]

    def cat_ranges(
        self,
        paths: list[str],
        starts: _Bounds,
        ends: _Bounds,
        max_gap: int | None = None,
        on_error: str = "raise",
        **options: Any,
    ) -> list[bytes | Exception]:
        """Make one vector read a file. Unlike fsspec's default, errors are raised: older uproot would parse them."""
        starts, ends = (bounds if isinstance(bounds, list) else [bounds] * len(paths) for bounds in (starts, ends))
        bounds_by_path: dict[str, dict[int, tuple[int | None, int | None]]] = defaultdict(dict)
        for index, (path, start, end) in enumerate(zip(paths, starts, ends, strict=True)):
            bounds_by_path[path][index] = start, end
        results: dict[int, bytes | Exception] = {}

        def read_file(path: str) -> None:
            bounds = bounds_by_path[path]
            try:
                results.update(zip(bounds, self._read_ranges(path, list(bounds.values())), strict=True))
            except Exception as error:
                if on_error != "return":
                    raise
                results.update(dict.fromkeys(bounds, error))

        self._request_recalls(list(bounds_by_path))
        map_in_threads(read_file, list(bounds_by_path))
        return [results[index] for index in range(len(paths))]

    def cat(self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        """Like the inherited method, but reads the files in parallel."""
        if recursive:
            return super().cat(path, recursive, on_error, **options)
        paths, start, end = self.expand_path(path), options.get("start"), options.get("end")
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(path, start, end)
        results = self.cat_ranges(paths, start, end, on_error="raise" if on_error == "raise" else "return")
        pairs = zip(paths, results, strict=True)
        return {name: result for name, result in pairs if on_error == "return" or isinstance(result, bytes)}

    def _request_recalls(self, paths: list[str]) -> None:
        """Recall several files together, unless a job has staged them. The read of each reports its own error."""

        def stat_path(path: str) -> Entry:
            with contextlib.suppress(PathNotFoundError):
                return self._client.stat(path)
            return Entry(path)

        if len(paths) > 1 and self._client.session.job_id is None:
            with contextlib.suppress(CostageError):
                archive_paths = [path for path in self._strip_protocol(paths) if not is_output_path(path)]
                request_recalls(self._client, map_in_threads(stat_path, archive_paths))

    def _read_ranges(self, path: str, bounds: list[tuple[int | None, int | None]]) -> list[bytes]:
        with self._open(path) as file:
            if bounds != [(None, None)]:
                self._check_version(file.name, file.content_id)
            return list(file.read_ranges([_convert_range(start, end, file.size) for start, end in bounds]))

    def _check_version(self, path: str, content_id: int) -> None:
        """uproot reads ranges by path and keeps no file open, so it would mix two versions of a file."""
        if self._content_ids.setdefault(path, content_id) != content_id:
            error = ConflictError(
                f"{path} was replaced since an earlier range read: reopen it, or call invalidate_cache"
            )
            refuse_read(self._client.session, path, error)
        if len(self._content_ids) > MAX_TRACKED_FILE_COUNT:
            self._content_ids.popitem(last=False)

    def glob(
        self, path: str, maxdepth: int | None = None, listed_entries: dict[str, Entry] | None = None, **options: Any
    ) -> Any:
        """Take the longest existing prefix literally. `fsspec.open_files` passes plain names such as `a[1]` here.

        `listed_entries` receives the entries that the search has fetched.
        """
        prefix, pattern = _escape_existing_prefix(self, self._strip_protocol(path))
        search = _GlobSearch(pattern, {} if listed_entries is None else listed_entries, {})
        matches = super().glob(search.pattern + "/" * path.endswith("/"), maxdepth, search=search, **options)
        results = [(each, each.partial_result) for each in search.entries.values() if each.partial_result]
        # fsspec also searches directories that cannot match.
        job_entries = [each for each, result in results if result.job_id]
        self._client.check_selection(
            prefix, (each for each in job_entries if search.may_match_below(posixpath.dirname(each.path)))
        )
        # Earlier attempts are missing from no result, so they refuse only a glob that matches them.
        partial_entries = {result.directory: each for each, result in results}
        for match in matches if partial_entries else ():
            self._client.check_selection(prefix, filter(None, map(partial_entries.get, map(str, Path(match).parents))))
        self._client.check_job_glob(pattern, matches)
        return matches

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> list[str]:
        """Never expand an existing name: as a glob, `a[1]` would read, move or remove `a1`."""
        names: list[str] = []
        patterns: list[str] = []
        for item in [path] if isinstance(path, str | os.PathLike) else path:
            if _is_literal_name(self, name := self._strip_protocol(item)):
                names.append(name)
            elif glob.has_magic(name) and os.fspath(item).endswith("/"):
                # fsspec would drop the final slash, and so match files as well as directories.
                names += self.glob(f"{name}/", maxdepth)
            else:
                patterns.append(name)
        if not names and not patterns:
            raise PathNotFoundError(f"nothing matches {path}")
        matches = set(super().expand_path(patterns, recursive, maxdepth, **options) if patterns else ())
        for pattern in patterns if recursive else ():
            self._client.check_job_glob(pattern, (match for match in matches if may_select_path(pattern, match)))
        for name in names:
            matches.update(self.find(name, maxdepth, options.get("withdirs", True)) if recursive else [name])
        return sorted(matches)

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Callback = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        allow_incomplete: bool = False,
        **options: Any,
    ) -> None:
        _check_list_lengths(rpath, lpath)
        pairs: _Pairs = []
        filesystem = self._copy_allowing_incomplete() if allow_incomplete else self
        if recursive:
            rpath, lpath = _expand_source_list(filesystem, rpath, lpath, maxdepth)
        AbstractFileSystem.get(
            filesystem,
            *_resolve_target(self, rpath, LocalFileSystem(), lpath),
            recursive,
            maxdepth=maxdepth,
            pairs=pairs,
        )
        self._request_recalls([path for path, _ in pairs])
        remove_temporary_files(local_path for _, local_path in pairs)
        download_path = partial(self.get_file, allow_incomplete=allow_incomplete, **options)
        _transfer_files(download_path, pairs, callback, DOWNLOAD_CANCEL_TIMEOUT)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Callback = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        refuse_interrupted_commit(lpath)
        _check_list_lengths(lpath, rpath)
        if recursive:
            lpath, rpath = _expand_source_list(LocalFileSystem(), lpath, rpath, maxdepth)
        lpath, rpath = _resolve_target(local := LocalFileSystem(), lpath, self, rpath)

        def escape_name(path: Any) -> Any:
            name = local._strip_protocol(path)
            if (pattern := _escape_existing_prefix(local, name)[1]) == name:
                return path
            if recursive and maxdepth is not None and os.path.isdir(name) and os.listdir(name):
                return f"{pattern}/*"  # fsspec counts a glob's matches as the first level of `maxdepth`.
            return pattern + "/" * (os.fspath(path).endswith("/") and not local.exists(name))

        if not isinstance(rpath, list):
            lpath = escape_name(lpath) if isinstance(lpath, str) else list(map(escape_name, lpath))
        pairs: _Pairs = []
        super().put(lpath, rpath, recursive, maxdepth=maxdepth, pairs=pairs)
        parents = {os.path.dirname(path) for path, _ in pairs}
        for path, _ in pairs if recursive else ():
            # fsspec omits the files below a link, and below an unreadable directory, for which `listdir` raises.
            if path not in parents and os.path.isdir(path) and os.listdir(path) and os.path.islink(path):
                raise UsageError(f"cannot save {path}: it is a link to a directory; put that directory itself")
        unsaved_pairs = self._put_small_files(
            pairs, callback, overwrite=options.get("mode", "overwrite") == "overwrite"
        )
        saved_count = len(pairs) - len(unsaved_pairs)
        _transfer_files(partial(self.put_file, **options), unsaved_pairs, callback, UPLOAD_CANCEL_TIMEOUT, saved_count)

    def _put_small_files(self, pairs: _Pairs, callback: Callback, *, overwrite: bool) -> _Pairs:
        """Return the unsaved pairs. Of several sources with one target the last must win, so those get no batch."""
        files = {self._strip_protocol(target): Path(source) for source, target in pairs}
        if len(files) < len(pairs) or len(files) <= PARALLEL_TRANSFER_COUNT:
            return pairs
        callback.set_size(len(pairs))
        for path in files:
            self.invalidate_cache(path)
        saved_paths = upload_small_files(
            self._client.session,
            files,
            overwrite=overwrite,
            timeout=self._wait_timeout,
            on_progress=lambda file_count, _: callback.absolute_update(file_count),
            cancel_timeout=UPLOAD_CANCEL_TIMEOUT,
        )
        return [pair for pair, path in zip(pairs, files, strict=True) if path not in saved_paths]

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        on_error: str | None = None,
        **options: Any,
    ) -> None:
        """Unlike fsspec's default, a recursive copy ignores a missing source only with `on_error="ignore"`."""
        _check_list_lengths(path1, path2)
        if recursive:
            path1, path2 = _expand_source_list(self, path1, path2, maxdepth, ignore_missing=on_error == "ignore")
        super().copy(*_resolve_target(self, path1, self, path2), recursive, maxdepth, on_error or "raise", **options)

    def get_file(self, rpath: str, lpath: Any = None, callback: Callback = DEFAULT_CALLBACK, **options: Any) -> None:
        if "pairs" in options:
            options["pairs"].append((rpath, lpath))
            return
        entry = self._client.stat(self._strip_protocol(rpath))
        allow_incomplete = options.pop("allow_incomplete", False) or self._client.session.allow_incomplete
        is_part_of_get = "on_progress" in options
        on_progress = options.pop("on_progress", callback.relative_update)
        if allow_incomplete and not entry.is_complete:
            warnings.warn(describe_incomplete_output(entry.path), RuntimeWarning, stacklevel=2)
        if lpath is None or isfilelike(lpath) or "outfile" in options or entry.is_directory:
            super().get_file(rpath, lpath, callback, **options)
            return
        if not is_part_of_get:
            remove_temporary_files([lpath])
        callback.set_size(entry.size)
        copy = Copy(entry, Path(lpath))
        download_file(self._client, copy, on_progress, allow_incomplete=allow_incomplete, timeout=self._wait_timeout)

    def put_file(
        self, lpath: str, rpath: str, callback: Callback = DEFAULT_CALLBACK, mode: str = "overwrite", **options: Any
    ) -> None:
        if "pairs" in options:
            options["pairs"].append((lpath, rpath))
            return
        if os.path.isdir(lpath):
            return
        callback.set_size(os.path.getsize(lpath))
        self.invalidate_cache(rpath)
        upload_file(
            self._client.session,
            lpath,
            self._strip_protocol(rpath),
            overwrite=mode == "overwrite",
            timeout=self._wait_timeout,
            on_progress=options.get("on_progress", callback.relative_update),
        )

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        with self.open(path, "wb" if mode == "overwrite" else "xb") as file:
            file.write(value)

    def cp_file(self, path1: str, path2: str, pairs: _Pairs | None = None, **options: Any) -> None:
        """Copy a file, or only append its source and target to `pairs`."""
        if self.isdir(path1):
            return
        if pairs is not None:
            pairs.append((self._strip_protocol(path1), self._strip_protocol(path2)))
        else:
            self.invalidate_cache(path2)
            copy_file(self._client, *self._strip_protocol([path1, path2]), overwrite=True, timeout=self._wait_timeout)

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> None:
        """Rename each file. fsspec's copy and removal would delete a file whose destination is the file itself."""
        if not isinstance(path1, list) and not isinstance(path2, list):
            source, target = self._strip_protocol([path1, path2])
            path1, path2 = stringify_path(path1), stringify_path(path2)
            source_type = self._find_type(source)
            if source == target and source_type:
                return
            if source_type and is_within(target, source):
                raise UsageError(f"cannot move {source}: {target} is inside it")
            if source_type == "directory" and not recursive:
                raise PathIsDirectoryError(f"{source} is a directory: pass recursive=True to move its files")
            if source_type == "file" and not path2.endswith("/") and not self.isdir(target):
                # fsspec expands no glob characters in a pair of lists.
                path1, path2 = [source], [target]
        moves: _Pairs = []
        self.copy(path1, path2, recursive, maxdepth, on_error="raise", pairs=moves)
        if isinstance(path1, list) and not recursive:
            sources = set(self._strip_protocol(path1))
            skipped_paths = sources.difference(dict(moves), map(posixpath.dirname, sources))
            if directories := [
                path for path in skipped_paths if not glob.has_magic(path) or _is_literal_name(self, path)
            ]:
                raise PathIsDirectoryError(f"{min(directories)} is a directory: pass recursive=True to move its files")
        _check_collisions(moves)
        for source, target in moves:
            self.invalidate_cache(target)
            self._client.rename_output(source, target, overwrite=True)

    def rm_file(self, path: str) -> None:
        self._client.remove_output(self._strip_protocol(path))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        directory = self._strip_protocol(path) if recursive and isinstance(path, str | os.PathLike) else ""
        if is_job_directory(directory) and self._client.is_empty_job_directory(directory):
            self._client.remove_empty_job_directory(directory)
            return
        paths = self._copy_allowing_incomplete().expand_path(path, recursive=recursive, maxdepth=maxdepth)
        if recursive and maxdepth is None:
            # Only /outputs/USER and its parents can be empty.
            directories = {
                *map(posixpath.dirname, paths),
                *(each for each in paths if each.count("/") < 3 and self.isdir(each)),
            }
        else:
            directories = {entry.path for entry in map_in_threads(self._client.stat, paths) if entry.is_directory}
        if directories and not recursive:
            raise PathIsDirectoryError(f"{min(directories)} is a directory: pass recursive=True to remove its files")
        self._client.remove_outputs(each for each in paths if each not in directories)
