"""The working directory of a task with `--output`: a copy of the submit directory, as it was at the submission."""

import contextlib
import glob
import heapq
import itertools
import mmap
import os
import re
import shutil
import stat
import threading
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from costage.client.snapshots import CODE_SUFFIXES, DirectorySnapshot, SnapshotBuilder, SnapshotEntry, load_snapshot
from costage.model.errors import CostageError
from costage.model.paths import SNAPSHOT_VARIABLE
from costage.worker.directory_trees import remove_tree
from costage.worker.errors import ShareError
from costage.worker.inotify import IN_ACCESS, IN_CLOSE_NOWRITE, IN_MODIFY, IN_ONESHOT, Inotify
from costage.worker.job_directory import Launch
from costage.worker.linked_files import LinkedFiles
from costage.worker.mount import MOUNT_PREFIX
from costage.worker.named_files import NamedFiles, hash_originals, names_submit_directory
from costage.worker.neighbors import Neighbors
from costage.worker.outputs import is_output_name

_OPTION_PREFIX = re.compile(r"[\w-]+=")
_ABSOLUTE_PATH = re.compile(r"""(?<![^\s"'=;&|(])/[\w@./-]+(?![^\s"';&|()+<>])""")
_READ_MASK = IN_ACCESS | IN_CLOSE_NOWRITE
"""A read through a mapping raises only the second event."""
_FIRST_USE_MASK = _READ_MASK | IN_MODIFY | IN_ONESHOT
_MAX_RENAME_PROBE_COUNT = 64
"""Each needs a descriptor. A trial's results are the newest data files."""
_MAX_LINKED_FILE_COUNT = 10_000
"""For each linked directory that matches `--output`. Every task examines them, and a link may lead to an archive."""


def _walk_linked_files(path: Path) -> Iterator[Path]:
    yield path
    # A refused listing on a job's mount would fail that job.
    for parent, directory_names, file_names in () if MOUNT_PREFIX in os.path.realpath(path) else os.walk(path):
        directory_names[:] = [
            name for name in directory_names if name != "__pycache__" and not os.path.ismount(Path(parent, name))
        ]
        yield from (Path(parent, name) for name in (*file_names, *directory_names))


def _get_version(status: os.stat_result) -> tuple[int, ...]:
    if stat.S_ISDIR(status.st_mode):
        return status.st_ino, status.st_mode
    return status.st_ino, status.st_mode, status.st_nlink, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _get_content_version(status: os.stat_result) -> tuple[int, ...]:
    """A rename or a hard link keeps it."""
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns


def _is_code(path: Path) -> bool:
    return path.name.endswith(CODE_SUFFIXES) or bool(path.stat().st_mode & stat.S_IXUSR)


class _TruncationProbe:
    """Tells a rewrite from an append. A truncation discards even the privately modified pages of a mapping."""

    def __init__(self, path: Path) -> None:
        self._path, self._status = path, path.stat()
        self.identity = self._status.st_dev, self._status.st_ino
        with path.open("rb") as file:
            self._mapping = mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_COPY)
        self._mapping[0] = self._private_byte = self._mapping[0] ^ 1

    def is_rewritten(self) -> bool:
        if not (self._path.exists() and os.path.samestat(self._status, self._path.stat())):
            return True
        return self.is_truncated()

    def is_truncated(self) -> bool:
        # An access beyond the end of the file would raise SIGBUS.
        return not self._mapping.size() or self._mapping[0] != self._private_byte

    def close(self) -> None:
        self._mapping.close()


