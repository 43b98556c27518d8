"""Records which tasks have written one output together, since none of them can then run again by itself."""

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.jobs import JobStatus
from costage.model.paths import parse_job_output_path
from costage.model.records import Output
from costage.model.tasks import count_tasks, encode_task_set, unite_task_sets

MAX_APPENDED_PATH_COUNT = 16
"""Each change of a job's status repeats them."""


def record_shared_file(context: BrokerContext, output: Output, replaced: Output, is_update: bool) -> None:
    """Call this when `output` replaces `replaced`. With `is_update`, it derives from that version."""
    statuses = context.state.job_statuses
    other_status = statuses.get(replaced.job_id or 0) if replaced.job_id != output.job_id else None
    if other_status and output.path in (other_status.appended_paths or ()):
        context.apply(replace(other_status, appended_paths=None))
    if not (output.job_id and replaced.size and (status := statuses.get(output.job_id))):
        return
    is_own = replaced.job_id == output.job_id
    valid_indexes = range(count_tasks(context.state.jobs[output.job_id]))
    indexes = (output.task_index, replaced.task_index if is_own else None)
    writers = {index for index in indexes if index is not None and index in valid_indexes}
    has_other_task, tasks = len(writers) == 2, encode_task_set(writers)
    if parse_job_output_path(output.path)[0] == output.job_id:
        updated = replace(status, coupled_tasks=unite_task_sets(status.coupled_tasks, tasks if has_other_task else b""))
    elif is_update and writers and (has_other_task or not is_own):
        updated = _add_appends(status, tasks, output.path if is_own else None)
    else:
        return
    if updated != status:
        context.apply(updated)


def _add_appends(status: JobStatus, tasks: bytes, path: str | None) -> JobStatus:
    """`path` is None for an output that has data of another writer than this job."""
    paths = None if path is None or status.appended_paths is None else tuple(sorted({*status.appended_paths, path}))
    return replace(
        status,
        appending_tasks=unite_task_sets(status.appending_tasks, tasks),
        appended_paths=paths if len(paths or ()) <= MAX_APPENDED_PATH_COUNT else None,
    )
