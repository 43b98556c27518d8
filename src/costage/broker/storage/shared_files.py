"""Tracks whose data an appended or updated output has. One task's part cannot be removed from such a file."""

import math
from collections import defaultdict

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.errors import TaskOverwriteError
from costage.model.identity import Identity
from costage.model.jobs import Job, JobStatus
from costage.model.paths import parse_job_output_path
from costage.model.records import Output, TaskRuns
from costage.model.state import ClusterState
from costage.model.tasks import (
    count_task_set,
    count_tasks,
    decode_task_set,
    encode_task_set,
    get_unfinished_tasks,
    reopen_coupled_tasks,
    subtract_task_set,
    unite_task_sets,
)
from costage.protocol.upload_api import UploadSpec
from costage.store.environments import RETRY_WINDOW, may_run_again
from costage.store.namespace import MAX_DATASET_FILE_COUNT, Namespace
from costage.store.output_names import find_task_index

MAX_APPENDED_PATH_COUNT = 16
"""Each change of a job's status repeats them."""
MOVED_OUTPUT_PREFIX = "earlier-attempt"
"""It begins both names that `move_aside` uses in a user's directory."""
_MAX_NAMED_TASK_COUNT = 10
_OTHER_WRITERS = TaskRuns(0, 0, b"", 0.0)
"""Writers that never run again."""


def _build_run(state: ClusterState, writer: Identity | Output, task_index: int | None, now: float) -> TaskRuns:
    job = state.jobs.get(writer.job_id or 0)
    task_count = count_tasks(job) if job else MAX_DATASET_FILE_COUNT
    if writer.job_id is None or task_index is None or task_index not in range(task_count):
        return _OTHER_WRITERS
    return TaskRuns(writer.job_id, writer.attempt, encode_task_set([task_index]), now)


def _list_runs(state: ClusterState, output: Output) -> tuple[TaskRuns, ...]:
    return output.task_runs or (_build_run(state, output, output.task_index, output.saved_at),)


def _collect_tasks(runs: tuple[TaskRuns, ...], job_id: int) -> bytes:
    tasks = b""
    for run in runs:
        tasks = unite_task_sets(tasks, run.tasks) if run.job_id == job_id else tasks
    return tasks


def _is_shared(runs: tuple[TaskRuns, ...], job_id: int) -> bool:
    """A file of a single task may be a checkpoint, which the task's next run continues."""
    return any(run.job_id != job_id for run in runs) or count_task_set(_collect_tasks(runs, job_id)) > 1


def _has_unknown_task(output: Output) -> bool:
    """Release 0.1 recorded only the job of an output."""
    return output.job_id is not None and output.task_index is None


def _find_possible_writers(job: Job, outputs: list[Output]) -> bytes:
    indexes = {find_task_index(output, count_tasks(job)) for output in outputs}
    known_indexes = [index for index in indexes if index is not None]
    return encode_task_set(range(count_tasks(job)) if None in indexes else known_indexes)


def _has_other_writers(output: Output, job_id: int) -> bool:
    return any(each.job_id != job_id for each in output.task_runs) if output.task_runs else output.job_id != job_id


def _find_counted_tasks(state: ClusterState, run: TaskRuns, job: Job, status: JobStatus) -> bytes:
    # A retry after a restore can repeat the number of an attempt that followed the backup.
    precedes_restore = run.saved_at < state.recovered_at <= (status.started_at or math.inf)
    attempt = min(run.attempt, status.attempt - 1) if precedes_restore else run.attempt
    counted_tasks = subtract_task_set(run.tasks, encode_task_set(job.excluded_tasks))
    for rerun_attempt, tasks in status.rerun_tasks.items():
        counted_tasks = subtract_task_set(counted_tasks, tasks) if rerun_attempt > attempt else counted_tasks
    return counted_tasks


