"""Which tasks of a job are finished. A task is one run of the command; a finished one never runs again."""

from collections.abc import Iterable

from msgspec.structs import replace

from costage.model.jobs import Job, JobKind, JobState, JobStatus


def count_tasks(job: Job) -> int:
    if job.spec.kind is not JobKind.COMPUTE:
        return 0
    if job.spec.files_per_task:
        return -(-len(job.file_ids) // job.spec.files_per_task)
    return min(job.spec.process_count or job.worker_count, job.worker_count)


def get_task_slice(files_per_task: int, task_index: int) -> slice:
    """Return the positions of a task's files in `Job.file_ids`."""
    return slice(task_index * files_per_task, (task_index + 1) * files_per_task)


def _encode_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def _decode_mask(bitmap: bytes) -> int:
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
    return _encode_mask(_decode_mask(first) | _decode_mask(second))


def subtract_task_set(bitmap: bytes, removed: bytes) -> bytes:
    return _encode_mask(_decode_mask(bitmap) & ~_decode_mask(removed))


def count_task_set(bitmap: bytes) -> int:
    return _decode_mask(bitmap).bit_count()


def get_unfinished_tasks(job: Job, status: JobStatus) -> bytes:
    if status.state is JobState.COMPLETED:
        return b""
    # Release 0.1 recorded only these indexes.
    indexes = None if job.spec.files_per_task else status.failed_worker_indexes or status.worker_indexes
    candidates = encode_task_set(indexes) if indexes else _encode_mask((1 << count_tasks(job)) - 1)
    return subtract_task_set(candidates, status.finished_tasks)


def list_unfinished_tasks(job: Job, status: JobStatus) -> list[int]:
    return sorted(decode_task_set(get_unfinished_tasks(job, status)))


def count_finished_tasks(job: Job, status: JobStatus) -> int:
    return count_tasks(job) - count_task_set(get_unfinished_tasks(job, status))


def add_finished_tasks(status: JobStatus, task_indexes: Iterable[int]) -> JobStatus:
    return replace(status, finished_tasks=unite_task_sets(status.finished_tasks, encode_task_set(task_indexes)))
