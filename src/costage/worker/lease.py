"""The time until which the broker starts no other attempt, which would write the same local files."""

import contextlib
import math
import time
from pathlib import Path

POLL_INTERVAL = 0.2


class AttemptLease:
    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._expires_at = math.inf  # An agent of an earlier release writes no lease.
        self._read_at = -math.inf

    def is_expired(self) -> bool:
        is_valid = time.time() < self._expires_at < math.inf
        if self._path and not is_valid and abs(time.time() - self._read_at) >= POLL_INTERVAL:
            with contextlib.suppress(OSError, ValueError):  # Over NFS, a read can race the file's replacement.
                self._expires_at, self._read_at = float(self._path.read_bytes()), time.time()
        return time.time() >= self._expires_at
