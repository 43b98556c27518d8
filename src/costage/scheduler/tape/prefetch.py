"""Keeps the drives busy when space is scarce: plans the mounts, and requests files just before they are read."""

import itertools
import math
from collections import defaultdict

import numpy as np

from costage.broker.context import BrokerContext
from costage.model.jobs import Job, JobKind
from costage.scheduler.admission.deadlocks import DeadlockCheck
from costage.scheduler.admission.space import USABLE_FRACTION, SpacePlanner
from costage.scheduler.cache.replica_index import ReplicaColumns
from costage.scheduler.cache.staging import Stager
from costage.scheduler.tape.queue import TapeQueue
from costage.scheduler.tape.quotas import RecallQuotas
from costage.scheduler.tape.read_model import FileGroup, PrefetchRequest, build_jobs, group_files
from costage.scheduler.tape.read_plan import ModelSite, ReadModel
from costage.scheduler.tape.read_planner import ReadPlanner

_FEED_INTERVAL = 0.25
_LEAD_TIME = 3.0
"""A drive's orders must last this long, which covers an eviction, a commit and the mover's next report."""
_MAX_JOB_COUNT = 96
_MAX_FILE_COUNT = 40_000
_BUFFER_TIME = 30.0
"""A spool holds this much of its drive's streaming before it has cache space."""
_DELIVERY_LEAD_TIME = 20.0
"""A buffered file gets its space this long before its planned use."""
_MAX_WAIT_FACTOR = 3
"""The plan may pass over the first job for this many of the times that a cartridge may wait."""
_MODEL_INTERVAL = 2.0
_MAX_CARTRIDGE_COUNT = 400
_SITE_FRACTION = 0.9
"""The part of one cache that its running jobs can fill."""
_DELIVERY_FRACTION = 0.65
"""The part of a link's rate that deliveries get, after parity and the other traffic."""


def _sum_sizes(groups: list[FileGroup]) -> int:
    return sum(int(group.request.job_input.sizes[group.indexes].sum()) for group in groups)