class PrivateDirectory:
    def __init__(
        self, root: Path, snapshot: DirectorySnapshot, submit_directory: str, command: Sequence[str] = ()
    ) -> None:
        """Create the copy at or below `root`. Files are copied, since a task may rewrite any of them."""
        self.root = root
        self.neighbors = Neighbors(submit_directory, snapshot, command)
        self.path = path = root / self.neighbors.copy_name
        self._submit_directory = Path(submit_directory)
        self._entries = {os.fsdecode(entry.name): entry for entry in snapshot.entries}
        self._versions: dict[str, tuple[int, ...]] = {}
        self._original_names: dict[tuple[int, ...], str] = {}
        """By content version."""
        self._read_names: set[str] = set()
        self._rewritten_names: set[str] = set()
        self._untruncated_names: dict[tuple[int, int], str] = {}
        """By device and inode, the original name of each probed file that the task has not truncated."""
        self._unwritten_names: set[str] = set()
        """The copied matches of which the finished task has changed at most the mode, times or links."""
        self._directory_links: dict[str, str] = {}
        """By name, the target of each link to a directory of the copy that does not contain the link."""
        for name, entry in self._entries.items():
            if stat.S_ISLNK(entry.mode) and not os.path.isabs(entry.data):
                target = os.path.normpath(Path(name).parent / os.fsdecode(entry.data))
                is_directory = target in self._entries and stat.S_ISDIR(self._entries[target].mode)
                if is_directory and not Path(name).is_relative_to(target):
                    self._directory_links[name] = target
        path.mkdir(parents=True)
        self.neighbors.create_links(root)
        self._root_version = _get_version(path.lstat())
        self._started_at = path.lstat().st_ctime_ns
        for name in self._entries:
            self._create_entry(name)

    def _create_entry(self, name: str) -> None:
        entry, path = self._entries[name], self.path / name
        if stat.S_ISDIR(entry.mode):
            path.mkdir()
        elif stat.S_ISLNK(entry.mode):
            os.symlink(entry.data, bytes(path))
        else:
            path.write_bytes(entry.data)
            path.chmod(stat.S_IMODE(entry.mode) & 0o777 | stat.S_IRUSR)
            os.utime(path, ns=(entry.modified_at, entry.modified_at))
        self._versions[name] = _get_version(status := path.lstat())
        self._original_names[_get_content_version(status)] = name

    def move_directory(self, root: Path) -> None:
        """Assign the directory to the next task."""
        self.root = self.root.rename(root)
        self.path = root / self.neighbors.copy_name
        self._started_at = root.lstat().st_ctime_ns

    def restore_snapshot(self) -> None:
        """Undo every change that a task has made."""
        if _get_version(self.path.lstat()) != self._root_version:
            raise OSError(f"{self.path} was replaced, or has another mode")
        self.neighbors.create_links(self.root)
        unchanged_names, prefixes = set(), [""]
        for prefix in prefixes:
            for child in list(os.scandir(self.path / prefix)):
                name, status = prefix + child.name, child.stat(follow_symlinks=False)
                if _get_version(status) != self._versions.get(name):
                    (shutil.rmtree if stat.S_ISDIR(status.st_mode) else os.unlink)(child.path)
                    continue
                unchanged_names.add(name)
                if stat.S_ISDIR(status.st_mode):
                    prefixes.append(f"{name}/")
        for name in self._entries:
            if name not in unchanged_names:
                self._create_entry(name)

    def _resolve_name(self, name: str) -> str:
        """Return `name` without the snapshot's links to other directories of the copy."""
        for link, target in self._directory_links.items():
            if f"{name}/".startswith(f"{link}/") and self._has_version(link):
                return self._resolve_name(target + name.removeprefix(link))
        return name

    def _has_version(self, name: str) -> bool:
        path = self.path / name
        return os.path.lexists(path) and _get_version(path.lstat()) == self._versions[name]

    def _find_unchanged_entry(self, path: Path) -> SnapshotEntry | None:
        name = self._resolve_name(str(path).removeprefix(f"{self.path}/"))
        if name in self._entries and (name in self._unwritten_names or self._has_version(name)):
            return self._entries[name]
        with contextlib.suppress(OSError):
            original_name = self._original_names.get(_get_content_version(path.lstat()), name)
            if original_name != name:
                return self._entries[original_name]
        return None

    def is_unchanged(self, path: Path) -> bool:
        """Return whether `path` is any name of a file or a link of the snapshot that the task has not written."""
        entry = self._find_unchanged_entry(path)
        return entry is not None and not stat.S_ISDIR(entry.mode)

    def remove_aliases(self, names: Sequence[str]) -> list[str]:
        """Keep one name of each file that also matches through a link of the snapshot, preferably its own."""
        own_names_last = sorted(names, key=lambda name: self._resolve_name(name) == name)
        return sorted({self._resolve_name(name): name for name in own_names_last}.values())

    @contextlib.contextmanager
    def record_reads(self, output_globs: Sequence[str]) -> Iterator[None]:
        """Record which copied matches the block reads before it writes them. One without a watch counts as read."""
        names = [name for name, entry in self._entries.items() if stat.S_ISREG(entry.mode) and entry.data]
        self._read_names = {name for name in names if is_output_name(name, output_globs)}
        self._unwritten_names = set()
        with contextlib.ExitStack() as stack:
            inotify, probes = None, {}
            with contextlib.suppress(OSError):
                for name in sorted(self._read_names):
                    inotify = inotify or stack.enter_context(contextlib.closing(Inotify(_FIRST_USE_MASK)))
                    probes[name] = stack.enter_context(contextlib.closing(_TruncationProbe(self.path / name)))
                    inotify.add_watch(self.path / name)
                    self._read_names.remove(name)
            other_names = [name for name in names if name not in probes and not name.endswith(CODE_SUFFIXES)]
            other_probes = {}
            for name in heapq.nlargest(
                _MAX_RENAME_PROBE_COUNT, other_names, lambda name: self._entries[name].modified_at
            ):
                with contextlib.suppress(OSError):
                    other_probes[name] = stack.enter_context(contextlib.closing(_TruncationProbe(self.path / name)))
            yield
            self._untruncated_names = {
                probe.identity: name for name, probe in (probes | other_probes).items() if not probe.is_truncated()
            }
            self._rewritten_names = {name for name, probe in probes.items() if probe.is_rewritten()}
            events = inotify.read_events() if inotify else []
        first_uses = {str(path.relative_to(self.path)): mask for path, mask in events if mask & _FIRST_USE_MASK}
        for name in probes:
            path, mask = self.path / name, first_uses.get(name, 0)
            # An update through a mapping raises no event.
            is_overwritten = name in self._rewritten_names or mask & IN_MODIFY
            if mask & _READ_MASK or not is_overwritten:
                self._read_names.add(name)
            if not is_overwritten and (self._has_version(name) or path.read_bytes() == self._entries[name].data):
                self._unwritten_names.add(name)

    def check_outputs(self, names: Sequence[str]) -> None:
        for name in map(self._resolve_name, names):
            status = (self.path / name).lstat()
            original_name = self._untruncated_names.get((status.st_dev, status.st_ino), name)
            if not ((entry := self._entries.get(original_name)) and entry.data):
                continue
            with (self.path / name).open("rb") as file:
                data = file.read(len(entry.data) + 1)
            is_append = data[:-1] == entry.data and name not in self._rewritten_names
            if is_append or (original_name != name and data == entry.data) or name in self._read_names:
                raise ShareError(
                    "output_failed",
                    f"the output {name!r} appends to or updates {original_name!r} of the submit directory, "
                    "whose content every task would repeat: remove that file, or exclude it from --output",
                )

    def check_linked_directories(self, output_globs: Sequence[str]) -> None:
        """Raise if a match was written through a link to the submit directory, from which nothing is saved."""
        for pattern in output_globs:
            for match in map(Path, glob.iglob(pattern, root_dir=self.path, recursive=True)):
                link = next((name for name in (*match.parents, match) if self.is_unchanged(self.path / name)), None)
                if not (link and (entry := self._find_unchanged_entry(self.path / link)) and os.path.isabs(entry.data)):
                    continue
                for path in itertools.islice(_walk_linked_files(self.path / match), _MAX_LINKED_FILE_COUNT):
                    if path != self.path / link and path.is_file() and path.stat().st_ctime_ns > self._started_at:
                        raise ShareError(
                            "output_failed",
                            f"the output {str(path.relative_to(self.path))!r} cannot be saved, because all tasks share "
                            f"the linked directory {str(link)!r}: begin an --output with that name, "
                            "and submit the job again",
                        )

    def _find_copy(self, text: str) -> Path | None:
        if not (path := Path(text)).is_absolute():
            return None
        root = self._submit_directory
        if ".." in path.parts or not path.is_relative_to(root):
            # A shell's $PWD keeps the symbolic links that `getcwd` resolves.
            path, root = Path(os.path.realpath(path)), Path(os.path.realpath(root))
        if not path.is_relative_to(root):
            return None
        name = str(path.relative_to(root))
        is_copied = name == "." or (name in self._entries and not stat.S_ISLNK(self._entries[name].mode))
        return self.path / name if is_copied else None

    def _translate_path(self, text: str, named_files: NamedFiles | None) -> str:
        if not ((copy := self._find_copy(text)) and copy.is_file()):
            return text
        if text.endswith(CODE_SUFFIXES) or _is_code(copy):
            return str(copy)
        # An empty file is a log, a lock or a flag.
        data = self._entries[str(copy.relative_to(self.path))].data
        if named_files and data:
            named_files.add_file(text)
        return text

    def translate_command(self, command: Sequence[str], named_files: NamedFiles | None = None) -> list[str]:
        """Point absolute paths of code at its copy, and paths that leave the directory at the originals."""
        arguments = []
        for argument in command:
            option = match[0] if (match := _OPTION_PREFIX.match(argument)) else ""
            value = argument.removeprefix(option)
            # Text such as a script can contain `/../` too, but does not begin with an existing directory.
            directory = self._submit_directory / value.rpartition("../")[0]
            if Path(os.path.normpath(value)).parts[:1] == ("..",) and os.path.isdir(directory):
                value = str(self._submit_directory / value)
            translated = self._translate_path(value, named_files)
            # Inside other text, only a path that needs no quoting is safe.
            if translated == value and _ABSOLUTE_PATH.fullmatch(str(self.path)):
                translated = _ABSOLUTE_PATH.sub(lambda path: self._translate_path(path[0], named_files), value)
            arguments.append(option + translated)
        return arguments

    def translate_search_paths(self, environment: Mapping[str, str]) -> dict[str, str]:
        return {
            name: os.pathsep.join(str(self._find_copy(item) or item) for item in value.split(os.pathsep))
            for name, value in environment.items()
            if name in ("PATH", "PYTHONPATH", "LD_LIBRARY_PATH", "ROOT_INCLUDE_PATH")
        }