def _find_superseded_tasks(state: ClusterState, runs: tuple[TaskRuns, ...], job_id: int) -> bytes:
    """Return the job's tasks that have a run in `runs` which does not count."""
    superseded_tasks = b""
    for run in (run for run in runs if run.job_id == job_id):
        counted_tasks = _find_counted_tasks(state, run, state.jobs[job_id], state.job_statuses[job_id])
        superseded_tasks = unite_task_sets(superseded_tasks, subtract_task_set(run.tasks, counted_tasks))
    return superseded_tasks


def select_updated_outputs(job: Job, status: JobStatus, outputs: list[Output]) -> list[Output]:
    """Return those of `outputs` in which another writer has kept data of the job, but of no finished task."""
    uncounted_tasks = unite_task_sets(get_unfinished_tasks(job, status), encode_task_set(job.excluded_tasks))
    return [
        output
        for output in outputs
        # `plan_append_undo` decides about the files that the tasks share.
        if output.job_id != job.job_id
        and output.path not in status.coupled_paths
        and (tasks := _collect_tasks(output.task_runs, job.job_id))
        and not subtract_task_set(tasks, uncounted_tasks)
    ]


def _precedes_exclusion(job: Job, run: TaskRuns) -> bool:
    """A checkpoint may count files, so a task that has since lost one must start from the beginning."""
    task_sets = (tasks for attempt, tasks in job.reduced_tasks.items() if run.attempt <= attempt)
    return run.job_id == job.job_id and any(decode_task_set(each) & decode_task_set(run.tasks) for each in task_sets)


def _describe_superseded_data(path: str, tasks: bytes) -> str:
    indexes = sorted(decode_task_set(tasks))
    names = ", ".join(map(str, indexes[:_MAX_NAMED_TASK_COUNT]))
    names += " and others" * (len(indexes) > _MAX_NAMED_TASK_COUNT)
    return f"{path} has data of an earlier run of task {names}, which would count twice"


def _add_path(paths: tuple[str, ...] | None, path: str) -> tuple[str, ...]:
    return tuple(dict.fromkeys((*(paths or ()), path)))[:MAX_APPENDED_PATH_COUNT]


def _record_appends(context: BrokerContext, job_id: int, path: str, tasks: bytes) -> None:
    status = context.state.job_statuses[job_id]
    paths = _add_path(status.appended_paths, path)
    updated = replace(status, appending_tasks=unite_task_sets(status.appending_tasks, tasks), appended_paths=paths)
    if updated != status:
        context.apply(updated)


def _may_replace_unrecorded_file(job: Job, status: JobStatus, output: Output) -> bool:
    """Return whether `output` may have got the path of a shared file that the job's status had no space for."""
    is_in_job_directory = parse_job_output_path(output.path)[0] == job.job_id
    paths = status.coupled_paths if is_in_job_directory else status.appended_paths or ()
    return len(paths) == MAX_APPENDED_PATH_COUNT and output.path not in paths and output.named_at >= job.submitted_at


def require_counted_base(context: BrokerContext, identity: Identity, spec: UploadSpec, base: Output) -> None:
    """Raise if a task would add to the data of a superseded run that it does not continue."""
    state, job_id = context.state, identity.job_id
    if job_id is None or not base.size or not state.job_statuses[job_id].attempt:
        return
    base_runs = _list_runs(state, base)
    runs = (*base_runs, _build_run(state, identity, spec.task_index, math.inf))
    job, status = state.jobs[job_id], state.job_statuses[job_id]
    if _has_unknown_task(base) and base.job_id == job_id and base.attempt < status.attempt and count_tasks(job):
        raise TaskOverwriteError(
            f"{base.path} has data of an earlier run of an unknown task, which may count twice: "
            "rename the file, and retry the job"
        )
    if not _collect_tasks(base_runs, job_id) and _may_replace_unrecorded_file(job, status, base):
        raise TaskOverwriteError(
            f"{base.path} may be a copy of a file that the tasks shared in an earlier attempt, whose data would "
            "count twice: rename the file, and retry the job"
        )
    if status.was_completed and not _collect_tasks(base_runs, job_id) and base.named_at >= job.submitted_at:
        raise TaskOverwriteError(
            f"{base.path} may have data of the job from before the restore, which would count twice: "
            "rename the file, and retry the job"
        )
    tasks = _find_superseded_tasks(state, base_runs, job_id)
    has_finished_run = subtract_task_set(tasks, status.reopened_tasks) != tasks
    has_other_inputs = any(_precedes_exclusion(job, run) for run in base_runs)
    if has_finished_run or has_other_inputs or (tasks and _is_shared(runs, job_id)):
        _record_appends(context, job_id, base.path, _collect_tasks(runs, job_id))
        raise TaskOverwriteError(f"{_describe_superseded_data(base.path, tasks)}: rename the file, and retry the job")
    has_continued = any(run.job_id == job_id and _find_counted_tasks(state, run, job, status) for run in base_runs)
    if tasks and spec.ignores_checkpoints and spec.size > base.size and not has_continued:
        # No retry may move this file aside: the task may continue from a checkpoint that is no output.
        raise TaskOverwriteError(
            f"{_describe_superseded_data(base.path, tasks)}, since the task has read no checkpoint: rename the file, "
            "or let the task read it before it appends, and retry the job"
        )


