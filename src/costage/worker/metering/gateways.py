"""Detects that a gateway failed while a command may have used it. A dead gateway cannot report that itself."""

import contextlib
import math
import threading
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from costage.client.counters import CounterDirectory
from costage.model.config import ProcessConfig, load_config, split_address
from costage.model.errors import CostageError
from costage.protocol.api.gateway_api import GetLastFailure, connect_probe
from costage.protocol.api.pilot_api import Launch
from costage.protocol.auth.token_discovery import LIBRARY_COPY_SUFFIX, TASK_SEPARATOR
from costage.protocol.rpc.sync_client import RpcClient
from costage.worker.errors import ShareError
from costage.worker.inputs.task_tokens import TaskTokens
from costage.worker.metering.gateway_connections import SCAN_INTERVAL, GatewayConnections
from costage.worker.pilot.directory import PilotDirectory

_POLL_INTERVAL = 0.5
_MAX_REPLY_TIME = 1.0
_OUTAGE_TIMEOUT = 10.0
"""An HTTP client is expected to wait out a shorter pause or partition."""
_MAX_SCRIPT_SIZE = 1 << 20


class _Failure(NamedTuple):
    failed_at: float
    """Monotonic."""
    cause: str
    unsaved_path: str = ""
    rejected_at: float = -math.inf


