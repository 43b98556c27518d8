"""Each job's read rate and waiting, from the totals of its supervisors or, without them, of its processes."""

import collections
from dataclasses import dataclass, field

from costage.protocol.api.monitoring_api import JobMeasurement, WorkerTotals

SAMPLE_INTERVAL = 2.0
MAX_SAMPLE_COUNT = 120
"""A longer history is halved in resolution."""
MAX_JOB_COUNT = 1000
MAX_PROCESS_COUNT = 10_000
_PROCESS_TIMEOUT = 15.0
"""A process without a supervisor reports every 10 s."""


def _subtract_totals(later: WorkerTotals, earlier: WorkerTotals) -> WorkerTotals:
    return WorkerTotals(*(max(new - old, 0) for new, old in zip(later, earlier, strict=True)))


def _sum_totals(totals: list[WorkerTotals]) -> WorkerTotals:
    return WorkerTotals(*map(sum, zip(*totals, strict=True)))


@dataclass
class _Process:
    sampled_at: float
    sampled_totals: WorkerTotals
    totals: WorkerTotals
    rates: WorkerTotals | None = None
    """The increase in each second before `sampled_at`."""


@dataclass
class _History:
    processes: dict[int, _Process] = field(default_factory=dict)
    samples: list[tuple[float, float]] = field(default_factory=list)
    interval: float = SAMPLE_INTERVAL

    def compute_rates(self, now: float) -> WorkerTotals | None:
        self.processes = {key: each for key, each in self.processes.items() if now - each.sampled_at < _PROCESS_TIMEOUT}
        rates = [process.rates for process in self.processes.values() if process.rates]
        return _sum_totals(rates) if rates else None


class JobRates:
    def __init__(self) -> None:
        self._histories: collections.OrderedDict[int, _History] = collections.OrderedDict()
        self.totals = WorkerTotals()
        """Of all jobs, from the first report that this agent process received of each."""

    def record_progress(self, now: float, job_id: int, process_id: int, totals: WorkerTotals) -> None:
        processes = self._histories.setdefault(job_id, _History()).processes
        self._histories.move_to_end(job_id)
        if len(self._histories) > MAX_JOB_COUNT:
            self._histories.popitem(last=False)
        if (process := processes.get(process_id)) is None:
            if len(processes) < MAX_PROCESS_COUNT:
                processes[process_id] = _Process(now, totals, totals)
            return
        self.totals, process.totals = _sum_totals([self.totals, _subtract_totals(totals, process.totals)]), totals
        if (duration := now - process.sampled_at) >= 2 * SAMPLE_INTERVAL:
            rates = WorkerTotals(*(value / duration for value in _subtract_totals(totals, process.sampled_totals)))
            processes[process_id] = _Process(now, totals, totals, rates)

    def take_samples(self, now: float) -> None:
        for history in self._histories.values():
            samples = history.samples
            if (rates := history.compute_rates(now)) and (not samples or now - samples[-1][0] >= history.interval):
                samples.append((now, rates.read_size))
            if len(samples) == MAX_SAMPLE_COUNT:
                pairs = zip(samples[::2], samples[1::2], strict=True)
                history.samples = [(time, (first_rate + rate) / 2) for (_, first_rate), (time, rate) in pairs]
                history.interval *= 2

    def get_measurements(self, now: float) -> dict[int, JobMeasurement]:
        """Omit each job without a recent report."""
        return {
            job_id: JobMeasurement(
                rates.read_size,
                min(rates.wait_time / rates.run_time, 1) if rates.run_time else None,
                [*history.samples, (now, rates.read_size)],
            )
            for job_id, history in self._histories.items()
            if (rates := history.compute_rates(now))
        }
