"""What a dispatcher tells the job tracker about a running attempt."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from costage.model.jobs import MAX_USAGE_VALUE, BackendWait, WorkerUsage

_SUMMED_FIELDS = ("read_size", "wait_time", "fault_wait_time", "cpu_time", "run_time")


class JobProgress(msgspec.Struct, frozen=True):
    """`JobReport` describes the fields."""

    started_tasks: bytes = b""
    exited_tasks: bytes = b""
    finished_tasks: bytes = b""
    held_worker_count: int | None = None
    grant_version: int = 0
    usages: tuple[WorkerUsage, ...] = ()
    backend_wait: BackendWait | None = None


def add_usages(earlier: dict[int, WorkerUsage], later: Iterable[WorkerUsage]) -> dict[int, WorkerUsage]:
    """Return the totals by worker index, with the state in `later`."""
    usages = dict(earlier)
    for usage in later:
        if previous := earlier.get(usage.index):
            totals = {
                name: min(getattr(previous, name) + getattr(usage, name), MAX_USAGE_VALUE) for name in _SUMMED_FIELDS
            }
            usage = replace(usage, peak_memory_size=max(previous.peak_memory_size, usage.peak_memory_size), **totals)
        rate = min(usage.read_size / usage.run_time, MAX_USAGE_VALUE) if usage.run_time else 0.0
        usages[usage.index] = replace(usage, rate=rate)
    return usages
