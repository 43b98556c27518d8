"""Recalls files for jobs that are not admitted yet: to share a mount, or to use a drive that would be idle."""

import math

import numpy as np

from costage.broker.scheduler.cache_space import Contents
from costage.broker.scheduler.calendars import Resource
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.planner import Planner
from costage.broker.scheduler.replica_index import Booleans
from costage.broker.scheduler.resources import Resources
from costage.broker.scheduler.sequencing import Sequencer
from costage.broker.scheduler.space_claims import SpaceClaims
from costage.model.jobs import ANY_SITE, Job, JobKind

_MAX_CACHE_FRACTION = 0.6
_CHUNK_LEAD_COUNT = 1.5
"""Above 1, so that a mount is extended before its drive counts as free."""


class Prefetcher:
    """Its replicas are not pinned. Eviction takes them only for a job that is earlier in the queue."""

    def __init__(self, resources: Resources, planner: Planner, sequencer: Sequencer) -> None:
        self._sequencer = sequencer
        self._resources = resources
        self._index = resources.index
        self._planner = planner

    def extend_mounts(self, now: float, inputs: list[JobInput], claims: SpaceClaims) -> None:
        """Give each drive that is about to finish its cartridge the files that `inputs`, in order, need from it."""
        resources = self._resources
        tape, horizon = resources.tape.build_estimate(now), now + _CHUNK_LEAD_COUNT * resources.tape_lead
        rate = resources.context.config.tape.drive_rate
        for cartridge in filter(None, resources.tape.get_drives(now).values()):
            for job_input in inputs:
                if tape.end_times.get(cartridge, math.inf) > horizon:
                    break
                if cartridge in job_input.cartridges:
                    selection = job_input.select_cartridge(cartridge) & self._index.find_cold_files(job_input.file_ids)
                    size = job_input.sizes[selection].sum()
                    if (
                        size
                        and (
                            cartridge in job_input.prefetched_cartridges
                            or self._sequencer.should_share_mount(job_input.job.job_id, cartridge, size / rate)
                        )
                        and self._recall_files(now, job_input, selection, claims)
                    ):
                        tape.add_loads(job_input.sum_by_cartridge(selection))

    def use_idle_drive(self, now: float, job_input: JobInput, claims: SpaceClaims) -> None:
        """Recall one cartridge of a job that has no plan yet, to any site that has the space."""
        tape = self._resources.tape.build_estimate(now)
        if self._resources.policy.uses_idle_drives and tape.next_free_time <= now + self._resources.tape_lead:
            is_cold = self._index.find_cold_files(job_input.file_ids)
            for cartridge in job_input.sum_by_cartridge(is_cold):
                selection = is_cold & job_input.select_cartridge(cartridge)
                if cartridge not in tape.end_times and self._recall_files(now, job_input, selection, claims):
                    return

    def _fits_easily(self, job_input: JobInput) -> bool:
        """A job that needs most of a cache could be blocked for a recall window by its own misplaced replicas."""
        space, output_sizes = self._resources.space, self._resources.context.space.output_sizes
        return job_input.allows_prefetch and any(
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

    def _recall_files(self, now: float, job_input: JobInput, selection: Booleans, claims: SpaceClaims) -> bool:
        resources, space, job = self._resources, self._resources.space, job_input.job
        # A damaged replica is restored in place when its job is admitted.
        selection = selection & (self._index.incomplete[job_input.file_ids] == 0)
        # Space is reserved shortly before each read, and `extend_mounts` continues with the rest.
        chunk_size = _CHUNK_LEAD_COUNT * resources.tape_lead * resources.context.config.tape.drive_rate
        selection = job_input.select_first_files(selection, chunk_size)
        contents = Contents(job_input.content_ids[selection], job_input.sizes[selection])
        size = int(contents.sizes.sum())
        if not (size and self._fits_easily(job_input)) or resources.quotas.find_user_time(now, job.user, size) > now:
            return False
        budgets = claims.limit_recall_budgets(resources.estimate_budgets(now), job.job_id)
        held = self._planner.find_held_replicas(now, job_input)

        def rank_site(site: str) -> tuple[bool, int, float]:
            return site == job.site, int(np.count_nonzero(held & self._index.site_bits[site])), budgets[site]

        for site in sorted(budgets, key=rank_site, reverse=True):
            if budgets[site] >= size and self._is_near(job, site):
                demand = space.compute_demand(site, contents) + resources.stager.compute_pending_demand(site)
                if (victims := space.select_victims(now, site, demand, 0)) is not None:
                    space.evict_replicas(victims)
                    files = resources.context.namespace.get_files(job_input.file_ids[selection].tolist())
                    resources.stager.request_replicas(now, site, files.values())
                    space.invalidate_candidates()
                    resources.quotas.charge_recall(now, job.user, size)
                    job_input.prefetched_cartridges.update(job_input.sum_by_cartridge(selection))
                    claims.use_spare_size(site, size)
                    return True
        return False
