"""The workspace of a task without `--output`: its changes return to the submit directory.

The copies are in the job's state directory, on the same file system, so a return only renames. That directory has:

- `ledger`, which stays if the job has returned anything, because the broker may still run a task again;
- `snapshot-*`, the submit directory at the launch of the first attempt or of a retry, until all tasks or the job end;
- `links`, through which the copies of that snapshot reach large files;
- `INDEX.ATTEMPT`, a link to a running task's copy, or the files of a run that does not count.
"""

import contextlib
import hashlib
import heapq
import os
import shutil
import stat
from collections.abc import Generator, Iterator
from pathlib import Path

import msgspec

from costage.client.snapshots import LISTED_NAME_COUNT, DirectorySnapshot, SnapshotBuilder, format_names
from costage.model.durable import write_file
from costage.model.errors import UsageError
from costage.model.jobs import STARVATION_CODE
from costage.protocol.job_description import JobDescription
from costage.worker.directory.ledger import End, Ledger, LedgerState, Move, Start, sync_paths
from costage.worker.directory.private_directory import Changes, PrivateDirectory, raise_if_changed
from costage.worker.directory.returns import Returns, TaskChanges, Version, join_name
from costage.worker.directory.run_versions import RunVersion, RunVersions
from costage.worker.directory.workspace import DirectoryPool, PrivateWorkspace, Workspace, Workspaces
from costage.worker.directory_trees import remove_tree
from costage.worker.errors import LOSS_CODES, ShareError

_REQUEUE_CODES = (*LOSS_CODES, STARVATION_CODE, "revoked")


def _encode_names(names: list[str]) -> list[bytes]:
    return list(map(os.fsencode, names))


