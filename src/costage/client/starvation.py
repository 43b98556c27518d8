"""Decides from one worker's bytes and waits whether its reserved rate is honored. Sans-I/O."""

import enum
import math
import struct
from collections.abc import Callable, Sequence

from costage.model.jobs import STARVATION_CODE, Notice, NoticeKind
from costage.model.units import format_rate

STARVATION_WINDOW = 10.0
STARVATION_FRACTION = 0.5
SHORTFALL_WINDOW = 60.0
SHORTFALL_FRACTION = 0.9
SAMPLE_INTERVAL = 0.25
LOOKUP_LATENCY = 0.5
"""A healthy agent answers within this time, also if it must ask etcd or the broker at another site."""


class Cause(enum.IntEnum):
    """What a worker waits for. The value is the index of the wait time in `Totals`."""

    DATA = 1
    LOOKUP = 2
    MOUNT = 3
    ROUND_TRIP = 4
    UNRESERVED = 5


Totals = Sequence[float]
"""The bytes read, followed by the seconds waited for each `Cause`."""
TOTAL_COUNT = 1 + len(Cause)
FAULT_CAUSES = Cause.DATA, Cause.LOOKUP, Cause.MOUNT
"""The causes that a reservation excludes. The others follow from what the worker reads."""

_DESCRIPTIONS = {
    Cause.DATA: "slow or unreachable block servers",
    Cause.LOOKUP: "an agent to answer a lookup",
    Cause.MOUNT: "its mount process, which was not responding",
    Cause.ROUND_TRIP: "the round trips of opens, of random reads that read-ahead cannot predict, or to a busy mount",
    Cause.UNRESERVED: "a path outside the job's dataset, which has no reservation without --secondary",
}
_REASON_CODES = {Cause.ROUND_TRIP: "round_trips", Cause.UNRESERVED: "unreserved_read"}
_SHORTFALL_CODE = "rate_shortfall"
_SAMPLE_COUNT = round(SHORTFALL_WINDOW / SAMPLE_INTERVAL) + 2
_SAMPLE = struct.Struct(f"{TOTAL_COUNT}d")
_FIRST_NUMBER, _LAST_NUMBER, _RATE, _RATE_NUMBER, _WARNING_NUMBER, _WARNING_INTERVAL, _REPORTED_RATE = range(7)
"""The indexes of the state. A sample's number is its monotonic time divided by `SAMPLE_INTERVAL`."""
_STATE_SIZE = 7 * 8
HISTORY_SIZE = _STATE_SIZE + _SAMPLE_COUNT * _SAMPLE.size


def subtract_totals(new: Totals, old: Totals) -> Totals:
    return [new_value - old_value for new_value, old_value in zip(new, old, strict=True)]


def add_increments(totals: Totals, increments: Sequence[Totals], duration: float) -> Totals:
    """Add what each of a worker's processes counted in `duration`. Their waits overlap as independent events do."""
    fractions = [min(sum(increment[1:]) / duration, 1.0) for increment in increments]
    scale = (1 - math.prod(1 - fraction for fraction in fractions)) / (sum(fractions) or 1.0)
    return [
        total + (scale if index else 1.0) * sum(increment[index] for increment in increments)
        for index, total in enumerate(totals)
    ]


