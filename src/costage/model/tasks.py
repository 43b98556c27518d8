"""Which tasks of a job are finished. A task is one run of the command; a finished one never runs again."""

from collections.abc import Iterable

from msgspec.structs import replace

from costage.model.jobs import Job, JobKind, JobState, JobStatus


def count_tasks(job: Job) -> int:
    if job.spec.kind is not JobKind.COMPUTE:
        return 0
    return min(job.spec.process_count or job.worker_count, job.worker_count)


def encode_task_set(task_indexes: Iterable[int]) -> bytes:
    """Return a bitmap with bit `index % 8` of byte `index // 8` set for each index: 125 bytes for 1,000 tasks."""
    mask = sum(1 << index for index in set(task_indexes))
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def decode_task_set(bitmap: bytes) -> set[int]:
    return {8 * offset + bit for offset, byte in enumerate(bitmap) for bit in range(8) if byte >> bit & 1}


def list_unfinished_tasks(job: Job, status: JobStatus) -> list[int]:
    if status.state is JobState.COMPLETED:
        return []
    finished_indexes = decode_task_set(status.finished_tasks)
    indexes = status.failed_worker_indexes or status.worker_indexes or range(count_tasks(job))
    return [index for index in indexes if index not in finished_indexes]


def add_finished_tasks(status: JobStatus, task_indexes: Iterable[int]) -> JobStatus:
    return replace(status, finished_tasks=encode_task_set(decode_task_set(status.finished_tasks).union(task_indexes)))
