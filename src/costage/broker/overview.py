"""The broker's view of the cluster, for the metrics and the status page."""

from collections import Counter
from collections.abc import Callable

import numpy as np

from costage.broker.indexes import StateIndexes
from costage.broker.jobs.inputs import JobInput
from costage.broker.leader.timers import SILENCE_TIMEOUT
from costage.broker.storage.durability import OutputRepairer, get_output_allowance
from costage.broker.storage.maintenance import count_unreadable_replicas
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobState, JobStatus
from costage.model.records import RecallCompletion
from costage.model.state import Change
from costage.protocol.api.monitoring_api import (
    CacheClass,
    DriveOverview,
    GetOverview,
    LinkOverview,
    Overview,
    SiteOverview,
)
from costage.protocol.api.mover_api import MoverReport
from costage.scheduler.cache.replica_index import Booleans

_MAX_UNUSED_COUNT = 200_000
_JOBS_PER_CACHE_SECOND = 500
_FILES_PER_CACHE_SECOND = 10**6
"""A scan of all replicas is reused for one second per this many files, which keeps it to a few percent of the time."""


class OverviewBuilder:
    def __init__(
        self, indexes: StateIndexes, repairer: OutputRepairer, find_needed_files: Callable[[JobInput], Booleans]
    ) -> None:
        self.mover_reports: dict[str, MoverReport] = {}
        self._context = context = indexes.context
        self._index, self._tape = indexes.replicas, indexes.tape
        self._inputs = indexes.inputs
        self._find_needed_files = find_needed_files
        self._repairer = repairer
        self._ended_job_counts: Counter[JobState] = Counter()
        self._completed_recall_count = self._recalled_size = self._input_size = self._cached_input_size = 0
        self._unused_sizes: dict[int, int] = {}
        """By id, the size of each recalled file that no completed job has used."""
        self._cold_file_count = 0
        self._class_sizes: dict[str, dict[CacheClass, int]] = {}
        self._next_scan_time = 0.0
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        # A recovery records the recalls that it infers with an earlier time.
        if isinstance(new, RecallCompletion) and new.completed_at >= self._context.started_at:
            if (recall := self._context.state.recalls.get(new.file_id)) and recall.is_spooled and not recall.cause:
                return  # It was delivered again without a tape read.
            size = self._unused_sizes[new.file_id] = int(self._index.sizes[new.file_id : new.file_id + 1].sum())
            self._completed_recall_count += 1
            self._recalled_size += size
            if len(self._unused_sizes) > _MAX_UNUSED_COUNT:
                self._unused_sizes = dict(list(self._unused_sizes.items())[_MAX_UNUSED_COUNT // 2 :])
        elif isinstance(new, JobStatus) and isinstance(old, JobStatus) and new.state.is_final > old.state.is_final:
            self._ended_job_counts[new.state] += 1
            job = self._context.state.jobs[new.job_id]
            if new.state is JobState.COMPLETED and job.spec.kind is not JobKind.STAGE:
                recalled_size = sum(map(self._unused_sizes.pop, self._unused_sizes.keys() & job.file_ids))
                self._input_size += job.total_size
                self._cached_input_size += max(job.total_size - recalled_size, 0)

    def _count_cold_files(self, statuses: list[JobStatus]) -> int:
        is_needed = self._index.is_recalling.copy()
        for job_input in (self._inputs.get_input(each.job_id) for each in statuses if each.job_id in self._inputs):
            is_needed[job_input.file_ids[self._find_needed_files(job_input)]] = True
        file_ids = np.flatnonzero(is_needed)
        return int(np.count_nonzero(~self._index.find_stored_files(file_ids) & (self._index.durable[file_ids] == 0)))

    def get_overview(self, now: float, identity: Identity, request: GetOverview) -> Overview:
        identity.require_service()
        config, state = self._context.config, self._context.state
        statuses = [status for status in state.job_statuses.values() if not status.state.is_final]
        used_slot_counts: Counter[str] = Counter()
        reserved_rates: Counter[tuple[str, str]] = Counter()
        for plan in state.job_plans.values():
            if state.job_statuses[plan.job_id].state is JobState.RUNNING:
                job = state.jobs[plan.job_id]
                grant = state.task_grants.get(plan.job_id)
                slot_count = grant.width * job.slots_per_worker if grant else job.slot_count
                used_slot_counts[plan.site] += slot_count * (job.spec.kind is JobKind.COMPUTE)
                reserved_rates.update({(source, plan.site): round(rate) for source, rate in plan.source_rates.items()})
        if now >= self._next_scan_time:
            self._classify_replicas(now)
            self._cold_file_count = self._count_cold_files(statuses)
            self._next_scan_time += len(statuses) // _JOBS_PER_CACHE_SECOND
        space, servers = self._context.space, self._context.servers
        queued_jobs = (state.jobs[status.job_id] for status in statuses if status.state is JobState.QUEUED)
        return Overview(
            epoch=state.epoch,
            is_new_term=now < self._context.started_at + SILENCE_TIMEOUT,
            started_at=self._context.started_at,
            sites=[
                SiteOverview(
                    site.name,
                    self._context.space.get_capacity(site.name),
                    self._class_sizes[site.name],
                    site.slots,
                    used_slot_counts[site.name],
                    space.output_sizes[site.name],
                    space.output_sizes[site.name]
                    + get_output_allowance(self._context, site.name, with_lost_servers=True),
                    count_unreadable_replicas(self._context, site.name, servers.unavailable)
                    - count_unreadable_replicas(self._context, site.name, servers.lost),
                )
                for site in (config.get_site(agent.site) for agent in config.agents)
            ],
            drives=self._list_drives(now),
            links=[
                LinkOverview(source, destination, link.rate, reserved_rates[source, destination])
                for link in config.links
                for source, destination in (link.sites, link.sites[::-1])
            ],
            job_counts=dict(Counter(status.state for status in statuses)),
            ended_job_counts=dict(self._ended_job_counts),
            longest_queue_time=max((now - job.submitted_at for job in queued_jobs), default=0.0),
            cold_file_count=self._cold_file_count,
            failed_file_count=len(state.file_failures),
            recalled_size=self._recalled_size,
            input_size=self._input_size,
            cached_input_size=self._cached_input_size,
            completed_recall_count=self._completed_recall_count,
            under_replicated_output_count=len(self._repairer.under_replicated_file_ids),
        )

    def _list_drives(self, now: float) -> list[DriveOverview]:
        recalls, drives = self._context.state.recalls, []
        recall_counts = Counter(recall.mover for recall in recalls.values())
        for mover in self._context.config.movers:
            is_reachable = self._context.is_mover_reachable(now, mover.name)
            report = self.mover_reports[mover.name] if is_reachable else MoverReport(mover.name)
            spool_size = self._tape.sum_file_sizes(report.spooled_file_ids)
            fields = mover.name, is_reachable, report.drive_error, report.mounted_cartridge, recall_counts[mover.name]
            drives.append(DriveOverview(*fields, len(report.deferral_messages), spool_size, mover.spool_capacity))
        return drives

    def _classify_replicas(self, now: float) -> None:
        index = self._index
        self._next_scan_time = now + len(index.sizes) / _FILES_PER_CACHE_SECOND
        unclassified = (index.sealed | index.incomplete) & ~index.durable
        file_ids = np.flatnonzero(unclassified > 0)
        sealed, unclassified, sizes = index.sealed[file_ids], unclassified[file_ids], index.sizes[file_ids]
        is_retained = (index.retention_ends[file_ids] > now) & (sealed & (sealed - 1) == 0)
        totals = {site: {CacheClass.OUTPUT: self._context.space.output_sizes[site]} for site in index.site_bits}
        class_masks = index.incomplete[file_ids], index.pinned[file_ids], sealed * is_retained, sealed
        for cache_class, masks in zip(list(CacheClass)[1:], class_masks, strict=True):
            masks = masks & unclassified
            unclassified = unclassified ^ masks
            positions = np.flatnonzero(masks)
            masks, class_sizes = masks[positions], sizes[positions]
            for site, bit in index.site_bits.items():
                totals[site][cache_class] = int(class_sizes @ (masks & bit > 0))
        for site, site_totals in totals.items():
            scale = self._context.space.get_used_size(site) / max(sum(site_totals.values()), 1)
            self._class_sizes[site] = {cache_class: round(size * scale) for cache_class, size in site_totals.items()}
