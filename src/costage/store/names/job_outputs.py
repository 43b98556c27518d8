"""Tells which outputs are only part of a result, because their job has not completed or has replaced them."""

import functools
import itertools
import posixpath
from collections.abc import Callable, Collection, Iterator
from fnmatch import fnmatchcase

from msgspec.structs import replace

from costage.model.errors import ConflictError
from costage.model.jobs import Job, JobKind, JobState, JobStatus
from costage.model.paths import (
    EARLIER_ATTEMPTS_NAME,
    OUTPUT_ROOT,
    get_job_output_directory,
    parse_job_output_path,
)
from costage.model.patterns import may_select_path
from costage.model.records import Output
from costage.model.segments import JOB_HISTORY_RETENTION, CatalogSegment
from costage.model.state import Change, ClusterState
from costage.model.tasks import (
    count_tasks,
    decode_task_set,
    encode_task_set,
    intersect_task_sets,
    list_unfinished_tasks,
    unite_task_sets,
)
from costage.protocol.api.user_api import PartialResult

_CACHED_JOB_COUNT = 1024
_SAMPLED_OUTPUT_COUNT = 100
"""Bounds the scan of a directory that a user has named with a number."""
_ALL_TASK_INDEXES = range(10**9)


def find_writer_tasks(output: Output, job_id: int, task_count: int) -> bytes | None:
    """Return the job's tasks whose data `output` has, or None if that may be any of them."""
    # A numbered directory may be a year or a run, so it counts only if no task is known to have written the file.
    directory_job_id, index = parse_job_output_path(output.path)
    is_task_directory = directory_job_id == job_id and index is not None and index < task_count
    directory_task = encode_task_set([index or 0] * is_task_directory)
    if task_sets := [run.tasks or directory_task for run in output.task_runs if run.job_id == job_id]:
        return functools.reduce(unite_task_sets, task_sets) if all(task_sets) else None
    if output.task_runs or output.job_id != job_id:
        return directory_task
    if output.has_several_writers:
        return None
    if output.task_index is None or output.task_index not in range(task_count):
        return directory_task or None
    return encode_task_set([output.task_index])


def require_unchanged_inputs(job: Job, output: Output, error_type: type[ConflictError] = ConflictError) -> None:
    """Raise if `output` has data of a task of `job` from before it lost a file. A checkpoint may count files."""
    runs = [(run.attempt, run.tasks) for run in output.task_runs if run.job_id == job.job_id]
    if not output.task_runs and output.job_id == job.job_id and output.task_index is not None:
        runs = [(output.attempt, encode_task_set([output.task_index]))]
    for (run_attempt, run_tasks), (attempt, tasks) in itertools.product(runs, job.reduced_tasks.items()):
        if output.size and run_attempt <= attempt and (index := _find_common_task(run_tasks, tasks)) is not None:
            raise error_type(
                f"{output.path} has data of an earlier run of task {index}, from before the exclusion of some of its "
                "files: remove or rename the file, and retry the job"
            )


def _find_common_task(first: bytes, second: bytes) -> int | None:
    return min(decode_task_set(intersect_task_sets(first, second)), default=None)