class GatewayMonitor:
    """Thread-safe."""

    def __init__(
        self, directory: PilotDirectory, launch: Launch, tokens: TaskTokens, reaper_ids: Mapping[int, int]
    ) -> None:
        config = load_config(Path(launch.environment["COSTAGE_CONFIG"]))
        self._gateways = config.gateways
        self._directory = directory
        self._site = launch.environment["COSTAGE_SITE"]
        self._client = RpcClient(config.security_directory, connect_probe)
        texts = [*launch.job.command, *launch.environment.values(), *_iterate_scripts(launch)]
        self._named_gateways = [each for each in config.gateways if any(_has_address(text, each) for text in texts)]
        self._failures: dict[ProcessConfig, _Failure] = {}
        """Each gateway's latest failure that concerns every task."""
        self._tokens = tokens
        tokens.watch_reads()
        self._connections = GatewayConnections(config.gateways, reaper_ids)
        self._reply_times: dict[ProcessConfig, float] = {}
        """Of each gateway that is polled, its latest reply or else the start of the polling."""
        self._outages: list[tuple[ProcessConfig, float, float]] = []
        """With the start and the end of each long gap between a gateway's replies."""
        self._outage_lock = threading.Lock()
        threading.Thread(target=self._watch_connections, name="costage-gateways", daemon=True).start()

    @contextlib.contextmanager
    def check_task(self, counters: CounterDirectory, worker_index: int, task_index: int) -> Iterator[None]:
        """Raise ShareError after the block if a gateway that it may have used failed meanwhile."""
        started_at, read_size = time.monotonic(), _get_read_size(counters, worker_index)
        yield
        has_read = _get_read_size(counters, worker_index) != read_size
        for gateway in self._list_task_gateways(worker_index, started_at, has_read):
            failure = self._fetch_last_failure(gateway, f"{TASK_SEPARATOR}{task_index}")
            for failed_at, cause, *_ in (failure, self._failures.get(gateway, failure)):
                if failed_at >= started_at:
                    raise ShareError("read_error", f"HTTPS requests through {gateway.name} may have failed: {cause}")
            if self._has_timeout(worker_index, gateway, started_at):
                message = f"the task closed a silent connection to {gateway.name} while that gateway did not answer"
                raise ShareError("read_error", f"an HTTPS request may have timed out: {message}")
            if failure.rejected_at >= started_at and (
                gateway in self._named_gateways or self._tokens.was_read(worker_index)
            ):
                message = "a program on its host rejected that gateway's certificate"
                raise ShareError("read_error", f"no request of the task reached {gateway.name}, and {message}")
            if path := failure.unsaved_path:
                raise ShareError(
                    "output_failed", f"{path} was not saved: its PUT, MOVE or COPY through {gateway.name} failed"
                )

    def _list_used_gateways(self) -> list[ProcessConfig]:
        names = self._directory.gateway_names
        return [gateway for gateway in self._gateways if gateway.name in names or gateway in self._named_gateways]

    def _list_task_gateways(self, worker_index: int, started_at: float, has_read: bool) -> list[ProcessConfig]:
        """`has_read` tells whether the task has read through the client library or the mount."""
        connections = self._connections
        gateways: set[ProcessConfig] = {
            each for each in self._gateways if connections.connection_times.get((worker_index, each), 0) >= started_at
        }
        gateways.update(self._list_used_gateways())
        may_be_http_client = self._tokens.was_read(worker_index)
        if not (gateways or has_read):
            # The task read nothing at all, so its site's gateway may have refused every connection.
            gateways = {gateway for gateway in self._gateways if gateway.site == self._site}
            may_be_http_client |= self._tokens.was_read(worker_index, LIBRARY_COPY_SUFFIX)
        if may_be_http_client:
            connections.scan_sockets()
            gateways.update(each for each in self._gateways if connections.refusal_times.get(each, 0) >= started_at)
        return [gateway for gateway in self._gateways if gateway in gateways]

    def _has_timeout(self, worker_index: int, gateway: ProcessConfig, started_at: float) -> bool:
        self._connections.scan_sockets()
        if self._connections.handshake_timeout_times.get((worker_index, gateway), 0) >= started_at:
            return True
        return any(
            each == gateway and max(start, started_at) <= closed_at <= end + 2 * SCAN_INTERVAL
            for closed_at in self._connections.timeout_times.pop((worker_index, gateway), ())
            for each, start, end in self._outages
        )

    def _watch_connections(self) -> None:
        while True:
            time.sleep(SCAN_INTERVAL)
            self._connections.scan_sockets()
            gateways = {gateway for _, gateway in self._connections.connection_times.copy()}
            gateways.update(self._list_used_gateways())
            for gateway in gateways - self._reply_times.keys():
                self._reply_times[gateway] = time.monotonic()
                threading.Thread(target=self._poll_gateway, args=[gateway], daemon=True).start()

    def _poll_gateway(self, gateway: ProcessConfig) -> None:
        """Find the pauses and partitions that end before the task does."""
        while True:
            with contextlib.suppress(OSError):
                failure = self._fetch_last_failure(gateway)
                self._failures[gateway] = max(failure, self._failures.get(gateway, failure))
            time.sleep(_POLL_INTERVAL)

    def _record_reply(self, gateway: ProcessConfig) -> None:
        with self._outage_lock:
            if gateway in self._reply_times:
                previous_time, now = self._reply_times[gateway], time.monotonic()
                self._reply_times[gateway] = now
                if now - previous_time > _POLL_INTERVAL + _MAX_REPLY_TIME:
                    self._outages.append((gateway, previous_time, now))

    def _fetch_last_failure(self, gateway: ProcessConfig, token_suffix: str = "") -> _Failure:
        deadline = time.monotonic() + _OUTAGE_TIMEOUT
        while True:
            try:
                token, sent_at = self._directory.token + token_suffix, time.monotonic()
                failure = self._client.call(gateway.address, GetLastFailure(), token=token, timeout=_OUTAGE_TIMEOUT)
                self._record_reply(gateway)
                # The reply's delay makes the failure seem later than it was.
                if (now := time.monotonic()) - sent_at < _MAX_REPLY_TIME or now > deadline:
                    return _Failure(
                        now - failure.age, failure.message, failure.unsaved_path, now - failure.rejection_age
                    )
            except CostageError as error:
                if isinstance(error.__context__, ConnectionRefusedError) or time.monotonic() > deadline:
                    return _Failure(time.monotonic(), str(error))
                time.sleep(_POLL_INTERVAL)


def _get_read_size(counters: CounterDirectory, worker_index: int) -> float:
    """Return the bytes that the worker has read through the client library and the mount."""
    names = [name for name in counters.list_file_names() if name.startswith(f"{worker_index}.")]
    return sum(counters.open_counters(name).totals[0] for name in names)


def _has_address(text: str, gateway: ProcessConfig) -> bool:
    host, port = split_address(gateway.address)
    return gateway.address in text or (port == 443 and f"://{host}" in text)


def _iterate_scripts(launch: Launch) -> Iterator[str]:
    for argument in launch.job.command:
        with contextlib.suppress(OSError):
            if (
                path := Path(launch.job.submit_directory, argument)
            ).is_file() and path.stat().st_size < _MAX_SCRIPT_SIZE:
                yield path.read_text(errors="replace")
