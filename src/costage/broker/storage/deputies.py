"""Chooses the agent that manages the block servers of a site whose own agent is silent, or cut off from them."""

from msgspec.structs import replace

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.protocol.api.service_api import AgentReport

DEPUTY_DELAY = 2 * SILENCE_TIMEOUT
"""A deputy audits every server of the site, which the restart of an agent should not cause."""


class DeputyTable:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._deputies: dict[str, tuple[str, float]] = {}
        """By managed site, the deputy's site, and when it last reached a server that needs it."""
        self._own_reports: dict[str, AgentReport] = {}
        self._deputy_reports: dict[str, AgentReport] = {}
        self._unreported_since: dict[str, float] = {}
        """By server, when another site first reached it after its own agent's latest heartbeat."""

    def assign_sites(self, now: float, report: AgentReport) -> tuple[str, ...]:
        """Return the other sites that the sender of `report` manages from now on."""
        context, servers = self._context, self._context.state.servers
        for heartbeat in report.servers:
            self._unreported_since.pop(heartbeat.name, None)
        is_cut_off = any(servers[name].site == report.site for name in self._unreported_since)
        self._deputies = {
            site: (deputy, reached_at)
            for site, (deputy, reached_at) in self._deputies.items()
            if (site != report.site or is_cut_off) and now - reached_at < SILENCE_TIMEOUT
        }
        self._deputy_reports = {site: each for site, each in self._deputy_reports.items() if site in self._deputies}
        reached_names = {name for name, is_reached in report.probe_results.items() if is_reached}
        reached_names.update(heartbeat.name for each in report.deputy_reports for heartbeat in each.servers)
        for name in sorted(reached_names & servers.keys()):
            site = servers[name].site
            reported_at = context.agent_report_times.get(site, context.started_at)
            is_needed = now - min(reported_at, self._unreported_since.setdefault(name, now)) >= DEPUTY_DELAY
            if is_needed and site != report.site and self._deputies.get(site, (report.site,))[0] == report.site:
                self._deputies[site] = report.site, now
        return self._list_sites(report.site)

    def _list_sites(self, deputy_site: str) -> tuple[str, ...]:
        return tuple(site for site, (deputy, _) in self._deputies.items() if deputy == deputy_site)

    def merge_reports(self, now: float, report: AgentReport) -> list[AgentReport]:
        """Return a report for each site that the sender manages, completed by that site's other manager."""
        deputy_sites = self._list_sites(report.site)
        deputy_reports = {each.site: each for each in report.deputy_reports if each.site in deputy_sites}
        self._own_reports[report.site] = report
        self._deputy_reports |= deputy_reports
        return [self._complete_report(now, each) for each in (report, *deputy_reports.values())]

    def _complete_report(self, now: float, report: AgentReport) -> AgentReport:
        """The facts about replicas are not merged: an earlier report's may be obsolete."""
        deputy = self._deputy_reports.get(report.site)
        if deputy is None or not self._context.is_site_reachable(now, report.site):
            return report
        own = self._own_reports[report.site]
        return replace(
            report,
            servers=tuple({heartbeat.name: heartbeat for heartbeat in (*deputy.servers, *own.servers)}.values()),
            displaced=(*own.displaced, *deputy.displaced),
            pending_repair_count=max(own.pending_repair_count, deputy.pending_repair_count),
            disk_loads=deputy.disk_loads,
            writing_disk_count=deputy.writing_disk_count,
            jobs=own.jobs,
            leased=own.leased,
            link_rates=own.link_rates,
            link_loads=own.link_loads,
            usable_cpu_count=own.usable_cpu_count,
            host_memory_size=own.host_memory_size,
            compute_error=own.compute_error,
            is_disk_slow=own.is_disk_slow,
            slow_sites=own.slow_sites,
        )
