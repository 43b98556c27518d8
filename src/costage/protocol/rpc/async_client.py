"""The asyncio client of the control API, for services."""

import asyncio
import contextlib
import copy
import itertools
import math
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import aiohttp
import msgspec

from costage.model.errors import (
    AuthenticationError,
    CostageError,
    NotLeaderError,
    ProtocolError,
    SupersededError,
    UnavailableError,
)
from costage.protocol.auth.tls import create_client_context
from costage.protocol.rpc import base as rpc_base
from costage.protocol.rpc.base import (
    CONNECT_TIMEOUT,
    BrokerRequest,
    ChangeRequest,
    ChannelReply,
    ChannelRequest,
    GetRevision,
    ReplyT,
    Request,
)
from costage.protocol.rpc.conditions import RevisionCache

DEFAULT_TIMEOUT = 10.0
HEDGE_DELAY = 0.5
"""How long the last known leader may stay silent before the other brokers get the request too."""
LEADER_SILENCE = 1.0
RETRY_INTERVAL = 0.2
MAX_RETRY_INTERVAL = 1.0


class _Channel:
    """One WebSocket that carries any number of concurrent requests."""

    def __init__(self, session: aiohttp.ClientSession, address: str, token: str) -> None:
        self.is_connected = False
        self._socket: aiohttp.ClientWebSocketResponse | None = None
        self._is_settled = asyncio.Event()
        self._failure: CostageError = UnavailableError("the server closed the connection")
        self._call_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[ChannelReply | None]] = {}
        self.task = asyncio.create_task(self._receive_replies(session, address, token))

    async def _receive_replies(self, session: aiohttp.ClientSession, address: str, token: str) -> None:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT):
                socket = await session.ws_connect(
                    f"wss://{address}{rpc_base.CHANNEL_PATH}",
                    headers=rpc_base.build_headers(token),
                    heartbeat=rpc_base.CHANNEL_HEARTBEAT_INTERVAL,
                    max_msg_size=rpc_base.MAX_MESSAGE_SIZE,
                    timeout=aiohttp.ClientWSTimeout(ws_close=0.01),
                )
            self._socket, self.is_connected = socket, True
            rpc_base.set_acknowledgement_timeout(socket.get_extra_info("socket"))
            self._is_settled.set()
            while (frame := await socket.receive()).type is aiohttp.WSMsgType.BINARY:
                reply: ChannelReply = rpc_base.decode_message(frame.data, ChannelReply)
                if (future := self._replies.get(reply.call_id)) and not future.done():
                    future.set_result(reply)
        except (aiohttp.ClientError, OSError, ProtocolError) as error:
            is_refused = isinstance(error, aiohttp.WSServerHandshakeError) and error.status in (401, 403)
            cause = str(error) or f"no connection in {CONNECT_TIMEOUT:g} s"
            self._failure = (
                AuthenticationError("the service token is invalid") if is_refused else UnavailableError(cause)
            )
        finally:
            self._socket = None
            self._is_settled.set()
            for future in self._replies.values():
                if not future.done():
                    future.set_result(None)
            if self.is_connected:
                await socket.close()

    @property
    def is_closed(self) -> bool:
        return self._is_settled.is_set() and self._socket is None

    async def send_request(self, path: str, token: str, body: bytes) -> ChannelReply:
        await self._is_settled.wait()
        if self._socket:
            call_id = next(self._call_ids)
            message = ChannelRequest(call_id, path, token, rpc_base.choose_request_id(), body)
            self._replies[call_id] = asyncio.get_running_loop().create_future()
            try:
                with contextlib.suppress(OSError):
                    await self._socket.send_bytes(msgspec.msgpack.encode(message))
                if reply := await self._replies[call_id]:
                    return reply
            finally:
                del self._replies[call_id]
        raise copy.copy(self._failure)


class AsyncRpcClient:
    """Keeps warm connections to any number of servers. Create it inside the event loop."""

    def __init__(self, security_directory: str | Path, get_token: Callable[[], str]) -> None:
        """`get_token` returns a token of a service or an administrator."""
        self._get_token = get_token
        connector = aiohttp.TCPConnector(ssl=create_client_context(security_directory), limit=0)
        self._session = aiohttp.ClientSession(connector=connector)
        self._channels: dict[tuple[str, bool, bool], _Channel] = {}

    async def call(
        self,
        address: str,
        request: Request[ReplyT],
        *,
        token: str | None = None,
        timeout: float = DEFAULT_TIMEOUT,
        revisions: RevisionCache | None = None,
    ) -> ReplyT:
        """Send `request`. A transport failure, or silence for `timeout` seconds, raises UnavailableError."""
        name, path, body = type(request).__name__, rpc_base.get_request_path(request), rpc_base.encode_request(request)
        # Reports to the broker must not wait behind a segment, or behind a user's long listing.
        key = address, isinstance(request, BrokerRequest), token is None
        try:
            async with asyncio.timeout(timeout + request.get_poll_timeout()):
                while True:
                    if key not in self._channels or self._channels[key].is_closed:
                        self._channels[key] = _Channel(self._session, address, self._get_token())
                    is_reused = self._channels[key].is_connected
                    try:
                        reply = await self._channels[key].send_request(path, token or self._get_token(), body)
                        break
                    except CostageError as error:
                        # The server may have restarted since a reused connection was opened.
                        if not is_reused:
                            raise type(error)(f"{name} to {address}: {error}") from None
        except TimeoutError:
            raise UnavailableError(f"{name} to {address}: no reply in {timeout:g} s") from None
        if revisions and reply.revision:
            revisions.record_revision(time.monotonic(), reply.revision)
        return rpc_base.decode_reply(request, reply.status, reply.body)

    async def close(self) -> None:
        tasks = [channel.task for channel in self._channels.values() if channel.task.cancel()]
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._session.close()


