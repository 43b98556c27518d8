"""Tracks which runs of tasks have data in an output, so that no run's data counts twice or goes missing."""

import itertools
from collections import defaultdict

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.errors import TaskOverwriteError
from costage.model.identity import Identity
from costage.model.jobs import Job, JobStatus
from costage.model.paths import get_job_output_directory
from costage.model.records import Output, TaskRuns
from costage.model.state import ClusterState
from costage.model.tasks import (
    MAX_TASK_COUNT,
    count_finished_tasks,
    count_tasks,
    encode_task_set,
    intersect_task_sets,
    reopen_tasks,
    subtract_task_set,
    unite_task_sets,
)
from costage.store.log.environments import RETRY_WINDOW, may_run_again
from costage.store.names.job_outputs import find_writer_tasks, require_unchanged_inputs
from costage.store.names.namespace import MAX_SCANNED_ENTRY_COUNT, Namespace

MOVED_OUTPUT_PREFIX = "earlier-attempt"
"""It begins both names that `move_aside` uses in a user's directory."""
_OTHER_WRITERS = TaskRuns(0, 0, b"", 0.0)
"""Writers that never run again."""


def _build_run(state: ClusterState, writer: Identity | Output, task_index: int | None, now: float) -> TaskRuns:
    """The run has no `tasks` if its writer is an unknown task, as in release 0.1."""
    job = state.jobs.get(writer.job_id or 0)
    task_count = count_tasks(job) if job else MAX_TASK_COUNT
    if writer.job_id is None or not task_count:
        return _OTHER_WRITERS
    indexes = [task_index] if task_index is not None and task_index in range(task_count) else []
    return TaskRuns(writer.job_id, writer.attempt, encode_task_set(indexes), now)


def _list_runs(state: ClusterState, output: Output) -> tuple[TaskRuns, ...]:
    # Release 0.2 recorded only the last of several tasks.
    task_index = None if output.has_several_writers else output.task_index
    return output.task_runs or (_build_run(state, output, task_index, output.saved_at),)


def _is_earlier_attempt(state: ClusterState, run: TaskRuns, attempt: int) -> bool:
    # A retry after a restore can repeat the number of an attempt that followed the backup.
    return run.attempt != attempt or run.saved_at < state.recovered_at


def check_task_update(state: ClusterState, identity: Identity, task_index: int | None, base: Output) -> None:
    """Raise if a task would append to, or update, data of its own earlier run that it may not continue."""
    job, status = state.jobs.get(identity.job_id or 0), state.job_statuses.get(identity.job_id or 0)
    if not (job and status and status.attempt and base.size and count_tasks(job)):
        return
    all_tasks = encode_task_set(range(count_tasks(job)))
    own_tasks = _build_run(state, identity, task_index, state.time).tasks or all_tasks
    runs = [run for run in _list_runs(state, base) if run.job_id == job.job_id]
    # The runs of a completed job are forgotten, and a restore can undo its completion.
    may_have_own_data = status.was_completed and not runs and base.named_at >= job.submitted_at
    if not may_have_own_data and not any(
        intersect_task_sets(run.tasks or all_tasks, own_tasks) and _is_earlier_attempt(state, run, status.attempt)
        for run in runs
    ):
        return
    require_unchanged_inputs(job, base, TaskOverwriteError)
    must_restart = intersect_task_sets(own_tasks, status.reopened_tasks)
    if must_restart or not job.spec.is_resumable:
        raise TaskOverwriteError(
            f"{base.path} may have data of an earlier run of task {task_index}, which would count twice: rename the "
            "file and retry the job"
            + (", or retry it with --resumable if the task continues that data" * (not must_restart))
        )


