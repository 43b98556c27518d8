"""The asyncio client of the control API, for services."""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import aiohttp

from costage.model.errors import NotLeaderError, UnavailableError
from costage.protocol import rpc_base
from costage.protocol.rpc_base import ReplyT, Request
from costage.protocol.tls import create_client_context

DEFAULT_TIMEOUT = 10.0
CONNECT_TIMEOUT = 3.0
HEDGE_DELAY = 0.5
"""How long the last known leader may stay silent before the other brokers get the request too."""
LEADER_SILENCE = 1.0
MAX_FORWARDED_COUNT = 16
"""Users' requests, other than long polls, that one agent has in flight to one broker."""
RETRY_INTERVAL = 0.2
MAX_RETRY_INTERVAL = 1.0


class AsyncRpcClient:
    """Keeps warm connections to any number of servers. Create it inside the event loop."""

    def __init__(self, security_directory: str | Path, get_token: Callable[[], str]) -> None:
        self._get_token = get_token
        connector = aiohttp.TCPConnector(ssl=create_client_context(security_directory), limit=0, keepalive_timeout=100)
        self._session = aiohttp.ClientSession(connector=connector, auto_decompress=False)

    async def call(
        self, address: str, request: Request[ReplyT], *, token: str | None = None, timeout: float = DEFAULT_TIMEOUT
    ) -> ReplyT:
        """Send `request` once. A transport failure, or silence for `timeout` seconds, raises UnavailableError."""
        name = type(request).__name__
        try:
            async with self._session.post(
                f"https://{address}{rpc_base.PATH_PREFIX}{name}",
                data=rpc_base.encode_request(request),
                headers=rpc_base.build_headers(token or self._get_token()),
                timeout=aiohttp.ClientTimeout(total=timeout + request.get_poll_timeout(), connect=CONNECT_TIMEOUT),
                allow_redirects=False,
            ) as response:
                rpc_base.check_message_size(response.content_length, rpc_base.MAX_MESSAGE_SIZE)
                body = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"{name} to {address}: {str(error) or f'no reply in {timeout:g} s'}") from None
        return rpc_base.decode_reply(request, response.status, body)

    async def close(self) -> None:
        await self._session.close()


class BrokerClient:
    """Sends requests to whichever broker is active. Standbys must answer NotLeaderError."""

    def __init__(self, client: AsyncRpcClient, addresses: Sequence[str]) -> None:
        self._client = client
        self._addresses = addresses
        self._election_events = {address: asyncio.Event() for address in addresses}
        self.leader_address: str | None = None
        self._answered_at = -math.inf
        self._next_search_times = dict.fromkeys(addresses, -math.inf)
        self._forwarding_slots = {address: asyncio.Semaphore(MAX_FORWARDED_COUNT) for address in addresses}

    def _has_live_leader(self) -> bool:
        return time.monotonic() - self._answered_at < LEADER_SILENCE

    def _admit_attempt(self, address: str, is_forwarded: bool) -> bool:
        # A leader that answers other calls is only busy, so the standbys are not asked.
        if self._has_live_leader():
            return address == self.leader_address
        if is_forwarded:
            if time.monotonic() < self._next_search_times[address]:
                return False
            self._next_search_times[address] = time.monotonic() + RETRY_INTERVAL
        return True

    async def _wait_for_attempt(self, address: str, delay: float, is_forwarded: bool) -> None:
        """Wait for `delay`, or until any call finds that `address` is the leader.

        Each concurrent attempt needs its own TLS connection. If a thousand forwarded requests all searched for the
        leader, their handshakes would keep every broker from sending heartbeats, and so from remaining the leader.
        """
        while delay or not self._admit_attempt(address, is_forwarded):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay or RETRY_INTERVAL):
                    await self._election_events[address].wait()
            delay = 0.0

    async def call(
        self, request: Request[ReplyT], *, token: str | None = None, timeout: float = DEFAULT_TIMEOUT
    ) -> ReplyT:
        """Retry `request` until a broker answers; raise UnavailableError after `timeout` seconds.

        A slow leader's attempt stays open while the others are tried, so load causes no duplicate work.
        """
        failures: dict[str, UnavailableError] = {}
        is_limited = token is not None and not request.get_poll_timeout()

        async def call_until_answered(address: str, delay: float) -> ReplyT:
            for attempt_count in itertools.count():
                await self._wait_for_attempt(address, delay, is_forwarded=token is not None)
                queued_at = time.monotonic()
                async with self._forwarding_slots[address] if is_limited else contextlib.nullcontext():
                    # A request that times out in flight wastes the broker's work and closes its connection.
                    if time.monotonic() - queued_at > timeout / 3 and self._has_live_leader():
                        raise UnavailableError(
                            f"the broker is overloaded: {MAX_FORWARDED_COUNT} requests are in flight"
                        )
                    try:
                        return await self._client.call(address, request, token=token, timeout=timeout)
                    except UnavailableError as error:
                        failures[address] = error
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
        raise UnavailableError(f"no broker completed {type(request).__name__} in {timeout:g} s: {causes}")


def _describe_failure(address: str, error: UnavailableError | None) -> str:
    if error is None:
        return f"{address} did not reply"
    return f"{address} is a standby" if isinstance(error, NotLeaderError) else str(error)
