"""Timeouts that accumulate over the terms of any number of brokers."""

from dataclasses import dataclass

from costage.model.records import Removal, Timer
from costage.model.state import Change, ClusterState
from costage.protocol.api.service_api import REPORT_INTERVAL

SILENCE_TIMEOUT = 6 * REPORT_INTERVAL
"""An agent, mover or server that has been silent for this long is unreachable."""
_MIN_COMMIT_STEP = REPORT_INTERVAL
_COMMIT_STEP_FRACTION = 0.1
"""A term of any length loses at most this part of its time, and a long one needs few commits."""
_IDLE_TIMEOUT = 60.0
"""A timer that was not measured for this long has no owner any more."""


@dataclass(slots=True)
class _RunningTimer:
    started_at: float
    measured_at: float
    duration: float = 0.0
    """The part of this term."""


class TimerTable:
    """The owner of a timeout measures its timer while the condition holds, and resets it once that is false.

    Time without an active broker does not count. Only `collect_changes` returns changes, so any handler may measure.
    """

    def __init__(self, state: ClusterState, now: float) -> None:
        self._state, self._term_started_at = state, now
        self._inherited = dict(state.timers)
        self._running = {key: _RunningTimer(now, now) for key in state.timers}
        self._reset_keys: set[str] = set()

    def measure_duration(self, now: float, key: str, since: float | None = None) -> float:
        """Return for how long the condition has held. In this term that is from `since`, or from the first call."""
        timer = self._running.get(key) or self._running.setdefault(key, _RunningTimer(now, now))
        timer.measured_at, timer.duration = now, now - (timer.started_at if since is None else since)
        return timer.duration + self._get_inherited_duration(now, key)

    def pause_timer(self, now: float, key: str) -> None:
        """Do not count the time since the latest measurement. Only for timers that are measured without `since`."""
        if timer := self._running.get(key):
            timer.started_at, timer.measured_at = now - timer.duration, now

    def reset_timer(self, key: str) -> None:
        if self._running.pop(key, None):
            self._inherited.pop(key, None)
            self._reset_keys.add(key)

    def _get_inherited_duration(self, now: float, key: str) -> float:
        # The condition may have ended while no broker led, which the first reports will show.
        is_confirmed = now - self._term_started_at >= SILENCE_TIMEOUT
        return self._get_recorded_duration(self._inherited.get(key)) if is_confirmed else 0.0

    def _get_recorded_duration(self, record: Timer | None) -> float:
        """A restored record says nothing about the time since its backup."""
        restored_at = max(self._state.recovered_at, self._state.emptied_at)
        return record.duration if record and record.recorded_at >= restored_at else 0.0

    def collect_changes(self, now: float, *, is_connected: bool) -> list[Change]:
        """A broker that hears no agent is more likely to be at fault itself, so it passes no time on."""
        records = self._state.timers
        for key in [key for key, timer in self._running.items() if now - timer.measured_at > _IDLE_TIMEOUT]:
            self.reset_timer(key)
        reset_keys, self._reset_keys = self._reset_keys, set()
        changes: list[Change] = [Removal("Timer", key) for key in sorted(reset_keys & records.keys())]
        changes += [Removal("Silence", name) for name in self._state.silences]
        for key, timer in self._running.items() if is_connected else ():
            duration = timer.duration + self._get_inherited_duration(now, key)
            step = max(_MIN_COMMIT_STEP, _COMMIT_STEP_FRACTION * timer.duration)
            # Most conditions end within seconds, and need no record.
            if duration >= max(self._get_recorded_duration(records.get(key)) + step, SILENCE_TIMEOUT):
                changes.append(Timer(key, duration, now))
        return changes