def derive_task_runs(
    context: BrokerContext, output: Output, base: Output, *, has_own_data: bool
) -> tuple[TaskRuns, ...]:
    """Return the `task_runs` of `output`, which has the data of `base`."""
    state, now = context.state, output.saved_at
    own_run, runs = _build_run(state, output, output.task_index, now), dict[tuple[int, int, bool], TaskRuns]()
    for run in _list_runs(state, base) * bool(base.size) + (own_run,) * has_own_data:
        # A lookup in the catalog is slow, so a job that has moved there counts as retryable while it may be.
        if run.job_id and (run.job_id in state.jobs or run.saved_at < now - RETRY_WINDOW):
            found = context.namespace.find_job(run.job_id)
            run = run if found and may_run_again(now, found[1]) else _OTHER_WRITERS
        earlier = runs.get(key := (run.job_id, run.attempt, bool(run.tasks)), run)
        runs[key] = replace(earlier, tasks=unite_task_sets(earlier.tasks, run.tasks))
    is_implied = [replace(run, saved_at=own_run.saved_at) for run in runs.values()] == [own_run]
    has_restored_run = any(0 < run.saved_at < state.recovered_at for run in runs.values())
    return () if is_implied and not has_restored_run else tuple(runs.values())


def record_side_effect(context: BrokerContext, output: Output, base: Output) -> None:
    """Call this when `output` has changed `base` by an append or an update.

    Unless one run has made both, no task of the job can be taken out of the file again.
    """
    state = context.state
    own_run = _build_run(state, output, output.task_index, output.saved_at)
    is_own_file = all(
        (run.job_id, run.tasks) == (own_run.job_id, own_run.tasks)
        and not _is_earlier_attempt(state, run, own_run.attempt)
        for run in _list_runs(state, base)
    )
    if own_run.job_id in state.jobs and not is_own_file:
        job, status = state.jobs[own_run.job_id], state.job_statuses[own_run.job_id]
        tasks = find_writer_tasks(output, job.job_id, count_tasks(job))
        tasks = encode_task_set(range(count_tasks(job))) if tasks is None else tasks
        if subtract_task_set(tasks, status.appending_tasks):
            context.apply(replace(status, appending_tasks=unite_task_sets(status.appending_tasks, tasks)))


def record_removed_results(context: BrokerContext, now: float, identity: Identity, outputs: list[Output]) -> None:
    """Call this before `outputs` lose their names. A retry of their unfinished jobs must save them again."""
    outputs_by_job = defaultdict[int, list[Output]](list)
    # A superseded run's file that has not moved aside may be the result of the run that resumed from it.
    for output in (each for each in outputs if not each.path.split("/")[3].startswith(MOVED_OUTPUT_PREFIX)):
        for job_id in {run.job_id for run in _list_runs(context.state, output)} - {0, identity.job_id}:
            outputs_by_job[job_id].append(output)
    for job, status in list(filter(None, map(context.namespace.find_job, sorted(outputs_by_job)))):
        tasks, all_tasks = b"", encode_task_set(range(count_tasks(job)))
        for output in outputs_by_job[job.job_id]:
            writer_tasks = find_writer_tasks(output, job.job_id, count_tasks(job))
            tasks = unite_task_sets(tasks, all_tasks if writer_tasks is None else writer_tasks)
        tasks = unite_task_sets(subtract_task_set(tasks, encode_task_set(job.excluded_tasks)), status.removed_tasks)
        if tasks != status.removed_tasks and may_run_again(now, status):
            if job.job_id not in context.state.jobs:
                context.apply(job)
            context.apply(replace(status, removed_tasks=tasks))


def reopen_unknown_writers(namespace: Namespace, job: Job, status: JobStatus) -> JobStatus:
    """Return `status` without finished tasks if any task may have saved a file of the job's directory."""
    task_count = count_tasks(job)
    outputs = namespace.iterate_outputs(get_job_output_directory(job.user, job.job_id))
    if count_finished_tasks(job, status) and any(
        output.size and find_writer_tasks(output, job.job_id, task_count) is None
        for output in itertools.islice(outputs, MAX_SCANNED_ENTRY_COUNT)
    ):
        return reopen_tasks(job, status, encode_task_set(set(range(task_count)) - set(job.excluded_tasks)))
    return status
