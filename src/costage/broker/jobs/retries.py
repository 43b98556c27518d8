"""What a retry may change about a job: its resources, and the files of its unfinished tasks."""

import contextlib
import itertools
import math

from msgspec.structs import asdict, replace

from costage.broker.context import BrokerContext
from costage.broker.jobs.specs import count_worker_slots, validate_spec
from costage.broker.tape.catalog_changes import get_file_sizes
from costage.model.errors import ConflictError, PathNotFoundError, UsageError
from costage.model.identity import Identity
from costage.model.jobs import ANY_SITE, ExcludedFile, Job, JobKind, JobState, JobStatus
from costage.model.paths import get_job_output_directory
from costage.model.patterns import may_select_path
from costage.model.tasks import (
    count_tasks,
    encode_task_set,
    get_unfinished_tasks,
    list_original_indexes,
    list_unfinished_tasks,
    split_tasks,
    subtract_task_set,
    unite_task_sets,
    update_excluded_tasks,
)
from costage.model.units import format_duration
from costage.protocol.api.job_api import ResourceChanges
from costage.store.names.job_outputs import require_unchanged_inputs
from costage.store.names.namespace import MAX_SCANNED_ENTRY_COUNT, Namespace
from costage.store.names.output_names import select_rerun_outputs


def require_unread_outputs(context: BrokerContext, job: Job, status: JobStatus) -> None:
    """Raise if the retry would move aside an input of a running job, or keep data of an excluded file in the result."""
    directory = get_job_output_directory(job.user, job.job_id)
    outputs = list(itertools.islice(context.namespace.iterate_outputs(directory), MAX_SCANNED_ENTRY_COUNT))
    paths = {each.file_id: each.path for each in select_rerun_outputs(job, status, outputs)}
    for output in outputs if status.appending_tasks else ():
        if output.file_id not in paths:
            require_unchanged_inputs(job, output)
    for reader_id, reader in context.state.job_statuses.items() if paths else ():
        if reader.state is JobState.RUNNING and (file_ids := paths.keys() & context.state.jobs[reader_id].file_ids):
            raise ConflictError(f"{paths[min(file_ids)]} is an input of job {reader_id}: retry when that has ended")


def require_stopped_workers(context: BrokerContext, now: float, job: Job, status: JobStatus) -> None:
    """Tasks at a silent site run until their time limit, in the directory in which a retry would run too."""
    if not job.spec.uses_shared_directory or status.attempt not in status.unreported_attempts:
        return
    remaining_time = (status.started_at or 0.0) + job.time_limit - now
    if remaining_time > 0 and any(
        site.name == status.site
        and now - context.agent_report_times.get(site.name, -math.inf) > context.config.server_lost_timeout
        for site in context.config.sites
    ):
        raise ConflictError(
            f"the workers of job {job.job_id} may still write in its directory: retry it when the agent of "
            f"{status.site} reports again, or in {format_duration(remaining_time)}"
        )


def change_resources(context: BrokerContext, job: Job, resources: ResourceChanges) -> Job:
    if not resources.site and job.site not in (ANY_SITE, *(site.name for site in context.config.sites)):
        raise UsageError(f"the site {job.site} of job {job.job_id} was removed from the cluster: retry it with --site")
    if not (changes := {name: value for name, value in asdict(resources).items() if value is not None}):
        return job
    validate_spec(spec := replace(job.spec, **changes))
    worker_count, site = resources.worker_count or job.worker_count, resources.site or job.site
    if job.is_resolved and spec.files_per_task:
        worker_count = min(worker_count, count_tasks(job))
    elif job.file_ids and spec.kind is JobKind.COMPUTE and worker_count != job.worker_count:
        raise UsageError(
            f"the {job.worker_count} workers of job {job.job_id} define its shares: "
            "only a job with --files-per-task can be retried with other --workers"
        )
    return replace(
        job,
        spec=spec,
        submitted_options={name: getattr(job.spec, name) for name in changes} | job.submitted_options,
        site=site if site == ANY_SITE else context.config.get_site(site).name,
        worker_count=worker_count,
        rate=resources.rate or job.rate,
        time_limit=resources.time_limit or job.time_limit,
        slots_per_worker=count_worker_slots(context.config, site, spec),
    )


