"""Runs one task of a job: prepares its directories, runs its commands, and commits its files.

The supervisor calls `Task.run` and then `Task.commit`, and `Task.abort` if either raises.
"""

import contextlib
import os
import signal
import tempfile
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from costage.access.xroot.urls import format_url
from costage.client.snapshots import format_names
from costage.model.jobs import Notice, NoticeKind
from costage.model.paths import SNAPSHOT_KEY_VARIABLE, SNAPSHOT_VARIABLE
from costage.protocol.job_description import JobDescription
from costage.worker.directory.publishing_workspace import PublishingWorkspaces
from costage.worker.directory.returning_workspace import ReturningWorkspaces
from costage.worker.directory.workspace import Workspace, Workspaces
from costage.worker.directory_trees import remove_tree
from costage.worker.errors import ShareError
from costage.worker.inputs.xroot import URL_VARIABLE
from costage.worker.process.command import expand_commands
from costage.worker.process.reaper import DESCENDANT_TIMEOUT, CommandReply, CommandRequest

CommandRunner = Callable[[CommandRequest, int], CommandReply]
"""Runs the command with a run index. It raises ShareError if a read has failed, whatever the exit status."""


class Task:
    def __init__(
        self,
        job: JobDescription,
        workspaces: Workspaces,
        index: int,
        has_files: bool,
        expand_command: Callable[[Sequence[str]], list[list[str]]],
        environment: dict[str, str],
        log_paths: tuple[Path, Path],
    ) -> None:
        self.notices: list[Notice] = []
        """For the task's result."""
        self._job = job
        self._workspaces = workspaces
        self._index = index
        self._has_files = has_files
        self._expand_command = expand_command
        self._environment = environment
        self._log_paths = log_paths
        self._workspace: Workspace | None = None
        self._temporary_directory = ""
        self._is_committed = False

    @property
    def must_commit_first(self) -> bool:
        """Whether the worker's next task has to wait for the commit, because it could change this one's files."""
        return bool(self._workspace and self._workspace.has_linked_outputs)

    def run(self, run_command: CommandRunner) -> None:
        # Unlike the job's directories, this one is on the node, and short enough for the path of a Unix socket.
        self._temporary_directory = tempfile.mkdtemp(prefix="costage-task-")
        workspace = self._workspace = self._workspaces.create_workspace(self._index)
        environment = self._environment | workspace.get_variables(self._environment) | {"PWD": str(workspace.path)}
        environment |= dict.fromkeys({"TMPDIR", *environment.keys() & {"TMP", "TEMP"}}, self._temporary_directory)
        commands = self._expand_command(workspace.translate_command(self._job.command))
        killed_names: set[str] = set()
        with contextlib.closing(workspace.iterate_runs(len(commands))) as run_indexes:
            for run_index in run_indexes:
                stdout_path, stderr_path = map(str, self._log_paths)
                request = CommandRequest(
                    commands[run_index],
                    str(workspace.path),
                    environment,
                    stdout_path,
                    stderr_path,
                    self._temporary_directory,
                )
                reply = run_command(request, run_index)
                _check_exit_status(reply.exit_status)
                killed_names.update(reply.killed_names)
                workspace.incomplete_paths.update(map(os.fsdecode, reply.incomplete_paths))
        if killed_names:
            reason = f"killed {format_names(killed_names)} {DESCENDANT_TIMEOUT:g} s after the command had exited"
            if workspace.incomplete_paths:
                reason += f"; still open for writing, and so incomplete: {format_names(workspace.list_incomplete())}"
            self._add_notice("processes_killed", reason)

    def commit(self) -> None:
        """Publish the task's outputs and finish it, or return its changes. Any thread may call this."""
        assert self._workspace
        for reason_code, reason in self._workspace.commit(has_files=self._has_files).items():
            self._add_notice(reason_code, reason)
        self._is_committed = True
        self._remove_temporary_directory()

    def abort(self, reason_code: str) -> Path | None:
        """Set the files of the failed run aside, and return their directory."""
        self._remove_temporary_directory()
        with contextlib.suppress(OSError, ShareError):
            if self._workspace and not self._is_committed:
                return self._workspace.abort(reason_code)
        return None

    def _add_notice(self, reason_code: str, reason: str) -> None:
        self.notices.append(Notice(NoticeKind.TASK, reason_code, reason.encode(errors="backslashreplace").decode()))

    def _remove_temporary_directory(self) -> None:
        if self._temporary_directory:
            remove_tree(Path(self._temporary_directory))


def _check_exit_status(exit_status: int) -> None:
    if exit_status < 0:
        raise ShareError("worker_failed", f"killed by signal {-exit_status} ({signal.strsignal(-exit_status)})")
    if exit_status:
        raise ShareError("worker_failed", f"exit status {exit_status}")


class TaskRunner:
    """One for each supervisor. Thread-safe."""

    def __init__(self, job: JobDescription, environment: Mapping[str, str], scratch_directory: Path) -> None:
        """`environment` is the job's. No other process or later attempt needs `scratch_directory`."""
        self._job = job
        self._scratch_directory = scratch_directory
        self._environment = dict(environment)
        reference, key = (self._environment.pop(name, None) for name in (SNAPSHOT_VARIABLE, SNAPSHOT_KEY_VARIABLE))
        self._workspaces: Workspaces
        if job.all_output_globs:
            self._workspaces = PublishingWorkspaces(job, scratch_directory, reference, key)
        elif job.uses_shared_directory:
            self._workspaces = Workspaces(job)
        else:
            self._workspaces = ReturningWorkspaces(job, scratch_directory)

    def create_task(
        self, index: int, paths: list[str], variables: dict[str, str], log_paths: tuple[Path, Path]
    ) -> Task:
        """`variables` add to the job's environment. `log_paths` are those of standard output and standard error."""
        prefix = self._scratch_directory / str(index)

        def expand_command(command: Sequence[str]) -> list[list[str]]:
            write_lines(prefix.with_suffix(".files"), paths)
            values = {"index": [str(index)]}
            if mount := variables.get("COSTAGE_MOUNT"):
                write_lines(
                    list_path := prefix.with_suffix(".mounted_files"), files := [mount + each for each in paths]
                )
                values |= {"files": files, "file_list": [str(list_path)]}
            if url := variables.get(URL_VARIABLE):
                write_lines(list_path := prefix.with_suffix(".urls"), urls := [format_url(url, each) for each in paths])
                values |= {"urls": urls, "url_list": [str(list_path)]}
            return expand_commands(command, len(paths), values, prefix.with_suffix(".links"))

        environment = self._environment | {
            **variables,
            "COSTAGE_TASK_INDEX": str(index),
            "COSTAGE_FILE_LIST": str(prefix.with_suffix(".files")),
            "COSTAGE_OUTPUT_DIRECTORY": f"{self._job.output_directory}/{index}",
        }
        return Task(self._job, self._workspaces, index, bool(paths), expand_command, environment, log_paths)

    def close(self, *, has_job_ended: bool = False) -> None:
        self._workspaces.close(has_job_ended=has_job_ended)


def write_lines(path: Path, lines: list[str]) -> None:
    path.write_text("".join(f"{line}\n" for line in lines), encoding="utf-8")
