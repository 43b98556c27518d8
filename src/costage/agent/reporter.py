"""Reports to the active broker, and the probes that it asks for."""

import asyncio
import logging
from collections.abc import Callable

from msgspec.structs import replace

from costage.agent.wakeups import wait_for_event
from costage.model.errors import CostageError
from costage.model.state import ClusterState
from costage.protocol.api.service_api import REPORT_INTERVAL, AgentReply, AgentReport
from costage.protocol.rpc.async_client import BrokerClient
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

FACT_CHECK_INTERVAL = 0.02
MIN_INTERVAL_PER_ENTRY = 0.0003
"""For each server and worker of a report. A large site always has a new fact, and would saturate the broker."""
REPORT_TIMEOUT = 2.0
"""Short, because the broker client resends one report until then, and its heartbeats grow stale."""
PROBE_TIMEOUT = 2.0

_logger = logging.getLogger(__name__)


def _list_facts(report: AgentReport) -> list[set[object]]:
    servers = [(each.name, each.is_reconciled, each.write_error, each.is_disk_slow) for each in report.servers]
    jobs = [replace(job, read_size=None, usages=()) for job in report.jobs]
    probes = report.probe_results.items()
    return [set(facts) for facts in (report.sealed, report.damaged, report.deleted, jobs, servers, probes)]


class Reporter:
    """Reports a new fact at once, and otherwise every `REPORT_INTERVAL`.

    One report is in flight at a time, so that an old `sealed` cannot overtake a newer `damaged`.
    """

    def __init__(
        self,
        state: ClusterState,
        broker: BrokerClient,
        pool: ConnectionPool,
        build_report: Callable[[], AgentReport],
        handle_reply: Callable[[float, AgentReply], None],
    ) -> None:
        """`handle_reply` receives the monotonic time at which a report was sent, and its reply."""
        self.may_have_facts = asyncio.Event()
        self._state = state
        self._broker = broker
        self._pool = pool
        self._build_report = build_report
        self._handle_reply = handle_reply
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._probe_results: dict[str, bool] = {}

    async def run_forever(self) -> None:
        loop, is_connected = asyncio.get_running_loop(), True
        async with asyncio.TaskGroup() as tasks:
            while True:
                report, sent_at = self._build_full_report(), loop.time()
                try:
                    reply = await self._broker.call(report, timeout=REPORT_TIMEOUT)
                except CostageError as error:
                    _logger.log(logging.WARNING if is_connected else logging.DEBUG, "%s", error)
                    is_connected = False
                else:
                    is_connected = True
                    self._handle_reply(sent_at, reply)
                    self._update_probes(tasks, set(reply.probe_servers).intersection(self._state.servers))
                entry_count = len(report.servers) + sum(len(job.usages) for job in report.jobs)
                await asyncio.sleep(sent_at + min(entry_count * MIN_INTERVAL_PER_ENTRY, REPORT_INTERVAL) - loop.time())
                await self._wait_for_facts(report, sent_at + REPORT_INTERVAL)

    def _build_full_report(self) -> AgentReport:
        return replace(self._build_report(), probe_results=dict(self._probe_results))

    async def _wait_for_facts(self, sent_report: AgentReport, deadline: float) -> None:
        loop, sent_facts = asyncio.get_running_loop(), _list_facts(sent_report)
        while loop.time() < deadline and await wait_for_event(self.may_have_facts, deadline - loop.time()):
            if not all(map(set.issuperset, sent_facts, _list_facts(self._build_full_report()))):
                return
            await asyncio.sleep(FACT_CHECK_INTERVAL)

    def _update_probes(self, tasks: asyncio.TaskGroup, server_names: set[str]) -> None:
        for name in self._probes.keys() - server_names:
            self._probes.pop(name).cancel()
            self._probe_results.pop(name, None)
        for name in server_names - self._probes.keys():
            self._probes[name] = tasks.create_task(self._probe_server(name))

    async def _probe_server(self, name: str) -> None:
        while server := self._state.servers.get(name):
            try:
                async with asyncio.timeout(PROBE_TIMEOUT):
                    await ServerAdmin(self._pool, server).get_status()
                self._probe_results[name] = True
            except (CostageError, TimeoutError):
                self._probe_results[name] = False
            self.may_have_facts.set()
            await asyncio.sleep(REPORT_INTERVAL)