def derive_task_runs(context: BrokerContext, output: Output, base: Output) -> tuple[TaskRuns, ...]:
    """Return the `task_runs` of `output`, which is an append to `base` or an update of it."""
    state, now = context.state, output.saved_at
    own_run, runs = _build_run(state, output, output.task_index, now), dict[tuple[int, int], TaskRuns]()
    is_changed = (output.size, output.checksum) != (base.size, base.checksum)
    for run in _list_runs(state, base) * bool(base.size) + (own_run,) * is_changed:
        # A lookup in the catalog is slow, so a job that has moved there counts as retryable while it may be.
        if run.job_id and (run.job_id in state.jobs or run.saved_at < now - RETRY_WINDOW):
            found = context.namespace.find_job(run.job_id)
            run = run if found and may_run_again(now, found[1]) else _OTHER_WRITERS
        earlier = runs.get(key := (run.job_id, run.attempt), run)
        runs[key] = replace(earlier, tasks=unite_task_sets(earlier.tasks, run.tasks))
    is_implied = [replace(run, saved_at=own_run.saved_at) for run in runs.values()] == [own_run]
    has_restored_run = any(0 < run.saved_at < state.recovered_at for run in runs.values())
    return () if is_implied and not has_restored_run else tuple(runs.values())


def record_shared_file(context: BrokerContext, output: Output, replaced: Output) -> None:
    """Call this when `output` replaces `replaced`."""
    if not (output.job_id and replaced.size and (status := context.state.job_statuses.get(output.job_id))):
        return
    if parse_job_output_path(output.path)[0] == output.job_id:
        # The version moves aside with the task that has saved it, even if that task has changed no byte.
        own_run = _build_run(context.state, output, output.task_index, output.saved_at)
        runs = (own_run, *_list_runs(context.state, output), *_list_runs(context.state, replaced))
        tasks = _collect_tasks(runs, output.job_id)
        paths = _add_path(status.coupled_paths, output.path)
        updated = replace(status, coupled_tasks=unite_task_sets(status.coupled_tasks, tasks), coupled_paths=paths)
        if count_task_set(tasks) > 1 and updated != status:
            context.apply(updated)
    elif (tasks := _collect_tasks(output.task_runs, output.job_id)) and _is_shared(output.task_runs, output.job_id):
        _record_appends(context, output.job_id, output.path, tasks)


