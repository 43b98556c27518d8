"""The copy of a submit directory with which each task starts."""

import base64
import contextlib
import hashlib
import heapq
import itertools
import logging
import os
import re
import stat
import time
import zlib
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from fnmatch import fnmatchcase
from pathlib import Path, PurePath
from typing import TYPE_CHECKING

import msgspec

from costage.model.errors import IntegrityError, PathNotFoundError, QuotaExceededError, UsageError
from costage.model.jobs import JobSpec
from costage.model.paths import SNAPSHOT_KEY_VARIABLE, SNAPSHOT_ROOT, SNAPSHOT_VARIABLE, STATE_PREFIX
from costage.model.units import format_size
from costage.protocol.api.job_api import SubmitJob

if TYPE_CHECKING:
    from costage.client.client import Client

MAX_TOTAL_SIZE = 50 * 10**6
MAX_ENTRY_COUNT = 1000
MAX_DATA_FILE_SIZE = 5 * 10**6
"""For a file that is neither code nor named in the command. Each task copies the snapshot."""
LISTED_NAME_COUNT = 5
_MAX_INLINE_SIZE = 24_000
_NONCE = bytes(12)
"""A key is derived from its plaintext, so it encrypts no other."""
_SAVE_TIMEOUT = 120.0
_CODE_SUFFIXES = (".py", ".sh", ".C", ".cc", ".cpp", ".cxx", ".h", ".so", ".pcm", ".jl", ".R")
_ENVIRONMENT_FILES = ("pyvenv.cfg", "conda-meta")


class SnapshotEntry(msgspec.Struct, frozen=True, array_like=True):
    name: bytes
    mode: int
    modified_at: int = 0
    """In nanoseconds. make and ROOT's ACLiC compare it."""
    data: bytes = b""
    """A file's content, or a link's target."""
    is_linked_file: bool = False
    """Releases up to 0.3 set it without `linked_size`."""
    linked_size: int | None = None
    """For a link to a file that exceeds the limits, its size. `modified_at` is then that file's."""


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


def _is_code(name: PurePath, status: os.stat_result) -> bool:
    return name.suffix in _CODE_SUFFIXES or ".so." in name.name or bool(status.st_mode & stat.S_IXUSR)


