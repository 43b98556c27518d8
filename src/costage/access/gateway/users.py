"""Authenticates the clients of both protocols, and queues each user's requests."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

from costage.access.callers import Caller
from costage.access.gateway.callers import require_presence
from costage.access.gateway.context import CLIENT, IDENTITY
from costage.access.gateway.job_reads import JobReads, TaskRecorder, call_agent, get_read_path
from costage.client.client import Client
from costage.protocol.auth.tokens import TokenVerifier, parse_bearer_header
from costage.protocol.rpc.base import GetIdentity

MAX_USER_REQUEST_COUNT = 256
"""In progress in one process. Further requests wait, since a program might skip a file that is refused."""


class Users:
    def __init__(self, config_path: Path, site: str, verifier: TokenVerifier, job_reads: JobReads) -> None:
        self.verifier = verifier
        self.job_reads = job_reads
        self.request_slots = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(MAX_USER_REQUEST_COUNT))
        self._config_path = str(config_path)
        self._site = site

    @web.middleware
    async def authenticate_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        # ROOT's curl client cannot send the header. XRootD and dCache accept the same query parameter.
        token = parse_bearer_header(request.headers.get("Authorization") or request.query.get("authz"))
        request[IDENTITY] = self.verifier.verify_token(token)
        allow_incomplete = "true" in (
            request.headers.get("Costage-Allow-Incomplete"),
            request.query.get("allow_incomplete"),
        )
        request[CLIENT] = Client(self._config_path, self._site, token, allow_incomplete=allow_incomplete)
        return await handler(request)

    @web.middleware
    async def admit_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        async with self.request_slots[request[IDENTITY].user]:
            if request[IDENTITY].job_id is not None:
                # Only an agent knows whether the token's attempt has ended, and some handlers answer from a cache.
                await call_agent(request[CLIENT].session, GetIdentity(), get_read_path(request))
            return await handler(request)

    def authenticate_connection(self, token: str) -> Caller:
        self.verifier.verify_token(token)
        return _XrootCaller(self, token, Client(self._config_path, self._site, token))


class _XrootCaller(Caller):
    def __init__(self, users: Users, token: str, client: Client) -> None:
        self.client = client
        self._users = users
        self._token = token
        identity = users.verifier.verify_token(token)
        self._recorder = None if identity.job_id is None else TaskRecorder(users.job_reads, identity, client.session)
        if self._recorder:
            self._recorder.record_request()

    @contextlib.asynccontextmanager
    async def admit_request(
        self, transport: asyncio.Transport, reader_id: int | None, read_path: str | None
    ) -> AsyncIterator[None]:
        recorder, session = self._recorder, self.client.session
        async with self._users.request_slots[self._users.verifier.verify_token(self._token).user]:
            with contextlib.ExitStack() as stack:
                if recorder:
                    stack.enter_context(recorder.assign_worker())
                    await recorder.report_use(read_path)
                if not read_path:
                    stack.enter_context(require_presence(session, transport))
                yield

    def record_failure(self, path: str, error: Exception) -> asyncio.Future[None]:
        return self._recorder.record_failure(path, error) if self._recorder else asyncio.create_task(asyncio.sleep(0))

    def mark_output(self, path: str) -> None:
        if self._recorder:
            self._recorder.mark_output(path)

    def unmark_output(self, path: str) -> None:
        if self._recorder:
            self._recorder.unmark_output(path)
