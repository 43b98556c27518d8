"""Attributes each idle second of a drive and each empty slot to a cause.

The times come from the tape log and the workers. The causes are the `reason_code`s that the submitter saw.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from benchmarks.goodput.record import JobResult, RunRecord

Series = NDArray[np.float64]
"""A mean for each step of a `TimeGrid`."""
_STEP_COUNT = 2000
_DRIVE_CODES = ("cache", "recall_window", "recall_quota", "data_unreachable")
"""If jobs with files on tape wait for several causes, the first of these idles the drives."""
_SLOT_CODES = (
    "launch",
    "save",
    "running",
    "starting",
    "slots",
    "disk_time",
    "scan_rate",
    "link",
    "staging",
    "cache",
    "tape",
)
"""An empty slot goes to the waiting job that is nearest to using it, in this order."""


class Stall(NamedTuple):
    """An interval in which a drive, or all slots of a site, were idle although a job waited for them."""

    duration: float
    start_time: float
    """From the start of the run."""
    resource: str
    cause: str


class Attribution(NamedTuple):
    times: dict[str, float]
    """The seconds of the mean drive or slot, by cause. They add up to the makespan."""
    stalls: list[Stall]


class TimeGrid:
    def __init__(self, start_time: float, makespan: float) -> None:
        self.step = makespan / _STEP_COUNT
        self._edges = start_time + self.step * np.arange(_STEP_COUNT + 1)

    def count_intervals(self, intervals: Iterable[tuple[float, float]]) -> Series:
        """Return how many of the (start, end) `intervals` cover each step."""
        bounds = np.array(list(intervals), np.float64).reshape(-1, 2) - self._edges[0]
        edges, integral = self._edges - self._edges[0], np.zeros(len(self._edges))
        for times, sign in ((np.sort(bounds[:, 0]), 1), (np.sort(bounds[:, 1]), -1)):
            counts = times.searchsorted(edges)
            integral += sign * (counts * edges - np.append(0, times.cumsum())[counts])
        return (np.diff(integral) / self.step).round(6)

    def find_stalls(self, resource: str, is_stalled: NDArray[np.bool_], causes: dict[str, Series]) -> list[Stall]:
        bounds = np.flatnonzero(np.diff(is_stalled, prepend=False, append=False)).reshape(-1, 2).tolist()
        return [
            Stall((end - start) * self.step, start * self.step, resource, _find_main_cause(causes, slice(start, end)))
            for start, end in bounds
        ]

    def sum_times(self, causes: dict[str, Series], resource_count: int) -> dict[str, float]:
        return {cause: float(series.sum()) * self.step / resource_count for cause, series in causes.items()}


def _find_main_cause(causes: dict[str, Series], steps: slice) -> str:
    return max(causes, key=lambda cause: causes[cause][steps].sum())


def _list_waits(result: JobResult) -> list[tuple[float, float, str, bool]]:
    """Return (start, end, code, has files on tape) for each status of the job."""
    times = [result.submit_time, *(status.time for status in result.statuses[1:]), result.end_time]
    values = [(status.reason_code, status.has_files_on_tape) for status in result.statuses] or [("unknown", True)]
    return [(*interval, *value) for interval, value in zip(itertools.pairwise(times), values, strict=True)]


def _divide_series(total: Series, limits: Iterable[tuple[str, Series]]) -> dict[str, Series]:
    """Give each cause in turn as much of `total` as its limit allows."""
    parts: defaultdict[str, Series] = defaultdict(lambda: np.zeros(len(total)))
    for cause, limit in limits:
        part = np.minimum(total, limit).clip(0)
        parts[cause] += part
        total = total - part
    return dict(parts)


def _sort_codes(codes: Iterable[str], order: tuple[str, ...]) -> list[str]:
    return sorted(codes, key=lambda code: (order.index(code) if code in order else len(order), code))


def _list_drive_operations(record: RunRecord) -> dict[str, list[tuple[float, float]]]:
    """Return by drive each mount, and each pass over a file from its seek to its last byte."""
    operations: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
    read_ends: dict[str, tuple[str, int]] = {}
    for event in record.tape_events:
        intervals, start = operations[event["drive"]], event["time"] - event["duration"] - event.get("seek_time", 0)
        if event["event"] == "read":
            if read_ends.get(event["drive"]) == (event["path"], event["offset"]) and not event["seek_time"]:
                start = intervals.pop()[0]
            read_ends[event["drive"]] = event["path"], event["offset"] + event["length"]
        intervals.append((max(start, intervals[-1][1]) if intervals else start, event["time"]))
    return operations


def attribute_drive_time(record: RunRecord, makespan: float) -> Attribution:
    grid, drive_count = TimeGrid(record.start_time, makespan), record.workload.topology.tape.drives
    operations, end_time = _list_drive_operations(record), record.start_time + makespan
    tape_end_time = max((event["time"] for event in record.tape_events), default=record.start_time)
    failures = [fault for fault in record.workload.faults if fault.kind == "drive_failure"]
    waits = defaultdict(list)
    for start, end, code, has_files_on_tape in itertools.chain.from_iterable(map(_list_waits, record.jobs)):
        if has_files_on_tape:
            waits[code if code in (*_DRIVE_CODES, "unknown") else "no order"].append((start, end))
    wait_limits = [(code, grid.count_intervals(waits[code])) for code in _sort_codes(waits, _DRIVE_CODES)]
    times, stalls = Counter[str](), []
    for event in record.tape_events:
        times["streaming" if event["event"] == "read" else "mounts"] += event["duration"] / drive_count
        times["seeks"] += event.get("seek_time", 0) / drive_count
    operation_time = sum(end - start for intervals in operations.values() for start, end in intervals)
    times["inside files"] += operation_time / drive_count - sum(times.values())
    for drive in [*operations, *[""] * (drive_count - len(operations))]:
        idle = 1 - grid.count_intervals(operations.get(drive, ()))
        outages = ((each.start_time, each.end_time) for each in failures if drive in each.targets)
        limits = [
            ("after the last read", grid.count_intervals([(tape_end_time, end_time)])),
            ("failure", grid.count_intervals((record.start_time + a, record.start_time + b) for a, b in outages)),
            *wait_limits,
            ("no demand", idle),
        ]
        causes = _divide_series(idle, limits)
        times.update(grid.sum_times(causes, drive_count))
        waiting = idle - causes["after the last read"] - causes["failure"] - causes["no demand"]
        stalls += grid.find_stalls("drive", waiting > 0.5, causes)
    return Attribution(dict(times), stalls)


def _list_slot_waits(result: JobResult) -> dict[str, list[tuple[float, float]]]:
    """Return by cause the intervals in which the job was unfinished."""
    first_start = min((worker.start_time for worker in result.workers), default=result.end_time)
    last_end = max((worker.end_time for worker in result.workers), default=result.end_time)
    launch_time = min(result.launch_time or first_start, first_start)
    waits = defaultdict(list, launch=[(launch_time, first_start)], save=[(last_end, max(result.end_time, last_end))])
    for start, end, code, _ in _list_waits(result):
        for earliest, latest in ((result.submit_time, launch_time), (first_start, last_end)):
            if max(start, earliest) < min(end, latest):
                waits[code or "running"].append((max(start, earliest), min(end, latest)))
    return waits


def attribute_slot_time(record: RunRecord, makespan: float, site: str, slot_count: int) -> Attribution:
    """`running` is a job without a reason to wait, such as one whose shares end at different times."""
    grid, used = TimeGrid(record.start_time, makespan), np.zeros(_STEP_COUNT)
    demands: defaultdict[str, Series] = defaultdict(lambda: np.zeros(_STEP_COUNT))
    for job, result in zip(record.workload.jobs, record.jobs, strict=True):
        if job.site == site:
            used += (running := grid.count_intervals((each.start_time, each.end_time) for each in result.workers))
            for code, intervals in _list_slot_waits(result).items():
                demands[code] += (job.worker_count - running).clip(0) * grid.count_intervals(intervals)
    limits = [(code, demands[code]) for code in _sort_codes(demands, _SLOT_CODES)]
    causes = _divide_series(slot_count - used, [*limits, ("no demand", slot_count - used)])
    is_stalled = (used == 0) & (causes["no demand"] < slot_count)
    stalls = grid.find_stalls(site, is_stalled, {code: causes[code] for code in demands})
    return Attribution(grid.sum_times({"used": used} | causes, slot_count), stalls)


def list_phase_times(record: RunRecord) -> dict[str, list[float]]:
    """Return when each item ended a phase. `launch` and `save` count from the job's previous step, not the start."""
    start_time, ran_jobs = record.start_time, [job for job in record.jobs if job.workers]
    recall_times = {event["path"]: event["time"] for event in record.tape_events if event["event"] == "read"}
    return {
        "recall": [time - start_time for time in recall_times.values()],
        "start": [min(worker.start_time for worker in job.workers) - start_time for job in ran_jobs],
        "launch": [
            min(worker.start_time for worker in job.workers) - job.launch_time for job in ran_jobs if job.launch_time
        ],
        "read": [worker.end_time - start_time for job in ran_jobs for worker in job.workers],
        "save": [job.end_time - max(worker.end_time for worker in job.workers) for job in ran_jobs],
        "end": [job.end_time - start_time for job in record.jobs],
    }
