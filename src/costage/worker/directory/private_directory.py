"""A task's copy of the submit directory, and its differences from the snapshot.

A name is a path relative to the copy. Those that begin with `../` are in the mirrors of the original's ancestors.
"""

import contextlib
import os
import stat
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from costage.client.snapshots import DirectorySnapshot, SnapshotEntry
from costage.model.linux import is_on_tmpfs
from costage.model.paths import STATE_PREFIX
from costage.worker.directory.neighbors import MAX_DEPTH, list_neighbor_links
from costage.worker.directory_trees import remove_tree
from costage.worker.errors import ShareError

_TIMESTAMP_RESOLUTION = 2 * 10**9
"""In nanoseconds, of the coarsest file system. Lustre has 1 s."""


@dataclass
class Changes:
    written_names: list[str] = field(default_factory=list)
    """Files and links. Sockets and named pipes are no results."""
    removed_names: list[str] = field(default_factory=list)
    """Files and links of the snapshot. A link that was replaced is also in `written_names`."""
    created_directories: list[str] = field(default_factory=list)
    removed_directories: list[str] = field(default_factory=list)
    modes: dict[str, int] = field(default_factory=dict)
    """Of the created directories, and of the files of which only the mode has changed."""


def _get_version(status: os.stat_result) -> tuple[int, ...]:
    if stat.S_ISDIR(status.st_mode):
        return status.st_ino, status.st_mode
    return status.st_ino, status.st_mode, status.st_nlink, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _get_content_version(status: os.stat_result) -> tuple[int, ...]:
    """A rename or a hard link keeps it."""
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns


def _get_copied_mode(entry: SnapshotEntry) -> int:
    return entry.mode & 0o777 | stat.S_IRUSR


def _clear_access_time(link_path: str | Path) -> None:
    os.utime(link_path, ns=(0, os.lstat(link_path).st_mtime_ns), follow_symlinks=False)


def _records_link_accesses(directory: Path) -> bool:
    """Return whether following a link sets its access time there. With `noatime` and on NFS it does not."""
    (link_path := directory / f"{STATE_PREFIX}probe").symlink_to(".")
    try:
        _clear_access_time(link_path)
        link_path.stat()
        return bool(link_path.lstat().st_atime_ns)
    finally:
        link_path.unlink()