class BrokerClient:
    """Sends requests to whichever broker is active. Standbys must answer NotLeaderError."""

    def __init__(self, client: AsyncRpcClient, addresses: Sequence[str]) -> None:
        self._client = client
        self._addresses = addresses
        self._election_events = {address: asyncio.Event() for address in addresses}
        self.leader_address: str | None = None
        self.revisions = RevisionCache()
        self._answered_at = -math.inf

    def _has_live_leader(self) -> bool:
        return time.monotonic() - self._answered_at < LEADER_SILENCE

    async def _wait_for_attempt(self, address: str, delay: float) -> None:
        """Wait for `delay`, or until any call finds that `address` is the leader."""
        # A leader that answers other calls is only busy, so the standbys are not asked.
        while delay or (self._has_live_leader() and address != self.leader_address):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay or RETRY_INTERVAL):
                    await self._election_events[address].wait()
            delay = 0.0

    async def call(
        self, request: Request[ReplyT], *, token: str | None = None, timeout: float = DEFAULT_TIMEOUT
    ) -> ReplyT:
        """Send a request that this process has decided on, and renew its condition whenever that is superseded."""
        if not isinstance(request, ChangeRequest):
            return await self.forward_request(request, token=token, timeout=timeout)
        deadline = time.monotonic() + timeout
        while True:
            revision = self.revisions.get_revision(time.monotonic())
            revision = revision or await self.forward_request(GetRevision(), timeout=timeout)
            if (remaining_time := deadline - time.monotonic()) <= 0:
                raise UnavailableError(f"no broker accepted {type(request).__name__} in {timeout:g} s")
            request.condition.renew(revision)
            with contextlib.suppress(SupersededError):
                reply: ReplyT = await self.forward_request(request, token=token, timeout=remaining_time)
                return reply

    async def forward_request(
        self, request: Request[ReplyT], *, token: str | None = None, timeout: float = DEFAULT_TIMEOUT
    ) -> ReplyT:
        """Retry `request` unchanged until a broker answers; raise UnavailableError after `timeout` seconds.

        A slow leader's attempt stays open while the others are tried, so load causes no duplicate work.
        """
        failures: dict[str, UnavailableError | AuthenticationError] = {}

        async def call_until_answered(address: str, delay: float) -> ReplyT:
            for attempt_count in itertools.count():
                await self._wait_for_attempt(address, delay)
                try:
                    return await self._client.call(
                        address, request, token=token, timeout=timeout, revisions=self.revisions
                    )
                except UnavailableError as error:
                    failures[address] = error
                except AuthenticationError as error:
                    # A standby whose clock is far off rejects valid tokens.
                    failures[address] = error
                    rejection_count = sum(isinstance(each, AuthenticationError) for each in failures.values())
                    is_leader = address == self.leader_address and self._has_live_leader()
                    if is_leader or 2 * rejection_count > len(self._addresses):
                        raise
                delay = min(RETRY_INTERVAL * (attempt_count + 1), MAX_RETRY_INTERVAL)
            raise AssertionError("unreachable")

        hedge_delay = min(HEDGE_DELAY, timeout / 2) + request.get_poll_timeout()
        attempts = {
            asyncio.create_task(call_until_answered(address, delay)): address
            for address in self._addresses
            for delay in [0.0 if self.leader_address in (None, address) else hedge_delay]
        }
        try:
            total_timeout = timeout + request.get_poll_timeout()
            finished, _ = await asyncio.wait(attempts, timeout=total_timeout, return_when=asyncio.FIRST_COMPLETED)
            if finished:
                attempt = min(finished, key=lambda task: task.exception() is not None)
                # An error does not identify the leader: standbys reject invalid tokens too.
                reply, address = attempt.result(), attempts[attempt]
                is_known = self.leader_address == address and self._has_live_leader()
                self.leader_address, self._answered_at = address, time.monotonic()
                if not is_known:
                    self._election_events[address].set()
                    self._election_events[address].clear()
                return reply
        finally:
            for attempt in attempts:
                attempt.cancel()
        if not self._has_live_leader():
            self.leader_address = None
        causes = "; ".join(_describe_failure(address, failures.get(address)) for address in self._addresses)
        raise UnavailableError(f"no broker completed {type(request).__name__} in {timeout:.3g} s: {causes}")


def _describe_failure(address: str, error: UnavailableError | AuthenticationError | None) -> str:
    if error is None:
        return f"{address} did not reply"
    return f"{address} is a standby" if isinstance(error, NotLeaderError) else str(error)
