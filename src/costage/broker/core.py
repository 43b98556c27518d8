"""The broker's state machine: requests and the time go in, replies and state changes come out."""

from collections import Counter
from collections.abc import Sequence
from functools import partial
from typing import Any, TypeVar, cast

from msgspec.structs import replace

from costage.broker.context import Handlers
from costage.broker.indexes import StateIndexes
from costage.broker.job_progress import JobProgressViews
from costage.broker.leader.cluster_version import check_request_version, set_cluster_version
from costage.broker.leader.request_guard import RequestGuard
from costage.broker.names.expiry import OutputExpiry
from costage.broker.names.file_locks import FileLocks
from costage.broker.names.outputs import OutputNames
from costage.broker.names.quotas import get_quota
from costage.broker.names.sharing import OutputSharing
from costage.broker.overview import OverviewBuilder
from costage.broker.recovery.unknown_outputs import finish_salvage
from costage.broker.storage.deputies import DeputyTable
from costage.broker.storage.draining import DrainMonitor
from costage.broker.storage.durability import OutputRepairer
from costage.broker.storage.layouts import LayoutManager
from costage.broker.storage.maintenance import MaintenanceTable
from costage.broker.storage.migration import LayoutMigrator
from costage.broker.storage.replicas import ReplicaTracker
from costage.broker.storage.restriping import RestripeManager
from costage.broker.storage.servers import ServerMonitor
from costage.broker.storage.small_outputs import list_full_sites
from costage.broker.storage.uploads import UploadManager
from costage.broker.tape.catalog_changes import CatalogChanges
from costage.broker.tape.failures import RecallFailures
from costage.broker.tape.write_dispatch import WriteDispatcher
from costage.broker.tape.write_requests import WriteRequests
from costage.broker.tape.write_table import WriteTable
from costage.broker.tasks import TaskOutputs
from costage.model.attempts import require_running_attempt
from costage.model.config import ClusterConfig
from costage.model.errors import UsageError
from costage.model.identity import Identity
from costage.model.records import Removal, UserPolicy
from costage.model.state import Change, ClusterState
from costage.protocol.api.admin_api import (
    ClusterStatus,
    ContinueDrain,
    FinishSalvage,
    GetClusterStatus,
    SetBan,
    SetClusterVersion,
    SetDraining,
    SetMaintenance,
    SetUserPolicy,
    SiteStatus,
)
from costage.protocol.api.monitoring_api import GetOverview
from costage.protocol.api.mover_api import MoverOrders, MoverReport
from costage.protocol.api.service_api import AgentReply, AgentReport
from costage.protocol.api.user_api import GetQuota, UpdateLocks
from costage.protocol.rpc.base import BrokerRequest, GetRevision
from costage.scheduler.scheduler import Scheduler
from costage.scheduler.tape.seal_waits import SealWaits
from costage.store.log.environments import EnvironmentCipher
from costage.store.names.namespace import Namespace

ReplyT = TypeVar("ReplyT")


