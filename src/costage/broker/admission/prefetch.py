"""Keeps the drives busy when space is scarce: chooses each mount, and requests its files just before they are read.

A mount serves every waiting job, as far as the cache then still lets the jobs complete one after another.
"""

import heapq
import itertools
import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from costage.broker.admission.space import SpacePlanner
from costage.broker.cache.replica_index import Booleans, ReplicaIndex
from costage.broker.cache.staging import Stager
from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import Proposal, SourceUse
from costage.broker.jobs.inputs import JobInput
from costage.broker.storage.space import Integers
from costage.broker.tape.queue import TapeQueue
from costage.broker.tape.quotas import RecallQuotas
from costage.model.jobs import Job, JobKind

_FEED_INTERVAL = 0.25
_LEAD_TIME = 3.0
"""A drive's orders must last this long, which covers an eviction, a commit and the mover's next report."""
_MAX_JOB_COUNT = 96
_MAX_FILE_COUNT = 100_000
_MAX_JOB_FRACTION = 0.6
"""A job that needs more of all caches could be blocked by its own misplaced replicas."""
_SAFE_FRACTION = 0.9
"""The part of all caches that the files of waiting jobs may need at once."""
_TASK_FRACTION = 0.3
"""The part of all caches that the files of one task job may take."""
_COMPARED_CARTRIDGE_COUNT = 8


class PrefetchRequest(NamedTuple):
    job_input: JobInput
    site: str
    is_needed: Booleans
    may_recall: bool
    """False for a job that only holds space."""


class _Backlog:
    """The waiting jobs in the order in which they would be complete, and the space that each would leave."""

    def __init__(self, index: ReplicaIndex, requests: list[PrefetchRequest], capacity: float) -> None:
        pairs = [(request, _select_cold_files(index, request, capacity)) for request in requests]
        self.entries = sorted(pairs, key=lambda pair: pair[0].job_input.sizes[pair[1]].sum())
        self.loads = [request.job_input.sum_by_cartridge(is_cold) for request, is_cold in self.entries]
        # A task releases its files at once, so only the other jobs hold space from their first file to their end.
        holders = [
            (rank, each.job_input)
            for rank, (each, _) in enumerate(self.entries)
            if not each.job_input.job.spec.files_per_task
        ]
        self._slacks = np.full(len(pairs), math.inf)
        self._held_ids: Integers = np.zeros(0, np.int64)
        if holders:
            file_ids = np.concatenate([each.file_ids for _, each in holders])
            ranks = np.concatenate([np.full(len(each.file_ids), rank) for rank, each in holders])
            self._held_ids, first_indexes, inverse = np.unique(file_ids, return_index=True, return_inverse=True)
            sizes, last_ranks = np.concatenate([each.sizes for _, each in holders])[first_indexes], ranks[first_indexes]
            last_ranks[inverse] = ranks
            self._first_ranks = ranks[first_indexes] * index.find_cold_files(self._held_ids)
            steps = np.bincount(self._first_ranks, sizes, len(pairs) + 1) - np.bincount(
                last_ranks + 1, sizes, len(pairs) + 1
            )
            cold_ranks = [rank for rank, _ in holders if self.loads[rank]]
            self._slacks[cold_ranks] = (_SAFE_FRACTION * capacity - steps.cumsum())[cold_ranks]

    def list_reads(self, cartridge: str) -> list[tuple[int, Integers]]:
        """Return the rank of each job that may read from `cartridge`, with the indexes of its cold files there."""
        reads, slacks, known_ids = [], self._slacks.copy(), np.zeros(0, np.int64)
        for rank, (request, is_cold) in enumerate(self.entries):
            if cartridge in self.loads[rank]:
                job_input = request.job_input
                indexes = np.flatnonzero(
                    is_cold & (job_input.cartridge_indexes == job_input.cartridges.index(cartridge))
                )
                file_ids = job_input.file_ids[indexes]
                if (is_held := np.isin(file_ids, self._held_ids) & ~np.isin(file_ids, known_ids)).any():
                    first_ranks = self._first_ranks[self._held_ids.searchsorted(file_ids[is_held])]
                    sizes = np.bincount(first_ranks, job_input.sizes[indexes[is_held]], len(slacks))
                    early_sizes = sizes.sum() - sizes.cumsum()
                    if (early_sizes > slacks.clip(0)).any():
                        continue
                    slacks -= early_sizes
                known_ids = np.append(known_ids, file_ids)
                reads.append((rank, indexes))
        return reads

    def compute_progress(self, rank: int, cartridge: str) -> float:
        """Return the part of the job's cold bytes that is on `cartridge`."""
        return (
            (self.loads[rank][cartridge].size + 1) / sum(load.size + 1 for load in self.loads[rank].values())
        ) ** _POWER


_POWER = 1


