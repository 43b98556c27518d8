"""Stops the processes of one task, and leaves its reaper able to run the next."""

from costage.model.jobs import Notice
from costage.model.processes import list_descendants
from costage.worker.process.process_tree import kill_processes, terminate_descendants

_KILL_TIMEOUT = 3.0


class StarvedTask:
    def __init__(self, notice: Notice, reaper_id: int, terminate_at: float, grace_period: float) -> None:
        self.notice = notice
        self._reaper_id = reaper_id
        self._terminate_at: float | None = terminate_at
        self._kill_at = terminate_at + grace_period

    def send_signals(self, now: float) -> None:
        """Call this periodically until the task has ended."""
        if self._terminate_at is not None and now >= self._terminate_at:
            self._terminate_at = None
            terminate_descendants(self._reaper_id)
        elif now >= self._kill_at:
            kill_processes(lambda: list_descendants(self._reaper_id))

    def has_survived(self, now: float) -> bool:
        """A process that waits for a hung mount ends only with that mount, which other tasks may share."""
        return now > self._kill_at + _KILL_TIMEOUT
