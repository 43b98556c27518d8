"""The copy of a submit directory with which each task of a job with `--output` starts."""

import base64
import contextlib
import hashlib
import logging
import os
import re
import stat
import time
import zlib
from collections import deque
from collections.abc import Sequence
from fnmatch import fnmatchcase
from pathlib import Path, PurePath
from typing import TYPE_CHECKING

import msgspec

from costage.model.errors import PathNotFoundError, QuotaExceededError, UsageError
from costage.model.jobs import JobSpec
from costage.model.paths import SNAPSHOT_ROOT, SNAPSHOT_VARIABLE
from costage.model.units import format_size
from costage.protocol.job_api import SubmitJob

if TYPE_CHECKING:
    from costage.client.client import Client

MAX_TOTAL_SIZE = 50 * 10**6
MAX_ENTRY_COUNT = 1000
MAX_DATA_FILE_SIZE = 5 * 10**6
"""For a file that is neither code nor named in the command. Each task copies the snapshot."""
_MAX_INLINE_SIZE = 24_000
_SAVE_TIMEOUT = 120.0
CODE_SUFFIXES = (".py", ".sh", ".C", ".cc", ".cpp", ".cxx", ".h", ".so", ".pcm", ".jl", ".R")
_ENVIRONMENT_MARKERS = ("pyvenv.cfg", "conda-meta")


class SnapshotEntry(msgspec.Struct, frozen=True, array_like=True):
    name: bytes
    mode: int
    modified_at: int = 0
    """In nanoseconds. make and ROOT's ACLiC compare it."""
    data: bytes = b""
    """A file's content, or a link's target."""
    is_shared_file: bool = False
    """Whether this is a link to a regular file that no task may overwrite."""


class DirectorySnapshot(msgspec.Struct, frozen=True):
    entries: list[SnapshotEntry]
    """Each directory precedes its entries."""
    version: int = 1


def may_match(names: Sequence[str], pattern: str) -> bool:
    """Return whether the relative path with the components `names` may be a match, or above or below one."""
    for name, component in zip(names, PurePath(pattern).parts, strict=False):
        if component == "**":
            break
        if not fnmatchcase(name, component):
            return False
    return True


class SnapshotBuilder:
    def __init__(self, directory: str, command: Sequence[str], output_globs: Sequence[str]) -> None:
        self.oversized_names: list[str] = []
        self._root = Path(directory)
        self._words = set(re.findall(r"[\w.+-]+", text := " ".join(command))) | set(re.findall(r"\w+", text))
        self._words.update(command)
        self._globs = [PurePath(pattern) for pattern in output_globs]
        self._token_path = os.path.realpath(os.environ.get("BEARER_TOKEN_FILE", "/"))
        self._entries: list[SnapshotEntry] = []
        self._remaining_size, self._remaining_count = MAX_TOTAL_SIZE, MAX_ENTRY_COUNT

    def build_snapshot(self) -> DirectorySnapshot:
        files: list[tuple[PurePath, os.stat_result]] = []
        directories, listed_count = deque([PurePath()]), 0
        while directories:
            directory = directories.popleft()
            # However full its parent is, a directory that the command names has its own allowance.
            children = self._list_children(directory, MAX_ENTRY_COUNT - listed_count * (not self._is_named(directory)))
            listed_count += len(children)
            for name, status in children:
                if stat.S_ISDIR(status.st_mode):
                    (directories.appendleft if self._is_named(name) else directories.append)(name)
                else:
                    files.append((name, status))
        for name, status in sorted(files, key=lambda file: (self._rank_file(*file), file[1].st_size)):
            self._add_file(name, status)
        return DirectorySnapshot(self._entries)

    def _is_named(self, name: PurePath) -> bool:
        return not self._words.isdisjoint(name.parts[:1])

    def _is_in_output_directory(self, name: PurePath) -> bool:
        return any(pattern.parts and name.is_relative_to(pattern) for pattern in self._globs)

    def _is_token(self, name: PurePath) -> bool:
        return os.path.realpath(self._root / name) == self._token_path

    def _rank_file(self, name: PurePath, status: os.stat_result) -> int:
        is_code = name.suffix in CODE_SUFFIXES or ".so." in name.name or status.st_mode & stat.S_IXUSR
        return 0 if name.name in self._words else 1 if is_code else 2

    def _list_children(self, directory: PurePath, max_count: int) -> list[tuple[PurePath, os.stat_result]]:
        """Add the entry of `directory`, and return its children unless it is used in place."""
        path = self._root / directory
        if directory.name == "__pycache__":
            return []
        try:
            names = sorted(os.listdir(path))
            if self._is_in_output_directory(directory):
                names = sorted(child.name for child in os.scandir(path) if child.is_dir(follow_symlinks=False))
        except OSError as error:
            if not directory.parts:
                raise UsageError(f"cannot list the working directory {path}: {error.strerror}") from None
            return self._use_in_place(directory)
        if directory.parts:
            if directory.name.startswith(".") or os.path.ismount(path) or set(names) & set(_ENVIRONMENT_MARKERS):
                return self._use_in_place(directory)
            if len(names) > max(max_count, 0):
                self.oversized_names.append(f"{directory}/")
                return self._use_in_place(directory)
            self._entries.append(SnapshotEntry(bytes(directory), stat.S_IFDIR))
        children = []
        for name in names:
            with contextlib.suppress(FileNotFoundError, PermissionError):
                children.append((directory / name, (path / name).lstat()))
        return children

    def _use_in_place(self, name: PurePath) -> list[tuple[PurePath, os.stat_result]]:
        """Through a link, workers would write their outputs over each other's and over the user's files."""
        if os.path.isdir(self._root / name):
            if self._is_in_output_directory(name) or any(pattern.is_relative_to(name) for pattern in self._globs):
                self._entries.append(SnapshotEntry(bytes(name), stat.S_IFDIR))
                return []
        elif self._may_be_output(name):
            return []
        is_shared_file = os.path.isfile(path := self._root / name) and not self._is_token(name)
        self._entries.append(SnapshotEntry(bytes(name), stat.S_IFLNK, data=bytes(path), is_shared_file=is_shared_file))
        return []

    def _may_be_output(self, name: PurePath) -> bool:
        # fnmatch's `*` also matches `/`.
        patterns = [str(pattern).replace("**/", "*") for pattern in self._globs if may_match(name.parts, str(pattern))]
        return any(fnmatchcase(str(path), pattern) for pattern in patterns for path in (name, *name.parents))

    def _add_file(self, name: PurePath, status: os.stat_result) -> None:
        path = self._root / name
        if name in self._globs:
            return  # The result of an earlier run.
        if stat.S_ISLNK(status.st_mode) and self._may_be_output(name) and os.path.isfile(path):
            status = path.stat()  # It may be an input, and cannot stay a link.
        size_limit = min(
            self._remaining_size, MAX_DATA_FILE_SIZE if self._rank_file(name, status) == 2 else MAX_TOTAL_SIZE
        )
        with contextlib.suppress(OSError):
            if stat.S_ISLNK(status.st_mode) and (os.path.isdir(path) or not self._may_be_output(name)):
                target = os.path.relpath(os.path.realpath(path), os.path.realpath(self._root))
                if not target.startswith(".."):
                    link = os.path.relpath(self._root / target, path.parent)
                    return self._entries.append(SnapshotEntry(bytes(name), stat.S_IFLNK, data=os.fsencode(link)))
            elif stat.S_ISREG(status.st_mode) and not self._is_token(name):
                if status.st_size <= size_limit and self._remaining_count:
                    self._entries.append(
                        SnapshotEntry(bytes(name), status.st_mode, status.st_mtime_ns, path.read_bytes())
                    )
                    self._remaining_size -= status.st_size
                    self._remaining_count -= 1
                    return
                self.oversized_names.append(str(name))
        self._use_in_place(name)


