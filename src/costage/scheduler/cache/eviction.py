"""Which replicas may be evicted, and in which order."""

import enum
import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from costage.broker.storage.space import Integers
from costage.model.file_table import FILES_PER_PAGE
from costage.scheduler.cache.replica_index import Booleans, Floats, ReplicaColumns, SiteMasks

SCAN_CHUNK_LENGTH = 1 << 16
_MIN_POOL_LENGTH = 2048
_POOL_JOB_COUNT = 4
"""A site's pool has the space for this many of the largest waiting job."""
_SURPLUS_AGE_FACTOR = 4
"""A fill costs less than a recall, but the second replicas of popular files spare fills and spread their readers."""


class Tier(enum.IntEnum):
    """Lower tiers are evicted first. A replica is surplus while another one is reachable and not being drained."""

    SURPLUS = 0
    """These and the next tier leave in one order, by age, with `_SURPLUS_AGE_FACTOR`."""
    LAST = 1
    EXPIRING = 2
    """A retained last replica whose recall window ends soon."""
    QUEUED_SURPLUS = 3
    """A queued job would read it at this site."""
    RETAINED = 4
    SPOOLED = 5
    """A last replica that a queued job needs, and that a mover can deliver again from its spool."""
    QUEUED_LAST = 6
    """Its eviction costs a queued job a recall."""
    USER_PINNED = 7
    """Only an output that has no other space evicts it."""
    PROTECTED = 8


class Allowance(NamedTuple):
    """What may be evicted for a purpose."""

    urgency: float = 0
    """Of the last replicas that queued jobs need, those of less urgent jobs."""
    max_deferral: float = 0
    """Of the retained files that no queued job needs, those whose recall window ends within this time."""
    max_queued_deferral: float = 0
    """The same for those that queued jobs need, which cannot start before that end."""
    includes_spooled: bool = False
    """The replicas of `Tier.SPOOLED`. Each then takes spool space that the drive could fill."""


UNRETAINED = Allowance(math.inf, 0, 0, True)
UNNEEDED = Allowance(0, math.inf)
REDELIVERABLE = Allowance(0, math.inf, 0, True)
RECALLABLE = Allowance(math.inf, math.inf, 0, True)
"""Anything unpinned but the retained last replicas of queued jobs."""
UNPINNED = Allowance(math.inf, math.inf, math.inf, True)


class Candidates(NamedTuple):
    """The evictable replicas of one site, in eviction order."""

    file_ids: Integers
    urgencies: Integers
    """-1 unless the eviction costs a queued job a recall."""
    deferrals: Floats
    is_spooled: Booleans

    def select_files(self, allowance: Allowance) -> Integers:
        max_deferrals = np.where(self.urgencies < 0, allowance.max_deferral, allowance.max_queued_deferral)
        is_allowed = (self.urgencies < allowance.urgency) & (self.deferrals <= max_deferrals)
        return self.file_ids[is_allowed & (self.is_spooled <= allowance.includes_spooled)]