def record_removed_results(context: BrokerContext, now: float, identity: Identity, outputs: list[Output]) -> None:
    """Call this before `outputs` lose their names. A retry of their unfinished jobs must save them again."""
    state, tasks_by_job = context.state, defaultdict[int, bytes](bytes)
    # A superseded run's file that has not moved aside may be the result of the run that resumed from it.
    results = [output for output in outputs if not output.path.split("/")[3].startswith(MOVED_OUTPUT_PREFIX)]
    unattributed_outputs = defaultdict[int, list[Output]](list)
    for output in results:
        if output.job_id and output.job_id != identity.job_id and _has_unknown_task(output):
            unattributed_outputs[output.job_id].append(output)
    for run in (run for output in results for run in _list_runs(state, output)):
        if run.job_id not in (0, identity.job_id):
            tasks_by_job[run.job_id] = unite_task_sets(tasks_by_job[run.job_id], run.tasks)
    job_ids = sorted({*tasks_by_job, *unattributed_outputs})
    for job, status in list(filter(None, map(context.namespace.find_job, job_ids))):
        tasks = unite_task_sets(tasks_by_job[job.job_id], _find_possible_writers(job, unattributed_outputs[job.job_id]))
        tasks = subtract_task_set(tasks, encode_task_set(job.excluded_tasks))
        tasks = unite_task_sets(tasks, status.removed_tasks)
        if tasks != status.removed_tasks and may_run_again(now, status):
            if job.job_id not in state.jobs:
                context.apply(job)
            context.apply(replace(status, removed_tasks=tasks))


def _list_shared_outputs(namespace: Namespace, status: JobStatus) -> list[tuple[Output, bytes]]:
    """Return the outputs that now have the job's recorded paths, each with the tasks that may have written it."""
    tasks_by_path = dict.fromkeys(status.appended_paths or (), status.appending_tasks)
    tasks_by_path |= dict.fromkeys(status.coupled_paths, status.coupled_tasks)
    return [(output, tasks) for path, tasks in tasks_by_path.items() if (output := namespace.get_output(path))]


def attribute_replaced_files(context: BrokerContext, job: Job, status: JobStatus) -> None:
    """Call this before any task is reopened: a user's replacement of a shared file may keep its tasks' data."""
    # Only a user whom `plan_append_undo` has asked for it is trusted to have removed that of the unfinished tasks.
    was_requested = status.reason_code == "output_failed" and status.started_at is None
    removed_tasks = unite_task_sets(get_unfinished_tasks(job, status), encode_task_set(job.excluded_tasks))
    for output, tasks in _list_shared_outputs(context.namespace, status):
        runs, kept_tasks = _list_runs(context.state, output), subtract_task_set(tasks, removed_tasks * was_requested)
        if output.size and kept_tasks and not _collect_tasks(runs, job.job_id):
            run = TaskRuns(job.job_id, status.attempt, kept_tasks, context.state.time)
            context.apply(replace(output, task_runs=(*runs, run)))


def reopen_shared_tasks(namespace: Namespace, job: Job, status: JobStatus) -> JobStatus:
    """Return `status` without the finished tasks that share an output with an unfinished one."""
    paths = status.appended_paths or ()
    # A file that stays, because it has another writer's data, keeps the data of the finished tasks.
    if len(paths) == MAX_APPENDED_PATH_COUNT or not all(
        output and _has_other_writers(output, job.job_id) for output in map(namespace.get_output, paths)
    ):
        coupled = replace(status, coupled_tasks=unite_task_sets(status.coupled_tasks, status.appending_tasks))
        if (reopened := reopen_coupled_tasks(job, coupled)) is not coupled:
            return reopened
    return reopen_coupled_tasks(job, status)


def plan_append_undo(context: BrokerContext, job_id: int) -> tuple[list[Output], str | None]:
    """Return the shared outputs to move aside before the job's next attempt, and why that must not start, if so."""
    outputs, reason, state = [], None, context.state
    for output, _ in _list_shared_outputs(context.namespace, state.job_statuses[job_id]):
        runs = _list_runs(state, output)
        if not (tasks := _find_superseded_tasks(state, runs, job_id)):
            continue
        if _has_other_writers(output, job_id) or subtract_task_set(_collect_tasks(runs, job_id), tasks):
            advice = "rename the file, or replace it with a copy without that data, and retry the job"
            reason = f"{_describe_superseded_data(output.path, tasks)}, and another writer's data: {advice}"
        else:
            outputs.append(output)
    return outputs, reason
