"""What `TaskRunner` knows of a job's attempt."""

import msgspec

from costage.model.jobs import Job
from costage.model.paths import get_job_output_directory, get_task_state_directory
from costage.model.tasks import count_tasks


class JobDescription(msgspec.Struct, frozen=True, kw_only=True):
    job_id: int
    command: tuple[str, ...]
    submit_directory: str
    state_directory: str
    """Inside `submit_directory`. Only a job whose changes return uses it."""
    output_directory: str
    """`/outputs/USER/JOB`"""
    task_count: int = 1
    attempt: int = 0
    retry_id: str = ""
    excluded_tasks: tuple[int, ...] = ()
    output_globs: tuple[str, ...] = ()
    optional_output_globs: tuple[str, ...] = ()
    uses_shared_directory: bool = False

    @property
    def all_output_globs(self) -> tuple[str, ...]:
        return *self.output_globs, *self.optional_output_globs


def describe_job(job: Job, attempt: int, retry_id: str) -> JobDescription:
    spec = job.spec
    return JobDescription(
        job_id=job.job_id,
        command=spec.command,
        submit_directory=spec.working_directory,
        state_directory=get_task_state_directory(spec.working_directory, job.user, job.job_id, job.submitted_at),
        output_directory=get_job_output_directory(job.user, job.job_id),
        task_count=count_tasks(job),
        attempt=attempt,
        retry_id=retry_id,
        excluded_tasks=job.excluded_tasks,
        output_globs=spec.output_globs,
        optional_output_globs=spec.optional_output_globs,
        uses_shared_directory=spec.uses_shared_directory,
    )