def _get_positions(page_offsets: Integers, file_ids: Integers) -> Integers:
    return page_offsets.take(file_ids // FILES_PER_PAGE, mode="clip") + (file_ids & FILES_PER_PAGE - 1)


class EvictionOrder:
    def __init__(self, index: ReplicaColumns, can_recall: Callable[[float], object], short_deferral: float) -> None:
        self._can_recall = can_recall
        self.short_deferral = short_deferral
        self._index = index
        self._page_offsets = np.zeros(1, np.int64)
        """By page of file ids, its start in the next three arrays, whose first page is zero. The last offset is 0."""
        self._queued_sites: SiteMasks = np.zeros(FILES_PER_PAGE, index.mask_type)
        self._urgencies = np.zeros(FILES_PER_PAGE, np.int32)
        self._last_urgencies = np.zeros(FILES_PER_PAGE, np.int32)
        self._pools: dict[str, Integers] = dict.fromkeys(index.site_bits, np.zeros(0, np.int64))
        """By site, the best candidates that the scan has found. Unused while one chunk covers all files."""
        self._pool_size = 0
        self._scan_position = 0

    def set_queue(self, queue: Sequence[tuple[Integers, int]], max_job_size: int) -> None:
        """Record the file ids of each waiting job, from first to last, with the mask of its sites."""
        # Arrays over all file ids would take each round half a second to clear at the design target.
        is_used = np.zeros(len(self._index.sizes) // FILES_PER_PAGE + 2, np.bool_)
        for file_ids, _ in queue:
            is_used[file_ids // FILES_PER_PAGE] = True
        self._page_offsets = offsets = is_used.cumsum() * is_used * FILES_PER_PAGE
        self._queued_sites = np.zeros(offsets.max() + FILES_PER_PAGE, self._index.mask_type)
        self._urgencies, self._last_urgencies = np.zeros((2, len(self._queued_sites)), np.int32)
        for urgency, (file_ids, site_mask) in enumerate(reversed(queue), start=1):
            positions = _get_positions(offsets, file_ids)
            self._queued_sites[positions] |= site_mask
            self._urgencies[positions] = urgency
            self._last_urgencies[positions[self._last_urgencies[positions] == 0]] = urgency
        self._pool_size = max(self._pool_size, _POOL_JOB_COUNT * max_job_size)

    def get_urgencies(self, file_ids: Integers) -> Integers:
        """Return the position, counted from the queue's end, of the first job that needs each file; 0 for none."""
        return self._urgencies[_get_positions(self._page_offsets, file_ids)].astype(np.int64)

    def get_last_urgencies(self, file_ids: Integers) -> Integers:
        """The same for the last job that needs each file."""
        return self._last_urgencies[_get_positions(self._page_offsets, file_ids)].astype(np.int64)

    def get_queued_sites(self, file_ids: Integers) -> SiteMasks:
        return self._queued_sites[_get_positions(self._page_offsets, file_ids)]

    def find_surplus_replicas(self, file_ids: Integers, site: str) -> Booleans:
        bit = self._index.site_bits[site]
        return (self._index.get_reachable(file_ids) & self._index.get_undrained_mask() | bit) > bit

    def classify_replicas(self, now: float, file_ids: Integers, site: str, *, is_urgent: bool = False) -> Integers:
        """Return the tier of each file's replica at `site`; PROTECTED if there is none.

        With `is_urgent`, a last replica is not protected merely because it cannot be recalled now.
        """
        index, bit = self._index, self._index.site_bits[site]
        sealed, incomplete, pinned = index.sealed[file_ids], index.incomplete[file_ids], index.pinned[file_ids]
        durable = index.durable[file_ids]
        is_surplus = self.find_surplus_replicas(file_ids, site)
        # A last replica is also the source of every other replica that is being filled or is about to be.
        is_filling = index.get_filling(file_ids) & index.get_live_mask()
        is_required = pinned | is_filling | durable | index.pending[file_ids] > 0
        retention_times = index.retention_ends[file_ids] - now
        if not is_urgent:
            # No deferral would protect a retained file whose other replica is unreachable, and may yet be lost.
            is_required |= ((retention_times > 0) & (sealed != bit)) | (not self._can_recall(now))
        is_damaged, is_fragment = index.damaged[file_ids] & bit > 0, index.find_needed_fragments(file_ids)
        is_unused = is_damaged | ((incomplete & bit > 0) & (sealed | pinned | durable == 0))
        is_abandoned = is_unused & ~is_fragment & ~index.is_recalling[file_ids]
        is_queued, is_user_pinned = self.get_urgencies(file_ids) > 0, index.user_pins[file_ids] & bit > 0
        cases = (
            ((pinned | durable) & bit > 0, Tier.PROTECTED),
            (is_abandoned, Tier.SURPLUS),
            ((sealed & bit == 0) & ~is_damaged, Tier.PROTECTED),
            (is_user_pinned & (is_required & ~is_surplus | (not is_urgent)), Tier.PROTECTED),
            (is_user_pinned, Tier.USER_PINNED),
            (is_surplus & (self.get_queued_sites(file_ids) & bit > 0), Tier.QUEUED_SURPLUS),
            (is_surplus, Tier.SURPLUS),
            (is_required, Tier.PROTECTED),
            (is_queued & (sealed == bit) & index.find_spooled_files(file_ids), Tier.SPOOLED),
            (is_queued, Tier.QUEUED_LAST),
            ((index.waiting_counts[file_ids] > 0) & (retention_times > 0), Tier.QUEUED_LAST),
            (retention_times > self.short_deferral, Tier.RETAINED),
            (retention_times > 0, Tier.EXPIRING),
        )
        tiers = np.full(len(file_ids), Tier.LAST.value)
        for condition, tier in reversed(cases):
            tiers[condition] = tier.value
        return tiers

    def list_replicas(self, site: str, start: int = 0, end: int | None = None) -> Integers:
        """Return the ids in [start, end) of the replicas at `site`, except deleted ones and settled outputs."""
        index, part = self._index, slice(start, end)
        settled = index.durable[part] * (index.incomplete[part] | index.pending[part] | index.pinned[part] == 0)
        return start + np.flatnonzero(
            (index.sealed[part] | index.incomplete[part]) & ~settled & index.site_bits[site] > 0
        )

    def _sort_candidates(self, now: float, file_ids: Integers, site: str, is_urgent: bool = False) -> Candidates:
        tiers = self.classify_replicas(now, file_ids, site, is_urgent=is_urgent)
        file_ids, tiers = file_ids[tiers < Tier.PROTECTED], tiers[tiers < Tier.PROTECTED]
        is_spooled = tiers == Tier.SPOOLED
        is_last = (tiers != Tier.SURPLUS) & (tiers != Tier.QUEUED_SURPLUS) & ~is_spooled
        deferrals = np.maximum(self._index.retention_ends[file_ids] - now, 0) * is_last
        use_times, urgencies = self._index.use_times[file_ids], self.get_urgencies(file_ids)
        if (is_surplus := tiers == Tier.SURPLUS).any():
            is_whole = self._index.sealed[file_ids] & self._index.site_bits[site] > 0
            aged_times = np.where(is_whole, now - _SURPLUS_AGE_FACTOR * np.maximum(now - use_times, 0), -math.inf)
            use_times, tiers = np.where(is_surplus, aged_times, use_times), np.where(is_surplus, Tier.LAST, tiers)
        # The files of a dataset share their use time and have adjacent ids, so whole datasets leave together.
        order = np.lexsort((use_times, deferrals, use_times > now, urgencies, deferrals > 0, tiers))
        urgencies = np.where(tiers == Tier.QUEUED_LAST, urgencies, -1)
        return Candidates(file_ids[order], urgencies[order], deferrals[order], is_spooled[order])

    def list_candidates(self, now: float, site: str, is_urgent: bool = False) -> Candidates:
        is_complete = is_urgent or len(self._index.sizes) <= SCAN_CHUNK_LENGTH
        return self._sort_candidates(
            now, self.list_replicas(site) if is_complete else self._pools[site], site, is_urgent
        )

    def scan_chunk(self, now: float) -> None:
        """Merge the next chunk of files into the pools, so that no tick sorts millions of replicas."""
        if len(self._index.sizes) <= SCAN_CHUNK_LENGTH:
            return
        start, end = self._scan_position, self._scan_position + SCAN_CHUNK_LENGTH
        self._scan_position = end if end < len(self._index.sizes) else 0
        for site, pool in self._pools.items():
            if len(chunk := self.list_replicas(site, start, end)):
                file_ids = np.concatenate([pool[pool < start], chunk, pool[pool >= end]])
                file_ids = self._sort_candidates(now, file_ids, site).file_ids
                length = int(self._index.sizes[file_ids].cumsum().searchsorted(self._pool_size))
                self._pools[site] = file_ids[: min(max(length, _MIN_POOL_LENGTH), SCAN_CHUNK_LENGTH)]
