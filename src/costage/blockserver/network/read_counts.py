"""The bytes sent of each file to each user, until the site's agent has recorded them."""

import secrets
from collections import defaultdict

from costage.protocol.auth.capabilities import Claims
from costage.protocol.block.management import ReadCountBatch

MAX_FILE_COUNT = 20_000
"""While the agent is away, the reads of further files count for their users, but under content id 0."""


class ReadCounts:
    def __init__(self) -> None:
        self._sizes = defaultdict[tuple[str, int | None, int], int](int)
        self._batch = ReadCountBatch(0, [])

    def add_read(self, claims: Claims, content_id: int, size: int) -> None:
        if not (claims.is_service or claims.is_delegated):
            key = claims.user, claims.job_id, content_id
            self._sizes[key if key in self._sizes or len(self._sizes) < MAX_FILE_COUNT else (key[0], None, 0)] += size

    def take_batch(self, recorded_id: int) -> ReadCountBatch:
        """Repeat a batch until the agent has recorded it."""
        if recorded_id == self._batch.batch_id or not self._batch.counts:
            self._batch = ReadCountBatch(secrets.randbits(63), [(*key, size) for key, size in self._sizes.items()])
            self._sizes.clear()
        return self._batch