class ReturningWorkspace(PrivateWorkspace):
    def __init__(
        self,
        job: JobDescription,
        directory: PrivateDirectory,
        pool: DirectoryPool,
        ledger: Ledger,
        start: Start,
        run_path: Path,
    ) -> None:
        super().__init__(job, directory)
        self._pool = pool
        self._ledger = ledger
        self._start = start
        self._run_path = run_path
        self._backup_directory = directory.root.with_name(f".versions-{start.run_id}")
        self._replaced_versions: list[RunVersion] = []
        run_path.symlink_to(directory.path.relative_to(run_path.parent))

    def iterate_runs(self, run_count: int) -> Generator[int, None, None]:
        yield from self._iterate_versioned_runs(run_count) if run_count > 1 else range(run_count)
        raise_if_changed(self._directory.list_changed_originals(), "retry the job")

    def _is_excluded(self, path: Path) -> bool:
        return path.is_symlink() or self._directory.is_unchanged(path)

    def _iterate_versioned_runs(self, run_count: int) -> Iterator[int]:
        versions = RunVersions(self._directory.root, self._is_excluded, backup_directory=self._backup_directory)
        with contextlib.closing(versions):
            for run_index in range(run_count):
                yield run_index
                replacements = versions.record_run(run_index, is_last=run_index == run_count - 1)
                self._replaced_versions += [replacement.version for replacement in replacements]
            self._replaced_versions += versions.list_removed_versions()

    def _list_versions(self, changes: Changes) -> list[Version]:
        root, real_path = self._job.submit_directory, os.path.realpath(self.path)

        def build_version(name: str, source: str, run_index: int | None = None) -> Version:
            suffix = ".incomplete" * (os.path.normpath(f"{real_path}/{name}") in self.incomplete_paths)
            return Version(os.fsencode(name + suffix), os.fsencode(os.path.normpath(source)), run_index)

        prefix = os.path.relpath(self.path, root)
        return [build_version(name, f"{prefix}/{name}") for name in changes.written_names] + [
            build_version(
                os.path.relpath(self._directory.root / version.name, self.path),
                os.path.relpath(str(version.backup_path), root),
                version.run_index,
            )
            for version in self._replaced_versions
        ]

    def _repair_links(self, changes: Changes) -> None:
        """Make the links that the task has created or renamed valid in the submit directory."""
        entries, roots = self._directory.entries, (str(self.path), os.path.realpath(self.path))
        removed_links = {
            os.fsdecode(entries[name].data): name for name in changes.removed_names if stat.S_ISLNK(entries[name].mode)
        }
        for path in (self.path / name for name in changes.written_names if os.path.islink(f"{self.path}/{name}")):
            original = self._ledger.file_links.resolve_target(target := os.readlink(path))
            if root := next((root for root in roots if f"{target}/".startswith(f"{root}/")), None):
                path.unlink()
                path.symlink_to(self._job.submit_directory + target.removeprefix(root))
            elif os.path.isabs(target) and target in removed_links and os.path.isfile(target):
                # The task has renamed the link to a large file, whose original will move away.
                path.unlink()
                try:
                    os.link(original, path, follow_symlinks=False)
                except OSError:
                    shutil.copy2(original, path)
            elif os.path.isabs(target) and target in removed_links:
                changes.removed_names.remove(removed_links.pop(target))
            elif original != target:
                path.unlink()
                path.symlink_to(original)

    def _differs_from_snapshot(self, move: Move) -> bool:
        entry = self._directory.entries.get(os.fsdecode(move.name))
        return not entry or (stat.S_ISREG(entry.mode) and entry.modified_at != move.modified_at)

    def commit(self, *, has_files: bool) -> dict[str, str]:
        try:
            return self._return_changes()
        except OSError as error:
            raise ShareError("output_failed", f"cannot return its files to the submit directory: {error}") from None

    def _return_changes(self) -> dict[str, str]:
        changes, returns = self._directory.list_changes(), Returns(self._job, self._ledger)
        self._repair_links(changes)
        versions, notices = self._list_versions(changes), {}
        names = changes.removed_names, changes.created_directories, changes.removed_directories
        task_changes = TaskChanges(versions, *map(_encode_names, names))
        if any(task_changes) and not self._run_path.is_relative_to(self._job.state_directory):
            raise ShareError("output_failed", f"the task changed files, but {self._job.submit_directory} is read-only")
        sync_paths([self._ledger.get_path(version.source) for version in versions])
        with self._ledger.lock_state() as state:
            if state.starts.get(self._start.task_index) != self._start:
                raise ShareError("workers_lost", "a later attempt has started the task")
            displacements = returns.return_files(self._start.task_index, task_changes) if any(task_changes) else []
            self._ledger.append_record(End(self._start.task_index, has_succeeded=True))
            result_directory = os.fsdecode(self._ledger.get_path(state.result_directory))
            if state.contested_names:
                first_names = map(os.fsdecode, heapq.nsmallest(LISTED_NAME_COUNT + 1, state.contested_names))
                notices["versions_kept"] = (
                    f"several tasks or runs wrote {format_names(list(first_names), has_more=True)}: "
                    f"every version is in {result_directory}/INDEX/"
                )
            foreign_names = [move.name for move in displacements if self._differs_from_snapshot(move)]
        if foreign_names:
            notices["files_replaced"] = (
                f"{format_names(list(map(os.fsdecode, foreign_names)))} changed while the job ran, and a task has "
                f"replaced that version: it was moved to {result_directory}.before/"
            )
        if returns.missing_paths:
            notices["versions_missing"] = (
                f"the result lacks {format_names(list(map(os.fsdecode, returns.missing_paths)))}: "
                "the file was removed or changed after its task had returned it"
            )
        for name, mode in changes.modes.items():
            with contextlib.suppress(OSError):
                os.chmod(os.path.join(self._job.submit_directory, name), mode)
        self._release_directory()
        return notices

    def _release_directory(self) -> None:
        if self._run_path.is_symlink():
            self._run_path.unlink()
        remove_tree(self._backup_directory)
        self._pool.release_directory(self._directory)

    def abort(self, reason_code: str) -> Path | None:
        versions = self._list_versions(self._directory.list_changes())
        self._run_path.unlink()
        for name, source, run_index in versions:
            target = join_name(bytes(self._run_path), name) + (b"" if run_index is None else b".%d" % run_index)
            os.makedirs(os.path.dirname(target), exist_ok=True)
            os.rename(self._ledger.get_path(source), target)
        self._release_directory()
        with self._ledger.lock_state() as state:
            if reason_code not in _REQUEUE_CODES and state.starts.get(self._start.task_index) == self._start:
                self._ledger.append_record(End(self._start.task_index, has_succeeded=False))
        return self._run_path if versions else None