class SnapshotBuilder:
    def __init__(
        self,
        directory: str,
        command: Sequence[str],
        output_globs: Sequence[str],
        overrides: Mapping[str, str | None] | None = None,
    ) -> None:
        """`overrides` has, by name, the path to copy instead, or None to omit the entry."""
        self._overrides = overrides or {}
        self._added_names: defaultdict[str, set[str]] = defaultdict(set)
        """By directory."""
        for name in filter(self._overrides.get, self._overrides):
            self._added_names[os.path.dirname(name) or "."].add(os.path.basename(name))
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
        # Tasks share a linked directory, so the limit must exclude the largest ones, and not their small siblings.
        directories, listed_count = [(False, 0, PurePath())], 0
        while directories:
            *_, directory = heapq.heappop(directories)
            # However full its parent is, a directory that the command names has its own allowance.
            children = self._list_children(directory, MAX_ENTRY_COUNT - listed_count * (not self._is_named(directory)))
            listed_count += len(children) * bool(directory.parts)
            for name, status in children:
                if stat.S_ISDIR(status.st_mode):
                    heapq.heappush(directories, (not self._is_named(name), self._count_names(name), name))
                else:
                    files.append((name, status))
        for name, status in sorted(files, key=lambda file: (self._rank_file(*file), file[1].st_size)):
            self._add_file(name, status)
        return DirectorySnapshot(self._entries)

    def _get_path(self, name: PurePath) -> Path:
        return self._root / (self._overrides.get(str(name)) or name)

    def _list_names(self, directory: PurePath) -> list[str]:
        names = {*os.listdir(self._get_path(directory)), *self._added_names.get(str(directory), ())}
        return sorted(
            name
            for name in names
            if not name.startswith(STATE_PREFIX) and self._overrides.get(str(directory / name), True)
        )

    def _count_names(self, directory: PurePath) -> int:
        """Count at most one more than MAX_ENTRY_COUNT."""
        try:
            with os.scandir(self._get_path(directory)) as children:
                return sum(1 for _ in itertools.islice(children, MAX_ENTRY_COUNT + 1))
        except OSError:
            return 0

    def _is_named(self, name: PurePath) -> bool:
        return not self._words.isdisjoint(name.parts[:1])

    def _is_in_output_directory(self, name: PurePath) -> bool:
        return any(pattern.parts and name.is_relative_to(pattern) for pattern in self._globs)

    def _is_token(self, name: PurePath) -> bool:
        return os.path.realpath(self._root / name) == self._token_path

    def _rank_file(self, name: PurePath, status: os.stat_result) -> int:
        return 0 if name.name in self._words else 1 if _is_code(name, status) else 2

    def _list_children(self, directory: PurePath, max_count: int) -> list[tuple[PurePath, os.stat_result]]:
        """Add the entry of `directory`, and return its children unless it is used in place."""
        path = self._get_path(directory)
        if directory.name == "__pycache__":
            return []
        try:
            names = self._list_names(directory)
            if self._is_in_output_directory(directory):
                names = sorted(child.name for child in os.scandir(path) if child.is_dir(follow_symlinks=False))
        except OSError as error:
            if not directory.parts:
                raise UsageError(f"cannot list the working directory {path}: {error.strerror}") from None
            return [] if isinstance(error, FileNotFoundError) else self._use_in_place(directory)
        if directory.parts:
            if directory.name.startswith(".") or os.path.ismount(path) or set(names) & set(_ENVIRONMENT_FILES):
                return self._use_in_place(directory)
            if len(names) > max(max_count, 0):
                self.oversized_names.append(f"{directory}/")
                return self._use_in_place(directory)
            self._entries.append(SnapshotEntry(bytes(directory), stat.S_IFDIR))
        children = []
        for name in names:
            with contextlib.suppress(FileNotFoundError, PermissionError):
                children.append((directory / name, self._get_path(directory / name).lstat()))
        return children

    def _use_in_place(
        self, name: PurePath, status: os.stat_result | None = None
    ) -> list[tuple[PurePath, os.stat_result]]:
        """Through a link, workers would write their outputs over each other's and over the user's files.

        `status` is that of a file which exceeds the limits.
        """
        if os.path.isdir(self._root / name):
            if self._is_in_output_directory(name) or any(pattern.is_relative_to(name) for pattern in self._globs):
                self._entries.append(SnapshotEntry(bytes(name), stat.S_IFDIR))
                return []
        elif self._may_be_output(name):
            return []
        entry = SnapshotEntry(bytes(name), stat.S_IFLNK, data=bytes(self._get_path(name)))
        if status:
            entry = msgspec.structs.replace(
                entry, modified_at=status.st_mtime_ns, is_linked_file=True, linked_size=status.st_size
            )
        self._entries.append(entry)
        return []

    def _may_be_output(self, name: PurePath) -> bool:
        # fnmatch's `*` also matches `/`.
        patterns = [str(pattern).replace("**/", "*") for pattern in self._globs if may_match(name.parts, str(pattern))]
        return any(fnmatchcase(str(path), pattern) for pattern in patterns for path in (name, *name.parents))

    def _add_file(self, name: PurePath, status: os.stat_result) -> None:
        path, oversized_status = self._get_path(name), None
        if name in self._globs:
            return  # The result of an earlier run.
        if stat.S_ISLNK(status.st_mode) and self._may_be_output(name) and os.path.isfile(path):
            status = path.stat()  # It may be an input, and cannot stay a link.
        size_limit = min(
            self._remaining_size, MAX_DATA_FILE_SIZE if self._rank_file(name, status) == 2 else MAX_TOTAL_SIZE
        )
        try:
            if stat.S_ISLNK(status.st_mode) and (os.path.isdir(path) or not self._may_be_output(name)):
                target = os.path.relpath(
                    os.path.realpath(self._root / name.parent / os.readlink(path)), os.path.realpath(self._root)
                )
                if not target.startswith(".."):
                    link = os.path.relpath(self._root / target, self._root / name.parent)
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
                oversized_status = status
        except FileNotFoundError:
            return  # Another job may have moved it. Through a link, all tasks would write one file.
        except OSError:
            pass
        self._use_in_place(name, oversized_status)


