"""A client for the JSON gateway of etcd 3.4 and later."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Coroutine, Iterable, Sequence
from typing import Any, Self, TypeVar

import aiohttp
import msgspec

from costage.model.config import ClusterConfig
from costage.model.errors import CostageError, IntegrityError, ProtocolError, UnavailableError
from costage.protocol.auth.tls import create_client_context
from costage.store.codec import decode_value
from costage.store.hedging import Failover

DEFAULT_TIMEOUT = 5.0
BACKEND_QUOTA = 8 * 2**30
MAX_REQUEST_SIZE = 64 * 2**20
_HEDGE_DELAY = 0.5
_SCAN_HEDGE_DELAY = 2.0
_WITNESS_HEDGE_FRACTION = 0.5
_DIVERGENCE_COUNT = 3
"""Consecutive replies that the other members contradict. A change of the leader can explain fewer."""
_MIN_UPLOAD_RATE = 1e6
_GRPC_OUT_OF_RANGE = 11
_FRAGMENT_SIZE = 3 * 2**20
"""The gateway of etcd 3.4.16 accepts a larger value, but refuses every reply above 4 MiB."""
MAX_FRAGMENT_COUNT = MAX_REQUEST_SIZE // _FRAGMENT_SIZE + 1
_MAX_SCAN_COUNT = 256
_LOG_PREFIX = b"/costage/log/"
_COMPARED_KEYS = (_LOG_PREFIX + b"leader", _LOG_PREFIX + b"head")
"""A member on which one of these is damaged refuses the transactions that the others commit, and so stays behind."""

Reply = TypeVar("Reply")
Operation = dict[str, Any]

_logger = logging.getLogger(__name__)


class CompactedError(CostageError):
    """The requested revision is outside the history that etcd holds."""


class LeaseNotFoundError(CostageError):
    """The lease has expired or was revoked."""


class _ReplyTooLargeError(CostageError):
    """The entries of a range exceed the gateway's limit on replies."""


class KeyValue(msgspec.Struct, frozen=True):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class Header(msgspec.Struct, frozen=True):
    member_id: str = ""
    revision: int = 0
    raft_term: int = 0


class RangeReply(msgspec.Struct, frozen=True):
    header: Header = Header()
    kvs: tuple[KeyValue, ...] = ()
    more: bool = False


class OperationReply(msgspec.Struct, frozen=True):
    response_range: RangeReply = RangeReply()


class TransactionReply(msgspec.Struct, frozen=True):
    header: Header
    succeeded: bool = False
    responses: tuple[OperationReply, ...] = ()

    def list_entries(self) -> list[KeyValue]:
        return [entry for response in self.responses for entry in response.response_range.kvs]


class StatusReply(msgspec.Struct, frozen=True, rename="camel"):
    header: Header
    leader: str = ""
    raft_index: int = 0
    is_learner: bool = False
    db_size: int = 0
    errors: tuple[str, ...] = ()


class _Event(msgspec.Struct, frozen=True):
    kv: KeyValue


class _WatchReply(msgspec.Struct, frozen=True):
    events: tuple[_Event, ...] = ()
    canceled: bool = False
    compact_revision: int = 0


class _WatchMessage(msgspec.Struct, frozen=True):
    result: _WatchReply | None = None


class _ErrorReply(msgspec.Struct, frozen=True):
    message: str = ""
    code: int = 0


def get_prefix_end(prefix: bytes) -> bytes:
    return prefix[:-1] + bytes([prefix[-1] + 1])


def build_put(key: bytes, value: bytes) -> Operation:
    return {"request_put": {"key": key, "value": value}}


def build_get(key: bytes, end: bytes = b"") -> Operation:
    return {"request_range": {"key": key, "range_end": end}}


def build_delete(key: bytes, end: bytes = b"") -> Operation:
    return {"request_delete_range": {"key": key, "range_end": end}}


BARRIER = build_delete(b"/costage/absent")
"""Deleting a key that never exists changes no revision, but orders the transaction in the Raft log."""


def build_large_write(key: bytes, value: bytes) -> list[Operation]:
    """Return the operations that store `value` in fragments, which `scan` and `watch` join, or delete an empty one."""
    if not value:
        return [build_delete(key, key + b"\1")]
    return [
        build_put(key + b"\0%010d" % offset if offset else key, value[offset : offset + _FRAGMENT_SIZE])
        for offset in range(0, len(value), _FRAGMENT_SIZE)
    ]


