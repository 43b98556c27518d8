"""Chooses the delivered files that stay in the movers' spools, so that their last replicas may be evicted or lost.

A mover deletes a delivered file only after a reply that omits it. So the files of its latest report are in its spool
until this class omits them, or a fault takes them.
"""

import numpy as np

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.protocol.api.mover_api import MoverReport
from costage.scheduler.cache.eviction import EvictionOrder
from costage.scheduler.cache.replica_index import ReplicaColumns

MAX_KEPT_FILE_COUNT = 1000
"""Of each mover. Its reports and their replies list them."""
_MAX_UNPROTECTED_FRACTION = 0.5
"""Until their repair, files whose replicas have no spare parity may keep this part of a spool from the drive."""


class SpoolCopies:
    """Maintains `ReplicaColumns.spool_movers`, which is not in the control state: movers report it again."""

    def __init__(self, context: BrokerContext, index: ReplicaColumns, order: EvictionOrder) -> None:
        self._context, self._index, self._order = context, index, order
        self._file_ids: dict[str, list[int]] = {}
        self._capacities: dict[str, int] = {}
        self._unprotected_ids: dict[str, tuple[int, ...]] = {}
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
        self._unprotected_ids[report.mover] = report.unprotected_file_ids
        # The error may be that of a full disk.
        self._capacities[report.mover] = 0 if report.drive_error else report.spool_capacity or 0

    def select_files(
        self, now: float, mover: str, ordered_sizes: dict[int, int], margin: int
    ) -> tuple[frozenset[int], int]:
        """Release the files that no job needs, and those whose space the mover's orders and `margin` need.

        Return the kept files, and the size of those that stay for repairs although orders need their space.
        """
        index, file_ids = self._index, np.array(self._file_ids.get(mover, ()), np.int64)
        if not len(file_ids):
            return frozenset(), 0
        urgencies, is_pinned = self._order.get_last_urgencies(file_ids), index.pinned[file_ids] > 0
        is_useful = (urgencies > 0) & (index.sealed[file_ids] > 0) & ~index.is_recalling[file_ids]
        # No job needs a file after its only one has released the pin.
        is_useful &= ~is_pinned | (urgencies < self._order.get_urgencies(file_ids))
        # Such a file also stays after the loss of its replica, until the mover has the order to deliver it again.
        is_unprotected = np.isin(file_ids, self._unprotected_ids[mover]) & ~np.isin(file_ids, list(ordered_sizes))
        # A new leader has no urgencies until its first round.
        is_unprotected &= (urgencies > 0) | is_pinned | (index.waiting_counts[file_ids] > 0)
        # A file that is needed soon stays in its cache anyway.
        order = np.lexsort((urgencies, ~is_unprotected))
        order = order[(is_useful | is_unprotected)[order]][:MAX_KEPT_FILE_COUNT]
        file_ids, capacity = file_ids[order], self._capacities[mover]
        total_sizes = index.sizes[file_ids].cumsum()
        max_size = min(capacity * _MAX_UNPROTECTED_FRACTION, capacity - max([margin, *ordered_sizes.values()]))
        # The broker learns of a silent server only some time after the first delivery that lacks its pieces.
        is_recent = index.retention_ends[file_ids] > now + self._context.config.recall_window - 3 * SILENCE_TIMEOUT
        has_repairs = self._may_have_pending_repairs(now)
        is_reserved = is_unprotected[order] & (total_sizes <= max_size) & (is_recent | has_repairs)
        fits = total_sizes <= capacity - margin - sum(ordered_sizes.values())
        self._set_files(mover, file_ids[fits | is_reserved].tolist())
        return frozenset(self._file_ids[mover]), int(total_sizes[is_reserved].max(initial=0)) * has_repairs

    def _may_have_pending_repairs(self, now: float) -> bool:
        if now < self._context.started_at + SILENCE_TIMEOUT:
            return True
        servers, reports = self._context.servers, self._context.agent_reports.values()
        return bool(servers.unavailable - servers.lost) or any(report.pending_repair_count for report in reports)

    def release_unreachable_spools(self, now: float) -> None:
        for mover in self._file_ids:
            if not self._context.is_mover_reachable(now, mover):
                self._set_files(mover, [])
