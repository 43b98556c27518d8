"""Where one task runs, and what becomes of its files. These base classes implement `--shared-directory`."""

import os
import threading
from collections.abc import Generator, Mapping, Sequence
from pathlib import Path

from costage.client.snapshots import DirectorySnapshot
from costage.protocol.job_description import JobDescription
from costage.worker.directory.arguments import PathTranslator
from costage.worker.directory.private_directory import PrivateDirectory
from costage.worker.directory_trees import remove_tree


class Workspace:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.incomplete_paths: set[str] = set()
        """The real paths of the files that killed processes had open for writing."""
        self.has_linked_outputs = False

    def list_incomplete(self) -> list[str]:
        """Return `incomplete_paths`, relative to the working directory if they are inside it."""
        return [path.removeprefix(f"{os.path.realpath(self.path)}/") for path in self.incomplete_paths]

    def get_variables(self, environment: Mapping[str, str]) -> dict[str, str]:
        """Return the changes to `environment`."""
        return {}

    def translate_command(self, command: Sequence[str]) -> Sequence[str]:
        return command

    def iterate_runs(self, run_count: int) -> Generator[int, None, None]:
        """Yield each run's index. The caller resumes the iterator once that run has succeeded."""
        yield from range(run_count)

    def commit(self, *, has_files: bool) -> dict[str, str]:
        """Return the task's notices, by reason code."""
        return {}

    def abort(self, reason_code: str) -> Path | None:
        """Return the directory that holds the failed run's files."""
        return None


class PrivateWorkspace(Workspace):
    def __init__(self, job: JobDescription, directory: PrivateDirectory) -> None:
        super().__init__(directory.path)
        self._job = job
        self._directory = directory
        self._translator = PathTranslator(directory, job.all_output_globs)

    def get_variables(self, environment: Mapping[str, str]) -> dict[str, str]:
        variables = self._translator.translate_search_paths(environment)
        # Setting PYTHONPYCACHEPREFIX instead would hide the bytecode of installed packages (journal/task-contract.md).
        return variables if environment.get("PYTHONPYCACHEPREFIX") else variables | {"PYTHONDONTWRITEBYTECODE": "1"}

    def translate_command(self, command: Sequence[str]) -> Sequence[str]:
        return self._translator.translate_command(command)


class Workspaces:
    """Thread-safe."""

    def __init__(self, job: JobDescription) -> None:
        self._job = job

    def create_workspace(self, task_index: int) -> Workspace:
        return Workspace(Path(self._job.submit_directory))

    def close(self, *, has_job_ended: bool) -> None:
        pass


class DirectoryPool:
    """Reuses the copies of ended tasks, because undoing a task's changes is cheaper than a new copy. Thread-safe."""

    def __init__(self, job: JobDescription) -> None:
        self._job = job
        self._unused_directories: list[PrivateDirectory] = []
        # Threads that each make many short system calls would contend for the GIL.
        self._lock = threading.Lock()

    def acquire_directory(self, root: Path, snapshot: DirectorySnapshot) -> PrivateDirectory:
        try:
            directory = self._unused_directories.pop()
        except IndexError:
            return PrivateDirectory(root, snapshot, self._job.submit_directory, self._job.command)
        directory.move_directory(root)
        return directory

    def release_directory(self, directory: PrivateDirectory) -> None:
        try:
            with self._lock:
                directory.restore_snapshot()
        except OSError:
            remove_tree(directory.root)
        else:
            self._unused_directories.append(directory)

    def close(self) -> None:
        while self._unused_directories:
            remove_tree(self._unused_directories.pop().root)