class TapePrefetcher:
    """Its replicas are not pinned, but eviction spares the files of queued jobs."""

    def __init__(
        self,
        context: BrokerContext,
        index: ReplicaColumns,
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
        self.planner = ReadPlanner(context, _MAX_WAIT_FACTOR * tape.max_wait_time)
        self.cold_size = 0
        """That of the first jobs. A file counts once for each job."""
        self.has_requests = False
        """False until a round of this term has seen the whole queue."""
        self._positions: dict[str, int] = {}
        """By cartridge, that of the latest request."""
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
        return job.spec.kind is not JobKind.STAGE and job.job_id != self._unserved_id

    def set_requests(self, now: float, requests: list[PrefetchRequest]) -> None:
        """`requests` has the waiting jobs in queue order, and then the running ones."""
        self._all_requests, self._requests, self._cartridges, self.has_requests = requests, [], {}, True
        self._limit_buffer()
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
        self._space.deadlock_check = DeadlockCheck(self._index, self._requests)
        if self._unserved_id not in self._cartridges:
            self._unserved_id = None
        waiting_ids = (each.job_input.job.job_id for each in self._requests if each.end_time is None)
        if (first_id := next(filter(self._cartridges.__contains__, waiting_ids), 0)) != self._first_job[0]:
            self._next_model_time *= bool(self._first_job[0])
            self._first_job = first_id, now
        elif first_id and now > self._first_job[1] + _MAX_WAIT_FACTOR * self._tape.max_wait_time:
            self._unserved_id, self._first_job = first_id, (first_id, now)

    def _get_buffer_capacity(self) -> float:
        """Return that of one spool, which keeps the space for any file on order. A library has its own buffer."""
        config, tape = self._context.config, self._tape
        max_size = max((queue.max_file_size for queue in tape.list_queues()), default=0)
        # A mover that stops reading may have filled a disk that is smaller than its `spool_capacity`.
        timeout = 2 * (tape.positioning_time + max_size / config.tape.drive_rate + _LEAD_TIME)
        if tape.queue_depth or max(tape.stall_times.values(), default=0) > timeout:
            return 0
        capacity = min((mover.spool_capacity for mover in config.movers), default=0)
        capacity -= max(tape.unprotected_sizes.values(), default=0)
        return min(_BUFFER_TIME * config.tape.drive_rate, max(capacity - max_size, 0))

    def _get_buffered_sizes(self, mover: str) -> dict[int, int]:
        """A recall without a mover counts for each."""
        return {
            key: queue.files[key].size
            for queue in self._tape.list_queues()
            for key in sorted(queue.files.keys() & self.stager.buffered_ids)
            if self._context.state.recalls[key].mover in (mover, None)
        }

    def _limit_buffer(self) -> None:
        """The other files get any destination, like recalls that have lost theirs."""
        kept_ids: set[int] = set()
        for mover in self._context.config.movers if self.stager.buffered_ids else ():
            sizes = self._get_buffered_sizes(mover.name)
            file_ids = np.array(list(sizes), np.int64)
            is_kept = self._space.cache.order.get_urgencies(file_ids) > 0
            is_kept &= (np.array(list(sizes.values())) * is_kept).cumsum() <= self._get_buffer_capacity()
            kept_ids.update(file_ids[is_kept].tolist())
        self.stager.buffered_ids = kept_ids

    def _update_model(self, now: float) -> None:
        tape, requests, sites = self._context.config.tape, self._requests, list(self._index.site_bits)
        capacity = USABLE_FRACTION * sum(map(self._space.get_input_capacity, self._space.list_writable_sites(now)))
        site_times = [0.0] * len(sites)
        for position, request in enumerate(self._all_requests):
            job = request.job_input.job
            if request.end_time and job.job_id in self._context.state.job_plans:
                site_times[sites.index(request.site)] += (
                    min(request.end_time - now, request.runtime) * request.site_fraction
                )
                capacity -= job.total_size * (position >= len(requests))
        groups = group_files(now, self._index, requests, max(capacity, self.sum_capacities() / 4, 1))
        movers = list(self._tape.get_drives(now)) or [""]
        model = ReadModel(
            build_jobs(requests, groups, sites),
            [group.model for group in groups],
            list(map(self._build_site, sites, site_times)),
            [self._sum_ordered_size(mover) / tape.drive_rate for mover in movers],
            list(map(self._get_latest_cartridge, movers)),
            capacity + USABLE_FRACTION * self._get_buffer_capacity() * len(self._context.config.movers),
            tape.drive_rate,
            tape.mount_time,
            tape.seek_time,
        )
        self.planner.set_model(model, groups, [request.job_input.job.job_id for request in requests])

    def _build_site(self, site: str, busy_time: float) -> ModelSite:
        link = self._context.config.get_link(self._context.config.movers[0].site, site)
        delivery_rate = _DELIVERY_FRACTION * link.rate if link else math.inf
        return ModelSite(_SITE_FRACTION * self._space.get_input_capacity(site), delivery_rate, busy_time)

    def improve_plan(self, now: float) -> None:
        """The plan outlasts the last recall while space is scarce."""
        if not (self._first_job[0] or (self._requests and self.planner.is_space_scarce)):
            self.planner.discard_plan()
            self.is_short_of_space = False
        elif now >= self._next_model_time:
            self._next_model_time = now + _MODEL_INTERVAL
            self._update_model(now)
        else:
            self.planner.run_slice()

    def feed_drives(self, now: float) -> None:
        if now < self._next_feed_time or not self.planner.search:
            return
        self._next_feed_time, self.is_short_of_space = now + _FEED_INTERVAL, False
        for mover in self._tape.get_drives(now):
            if (size := _LEAD_TIME * self._context.config.tape.drive_rate - self._sum_ordered_size(mover)) > 0:
                self._feed_drive(now, mover, math.inf if self._tape.queue_depth else size)
        for each in self._context.config.movers if self.stager.buffered_ids else ():
            self._deliver_files(now, each.name, [])
        if self.is_short_of_space and not (self._space.is_active or self.stager.count_pending_replicas()):
            self._unserved_id = self._unserved_id or self._find_nearest_job()

    def _find_nearest_job(self) -> int:
        """Return the job without tasks that has files and lacks the fewest bytes; without one, the first job."""
        sizes, claimant_ids = {}, {claim.job_id for claim in self._space.claims.values()}
        for request in self._requests:
            job_input, job = request.job_input, request.job_input.job
            size = job_input.sizes[self._index.find_cold_files(job_input.file_ids)].sum()
            # A claimant without cold files resolves a deadlock itself, and another job would evict its files.
            is_candidate = request.end_time is None and (0 < size < job.total_size or job.job_id in claimant_ids)
            if is_candidate and not job.spec.files_per_task:
                sizes[job.job_id] = size
        return min(sizes, key=sizes.__getitem__, default=self._first_job[0])

    def _get_latest_cartridge(self, mover: str) -> str:
        return self._tape.latest_cartridges.get(mover, ("", 0))[0]

    def _sum_ordered_size(self, mover: str) -> float:
        latest = self._get_latest_cartridge(mover)
        queues = self._tape.list_queues()
        return sum(
            queue.load.size
            for queue in queues
            if queue.name == latest or (queue.file_counts[mover] and mover in queue.unread_movers.values())
        )

    def _feed_drive(self, now: float, mover: str, size: float) -> None:
        cartridge, queues = self._get_latest_cartridge(mover), self._tape.list_queues()
        others = {name: mounted for name, mounted in self._tape.get_drives(now).items() if name != mover}
        taken = {
            *others.values(),
            *map(self._get_latest_cartridge, others),
            *(each.name for each in queues if others.keys() & each.list_readers()),
        }
        waiting = [queue for queue in queues if queue.file_counts[None] and queue.name not in {cartridge, *taken}]
        if waiting and now > waiting[0].requested_at + self._tape.max_wait_time:
            return
        mounts = (mount for mount in map(self._select_cold_files, self.planner.list_mounts()) if mount)
        # The order of the mounts that run side by side says nothing about which drive should have which.
        first_mounts = list(itertools.islice(mounts, len(others) + 1))
        first_mounts.sort(key=lambda mount: mount[0].model.cartridge != cartridge)
        taken.discard(cartridge)
        mount = next(
            (each for each in itertools.chain(first_mounts, mounts) if each[0].model.cartridge not in taken), None
        )
        if not mount or (waiting and mount[0].model.cartridge != cartridge):
            return
        if not self._request_chunk(now, mover, size, mount):
            self.is_short_of_space = True
        elif mount[0].model.cartridge != cartridge:
            self._tape.latest_cartridges[mover] = mount[0].model.cartridge, now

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
        """Request the next `size` bytes of `mount` in the direction of the tape, and return whether any fit."""
        cartridge, index = mount[0].model.cartridge, self._index
        is_mounted = any(name == cartridge for name, _ in self._tape.latest_cartridges.values())
        head = self._positions.get(cartridge, 0) * is_mounted
        files = sorted(
            (position < head, position, group_index, file_index)
            for group_index, group in enumerate(mount)
            for file_index in group.indexes.tolist()
            for position in [group.request.job_input.positions.item(file_index)]
        )
        indexes: defaultdict[int, list[int]] = defaultdict(list)
        for _, position, group_index, file_index in files:
            if size > 0:
                size, head = size - mount[group_index].request.job_input.sizes.item(file_index), position
                indexes[group_index].append(file_index)
        chunk = [mount[key]._replace(indexes=np.array(members)) for key, members in indexes.items()]
        excess_size = self._deliver_files(now, mover, chunk)
        has_requested = False
        for group in chunk:
            job_input, is_cold = group.request.job_input, index.find_cold_files(group.file_ids)
            if excess_size <= 0:
                self.stager.buffer_files(now, group.request.site, group.file_ids[is_cold].tolist())
                self._positions[cartridge] = head
            if (is_requested := ~index.find_cold_files(group.file_ids)).any():
                has_requested = True
                self._quotas.charge_recalls(
                    now, job_input.job.user, job_input.get_sizes_by_id(group.indexes[is_requested])
                )
        if has_requested and cartridge in self._cartridges.get(self._first_job[0], ()):
            self._first_job = self._first_job[0], now
        return has_requested

    def _deliver_files(self, now: float, mover: str, chunk: list[FileGroup]) -> float:
        """Give space to the files of the buffer and of `chunk` that are used first; return the buffer's excess then."""
        assert self.planner.search
        sizes, groups = self._get_buffered_sizes(mover), chunk.copy()
        excess_size = sum(sizes.values()) + _sum_sizes(chunk) - self._get_buffer_capacity()
        for group in self.planner.groups if sizes else ():
            if any(is_buffered := [file_id in sizes for file_id in group.file_ids.tolist()]):
                groups.append(group._replace(indexes=group.indexes[is_buffered]))
        use_times, use_sites, all_sites = {}, {}, list(self._index.site_bits)
        for group, (time, site_index) in zip(
            self.planner.groups, self.planner.search.best_schedule.deliveries, strict=True
        ):
            use_times[id(group.model)] = time
            use_sites[id(group.model)] = all_sites[site_index] if time < math.inf else group.request.site
        full_sites, allowances = set[str](), [each for each in self._space.allowances if not each.includes_spooled]
        groups.sort(key=lambda group: use_times[id(group.model)])
        for is_local in (True, False):
            for group in groups:
                if excess_size <= 0 and not (is_local and use_times[id(group.model)] < _DELIVERY_LEAD_TIME):
                    break
                sites = [site for site in self._index.site_bits if (site == use_sites[id(group.model)]) == is_local]
                for site in sites:
                    file_ids = group.file_ids
                    filling = self._index.get_filling(file_ids) * self._index.is_recalling[file_ids]
                    indexes = group.indexes[filling | self._index.pending[file_ids] == 0]
                    if len(indexes) and site not in full_sites and self._is_near(group.request, site):
                        size = self._space.request_files(now, group.request.job_input, indexes, site, allowances)
                        excess_size -= size
                        if size < group.request.job_input.sizes[indexes].sum():
                            full_sites.add(site)
        return excess_size

    def _is_near(self, request: PrefetchRequest, site: str) -> bool:
        """Return whether the job gets files from `site` at least half as fast as directly from a mover."""
        config, job = self._context.config, request.job_input.job
        link, tape_link = (config.get_link(source, request.site) for source in (site, config.movers[0].site))
        return not link or 2 * link.rate >= min(tape_link.rate if tape_link else math.inf, job.worker_count * job.rate)
