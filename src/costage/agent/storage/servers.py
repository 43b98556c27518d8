"""Status polls of the site's block servers."""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass

from costage.agent.storage.calls import CallTable
from costage.agent.storage.usage import UsageTracker
from costage.model.disk_monitor import describe_slow_disk
from costage.model.errors import CostageError, UnavailableError
from costage.model.state import ClusterState
from costage.protocol.api.service_api import REPORT_INTERVAL, ServerHeartbeat
from costage.protocol.block.frames import SLOW_RATE_FRACTION, DiskError
from costage.protocol.block.management import CopyServer, GetStatus, ServerStatus

POLL_INTERVAL = REPORT_INTERVAL
POLL_TIMEOUT_ROUNDS = 4
"""Counted in rounds, not seconds, so that a pause of the agent is not taken for a pause of its servers."""


@dataclass
class SiteServer:
    endpoint: CopyServer
    rate: float
    host: str
    status: ServerStatus | None = None
    """None while the server is unreachable."""
    disk_error: str = ""
    """Why the disk cannot read, if that is why there is no `status`."""
    damage_cursor: int = 0
    unanswered_round_count: int = 0
    is_reconciled: bool = False
    poll_delay: float = 0.0
    """The latest poll's round trip, which includes the queue in front of the server."""

    @property
    def is_writable(self) -> bool:
        return self.status is not None and not self.status.write_error

    @property
    def is_disk_slow(self) -> bool:
        return self.status is not None and self.status.is_disk_slow

    def get_observed_rate(self) -> float | None:
        if self.status and self.status.service_rate < SLOW_RATE_FRACTION * self.rate:
            return self.status.service_rate
        return None


class ServerPoller:
    def __init__(
        self, site: str, state: ClusterState, calls: CallTable, handle_poll: Callable[[float, SiteServer], None]
    ) -> None:
        """`handle_poll` runs after each poll, successful or not."""
        self.servers: dict[str, SiteServer] = {}
        self.usage = UsageTracker(site)
        self._state = state
        self._calls = calls
        self._handle_poll = handle_poll
        self._next_round_at = -math.inf

    def add_server(self, endpoint: CopyServer, rate: float, host: str = "") -> None:
        server = self.servers.setdefault(endpoint.name, SiteServer(endpoint, rate, host))
        server.endpoint, server.rate, server.host = endpoint, rate, host

    def find_reachable(self, name: str) -> SiteServer | None:
        server = self.servers.get(name)
        return server if server and server.status else None

    def start_polls(self, now: float) -> None:
        if now < self._next_round_at:
            return
        self._next_round_at = now + POLL_INTERVAL
        limits = self.usage.start_round(now, self._state.job_plans)
        for name, server in self.servers.items():
            if server.unanswered_round_count >= POLL_TIMEOUT_ROUNDS:
                self._calls.fail_calls(now, name, UnavailableError(f"block server {name} does not answer"))
            if not server.unanswered_round_count:
                handle_reply = functools.partial(self._handle_status, server, now)
                self._calls.start_call(server.endpoint, GetStatus(server.damage_cursor, limits), handle_reply)
            server.unanswered_round_count += 1

    def _handle_status(
        self, server: SiteServer, sent_at: float, now: float, status: ServerStatus | CostageError
    ) -> None:
        server.unanswered_round_count, server.poll_delay = 0, now - sent_at
        server.disk_error = str(status) if isinstance(status, DiskError) else ""
        if isinstance(status, CostageError):
            server.status, server.is_reconciled = None, False
            if server.disk_error:
                # The connection stays alive, so a call that waits for a hung disk would never end.
                self._calls.fail_calls(now, server.endpoint.name, status)
        else:
            self.usage.record_status(server.status, status)
            was_slow, server.status, server.damage_cursor = server.is_disk_slow, status, status.damage_cursor
            if server.is_disk_slow and not was_slow:
                name = server.endpoint.name
                self._calls.fail_calls(now, name, UnavailableError(describe_slow_disk(name)))
        self._handle_poll(now, server)

    def build_heartbeats(self) -> tuple[ServerHeartbeat, ...]:
        return tuple(
            ServerHeartbeat(
                name,
                server.endpoint.address,
                status.capacity,
                server.rate,
                status.disk_id,
                server.get_observed_rate(),
                server.is_reconciled,
                status.piece_count,
                status.write_error or "",
                status.inventory_id,
                server.host,
                status.disk_rate,
                status.run_memory,
                status.is_disk_slow,
            )
            for name, server in self.servers.items()
            if (status := server.status)
        )
