"""Detects that a gateway failed while a command may have used it. A dead gateway cannot report that itself."""

import contextlib
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from costage.client.counters import CounterDirectory
from costage.model.config import ProcessConfig, load_config, split_address
from costage.model.errors import CostageError
from costage.protocol.gateway_api import GetLastFailure
from costage.protocol.rpc_sync import RpcClient
from costage.protocol.token_discovery import TASK_SEPARATOR
from costage.worker.errors import ShareError
from costage.worker.job_directory import JobDirectory, Launch

_POLL_INTERVAL = 1.0
_OUTAGE_TIMEOUT = 10.0
"""An HTTP client is expected to wait out a shorter pause or partition."""
_MAX_SCRIPT_SIZE = 1 << 20


class _Failure(NamedTuple):
    failed_at: float
    """Monotonic."""
    cause: str
    unsaved_path: str = ""


class GatewayMonitor:
    """Thread-safe."""

    def __init__(self, directory: JobDirectory, launch: Launch) -> None:
        config = load_config(Path(launch.environment["COSTAGE_CONFIG"]))
        self._gateways = config.gateways
        self._directory = directory
        self._site = launch.environment["COSTAGE_SITE"]
        self._client = RpcClient(config.security_directory)
        texts = [*launch.command, *launch.environment.values(), *_iterate_scripts(launch)]
        self._named_gateways = [each for each in config.gateways if any(_has_address(text, each) for text in texts)]
        self._failures: dict[ProcessConfig, _Failure] = {}
        """Each gateway's latest failure that concerns every task."""
        threading.Thread(target=self._poll_gateways, name="costage-gateways", daemon=True).start()

    @contextlib.contextmanager
    def check_task(self, counters: CounterDirectory, worker_index: int, task_index: int) -> Iterator[None]:
        """Raise ShareError after the block if a gateway that it may have used failed meanwhile."""
        started_at, read_size = time.monotonic(), _get_read_size(counters, worker_index)
        yield
        gateways = self._list_used_gateways()
        if not gateways and _get_read_size(counters, worker_index) == read_size:
            # The task read nothing at all, so its site's gateway may have refused every connection.
            gateways = [gateway for gateway in self._gateways if gateway.site == self._site]
        for gateway in gateways:
            failure = self._fetch_last_failure(gateway, f"{TASK_SEPARATOR}{task_index}")
            for failed_at, cause, _ in (failure, self._failures.get(gateway, failure)):
                if failed_at >= started_at:
                    raise ShareError("read_error", f"HTTPS requests through {gateway.name} may have failed: {cause}")
            if path := failure.unsaved_path:
                raise ShareError("output_failed", f"{path} was not saved: its PUT through {gateway.name} failed")

    def _list_used_gateways(self) -> list[ProcessConfig]:
        names = self._directory.read_gateway_names()
        return [gateway for gateway in self._gateways if gateway.name in names or gateway in self._named_gateways]

    def _poll_gateways(self) -> None:
        """Find the pauses and partitions that end before the task does."""
        while True:
            time.sleep(_POLL_INTERVAL)
            with contextlib.suppress(OSError):
                for gateway in self._list_used_gateways():
                    failure = self._fetch_last_failure(gateway)
                    self._failures[gateway] = max(failure, self._failures.get(gateway, failure))

    def _fetch_last_failure(self, gateway: ProcessConfig, token_suffix: str = "") -> _Failure:
        deadline = time.monotonic() + _OUTAGE_TIMEOUT
        while True:
            try:
                token, sent_at = self._directory.token_path.read_text() + token_suffix, time.monotonic()
                failure = self._client.call(gateway.address, GetLastFailure(), token=token, timeout=_OUTAGE_TIMEOUT)
                # The reply's delay makes the failure seem later than it was.
                if (now := time.monotonic()) - sent_at < _POLL_INTERVAL or now > deadline:
                    return _Failure(now - failure.age, failure.message, failure.unsaved_path)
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
    for argument in launch.command:
        with contextlib.suppress(OSError):
            if (path := Path(launch.working_directory, argument)).is_file() and path.stat().st_size < _MAX_SCRIPT_SIZE:
                yield path.read_text(errors="replace")
