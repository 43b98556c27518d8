"""Predicts run times from finished jobs. Predictions steer and estimate; only time limits back a guarantee."""

import math
from dataclasses import dataclass

from costage.model.jobs import Job

_SMOOTHING = 0.3
_MIN_DURATION = 0.1
_MAX_OVERESTIMATE = 5.0
_INITIAL_RATIO = 1.15
"""Until a job has finished, the prediction is this many read times, unless the limit exceeds `_MAX_OVERESTIMATE`."""


@dataclass
class _Ratio:
    """The smoothed logarithm of run time over a reference time, and its smoothed error."""

    logarithm: float
    error: float


def _list_reference_times(job: Job) -> tuple[float, float]:
    return job.time_limit, max(job.total_size / (job.worker_count * job.rate), _MIN_DURATION)


class RuntimePredictor:
    """Scales the time limit or the time to read the dataset at the reserved rate, whichever has predicted better."""

    def __init__(self) -> None:
        self._ratios: dict[str | None, list[_Ratio]] = {}
        """By user; None covers all users."""

    def record_runtime(self, job: Job, runtime: float) -> None:
        logarithms = [math.log(max(runtime, _MIN_DURATION) / time) for time in _list_reference_times(job)]
        for key in (job.user, None):
            ratios = self._ratios.setdefault(key, [_Ratio(logarithm, abs(logarithm)) for logarithm in logarithms])
            for ratio, logarithm in zip(ratios, logarithms, strict=True):
                ratio.error += _SMOOTHING * (abs(logarithm - ratio.logarithm) - ratio.error)
                ratio.logarithm += _SMOOTHING * (logarithm - ratio.logarithm)

    def predict_runtime(self, job: Job) -> float:
        ratios = self._ratios.get(job.user) or self._ratios.get(None)
        if not ratios:
            _, read_time = _list_reference_times(job)
            is_read_bound = job.time_limit <= _MAX_OVERESTIMATE * read_time
            return min(_INITIAL_RATIO * read_time, job.time_limit) if is_read_bound else job.time_limit
        ratio, time = min(zip(ratios, _list_reference_times(job), strict=True), key=lambda pair: pair[0].error)
        return min(time * math.exp(ratio.logarithm), job.time_limit)