class PrivateDirectory:
    def __init__(
        self, root: Path, snapshot: DirectorySnapshot, submit_directory: str, command: Sequence[str] = ()
    ) -> None:
        """Create the copy below `root`. Files are copied, since a task may rewrite any of them."""
        original = Path(os.path.realpath(submit_directory))
        self.submit_directory = Path(submit_directory)
        self.root = root
        self._components = original.parts[1:][-MAX_DEPTH:]
        self.path = root.joinpath(*self._components)
        self._mirror_children = {"../" * depth: name for depth, name in enumerate(reversed(self._components), 1)}
        """By the prefix of each mirror, the subdirectory that leads to the copy."""
        entries = *snapshot.entries, *list_neighbor_links(original, snapshot, command)
        self.entries = {os.fsdecode(entry.name): entry for entry in entries}
        self.unwritten_names: set[str] = set()
        """Files that count as unchanged although their times have changed."""
        self._versions: dict[str, tuple[int, ...]] = {}
        self._original_names: dict[tuple[int, ...], str] = {}
        """By content version."""
        self._directory_links: dict[str, str] = {}
        """By name, the target of each link to a directory of the copy that does not contain the link."""
        for name, entry in self.entries.items():
            if stat.S_ISLNK(entry.mode) and not os.path.isabs(entry.data):
                target = os.path.normpath(Path(name).parent / os.fsdecode(entry.data))
                is_directory = target in self.entries and stat.S_ISDIR(self.entries[target].mode)
                if is_directory and not Path(name).is_relative_to(target):
                    self._directory_links[name] = target
        self.path.mkdir(parents=True)
        self._is_on_tmpfs = is_on_tmpfs(self.path)
        self._root_version = _get_version(status := self.path.lstat())
        self.started_at = status.st_ctime_ns
        self._create_entries(self.entries)

    def _create_entries(self, names: Iterable[str]) -> None:
        for name in names:
            self._create_entry(name)
        # A mirror has only links, so it needs no scan while it keeps this time.
        for prefix in self._mirror_children:
            os.utime(self.path / prefix, ns=(0, 0))

    def _create_entry(self, name: str) -> None:
        entry, path = self.entries[name], f"{self.path}/{name}"
        if stat.S_ISDIR(entry.mode):
            os.mkdir(path)
        elif stat.S_ISLNK(entry.mode):
            os.symlink(entry.data, path)
            if entry.linked_size is not None:
                _clear_access_time(path)
        else:
            with open(path, "xb") as file:
                os.fchmod(file.fileno(), _get_copied_mode(entry))
                file.write(entry.data)
            os.utime(path, ns=(entry.modified_at, entry.modified_at))
        self._versions[name] = _get_version(status := os.lstat(path))
        self._original_names[_get_content_version(status)] = name

    def move_directory(self, root: Path) -> None:
        """Assign the directory to the next task."""
        self.root = self.root.rename(root)
        self.path = root.joinpath(*self._components)
        self.started_at = root.lstat().st_ctime_ns

    def _list_changed_mirrors(self) -> list[str]:
        return [prefix for prefix in self._mirror_children if os.stat(f"{self.path}/{prefix}").st_mtime_ns]

    def _list_missing_names(self, found_names: set[str], mirrors: list[str]) -> list[str]:
        names = (name for name in self.entries if name not in found_names)
        return [name for name in names if not name.startswith("../") or name[: name.rindex("/") + 1] in mirrors]

    def _matches_version(self, name: str, status: os.stat_result) -> bool:
        if _get_version(status) != self._versions.get(name):
            return False
        # A write may change no time: within the timestamp resolution of the last one, or through a mapping on tmpfs.
        may_hide_write = self._is_on_tmpfs or status.st_ctime_ns - status.st_mtime_ns < _TIMESTAMP_RESOLUTION
        if stat.S_ISREG(status.st_mode) and may_hide_write:
            return (self.path / name).read_bytes() == self.entries[name].data
        return True

    def _walk_entries(self, mirrors: list[str]) -> Iterator[tuple[str, os.stat_result]]:
        """Yield each directory before its entries. The caller may remove it. No link is followed."""
        prefixes = ["", *mirrors]
        for prefix in prefixes:
            for child in list(os.scandir(f"{self.path}/{prefix}")):
                if child.name == self._mirror_children.get(prefix):
                    continue
                yield (name := prefix + child.name), (status := child.stat(follow_symlinks=False))
                if stat.S_ISDIR(status.st_mode) and os.path.lexists(child.path):
                    if ~status.st_mode & stat.S_IRWXU:
                        os.chmod(child.path, status.st_mode | stat.S_IRWXU)
                    prefixes.append(f"{name}/")

    def restore_snapshot(self) -> None:
        """Undo every change that a task has made."""
        if _get_version(self.path.lstat()) != self._root_version:
            raise OSError(f"{self.path} was replaced, or has another mode")
        unchanged_names, self.unwritten_names, mirrors = set(), set(), self._list_changed_mirrors()
        for name, status in self._walk_entries(mirrors):
            if self._matches_version(name, status) and not (
                self.entries[name].linked_size is not None and status.st_atime_ns
            ):
                unchanged_names.add(name)
            elif stat.S_ISDIR(status.st_mode):
                remove_tree(self.path / name)
            else:
                os.unlink(self.path / name)
        self._create_entries(self._list_missing_names(unchanged_names, mirrors))

    def list_changes(self) -> Changes:
        changes, kept_names, mirrors = Changes(), set(), self._list_changed_mirrors()
        for name, status in self._walk_entries(mirrors):
            entry = self.entries.get(name)
            has_same_type = entry is not None and stat.S_IFMT(entry.mode) == stat.S_IFMT(status.st_mode)
            if has_same_type and (stat.S_ISDIR(status.st_mode) or self._matches_version(name, status)):
                kept_names.add(name)
            elif stat.S_ISDIR(status.st_mode):
                changes.created_directories.append(name)
                changes.modes[name] = stat.S_IMODE(status.st_mode) | stat.S_IRWXU
            elif stat.S_ISLNK(status.st_mode):
                if entry and has_same_type and os.fsencode(os.readlink(self.path / name)) == entry.data:
                    kept_names.add(name)
                else:
                    changes.written_names.append(name)
            elif stat.S_ISREG(status.st_mode):
                if has_same_type:
                    kept_names.add(name)
                if not (entry and has_same_type and self._has_copied_content(name, status)):
                    changes.written_names.append(name)
                elif stat.S_IMODE(status.st_mode) != _get_copied_mode(entry):
                    changes.modes[name] = stat.S_IMODE(status.st_mode)
        for name in self._list_missing_names(kept_names, mirrors):
            is_directory = stat.S_ISDIR(self.entries[name].mode)
            (changes.removed_directories if is_directory else changes.removed_names).append(name)
        return changes

    def _has_copied_content(self, name: str, status: os.stat_result) -> bool:
        is_untouched = name in self.unwritten_names or self._original_names.get(_get_content_version(status)) == name
        return is_untouched and (self.path / name).read_bytes() == self.entries[name].data

    def resolve_name(self, name: str) -> str:
        """Return `name` without the snapshot's links to other directories of the copy."""
        for link, target in self._directory_links.items():
            if f"{name}/".startswith(f"{link}/") and self.has_version(link):
                return self.resolve_name(target + name.removeprefix(link))
        return name

    def has_version(self, name: str) -> bool:
        """Return whether not even the metadata of the entry `name` has changed."""
        path = self.path / name
        return os.path.lexists(path) and _get_version(path.lstat()) == self._versions[name]

    def find_unchanged_entry(self, path: Path) -> SnapshotEntry | None:
        name = self.resolve_name(str(path).removeprefix(f"{self.path}/"))
        if name in self.entries and (name in self.unwritten_names or self.has_version(name)):
            return self.entries[name]
        with contextlib.suppress(OSError):
            original_name = self._original_names.get(_get_content_version(path.lstat()), name)
            if original_name != name:
                return self.entries[original_name]
        return None

    def is_unchanged(self, path: Path) -> bool:
        """Return whether `path` is any name of a file or a link of the snapshot that the task has not written."""
        entry = self.find_unchanged_entry(path)
        return entry is not None and not stat.S_ISDIR(entry.mode)

    def list_changed_originals(self) -> list[str]:
        """Return the linked files that differ from the snapshot's record, unless the task cannot have used their links.

        A missing one does not count, because a program that opens it gets an error.
        """
        names = []
        for name, entry in self.entries.items():
            if entry.linked_size is not None:
                with contextlib.suppress(OSError):
                    status = os.stat(entry.data)
                    if (status.st_size, status.st_mtime_ns) != (entry.linked_size, entry.modified_at):
                        names.append(name)
        if not (names and _records_link_accesses(self.path)):
            return names
        return [name for name in names if not self.has_version(name) or (self.path / name).lstat().st_atime_ns]


def raise_if_changed(names: Collection[str], remedy: str) -> None:
    if names:
        raise ShareError(
            "input_changed",
            f"{min(names)!r} has changed since the submit directory was copied, and the copy only links to it: "
            f"if tasks write that file, remove it first; then {remedy}",
        )
