"""What the pilots and the compute backend are told about a job."""

import secrets
from collections.abc import Iterable

from costage.agent.compute.backends.base import Allocation
from costage.agent.compute.directories import LaunchRecord
from costage.agent.compute.records import AttemptOpened
from costage.agent.compute.tracker import Attempt
from costage.model.config import ClusterConfig
from costage.model.errors import PathNotFoundError
from costage.model.jobs import Job
from costage.model.records import FileInfo
from costage.model.shares import count_file_arguments, split_workers
from costage.model.tasks import count_tasks, encode_task_set, split_tasks
from costage.protocol.api.pilot_api import Launch, Share
from costage.protocol.job_description import describe_job

# The submitter's token would take precedence over the job's, and its Slurm allocation or task is not the job's.
_DROPPED_PREFIXES = ("BEARER_TOKEN", "SLURM_", "COSTAGE_TASK_")
_FIRST_PATH_COUNT = 4
_MAX_FIRST_PATH_COUNT = 1024


def _build_shares(job: Job, attempt: Attempt, files: list[FileInfo]) -> list[Share]:
    if missing_count := len(job.file_ids) - len(files):
        raise PathNotFoundError(f"{missing_count} input files were removed or overwritten after the job's submission")
    shares = split_tasks(job, [file.size for file in files])
    thread_counts = [1] * len(shares) if job.spec.files_per_task else split_workers(job.worker_count, len(shares))
    return [
        Share(index, thread_counts[index], [files[file_index].path for file_index in shares[index]])
        for index in attempt.share_indexes
    ]


def list_first_paths(shares: Iterable[Share]) -> list[str]:
    """Return the paths that a pilot gets located, in the order in which its workers will open them."""
    ranked_paths = [
        (index / share.thread_count, path)
        for share in shares
        for index, path in enumerate(share.paths[: _FIRST_PATH_COUNT * share.thread_count])
    ]
    return [path for _, path in sorted(ranked_paths)[:_MAX_FIRST_PATH_COUNT]]


def build_launch_record(
    job: Job, attempt: Attempt, files: list[FileInfo], site_variables: dict[str, str], config: ClusterConfig
) -> LaunchRecord:
    """`files` are those of `job.file_ids` that still exist."""
    shares = _build_shares(job, attempt, files)
    inherited = {name: value for name, value in job.spec.environment.items() if not name.startswith(_DROPPED_PREFIXES)}
    variables = {
        "COSTAGE_JOB_ID": str(job.job_id),
        "COSTAGE_WORKER_COUNT": str(min(job.worker_count, count_tasks(job))),
        "COSTAGE_TASK_COUNT": str(count_tasks(job)),
        "COSTAGE_SUBMIT_DIRECTORY": job.spec.working_directory,
    }
    list_size = max(sum(len(path.encode()) + 64 for path in share.paths) for share in shares)
    launch = Launch(
        job=describe_job(job, attempt.attempt, attempt.retry_id or ""),
        environment=inherited | site_variables | variables,
        grace_period=config.grace_period,
        max_argument_size=list_size * count_file_arguments(job.spec.command),
        has_gateways=bool(config.gateways),
    )
    thread_count = max(share.thread_count for share in shares)
    memory_size = job.spec.memory_size and job.spec.memory_size * thread_count
    allocation = Allocation((job.spec.cpu_count or 1) * thread_count, memory_size, job.time_limit)
    return LaunchRecord(
        1, job.user, secrets.token_hex(32), allocation, launch, {share.index: share for share in shares}
    )


def build_opening(attempt: Attempt, record: LaunchRecord, holds_idle_slots: bool) -> AttemptOpened:
    if attempt.max_width:
        thread_counts = dict.fromkeys(range(min(attempt.max_width, record.launch.job.task_count)), 1)
    else:
        thread_counts = {index: share.thread_count for index, share in record.tasks.items()}
    tasks = encode_task_set(record.tasks)
    return AttemptOpened(
        1, attempt.retry_id, attempt.on_revoke, tasks, thread_counts, not attempt.max_width, holds_idle_slots
    )
