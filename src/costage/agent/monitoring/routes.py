"""`GET /metrics` and `GET /status` on the agent's port."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable

from aiohttp import BasicAuth, web
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from costage.agent.attempts import AttemptGate
from costage.agent.monitoring.job_rates import SAMPLE_INTERVAL, JobRates
from costage.agent.monitoring.metrics import format_metrics
from costage.agent.monitoring.page import MAX_JOB_COUNT, render_page
from costage.agent.monitoring.snapshot import Snapshot
from costage.agent.storage.reconciler import StorageReconciler
from costage.model.config import ClusterConfig
from costage.model.errors import AccessDeniedError, AuthenticationError, ReservationRevokedError, UnavailableError
from costage.model.identity import Identity
from costage.model.jobs import JobState
from costage.protocol.job_api import ListJobs
from costage.protocol.monitoring_api import GetOverview, GetSiteTelemetry, SiteTelemetry
from costage.protocol.rpc_async import AsyncRpcClient, BrokerClient
from costage.protocol.rpc_base import ReplyT
from costage.protocol.tokens import TokenVerifier, parse_bearer_header
from costage.protocol.worker_api import WatchReservation

COLLECT_TIMEOUT = 3.0
_ENDED_JOB_COUNT = 20
_PAGE_HEADERS = {
    "Content-Security-Policy": "default-src 'none'; style-src 'unsafe-inline'",
    "Cache-Control": "no-store",
}


async def _get_if_available(call: Awaitable[ReplyT]) -> ReplyT | None:
    with contextlib.suppress(UnavailableError):
        return await call
    return None


class Monitor:
    def __init__(
        self,
        config: ClusterConfig,
        client: AsyncRpcClient,
        broker: BrokerClient,
        reconciler: StorageReconciler,
        job_rates: JobRates,
        gate: AttemptGate,
    ) -> None:
        self._gate = gate
        self._agents = config.agents
        self._verifier = TokenVerifier(config.security_directory)
        self._client = client
        self._broker = broker
        self._reconciler = reconciler
        self._job_rates = job_rates
        self.routes = web.get("/metrics", self._serve_metrics), web.get("/status", self._serve_page)

    async def run_forever(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL)
            self._job_rates.take_samples(time.time())

    def record_progress(self, identity: Identity, request: WatchReservation) -> None:
        if identity.job_id is not None and request.read_size is not None:
            self._job_rates.record_progress(time.time(), identity.job_id, request.reader_id, request.read_size)

    async def get_telemetry(self, identity: Identity, request: GetSiteTelemetry) -> SiteTelemetry:
        identity.require_service()
        report = self._reconciler.build_report()
        return SiteTelemetry(
            {server.name: server.observed_rate for server in report.servers if server.observed_rate is not None},
            report.link_rates,
            self._reconciler.get_sent_sizes(),
            report.pending_repair_count,
            self._job_rates.get_samples(),
            self._reconciler.get_busy_times(),
        )

    async def _authenticate_request(self, request: web.Request) -> str:
        """Return the caller's token: a bearer token or, since browsers send no other kind, a Basic password."""
        header = request.headers.get("Authorization", "")
        try:
            token = BasicAuth.decode(header).password if header.startswith("Basic ") else parse_bearer_header(header)
            (identity := self._verifier.verify_token(token)).require_jobs("read")
            await self._gate.check_attempt(identity)
        except UnavailableError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from None
        except (AuthenticationError, ReservationRevokedError, ValueError) as error:
            challenge = {"WWW-Authenticate": 'Basic realm="costage: any user name, and a token as the password"'}
            raise web.HTTPUnauthorized(text=str(error), headers=challenge) from None
        except AccessDeniedError as error:
            raise web.HTTPForbidden(text=str(error)) from None
        return token

    async def _collect_snapshot(self) -> Snapshot:
        calls = (
            self._client.call(agent.address, GetSiteTelemetry(), timeout=COLLECT_TIMEOUT) for agent in self._agents
        )
        overview, telemetry = await asyncio.gather(
            _get_if_available(self._broker.call(GetOverview(), timeout=COLLECT_TIMEOUT)),
            asyncio.gather(*map(_get_if_available, calls)),
        )
        return Snapshot(overview, dict(zip((agent.site for agent in self._agents), telemetry, strict=True)))

    async def _serve_metrics(self, request: web.Request) -> web.Response:
        await self._authenticate_request(request)
        body = format_metrics(await self._collect_snapshot())
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    async def _serve_page(self, request: web.Request) -> web.Response:
        token = await self._authenticate_request(request)
        listings = [
            ListJobs(states=(JobState.ADMITTED, JobState.RUNNING), limit=MAX_JOB_COUNT),
            ListJobs(states=(JobState.QUEUED,), limit=MAX_JOB_COUNT),
            ListJobs(states=tuple(state for state in JobState if state.is_final), limit=_ENDED_JOB_COUNT),
        ]
        # With the caller's token, so that the page shows of other users' jobs only what `costage queue` does.
        calls = (self._broker.call(listing, token=token, timeout=COLLECT_TIMEOUT) for listing in listings)
        snapshot, replies = await asyncio.gather(
            self._collect_snapshot(), asyncio.gather(*map(_get_if_available, calls))
        )
        page = render_page(time.time(), snapshot, [job for jobs in replies for job in jobs or ()])
        return web.Response(text=page, content_type="text/html", headers=_PAGE_HEADERS)
