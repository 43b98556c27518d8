"""Which files any waiting job needs. The eviction order knows only the front of the queue, as of the latest round."""

from collections import Counter

import numpy as np

from costage.model.jobs import Job, JobState, JobStatus
from costage.model.state import Change, ClusterState
from costage.scheduler.cache.replica_index import ReplicaColumns


class WaitingFiles:
    """Maintains `ReplicaColumns.waiting_counts`."""

    def __init__(self, state: ClusterState, index: ReplicaColumns) -> None:
        self._state, self._index = state, index
        self._file_ids: dict[int, tuple[int, ...]] = {}
        """By the id of each counted job."""
        self._job_counts = Counter[int]()
        """By the identity of a tuple of file ids, which the jobs of a production share."""
        for status in state.job_statuses.values():
            self._observe_change(None, status)
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(record := new or old, Job | JobStatus):
            job, status = self._state.jobs.get(record.job_id), self._state.job_statuses.get(record.job_id)
            if not (job and status) or status.state.is_final:
                self.release_job(record.job_id)
            elif (status.state is JobState.QUEUED or not old) and self._file_ids.get(job.job_id) is not job.file_ids:
                self.release_job(job.job_id)
                self._file_ids[job.job_id] = job.file_ids
                self._count_files(job.file_ids, 1)

    def release_job(self, job_id: int) -> None:
        """Stop counting a job that has ended, or whose booking and position in the queue protect its files."""
        if job_id in self._file_ids:
            self._count_files(self._file_ids.pop(job_id), -1)

    def _count_files(self, file_ids: tuple[int, ...], sign: int) -> None:
        previous_count = self._job_counts.pop(id(file_ids), 0)
        if job_count := previous_count + sign:
            self._job_counts[id(file_ids)] = job_count
        if not (previous_count and job_count):
            indexes = np.array(file_ids, np.int64)
            self._index.extend_columns(int(indexes.max(initial=0)))
            self._index.waiting_counts[indexes] += sign
