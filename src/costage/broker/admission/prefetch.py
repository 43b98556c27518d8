"""Keeps the drives busy when space is scarce: plans the mounts, and requests files just before they are read."""

import itertools
import math
import random
from collections import defaultdict

import numpy as np

from costage.broker.admission.read_model import FileGroup, PrefetchRequest, build_jobs, group_files
from costage.broker.admission.space import SpacePlanner
from costage.broker.cache.replica_index import ReplicaIndex
from costage.broker.cache.staging import Stager
from costage.broker.context import BrokerContext
from costage.broker.jobs.bookings import Proposal, SourceUse
from costage.broker.tape.queue import TapeQueue
from costage.broker.tape.quotas import RecallQuotas
from costage.broker.tape.read_plan import ReadModel, ReadPlanSearch
from costage.model.jobs import Job, JobKind

_FEED_INTERVAL = 0.25
_LEAD_TIME = 3.0
"""A drive's orders must last this long, which covers an eviction, a commit and the mover's next report."""
_MAX_JOB_COUNT = 96
_MAX_FILE_COUNT = 40_000
_MAX_JOB_FRACTION = 0.6
"""A job that needs more of all caches could be blocked by its own misplaced replicas."""
_USABLE_FRACTION = 0.85
"""The part of all caches that the plan counts on. Uneven servers, outputs and second replicas take the rest."""
_MAX_WAIT_FACTOR = 3
"""The plan may pass over the first job for this many of the times that a cartridge may wait."""
_MODEL_INTERVAL = 2.0
_MAX_CARTRIDGE_COUNT = 400
_SLICE_WORK = 8000
"""The moves of one tick, times the groups and jobs that each move simulates."""
_MIN_GAIN = 0.003
_SLICE_COUNTS = (3, 20)
"""For a model that follows a search with less than `_MIN_GAIN` and has the same jobs, and for any other."""


