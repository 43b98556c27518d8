"""The figure of a steady workload: the highest arrival rate at which jobs hold their rate and their turnaround."""

import bisect
import math
import statistics
from collections.abc import Callable, Iterable
from typing import NamedTuple, TypeVar

from benchmarks.goodput.record import RunRecord
from benchmarks.goodput.report import get_percentile, is_on_rate

MIN_ON_RATE_FRACTION = 0.95
RateT = TypeVar("RateT", float, None)
"""None stands for the rate of the workload's own parameters."""


class Trial(NamedTuple):
    """One run at one arrival rate. A job that did not complete has an infinite turnaround."""

    jobs_per_hour: float
    on_rate_fraction: float
    turnarounds: dict[str, list[float]]
    """By site."""
    max_turnaround: float

    @property
    def p95_turnaround(self) -> float:
        return get_percentile([time for times in self.turnarounds.values() for time in times], 95)

    @property
    def has_passed(self) -> bool:
        return self.on_rate_fraction >= MIN_ON_RATE_FRACTION and self.p95_turnaround <= self.max_turnaround

    def describe(self) -> str:
        medians = (f"{site} {statistics.median(times):.0f}" for site, times in sorted(self.turnarounds.items()))
        return (
            f"{self.jobs_per_hour:g} jobs an hour {'pass' if self.has_passed else 'fail'}: "
            f"{self.on_rate_fraction:.1%} on rate, p95 turnaround {self.p95_turnaround:.0f} s of "
            f"{self.max_turnaround:.0f}, median {', '.join(medians)}"
        )


def build_trial(record: RunRecord) -> Trial:
    parameters, pairs = record.workload.parameters, list(zip(record.workload.jobs, record.jobs, strict=True))
    assert parameters.max_turnaround is not None
    turnarounds: dict[str, list[float]] = {}
    for job, result in pairs:
        turnaround = result.end_time - result.submit_time if result.state == "completed" else math.inf
        turnarounds.setdefault(job.site, []).append(turnaround)
    on_rate_fraction = sum(is_on_rate(*pair) for pair in pairs) / len(pairs)
    return Trial(
        len(pairs) * 3600 / parameters.arrival_period, on_rate_fraction, turnarounds, parameters.max_turnaround
    )


def search_rates(rates: Iterable[RateT], run_workload: Callable[[RateT], RunRecord]) -> list[Trial]:
    """Bisect `rates` for the highest that passes, and return the trials that this took. Seven rates take three."""
    trials: list[Trial] = []

    def has_failed(rate: RateT) -> bool:
        trials.append(build_trial(run_workload(rate)))
        return not trials[-1].has_passed

    bisect.bisect_left(sorted(rates), True, key=has_failed)
    return trials


def format_trials(system: str, trials: list[Trial]) -> str:
    rate = max((trial.jobs_per_hour for trial in trials if trial.has_passed), default=0)
    lines = [trial.describe() for trial in sorted(trials, key=lambda trial: trial.jobs_per_hour)]
    return "\n".join(
        [*lines, f"highest arrival rate that {system} passed: {24 * rate:.0f} a day, {rate:g} jobs an hour"]
    )
