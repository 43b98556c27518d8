"""Block server liveness."""

import math

from msgspec.structs import replace

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.model.records import Server, ServerState
from costage.protocol.api.service_api import REPORT_INTERVAL, AgentReport, ServerHeartbeat

# Probes start early enough to answer before SILENCE_TIMEOUT, so the outage of an agent leaves its servers up.
_PROBE_DELAY = 2 * REPORT_INTERVAL


class ServerMonitor:
    """A server is lost once every reachable agent has failed to reach it for `server_lost_timeout`.

    It is failed once its disk has refused writes for as long.
    """

    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._report_times: dict[str, float] = {}
        self._heartbeat_times: dict[str, float] = {}
        self._contact_times: dict[str, float] = {}
        """The latest heartbeat or successful probe."""
        self._failing_sites: dict[str, set[str]] = {}
        """The sites that have failed to reach each server since its latest contact."""
        for server in context.config.servers:
            if server.name not in context.state.servers:
                context.apply(
                    Server(
                        server.name,
                        server.site,
                        server.address,
                        server.capacity,
                        server.rate,
                        "",
                        ServerState.UNREACHABLE,
                        host=server.host,
                    )
                )

    def record_heartbeats(self, now: float, report: AgentReport) -> None:
        for heartbeat in report.servers:
            self._record_heartbeat(now, report.site, heartbeat)
        for name, error in report.disk_errors.items():
            if (server := self._context.state.servers.get(name)) and not server.write_error:
                self._context.apply(replace(server, write_error=error))

    def record_probes(self, now: float, report: AgentReport) -> list[str]:
        """Return the servers that the agent should probe."""
        probe_servers = []
        # After a stall of the broker every heartbeat is old, which is no reason for all agents to probe all servers.
        due_at = min(now, self._report_times.get(report.site, self._context.started_at) + REPORT_INTERVAL)
        self._report_times[report.site] = now
        reached_names = {heartbeat.name for heartbeat in report.servers}
        for name, server in self._context.state.servers.items():
            # An agent that has just started reports no server at all.
            if server.site == report.site and reached_names and name not in reached_names:
                self._heartbeat_times[name] = -math.inf
            if due_at - self._heartbeat_times.get(name, self._context.started_at) < _PROBE_DELAY:
                continue
            is_reached = report.probe_results.get(name)
            if is_reached:
                self._record_contact(now, name)
            elif is_reached is False or server.site == report.site:
                self._failing_sites.setdefault(name, set()).add(report.site)
            if server.site != report.site:
                probe_servers.append(name)
        return probe_servers

    def list_unverified_servers(self, now: float) -> tuple[str, ...]:
        """A probe, or the record of an earlier leader, keeps a server up, but says nothing about its present disk."""
        context = self._context
        reports = (report for site, report in context.agent_reports.items() if context.is_storage_managed(now, site))
        verified_names = {each.name for report in reports for each in report.servers if each.is_reconciled}
        return tuple(sorted(context.state.servers.keys() - context.servers.unavailable - verified_names))

    def _record_contact(self, now: float, name: str) -> None:
        self._contact_times[name] = now
        self._failing_sites.pop(name, None)
        self._context.timers.reset_timer(f"unreachable/{name}")

    def _record_heartbeat(self, now: float, site: str, heartbeat: ServerHeartbeat) -> None:
        name = heartbeat.name
        self._heartbeat_times[name] = now
        self._record_contact(now, name)
        old = self._context.state.servers.get(name)
        # A restarted agent reconciles every server again, which is no reason to stop reading from them.
        stayed_up = old is not None and old.is_reachable and old.disk_id == heartbeat.disk_id
        if old is not None and old.state is ServerState.LOST:
            self._context.server_return_times[site] = now
        state = ServerState.FAILED if self._has_disk_failed(now, old, heartbeat) else ServerState.UP
        new = Server(
            name,
            site,
            heartbeat.address,
            heartbeat.capacity,
            heartbeat.rate,
            heartbeat.disk_id,
            state if heartbeat.is_reconciled or stayed_up else ServerState.UNREACHABLE,
            host=heartbeat.host or (old.host if old else ""),
            is_draining=old is not None and old.is_draining,
            # The first error is kept, since each failed write has another text.
            write_error=heartbeat.write_error and ((old and old.write_error) or heartbeat.write_error),
            inventory_id=heartbeat.inventory_id if heartbeat.is_reconciled else old.inventory_id if old else "",
            is_disk_slow=heartbeat.is_disk_slow,
        )
        if new != old:
            self._context.apply(new)

    def _has_disk_failed(self, now: float, old: Server | None, heartbeat: ServerHeartbeat) -> bool:
        timers, key = self._context.timers, f"refusing/{heartbeat.name}"
        if not heartbeat.write_error:
            timers.reset_timer(key)
            return False
        was_failed = old is not None and old.state is ServerState.FAILED
        return was_failed or timers.measure_duration(now, key) >= self._context.config.server_lost_timeout

    def handle_tick(self, now: float) -> None:
        context = self._context
        reachable_sites = {site for site in context.agent_report_times if context.is_site_reachable(now, site)}
        for name, failing_sites in self._failing_sites.items():
            server, key = context.state.servers[name], f"unreachable/{name}"
            if not reachable_sites:
                context.timers.pause_timer(now, key)
                failing_sites.clear()
            if not reachable_sites or not reachable_sites <= failing_sites or server.state is ServerState.LOST:
                continue
            failing_since = now - context.timers.measure_duration(now, key)
            if now - self._contact_times.get(name, context.started_at) < SILENCE_TIMEOUT:
                continue
            if server.is_reachable:
                context.apply(replace(server, state=ServerState.UNREACHABLE))
            elif server.state is ServerState.UNREACHABLE and context.is_timed_out(now, name, failing_since):
                context.apply(replace(server, state=ServerState.LOST, inventory_id=""))
