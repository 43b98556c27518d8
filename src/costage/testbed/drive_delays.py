"""Says what a simulated drive's thread did while the drive's buffer was full."""

import time
from collections import Counter
from pathlib import Path

_WINDOW = 0.1


def _read_clocks() -> tuple[float, float, float]:
    """Return the wall time, and this thread's time on a core and in the run queue."""
    fields = Path("/proc/thread-self/schedstat").read_bytes().split()
    return time.monotonic(), time.thread_time(), int(fields[1]) / 1e9


class DelayMeter:
    """Adds up the thread's states over the windows in which the drive lost time."""

    def __init__(self) -> None:
        self._clocks = _read_clocks()
        self._has_loss = False

    def record_chunk(self, is_buffer_full: bool) -> dict[str, float]:
        """At the end of such a window, return its seconds by state. `blocked` includes the GIL and steal time."""
        self._has_loss |= is_buffer_full
        if time.monotonic() < self._clocks[0] + _WINDOW:
            return {}
        start, self._clocks = self._clocks, _read_clocks()
        duration, running, queued = (end - begin for begin, end in zip(start, self._clocks, strict=True))
        has_loss, self._has_loss = self._has_loss, False
        return {"running": running, "run queue": queued, "blocked": duration - running - queued} if has_loss else {}


def sum_delays(events: list[dict[str, dict[str, float]]]) -> dict[str, float]:
    """Return the seconds by state of a tape log's `events`."""
    times = Counter[str]()
    for event in events:
        times.update(event.get("thread_times", {}))
    return dict(times)
