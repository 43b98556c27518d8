"""Decides where the files of a task without `--output` go, and moves them in transactions of the job's ledger.

A task returns its files before the broker records its success, so that no completed job lacks them. If the task runs
again nevertheless, they are withdrawn first. So the submit directory has the changes of one run of each task.
"""

import contextlib
import glob
import itertools
import os
import stat
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from costage.protocol.job_description import JobDescription
from costage.worker.directory.ledger import Commit, Intent, Ledger, Move

_PARENT_NAME = b"_parent"
"""Stands for `..` below the directories of versions."""


class Version(NamedTuple):
    name: bytes
    source: bytes
    run_index: int | None = None
    """Set if a later run of the task has replaced or removed it."""


class TaskChanges(NamedTuple):
    versions: list[Version]
    removed_names: list[bytes]
    created_directories: list[bytes]
    removed_directories: list[bytes]


def join_name(directory: bytes, name: bytes) -> bytes:
    return b"/".join([directory, *(_PARENT_NAME if part == b".." else part for part in name.split(b"/"))])


class Returns:
    """Call each method with the ledger locked."""

    def __init__(self, job: JobDescription, ledger: Ledger) -> None:
        self.missing_paths: list[bytes] = []
        """The targets of the other tasks' versions that `return_files` could not find."""
        self._job = job
        self._ledger = ledger

    def find_unused_path(self, path: bytes, suffixes: Iterable[bytes] = (b"",)) -> bytes:
        candidates = itertools.chain([path], (b"%s_%d" % (path, number) for number in itertools.count(2)))
        return next(each for each in candidates if not any(self._ledger.find_inode(each + end) for end in suffixes))

    def get_result_directory(self) -> bytes:
        """A job of another cluster may have had the same id."""
        return self._ledger.state.result_directory or self.find_unused_path(
            b"costage-%d" % self._job.job_id, [b"", b".before"]
        )

    def list_overrides(self) -> Mapping[str, str | None]:
        """Return the `overrides` of a snapshot that lacks the job's own changes."""
        state = self._ledger.state
        if not state.result_directory:
            return {}
        before_directory = state.result_directory + b".before"
        hidden_names = {name for name, versions in state.versions.items() if name in versions}
        hidden_names |= {
            *state.created_directories - state.removed_directories,
            state.result_directory,
            before_directory,
        }
        paths = {name: join_name(before_directory, name) for name in state.removed_directories}
        # A withdrawal or a rollback may have restored the files of a removed directory.
        paths = {name: path for name, path in paths.items() if not os.path.isdir(self._ledger.get_path(name))}
        # A file that the user has since put under a vacated name counts, like any other correction.
        paths |= {
            name: path
            for name, path in state.originals.items()
            if name in hidden_names or not self._ledger.find_inode(name)
        }
        return dict.fromkeys(map(os.fsdecode, hidden_names)) | {
            os.fsdecode(name): os.fsdecode(self._ledger.get_path(path)) for name, path in paths.items()
        }

    def _build_move(
        self, name: bytes, task_index: int | None, source: bytes, target: bytes, *, is_withdrawal: bool = False
    ) -> Move:
        """If the user has removed `source`, the move only updates the ledger."""
        inode, modified_at = self._ledger.find_identity(source)
        return Move(name, task_index, source, target, inode, is_withdrawal, modified_at)

    def _find_plain_version(self, name: bytes) -> bytes | None:
        """Return the present path of the file that the job has returned as `name`. Another job may have moved it."""
        ledger, identity = self._ledger, self._ledger.state.identities[name]
        if ledger.find_identity(name) == identity:
            return name
        for directory in glob.iglob(b"costage-*.before", root_dir=ledger.get_path(b"")):
            for path in glob.iglob(glob.escape(join_name(directory, name)) + b"*", root_dir=ledger.get_path(b"")):
                if ledger.find_identity(path) == identity:
                    return path
        return None

    def _move_version(
        self, name: bytes, task_index: int, path: bytes, target: bytes, *, is_withdrawal: bool = False
    ) -> list[Move]:
        """`path` is the ledger's record. A file that has since taken that path is not the task's, and stays."""
        source = self._find_plain_version(name) if path == name else path
        moves = [Move(name, task_index, path, target, inode=0, is_withdrawal=True)] * (source != path)
        if source:
            moves.append(self._build_move(name, task_index, source, target, is_withdrawal=is_withdrawal))
        return moves

    def _displace_file(self, name: bytes, result_directory: bytes) -> Move:
        return self._build_move(name, None, name, self.find_unused_path(join_name(result_directory + b".before", name)))

    def withdraw_files(self, task_index: int, directory: bytes) -> None:
        """Move what the task has returned to `directory`, and restore the files that only it had replaced."""
        state = self._ledger.state
        if names := state.task_names[task_index] | state.removed_names.get(task_index, set()):
            with self._ledger.lock_names():
                self._withdraw_names(task_index, names, directory)

    def _withdraw_names(self, task_index: int, names: set[bytes], directory: bytes) -> None:
        state = self._ledger.state
        other_removals = {name for index, each in state.removed_names.items() if index != task_index for name in each}
        moves, restorations = [], []
        for name in sorted(names):
            versions = state.versions[name]
            own_paths = [path for path, index in versions.items() if index == task_index]
            for path in own_paths:
                moves += self._move_version(name, task_index, path, join_name(directory, path), is_withdrawal=True)
            if len(own_paths) == len(versions) and name in state.originals and name not in other_removals:
                restorations.append(name)
        self._ledger.move_files(Intent(state.result_directory, moves))
        self._remove_empty_directories({os.path.dirname(move.source) for move in moves if move.source != move.name})
        prefixes = tuple(name + b"/" for name in restorations)
        self._remove_empty_directories(name for name in state.created_directories if (name + b"/").startswith(prefixes))
        moves = [
            self._build_move(name, None, state.originals[name], name, is_withdrawal=True)
            for name in restorations
            if not self._ledger.find_inode(name)
        ]
        self._ledger.move_files(Intent(state.result_directory, moves))
        self._ledger.append_record(Commit(task_index))

    def _remove_empty_directories(self, names: Iterable[bytes]) -> None:
        for name in sorted(names, reverse=True):
            with contextlib.suppress(OSError):
                os.rmdir(self._ledger.get_path(name))

    def return_files(self, task_index: int, changes: TaskChanges) -> list[Move]:
        """Return the moves of the files that the task has replaced, other than those of the job's tasks."""
        with self._ledger.lock_names():
            return self._apply_changes(task_index, changes)

    def _apply_changes(self, task_index: int, changes: TaskChanges) -> list[Move]:
        ledger, state, result_directory = self._ledger, self._ledger.state, self.get_result_directory()
        removed_names = [name for name in changes.removed_names if name not in state.versions[name]]
        removed_names = [name for name in removed_names if name not in state.originals and ledger.find_inode(name)]
        moves = [self._displace_file(name, result_directory) for name in removed_names]
        ledger.move_files(Intent(result_directory, moves, removed_directories=changes.removed_directories))
        for name in changes.removed_directories:
            os.makedirs(ledger.get_path(join_name(result_directory + b".before", name)), exist_ok=True)
        self._remove_empty_directories(changes.removed_directories)
        moves = self._plan_moves(task_index, changes.versions, result_directory)
        new_directories = [name for name in changes.created_directories if not ledger.find_inode(name)]
        ledger.move_files(Intent(result_directory, moves, new_directories))
        for name in new_directories:
            with contextlib.suppress(FileExistsError, NotADirectoryError):
                os.makedirs(ledger.get_path(name))
        ledger.append_record(Commit(task_index, changes.removed_names))
        return [move for move in moves if move.task_index is None]

    def _is_blocked(self, name: bytes) -> bool:
        """Return whether a directory has the name, or a file has that of an ancestor."""
        try:
            return stat.S_ISDIR(os.lstat(self._ledger.get_path(name)).st_mode)
        except OSError as error:
            return isinstance(error, NotADirectoryError)

    def _plan_moves(self, task_index: int, versions: list[Version], result_directory: bytes) -> list[Move]:
        state, moves = self._ledger.state, []
        contested_names = {version.name for version in versions if version.run_index is not None}
        for name in dict.fromkeys(version.name for version in versions):
            other_versions = state.versions[name]
            is_blocked = self._is_blocked(name)
            if other_versions or is_blocked:
                contested_names.add(name)
            version_moves = []
            if name in other_versions:
                target = join_name(b"%s/%d" % (result_directory, other_versions[name]), name)
                version_moves = self._move_version(name, other_versions[name], name, target)
                self.missing_paths += [target] * (not any(move.inode for move in version_moves))
            moves += version_moves
            is_vacated = any(move.inode and move.source == name for move in version_moves)
            if not (is_vacated or is_blocked) and self._ledger.find_inode(name):
                moves.append(self._displace_file(name, result_directory))
        for name, source, run_index in versions:
            label = b"%d" % task_index + (b"" if run_index is None else b".%d" % run_index)
            target = join_name(b"%s/%s" % (result_directory, label), name) if name in contested_names else name
            moves.append(self._build_move(name, task_index, source, target))
        return moves
