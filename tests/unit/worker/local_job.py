"""Runs the tasks of a job with the real `TaskRunner`, without a cluster or a reaper."""

import base64
import contextlib
import os
import subprocess
import zlib
from pathlib import Path
from unittest.mock import patch

import msgspec

from costage.client.snapshots import SnapshotBuilder
from costage.model.paths import SNAPSHOT_VARIABLE, STATE_PREFIX
from costage.protocol.job_description import JobDescription
from costage.worker.errors import ShareError
from costage.worker.process.reaper import CommandReply
from costage.worker.task_runner import TaskRunner


def read_tree(directory):
    """Return the content of each file, by its relative path, without the state directory."""
    files = {}
    for parent, directory_names, file_names in os.walk(directory):
        directory_names[:] = [name for name in directory_names if not name.startswith(STATE_PREFIX)]
        paths = (Path(parent, name) for name in file_names)
        files |= {str(path.relative_to(directory)): path.read_text() for path in paths}
    return files


def run_command(request, run_index):
    environment = request.environment | {"RUN": str(run_index)}
    return CommandReply(subprocess.run(request.arguments, cwd=request.directory, env=environment).returncode)


class LocalJob:
    def __init__(self, root, setup_script="", *, name="source", job_id=7):
        self.root = root
        self.job_id = job_id
        self.source = root / name
        self.source.mkdir(exist_ok=True)
        self.state_directory = self.source / f".costage-demo/{job_id}-1000"
        self.notices = {}
        self.outputs = {}
        """By task index."""
        self.environment = dict(os.environ)
        subprocess.run(["sh", "-ec", setup_script], cwd=self.source, check=True)

    def take_snapshot(self, command, output_globs):
        """Return the names that exceed the limits."""
        builder = SnapshotBuilder(str(self.source), command, output_globs)
        data = zlib.compress(msgspec.msgpack.encode(builder.build_snapshot()))
        self.environment[SNAPSHOT_VARIABLE] = base64.urlsafe_b64encode(data).decode()
        return sorted(builder.oversized_names)

    def create_runner(self, command, **fields):
        job = JobDescription(
            job_id=self.job_id,
            command=("sh", "-ec", command) if isinstance(command, str) else tuple(map(str, command)),
            submit_directory=str(self.source),
            state_directory=str(self.state_directory),
            output_directory="/outputs/demo/7",
            **{"task_count": 2} | fields,
        )
        (scratch_directory := self.root / f"scratch-{os.urandom(4).hex()}").mkdir()
        return TaskRunner(job, self.environment, scratch_directory)

    def start_task(self, runner, index, run_count=1, run_command=run_command):
        """Run the task's commands. With `{file}`, they run `run_count` times."""
        paths = [f"/{number}" for number in range(run_count)]
        task = runner.create_task(index, paths, {"COSTAGE_MOUNT": "/mount"}, (Path(os.devnull), Path(os.devnull)))
        with self._abort_on_error(task):
            task.run(run_command)
        return task

    def commit_task(self, task):
        def publish_outputs(directory, names, job_output_directory, task_index):
            self.outputs[task_index] = {name: (directory / name).read_text() for name in names}

        target = "costage.worker.directory.publishing_workspace.publish_outputs"
        with self._abort_on_error(task), patch(target, publish_outputs):
            task.commit()
        self.notices |= {notice.reason_code: notice.reason for notice in task.notices}

    @contextlib.contextmanager
    def _abort_on_error(self, task):
        try:
            yield
        except ShareError as error:
            note = f"; its files are in {path}" if (path := task.abort(error.reason_code)) else ""
            raise ShareError(error.reason_code, f"{error}{note}") from error

    def run_supervisor(self, command, indexes, run_count=1, **fields):
        with contextlib.closing(self.create_runner(command, **fields)) as runner:
            for index in indexes:
                self.commit_task(self.start_task(runner, index, run_count))

    def run_tasks(self, command, indexes=(0, 1), run_count=1, **fields):
        """Run the tasks in turn, and return the files of the submit directory, which no other process may change."""
        self.run_supervisor(command, indexes, run_count, **fields)
        return read_tree(self.source)

    def run_scripts(self, scripts, **fields):
        """Run a task whose `{file}` command has one run for each of `scripts`."""
        cases = " ".join(f"{index}) {script};;" for index, script in enumerate(scripts))
        return self.run_tasks(f": {{file}}; case $RUN in {cases} esac", [0], len(scripts), task_count=1, **fields)