def _sum_sizes(groups: list[FileGroup]) -> int:
    return sum(int(group.request.job_input.sizes[group.indexes].sum()) for group in groups)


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
        self._all_requests: list[PrefetchRequest] = []
        self._requests: list[PrefetchRequest] = []
        self._cartridges: dict[int, set[str]] = {}
        """By job id, in queue order, those of its cold files."""
        self._next_feed_time = self._next_model_time = 0.0
        self._groups: list[FileGroup] = []
        self._search: ReadPlanSearch | None = None
        self._generator, self._slice_count = random.Random(0), 0
        self.cold_size = 0
        """That of the first jobs. A file counts once for each job."""
        self.has_requests = False
        """False until a round of this term has seen the whole queue."""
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

    def set_requests(self, now: float, requests: list[PrefetchRequest]) -> None:
        """`requests` has the waiting jobs in queue order, and then the running ones."""
        self._all_requests, self._requests, self._cartridges, self.has_requests = requests, [], {}, True
        file_count = cartridge_count = self.cold_size = 0
        for request in requests[:_MAX_JOB_COUNT]:
            if file_count < _MAX_FILE_COUNT and cartridge_count < _MAX_CARTRIDGE_COUNT:
                self._requests.append(request)
                job_input = request.job_input
                is_cold = request.is_needed & self._index.find_cold_files(job_input.file_ids)
                indexes = np.flatnonzero(np.bincount(job_input.cartridge_indexes[is_cold])).tolist()
                if cartridges := {job_input.cartridges[index] for index in indexes}:
                    self._cartridges[job_input.job.job_id] = cartridges
                    self.cold_size += int(job_input.sizes[is_cold].sum())
                file_count, cartridge_count = file_count + len(request.is_needed), cartridge_count + len(cartridges)
        if self._unserved_id not in self._cartridges:
            self._unserved_id = None
        waiting_ids = (each.job_input.job.job_id for each in self._requests if each.end_time is None)
        if (first_id := next(filter(self._cartridges.__contains__, waiting_ids), 0)) != self._first_job[0]:
            self._next_model_time *= bool(self._first_job[0])
            self._first_job = first_id, now
        elif first_id and now > self._first_job[1] + _MAX_WAIT_FACTOR * self._tape.max_wait_time:
            self._unserved_id, self._first_job = first_id, (first_id, now)

    def _start_search(self, now: float) -> None:
        """Continue the search on a model of the present state."""
        tape, requests, sites = self._context.config.tape, self._requests, list(self._index.site_bits)
        capacity = _USABLE_FRACTION * sum(map(self._space.get_input_capacity, self._space.list_writable_sites(now)))
        site_times = [0.0] * len(sites)
        for position, request in enumerate(self._all_requests):
            job = request.job_input.job
            if request.end_time and job.job_id in self._context.state.job_plans:
                site_times[sites.index(request.site)] += (
                    min(request.end_time - now, request.runtime) * request.site_fraction
                )
                capacity -= job.total_size * (position >= len(requests))
        previous, mounts = self._search, defaultdict(list)
        ranks = {
            key: rank
            for rank, mount in enumerate(self._list_mounts())
            for group in mount
            for key in group.file_ids.tolist()
        }
        self._groups = groups = group_files(now, self._index, requests, max(capacity, self.sum_capacities() / 4, 1))
        for index, group in enumerate(groups):
            if group.model.cartridge:
                first_job_index = min(group.model.holder_indexes + group.model.task_job_indexes)
                mounts[ranks.get(int(group.file_ids[0]), len(ranks) + first_job_index), group.model.cartridge].append(
                    index
                )
        movers = list(self._tape.get_drives(now)) or [""]
        model = ReadModel(
            build_jobs(requests, groups, sites),
            [group.model for group in groups],
            [self._sum_ordered_size(mover) / tape.drive_rate for mover in movers],
            list(map(self._get_latest_cartridge, movers)),
            site_times,
            capacity,
            tape.drive_rate,
            tape.mount_time,
            tape.seek_time,
        )
        self._search = ReadPlanSearch(model, [mount for _, mount in sorted(mounts.items())])
        has_converged = previous and previous.best_cost > (1 - _MIN_GAIN) * previous.initial_cost
        self._slice_count = _SLICE_COUNTS[not has_converged or any(rank >= len(ranks) for rank, _ in mounts)]

    def _list_mounts(self) -> list[list[FileGroup]]:
        return [[self._groups[index] for index in mount] for mount in self._search.best_mounts] if self._search else []

    def improve_plan(self, now: float) -> None:
        if not self._first_job[0]:
            self._search, self.is_short_of_space = None, False
        elif now >= self._next_model_time:
            self._next_model_time = now + _MODEL_INTERVAL
            self._start_search(now)
        elif self._search and self._slice_count:
            self._slice_count, item_count = self._slice_count - 1, len(self._groups) + len(self._requests)
            for _ in range(min(_SLICE_WORK // item_count, 4 * sum(map(len, self._search.best_mounts)))):
                self._search.try_move(self._generator)

    def feed_drives(self, now: float) -> None:
        if now < self._next_feed_time or not self._search:
            return
        self._next_feed_time, self.is_short_of_space = now + _FEED_INTERVAL, False
        for mover in self._tape.get_drives(now):
            if (size := _LEAD_TIME * self._context.config.tape.drive_rate - self._sum_ordered_size(mover)) > 0:
                self._feed_drive(now, mover, math.inf if self._tape.queue_depth else size)
        if self.is_short_of_space and not (self._space.is_active or self.stager.count_pending_replicas()):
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

    def _feed_drive(self, now: float, mover: str, size: float) -> None:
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
        mounts = (mount for mount in map(self._select_cold_files, self._list_mounts()) if mount)
        # The order of the mounts that run side by side says nothing about which drive should have which.
        first_mounts = list(itertools.islice(mounts, len(others) + 1))
        first_mounts.sort(key=lambda mount: mount[0].model.cartridge != cartridge)
        taken.discard(cartridge)
        mount = next(
            (each for each in itertools.chain(first_mounts, mounts) if each[0].model.cartridge not in taken), None
        )
        if not mount or (waiting and mount[0].model.cartridge != cartridge):
            return
        if not (self._leaves_space(mount, size) and self._request_chunk(now, mover, size, mount)):
            self.is_short_of_space = True
        elif mount[0].model.cartridge != cartridge:
            self._tape.latest_cartridges[mover] = mount[0].model.cartridge, now

    def _leaves_space(self, mount: list[FileGroup], size: float) -> bool:
        """The plan gives space to one mount after another, so a later one may not take what the earlier ones need."""
        earlier = list(
            itertools.takewhile(
                lambda each: all(group.model is not mount[0].model for group in each), self._list_mounts()
            )
        )
        if not (cold_size := _sum_sizes(self._select_cold_files(list(itertools.chain(*earlier))))):
            return True
        held = [group for group in self._groups if group.model.holder_indexes]
        held_size = _sum_sizes(held) - _sum_sizes(self._select_cold_files(held))
        return held_size + cold_size + min(size, _sum_sizes(mount)) <= _USABLE_FRACTION * self.sum_capacities()

    def _select_cold_files(self, mount: list[FileGroup]) -> list[FileGroup]:
        index, statuses = self._index, self._context.state.job_statuses
        return [
            group._replace(indexes=indexes)
            for group in mount
            if (status := statuses.get(group.request.job_input.job.job_id))
            and not status.state.is_final
            and len(
                indexes := group.indexes[index.find_cold_files(group.file_ids) & ~index.is_deferred[group.file_ids]]
            )
        ]

    def _request_chunk(self, now: float, mover: str, size: float, mount: list[FileGroup]) -> bool:
        """Request the next `size` bytes of `mount` by position, and return whether any fit."""
        files = sorted(
            (group.request.job_input.positions.item(index), group_index, index)
            for group_index, group in enumerate(mount)
            for index in group.indexes.tolist()
        )
        chunk: defaultdict[int, list[int]] = defaultdict(list)
        for _, group_index, index in files:
            if size > 0:
                size -= mount[group_index].request.job_input.sizes.item(index)
                chunk[group_index].append(index)
        results = (self._request_files(now, mover, mount[key].request, indexes) for key, indexes in chunk.items())
        return bool(list(itertools.takewhile(bool, results)))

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
