"""Converts a client's bytes into requests. It has no I/O, and holds at most one request or piece of a write."""

import enum
import re
import struct
from collections.abc import Callable
from urllib.parse import parse_qs

from msgspec import Struct

from costage.access.xroot.urls import unescape_path
from costage.model.errors import CostageError, ProtocolError, UsageError
from costage.model.paths import normalize_path

HANDSHAKE = struct.pack(">5i", 0, 0, 0, 4, 2012)
HEADER = struct.Struct(">HH16si")
"""The stream id, the request code, its parameters, and the length of the payload."""
VECTOR_ELEMENT = struct.Struct(">Iiq")
"""The file handle, the length and the offset."""
MAX_ELEMENT_COUNT = 1024
MAX_ELEMENT_LENGTH = (2 << 20) - VECTOR_ELEMENT.size
MAX_PAYLOAD_SIZE = 1 << 16
MAX_PREPARE_SIZE = 1 << 20
WRITE_PIECE_SIZE = 1 << 20
MAX_OFFSET = (1 << 63) - 1
VERSION_PARAMETER = "costage.version"
_NUMBER = re.compile(r"[0-9]{1,20}")


class Code(enum.IntEnum):
    AUTH = 3000
    QUERY = 3001
    CLOSE = 3003
    DIRLIST = 3004
    PROTOCOL = 3006
    LOGIN = 3007
    MKDIR = 3008
    MV = 3009
    OPEN = 3010
    PING = 3011
    READ = 3013
    RM = 3014
    RMDIR = 3015
    SYNC = 3016
    STAT = 3017
    SET = 3018
    WRITE = 3019
    PREPARE = 3021
    ENDSESS = 3023
    READV = 3025
    LOCATE = 3027
    TRUNCATE = 3028


class UnsupportedError(UsageError):
    """The protocol has the request, but this server does not implement it."""


class Request(Struct, frozen=True):
    pass


class Invalid(Request, frozen=True):
    """A request whose length was valid, so that the connection continues."""

    code: int
    error: CostageError


class Negotiate(Request, frozen=True):
    supports_tls: bool


class Login(Request, frozen=True):
    follows_urls: bool
    """Whether the client accepts a redirect to a whole URL."""


class Authenticate(Request, frozen=True):
    token: str

    def __repr__(self) -> str:
        return "Authenticate(...)"


class EndSession(Request, frozen=True):
    """A client sends it for its previous session, after it has reconnected."""


class Ping(Request, frozen=True):
    pass


class Locate(Request, frozen=True):
    pass


class QueryConfiguration(Request, frozen=True):
    names: list[str]


class Stage(Request, frozen=True):
    paths: list[str]


class CancelStage(Request, frozen=True):
    request_id: str


class PathRequest(Request, frozen=True):
    path: str


class Open(PathRequest, frozen=True):
    mode: str
    """As in `Client.open`."""
    returns_status: bool
    content_id: int | None
    announced_size: int
    """The size of a copy's source, or 0 if it is unknown."""


class Stat(PathRequest, frozen=True):
    pass


class QueryChecksum(PathRequest, frozen=True):
    algorithm: str


class ListDirectory(PathRequest, frozen=True):
    returns_status: bool


class MakeDirectory(PathRequest, frozen=True):
    pass


class RemoveDirectory(PathRequest, frozen=True):
    pass


class Remove(PathRequest, frozen=True):
    pass


class Move(PathRequest, frozen=True):
    new_path: str


class TruncatePath(PathRequest, frozen=True):
    size: int


class FileRequest(Request, frozen=True):
    handle: int


class Read(FileRequest, frozen=True):
    offset: int
    length: int


class ReadVector(FileRequest, frozen=True):
    """`handle` is that of the first element."""

    elements: list[tuple[int, int, int]]


class Write(FileRequest, frozen=True):
    offset: int
    data: bytes
    is_last: bool
    """Only the last piece of a request has a reply."""


class Truncate(FileRequest, frozen=True):
    size: int


class StatFile(FileRequest, frozen=True):
    pass


class Sync(FileRequest, frozen=True):
    pass


class Close(FileRequest, frozen=True):
    pass


def _decode_text(payload: bytes) -> str:
    return payload.rstrip(b"\0").decode(errors="surrogateescape")