def _select_cold_files(index: ReplicaIndex, request: PrefetchRequest, capacity: float) -> Booleans:
    job_input, job = request.job_input, request.job_input.job
    is_cold = request.is_needed & index.find_cold_files(job_input.file_ids) & ~index.is_deferred[job_input.file_ids]
    if not job.spec.files_per_task:
        return is_cold & (request.may_recall and job.total_size <= capacity)
    spare_size = _TASK_FRACTION * capacity - job_input.sizes[request.is_needed & ~is_cold].sum()
    if job.spec.files_per_task > 1:
        # The files of one task may lie on several cartridges, and only whole tasks release space.
        return (
            is_cold
            & job_input.expand_tasks(job_input.sum_by_task(job_input.sizes * is_cold).cumsum() <= spare_size)
            & request.may_recall
        )
    return is_cold & bool(request.may_recall and spare_size > 0)


class Prefetcher:
    """Its replicas are not pinned, but eviction spares the files of queued jobs."""

    def __init__(
        self,
        context: BrokerContext,
        index: ReplicaIndex,
        tape: TapeQueue,
        space: SpacePlanner,
        stager: Stager,
        quotas: RecallQuotas,
    ) -> None:
        self._context, self._index, self._tape = context, index, tape
        self._space, self.stager, self._quotas = space, stager, quotas
        self._requests: list[PrefetchRequest] = []
        self._cartridges: dict[int, set[str]] = {}
        """By job id, in queue order, those of its cold files."""
        self._lasting_size = self._next_feed_time = 0.0
        self._chunks: dict[str, dict[int, int]] = {}
        """By mover, the sizes of the requested files that wait for evictions, and so have no recall yet."""
        self._first_job = 0, math.inf
        """The id of the first job with cold files, and since when none has been requested for it."""
        self._unserved_id: int | None = None
        self.is_short_of_space = False

    def sum_capacities(self) -> int:
        return sum(map(self._space.get_input_capacity, self._index.site_bits))

    def list_cartridges(self, excluded_job_id: int) -> set[str]:
        return set[str]().union(*(names for job_id, names in self._cartridges.items() if job_id != excluded_job_id))

    def serves_job(self, job: Job) -> bool:
        """Any other job is admitted with all of its recalls, and claims space for them."""
        is_too_large = not job.spec.files_per_task and job.total_size > _MAX_JOB_FRACTION * self.sum_capacities()
        return not (is_too_large or job.spec.kind is JobKind.STAGE or job.job_id == self._unserved_id)

    def set_requests(self, now: float, requests: list[PrefetchRequest], lasting_size: float) -> None:
        """`requests` are in queue order. `lasting_size` is what running jobs will pin for a long time."""
        file_counts = np.cumsum([len(request.is_needed) for request in requests[:_MAX_JOB_COUNT]])
        self._requests, self._lasting_size = (
            requests[: max(int(file_counts.searchsorted(_MAX_FILE_COUNT)), 1)],
            lasting_size,
        )
        self._cartridges = {
            job_input.job.job_id: set(loads)
            for job_input, _, is_needed, may_recall in self._requests
            if may_recall
            and (loads := job_input.sum_by_cartridge(is_needed & self._index.find_cold_files(job_input.file_ids)))
        }
        if self._unserved_id not in {
            request.job_input.job.job_id
            for request in requests
            if self._index.find_cold_files(request.job_input.file_ids[request.is_needed]).any()
        }:
            self._unserved_id = None
        if (first_id := next(iter(self._cartridges), 0)) != self._first_job[0]:
            self._first_job = first_id, now
        elif first_id and now > self._first_job[1] + self._tape.max_wait_time:
            self._unserved_id, self._first_job = first_id, (first_id, now)

    def feed_drives(self, now: float) -> None:
        statuses = self._context.state.job_statuses
        if now < self._next_feed_time or not self._cartridges:
            return
        self._next_feed_time, self.is_short_of_space = now + _FEED_INTERVAL, False
        self._requests = [
            each
            for each in self._requests
            if (status := statuses.get(each.job_input.job.job_id)) and not status.state.is_final
        ]
        capacity = sum(map(self._space.get_input_capacity, self._space.list_writable_sites(now))) - self._lasting_size
        backlog, drives = None, self._tape.get_drives(now)
        for mover in drives:
            if (size := _LEAD_TIME * self._context.config.tape.drive_rate - self._sum_ordered_size(mover)) > 0:
                backlog = backlog or _Backlog(self._index, self._requests, capacity)
                self._feed_drive(now, mover, size, backlog)
        state = self._context.state
        if self.is_short_of_space and not (
            state.recalls
            or self.stager.count_pending_replicas()
            or any(plan.source_rates for plan in state.job_plans.values())
        ):
            self._unserved_id = self._unserved_id or self._first_job[0]

    def _get_latest_cartridge(self, mover: str) -> str:
        return self._tape.latest_cartridges.get(mover, ("", 0))[0]

    def _sum_ordered_size(self, mover: str) -> float:
        chunk = self._chunks[mover] = {
            key: size for key, size in self._chunks.get(mover, {}).items() if self._index.pending[key]
        }
        latest = self._get_latest_cartridge(mover)
        queues = (queue for queue in self._tape.list_queues() if queue.file_counts[mover] or queue.name == latest)
        return sum(chunk.values()) + sum(queue.load.size for queue in queues)

    def _feed_drive(self, now: float, mover: str, size: float, backlog: _Backlog) -> None:
        cartridge, queues = self._get_latest_cartridge(mover), self._tape.list_queues()
        others = {name: mounted for name, mounted in self._tape.get_drives(now).items() if name != mover}
        taken = {
            *others.values(),
            *map(self._get_latest_cartridge, others),
            *(each.name for each in queues if others.keys() & each.list_movers()),
        }
        waiting = [queue for queue in queues if queue.file_counts[None] and queue.name not in {cartridge, *taken}]
        if waiting and now > waiting[0].requested_at + self._tape.max_wait_time:
            return
        if not (reads := backlog.list_reads(cartridge)):
            if waiting:
                return
            cartridge = self._choose_cartridge(backlog, taken)
            reads = backlog.list_reads(cartridge)
        if self._request_chunk(now, mover, size, backlog, reads):
            if cartridge != self._get_latest_cartridge(mover):
                self._tape.latest_cartridges[mover] = cartridge, now
        elif self.list_cartridges(0) - taken:
            self.is_short_of_space = True

    def _choose_cartridge(self, backlog: _Backlog, taken: set[str | None]) -> str:
        """Return the cartridge that brings the jobs closest to their start, for its drive time."""
        progress: defaultdict[str, float] = defaultdict(float)
        for rank, loads in enumerate(backlog.loads):
            for cartridge in loads:
                if cartridge not in taken:
                    progress[cartridge] += backlog.compute_progress(rank, cartridge)

        def compute_score(cartridge: str) -> float:
            reads, sizes = backlog.list_reads(cartridge), dict[int, int]()
            for rank, indexes in reads:
                job_input = backlog.entries[rank][0].job_input
                sizes.update(zip(job_input.file_ids[indexes].tolist(), job_input.sizes[indexes].tolist(), strict=True))
            duration = max(self._tape.positioning_time, 1) + sum(sizes.values()) / self._context.config.tape.drive_rate
            return sum(backlog.compute_progress(rank, cartridge) for rank, _ in reads) / duration

        return max(
            heapq.nlargest(_COMPARED_CARTRIDGE_COUNT, progress, key=progress.__getitem__), key=compute_score, default=""
        )

    def _request_chunk(
        self, now: float, mover: str, size: float, backlog: _Backlog, reads: list[tuple[int, Integers]]
    ) -> bool:
        """Request the next `size` bytes of `reads` by position, each for its first job. Return whether any fit."""
        files: dict[int, tuple[int, int, int]] = {}
        for rank, indexes in reads:
            job_input = backlog.entries[rank][0].job_input
            for index in indexes.tolist():
                files.setdefault(job_input.file_ids.item(index), (job_input.positions.item(index), rank, index))
        chunk: defaultdict[int, list[int]] = defaultdict(list)
        for _, rank, index in sorted(files.values()):
            if size > 0:
                size -= backlog.entries[rank][0].job_input.sizes.item(index)
                chunk[rank].append(index)
        requests = (
            self._request_files(now, mover, backlog.entries[rank][0], indexes) for rank, indexes in chunk.items()
        )
        return bool(list(itertools.takewhile(bool, requests)))

    def _is_near(self, request: PrefetchRequest, site: str) -> bool:
        """Return whether the job gets files from `site` at least half as fast as directly from a mover."""
        config, job = self._context.config, request.job_input.job
        link, tape_link = (config.get_link(source, request.site) for source in (site, config.movers[0].site))
        return not link or 2 * link.rate >= min(tape_link.rate if tape_link else math.inf, job.worker_count * job.rate)

    def _request_files(self, now: float, mover: str, request: PrefetchRequest, indexes: list[int]) -> bool:
        job_input, space, index = request.job_input, self._space, self._index
        sizes = dict(zip(job_input.file_ids[indexes].tolist(), job_input.sizes[indexes].tolist(), strict=True))
        sites = [site for site in index.site_bits if self._is_near(request, site)]
        for allowance in space.allowances:
            budgets = {site: space.estimate_budget(now, job_input, allowance, site) for site in sites}
            for site in sorted(sites, key=lambda site: (site != request.site, -budgets[site])):
                sources = np.zeros(len(job_input.sizes), index.mask_type)
                sources[indexes] = index.site_bits[site]
                proposal = Proposal(job_input, request.site, sources, {site: SourceUse(sum(sizes.values()), 0)})
                if budgets[site] >= sum(sizes.values()) and space.has_space(now, proposal, allowance):
                    space.request_replicas(now, proposal, allowance)
                    self._quotas.charge_recall(now, job_input.job.user, sum(sizes.values()))
                    self._chunks[mover] |= sizes
                    if not self._cartridges.get(self._first_job[0], set()).isdisjoint(
                        job_input.sum_by_cartridge(sources > 0)
                    ):
                        self._first_job = self._first_job[0], now
                    return True
        return len(indexes) > 1 and self._request_files(now, mover, request, indexes[: len(indexes) // 2])
