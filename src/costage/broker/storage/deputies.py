"""Chooses the agent that manages the block servers of a site whose own agent is silent."""

from costage.broker.context import SILENCE_TIMEOUT, BrokerContext
from costage.protocol.service_api import AgentReport

DEPUTY_DELAY = 2 * SILENCE_TIMEOUT
"""A deputy audits every server of the site, which the restart of an agent should not cause."""


class DeputyTable:
    def __init__(self, context: BrokerContext) -> None:
        self._context = context
        self._deputies: dict[str, tuple[str, float]] = {}
        """By managed site, the deputy's site, and when it last reached one of the servers."""

    def assign_sites(self, now: float, report: AgentReport) -> tuple[str, ...]:
        """Return the other sites that the sender of `report` manages from now on."""
        context = self._context
        self._deputies = {
            site: (deputy, reached_at)
            for site, (deputy, reached_at) in self._deputies.items()
            if site != report.site and now - reached_at < SILENCE_TIMEOUT
        }
        servers = (context.state.servers.get(name) for name, is_reached in report.probe_results.items() if is_reached)
        sites = {server.site for server in servers if server} | {
            each.site for each in report.deputy_reports if each.servers
        }
        for site in sorted(sites):
            is_silent = now - context.agent_report_times.get(site, context.started_at) >= DEPUTY_DELAY
            if is_silent and self._deputies.get(site, (report.site,))[0] == report.site:
                self._deputies[site] = report.site, now
        return tuple(site for site, (deputy, _) in self._deputies.items() if deputy == report.site)