def _format_names(names: Sequence[str]) -> str:
    first_names, other_count = sorted(names)[:5], len(names) - 5
    return ", ".join(map(repr, first_names)) + (f" and {other_count} more" if other_count > 0 else "")


def _save_snapshot(client: "Client", path: str, data: bytes, directory: str) -> None:
    try:
        with contextlib.suppress(FileExistsError):
            file = client.open(path, "xb", timeout=_SAVE_TIMEOUT)
            try:
                with file:
                    file.write(data)
            finally:
                file.abort()  # A failed save leaves the file open.
    except QuotaExceededError as error:
        raise QuotaExceededError(f"cannot save the job's copy of {directory}: {error}") from None


def attach_snapshot(client: "Client", spec: JobSpec, *, is_dry_run: bool) -> JobSpec:
    """Return `spec` with the snapshot in its environment, or with the path of an output that holds it."""
    builder = SnapshotBuilder(spec.working_directory, spec.command, spec.all_output_globs)
    data = zlib.compress(msgspec.msgpack.encode(builder.build_snapshot()), 1)
    if builder.oversized_names:
        logging.getLogger(__name__).warning(
            "costage: the job's copy of this directory is limited to %s, %d files and %s for each data file; "
            "these are used in place, or omitted if they match --output: %s",
            format_size(MAX_TOTAL_SIZE),
            MAX_ENTRY_COUNT,
            format_size(MAX_DATA_FILE_SIZE),
            _format_names(builder.oversized_names),
        )
    if is_dry_run:
        return spec
    if len(data) <= _MAX_INLINE_SIZE:
        reference = base64.urlsafe_b64encode(data).decode()
    else:
        # With the hour in its name, a snapshot that is old enough to be collected gets no new job.
        name = f"{int(time.time() // 3600)}-{hashlib.sha256(data).hexdigest()}"
        reference = f"{SNAPSHOT_ROOT}/{client.get_identity().user}/{name}"
        try:
            client.stat(reference)
        except PathNotFoundError:
            # The copy of a refused job would count against the quota.
            trial = msgspec.structs.replace(spec, environment=spec.environment | {SNAPSHOT_VARIABLE: reference})
            if not spec.name:  # A repetition must be exact. Otherwise the save reports a full quota, with its size.
                trial = msgspec.structs.replace(trial, output_globs=(), optional_output_globs=())
            client.session.call(SubmitJob(trial, client.session.site, is_dry_run=True))
            _save_snapshot(client, reference, data, spec.working_directory)
    return msgspec.structs.replace(spec, environment=spec.environment | {SNAPSHOT_VARIABLE: reference})


def load_snapshot(reference: str) -> DirectorySnapshot:
    if reference.startswith("/"):
        from costage.client.client import Client

        with Client().open(reference) as file:
            data = file.read()
    else:
        data = base64.urlsafe_b64decode(reference)
    return msgspec.msgpack.decode(zlib.decompress(data), type=DirectorySnapshot)