class JobOutputs:
    def __init__(
        self,
        state: ClusterState,
        find_job: Callable[[int], tuple[Job, JobStatus] | None],
        iterate_outputs: Callable[[str], Iterator[Output]],
    ) -> None:
        self._state = state
        self._iterate_outputs = iterate_outputs
        self._find_job = find_job
        # A listing asks about the same job for each of its entries.
        self._get_progress = functools.lru_cache(_CACHED_JOB_COUNT)(self._load_progress)
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        may_lack_job = isinstance(new, Output) and new.job_id and new.job_id not in self._state.jobs
        if may_lack_job or isinstance(new or old, JobStatus | CatalogSegment):
            self._get_progress.cache_clear()

    def _load_progress(self, user: str, job_id: int) -> tuple[Collection[int], int, str]:
        """Return the unfinished tasks of a job of `user`, its task count, and a description of its progress."""
        if (found := self._find_job(job_id)) is None or found[0].user != user:
            if self._is_record_lost(user, job_id):
                return (
                    _ALL_TASK_INDEXES,
                    len(_ALL_TASK_INDEXES),
                    f"a recovery lost the record of job {job_id}, which may not have completed",
                )
            return frozenset(), 0, ""
        if found[0].spec.kind is JobKind.COMPUTE and not found[0].file_ids and found[1].state is not JobState.COMPLETED:
            return (
                _ALL_TASK_INDEXES,
                len(_ALL_TASK_INDEXES),
                f"job {job_id} is {found[1].state}, and all of its tasks are unfinished",
            )
        indexes, task_count = frozenset(list_unfinished_tasks(*found)), count_tasks(found[0])
        reason = f"job {job_id} is {found[1].state}, and {len(indexes)} of its {task_count} tasks are unfinished"
        return indexes, task_count, reason

    def _is_record_lost(self, user: str, job_id: int) -> bool:
        """Return whether a job without a record has saved outputs too recently for its record to have expired."""
        outputs = itertools.islice(self._iterate_outputs(get_job_output_directory(user, job_id)), _SAMPLED_OUTPUT_COUNT)
        oldest_time = self._state.time - JOB_HISTORY_RETENTION
        return any(output.job_id == job_id and output.saved_at > oldest_time for output in outputs)

    def iterate_unfinished_results(
        self, user: str, id_pattern: str, archived_job_ids: list[int]
    ) -> Iterator[PartialResult]:
        """Yield the unfinished jobs whose ids match, newest first."""
        job_ids = {*archived_job_ids, *(job.job_id for job in self._state.jobs.values() if job.user == user)}
        for job_id in sorted(job_ids, reverse=True):
            directory = get_job_output_directory(user, job_id)
            if fnmatchcase(str(job_id), id_pattern) and (result := self.find_partial_result(f"{directory}/*")):
                if any(self._iterate_outputs(directory)):
                    yield result
                elif (found := self._find_job(job_id)) and self._is_result_expected(*found):
                    hint = f"it has saved nothing, and `costage rm -r {directory}` excludes it"
                    yield PartialResult(directory, f"{result.reason}; {hint}", job_id)

    def _is_result_expected(self, job: Job, status: JobStatus) -> bool:
        """A merge of several jobs, or a job that may wait for one, must not refuse the merge's selection."""
        record = self._state.discarded_results.get(job.job_id)
        if job.spec.kind is not JobKind.COMPUTE or (record and record.attempt == status.attempt):
            return False
        datasets, path = self._state.datasets, get_job_output_directory(job.user, job.job_id)
        names = (*job.spec.dataset, *job.spec.secondary)
        patterns = (each for name in names for each in (datasets[name].paths if name in datasets else [name]))
        prefixes = {"/".join(each.split("/", 4)[:4]) for each in patterns if each.startswith(OUTPUT_ROOT)}
        is_merge = any(may_select_path(prefix, path) for prefix in prefixes)
        return not is_merge and (job.is_resolved or not job.after_ids or status.state.is_final)

    def find_output_partial_result(self, output: Output) -> PartialResult | None:
        if not ((result := self.find_partial_result(output.path)) and result.job_id):
            return result
        unfinished_indexes, task_count, _ = self._get_progress(output.path.split("/")[2], result.job_id)
        if unfinished_indexes is _ALL_TASK_INDEXES:
            # Without the job's record, no task is known to be unfinished.
            return replace(result, is_task_unfinished=self._find_job(result.job_id) is not None)
        tasks = find_writer_tasks(output, result.job_id, task_count)
        is_unfinished = tasks is None or any(index in unfinished_indexes for index in decode_task_set(tasks))
        return replace(result, is_task_unfinished=is_unfinished)

    def find_partial_result(self, path: str) -> PartialResult | None:
        user, _, name = path.removeprefix(f"{OUTPUT_ROOT}/").partition("/")
        if user and name.startswith(f"{EARLIER_ATTEMPTS_NAME}/"):
            reason = f"{OUTPUT_ROOT}/{user}/{EARLIER_ATTEMPTS_NAME} has the files of unfinished attempts of jobs"
            return PartialResult(f"{OUTPUT_ROOT}/{user}", reason)
        job_id, task_index = parse_job_output_path(path)
        unfinished_indexes, task_count, reason = self._get_progress(user, job_id) if job_id else ((), 0, "")
        if not (job_id and unfinished_indexes):
            return None
        is_finished = task_index is not None and task_index < task_count and task_index not in unfinished_indexes
        directory = get_job_output_directory(user, job_id) if is_finished else posixpath.dirname(path)
        return PartialResult(directory, reason, job_id)
