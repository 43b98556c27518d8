"""The working directory of a task with `--output`: a copy of the submit directory, as it was at the submission."""

import contextlib
import os
import shutil
import stat
import threading
from collections.abc import Mapping, Sequence
from pathlib import Path

from costage.client.snapshots import CODE_SUFFIXES, Snapshot, SnapshotBuilder, load_snapshot
from costage.model.errors import CostageError
from costage.model.paths import SNAPSHOT_VARIABLE
from costage.worker.errors import ShareError
from costage.worker.job_directory import Launch


def _get_version(status: os.stat_result) -> tuple[int, ...]:
    if stat.S_ISDIR(status.st_mode):
        return status.st_ino, status.st_mode
    return status.st_ino, status.st_mode, status.st_nlink, status.st_size, status.st_mtime_ns, status.st_ctime_ns


class PrivateDirectory:
    def __init__(self, path: Path, snapshot: Snapshot, submit_directory: str) -> None:
        """Create the directory. Files are copied, since a task may rewrite any of them."""
        self.path = path
        self._submit_directory = Path(submit_directory)
        self._entries = {os.fsdecode(entry.name): entry for entry in snapshot.entries}
        self._versions: dict[str, tuple[int, ...]] = {}
        path.mkdir()
        self._root_version = _get_version(path.lstat())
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
        self._versions[name] = _get_version(path.lstat())

    def restore_snapshot(self) -> None:
        """Undo every change that a task has made."""
        if _get_version(self.path.lstat()) != self._root_version:
            raise OSError(f"{self.path} was replaced, or has another mode")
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

    def is_unchanged(self, path: Path) -> bool:
        """Return whether `path` is a file or a link of the snapshot that the task has not written."""
        entry = self._entries.get(name := str(path).removeprefix(f"{self.path}/"))
        is_file = entry is not None and not stat.S_ISDIR(entry.mode)
        return is_file and os.path.lexists(path) and _get_version(path.lstat()) == self._versions[name]

    def check_outputs(self, names: Sequence[str]) -> None:
        for name in names:
            path = self.path / name
            if (entry := self._entries.get(name)) and 0 < len(entry.data) < path.stat().st_size:
                with path.open("rb") as file:
                    if file.read(len(entry.data)) == entry.data:
                        raise ShareError(
                            "output_failed",
                            f"the output {name!r} was appended to the file of that name in the submit directory, "
                            "whose content every task would repeat: remove that file",
                        )

    def _find_copy(self, text: str) -> Path | None:
        if not Path(text).is_relative_to(self._submit_directory):
            return None
        name = str(Path(text).relative_to(self._submit_directory))
        is_copied = name == "." or (name in self._entries and not stat.S_ISLNK(self._entries[name].mode))
        return self.path / name if is_copied else None

    def translate_command(self, command: Sequence[str]) -> list[str]:
        """Point absolute paths of code at its copy, and relative paths that leave the directory at the originals."""
        arguments = []
        for position, argument in enumerate(command):
            if position == 0 or argument.endswith(CODE_SUFFIXES):
                argument = str(self._find_copy(argument) or argument)
            if ".." in Path(argument).parts and os.path.exists(self._submit_directory / argument):
                argument = str(self._submit_directory / argument)
            arguments.append(argument)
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
        self._snapshot: Snapshot | None = None
        self._unused_directories: list[PrivateDirectory] = []
        self._lock = threading.Lock()
        self._restore_lock = threading.Lock()

    def create_directory(self, path: Path) -> PrivateDirectory:
        with self._lock:
            self._snapshot = self._snapshot or self._load_snapshot()
            if self._unused_directories:
                directory = self._unused_directories.pop()
                directory.path = directory.path.rename(path)
                return directory
        return PrivateDirectory(path, self._snapshot, self._launch.working_directory)

    def release_directory(self, directory: PrivateDirectory) -> None:
        """Call this once the task's outputs are saved."""
        if self._launch.supervisor_width:
            # One at a time, because threads that each make many short system calls contend for the GIL.
            with contextlib.suppress(OSError), self._restore_lock:
                directory.restore_snapshot()
                return self._unused_directories.append(directory)
        shutil.rmtree(directory.path, ignore_errors=True)

    def close(self) -> None:
        with self._lock:
            while self._unused_directories:
                shutil.rmtree(self._unused_directories.pop().path, ignore_errors=True)

    def _load_snapshot(self) -> Snapshot:
        launch = self._launch
        if self._reference is None:  # A job of release 0.1.
            return SnapshotBuilder(launch.working_directory, launch.command, launch.output_globs).build_snapshot()
        try:
            return load_snapshot(self._reference)
        except CostageError as error:
            raise ShareError("launch_failed", f"cannot read the copy of the submit directory: {error}") from None
