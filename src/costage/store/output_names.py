"""The rules for naming an output. The broker enforces them; agents apply them early, when a file is opened."""

import posixpath
from collections.abc import Iterable

from costage.model.errors import PathExistsError, PathIsDirectoryError
from costage.model.identity import Identity
from costage.model.paths import parse_job_output_path
from costage.model.records import Output
from costage.model.state import ClusterState
from costage.model.tasks import count_tasks, list_unfinished_tasks
from costage.store.namespace import Namespace

_MIN_DEPTH = 3
"""`/outputs/USER/NAME`"""


def select_superseded_outputs(state: ClusterState, job_id: int | None, outputs: Iterable[Output]) -> list[Output]:
    """Return those of `outputs` that an earlier attempt of the job saved, in a task that has to run again.

    An output of an unknown task is superseded only if no task has finished, since a finished one may have saved it.
    """
    if (status := state.job_statuses.get(job_id or 0)) is None or not status.attempt:
        return []
    indexes: set[int | None] = set(list_unfinished_tasks(state.jobs[status.job_id], status))
    indexes.update(state.jobs[status.job_id].excluded_tasks)
    if len(indexes) == (task_count := count_tasks(state.jobs[status.job_id])):
        indexes.add(None)
    return [
        output
        for output in outputs
        if output.job_id == job_id
        and output.attempt < status.attempt
        # A restored job that waits for others has no tasks yet.
        and (not state.jobs[status.job_id].file_ids or find_task_index(output, task_count) in indexes)
    ]


def find_task_index(output: Output, task_count: int) -> int | None:
    """A numbered directory may be a year or a run, so it counts only if the writer is unknown."""
    job_id, directory_index = parse_job_output_path(output.path)
    is_task_directory = job_id == output.job_id and directory_index is not None and directory_index < task_count
    return directory_index if output.task_index is None and is_task_directory else output.task_index


def check_output_name(
    namespace: Namespace, state: ClusterState, identity: Identity, path: str, overwrite: bool
) -> Output | None:
    """Raise unless the caller may save an output as `path`; return the output that it would replace."""
    identity.require_write(path)
    if path.count("/") < _MIN_DEPTH or namespace.is_directory(path):
        raise PathIsDirectoryError(f"{path}: is a directory")
    ancestor = path
    while (ancestor := posixpath.dirname(ancestor)).count("/") >= _MIN_DEPTH:
        if namespace.get_output(ancestor):
            raise PathExistsError(f"{path}: {ancestor} is a file, not a directory")
    if existing := namespace.get_output(path):
        if not (overwrite or select_superseded_outputs(state, identity.job_id, [existing])):
            raise PathExistsError(f"{path}: the output exists")
        identity.require_write(path, modify=True)
    return existing
