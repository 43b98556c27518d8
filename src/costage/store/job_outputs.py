"""Tells which outputs are only part of a result, because their job has not completed or has replaced them."""

import functools
import posixpath
from collections.abc import Callable

from costage.model.jobs import Job, JobStatus
from costage.model.paths import (
    EARLIER_ATTEMPTS_NAME,
    OUTPUT_ROOT,
    get_job_output_directory,
    parse_job_output_path,
)
from costage.model.segments import CatalogSegment
from costage.model.state import Change, ClusterState
from costage.model.tasks import count_tasks, list_unfinished_tasks
from costage.protocol.user_api import PartialResult

_CACHED_JOB_COUNT = 1024


class JobOutputs:
    def __init__(self, state: ClusterState, find_job: Callable[[int], tuple[Job, JobStatus] | None]) -> None:
        self._find_job = find_job
        # A listing asks about the same job for each of its entries.
        self._get_progress = functools.lru_cache(_CACHED_JOB_COUNT)(self._load_progress)
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new or old, JobStatus | CatalogSegment):
            self._get_progress.cache_clear()

    def _load_progress(self, user: str, job_id: int) -> tuple[frozenset[int], str]:
        """Return the unfinished tasks of a job of `user`, and a description of its progress."""
        if (found := self._find_job(job_id)) is None or found[0].user != user:
            return frozenset(), ""
        indexes, task_count = frozenset(list_unfinished_tasks(*found)), count_tasks(found[0])
        return indexes, f"job {job_id} is {found[1].state}, and {len(indexes)} of its {task_count} tasks are unfinished"

    def find_partial_result(self, path: str) -> PartialResult | None:
        user, _, name = path.removeprefix(f"{OUTPUT_ROOT}/").partition("/")
        if user and name.startswith(f"{EARLIER_ATTEMPTS_NAME}/"):
            reason = f"{OUTPUT_ROOT}/{user}/{EARLIER_ATTEMPTS_NAME} has the files of unfinished attempts of jobs"
            return PartialResult(f"{OUTPUT_ROOT}/{user}", reason)
        job_id, task_index = parse_job_output_path(path)
        unfinished_indexes, reason = self._get_progress(user, job_id) if job_id else ((), "")
        if not (job_id and unfinished_indexes):
            return None
        is_finished = task_index is not None and task_index not in unfinished_indexes
        directory = get_job_output_directory(user, job_id) if is_finished else posixpath.dirname(path)
        return PartialResult(directory, reason, job_id)
