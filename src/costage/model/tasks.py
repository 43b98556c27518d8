"""Which tasks of a job are finished. A task is one run of the command."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from costage.model.jobs import Job, JobKind, JobState, JobStatus
from costage.model.shares import split_shares, split_workers

MAX_TASK_COUNT = 100_000


def count_tasks(job: Job) -> int:
    if job.spec.kind is not JobKind.COMPUTE:
        return 0
    if job.spec.files_per_task:
        return job.spec.task_count or -(-_count_original_files(job) // job.spec.files_per_task)
    return min(job.spec.process_count or job.worker_count, job.worker_count)


def _count_original_files(job: Job) -> int:
    return job.primary_count + sum(file.index is not None for file in job.excluded_files)


def list_original_indexes(job: Job) -> list[int]:
    """Return the index that each file of the dataset had before any exclusion."""
    excluded_indexes = {file.index for file in job.excluded_files}
    return [index for index in range(_count_original_files(job)) if index not in excluded_indexes]


def _split_original_files(job: Job, sizes: Sequence[int]) -> Iterable[Sequence[int]]:
    """Return each task's indexes into the dataset before any exclusion."""
    originals = range(_count_original_files(job))
    if job.spec.task_count:
        return [()] * job.spec.task_count
    if step := job.spec.files_per_task:
        return (originals[start : start + step] for start in originals[::step])
    size_table = {file.index: file.size for file in job.excluded_files}
    size_table.update(zip(list_original_indexes(job), sizes, strict=False))
    thread_counts = split_workers(job.worker_count, job.spec.process_count or job.worker_count)
    return split_shares([size_table.get(original, 0) for original in originals], list(filter(None, thread_counts)))


def split_tasks(job: Job, sizes: Sequence[int]) -> list[list[int]]:
    """Return each task's indexes into `Job.file_ids`, whose files have `sizes`. An exclusion moves no other file."""
    if not job.excluded_files and len(sizes) >= job.primary_count:
        return list(map(list, _split_original_files(job, sizes)))
    indexes = {original: index for index, original in enumerate(list_original_indexes(job)[: len(sizes)])}
    tasks = _split_original_files(job, sizes)
    return [[indexes[original] for original in task if original in indexes] for task in tasks]


def update_excluded_tasks(job: Job, sizes: Sequence[int]) -> Job:
    """Call this after any change of the job's files, which have `sizes`. Other sizes give other shares."""
    excluded_indexes, tasks = {file.index for file in job.excluded_files}, _split_original_files(job, sizes)
    indexes = (index for index, task in enumerate(tasks) if task and excluded_indexes.issuperset(task))
    return replace(job, excluded_tasks=tuple(indexes))


def encode_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def decode_mask(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little")


def encode_task_set(task_indexes: Iterable[int]) -> bytes:
    """Return a bitmap with bit `index % 8` of byte `index // 8` set for each index: 125 bytes for 1,000 tasks."""
    indexes = list(task_indexes)
    bitmap = bytearray(max(indexes, default=-1) // 8 + 1)
    for index in indexes:
        bitmap[index >> 3] |= 1 << (index & 7)
    return bytes(bitmap)


def decode_task_set(bitmap: bytes) -> set[int]:
    return {8 * offset + bit for offset, byte in enumerate(bitmap) if byte for bit in range(8) if byte >> bit & 1}


def unite_task_sets(first: bytes, second: bytes) -> bytes:
    return encode_mask(decode_mask(first) | decode_mask(second))


def subtract_task_set(bitmap: bytes, removed: bytes) -> bytes:
    return encode_mask(decode_mask(bitmap) & ~decode_mask(removed))


def intersect_task_sets(first: bytes, second: bytes) -> bytes:
    return encode_mask(decode_mask(first) & decode_mask(second))


def count_task_set(bitmap: bytes) -> int:
    return decode_mask(bitmap).bit_count()


def get_unfinished_tasks(job: Job, status: JobStatus) -> bytes:
    if status.state is JobState.COMPLETED:
        return b""
    # Release 0.1 recorded only these indexes.
    indexes = None if job.spec.files_per_task else status.failed_worker_indexes or status.worker_indexes
    candidates = encode_task_set(indexes) if indexes else encode_mask((1 << count_tasks(job)) - 1)
    return subtract_task_set(candidates, status.finished_tasks)


def list_unfinished_tasks(job: Job, status: JobStatus) -> list[int]:
    return sorted(decode_task_set(get_unfinished_tasks(job, status)))


def count_finished_tasks(job: Job, status: JobStatus) -> int:
    return count_tasks(job) - count_task_set(get_unfinished_tasks(job, status))


def add_finished_tasks(status: JobStatus, task_indexes: Iterable[int]) -> JobStatus:
    return replace(status, finished_tasks=unite_task_sets(status.finished_tasks, encode_task_set(task_indexes)))


def assign_reruns(job: Job, status: JobStatus) -> dict[int, bytes]:
    """Return the `rerun_tasks` of the attempt that follows `status`."""
    unfinished_tasks = get_unfinished_tasks(job, status)
    reruns = {attempt: subtract_task_set(tasks, unfinished_tasks) for attempt, tasks in status.rerun_tasks.items()}
    return {attempt: tasks for attempt, tasks in (reruns | {status.attempt + 1: unfinished_tasks}).items() if tasks}


def find_counted_attempts(job: Job, status: JobStatus) -> dict[int, int]:
    """Return, for each task of a completed job's result, the attempt before which none of its runs counts."""
    attempts = dict.fromkeys(set(range(count_tasks(job))).difference(job.excluded_tasks), 0)
    for attempt, tasks in status.rerun_tasks.items():
        attempts |= dict.fromkeys(decode_task_set(tasks) & attempts.keys(), attempt)
    return attempts


def find_rerun_refusal(job: Job, status: JobStatus, tasks: bytes) -> str | None:
    """Return why `tasks` must not run again: they have had a side effect, which another run would repeat."""
    if job.spec.is_resumable or not tasks:
        return None
    # The job may have started after the backup from which it was restored.
    if job.spec.uses_shared_directory and (status.started_at is not None or status.reason_code == "restored"):
        effect = "may have changed its --shared-directory"
    elif appending_tasks := intersect_task_sets(tasks, status.appending_tasks):
        tasks, effect = appending_tasks, "has appended to or updated an output that is not that run's alone"
    else:
        return None
    return (
        f"task {min(decode_task_set(tasks))} of job {job.job_id} {effect}, and another run would repeat that: "
        "undo it or let the task continue from it, and then use `costage retry --resumable`"
    )


def reopen_tasks(job: Job, status: JobStatus, tasks: bytes) -> JobStatus:
    unfinished_tasks = get_unfinished_tasks(job, status)
    if not (reopened_tasks := subtract_task_set(tasks, unfinished_tasks)):
        return status
    status = replace(status, reopened_tasks=unite_task_sets(status.reopened_tasks, reopened_tasks))
    all_tasks = encode_task_set(range(count_tasks(job)))
    finished_tasks = subtract_task_set(all_tasks, unite_task_sets(unfinished_tasks, tasks))
    return replace(status, finished_tasks=finished_tasks, failed_worker_indexes=(), worker_indexes=None)
