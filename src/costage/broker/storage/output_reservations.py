"""The part of each user's output quota that admitted jobs have reserved with `--output-size`, and not used yet."""

from collections import Counter

from costage.model.jobs import Job, JobState, JobStatus
from costage.model.records import Output, Upload, UploadState
from costage.model.state import Change, ClusterState


class OutputReservations:
    """Derived from the state, so a reservation ends with its job and cannot leak."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._used_sizes: Counter[int] = Counter()
        """By job id, without the outputs that have moved into a segment."""
        self._reservations: dict[int | None, tuple[str, int]] = {}
        self._user_sizes: Counter[str] = Counter()
        for table in (state.outputs, state.uploads, state.jobs):
            for record in table.values():
                self._observe_change(None, record)
        state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if not isinstance(new or old, Output | Upload | Job | JobStatus):
            return
        for record, sign in ((old, -1), (new, 1)):
            if isinstance(record, Job | JobStatus):
                self._update_reservation(record.job_id)
            elif isinstance(record, Output | Upload) and record.job_id and _uses_quota(record):
                self._used_sizes[record.job_id] += sign * record.size
                if not self._used_sizes[record.job_id]:
                    del self._used_sizes[record.job_id]
                self._update_reservation(record.job_id)

    def _update_reservation(self, job_id: int) -> None:
        user, size = self._reservations.pop(job_id, ("", 0))
        self._user_sizes[user] -= size
        job, status = self._state.jobs.get(job_id), self._state.job_statuses.get(job_id)
        is_admitted = status and status.state in (JobState.ADMITTED, JobState.RUNNING)
        if job and is_admitted and (size := self.get_unused_size(job)):
            self._reservations[job_id] = job.user, size
            self._user_sizes[job.user] += size

    def _get_used_size(self, job: Job) -> int:
        status = self._state.job_statuses.get(job.job_id)
        return self._used_sizes[job.job_id] + (status.archived_output_size if status else 0)

    def get_unused_size(self, job: Job) -> int:
        return max((job.spec.output_size or 0) - self._get_used_size(job), 0)

    def covers_outputs(self, job: Job) -> bool:
        """Return whether the job's outputs and open uploads are within its reservation."""
        return 0 < self._get_used_size(job) <= (job.spec.output_size or 0)

    def get_sizes_by_user(self) -> Counter[str]:
        return +self._user_sizes

    def sum_other_reservations(self, user: str) -> int:
        return self._user_sizes.total() - self._user_sizes[user]

    def get_reserved_size(self, user: str, excluded_job_id: int | None = None) -> int:
        return self._user_sizes[user] - self._reservations.get(excluded_job_id, ("", 0))[1]


def _uses_quota(record: Output | Upload) -> bool:
    return isinstance(record, Output) or record.state in (UploadState.OPEN, UploadState.STAGED)
