"""Keeps recall windows whole when the control state's time steps forward at a change of leader."""

import math
import time
from collections.abc import Iterator

import numpy as np

from costage.model.records import RecallCompletion
from costage.model.state import Change, ClusterState

MAX_IGNORED_STEP = 0.5
"""The delay with which a standby receives a delta looks like a step. A window starts only after the file is sealed."""
_BATCH_SIZE = 20_000


class LeaderClock:
    """Follows the active broker's clock with this process's monotonic one."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._epoch, self._offset = state.epoch, -math.inf

    def record_state_time(self) -> None:
        """The delta that arrived with the least delay gives the best estimate."""
        offset = self._state.time - time.monotonic()
        self._offset = max(self._offset, offset) if self._epoch == self._state.epoch else offset
        self._epoch = self._state.epoch

    def estimate_time(self) -> float:
        """Return a lower bound of what the latest leader's clock shows now."""
        self.record_state_time()
        return self._offset + time.monotonic()


def extend_recall_windows(
    state: ClusterState, window: float, old_time: float, new_time: float
) -> Iterator[list[Change]]:
    """Yield batches of the changes that leave each window as much time at `new_time` as it had at `old_time`."""
    step, changes = new_time - old_time, list[Change]()
    for first_id, recall_times in list(state.files.iterate_recall_times()) if step > MAX_IGNORED_STEP else ():
        for index in np.flatnonzero(recall_times > max(old_time - window, 0)).tolist():
            changes.append(RecallCompletion(first_id + index, min(recall_times.item(index) + step, new_time)))
        if len(changes) >= _BATCH_SIZE:
            yield changes
            changes = []
    if changes:
        yield changes
