"""Draining: whether stopping some block servers is safe."""

from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.broker.storage.layouts import LayoutManager
from costage.model.errors import UsageError
from costage.model.identity import Identity
from costage.model.records import Replica, ReplicaState
from costage.model.state import Change
from costage.protocol.admin_api import SetDraining

_LAST_COPIES = "last copies within their recall window"
_INSPECTION_TIMEOUT = 5.0
"""An agent inspects a replica 2 s after its seal, and then counts it among its pending repairs."""


class DrainMonitor:
    def __init__(
        self, context: BrokerContext, layouts: LayoutManager, copy_replicas: Callable[[float, str, list[int]], None]
    ) -> None:
        """`copy_replicas(now, site, file_ids)` copies last replicas whose rows have no spare server to other sites."""
        self._copy_replicas = copy_replicas
        self._context = context
        self._layouts = layouts
        self._changed_at = context.started_at
        self._changed_sequence = context.state.sequence
        self._seal_times: dict[str, float] = {}
        """By site, when a replica on a draining server was last sealed, perhaps without the piece of a straggler."""
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        context = self._context
        if (
            context.servers.draining
            and isinstance(new, Replica)
            and new.state is ReplicaState.SEALED
            and not context.servers.draining.isdisjoint(context.state.layouts[new.layout_id].servers)
        ):
            self._seal_times[new.site] = max(context.agent_report_times.values(), default=context.started_at)

    def set_draining(self, now: float, identity: Identity, request: SetDraining) -> list[str]:
        identity.require_admin()
        servers = self._context.state.servers
        for name in request.servers:
            if name not in servers:
                raise UsageError(f"unknown block server {name!r}")
        for name in request.servers:
            if servers[name].is_draining != request.is_draining:
                self._context.apply(replace(servers[name], is_draining=request.is_draining))
                self._changed_at, self._changed_sequence = now, self._context.state.sequence
        sites = sorted({servers[name].site for name in request.servers if request.is_draining})
        return [reason for site in sites for reason in self._list_hazards(now, site)]

    def _list_hazards(self, now: float, site: str) -> list[str]:
        context = self._context
        if not context.is_site_reachable(now, site):
            return [f"the agent of {site} is unreachable"]
        report = context.agent_reports[site]
        if now - self._changed_at < SILENCE_TIMEOUT or report.sequence <= self._changed_sequence:
            return [f"the agent of {site} has not yet reported on the new layouts"]
        if now - self._seal_times.get(site, 0.0) < _INSPECTION_TIMEOUT:
            return [f"the agent of {site} has not yet inspected the newest replicas"]
        if report.pending_repair_count:
            return [f"{report.pending_repair_count} replicas at {site} are being rebuilt"]
        if site in self._layouts.draining_sites:
            return [f"the blocks of the draining servers at {site} are moving, one server at a time"]
        stopped = context.servers.unavailable | context.servers.draining
        layout_ids = {
            layout.layout_id
            for layout in context.state.layouts.values()
            if layout.site == site
            and context.space.count_replicas(layout.layout_id)
            and not context.servers.draining.isdisjoint(layout.servers)
        }
        if not layout_ids:
            return []
        input_file_ids = {
            file_id for job_id in context.state.job_plans for file_id in context.state.jobs[job_id].file_ids
        }
        file_ids: defaultdict[str, list[int]] = defaultdict(list)
        for replica in context.state.files.iterate_replicas(site):
            if replica.layout_id in layout_ids and self._is_at_risk(replica, stopped):
                file_ids[self._classify_replica(now, replica, stopped, input_file_ids)].append(replica.file_id)
        self._copy_replicas(now, site, file_ids.get(_LAST_COPIES, []))
        return [f"{len(ids)} {kind} would be unreadable at {site}" for kind, ids in file_ids.items() if kind]

    def _is_at_risk(self, replica: Replica, stopped: set[str]) -> bool:
        # A writer seals a replica without any one of its servers, so it may come to depend on a draining one.
        return replica.state is ReplicaState.FILLING or (
            replica.is_readable and not self._context.servers.is_usable_without(replica, stopped)
        )

    def _classify_replica(self, now: float, replica: Replica, stopped: set[str], input_file_ids: set[int]) -> str:
        """Return what makes the replica indispensable, or an empty string."""
        context = self._context
        if replica.is_durable:
            return "outputs"
        if replica.file_id in input_file_ids:
            return "inputs of admitted jobs"
        recall_time = context.state.files.get_recall_time(replica.file_id)
        has_other_copy = any(
            other.state is ReplicaState.SEALED and context.servers.is_usable_without(other, stopped)
            for other in context.state.files.list_replicas(replica.file_id)
        )
        if replica.state is ReplicaState.FILLING:
            return "files in transfer" if has_other_copy or replica.file_id in context.state.recalls else ""
        is_retained = recall_time is not None and now < recall_time + context.config.recall_window
        return _LAST_COPIES if is_retained and not has_other_copy else ""
