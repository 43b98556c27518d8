"""Each site's free cache space over the next recall window, if the jobs start as planned."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from costage.broker.scheduler.eviction import Tier
from costage.broker.scheduler.replica_index import Floats
from costage.broker.scheduler.resources import Resources
from costage.broker.storage.space import Integers

_STEP_COUNT = 32


class PlannedUse(NamedTuple):
    """A job that will pin its files at `site`."""

    file_ids: Integers
    site: str
    fill_time: float
    start_time: float
    end_time: float


class SpaceForecast:
    """A file's last replica moves to each site that reads it, and stays at the last one until its window ends."""

    def __init__(self, now: float, duration: float, resources: Resources, uses: Sequence[PlannedUse]) -> None:
        index, space = resources.index, resources.space
        self.time, self._step = now, duration / _STEP_COUNT
        self._rows = {site: row for row, site in enumerate(index.site_bits)}
        running = resources.get_timeline(now).expected_ends
        id_lists = [index.list_retained_files(now), *(use.file_ids for use in uses)]
        file_ids = np.unique(np.concatenate(id_lists + [booking.job_input.file_ids for booking in running]))
        space.work += 1 + len(uses) / 20 + len(file_ids) / 5000
        bits = np.array(list(index.site_bits.values()))
        is_present = (index.sealed[file_ids] | index.incomplete[file_ids] | index.pending[file_ids]) & bits[:, None] > 0
        self._footprints = np.array([space.compute_footprints(site, index.sizes[file_ids]) for site in self._rows])
        self._hold_ends = np.full(is_present.shape, now)
        self._changes = np.zeros((len(bits), _STEP_COUNT + 1))
        for booking, end_time in running.items():
            self._extend_holds(
                bits.searchsorted(booking.sources), file_ids.searchsorted(booking.job_input.file_ids), end_time
            )
        holders = np.where(is_present.any(0), (self._hold_ends * is_present).argmax(0), -1)
        for use in uses:
            columns, row = file_ids.searchsorted(use.file_ids), self._rows[use.site]
            held = columns[holders[columns] >= 0]
            self._extend_holds(holders[held], held, (use.fill_time + use.start_time) / 2)
            self._extend_holds(np.full(len(columns), row), columns, use.end_time, use.fill_time)
            holders[columns] = row
        retention_ends = np.where(index.sealed[file_ids], index.retention_ends[file_ids], now + duration)
        held = np.flatnonzero(holders >= 0)
        self._extend_holds(holders[held], held, retention_ends[held])
        self._free_sizes = -self._changes.cumsum(1)
        budgets = resources.estimate_budgets(now)
        for site, row in self._rows.items():
            is_held = is_present[row] & (space.order.classify_replicas(now, file_ids, site) >= Tier.QUEUED_LAST)
            self._free_sizes[row] += budgets.get(site, 0) + self._footprints[row, is_held].sum()

    def _find_steps(self, times: Floats | float) -> Integers:
        steps: Integers = np.clip((times - self.time) / self._step, 0, _STEP_COUNT).astype(np.int64)
        return steps

    def _extend_holds(self, rows: Integers, columns: Integers, ends: Floats | float, start: float = 0.0) -> None:
        starts = np.maximum(self._hold_ends[rows, columns], start)
        self._hold_ends[rows, columns] = ends = np.maximum(starts, ends)
        np.add.at(self._changes, (rows, self._find_steps(starts)), self._footprints[rows, columns])
        np.subtract.at(self._changes, (rows, self._find_steps(ends)), self._footprints[rows, columns])

    def _get_free_sizes(self, site: str, end_time: float) -> Floats:
        return self._free_sizes[self._rows[site], : max(int(self._find_steps(end_time)), 1)]

    def get_spare_size(self, site: str, end_time: float) -> float:
        """Return the footprint that `site` can hold until `end_time` without delaying a planned job."""
        return float(self._get_free_sizes(site, end_time).min())

    def add_hold(self, site: str, end_time: float, size: float) -> None:
        self._get_free_sizes(site, end_time)[:] -= size