def _decode_path(payload: bytes) -> str:
    """The query string is dropped first, because it can hold a token, and errors repeat the path."""
    return normalize_path(unescape_path("/" + _decode_text(payload).partition("?")[0].lstrip("/")))


def _get_parameter(payload: bytes, name: str) -> str:
    return parse_qs(_decode_text(payload).partition("?")[2]).get(name, [""])[-1]


def _check_range(offset: int, length: int) -> None:
    if not 0 <= offset <= offset + length <= MAX_OFFSET:
        raise UsageError(f"invalid range with {offset=} and {length=}")


def _parse_authentication(parameters: bytes, payload: bytes) -> Request:
    """The `ztn` credential has a version, the operation `T`, two reserved bytes, a length, and the token."""
    if payload[:4] != b"ztn\0" or payload[5:6] != b"T":
        raise UnsupportedError("only bearer tokens (ztn) are accepted")
    return Authenticate(_decode_text(payload[10 : 10 + int.from_bytes(payload[8:10])]))


def _parse_open(parameters: bytes, payload: bytes) -> Request:
    options = int.from_bytes(parameters[2:4])
    # kXR_new, kXR_delete, kXR_open_apnd, and kXR_open_updt or kXR_open_wrto.
    modes = (0x8, "x+b"), (0x2, "w+b"), (0x200, "a+b"), (0x8020, "r+b")
    mode = next((mode for mask, mode in modes if options & mask), "rb")
    version = _get_parameter(payload, VERSION_PARAMETER)
    if version and not _NUMBER.fullmatch(version):
        raise UsageError(f"invalid {VERSION_PARAMETER}: expected a number")
    if _get_parameter(payload, "tpc.key"):
        raise UnsupportedError("third-party copies need HTTPS")
    size = _get_parameter(payload, "oss.asize")
    announced_size = int(size) if _NUMBER.fullmatch(size) else 0
    return Open(_decode_path(payload), mode, bool(options & 0x400), int(version) if version else None, announced_size)


def _parse_read(parameters: bytes, payload: bytes) -> Request:
    """The payload is a hint for read-ahead."""
    handle, offset, length = struct.unpack(">Iqi", parameters)
    _check_range(offset, length)
    return Read(handle, offset, length)


def _parse_vector_read(parameters: bytes, payload: bytes) -> Request:
    count, remainder = divmod(len(payload), VECTOR_ELEMENT.size)
    if remainder or not 0 < count <= MAX_ELEMENT_COUNT:
        raise UsageError(f"a vector read has {len(payload)} bytes: expected 1 to {MAX_ELEMENT_COUNT} elements")
    elements = list(VECTOR_ELEMENT.iter_unpack(payload))
    for _, length, offset in elements:
        if not (0 <= length <= MAX_ELEMENT_LENGTH and 0 <= offset <= MAX_OFFSET - length):
            raise UsageError(f"invalid element with {offset=} and {length=}: the limit is {MAX_ELEMENT_LENGTH} bytes")
    return ReadVector(elements[0][0], elements)


def _parse_stat(parameters: bytes, payload: bytes) -> Request:
    if parameters[0] & 1:
        raise UnsupportedError("file system statistics are not supported: use `costage quota`")
    return Stat(_decode_path(payload)) if payload else StatFile(int.from_bytes(parameters[12:]))


def _parse_truncation(parameters: bytes, payload: bytes) -> Request:
    handle, size = struct.unpack_from(">Iq", parameters)
    _check_range(0, size)
    return TruncatePath(_decode_path(payload), size) if payload else Truncate(handle, size)


def _parse_move(parameters: bytes, payload: bytes) -> Request:
    length = int.from_bytes(parameters[14:]) or payload.find(b" ")
    if length < 0 or payload[length : length + 1] != b" ":
        raise UsageError("a move needs two paths")
    return Move(_decode_path(payload[:length]), _decode_path(payload[length + 1 :]))


def _parse_query(parameters: bytes, payload: bytes) -> Request:
    if (kind := int.from_bytes(parameters[:2])) == 3:
        return QueryChecksum(_decode_path(payload), _get_parameter(payload, "cks.type"))
    if kind == 7:
        return QueryConfiguration(_decode_text(payload).split())
    raise UnsupportedError(f"the query type {kind} is not supported")


