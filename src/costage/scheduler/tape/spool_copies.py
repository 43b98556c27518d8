"""Chooses the delivered files that stay in the movers' spools, so that their last replicas may be evicted.

A mover deletes a delivered file only after a reply that omits it. So the files of its latest report are in its spool
until this class omits them, or a fault takes them.
"""

import numpy as np

from costage.broker.context import BrokerContext
from costage.protocol.api.mover_api import MoverReport
from costage.scheduler.cache.eviction import EvictionOrder
from costage.scheduler.cache.replica_index import ReplicaColumns

MAX_KEPT_FILE_COUNT = 1000
"""Of each mover. Its reports and their replies list them."""


class SpoolCopies:
    """Maintains `ReplicaColumns.spool_movers`, which is not in the control state: movers report it again."""

    def __init__(self, context: BrokerContext, index: ReplicaColumns, order: EvictionOrder) -> None:
        self._context, self._index, self._order = context, index, order
        self._file_ids: dict[str, list[int]] = {}
        self._capacities: dict[str, int] = {}
        index.spool_movers.clear()

    def _set_files(self, mover: str, file_ids: list[int]) -> None:
        for file_id in self._file_ids.get(mover, ()):
            del self._index.spool_movers[file_id]
        self._file_ids[mover] = [file_id for file_id in file_ids if file_id not in self._index.spool_movers]
        self._index.spool_movers.update(dict.fromkeys(self._file_ids[mover], mover))

    def handle_report(self, report: MoverReport) -> None:
        """Call this only for a report that is later than all others: the reply to any other may have released files."""
        file_ids = [*report.kept_file_ids, *(result.file_id for result in report.results if not result.error)]
        self._index.extend_columns(max(file_ids, default=0))
        self._set_files(report.mover, list(dict.fromkeys(file_ids)))
        # The error may be that of a full disk.
        self._capacities[report.mover] = 0 if report.drive_error else report.spool_capacity or 0

    def select_files(self, mover: str, ordered_size: int) -> frozenset[int]:
        """Release the files that no waiting job needs, and those whose space the mover's orders need."""
        index, file_ids = self._index, np.array(self._file_ids.get(mover, ()), np.int64)
        if not len(file_ids):
            return frozenset()
        urgencies = self._order.get_last_urgencies(file_ids)
        is_useful = (urgencies > 0) & (index.sealed[file_ids] > 0) & ~index.is_recalling[file_ids]
        # No job needs a file after its only one has released the pin.
        is_useful &= (index.pinned[file_ids] == 0) | (urgencies < self._order.get_urgencies(file_ids))
        # A file that is needed soon stays in its cache anyway.
        file_ids = file_ids[is_useful][urgencies[is_useful].argsort(kind="stable")][:MAX_KEPT_FILE_COUNT]
        fits = index.sizes[file_ids].cumsum() <= self._capacities[mover] - ordered_size
        self._set_files(mover, file_ids[fits].tolist())
        return frozenset(self._file_ids[mover])

    def release_unreachable_spools(self, now: float) -> None:
        for mover in self._file_ids:
            if not self._context.is_mover_reachable(now, mover):
                self._set_files(mover, [])