def format_names(names: Collection[str], *, has_more: bool = False) -> str:
    """With `has_more`, `names` may be only the first ones."""
    first_names, other_count = sorted(names)[:LISTED_NAME_COUNT], len(names) - LISTED_NAME_COUNT
    suffix = " and more" if has_more else f" and {other_count} more"
    return ", ".join(map(repr, first_names)) + suffix * (other_count > 0)


def compute_script_digests(spec: JobSpec) -> dict[str, str]:
    """Return `JobSpec.script_digests`. Other files that the command names may be its results."""
    digests = {}
    for word in {*spec.command, *re.findall(r"[\w.+@/-]+", " ".join(spec.command))}:
        with contextlib.suppress(OSError):
            status = (path := Path(spec.working_directory, word)).stat()
            is_own_file = stat.S_ISREG(status.st_mode) and path.is_relative_to(spec.working_directory)
            if is_own_file and _is_code(path, status) and status.st_size <= MAX_TOTAL_SIZE:
                digests[word] = hashlib.sha256(path.read_bytes()).hexdigest()[:16]
    return digests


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
            format_names(builder.oversized_names),
        )
    if is_dry_run:
        return spec
    if len(data) <= _MAX_INLINE_SIZE:
        variables = {SNAPSHOT_VARIABLE: base64.urlsafe_b64encode(data).decode()}
    else:
        from cryptography.hazmat.primitives.ciphers.aead import AESGCM  # Slow to import, and most jobs need none.

        # Equal snapshots share one output. The key is stored only in the job's environment, which is encrypted.
        key = hashlib.sha256(b"snapshot key" + data).digest()
        data = AESGCM(key).encrypt(_NONCE, data, None)
        # With the hour in its name, a snapshot that is old enough to be collected gets no new job.
        name = f"{int(time.time() // 3600)}-{hashlib.sha256(data).hexdigest()}"
        reference = f"{SNAPSHOT_ROOT}/{client.get_identity().user}/{name}"
        variables = {SNAPSHOT_VARIABLE: reference, SNAPSHOT_KEY_VARIABLE: key.hex()}
        try:
            client.stat(reference)
        except PathNotFoundError:
            # The copy of a refused job would count against the quota.
            trial = msgspec.structs.replace(spec, environment=spec.environment | variables)
            if not spec.name:  # A repetition must be exact. Otherwise the save reports a full quota, with its size.
                trial = msgspec.structs.replace(trial, output_globs=(), optional_output_globs=())
            client.session.call(SubmitJob(trial, client.session.site, is_dry_run=True))
            _save_snapshot(client, reference, data, spec.working_directory)
    return msgspec.structs.replace(spec, environment=spec.environment | variables)


def _decrypt_snapshot(reference: str, data: bytes, key: str) -> bytes:
    from cryptography.exceptions import InvalidTag
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM

    try:
        return AESGCM(bytes.fromhex(key)).decrypt(_NONCE, data, None)
    except InvalidTag:
        raise IntegrityError(f"{reference} was replaced after the job's submission") from None


def load_snapshot(reference: str, key: str | None) -> DirectorySnapshot:
    """The outputs of releases up to 0.3 have no `key`."""
    if reference.startswith("/"):
        from costage.client.client import Client

        with Client().open(reference) as file:
            data = file.read()
        data = _decrypt_snapshot(reference, data, key) if key else data
    else:
        data = base64.urlsafe_b64decode(reference)
    return msgspec.msgpack.decode(zlib.decompress(data), type=DirectorySnapshot)
