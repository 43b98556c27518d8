"""The broker's view of the cluster, for the metrics and the status page."""

from collections import Counter

import numpy as np

from costage.broker.cache.replica_index import ReplicaIndex
from costage.broker.context import BrokerContext
from costage.broker.storage.durability import OutputRepairer
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobState, JobStatus
from costage.model.records import RecallCompletion
from costage.model.state import Change
from costage.protocol.monitoring_api import CacheClass, DriveOverview, GetOverview, LinkOverview, Overview, SiteOverview
from costage.protocol.mover_api import MoverReport

_FILES_PER_CACHE_SECOND = 10**6
"""A scan of all replicas is reused for one second per this many files, which keeps it to a few percent of the time."""


class OverviewBuilder:
    def __init__(self, context: BrokerContext, index: ReplicaIndex, repairer: OutputRepairer) -> None:
        self.mover_reports: dict[str, MoverReport] = {}
        self._context = context
        self._index = index
        self._repairer = repairer
        self._ended_job_counts: Counter[JobState] = Counter()
        self._completed_recall_count = 0
        self._class_sizes: dict[str, dict[CacheClass, int]] = {}
        self._next_scan_time = 0.0
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(new, RecallCompletion):
            self._completed_recall_count += 1
        elif isinstance(new, JobStatus) and isinstance(old, JobStatus) and new.state.is_final > old.state.is_final:
            self._ended_job_counts[new.state] += 1

    def get_overview(self, now: float, identity: Identity, request: GetOverview) -> Overview:
        identity.require_service()
        config, state = self._context.config, self._context.state
        statuses = [status for status in state.job_statuses.values() if not status.state.is_final]
        used_slot_counts: Counter[str] = Counter()
        reserved_rates: Counter[tuple[str, str]] = Counter()
        for plan in state.job_plans.values():
            if state.job_statuses[plan.job_id].state is JobState.RUNNING:
                job = state.jobs[plan.job_id]
                used_slot_counts[plan.site] += job.slot_count * (job.spec.kind is JobKind.COMPUTE)
                reserved_rates.update({(source, plan.site): round(rate) for source, rate in plan.source_rates.items()})
        if now >= self._next_scan_time:
            self._classify_replicas(now)
        queued_jobs = (state.jobs[status.job_id] for status in statuses if status.state is JobState.QUEUED)
        return Overview(
            epoch=state.epoch,
            sites=[
                SiteOverview(
                    site.name,
                    self._context.space.get_capacity(site.name),
                    self._class_sizes[site.name],
                    site.slots,
                    used_slot_counts[site.name],
                )
                for site in (config.get_site(agent.site) for agent in config.agents)
            ],
            servers=list(state.servers.values()),
            drives=self._list_drives(now),
            links=[
                LinkOverview(source, destination, link.rate, reserved_rates[source, destination])
                for link in config.links
                for source, destination in (link.sites, link.sites[::-1])
            ],
            job_counts=dict(Counter(status.state for status in statuses)),
            ended_job_counts=dict(self._ended_job_counts),
            longest_queue_time=max((now - job.submitted_at for job in queued_jobs), default=0.0),
            pending_recall_count=len(state.recalls),
            completed_recall_count=self._completed_recall_count,
            under_replicated_output_count=len(self._repairer.under_replicated_file_ids),
        )

    def _list_drives(self, now: float) -> list[DriveOverview]:
        recall_counts = Counter(recall.mover for recall in self._context.state.recalls.values())
        reports = (self.mover_reports.get(mover.name, MoverReport(mover.name)) for mover in self._context.config.movers)
        return [
            DriveOverview(
                report.mover,
                self._context.is_mover_reachable(now, report.mover),
                report.drive_error,
                report.mounted_cartridge,
                recall_counts[report.mover],
            )
            for report in reports
        ]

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
