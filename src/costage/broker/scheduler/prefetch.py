"""Keeps the drives busy with the planned reads of queued jobs, a few files at a time."""

import math
from collections import Counter

import numpy as np

from costage.broker.scheduler.backlog import Backlog
from costage.broker.scheduler.calendars import Resource
from costage.broker.scheduler.file_groups import FileGroup
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.lifecycle import JobLifecycle
from costage.broker.scheduler.planner import Planner
from costage.broker.scheduler.resources import Resources
from costage.broker.scheduler.space_claims import SpaceClaims
from costage.broker.scheduler.staging import list_contents
from costage.broker.scheduler.tape_queue import CartridgeLoad, TapeEstimate
from costage.broker.storage.space import Integers
from costage.model.jobs import ANY_SITE, Job, JobKind
from costage.protocol.service_api import REPORT_INTERVAL

_FEED_INTERVAL = 0.25
_MAX_CACHE_FRACTION = 0.6
_MAX_PASS_FRACTION = 0.05
"""The part of all caches that one drive gets before the others' turn, lest it fill them with parts of datasets."""
_MAX_TICK_WORK = 15.0
_CHUNK_LEAD_COUNT = 0.6
"""The read time of one request, as a fraction of `Resources.tape_lead`."""
_MOUNT_CHUNK_COUNT = 3
"""A cartridge is mounted only if this many chunks have space."""


def _add_load(tape: TapeEstimate, group: FileGroup) -> None:
    tape.add_loads({group.cartridge: CartridgeLoad(len(group.sizes), int(group.sizes.sum()))})