class PrivateDirectories:
    """Loads the job's snapshot once, and reuses the directories of finished tasks. Thread-safe."""

    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self._reference = launch.environment.pop(SNAPSHOT_VARIABLE, None)
        self._snapshot: DirectorySnapshot | None = None
        self._linked_files: LinkedFiles | None = None
        self._digests: dict[bytes, bytes] | None = None
        self._has_hashed = False
        self._unused_directories: list[PrivateDirectory] = []
        self._lock = threading.Lock()
        self._restore_lock = threading.Lock()

    def create_directory(self, path: Path) -> PrivateDirectory:
        with self._lock:
            self._snapshot = self._snapshot or self._load_snapshot()
            self._linked_files = self._linked_files or LinkedFiles(self._snapshot)
            if self._unused_directories:
                directory = self._unused_directories.pop()
                directory.move_directory(path)
                return directory
        return PrivateDirectory(path, self._snapshot, self._launch.working_directory, self._launch.command)

    def hash_named_originals(self, command: Sequence[str], named_files: NamedFiles) -> dict[bytes, bytes] | None:
        """Return `NamedFiles.digests` for the translated `command`. Call this after `create_directory`."""
        with self._lock:
            if not self._has_hashed and self._snapshot:
                texts = [*map(os.fsencode, command), *(entry.data for entry in self._snapshot.entries)]
                if named_files.files or names_submit_directory(self._launch, self._snapshot, command):
                    self._digests = hash_originals(self._launch, self._snapshot)
                elif self._launch.task_count > 1 and any(b"COSTAGE_SUBMIT_DIRECTORY" in text for text in texts):
                    self._digests = {}  # Such tasks read the originals on purpose, but may share a PID file.
                self._has_hashed = True
            return self._digests

    def check_linked_files(self) -> contextlib.AbstractContextManager[None]:
        """Enter this around a task's commands, after `create_directory`."""
        if self._linked_files and self._launch.task_count > 1:
            return self._linked_files.check_task()
        return contextlib.nullcontext()

    def release_directory(self, directory: PrivateDirectory) -> None:
        """Call this once the task's outputs are saved."""
        if self._launch.supervisor_width:
            # One at a time, because threads that each make many short system calls contend for the GIL.
            with contextlib.suppress(OSError, RecursionError), self._restore_lock:
                directory.restore_snapshot()
                return self._unused_directories.append(directory)
        remove_tree(directory.root)

    def close(self) -> None:
        with self._lock:
            while self._unused_directories:
                remove_tree(self._unused_directories.pop().root)

    def _load_snapshot(self) -> DirectorySnapshot:
        launch = self._launch
        if self._reference is None:  # A job of release 0.1.
            return SnapshotBuilder(launch.working_directory, launch.command, launch.output_globs).build_snapshot()
        try:
            return load_snapshot(self._reference)
        except CostageError as error:
            raise ShareError("launch_failed", f"cannot read the copy of the submit directory: {error}") from None