class BrokerCore:
    """Applies each change to `state` at once. The caller commits `take_changes()` before it releases any reply."""

    def __init__(
        self,
        config: ClusterConfig,
        state: ClusterState,
        namespace: Namespace,
        content_key: bytes,
        now: float,
        indexes: StateIndexes | None = None,
        encryption_keys: Sequence[bytes] = (),
    ) -> None:
        indexes = indexes or StateIndexes(config, state, namespace, now)
        indexes.begin_term(now)
        self.context = context = indexes.context
        context.environment_cipher = EnvironmentCipher(content_key, encryption_keys)
        self._now = now
        self.guard = RequestGuard(context, content_key)
        self._servers = ServerMonitor(context)
        self._layouts = LayoutManager(context)
        self._restripes = RestripeManager(context)
        self._replicas = ReplicaTracker(context, self._restripes)
        self._repairer = OutputRepairer(context, self._replicas, self._restripes)
        self._migrator = LayoutMigrator(context, self._restripes)
        self._maintenance = MaintenanceTable(context)
        self._deputies = DeputyTable(context)
        writes = WriteTable(context)
        names = OutputNames(context, self._fail_former_reader, writes)
        self._groups, self._expiry = names.groups, OutputExpiry(context, names)
        self.write_requests = WriteRequests(context, writes, names, indexes.tape)
        self._write_dispatcher = WriteDispatcher(context, writes, indexes.tape)
        self._uploads = UploadManager(context, names, content_key)
        self._tasks = TaskOutputs(context, names, self._uploads)
        self.scheduler = Scheduler(indexes, now)
        self._drains = DrainMonitor(context, self._layouts, self._restripes, self.scheduler.best_effort.copy_replicas)
        self._overview = OverviewBuilder(indexes, self._repairer, self.scheduler.find_needed_files)
        self.catalog_changes = CatalogChanges(context, indexes.tape, self.scheduler.abandon_inputs)
        self._seal_waits = SealWaits(context)
        self._progress = JobProgressViews(context, self.scheduler.handlers)
        self._locks = FileLocks(namespace, now, is_new_cluster=not state.servers)
        self.handlers: Handlers = {
            **RecallFailures(context, self._overview.mover_reports).handlers,
            **names.handlers,
            **self.write_requests.handlers,
            **OutputSharing(context).handlers,
            **self._uploads.handlers,
            **self._tasks.handlers,
            **self.scheduler.handlers,
            **self._progress.handlers,
            AgentReport: self._handle_agent_report,
            ContinueDrain: self._drains.continue_drain,
            FinishSalvage: partial(finish_salvage, context),
            GetClusterStatus: self._get_cluster_status,
            GetOverview: self._overview.get_overview,
            GetQuota: partial(get_quota, context),
            GetRevision: lambda now, identity, request: self.guard.tracker.get_revision(now),
            SetBan: self._set_ban,
            SetClusterVersion: partial(set_cluster_version, context),
            SetDraining: self._drains.set_draining,
            SetMaintenance: self._maintenance.set_maintenance,
            SetUserPolicy: self._set_user_policy,
            UpdateLocks: self._locks.update_locks,
        }
        self.scheduler.release_removed_sites(now)
        for name in ("RemovedContent", "PendingOutput"):
            for content_id in list(state.tables[name]):
                context.apply(Removal(name, content_id))

    def _fail_former_reader(self, job_id: int, reason: str) -> None:
        self.scheduler.abandon_inputs(self._now, {job_id: reason}, set())

    def receive_request(self, now: float, identity: Identity, request: BrokerRequest[ReplyT]) -> ReplyT:
        """Handle a request from the network, which may be a late or a repeated copy."""
        self.context.state.check_ban(identity)
        check_request_version(self.context.state, request)
        require_running_attempt(self.context.state, identity)
        return self.guard.call_handler(self.handle_request, now, identity, request)

    def handle_request(self, now: float, identity: Identity, request: BrokerRequest[ReplyT]) -> ReplyT:
        self._now = now
        message: Any = request
        if isinstance(message, MoverReport):
            identity.require_service()
            self.context.mover_report_times[message.mover] = now
            self._overview.mover_reports[message.mover] = message
            self._seal_waits.handle_mover_report(message)
        reply: ReplyT = self.handlers[type(request)](now, self.context.add_granted_paths(identity), request)
        if isinstance(reply, MoverOrders):
            self._seal_waits.mark_orders(now, reply)
            reply = cast(ReplyT, self._write_dispatcher.add_orders(now, message, reply))
        return reply

    def handle_tick(self, now: float) -> None:
        self._now = now
        self.catalog_changes.handle_tick()
        self._locks.handle_tick(now)
        self._servers.handle_tick(now)
        self._maintenance.handle_tick(now)
        self._migrator.handle_tick(now)
        self._restripes.handle_tick(now)
        self._layouts.handle_tick(now)
        self._replicas.handle_tick(now)
        self._uploads.handle_tick(now)
        self._tasks.handle_tick(now)
        self.write_requests.handle_tick(now)
        self._groups.handle_tick(now)
        self._expiry.handle_tick(now)
        self._repairer.handle_tick(now)
        self.scheduler.handle_tick(now)
        self.guard.handle_tick(now)
        self.context.record_timers(now)

    def take_changes(self) -> list[Change]:
        changes, self.context.changes = self.context.changes, []
        return changes

    def _handle_agent_report(self, now: float, identity: Identity, report: AgentReport) -> AgentReply:
        identity.require_service()
        self._seal_waits.handle_agent_report(now, report.site)
        self.context.agent_report_times[self.context.config.get_site(report.site).name] = now
        self.catalog_changes.handle_agent_report(report)
        deputy_sites = self._deputies.assign_sites(now, report)
        for site_report in self._deputies.merge_reports(now, report):
            self.context.agent_reports[site_report.site] = site_report
            self.context.storage_report_times[site_report.site] = now
            self._servers.record_heartbeats(now, site_report)
            self._replicas.handle_agent_report(site_report)
            self._restripes.handle_agent_report(now, site_report)
        probe_servers = self._servers.record_probes(now, report)
        self._progress.handle_agent_report(now, report)
        self.scheduler.handle_agent_report(now, report)
        observed_rates = {
            server.name: server.observed_rate
            for site, other in self.context.agent_reports.items()
            if site != report.site and self.context.is_storage_managed(now, site)
            for server in other.servers
            if server.observed_rate
        }
        state, archived_sequence = self.context.state, self.context.get_archived_sequence()
        reply = AgentReply(state.epoch, state.sequence, probe_servers, deputy_sites, observed_rates, archived_sequence)
        return replace(reply, full_sites=list_full_sites(self.context))

    def _set_user_policy(self, now: float, identity: Identity, request: SetUserPolicy) -> None:
        identity.require_admin()
        if not 0 < request.policy.share < float("inf"):
            raise UsageError(f"invalid share {request.policy.share}: expected a positive number")
        ban_reason = self.context.get_user_policy(request.policy.user).ban_reason
        self.context.apply(replace(request.policy, ban_reason=ban_reason))

    def _set_ban(self, now: float, identity: Identity, request: SetBan) -> None:
        identity.require_admin()
        policy = self.context.state.user_policies.get(request.user) or UserPolicy(request.user)
        self.context.apply(replace(policy, ban_reason=request.reason))

    def _get_cluster_status(self, now: float, identity: Identity, request: GetClusterStatus) -> ClusterStatus:
        identity.require_admin()
        context, state, space = self.context, self.context.state, self.context.space
        sites = [
            SiteStatus(
                site,
                context.is_site_reachable(now, site),
                space.get_capacity(site),
                space.get_used_size(site),
                space.output_sizes[site],
                context.agent_reports[site].pending_repair_count if site in context.agent_reports else 0,
                self._migrator.count_replicas(now, site),
                context.agent_reports[site].compute_error if site in context.agent_reports else "",
            )
            for site in (agent.site for agent in context.config.agents)
        ]
        users = sorted({user.name for user in context.config.users}.union(state.user_policies, request.users))
        return ClusterStatus(
            epoch=state.epoch,
            sequence=state.sequence,
            sites=sites,
            servers=list(state.servers.values()),
            maintenance_times=self._maintenance.get_remaining_times(now),
            reachable_movers=[name for name in context.mover_report_times if context.is_mover_reachable(now, name)],
            job_counts=dict(Counter(status.state for status in state.job_statuses.values())),
            pending_recall_count=len(state.recalls),
            under_replicated_output_count=len(self._repairer.under_replicated_file_ids),
            endangered_outputs=self._repairer.list_endangered_outputs(),
            unsearched_servers=state.list_unsearched_servers() if state.recoveries else None,
            needs_salvage=any(recovery.needs_salvage for recovery in state.recoveries.values()),
            stale_catalog_sites=tuple(site.name for site in sites if site.name in state.stale_catalogs),
            slow_disks=context.list_slow_disks(now),
            unverified_servers=self._servers.list_unverified_servers(now),
            has_unexamined_outputs=self._repairer.has_unexamined_outputs(),
            user_policies=list(state.user_policies.values()),
            output_sizes={user: context.namespace.get_output_size(user) for user in users},
        )