def _parse_preparation(parameters: bytes, payload: bytes) -> Request:
    if parameters[0] & 1:
        return CancelStage(payload.partition(b"\n")[0].rstrip(b"\0").decode(errors="replace"))
    if parameters[5] & 1:
        raise UnsupportedError("eviction is not supported")
    return Stage([_decode_path(line) for line in payload.rstrip(b"\0").split(b"\n") if line])


_PARSERS: dict[int, Callable[[bytes, bytes], Request]] = {
    Code.AUTH: _parse_authentication,
    Code.QUERY: _parse_query,
    Code.CLOSE: lambda parameters, _: Close(int.from_bytes(parameters[:4])),
    Code.DIRLIST: lambda parameters, payload: ListDirectory(_decode_path(payload), bool(parameters[15] & 6)),
    Code.PROTOCOL: lambda parameters, _: Negotiate(bool(parameters[4] & 6)),
    Code.LOGIN: lambda parameters, _: Login(bool(parameters[13] & 1)),
    Code.MKDIR: lambda _, payload: MakeDirectory(_decode_path(payload)),
    Code.MV: _parse_move,
    Code.OPEN: _parse_open,
    Code.PING: lambda *_: Ping(),
    Code.READ: _parse_read,
    Code.RM: lambda _, payload: Remove(_decode_path(payload)),
    Code.RMDIR: lambda _, payload: RemoveDirectory(_decode_path(payload)),
    Code.SYNC: lambda parameters, _: Sync(int.from_bytes(parameters[:4])),
    Code.STAT: _parse_stat,
    Code.SET: lambda *_: Ping(),
    Code.PREPARE: _parse_preparation,
    Code.ENDSESS: lambda *_: EndSession(),
    Code.READV: _parse_vector_read,
    Code.LOCATE: lambda *_: Locate(),
    Code.TRUNCATE: _parse_truncation,
}


def parse_request(code: int, parameters: bytes, payload: bytes) -> Request:
    try:
        if code not in _PARSERS:
            raise UnsupportedError(f"the request {code} is not supported")
        return _PARSERS[code](parameters, payload)
    except UsageError as error:
        return Invalid(code, error)


class RequestParser:
    """For the bytes after the handshake."""

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._write: tuple[int, int, int, int] | None = None
        """The stream id, the handle, the offset and the remaining length of the write that is arriving."""

    def receive_data(self, data: bytes) -> None:
        self._buffer += data

    def take_request(self) -> tuple[int, Request] | None:
        """Return the next request after its stream id. Raise ProtocolError if the connection cannot continue."""
        if self._write:
            return self._take_write_piece(*self._write)
        if len(self._buffer) < HEADER.size:
            return None
        stream_id, code, parameters, length = HEADER.unpack_from(self._buffer)
        if code == Code.WRITE:
            handle, offset, path_id = struct.unpack_from(">IqB", parameters)
            if path_id or not 0 <= offset <= offset + length <= MAX_OFFSET:
                raise ProtocolError(f"invalid write with {offset=}, {length=} and {path_id=}")
            del self._buffer[: HEADER.size]
            self._write = stream_id, handle, offset, length
            return self._take_write_piece(*self._write)
        max_length = MAX_PREPARE_SIZE if code == Code.PREPARE else MAX_PAYLOAD_SIZE
        if not 0 <= length <= max_length:
            raise ProtocolError(f"the request {code} has {length} bytes: expected 0 to {max_length}")
        if (data := self._take_bytes(HEADER.size + length)) is None:
            return None
        return stream_id, parse_request(code, parameters, data[HEADER.size :])

    def _take_write_piece(self, stream_id: int, handle: int, offset: int, length: int) -> tuple[int, Request] | None:
        if (data := self._take_bytes(min(length, WRITE_PIECE_SIZE))) is None:
            return None
        self._write = (stream_id, handle, offset + len(data), length - len(data)) if length > len(data) else None
        return stream_id, Write(handle, offset, data, is_last=not self._write)

    def _take_bytes(self, length: int) -> bytes | None:
        if len(self._buffer) < length:
            return None
        data = bytes(memoryview(self._buffer)[:length])
        del self._buffer[:length]
        return data
