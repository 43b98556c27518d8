"""The workspace of a task with `--output`: its matches are saved with its commit, and its other files are dropped."""

import contextlib
import glob
import itertools
import os
import threading
from collections.abc import Generator, Iterator
from pathlib import Path

from costage.client.snapshots import DirectorySnapshot, SnapshotBuilder, format_names, load_snapshot, may_match
from costage.model.errors import CostageError
from costage.protocol.job_description import JobDescription
from costage.worker.directory.copied_matches import CopiedMatches
from costage.worker.directory.outputs import find_outputs, is_output_name, list_linked_outputs
from costage.worker.directory.private_directory import PrivateDirectory, raise_if_changed
from costage.worker.directory.publication import preload_client, publish_outputs
from costage.worker.directory.run_versions import RunVersions
from costage.worker.directory.workspace import DirectoryPool, PrivateWorkspace, Workspace, Workspaces
from costage.worker.errors import ShareError
from costage.worker.inputs.mount import MOUNT_PREFIX

_MAX_LINKED_FILE_COUNT = 10_000
"""For each linked directory that matches `--output`. Every task examines them, and a link may lead to an archive."""


def _walk_linked_files(path: Path) -> Iterator[Path]:
    yield path
    # A refused listing on a job's mount would fail that job.
    for parent, directory_names, file_names in () if MOUNT_PREFIX in os.path.realpath(path) else os.walk(path):
        directory_names[:] = [name for name in directory_names if not os.path.ismount(Path(parent, name))]
        yield from (Path(parent, name) for name in (*file_names, *directory_names))


def _build_overwrite_error(change: str, name: str) -> ShareError:
    return ShareError(
        "output_overwritten",
        f"the command runs once a file, and {change} {name} of an earlier run: "
        "name each output after its input, or use {files} or --files-per-task 1",
    )


class PublishingWorkspace(PrivateWorkspace):
    def __init__(self, job: JobDescription, directory: PrivateDirectory, pool: DirectoryPool, task_index: int) -> None:
        super().__init__(job, directory)
        self._pool = pool
        self._task_index = task_index
        self._globs = job.all_output_globs
        self._copied_matches = CopiedMatches(directory, self._globs)

    def iterate_runs(self, run_count: int) -> Generator[int, None, None]:
        with self._copied_matches.watch_files():
            yield from self._iterate_checked_runs(run_count) if run_count > 1 else range(run_count)
        self._check_originals()
        self.has_linked_outputs = bool(list_linked_outputs(self.path, self._globs, self._directory.is_unchanged))

    def _check_originals(self) -> None:
        raise_if_changed(self._directory.list_changed_originals(), "submit the job again")

    def _is_excluded(self, path: Path) -> bool:
        names = path.relative_to(self.path).parts
        return self._directory.is_unchanged(path) or not any(may_match(names, pattern) for pattern in self._globs)

    def _iterate_checked_runs(self, run_count: int) -> Iterator[int]:
        """An output has one version, so a run may not replace that of an earlier run."""
        versions = RunVersions(self.path, self._is_excluded, lambda name: is_output_name(name, self._globs))
        with contextlib.closing(versions):
            for run_index in range(run_count):
                yield run_index
                for replacement in versions.record_run(run_index, is_last=run_index == run_count - 1):
                    # Beside a result of the run, equal bytes are a constant file such as a copy of the configuration.
                    if not (replacement.has_equal_bytes and versions.has_new_data):
                        raise _build_overwrite_error("overwrote", replacement.version.name)
            for version in versions.list_removed_versions():
                raise _build_overwrite_error("removed", version.name)

    def _check_linked_directories(self) -> None:
        """Raise if a match was written through a link to the submit directory, from which nothing is saved."""
        directory = self._directory
        for pattern in self._globs:
            for match in map(Path, glob.iglob(pattern, root_dir=self.path, recursive=True)):
                link = next(
                    (name for name in (*match.parents, match) if directory.is_unchanged(self.path / name)), None
                )
                entry = directory.find_unchanged_entry(self.path / link) if link else None
                if not (link and entry and os.path.isabs(entry.data)):
                    continue
                for path in itertools.islice(_walk_linked_files(self.path / match), _MAX_LINKED_FILE_COUNT):
                    if path != self.path / link and path.is_file() and path.stat().st_ctime_ns > directory.started_at:
                        raise ShareError(
                            "output_failed",
                            f"the output {str(path.relative_to(self.path))!r} cannot be saved, because all tasks share "
                            f"the linked directory {str(link)!r}: begin an --output with that name, "
                            "and submit the job again",
                        )

    def commit(self, *, has_files: bool) -> dict[str, str]:
        job, directory = self._job, self._directory
        self._check_linked_directories()
        names = find_outputs(self.path, job.output_globs, directory.is_unchanged, may_be_empty=not has_files)
        names += find_outputs(self.path, job.optional_output_globs, directory.is_unchanged, may_be_empty=True)
        self._copied_matches.check_outputs(names)
        real_paths = {os.path.realpath(self.path / name): name for name in names}
        for path in sorted(self.incomplete_paths & real_paths.keys()):
            raise ShareError(
                "background_process",
                f"the output {real_paths[path]!r} is incomplete, because a process still had it open for writing when "
                "it was killed: wait for background processes, or end them",
            )
        real_root = os.path.realpath(self.path)
        dropped_names = [
            name for name in directory.list_changes().written_names if f"{real_root}/{name}" not in real_paths
        ]
        dropped_names = [name for name in set(dropped_names).difference(names) if not (self.path / name).is_symlink()]
        for name in (name for name in sorted(dropped_names) if name.startswith("../")):
            raise ShareError(
                "output_failed",
                f"{name!r} is outside the task's copy of the submit directory, and cannot be saved: write it inside, "
                "or begin its path with $COSTAGE_SUBMIT_DIRECTORY",
            )
        # A file that also matches through a link of the snapshot is saved once, preferably by its own name.
        own_names_last = sorted(names, key=lambda name: directory.resolve_name(name) == name)
        names = sorted({directory.resolve_name(name): name for name in own_names_last}.values())
        publish_outputs(self.path, names, job.output_directory, self._task_index)
        self._pool.release_directory(directory)
        if not dropped_names:
            return {}
        return {"files_dropped": f"these files match no --output, and were not saved: {format_names(dropped_names)}"}


class PublishingWorkspaces(Workspaces):
    def __init__(self, job: JobDescription, scratch_directory: Path, reference: str | None, key: str | None) -> None:
        """`reference` and `key` are the arguments of `load_snapshot`."""
        super().__init__(job)
        self._scratch_directory = scratch_directory
        self._reference, self._key = reference, key
        self._snapshot: DirectorySnapshot | None = None
        self._pool = DirectoryPool(job)
        self._lock = threading.Lock()

    def create_workspace(self, task_index: int) -> Workspace:
        with self._lock:
            if not self._snapshot:
                self._snapshot = self._load_snapshot()
                preload_client()
        directory = self._pool.acquire_directory(self._scratch_directory / f"{task_index}.work", self._snapshot)
        return PublishingWorkspace(self._job, directory, self._pool, task_index)

    def _load_snapshot(self) -> DirectorySnapshot:
        job = self._job
        if self._reference is None:  # A job of release 0.1.
            return SnapshotBuilder(job.submit_directory, job.command, job.all_output_globs).build_snapshot()
        try:
            return load_snapshot(self._reference, self._key)
        except CostageError as error:
            raise ShareError("launch_failed", f"cannot read the copy of the submit directory: {error}") from None

    def close(self, *, has_job_ended: bool) -> None:
        self._pool.close()
