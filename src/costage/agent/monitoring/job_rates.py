"""Each job's read rate over time, from the byte counts of its supervisors or, without them, of its processes."""

import collections
from dataclasses import dataclass, field

SAMPLE_INTERVAL = 5.0
MAX_SAMPLE_COUNT = 120
"""A longer history is halved in resolution."""
MAX_JOB_COUNT = 1000
MAX_PROCESS_COUNT = 10_000
_PROCESS_TIMEOUT = 15.0


@dataclass
class _Process:
    reported_at: float
    read_size: int
    rate: float = 0.0


@dataclass
class _History:
    processes: dict[int, _Process] = field(default_factory=dict)
    samples: list[tuple[float, float]] = field(default_factory=list)
    interval: float = SAMPLE_INTERVAL


class JobRates:
    def __init__(self) -> None:
        self._histories: collections.OrderedDict[int, _History] = collections.OrderedDict()

    def record_progress(self, now: float, job_id: int, process_id: int, read_size: int) -> None:
        """`read_size` is the process's total, so a repeated report changes nothing."""
        processes = self._histories.setdefault(job_id, _History()).processes
        self._histories.move_to_end(job_id)
        if len(self._histories) > MAX_JOB_COUNT:
            self._histories.popitem(last=False)
        if (process := processes.get(process_id)) is None:
            if len(processes) < MAX_PROCESS_COUNT:
                processes[process_id] = _Process(now, read_size)
        elif (duration := now - process.reported_at) >= SAMPLE_INTERVAL / 2:
            processes[process_id] = _Process(now, read_size, max(read_size - process.read_size, 0) / duration)

    def take_samples(self, now: float) -> None:
        for history in self._histories.values():
            processes, samples = history.processes, history.samples
            for process_id in [key for key, each in processes.items() if now - each.reported_at > _PROCESS_TIMEOUT]:
                del processes[process_id]
            rate = sum(process.rate for process in processes.values())
            # A history starts with the first measured rate, which takes two polls.
            if processes and (now - samples[-1][0] >= history.interval if samples else rate):
                samples.append((now, rate))
            if len(samples) == MAX_SAMPLE_COUNT:
                pairs = zip(samples[::2], samples[1::2], strict=True)
                history.samples = [(time, (first_rate + rate) / 2) for (_, first_rate), (time, rate) in pairs]
                history.interval *= 2

    def get_samples(self) -> dict[int, list[tuple[float, float]]]:
        return {job_id: history.samples for job_id, history in self._histories.items() if history.samples}
