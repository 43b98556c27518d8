"""`GET /metrics`, `GET /status` and the request of `admin status`, on the agent's port."""

import asyncio
import base64
import hashlib
import re
import time
from collections.abc import Callable
from urllib.parse import urlencode

from aiohttp import BasicAuth, web
from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from costage.agent.attempts import AttemptGate
from costage.agent.monitoring.metrics import format_metrics
from costage.agent.monitoring.page import PAGE_LENGTH, RELOAD_SCRIPT, JobPage, render_job_page, render_page
from costage.agent.monitoring.problems import describe_endangered_outputs, is_voting, list_problems, select_servers
from costage.agent.monitoring.releases import collect_releases
from costage.agent.monitoring.snapshot import COLLECT_TIMEOUT, Snapshot, collect_snapshot, get_if_available
from costage.model.config import ClusterConfig
from costage.model.errors import (
    AccessDeniedError,
    AuthenticationError,
    CostageError,
    ReservationRevokedError,
    UnavailableError,
)
from costage.model.identity import Identity
from costage.model.jobs import JobState
from costage.model.records import ServerState
from costage.protocol.api.job_api import GetJob, ListJobs
from costage.protocol.api.monitoring_api import GetHealth, Health
from costage.protocol.auth.tokens import TokenVerifier, parse_bearer_header
from costage.protocol.rpc.async_client import BrokerClient
from costage.protocol.rpc.server import get_http_status
from costage.store.log.follower import StateFollower

_SECTION_STATES = {
    "queue": (JobState.QUEUED, JobState.ADMITTED),
    "rates": (JobState.RUNNING,),
    "ended": tuple(state for state in JobState if state.is_final),
}
_SCRIPT_HASH = base64.b64encode(hashlib.sha256(RELOAD_SCRIPT.encode()).digest()).decode()
_PAGE_HEADERS = {
    "Content-Security-Policy": f"default-src 'none'; style-src 'unsafe-inline'; script-src 'sha256-{_SCRIPT_HASH}'",
    "Cache-Control": "no-store",
}


async def _redirect_to_page(request: web.Request) -> web.Response:
    raise web.HTTPFound("/status")


def _send_page(text: str) -> web.Response:
    return web.Response(text=text, content_type="text/html", headers=_PAGE_HEADERS)


class Monitor:
    def __init__(
        self, get_config: Callable[[], ClusterConfig], follower: StateFollower, broker: BrokerClient, gate: AttemptGate
    ) -> None:
        self._get_config = get_config
        self._follower = follower
        self._broker = broker
        self._gate = gate
        self._verifier = TokenVerifier(get_config().security_directory)
        self.routes = (
            web.get("/metrics", self._serve_metrics),
            web.get("/status", self._serve_page),
            web.get("/status/{job}", self._serve_job_page),
            web.get("/", _redirect_to_page),
        )

    async def get_health(self, identity: Identity, request: GetHealth) -> Health:
        identity.require_admin()
        snapshot, releases = await asyncio.gather(
            self._collect_snapshot(), collect_releases(self._get_config(), self._follower.peers.client)
        )
        state = self._follower.state
        reported = {name: each for _, site in snapshot.list_telemetry() for name, each in site.server_releases.items()}
        for name in request.server_names:
            if name not in state.servers or state.servers[name].state is not ServerState.LOST:
                releases[name] = reported.get(name)
        problems = list_problems(snapshot, request.server_names)
        warnings = [problem.message for problem in problems if not problem.is_notice]
        notices = tuple(problem.message for problem in problems if problem.is_notice)
        results = {
            "etcd members": list(map(is_voting, snapshot.members.values())),
            "brokers": [broker is not None for broker in snapshot.brokers.values()],
            "gateways": [not error for error in snapshot.gateway_errors.values()],
        }
        if (status := snapshot.status) and snapshot.overview:
            results["drives"] = [drive.is_reachable and not drive.error for drive in snapshot.overview.drives]
            warnings += describe_endangered_outputs(status)
            status = replace(status, servers=select_servers(status, set(request.server_names)))
        counts = {role: (sum(values), len(values)) for role, values in results.items()}
        return Health(self._follower.process.site, status, counts, warnings, notices, state.cluster_version, releases)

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
        return await collect_snapshot(self._get_config(), self._follower, self._broker)

    async def _serve_metrics(self, request: web.Request) -> web.Response:
        await self._authenticate_request(request)
        body = format_metrics(await self._collect_snapshot())
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    async def _list_jobs(self, request: web.Request, token: str, search: str, section: str) -> JobPage | None:
        """With the caller's token, so that the page shows of other users' jobs only what `costage queue` does."""
        if not re.fullmatch("[0-9]{1,4}", text := request.query.get(section, "0")):
            raise web.HTTPBadRequest(text=f"invalid offset {section}={text!r}: expected 0 to 9999")
        offset, states = int(text), _SECTION_STATES[section]
        listing = ListJobs(states=states, limit=PAGE_LENGTH + 1, is_by_start=True, search=search, offset=offset)
        if (jobs := await get_if_available(self._broker.call(listing, token=token, timeout=COLLECT_TIMEOUT))) is None:
            return None

        def format_query(new_offset: int) -> str:
            return f"{urlencode({'search': search, section: max(new_offset, 0)})}#{section}"

        previous_query = format_query(offset - PAGE_LENGTH) if offset else ""
        next_query = format_query(offset + PAGE_LENGTH) if len(jobs) > PAGE_LENGTH else ""
        return JobPage(jobs[:PAGE_LENGTH], offset, previous_query, next_query)

    async def _serve_page(self, request: web.Request) -> web.Response:
        token = await self._authenticate_request(request)
        search = request.query.get("search", request.query.get("user", "")).strip()
        calls = (self._list_jobs(request, token, search, section) for section in _SECTION_STATES)
        snapshot, replies = await asyncio.gather(self._collect_snapshot(), asyncio.gather(*calls))
        pages = {section: page for section, page in zip(_SECTION_STATES, replies, strict=True) if page}
        site = self._follower.process.site
        return _send_page(render_page(time.time(), site, snapshot, pages if all(replies) else None, search))

    async def _serve_job_page(self, request: web.Request) -> web.Response:
        token = await self._authenticate_request(request)
        try:
            job = await self._broker.call(GetJob(request.match_info["job"]), token=token, timeout=COLLECT_TIMEOUT)
        except CostageError as error:
            return web.Response(status=get_http_status(error), text=str(error), headers=_PAGE_HEADERS)
        return _send_page(render_job_page(time.time(), self._follower.process.site, job))