def _resolve_exclusion(namespace: Namespace, identity: Identity, job: Job, dataset: tuple[str, ...]) -> dict[int, str]:
    """Return the paths that `dataset` selects, by file id, also those of the job's files that left the catalog."""
    removed_paths = namespace.catalog.find_removed_paths(
        [*job.file_ids, *(file.file_id for file in job.excluded_files)]
    )
    paths: dict[int, str] = {}
    other_patterns = []
    for pattern in dataset:
        if matches := {file_id: path for file_id, path in removed_paths.items() if may_select_path(pattern, path)}:
            paths |= matches
            with contextlib.suppress(PathNotFoundError):
                files = namespace.resolve_dataset([pattern], identity, allow_incomplete=True)
                paths |= {file.file_id: file.path for file in files}
        else:
            other_patterns.append(pattern)
    if other_patterns:  # Only a few searches can be paused at once, so these share one.
        files = namespace.resolve_dataset(other_patterns, identity, allow_incomplete=True, may_pause=True)
        paths |= {file.file_id: file.path for file in files}
    return paths


def exclude_files(
    namespace: Namespace, identity: Identity, job: Job, status: JobStatus, dataset: tuple[str, ...], last_attempt: int
) -> tuple[Job, JobStatus]:
    """Remove the files of `dataset` from the job, after its `last_attempt`. Every other file stays in its task."""
    paths, size_table = _resolve_exclusion(namespace, identity, job, dataset), get_file_sizes(namespace, job.file_ids)
    removed_ids = set(job.file_ids) - size_table.keys()
    if remaining_count := len(removed_ids - paths.keys()):
        raise ConflictError(f"{remaining_count} input files of job {job.job_id} were removed, and are not excluded")
    removed_size = (job.total_size - sum(size_table.values())) // max(len(removed_ids), 1)
    sizes = [size_table.get(file_id, removed_size) for file_id in job.file_ids]
    earlier_unfinished_tasks = get_unfinished_tasks(job, status)
    if has_unknown_shares := len(removed_ids) > 1 and not job.spec.files_per_task:
        # The shares depend on the sizes, of which only the sum is known.
        status = replace(status, finished_tasks=b"", worker_indexes=None, failed_worker_indexes=())
    indexes = {index for index, file_id in enumerate(job.file_ids) if file_id in paths}
    if not indexes and not any(file.file_id in paths for file in job.excluded_files):
        raise PathNotFoundError(f"--exclude {dataset[0]} matches no input file of job {job.job_id}")
    if indexes.issuperset(range(job.primary_count)):
        raise UsageError(f"--exclude matches all {job.primary_count} files of job {job.job_id}")
    tasks = split_tasks(job, sizes) if count_tasks(job) else []
    finished_tasks = set(range(len(tasks))).difference(list_unfinished_tasks(job, status))
    for task_index in sorted(finished_tasks):
        for index in indexes.intersection(tasks[task_index]):
            raise ConflictError(
                f"cannot exclude {paths[job.file_ids[index]]}: it is in the result of the finished task {task_index}"
            )
    changed_tasks = {task_index for task_index, task in enumerate(tasks) if not indexes.isdisjoint(task)}
    skips_task = any(indexes.issuperset(tasks[task_index]) for task_index in changed_tasks)
    if skips_task and status.unreported_attempts and not (job.spec.all_output_globs or job.spec.uses_shared_directory):
        # The excluded task may still run and change the submit directory. Only a later attempt's tasks fence it.
        finished_tasks, status = set(), replace(status, worker_indexes=None, failed_worker_indexes=())
        status = replace(status, unreported_attempts=())
    original_indexes = [*list_original_indexes(job), *[None] * job.secondary_count]
    excluded = [ExcludedFile(original_indexes[index], job.file_ids[index], sizes[index]) for index in sorted(indexes)]
    reduced_tasks = encode_task_set(range(len(tasks)) if has_unknown_shares else changed_tasks)
    # A finished task that runs again must start from the beginning.
    rerun_tasks = encode_task_set(set(range(len(tasks))).difference(finished_tasks, job.excluded_tasks))
    reopened_tasks = subtract_task_set(rerun_tasks, earlier_unfinished_tasks)
    status = replace(status, reopened_tasks=unite_task_sets(status.reopened_tasks, reopened_tasks))
    reduced_tasks = unite_task_sets(reduced_tasks, job.reduced_tasks.get(last_attempt, b""))
    job = replace(
        job,
        file_ids=tuple(file_id for file_id in job.file_ids if file_id not in paths),
        total_size=sum(sizes) - sum(file.size for file in excluded),
        secondary_count=job.secondary_count - sum(index >= job.primary_count for index in indexes),
        excluded_files=(*job.excluded_files, *excluded),
        reduced_tasks=job.reduced_tasks | {last_attempt: reduced_tasks},
    )
    job = update_excluded_tasks(job, [size for index, size in enumerate(sizes) if index not in indexes])
    return job, replace(status, finished_tasks=encode_task_set(finished_tasks.union(job.excluded_tasks)))
