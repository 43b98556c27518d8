"""A testbed's mounts and gateways, for tests and benchmarks."""

import contextlib
import http.client
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple
from urllib.parse import quote

from costage.client.session import Session
from costage.model.config import ClusterConfig
from costage.model.errors import CostageError
from costage.protocol.auth.token_discovery import discover_token
from costage.testbed.waiting import wait_until

if TYPE_CHECKING:
    from costage.testbed.cluster import Testbed


@contextlib.contextmanager
def run_mount(
    testbed: "Testbed", site: str, directory: Path, *arguments: str, **options: Any
) -> Iterator[subprocess.Popen[str]]:
    """Run `costage mount` at `site`. Without root, only the testbed's own commands see the mount."""

    def is_mounted() -> bool:
        if process.poll() is not None:
            raise CostageError(f"costage mount exited with status {process.returncode}")
        return f" {directory} fuse.costage " in Path(f"/proc/{process.pid}/mounts").read_text()

    directory.mkdir(exist_ok=True)
    with testbed.start_command(site, ["costage", "mount", directory, *arguments], **options) as process:
        try:
            wait_until(is_mounted)
            yield process
        finally:
            process.terminate()


def get_gateway_address(config: ClusterConfig, site: str | None) -> str:
    return next(gateway.address for gateway in config.gateways if gateway.site == site)


class HttpReply(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes


class GatewayConnection(http.client.HTTPSConnection):
    """A connection from a process at a site to that site's gateway, with the process's token."""

    def __init__(self, timeout: float | None = 120.0) -> None:
        session = Session()
        address = get_gateway_address(session.config, session.site)
        super().__init__(address, context=session.get_ssl_context(), timeout=timeout)
        self.authorization = f"Bearer {discover_token()}"

    def start_request(
        self, method: str, path: str, body: Any = None, headers: Mapping[str, str] | None = None
    ) -> http.client.HTTPResponse:
        self.request(method, quote(path), body, {"Authorization": self.authorization, **(headers or {})})
        return self.getresponse()

    def fetch_reply(
        self, method: str, path: str, body: Any = None, headers: Mapping[str, str] | None = None
    ) -> HttpReply:
        response = self.start_request(method, path, body, headers)
        return HttpReply(response.status, response.headers, response.read())
