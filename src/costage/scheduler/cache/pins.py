"""The pins of `stage --pin`. Each is the `pinned_until` of a completed staging job, so a failover changes none."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.broker.storage.space import Integers
from costage.model.jobs import JobStatus
from costage.model.records import FileInfo
from costage.model.state import Change
from costage.scheduler.cache.replica_index import ReplicaColumns
from costage.scheduler.cache.space import CacheSpace

_CHECK_INTERVAL = 2.0
_REFILL_BATCH_SIZE = 100


class PinKeeper:
    """Maintains `ReplicaColumns.user_pins`, ends pins, and replaces their lost replicas."""

    def __init__(
        self,
        context: BrokerContext,
        index: ReplicaColumns,
        cache: CacheSpace,
        request_replicas: Callable[[float, str, list[FileInfo]], object],
    ) -> None:
        self._context, self._index, self._cache, self._request_replicas = context, index, cache, request_replicas
        self._job_ids = {job_id for job_id, status in context.state.job_statuses.items() if status.pinned_until}
        self._file_ids: dict[str, Integers] = {}
        self._next_check_time, self._refill_offset = 0.0, 0
        index.user_pins.fill(0)
        index.user_pin_sizes.clear()
        for site in index.site_bits:
            self._update_site(site)
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, JobStatus) and bool(new.pinned_until) != (new.job_id in self._job_ids):
            self._job_ids ^= {new.job_id}
            if (site := self._context.state.jobs[new.job_id].site) in self._index.site_bits:
                self._update_site(site)

    def _update_site(self, site: str) -> None:
        index, jobs = self._index, map(self._context.state.jobs.__getitem__, self._job_ids)
        file_ids = np.unique(np.array([key for job in jobs if job.site == site for key in job.file_ids], np.int64))
        index.extend_columns(int(file_ids.max(initial=0)))
        index.user_pins[self._file_ids.get(site, file_ids[:0])] ^= index.site_bits[site]
        index.user_pins[file_ids] |= index.site_bits[site]
        self._file_ids[site] = file_ids
        self._measure_site(site)

    def _measure_site(self, site: str) -> None:
        """A file that has left the catalog, or a removed output, has no replica and takes no space."""
        index, file_ids = self._index, self._file_ids[site]
        file_ids = file_ids[(index.sealed[file_ids] | index.incomplete[file_ids]) & index.site_bits[site] > 0]
        sizes = index.sizes[file_ids[index.durable[file_ids] & index.site_bits[site] == 0]]
        index.user_pin_sizes[site] = int(self._cache.compute_footprints(site, sizes).sum()) if len(sizes) else 0

    def handle_tick(self, now: float) -> None:
        if not self._job_ids or now < self._next_check_time:
            return
        self._next_check_time, state = now + _CHECK_INTERVAL, self._context.state
        for status in [state.job_statuses[job_id] for job_id in sorted(self._job_ids)]:
            if (status.pinned_until or 0) <= now or status.site not in self._index.site_bits:
                self._context.apply(replace(status, pinned_until=None))
        for site, file_ids in self._file_ids.items():
            if len(file_ids):
                self._measure_site(site)
                self._refill_site(now, site, file_ids)
        self._refill_offset += _REFILL_BATCH_SIZE

    def _refill_site(self, now: float, site: str, file_ids: Integers) -> None:
        index, bit = self._index, self._index.site_bits[site]
        coming = (index.get_filling(file_ids) * ~index.find_cold_files(file_ids) | index.pending[file_ids]) & bit
        if np.count_nonzero(coming) < _REFILL_BATCH_SIZE and self._cache.is_site_writable(now, site):
            # The batches rotate, because a file that can no longer be staged stays missing.
            missing_ids = np.roll(file_ids[(index.sealed[file_ids] | coming) & bit == 0], -self._refill_offset)
            if files := self._context.namespace.get_files(missing_ids[:_REFILL_BATCH_SIZE].tolist()):
                self._request_replicas(now, site, list(files.values()))
