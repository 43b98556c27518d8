"""Follows the workers' connections to gateways, which are the only trace of a request that no gateway received."""

import contextlib
import functools
import math
import socket
import threading
import time
from collections.abc import Mapping, Sequence

from costage.model.config import ProcessConfig, split_address
from costage.model.processes import iterate_process_tree, list_process_directory, read_process_link
from costage.protocol.api.gateway_api import PROBE_PACING_RATE
from costage.worker.metering.tcp_sockets import DestroyedSockets, TcpSocket, iterate_sockets

SCAN_INTERVAL = 0.4
_MIN_IDLE_TIME = 0.9
"""A client that closes a connection sooner after its latest data has not timed out."""


class GatewayConnections:
    """Thread-safe. All times are monotonic."""

    def __init__(self, gateways: Sequence[ProcessConfig], reaper_ids: Mapping[int, int]) -> None:
        """`reaper_ids` has the root of each worker's process tree, by worker index."""
        self.connection_times: dict[tuple[int, ProcessConfig], float] = {}
        """By worker index and gateway, when a connection was last seen."""
        self.timeout_times: dict[tuple[int, ProcessConfig], list[float]] = {}
        """Likewise, when connections were closed after a silence. That is a timeout, or the end of an idle one."""
        self.handshake_timeout_times: dict[tuple[int, ProcessConfig], float] = {}
        """Likewise, the latest close of a connection that had waited for its first byte for a `SCAN_INTERVAL`."""
        self.refusal_times: dict[ProcessConfig, float] = {}
        """When a connection of any process of this host last ended without a reply."""
        self._gateways = gateways
        self._reaper_ids = reaper_ids
        self._owners: dict[bytes, int | None] = {}
        """By the cookie of each open connection, its worker index, or None for another process."""
        self._sighting_times: dict[bytes, tuple[float, float]] = {}
        """By cookie, the first and the latest scan that found the connection open."""
        self._listed_cookies: set[bytes] = set()
        self._lock = threading.Lock()
        self._events = None
        with contextlib.suppress(OSError):
            self._events = DestroyedSockets()

    @functools.cached_property
    def _endpoints(self) -> dict[tuple[str, int], ProcessConfig]:
        endpoints: dict[tuple[str, int], ProcessConfig] = {}
        for gateway in self._gateways:
            host, port = split_address(gateway.address)
            with contextlib.suppress(OSError):
                endpoints |= {(str(each[4][0]), port): gateway for each in socket.getaddrinfo(host, port)}
        return endpoints

    def scan_sockets(self) -> None:
        """Without sock_diag, as in some sandboxes, this finds nothing."""
        with self._lock, contextlib.suppress(OSError):
            if self._events and self._endpoints:
                self._scan_destroyed_sockets(self._events)
                self._scan_existing_sockets()

    def _scan_destroyed_sockets(self, events: DestroyedSockets) -> None:
        connections, has_overflowed = events.read_events()
        unanswered = {
            (each.remote_host, each.remote_port)
            for each in connections
            if each.idle_time == math.inf and each.max_pacing_rate != PROBE_PACING_RATE
        }
        for (host, port), gateway in self._endpoints.items():
            if has_overflowed or unanswered & {(host, port), (host, 0)}:
                self.refusal_times[gateway] = time.monotonic()
        for connection in connections:
            self._record_close(connection)

    def _scan_existing_sockets(self) -> None:
        connections = {
            connection: gateway
            for port in {port for _, port in self._endpoints}
            for family in (socket.AF_INET, socket.AF_INET6)
            for connection in iterate_sockets(family, port)
            if (gateway := self._endpoints.get((connection.remote_host, connection.remote_port)))
        }
        map_descriptors = functools.cache(self._map_descriptors)
        for connection, gateway in connections.items():
            if not connection.inode:
                self._record_close(connection)
                continue
            if connection.cookie not in self._owners:
                self._owners[connection.cookie] = map_descriptors().get(f"socket:[{connection.inode}]")
            if (worker_index := self._owners[connection.cookie]) is not None:
                now = self.connection_times[worker_index, gateway] = time.monotonic()
                self._sighting_times[connection.cookie] = (
                    self._sighting_times.get(connection.cookie, (now, now))[0],
                    now,
                )
        # The event of a destroyed socket can arrive one scan after its disappearance.
        previous_cookies, self._listed_cookies = self._listed_cookies, {each.cookie for each in connections}
        for cookie in self._owners.keys() - previous_cookies - self._listed_cookies:
            del self._owners[cookie]
            self._sighting_times.pop(cookie, None)

    def _record_close(self, connection: TcpSocket) -> None:
        worker_index = self._owners.pop(connection.cookie, None)
        first_time, last_time = self._sighting_times.pop(connection.cookie, (0.0, 0.0))
        is_handshake_timeout = connection.idle_time == math.inf and last_time - first_time >= SCAN_INTERVAL
        if worker_index is not None and connection.idle_time >= _MIN_IDLE_TIME:
            for (host, port), gateway in self._endpoints.items():
                if connection.remote_host == host and connection.remote_port in (port, 0):
                    self.timeout_times.setdefault((worker_index, gateway), []).append(time.monotonic())
                    if is_handshake_timeout:
                        self.handshake_timeout_times[worker_index, gateway] = time.monotonic()

    def _map_descriptors(self) -> dict[str, int]:
        """Return the worker index by the target of each descriptor."""
        return {
            read_process_link(process_id, f"fd/{number}"): worker_index
            for worker_index, reaper_id in self._reaper_ids.items()
            for process_id in iterate_process_tree(reaper_id)
            for number in list_process_directory(process_id, "fd")
        }