def _join_fragments(fragments: Iterable[KeyValue]) -> list[KeyValue]:
    entries: list[KeyValue] = []
    for fragment in fragments:
        key, separator, _ = fragment.key.partition(b"\0")
        if not separator:
            entries.append(fragment)
        # A fragment of another revision remains from an earlier, longer value.
        elif entries and (entries[-1].key, entries[-1].mod_revision) == (key, fragment.mod_revision):
            entries[-1] = KeyValue(key, entries[-1].value + fragment.value, fragment.mod_revision)
    return entries


def compare_value(key: bytes, value: bytes) -> Operation:
    return {"key": key, "target": "VALUE", "value": value}


def compare_revision(key: bytes, mod_revision: int) -> Operation:
    """A `mod_revision` of 0 matches a missing key."""
    return {"key": key, "target": "MOD", "mod_revision": mod_revision}


class EtcdClient:
    """Sends each request to the first endpoint that works. Requests are repeated, so they must be idempotent."""

    def __init__(self, endpoints: Sequence[str], security_directory: str) -> None:
        self._failover = Failover(endpoints)
        self._witnesses = {each: Failover([other for other in endpoints if other != each]) for each in endpoints}
        self._contradiction_counts = Counter[str]()
        context = create_client_context(security_directory, with_certificate=True)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context),
            timeout=aiohttp.ClientTimeout(),
            # A member without a leader refuses requests and ends watches, instead of blocking them.
            headers={"Grpc-Metadata-hasleader": "true"},
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._session.close()

    async def call_endpoint(
        self, endpoint: str, method: str, request: Operation, reply_type: type[Reply], timeout: float = DEFAULT_TIMEOUT
    ) -> Reply:
        """Send `request` once, to one member."""
        async with self._post_request(endpoint, method, request, aiohttp.ClientTimeout(total=timeout)) as response:
            return msgspec.json.decode(await response.read(), type=reply_type, strict=False)

    @contextlib.asynccontextmanager
    async def _post_request(
        self, endpoint: str, method: str, request: Operation, timeout: aiohttp.ClientTimeout
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        url = f"https://{endpoint}/v3/{method}"
        try:
            async with self._session.post(url, data=msgspec.json.encode(request), timeout=timeout) as response:
                if response.status != 200:
                    failure = msgspec.json.decode(await response.read(), type=_ErrorReply)
                    if method == "kv/range" and "larger than max" in failure.message:
                        raise _ReplyTooLargeError(f"etcd at {endpoint} refused {method}: {failure.message}")
                    if "lease not found" in failure.message:
                        raise LeaseNotFoundError(f"etcd at {endpoint} refused {method}: {failure.message}")
                    error_type = CompactedError if failure.code == _GRPC_OUT_OF_RANGE else UnavailableError
                    raise error_type(f"etcd at {endpoint} refused {method}: {failure.message}")
                yield response
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise UnavailableError(f"etcd at {endpoint} failed {method}: {type(error).__name__} {error}") from None

    async def call(
        self,
        method: str,
        request: Operation,
        reply_type: type[Reply],
        timeout: float = DEFAULT_TIMEOUT,
        hedge_delay: float = _HEDGE_DELAY,
    ) -> Reply:
        """Return the first reply from any member.

        Another attempt starts every `hedge_delay`, because a paused member never answers, and a proposal that is lost
        in an election is reported only after 7 s.
        """

        async def call_member(endpoint: str, remaining: float) -> Reply:
            return await self.call_endpoint(endpoint, method, request, reply_type, remaining)

        return await self.call_any_member(method, call_member, timeout, hedge_delay)

    async def call_any_member(
        self,
        name: str,
        call_member: Callable[[str, float], Coroutine[Any, Any, Reply]],
        timeout: float,
        hedge_delay: float = _HEDGE_DELAY,
    ) -> Reply:
        """Return the first result of `call_member(endpoint, timeout)`."""
        return await self._failover.call(f"etcd {name}", call_member, timeout, hedge_delay)

    async def _confirm_reply(
        self,
        endpoint: str,
        ask_witness: Callable[[str, float], Coroutine[Any, Any, bool]],
        timeout: float,
        delay: float,
    ) -> None:
        """Raise UnavailableError unless `ask_witness(endpoint, timeout)` is true for another member.

        Each member evaluates requests on its own backend, which has no checksum, so a damaged one answers wrongly.
        """
        witnesses, contradicting = self._witnesses[endpoint], set[str]()

        async def call_witness(witness: str, remaining: float) -> bool:
            if await ask_witness(witness, remaining):
                return True
            contradicting.add(witness)
            if len(contradicting) < len(witnesses.addresses):
                raise UnavailableError(f"etcd at {witness} contradicts etcd at {endpoint}")
            return False

        if await witnesses.call("etcd confirmation", call_witness, timeout, _WITNESS_HEDGE_FRACTION * delay):
            self._contradiction_counts[endpoint] = 0
            return
        message = f"the keys of etcd at {endpoint} differ from those of all other members"
        self._contradiction_counts[endpoint] += 1
        if self._contradiction_counts[endpoint] == _DIVERGENCE_COUNT:
            _logger.error("%s: replace that member", message)
        raise UnavailableError(message)

    async def read_keys(self, keys: Sequence[bytes], timeout: float = DEFAULT_TIMEOUT) -> TransactionReply:
        """Read the latest values of `keys`.

        In older releases, a member that was paused can answer a linearizable read with stale values.
        """
        return await self.transact([], [BARRIER, *map(build_get, keys)], timeout=timeout, needs_witness=True)

    async def _read_range(self, request: Operation, needs_witness: bool) -> RangeReply:
        async def call_member(endpoint: str, remaining: float) -> RangeReply:
            async def ask_witness(witness: str, timeout: float) -> bool:
                try:
                    other = await self.call_endpoint(
                        witness, "kv/range", request | {"keys_only": True}, RangeReply, timeout
                    )
                except CompactedError as error:  # Also for a revision that the witness has yet to apply.
                    raise UnavailableError(str(error)) from None
                return list(other.kvs) == [KeyValue(entry.key, b"", entry.mod_revision) for entry in reply.kvs]

            reply = await self.call_endpoint(endpoint, "kv/range", request, RangeReply, remaining)
            if needs_witness:
                await self._confirm_reply(endpoint, ask_witness, remaining, _HEDGE_DELAY)
            return reply

        return await self.call_any_member("kv/range", call_member, 30, _SCAN_HEDGE_DELAY)

    async def scan(
        self, start: bytes, end: bytes, revision: int = 0, *, keys_only: bool = False, needs_witness: bool = False
    ) -> list[KeyValue]:
        """Return the entries from `start` up to `end` as of `revision`, by default the latest, in key order.

        With `needs_witness`, a second member must have the same keys and revisions.
        """
        fragments: list[KeyValue] = []
        limit = _MAX_SCAN_COUNT
        revision = revision or (await self.read_keys([])).header.revision
        while True:
            request = {"key": start, "range_end": end, "revision": revision, "limit": limit, "keys_only": keys_only}
            try:
                reply = await self._read_range(request, needs_witness)
            except _ReplyTooLargeError:
                if limit == 1:
                    raise
                limit //= 2
                continue
            fragments += reply.kvs
            if not reply.more:
                return _join_fragments(fragments)
            start = reply.kvs[-1].key + b"\0"
            if 2 * sum(len(entry.value) for entry in reply.kvs) <= _FRAGMENT_SIZE:
                limit = min(2 * limit, _MAX_SCAN_COUNT)

    async def transact(
        self,
        compare: Sequence[Operation],
        success: Sequence[Operation],
        failure: Sequence[Operation] = (),
        timeout: float = DEFAULT_TIMEOUT,
        *,
        needs_witness: bool = False,
    ) -> TransactionReply:
        """With `needs_witness`, a second member must have the same leader record, which fences every write."""
        puts = [operation["request_put"] for operation in success if "request_put" in operation]
        upload_time = sum(len(put["value"]) for put in puts) / _MIN_UPLOAD_RATE
        probes = list(map(build_get, _COMPARED_KEYS))
        # A comparison that succeeds is its own check.
        branches = {True: [*success, *(probes if needs_witness or not compare else [])], False: [*failure, *probes]}
        request = {"compare": compare, "success": branches[True], "failure": branches[False]}
        leader_request = {"key": _COMPARED_KEYS[0], "serializable": True}

        async def call_member(endpoint: str, remaining: float) -> TransactionReply:
            reply = await self.call_endpoint(endpoint, "kv/txn", request, TransactionReply, remaining)
            for operation, response in zip(branches[reply.succeeded], reply.responses, strict=False):
                for entry in response.response_range.kvs:
                    _verify_entry(endpoint, operation["request_range"], entry)
            return reply

        async def call_with_witness(endpoint: str, remaining: float) -> TransactionReply:
            async def ask_witness(witness: str, timeout: float) -> bool:
                if not puts:
                    # Two members have applied a leader's record before it commits, so both reads may be concurrent.
                    other = await self.call_endpoint(witness, "kv/range", leader_request, RangeReply, timeout)
                await has_reply.wait()
                expected = reply.responses[-len(probes)].response_range.kvs
                if puts or other.kvs != expected:
                    other = await self.call_endpoint(witness, "kv/range", leader_request, RangeReply, timeout)
                    if other.header.revision < reply.header.revision:
                        linearizable_request = leader_request | {"serializable": False}
                        other = await self.call_endpoint(witness, "kv/range", linearizable_request, RangeReply, timeout)
                return other.kvs == expected

            has_reply = asyncio.Event()
            confirmation = asyncio.create_task(self._confirm_reply(endpoint, ask_witness, remaining, _HEDGE_DELAY))
            try:
                reply = await call_member(endpoint, remaining)
                has_reply.set()
                await confirmation
                return reply
            finally:
                confirmation.cancel()
                await asyncio.gather(confirmation, return_exceptions=True)

        call = call_with_witness if needs_witness else call_member
        reply = await self.call_any_member("kv/txn", call, timeout + upload_time, _HEDGE_DELAY + upload_time)
        response_count = len(success if reply.succeeded else failure)
        return msgspec.structs.replace(reply, responses=reply.responses[:response_count])

    async def compact(self, revision: int) -> None:
        with contextlib.suppress(CompactedError):
            await self.call("kv/compaction", {"revision": revision}, dict)

    async def watch(
        self, start: bytes, end: bytes, start_revision: int, idle_timeout: float
    ) -> AsyncGenerator[list[KeyValue]]:
        """Yield the changes of whole revisions until the member fails, or sends nothing for `idle_timeout` seconds.

        A deleted key has no value. Always ends with an `UnavailableError`; the next request goes to another member.
        """
        index = self._failover.get_preferred_index()
        endpoint = self._failover.addresses[index]
        request = {"key": start, "range_end": end, "start_revision": start_revision}
        timeout = aiohttp.ClientTimeout(connect=idle_timeout, sock_read=idle_timeout)
        try:
            async with self._post_request(endpoint, "watch", {"create_request": request}, timeout) as response:
                async for line in _read_lines(response.content):
                    reply = msgspec.json.decode(line, type=_WatchMessage, strict=False).result
                    if reply is not None and reply.compact_revision:
                        raise CompactedError(f"etcd at {endpoint} has compacted revision {start_revision}")
                    if reply is None or reply.canceled:
                        break
                    if reply.events:
                        yield _join_fragments(event.kv for event in reply.events)
            raise UnavailableError(f"etcd at {endpoint} ended the watch")
        except UnavailableError:
            self._failover.prefer_index(index + 1)
            raise


def _verify_entry(endpoint: str, request: Operation, entry: KeyValue) -> None:
    """Raise `UnavailableError` for a damaged reply to the read of one key, so that another member is asked."""
    if request["range_end"]:
        return
    try:
        if entry.key != request["key"]:
            raise IntegrityError(f"its name is {entry.key!r}")
        if entry.key.startswith(_LOG_PREFIX):
            decode_value(entry.value, Any)
    except (IntegrityError, ProtocolError) as error:
        raise UnavailableError(f"etcd at {endpoint} has a damaged record {request['key']!r}: {error}") from None


async def _read_lines(stream: aiohttp.StreamReader) -> AsyncIterator[bytes]:
    """Yield lines of any length; `StreamReader.readline` has a limit and is quadratic in the length."""
    fragments: list[bytes] = []
    async for chunk in stream.iter_any():
        *line_ends, remainder = chunk.split(b"\n")
        for line_end in line_ends:
            yield b"".join([*fragments, line_end])
            fragments.clear()
        fragments.append(remainder)


def connect_etcd(config: ClusterConfig, site: str) -> EtcdClient:
    """Return a client that prefers the members nearest to `site`."""
    members = sorted(config.etcd, key=lambda member: config.get_distance(site, member.site))
    return EtcdClient(
        [member.address for member in members], config.etcd_security_directory or config.security_directory
    )
