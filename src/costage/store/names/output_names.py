"""The rules for naming an output. The broker enforces them; agents apply them early, when a file is opened."""

import posixpath
from collections.abc import Iterable

from costage.model.errors import PathExistsError, PathIsDirectoryError
from costage.model.identity import Identity
from costage.model.jobs import Job, JobStatus
from costage.model.records import Output
from costage.model.state import ClusterState
from costage.model.tasks import (
    count_task_set,
    count_tasks,
    encode_task_set,
    get_unfinished_tasks,
    subtract_task_set,
    unite_task_sets,
)
from costage.store.names.access import add_granted_paths
from costage.store.names.job_outputs import find_writer_tasks
from costage.store.names.namespace import Namespace

_MIN_DEPTH = 3
"""`/outputs/USER/NAME`"""


def select_rerun_outputs(job: Job, status: JobStatus, outputs: Iterable[Output]) -> list[Output]:
    """Return those of `outputs` that have data of the job, but of no finished task."""
    task_count, selected_outputs = count_tasks(job), []
    all_tasks = encode_task_set(range(task_count))
    rerun_tasks = unite_task_sets(get_unfinished_tasks(job, status), encode_task_set(job.excluded_tasks))
    for output in outputs:
        tasks = find_writer_tasks(output, job.job_id, task_count)
        # A task that resumes does not write its part of a shared file again.
        if tasks == b"" or (job.spec.is_resumable and count_task_set(tasks or b"") > 1):
            continue
        # A restored job that waits for others has no tasks yet.
        if not (job.is_resolved and subtract_task_set(tasks or all_tasks, rerun_tasks)):
            selected_outputs.append(output)
    return selected_outputs


def is_superseded(state: ClusterState, job_id: int | None, output: Output) -> bool:
    """Return whether an earlier attempt of the job has saved `output`, in tasks that have to run again."""
    status = state.job_statuses.get(job_id or 0)
    if status is None or output.job_id != job_id or output.attempt >= status.attempt:
        return False
    return bool(select_rerun_outputs(state.jobs[status.job_id], status, [output]))


def check_output_name(
    namespace: Namespace, state: ClusterState, identity: Identity, path: str, overwrite: bool
) -> Output | None:
    """Raise unless the caller may save an output as `path`; return the output that it would replace."""
    if identity.groups and identity.group_directories is None:
        identity = add_granted_paths(namespace, state, identity)
    identity.require_write(path)
    if path.count("/") < _MIN_DEPTH or namespace.is_directory(path):
        raise PathIsDirectoryError(f"{path}: is a directory")
    ancestor = path
    while (ancestor := posixpath.dirname(ancestor)).count("/") >= _MIN_DEPTH:
        if namespace.get_output(ancestor):
            raise PathExistsError(f"{path}: {ancestor} is a file, not a directory")
    if existing := namespace.get_output(path):
        if not (overwrite or is_superseded(state, identity.job_id, existing)):
            raise PathExistsError(f"{path}: the output exists")
        identity.require_write(path, modify=True)
    return existing
