"""The server's messages, without I/O."""

import enum
import os
import struct
from collections.abc import Sequence
from typing import NamedTuple

from costage.access.entries import get_modification_time
from costage.access.xroot.requests import UnsupportedError
from costage.model import errors
from costage.model.paths import is_output_path
from costage.model.striping.tags import Buffer
from costage.protocol.api.user_api import Entry

HEADER = struct.Struct(">HHi")
"""The stream id, the status and the length."""
_VERSION = 0x500
"""With a later one, clients would use the page requests. TLS or the loopback interface makes their CRCs redundant."""
_IS_SERVER, _PERSISTS_ON_CLOSE = 0x1, 0x100000
_REQUIRES_TLS = 0xCD000000
"""TLS is available, starts now, and covers the login, the session and the data."""
_ASYNCHRONOUS_RESPONSE = struct.pack(">i4x", 5008)
_MAX_TOKEN_SIZE = 8192
_MAX_MESSAGE_SIZE = 4000
_MAX_JOINED_SIZE = 1 << 16


class Status(enum.IntEnum):
    OK = 0
    PARTIAL = 4000
    ATTENTION = 4001
    ERROR = 4003
    REDIRECT = 4004
    WAIT_FOR_RESPONSE = 4006


class FileNotOpenError(errors.UsageError):
    """The handle names no file that permits the request."""


class TlsRequiredError(errors.CostageError):
    """The client has not offered TLS."""


_ERROR_CODES: dict[type, int] = {
    UnsupportedError: 3013,
    FileNotOpenError: 3004,
    TlsRequiredError: 3028,
    errors.UsageError: 3000,
    errors.ProtocolError: 3006,
    errors.AccessDeniedError: 3010,
    errors.PathNotFoundError: 3011,
    errors.JobNotFoundError: 3011,
    errors.PathIsDirectoryError: 3016,
    errors.ReservationRevokedError: 3017,
    errors.PathExistsError: 3018,
    errors.IntegrityError: 3019,
    errors.QuotaExceededError: 3021,
    errors.AuthenticationError: 3030,
    errors.ConflictError: 3032,
    Exception: 3007,
}


class Reply(NamedTuple):
    chunks: Sequence[Buffer] = ()
    status: Status = Status.OK

    def encode_message(self, stream_id: int, *, is_deferred: bool = False) -> list[Buffer]:
        """After `WAIT_FOR_RESPONSE`, a request's reply is deferred: it travels inside an unsolicited message."""
        header = HEADER.pack(stream_id, self.status, size := sum(map(len, self.chunks)))
        if is_deferred:
            header = _ASYNCHRONOUS_RESPONSE + header
            header = HEADER.pack(0, Status.ATTENTION, len(header) + size) + header
        return [b"".join([header, *self.chunks])] if size <= _MAX_JOINED_SIZE else [header, *self.chunks]


HANDSHAKE_REPLY = Reply([struct.pack(">ii", _VERSION, _IS_SERVER)])


def build_protocol_reply(*, requires_tls: bool) -> Reply:
    return Reply([struct.pack(">iI", _VERSION, _IS_SERVER | _PERSISTS_ON_CLOSE | _REQUIRES_TLS * requires_tls)])


def build_login_reply(*, requires_token: bool) -> Reply:
    return Reply([os.urandom(16), f"&P=ztn,0:{_MAX_TOKEN_SIZE}:\0".encode() * requires_token])


def build_text_reply(text: str, terminator: bytes = b"\0") -> Reply:
    return Reply([text.encode(errors="backslashreplace") + terminator])


def build_error_reply(error: Exception) -> Reply:
    code = next(_ERROR_CODES[kind] for kind in type(error).__mro__ if kind in _ERROR_CODES)
    message = str(error).encode(errors="backslashreplace")[:_MAX_MESSAGE_SIZE].decode(errors="ignore")
    return Reply([struct.pack(">i", code), message.encode() + b"\0"], Status.ERROR)


def build_wait_reply(seconds: int) -> Reply:
    return Reply([struct.pack(">i", seconds)], Status.WAIT_FOR_RESPONSE)


def build_redirect_reply(url: str) -> Reply:
    return Reply([struct.pack(">i", -1), url.encode()], Status.REDIRECT)


def format_status(entry: Entry) -> str:
    """Return the id, the size, the flags and the modification time."""
    is_offline = entry.is_on_tape and not entry.sites
    flags = 3 * entry.is_directory | 8 * is_offline | 16 | 32 * is_output_path(entry.path) | 128 * entry.is_on_tape
    return f"{entry.content_id or 0} {entry.size} {flags} {int(get_modification_time(entry))}"