class RateMeter:
    """All of its state is in `history`, initially `HISTORY_SIZE` zero bytes, so another process can continue it."""

    def __init__(self, history: memoryview | None = None) -> None:
        history = history or memoryview(bytearray(HISTORY_SIZE))
        self._state, self._samples = history[:_STATE_SIZE].cast("q"), history[_STATE_SIZE:]

    def find_violation(
        self, now: float, totals: Totals, rate: float, get_detail: Callable[[float, Cause], str] = lambda *_: ""
    ) -> Notice | None:
        """Record the worker's `totals`, and return the notice that the windows which end `now` require."""
        state, number = self._state, int(now / SAMPLE_INTERVAL)
        if number <= state[_LAST_NUMBER]:
            return None
        # The caller may have been delayed, for example by a computation that held the GIL.
        end_numbers = range(state[_LAST_NUMBER] + 1, number + 1)[-_SAMPLE_COUNT:]
        self._record_sample(number, totals)
        if state[_RATE] not in (0, int(rate)):
            state[_RATE_NUMBER] = number
        state[_RATE] = int(rate)
        windows = [(end_number, STARVATION_WINDOW, STARVATION_FRACTION) for end_number in end_numbers]
        windows.append((number, SHORTFALL_WINDOW, SHORTFALL_FRACTION))
        notice = next(filter(None, (self._check_window(rate, *window, get_detail) for window in windows)), None)
        if notice and notice.kind is NoticeKind.WARNING:
            if number < state[_WARNING_NUMBER] + state[_WARNING_INTERVAL]:
                return None
            state[_WARNING_NUMBER], state[_WARNING_INTERVAL] = number, 2 * state[_WARNING_INTERVAL] or _SAMPLE_COUNT
        elif notice and notice.kind is NoticeKind.RATE_REDUCED:
            state[_RATE_NUMBER], state[_REPORTED_RATE] = number, int(notice.rate)
        return notice

    def find_final_shortfall(self, rate: float) -> Notice | None:
        """Return the notice for a worker that faults kept below its rate, and that ended within its first window."""
        end_number = self._state[_LAST_NUMBER]
        duration = (end_number - self._state[_FIRST_NUMBER]) * SAMPLE_INTERVAL
        if not STARVATION_WINDOW <= duration < SHORTFALL_WINDOW:
            return None
        notice = self._check_window(rate, end_number, duration, SHORTFALL_FRACTION, lambda *_: "")
        return notice if notice and notice.reason_code == _SHORTFALL_CODE else None

    def _get_sample(self, number: int) -> Totals:
        return _SAMPLE.unpack_from(self._samples, number % _SAMPLE_COUNT * _SAMPLE.size)

    def _record_sample(self, number: int, totals: Totals) -> None:
        state = self._state
        if not state[_LAST_NUMBER]:
            state[_FIRST_NUMBER] = state[_LAST_NUMBER] = number - 1
        last_number = state[_LAST_NUMBER]
        increments = subtract_totals(totals, self._get_sample(last_number))
        # The samples that a delay of the caller has skipped are interpolated.
        for age in range(min(number - last_number, _SAMPLE_COUNT)):
            sample = subtract_totals(totals, [value * age / (number - last_number) for value in increments])
            _SAMPLE.pack_into(self._samples, (number - age) % _SAMPLE_COUNT * _SAMPLE.size, *sample)
        state[_LAST_NUMBER] = number
        # The first window starts at the first read or delayed lookup. A program may open a file long before that.
        if not any(value for index, value in enumerate(totals) if index != Cause.ROUND_TRIP):
            # The current round trip may be the beginning of that lookup.
            wait_sample_count = round(LOOKUP_LATENCY / SAMPLE_INTERVAL) if increments[Cause.ROUND_TRIP] else 0
            state[_FIRST_NUMBER] = max(state[_FIRST_NUMBER], number - wait_sample_count)

    def _check_window(
        self, rate: float, end_number: int, window: float, fraction: float, get_detail: Callable[[float, Cause], str]
    ) -> Notice | None:
        """Return a notice if waiting kept the worker below `fraction` of `rate` for `window` seconds.

        It covers every window that ends between the samples `end_number - 1` and `end_number`: it counts the bytes
        that all of them contain, and the waits that any of them contains.
        """
        start_number = end_number - round(window / SAMPLE_INTERVAL)
        if start_number < max(self._state[_FIRST_NUMBER], self._state[_LAST_NUMBER] + 2 - _SAMPLE_COUNT):
            return None
        totals = subtract_totals(self._get_sample(end_number), self._get_sample(start_number - 1))
        read_size = self._get_sample(end_number - 1)[0] - self._get_sample(start_number)[0]
        received_rate, wait_fraction = read_size / (window - SAMPLE_INTERVAL), min(sum(totals[1:]) / window, 1.0)
        if read_size >= fraction * rate * window or wait_fraction <= 1 - fraction:
            return None
        groups = FAULT_CAUSES, (Cause.ROUND_TRIP,), (Cause.UNRESERVED,)
        cause = max(max(groups, key=lambda causes: sum(totals[each] for each in causes)), key=totals.__getitem__)
        reason = (
            f"a worker received {format_rate(received_rate)} of its reserved {format_rate(rate)} "
            f"and waited {wait_fraction:.0%} of {window:g} s, mostly for {_DESCRIPTIONS[cause]}"
        )
        if detail := get_detail(end_number * SAMPLE_INTERVAL, cause):
            reason += f" ({detail})"
        if cause in FAULT_CAUSES and fraction == STARVATION_FRACTION:
            return Notice(NoticeKind.REVOKED, STARVATION_CODE, reason)
        # These waits are in an earlier notice, or were under a higher rate.
        if start_number < self._state[_RATE_NUMBER]:
            return None
        reason_code = _REASON_CODES.get(cause, _SHORTFALL_CODE)
        if cause is Cause.UNRESERVED or received_rate < 1:
            return Notice(NoticeKind.WARNING, reason_code, reason, rate)
        if 0 < SHORTFALL_FRACTION * self._state[_REPORTED_RATE] < received_rate:
            return None
        return Notice(NoticeKind.RATE_REDUCED, reason_code, reason, received_rate)
