"""The working directory of a task with `--output`: a copy of the submit directory, as it was at the submission."""

import os
import stat
import threading
from collections.abc import Mapping, Sequence
from pathlib import Path

from costage.client.snapshots import CODE_SUFFIXES, Snapshot, SnapshotBuilder, SnapshotEntry, load_snapshot
from costage.model.errors import CostageError
from costage.model.paths import SNAPSHOT_VARIABLE
from costage.worker.errors import ShareError
from costage.worker.job_directory import Launch


def _get_version(path: Path) -> tuple[int, ...]:
    status = path.lstat()
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


class PrivateDirectory:
    def __init__(self, path: Path, snapshot: Snapshot, submit_directory: str) -> None:
        """Create the directory. Files are copied, since a task may rewrite any of them."""
        self.path = path
        self._submit_directory = Path(submit_directory)
        self._entries: dict[Path, SnapshotEntry] = {path / os.fsdecode(entry.name): entry for entry in snapshot.entries}
        self._versions: dict[Path, tuple[int, ...]] = {}
        path.mkdir()
        for entry_path, entry in self._entries.items():
            if stat.S_ISDIR(entry.mode):
                entry_path.mkdir()
                continue
            if stat.S_ISLNK(entry.mode):
                os.symlink(entry.data, bytes(entry_path))
            else:
                entry_path.write_bytes(entry.data)
                entry_path.chmod(stat.S_IMODE(entry.mode) & 0o777 | stat.S_IRUSR)
                os.utime(entry_path, ns=(entry.modified_at, entry.modified_at))
            self._versions[entry_path] = _get_version(entry_path)

    def is_unchanged(self, path: Path) -> bool:
        """Return whether `path` is a file or a link of the snapshot that the task has not written."""
        return path in self._versions and os.path.lexists(path) and _get_version(path) == self._versions[path]

    def check_outputs(self, names: Sequence[str]) -> None:
        for name in names:
            if (entry := self._entries.get(path := self.path / name)) and 0 < len(entry.data) < path.stat().st_size:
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
        path = self.path / Path(text).relative_to(self._submit_directory)
        is_copied = path == self.path or (path in self._entries and not stat.S_ISLNK(self._entries[path].mode))
        return path if is_copied else None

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
    """Loads the job's snapshot once. Thread-safe."""

    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self._reference = launch.environment.pop(SNAPSHOT_VARIABLE, None)
        self._snapshot: Snapshot | None = None
        self._lock = threading.Lock()

    def create_directory(self, path: Path) -> PrivateDirectory:
        with self._lock:
            self._snapshot = self._snapshot or self._load_snapshot()
        return PrivateDirectory(path, self._snapshot, self._launch.working_directory)

    def _load_snapshot(self) -> Snapshot:
        launch = self._launch
        if self._reference is None:  # A job of release 0.1.
            return SnapshotBuilder(launch.working_directory, launch.command, launch.output_globs).build_snapshot()
        try:
            return load_snapshot(self._reference)
        except CostageError as error:
            raise ShareError("launch_failed", f"cannot read the copy of the submit directory: {error}") from None