class ReturningWorkspaces(Workspaces):
    def __init__(self, job: JobDescription, scratch_directory: Path) -> None:
        super().__init__(job)
        self._path = Path(job.state_directory)
        # Tasks can run in a read-only submit directory as long as they change nothing.
        if os.path.isdir(job.submit_directory) and not os.access(job.submit_directory, os.W_OK):
            self._path = scratch_directory / f"state-{os.urandom(4).hex()}" / "job"
        self._snapshot_path = self._path / f"snapshot-{hashlib.sha256(job.retry_id.encode()).hexdigest()[:16]}"
        self._snapshot: DirectorySnapshot | None = None
        self._ledger = Ledger(self._path / "ledger", job.submit_directory)
        self._returns = Returns(job, self._ledger)
        self._pool = DirectoryPool(job)

    def create_workspace(self, task_index: int) -> Workspace:
        try:
            with self._ledger.lock_state() as state:
                start = self._start_run(state, task_index)
                # Another supervisor may have removed the snapshot before the broker reopened a task.
                if not (self._snapshot and self._ledger.file_links.path.exists()):
                    self._snapshot = self._load_snapshot(state)
                run_path = self._find_run_path(start)
            directory = self._pool.acquire_directory(self._path / f".copy-{start.run_id}", self._snapshot)
            return ReturningWorkspace(self._job, directory, self._pool, self._ledger, start, run_path)
        except (OSError, UsageError) as error:
            raise ShareError(
                "launch_failed",
                f"cannot copy the submit directory {self._job.submit_directory}: {error}; "
                "--output and --shared-directory need no copy there",
            ) from None

    def _find_run_path(self, start: Start) -> Path:
        path = self._path / f"{start.task_index}.{start.attempt}"
        return Path(os.fsdecode(self._returns.find_unused_path(bytes(path))))

    def _start_run(self, state: LedgerState, task_index: int) -> Start:
        if earlier := state.starts.get(task_index):
            if earlier.attempt > self._job.attempt:
                raise ShareError("workers_lost", f"attempt {earlier.attempt} has already started the task")
            directory = os.path.relpath(self._find_run_path(earlier), self._job.submit_directory)
            self._returns.withdraw_files(task_index, os.fsencode(directory))
        self._ledger.append_record(start := Start(task_index, self._job.attempt, os.urandom(8).hex()))
        return start

    def _load_snapshot(self, state: LedgerState) -> DirectorySnapshot:
        job = self._job
        if self._path.parent.stat().st_uid not in (os.geteuid(), os.stat(job.submit_directory).st_uid):
            raise PermissionError(f"{self._path.parent} belongs to another user")
        for task_index in job.excluded_tasks:
            if task_index not in state.starts or state.starts[task_index].attempt < job.attempt:
                self._start_run(state, task_index)
                self._ledger.append_record(End(task_index, has_succeeded=True))
        with contextlib.suppress(FileNotFoundError):
            return msgspec.msgpack.decode(self._snapshot_path.read_bytes(), type=DirectorySnapshot)
        self._remove_snapshots()
        snapshot = SnapshotBuilder(
            job.submit_directory, job.command, (), self._returns.list_overrides()
        ).build_snapshot()
        snapshot = self._ledger.file_links.create_links(snapshot)
        sync_paths([bytes(self._ledger.file_links.path)])
        write_file(self._snapshot_path, msgspec.msgpack.encode(snapshot))
        return snapshot

    def _remove_snapshots(self) -> None:
        for path in self._path.glob("snapshot-*"):
            path.unlink()
        remove_tree(self._ledger.file_links.path)

    def close(self, *, has_job_ended: bool) -> None:
        if not self._snapshot:
            return
        self._pool.close()
        with contextlib.suppress(OSError):
            with self._ledger.lock_state() as state:
                ended_count = sum(
                    end.has_succeeded or state.starts[index].attempt == self._job.attempt
                    for index, end in state.ends.items()
                )
                # A retry that has already begun has replaced the snapshot.
                is_abandoned = has_job_ended and self._snapshot_path.exists()
                # If another supervisor has removed the ledger, this one has just created an empty one.
                if ended_count == self._job.task_count or is_abandoned or not state.starts:
                    self._remove_snapshots()
                    if not state.result_directory:
                        (self._path / "ledger").unlink()
            self._ledger.close()
            self._path.rmdir()
            self._path.parent.rmdir()
