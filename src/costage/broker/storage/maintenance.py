"""Planned downtime of hosts and sites, during which nothing is moved, deleted or recalled again."""

import math
from collections.abc import Set

from costage.broker.context import BrokerContext
from costage.model.errors import UsageError
from costage.model.identity import Identity
from costage.model.records import Maintenance
from costage.protocol.api.admin_api import SetMaintenance


def count_unreadable_replicas(context: BrokerContext, site: str, stopped_names: Set[str]) -> int:
    """Return an upper bound, since a replica may use only some rows of its layout."""
    return sum(
        context.space.count_replicas(layout.layout_id)
        for layout in context.state.layouts.values()
        if stopped_names and layout.site == site and not layout.tolerates_loss(stopped_names)
    )


class MaintenanceTable:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._records = context.state.maintenances

    def set_maintenance(self, now: float, identity: Identity, request: SetMaintenance) -> list[str]:
        identity.require_admin()
        context, names = self._context, set(request.process_names)
        if not 0 <= request.duration < math.inf:
            raise UsageError(f"invalid duration {request.duration}: expected a finite number of seconds")
        if unknown_names := names.difference(context.state.servers, (mover.name for mover in context.config.movers)):
            raise UsageError(f"{min(unknown_names)!r} is not the name, host or site of a block server or mover")
        for name in request.process_names:
            if request.duration or name in self._records:
                context.apply(Maintenance(name, now + request.duration))
        sites = sorted({server.site for name, server in context.state.servers.items() if name in names})
        return [warning for site in sites for warning in self._list_warnings(now, site)] if request.duration else []

    def get_remaining_times(self, now: float) -> dict[str, float]:
        return {name: record.ends_at - now for name, record in self._records.items() if record.ends_at > now}

    def handle_tick(self, now: float) -> None:
        for name in [name for name in self._records if self._context.is_timed_out(now, name, -math.inf)]:
            self._context.remove_record(Maintenance, name)

    def _list_warnings(self, now: float, site: str) -> list[str]:
        context, warnings = self._context, []
        stopped_names = context.servers.unavailable.union(self.get_remaining_times(now))
        if count := count_unreadable_replicas(context, site, stopped_names):
            warnings.append(
                f"up to {count} replicas at {site} will be unreadable; their reads use another site or wait"
            )
        if (report := context.agent_reports.get(site)) and report.pending_repair_count:
            warnings.append(f"{report.pending_repair_count} replicas at {site} are being repaired, and may lack parity")
        return warnings
