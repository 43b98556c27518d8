"""The raw events of one run, from any runner. Times are Unix seconds, or a simulator's clock."""

from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from benchmarks.goodput.worker import WorkerResult
from benchmarks.goodput.workload import Workload
from costage.testbed.hard_disk import DiskCounters


class StatusChange(msgspec.Struct, frozen=True):
    time: float
    reason_code: str
    has_files_on_tape: bool


class JobResult(msgspec.Struct):
    name: str
    submit_time: float
    end_time: float
    """When the submitter learned the final state."""
    state: str
    reason: str = ""
    job_id: int = 0
    first_estimated_start: float | None = None
    admitted_estimated_start: float | None = None
    """The first estimate of the start that the submitter received, and the first one after admission."""
    admit_time: float | None = None
    are_outputs_saved: bool = False
    workers: list[WorkerResult] = []
    launch_time: float | None = None
    remote_fraction: float = 0.0
    """With `launch_time`, as the broker reports them. They explain a run, and enter no figure."""
    has_remote_start: bool = False
    """A worker's first file is remote. Only the cluster model records this."""
    statuses: list[StatusChange] = []
    """What the job waited for, as the broker reports it."""
    has_starved_task: bool = False
    """The logs of a completed job lack the waits of a run that was stopped and repeated."""

    def record_status(self, time: float, reason_code: str, recall_size: int) -> None:
        change = StatusChange(time, reason_code, recall_size > 0)
        if not self.statuses or replace(self.statuses[-1], time=time) != change:
            self.statuses.append(change)


class Sample(msgspec.Struct, frozen=True):
    time: float
    received_sizes: dict[str, int]
    """By site, the bytes that the link shapers have delivered to it so far."""
    cache_sizes: dict[str, int]
    """By site, the bytes on its cache disks."""
    cpu_fraction: float = 0.0
    """The busiest machine's processor use since the previous sample."""
    cpu_times: dict[str, float] = {}
    """By role, the processor seconds so far."""
    link_sizes: dict[str, int] = {}
    """By `SOURCE DESTINATION`, the bytes that the link's shaper has delivered so far."""
    interface_sizes: dict[str, int] = {}
    """By `HOST sent` and `HOST received`, the bytes so far."""
    disks: dict[str, DiskCounters] = {}
    """By server."""
    exited_processes: list[str] = []
    """The services that have ended, although no fault has killed them."""


class RunRecord(msgspec.Struct, frozen=True):
    system: str
    workload: Workload
    start_time: float
    jobs: list[JobResult]
    """In the order of `workload.jobs`."""
    tape_events: list[dict[str, Any]]
    """As `TapeLibrary.read_log` returns them."""
    samples: list[Sample] = []
    version: int = 2


def save_record(record: RunRecord, path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(msgspec.json.encode(record))


def load_record(path: Path) -> RunRecord:
    return msgspec.json.decode(path.read_bytes(), type=RunRecord)
