"""Which replicas may be evicted, and in which order."""

import enum
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from costage.broker.scheduler.replica_index import Booleans, ReplicaIndex, SiteMasks
from costage.broker.scheduler.tape_queue import TapeQueue
from costage.broker.storage.space import Integers


class Tier(enum.IntEnum):
    """Lower tiers are evicted first. A replica is surplus while another one is sealed and reachable."""

    SURPLUS = 0
    LAST = 1
    QUEUED_SURPLUS = 2
    """A queued job would read it at this site."""
    QUEUED_LAST = 3
    """Its eviction costs a queued job a recall."""
    PROTECTED = 4


class Candidates(NamedTuple):
    """The evictable replicas of one site, in eviction order."""

    file_ids: Integers
    tiers: Integers


class EvictionOrder:
    def __init__(self, index: ReplicaIndex, tape: TapeQueue) -> None:
        self._tape = tape
        self._index = index
        self._queued_sites: SiteMasks = np.zeros(0, index.mask_type)
        self._shared_sites: SiteMasks = np.zeros(0, index.mask_type)
        self._urgencies = np.zeros(0, np.int32)
        self.set_queue([])

    def set_queue(self, queue: Iterable[tuple[Integers, int]]) -> None:
        """Record the file ids and the site mask of each queued job, from the last job to the first."""
        # The last element stays 0, and stands for all files that are registered later.
        length = len(self._index.sizes) + 1
        self._queued_sites, self._shared_sites = np.zeros((2, length), self._index.mask_type)
        self._urgencies = np.zeros(length, np.int32)
        for urgency, (file_ids, site_mask) in enumerate(queue, start=1):
            self._shared_sites[file_ids] |= self._queued_sites[file_ids] & site_mask
            self._queued_sites[file_ids] |= site_mask
            self._urgencies[file_ids] = urgency

    def get_urgencies(self, file_ids: Integers) -> Integers:
        """Return the position, counted from the queue's end, of the first job that needs each file; 0 for none."""
        return self._urgencies.take(file_ids, mode="clip").astype(np.int64)

    def find_shared_files(self, file_ids: Integers, site: str) -> Booleans:
        """Return which files two or more queued jobs would read at `site`."""
        return (self._shared_sites.take(file_ids, mode="clip") & self._index.site_bits[site]).astype(np.bool_)

    def find_surplus_replicas(self, file_ids: Integers, site: str) -> Booleans:
        bit = self._index.site_bits[site]
        return (self._index.get_reachable(file_ids) | bit) > bit

    def classify_replicas(self, now: float, file_ids: Integers, site: str) -> Integers:
        """Return the tier of each file's replica at `site`; PROTECTED if there is none."""
        index, bit = self._index, self._index.site_bits[site]
        sealed, incomplete, pinned = index.sealed[file_ids], index.incomplete[file_ids], index.pinned[file_ids]
        durable = index.durable[file_ids]
        is_surplus = self.find_surplus_replicas(file_ids, site)
        is_queued_here = self._queued_sites.take(file_ids, mode="clip") & bit
        # A last replica is also the source of every other replica that is being filled or is about to be.
        is_required = (index.retention_ends[file_ids] > now) | (
            pinned | incomplete | durable | index.pending[file_ids] > 0
        )
        is_required |= not self._tape.get_drives(now)
        is_abandoned = (incomplete & bit > 0) & (sealed | pinned | durable == 0) & ~index.is_recalling[file_ids]
        cases = (
            ((pinned | durable) & bit > 0, Tier.PROTECTED),
            (is_abandoned, Tier.SURPLUS),
            (sealed & bit == 0, Tier.PROTECTED),
            (is_surplus & (is_queued_here > 0), Tier.QUEUED_SURPLUS),
            (is_surplus, Tier.SURPLUS),
            (is_required, Tier.PROTECTED),
            (self.get_urgencies(file_ids) > 0, Tier.QUEUED_LAST),
        )
        tiers = np.full(len(file_ids), Tier.LAST.value)
        for condition, tier in reversed(cases):
            tiers[condition] = tier.value
        return tiers

    def list_replicas(self, site: str) -> Integers:
        """Return the ids of the files that take space at `site` and are not being deleted."""
        return np.flatnonzero((self._index.sealed | self._index.incomplete) & self._index.site_bits[site] > 0)

    def list_candidates(self, now: float, site: str) -> Candidates:
        file_ids = self.list_replicas(site)
        tiers = self.classify_replicas(now, file_ids, site)
        file_ids, tiers = file_ids[tiers < Tier.PROTECTED], tiers[tiers < Tier.PROTECTED]
        # The files of a dataset share their use time and have adjacent ids, so whole datasets leave together.
        order = np.lexsort((self._index.use_times[file_ids], self.get_urgencies(file_ids), tiers))
        return Candidates(file_ids[order], tiers[order])