class Prefetcher:
    """Its replicas are not pinned. Eviction takes them only for a job that is earlier in the queue."""

    def __init__(self, resources: Resources, planner: Planner, lifecycle: JobLifecycle, backlog: Backlog) -> None:
        self._resources = resources
        self._index = resources.index
        self._planner = planner
        self._lifecycle = lifecycle
        self._backlog = backlog
        self._next_feed_time = 0.0
        self._recent_chunks: list[FileGroup] = []
        """Requested files that no mover has on order yet. They may still wait for evictions."""
        self._blocked_since = math.inf
        """Since when reads have been due, and none has had cache space."""

    def handle_tick(self, now: float, claims: SpaceClaims) -> None:
        tape = self._resources.tape
        self._recent_chunks = list(filter(self._is_unassigned, self._recent_chunks))
        cartridges = {chunk.cartridge for chunk in self._recent_chunks}
        tape.planned_cartridges = {mover: name for mover, name in tape.planned_cartridges.items() if name in cartridges}
        if now < self._next_feed_time or not self._backlog.read_order:
            return
        self._next_feed_time = now + _FEED_INTERVAL
        self._feed_drives(now, claims)
        for job_id, start_time in sorted(self._backlog.start_times.items(), key=lambda item: item[1]):
            assessment = self._lifecycle.assessments.get(job_id)
            if assessment and assessment.reason.code == "tape" and self._resources.space.work < _MAX_TICK_WORK:
                self._fill_ahead(
                    now, self._resources.inputs.get_input(job_id), str(assessment.site), start_time, claims
                )

    def _is_unassigned(self, chunk: FileGroup) -> bool:
        recalls = filter(None, map(self._resources.context.state.recalls.get, chunk.file_ids.tolist()))
        return bool(self._index.pending[chunk.file_ids].any()) or any(not recall.mover for recall in recalls)

    def _feed_drives(self, now: float, claims: SpaceClaims) -> None:
        """Request the next planned files of each drive that is about to be idle. Later choices stay open."""
        resources = self._resources
        tape, horizon = resources.tape.build_estimate(now), now + resources.tape_lead
        premature_ids, blocked_ids = self._find_premature_jobs(now), []
        for chunk in self._recent_chunks:
            _add_load(tape, chunk.select_files(np.flatnonzero(self._index.pending[chunk.file_ids])))
        self._finish_cartridges(now, tape, claims)
        max_size = _MAX_PASS_FRACTION * sum(map(resources.space.estimate_capacity, self._index.site_bits))
        fed_sizes: Counter[str] = Counter()
        for group in sorted(self._backlog.read_order, key=self._get_priority, reverse=True):
            if tape.next_free_time > horizon:
                break
            cartridge, is_mounted = group.cartridge, group.cartridge in tape.cartridges
            # Further orders for a cartridge that its drive is about to leave would delay that drive's next one.
            if cartridge in tape.end_times and (tape.end_times[cartridge] > horizon or not is_mounted):
                continue
            group = self._select_cold_files(group)
            if group.job_ids <= premature_ids or not (inputs := self._list_served_jobs(now, group)):
                continue
            if fed_sizes[cartridge] > max_size:
                _add_load(tape, group)
                continue
            cartridge_size = sum(
                int(item.sizes.sum()) for item in self._backlog.read_order if item.cartridge == cartridge
            )
            if self._recall_chunk(now, group, inputs, claims, 0 if is_mounted else cartridge_size):
                fed_sizes[cartridge] += int(group.sizes.sum())
                _add_load(tape, group)
                resources.tape.planned_cartridges[tape.movers[tape.drive_indexes[cartridge]]] = cartridge
                self._backlog.unserved_ids.difference_update(item.job.job_id for item in inputs)
                if resources.space.work >= _MAX_TICK_WORK:
                    break
                continue
            blocked_ids.append(inputs[0].job.job_id)
            _add_load(tape, group)
        self._blocked_since = min(self._blocked_since, now) if blocked_ids and not fed_sizes else math.inf
        is_idle = not (resources.table.bookings or resources.context.state.recalls)
        if is_idle or now - self._blocked_since >= resources.policy.space_wait_leads * resources.tape_lead:
            # Only admission can claim space, or take it from later jobs.
            self._backlog.unserved_ids.update(blocked_ids)

    def _find_premature_jobs(self, now: float) -> set[int]:
        """Return the jobs whose files would outlast their recall window, and then be evicted for earlier jobs."""
        backlog, window = self._backlog, self._resources.context.config.recall_window
        job_ids = {
            job_id for job_id, time in backlog.start_times.items() if time > backlog.ready_times[job_id] + window
        }
        if job_ids:
            cold_sizes: Counter[int] = Counter()
            for group in map(self._select_cold_files, backlog.read_order):
                cold_sizes[min(group.job_ids, key=backlog.start_times.__getitem__)] += int(group.sizes.sum())
            free_size = sum(self._resources.estimate_budgets(now).values())
            for rank, job_id in enumerate(sorted(+cold_sizes, key=backlog.start_times.__getitem__)):
                free_size -= cold_sizes[job_id]
                if free_size >= 0 or not rank:
                    job_ids.discard(job_id)
        return job_ids

    def _select_cold_files(self, group: FileGroup) -> FileGroup:
        is_recallable = self._index.find_cold_files(group.file_ids) & ~self._index.is_deferred[group.file_ids]
        return group.select_files(np.flatnonzero(is_recallable))

    def _finish_cartridges(self, now: float, tape: TapeEstimate, claims: SpaceClaims) -> None:
        """Before a drive leaves a cartridge, request the rest of it if that is quicker than mounting it again."""
        resources = self._resources
        for cartridge in filter(None, resources.tape.get_drives(now).values()):
            if cartridge not in tape.cartridges and tape.end_times.get(cartridge, now) > now + REPORT_INTERVAL:
                groups = [
                    self._select_cold_files(item) for item in self._backlog.read_order if item.cartridge == cartridge
                ]
                size = sum(int(group.sizes.sum()) for group in groups)
                if size <= resources.tape.positioning_time * resources.context.config.tape.drive_rate:
                    for group in groups:
                        self._recall_chunk(now, group, self._list_served_jobs(now, group), claims, mount_size=0)

    def _list_served_jobs(self, now: float, group: FileGroup) -> list[JobInput]:
        """Return the queued jobs for which `group` may be prefetched, and record the others as unserved."""
        job_ids = group.job_ids & self._lifecycle.queued_ids if len(group.file_ids) else frozenset()
        inputs = [self._resources.inputs.get_input(job_id) for job_id in self._backlog.start_order if job_id in job_ids]
        # A damaged replica is restored in place when its job is admitted.
        is_damaged = self._index.incomplete[group.file_ids].all()
        inputs = [item for item in inputs if not is_damaged and self._can_prefetch(now, item)]
        self._backlog.unserved_ids |= job_ids.difference(item.job.job_id for item in inputs)
        return inputs

    def _recall_chunk(
        self, now: float, group: FileGroup, inputs: list[JobInput], claims: SpaceClaims, mount_size: int
    ) -> bool:
        """Request the first files of `group`, each for the first job that needs it. Return whether any has space.

        `mount_size` has the planned bytes of a cartridge that needs a mount, and is 0 for a mounted one.
        """
        resources, indexes = self._resources, np.flatnonzero(self._index.incomplete[group.file_ids] == 0)
        chunk_size = _CHUNK_LEAD_COUNT * resources.tape_lead * resources.context.config.tape.drive_rate
        min_space = min(_MOUNT_CHUNK_COUNT * chunk_size, mount_size)
        file_count = max(int(group.sizes[indexes].cumsum().searchsorted(chunk_size)) + 1, resources.tape.queue_depth)
        chunk, has_requested = group.select_files(indexes[:file_count]), False
        for job_input in inputs:
            if not (is_cold := self._index.find_cold_files(chunk.file_ids)).any():
                break
            if len(members := np.flatnonzero(is_cold & np.isin(chunk.file_ids, job_input.file_ids))):
                readers = [other for other in inputs if chunk.file_ids[members[0]] in other.file_ids]
                has_requested |= self._recall_files(
                    now, job_input.job, chunk.select_files(members), readers, claims, min_space
                )
        return has_requested

    def _fill_ahead(self, now: float, job_input: JobInput, site: str, start_time: float, claims: SpaceClaims) -> None:
        """Copy the job's cached files to `site`, so that the copies end together with its last recalls."""
        resources, index, bit = self._resources, self._index, self._index.site_bits[site]
        held = self._planner.find_held_replicas(now, job_input)
        is_copied = (index.get_reachable(job_input.file_ids) > 0) & (held & bit == 0)
        ceilings, size = resources.forecast.get_ceilings(), int(job_input.sizes[is_copied].sum())
        rate = sum(ceilings[Resource("link", source, site)] for source in index.list_sites(held[is_copied]))
        if rate and start_time - now < resources.policy.fill_ahead * (size / rate + resources.tape_lead / 2):
            budget = claims.limit_budgets(resources.estimate_budgets(now), job_input.job.job_id).get(site, 0)
            if job_input.sizes[held & bit == 0].sum() < budget and self._can_prefetch(now, job_input):
                self._request_replicas(now, site, job_input.file_ids[is_copied], claims)

    def _request_replicas(self, now: float, site: str, file_ids: Integers, claims: SpaceClaims) -> bool:
        resources, space = self._resources, self._resources.space
        files = list(resources.context.namespace.get_files(file_ids.tolist()).values())
        demand = space.compute_demand(site, list_contents(files)) + resources.stager.compute_pending_demand(site)
        if not files or (victims := space.select_victims(now, site, demand, 0)) is None:
            return False
        space.evict_replicas(victims)
        resources.stager.request_replicas(now, site, files)
        claims.use_spare_size(site, sum(file.size for file in files))
        return True

    def _get_priority(self, group: FileGroup) -> int:
        statuses = self._resources.context.state.job_statuses
        return max((statuses[job_id].priority for job_id in group.job_ids & self._lifecycle.queued_ids), default=0)

    def _can_prefetch(self, now: float, job_input: JobInput) -> bool:
        """A job that needs most of a cache could be blocked for a recall window by its own misplaced replicas."""
        space, output_sizes = self._resources.space, self._resources.context.space.output_sizes
        if not job_input.allows_prefetch or self._lifecycle.find_input_failure(job_input):
            return False
        if self._resources.quotas.find_job_time(now, job_input.job, job_input.sum_cold_size(self._index)) > now:
            return False
        return any(
            all(
                space.compute_footprints(site, job_input.sizes[plan.sources == self._index.site_bits[site]]).sum()
                <= _MAX_CACHE_FRACTION * (space.estimate_capacity(site) - output_sizes[site])
                for site in self._index.list_sites(plan.sources)
            )
            for plan in self._planner.feasibility.list_idle_plans(job_input)
        )

    def _is_near(self, job: Job, site: str) -> bool:
        """Return whether the job gets files from `site` at least half as fast as directly from a mover."""
        if job.site in (site, ANY_SITE) or job.spec.kind is JobKind.STAGE:
            return site == job.site or job.spec.kind is not JobKind.STAGE
        ceilings, movers = self._resources.forecast.get_ceilings(), self._resources.context.config.movers
        direct_rate = ceilings.get(Resource("link", movers[0].site, job.site), math.inf)
        return 2 * ceilings[Resource("link", site, job.site)] >= min(direct_rate, job.worker_count * job.rate)

    def _rank_sites(self, now: float, budgets: dict[str, float], readers: list[JobInput]) -> list[str]:
        """Prefer the sites that read the files, that have much free space, and whose link from the mover is idle."""
        resources, assessments = self._resources, self._lifecycle.assessments
        reader_sites = [assessments[item.job.job_id].site for item in readers if item.job.job_id in assessments]
        capacities, tape_site = resources.get_timeline(now).capacities, resources.context.config.movers[0].site
        unsent_sizes: Counter[str] = Counter()
        for recall in resources.context.state.recalls.values():
            unsent_sizes[recall.site] += int(self._index.sizes[recall.file_id])

        def compute_score(site: str) -> float:
            link_time = unsent_sizes[site] / max(capacities.get(Resource("link", tape_site, site), math.inf), 1)
            score = budgets[site] / max(resources.space.estimate_capacity(site), 1)
            score += resources.policy.consumer_bonus * ((site in reader_sites) + (site in reader_sites[:1]) / 5)
            return score - max(link_time / resources.tape_lead - 1, 0) / 2

        return sorted(budgets, key=compute_score, reverse=True)

    def _recall_files(
        self, now: float, job: Job, chunk: FileGroup, readers: list[JobInput], claims: SpaceClaims, min_space: float
    ) -> bool:
        resources, size = self._resources, int(chunk.sizes.sum())
        budgets = claims.limit_budgets(resources.estimate_budgets(now), job.job_id)
        budgets = {site: budget for site, budget in budgets.items() if budget >= size and self._is_near(job, site)}
        if sum(budgets.values()) < min_space:
            return False
        for site in self._rank_sites(now, budgets, readers):
            if self._request_replicas(now, site, chunk.file_ids, claims):
                resources.quotas.charge_recall(now, job.user, size)
                self._recent_chunks.append(chunk)
                return True
        return False
