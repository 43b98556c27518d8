"""What the supervisors and the compute backend are told about a job."""

from pathlib import Path

from costage.agent.compute.backend import Allocation
from costage.agent.compute.tracker import Attempt
from costage.model.config import SNAPSHOT_FILE_VARIABLE
from costage.model.errors import PathNotFoundError
from costage.model.jobs import Job
from costage.model.paths import get_job_output_directory
from costage.model.shares import split_workers
from costage.model.tasks import count_tasks, split_tasks
from costage.store.namespace import Namespace
from costage.worker.job_description import describe_job
from costage.worker.job_directory import JobDirectory, Launch, Share

# The submitter's token would take precedence over the job's, and its Slurm allocation or task is not the job's.
_DROPPED_PREFIXES = ("BEARER_TOKEN", "SLURM_", "COSTAGE_TASK_")
_FIRST_PATH_COUNT = 4
_MAX_FIRST_PATH_COUNT = 1024


def get_job_directory(root: Path, job_id: int, submitted_at: float, attempt: int) -> JobDirectory:
    return JobDirectory(root / f"{job_id}-{attempt}-{submitted_at * 1000:.0f}")


def build_shares(job: Job, attempt: Attempt, namespace: Namespace) -> list[Share]:
    files = list(namespace.get_files(job.file_ids).values())
    if missing_count := len(job.file_ids) - len(files):
        raise PathNotFoundError(f"{missing_count} input files were removed or overwritten after the job's submission")
    shares = split_tasks(job, [file.size for file in files])
    thread_counts = [1] * len(shares) if job.spec.files_per_task else split_workers(job.worker_count, len(shares))
    return [
        Share(index, thread_counts[index], [files[file_index].path for file_index in shares[index]])
        for index in attempt.share_indexes
    ]


def list_first_paths(shares: list[Share]) -> list[str]:
    """Return the paths that are located at the launch, in the order in which the workers will open them."""
    ranked_paths = [
        (index / share.thread_count, path)
        for share in shares
        for index, path in enumerate(share.paths[: _FIRST_PATH_COUNT * share.thread_count])
    ]
    return [path for _, path in sorted(ranked_paths)[:_MAX_FIRST_PATH_COUNT]]


def build_launch(
    job: Job,
    shares: list[Share],
    directory: JobDirectory,
    site_variables: dict[str, str],
    grace_period: float,
    holds_idle_slots: bool,
    attempt: Attempt,
) -> Launch:
    worker_count = min(job.worker_count, count_tasks(job))
    supervisor_width = 1 if holds_idle_slots else worker_count
    inherited = {name: value for name, value in job.spec.environment.items() if not name.startswith(_DROPPED_PREFIXES)}
    variables = {
        "BEARER_TOKEN_FILE": str(directory.token_path),
        "COSTAGE_LOCATION_FILE": str(directory.locations_path),
        SNAPSHOT_FILE_VARIABLE: str(directory.config_snapshot_path),
        "COSTAGE_JOB_ID": str(job.job_id),
        "COSTAGE_WORKER_COUNT": str(worker_count),
        "COSTAGE_TASK_COUNT": str(count_tasks(job)),
        "COSTAGE_SUBMIT_DIRECTORY": job.spec.working_directory,
    }
    return Launch(
        job=describe_job(job, attempt.attempt, attempt.retry_id or ""),
        command=job.spec.command,
        working_directory=job.spec.working_directory,
        environment=inherited | site_variables | variables,
        shares=shares,
        output_directory=get_job_output_directory(job.user, job.job_id),
        grace_period=grace_period,
        worker_count=worker_count,
        supervisor_width=supervisor_width if job.spec.files_per_task else None,
    )


def build_allocation(job: Job, shares: list[Share]) -> Allocation:
    thread_count = max(share.thread_count for share in shares)
    memory_size = job.spec.memory_size and job.spec.memory_size * thread_count
    return Allocation(len(shares), (job.spec.cpu_count or 1) * thread_count, memory_size, job.time_limit)
