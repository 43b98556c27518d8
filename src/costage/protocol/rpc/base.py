"""The control API's encoding: `POST /v<version>/<request class name>` with msgpack bodies.

Services send the same requests over one WebSocket instead, so that concurrent requests need no further connections.
Any request may arrive late or twice, so only a `ChangeRequest` may change the control state.
"""

import functools
import os
import socket
import typing
from contextvars import ContextVar
from types import ModuleType
from typing import Any, Generic, TypeVar

import msgspec

from costage.model import errors
from costage.model.errors import CostageError, ProtocolError
from costage.model.identity import Identity
from costage.model.linux import IS_LINUX
from costage.model.versions import Release, find_required_version
from costage.protocol.rpc.conditions import Condition, Revision

CHANNEL_PATH = "/v1/channel"
"""The same in every release, so that a server can refuse each request of another version with a message."""
CONNECT_TIMEOUT = 3.0
CHANNEL_HEARTBEAT_INTERVAL = 6.0
"""The silence after which a client pings. It closes the channel if the silence lasts half as long again."""
CONTENT_TYPE = "application/msgpack"
REQUEST_ID_HEADER = "X-Request-Id"
REVISION_HEADER = "X-Revision"
MAX_POLL_TIMEOUT = 60.0
MAX_USER_REQUEST_SIZE = 16 * 2**20
MAX_MESSAGE_SIZE = 256 * 2**20
"""The limit for replies, and for the requests of services and administrators."""

ReplyT = TypeVar("ReplyT")

current_request_id: ContextVar[str | None] = ContextVar("request_id", default=None)
"""The id of the request being handled; logged, and passed on to the requests that it causes."""


class Request(msgspec.Struct, Generic[ReplyT], frozen=True):
    """Declare a request as `class Foo(Request[FooReply], frozen=True)`; the reply type may be None."""

    def get_poll_timeout(self) -> float:
        """Return how many seconds a healthy server may hold this request. Long polls have a `wait_seconds` field."""
        wait_seconds: float = getattr(self, "wait_seconds", 0.0)
        return min(wait_seconds, MAX_POLL_TIMEOUT) if wait_seconds > 0 else 0.0  # Also for NaN.


class BrokerRequest(Request[ReplyT], frozen=True):
    """A request that only the active broker answers; agents forward it. Its handler cannot change the state."""


class ConditionalRequest(Request[ReplyT], frozen=True, kw_only=True):
    """Sending the same object again is a retry; another change needs another object. The client fills `condition`."""

    condition: Condition = msgspec.field(default_factory=Condition)


class ChangeRequest(ConditionalRequest[ReplyT], BrokerRequest[ReplyT], frozen=True):
    """A request that changes the control state: at most once, and never after a later change of one of its subjects."""

    def list_subjects(self) -> list[str]:
        """Name everything whose later change a delayed copy of this request could undo."""
        raise NotImplementedError

    def needs_receipt(self) -> bool:
        """Return False if a repetition is harmless while no subject has changed. The outcome is then not stored."""
        return True


class GetRevision(BrokerRequest[Revision], frozen=True):
    """For a client without a recent reply. An agent that has one answers by itself."""


class GetIdentity(Request[Identity], frozen=True):
    """Every server answers this itself."""


class GetRelease(Request[Release], frozen=True):
    """Every server answers this itself."""


class ChannelRequest(msgspec.Struct, array_like=True, gc=False):
    call_id: int
    path: str
    token: str
    request_id: str
    body: bytes


class ChannelReply(msgspec.Struct, array_like=True, gc=False):
    call_id: int
    status: int
    body: bytes
    revision: Revision | None = None


class _ErrorReply(msgspec.Struct):
    error: str
    message: str


@functools.cache
def get_reply_type(request_type: type[Any]) -> Any:
    for ancestor in request_type.__mro__:
        for base in vars(ancestor).get("__orig_bases__", ()):
            origin = typing.get_origin(base)
            if origin is not None and issubclass(origin, Request):
                return typing.get_args(base)[0]
    raise TypeError(f"{request_type.__name__} does not derive from Request[ReplyType]")


def list_request_types(*modules: ModuleType) -> list[type[Request[Any]]]:
    """Return the request classes that `modules` define."""
    return [
        subtype for module in modules for subtype in list_subtypes(Request) if subtype.__module__ == module.__name__
    ]


def list_subtypes(base: type[Request[Any]]) -> list[type[Request[Any]]]:
    """Return the imported request classes below `base`, without the generic ones."""
    subtypes = [subtype for child in base.__subclasses__() for subtype in (child, *list_subtypes(child))]
    return [subtype for subtype in dict.fromkeys(subtypes) if not getattr(subtype, "__parameters__", ())]


def set_acknowledgement_timeout(connection: socket.socket | None) -> None:
    """Detect a partition from the missing TCP acknowledgement, long before a slow request's timeout."""
    if connection is None:
        raise ConnectionResetError("the connection is closed")
    if IS_LINUX:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(CONNECT_TIMEOUT * 1000))


def choose_request_id() -> str:
    return current_request_id.get() or os.urandom(8).hex()


def build_headers(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}", "Content-Type": CONTENT_TYPE, REQUEST_ID_HEADER: choose_request_id()}


def check_message_size(size: int | None, limit: int) -> None:
    if size is None:
        raise ProtocolError("the message has no Content-Length")
    if size > limit:
        raise ProtocolError(f"the message of {size} bytes exceeds the limit of {limit} bytes")


def get_request_path(request: Request[Any]) -> str:
    """The path has the lowest version that suffices, so a server refuses the request rather than drop a new field."""
    return f"/v{find_required_version(request)}/{type(request).__name__}"


def encode_request(request: Request[Any]) -> bytes:
    try:
        return msgspec.msgpack.encode(request)
    except (UnicodeError, OverflowError, TypeError) as error:
        raise errors.UsageError(f"cannot encode {type(request).__name__}: {error}") from None


def decode_message(body: bytes, message_type: Any) -> Any:
    try:
        return msgspec.msgpack.decode(body, type=message_type)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise ProtocolError(f"malformed {getattr(message_type, '__name__', message_type)}: {error}") from None


def encode_error(error: CostageError) -> bytes:
    public_type = next(base for base in type(error).__mro__ if base.__module__ == errors.__name__)
    message = str(error).encode(errors="backslashreplace").decode()
    return msgspec.msgpack.encode(_ErrorReply(public_type.__name__, message))


def decode_reply(request: Request[ReplyT], status: int, body: bytes) -> ReplyT:
    """Return the reply to `request`, or raise the error that the server sent."""
    if status == 200:
        request_type: Any = type(request)
        reply: ReplyT = decode_message(body, get_reply_type(request_type))
        return reply
    try:
        error_reply = decode_message(body, _ErrorReply)
    except ProtocolError:
        raise ProtocolError(f"unexpected HTTP status {status} for {type(request).__name__}") from None
    error_type = getattr(errors, error_reply.error, None)
    if not (isinstance(error_type, type) and issubclass(error_type, CostageError)):
        error_type = CostageError
    raise error_type(error_reply.message)
