"""Tells a file's fault from the tape service's by what happens to other files."""

import time
from collections import OrderedDict, defaultdict
from collections.abc import Hashable
from dataclasses import dataclass

from costage.tape.drive import MAX_READ_COUNT

RETENTION_TIME = 3600.0
UNCONFIRMED_STOP_COUNT = 30
"""This many reads that stop at one byte show a bad file, even if no other file shows that the service works."""
_STOP = "stop"


@dataclass
class _Failure:
    """The consecutive failures of one file with one symptom."""

    symptom: Hashable
    position: int | None
    failed_at: float = 0.0
    count: int = 0
    failed_read_count: int = 0


class FaultHistory:
    """A symptom is the service's while several files have developed it since the latest delivery."""

    def __init__(self) -> None:
        self._failures: OrderedDict[str, _Failure] = OrderedDict()
        """By path, in order of `failed_at`."""
        self._new_paths: defaultdict[Hashable, set[str]] = defaultdict(set)
        """By symptom, the files that began to fail after the latest delivery."""
        self._recovery_times: dict[Hashable, float] = {}
        """By symptom, when a file was delivered after having it, which shows that the service causes it too."""

    def record_delivery(self, path: str) -> None:
        self._new_paths.clear()
        if failure := self._failures.get(path):
            self._recovery_times[failure.symptom] = time.monotonic()
            for other_path in [key for key, other in self._failures.items() if other.symptom == failure.symptom]:
                del self._failures[other_path]

    def has_failure(self, path: str) -> bool:
        return path in self._failures

    def confirm_symptom(self, path: str, symptom: Hashable, needs_delivery: bool = False) -> bool:
        """Record a symptom that a bad file would have, and return whether it counts as a failed read.

        With `needs_delivery`, it counts only once another file has been delivered since its first occurrence.
        """
        failure = self._record_failure(path, symptom, None)
        if needs_delivery and path in self._new_paths[symptom]:
            return False
        return self._confirm_failure(path, failure, MAX_READ_COUNT if self._is_transient(symptom) else 1)

    def confirm_stop(self, path: str, position: int) -> bool:
        """Record that the data stopped at the byte `position`, and return whether that counts as a failed read."""
        failure = self._record_failure(path, _STOP, position)
        is_service_working = path not in self._new_paths[_STOP] and not self._is_transient(_STOP)
        min_count = 2 if is_service_working else UNCONFIRMED_STOP_COUNT
        return self._confirm_failure(path, failure, min_count)

    def _is_transient(self, symptom: Hashable) -> bool:
        return symptom in self._recovery_times and time.monotonic() < self._recovery_times[symptom] + RETENTION_TIME

    def _record_failure(self, path: str, symptom: Hashable, position: int | None) -> _Failure:
        now = time.monotonic()
        while self._failures and next(iter(self._failures.values())).failed_at < now - RETENTION_TIME:
            self._remove_failure(next(iter(self._failures)))
        failure = self._failures.get(path)
        if failure is None or (failure.symptom, failure.position) != (symptom, position):
            self._remove_failure(path)
            failure = self._failures[path] = _Failure(symptom, position)
            self._new_paths[symptom].add(path)
        failure.failed_at, failure.count = now, failure.count + 1
        self._failures.move_to_end(path)
        return failure

    def _confirm_failure(self, path: str, failure: _Failure, min_count: int) -> bool:
        if failure.count < min_count or len(self._new_paths[failure.symptom]) > 1:
            return False
        failure.failed_read_count += 1
        if failure.failed_read_count == MAX_READ_COUNT:
            self._remove_failure(path)
        return True

    def _remove_failure(self, path: str) -> None:
        if failure := self._failures.pop(path, None):
            self._new_paths[failure.symptom].discard(path)
