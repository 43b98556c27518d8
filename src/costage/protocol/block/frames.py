"""The frames and errors of the block protocol. `docs/formats.md` describes the exchanges."""

import contextlib
import enum
import itertools
import socket
import struct
from collections.abc import Iterator, Sequence
from typing import Annotated, NamedTuple

import msgspec

from costage.model.errors import (
    AccessDeniedError,
    AuthenticationError,
    ConflictError,
    CostageError,
    IntegrityError,
    ProtocolError,
    UnavailableError,
)
from costage.model.linux import IS_LINUX, TCP_NOTSENT_LOWAT
from costage.model.striping.geometry import BLOCK_SIZE, MAX_DATA_COUNT, MAX_PARITY_COUNT, PAGE_SIZE
from costage.model.striping.tags import TAGS_SIZE, Buffer, Extent

MAGIC = b"CSTG"
VERSION = 2
CHALLENGE_SIZE = 16
RELAY_MARKER = b"\x01"
"""Precedes the TLS handshake at a gateway, whose port also serves HTTPS and `root://`."""

HELLO = struct.Struct("<4sH64s")
"""The client's first bytes: magic, version, and its site."""
REQUEST_HEADER = struct.Struct("<BxhIQQQq16s")
"""Operation, slack in ms, body length, request id, content id, generation, block number, grant. The body follows."""
MIN_SLACK, MAX_SLACK = -2.0, 30.0
"""The slack of a read is the time until the client needs the data. Servers send the earliest deadline first."""
REPLY_HEADER = struct.Struct("<B3xIQIff")
"""Status, metadata length, request id, data length, queue delay in s, service rate in B/s. Metadata and data follow."""
EXTENT = struct.Struct("<qII")
BLOCK_NUMBER = struct.Struct("<q")

CONNECTION_REQUEST_ID = 0
"""Marks a reply that concerns the connection: the challenge, a keepalive, or an error that closes it."""
KEEPALIVE_INTERVAL = 1.0
"""A server that owes a reply sends a keepalive at this interval."""

SLOW_RATE_FRACTION = 0.5
"""A server is slow below this fraction of its configured rate. It then also answers each read with a keepalive."""

MAX_EXTENT_COUNT = 1024
MAX_READ_SIZE = 4 * BLOCK_SIZE
"""The largest sum of extent lengths in one page read."""
MAX_DECODING_SIZE = BLOCK_SIZE
"""The same for DECODE, whose server holds up to nine times as much."""
MAX_LOAD_BLOCK_COUNT = 64
MAX_PENDING_REQUESTS = 4096
"""The most unanswered requests on one connection."""
MIN_UNSENT_LIMIT = BLOCK_SIZE // 2
"""The unsent bytes that the kernel may hold of a connection between sites, unless one reply is larger."""
MAX_RECORD_SIZE = 1 << 16
MAX_MESSAGE_SIZE = 1 << 24
"""The largest management request, and the largest metadata of a reply."""


class Operation(enum.IntEnum):
    AUTHENTICATE = 1
    READ_BLOCK = 2
    READ_PAGES = 3
    CANCEL = 4
    REPORT_CORRUPTION = 5
    WRITE_BLOCK = 6
    COMMIT_WRITE = 7
    ABORT_WRITE = 8
    MANAGE = 9
    WRITE_PIECE = 11
    FORWARD = 13
    LOAD = 14
    PING = 15
    DECODE = 16


WRITE_PREFIX = struct.Struct("<Q")
"""Starts the body of each write operation: the write id, which the client chooses and the connection scopes."""

_BLOCK_BODY_LENGTHS = range(WRITE_PREFIX.size + TAGS_SIZE + 1, WRITE_PREFIX.size + TAGS_SIZE + BLOCK_SIZE + 1)
BODY_LENGTHS: dict[int, range] = {
    Operation.AUTHENTICATE: range(33, 2048),
    Operation.READ_BLOCK: range(1),
    Operation.READ_PAGES: range(EXTENT.size, EXTENT.size * MAX_EXTENT_COUNT + 1, EXTENT.size),
    Operation.CANCEL: range(1),
    Operation.REPORT_CORRUPTION: range(1),
    Operation.WRITE_BLOCK: _BLOCK_BODY_LENGTHS,
    Operation.WRITE_PIECE: _BLOCK_BODY_LENGTHS,
    Operation.COMMIT_WRITE: range(WRITE_PREFIX.size, WRITE_PREFIX.size + MAX_RECORD_SIZE + 1),
    Operation.ABORT_WRITE: range(WRITE_PREFIX.size, WRITE_PREFIX.size + 1),
    Operation.LOAD: range(BLOCK_NUMBER.size, BLOCK_NUMBER.size * MAX_LOAD_BLOCK_COUNT + 1, BLOCK_NUMBER.size),
    Operation.PING: range(1),
    Operation.DECODE: range(1, 2 * EXTENT.size * MAX_EXTENT_COUNT),
    Operation.FORWARD: range(1, 65),
    Operation.MANAGE: range(1, MAX_MESSAGE_SIZE + 1),
}


UInt64 = Annotated[int, msgspec.Meta(ge=0)]
"""msgpack itself has no integer above 2**64 - 1."""


class PieceKey(NamedTuple):
    content_id: UInt64
    generation: UInt64

    def __str__(self) -> str:
        return f"{self.content_id:016x}-{self.generation}"


NO_PIECE = PieceKey(0, 0)


class Decoding(msgspec.Struct, frozen=True, array_like=True):
    """The body of DECODE."""

    file_size: UInt64
    data_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_DATA_COUNT)]
    row: tuple[str, ...]
    """By column, the server of each operand, and an empty name for the other blocks."""
    extents: Annotated[bytes, msgspec.Meta(max_length=EXTENT.size * MAX_EXTENT_COUNT)]
    """As for READ_PAGES. Without any, the header names a whole block."""

    def __post_init__(self) -> None:
        if not 1 <= self.parity_count <= MAX_PARITY_COUNT or len(self.extents) % EXTENT.size:
            raise ValueError(f"parity_count is {self.parity_count}, and extents has {len(self.extents)} bytes")

    @property
    def parity_count(self) -> int:
        return len(self.row) - self.data_count


class RequestHeader(NamedTuple):
    operation: int
    slack_milliseconds: int
    body_length: int
    request_id: int
    content_id: int
    generation: int
    block_number: int
    grant: bytes

    @property
    def key(self) -> PieceKey:
        return PieceKey(self.content_id, self.generation)

    @property
    def slack(self) -> float:
        return max(self.slack_milliseconds / 1000, MIN_SLACK)


class ConnectionFailedError(UnavailableError):
    """The connection to a block server could not be opened, was lost, or timed out."""


class BlockMissingError(UnavailableError):
    """The server does not hold the block, or has quarantined it."""


class DiskError(UnavailableError):
    """The server's disk reported an I/O error."""


class DiskFullError(DiskError):
    """The server's file system or its configured capacity is full."""


class ServerBusyError(UnavailableError):
    """The request exceeds a limit on pending requests or open writes."""


class PieceDeletedError(ConflictError):
    """The piece was deleted, so its generation accepts no more writes."""


STATUS_OK = 0
STATUS_ERRORS: dict[int, type[CostageError]] = {
    1: ProtocolError,
    2: AuthenticationError,
    3: AccessDeniedError,
    4: BlockMissingError,
    5: IntegrityError,
    6: DiskFullError,
    7: DiskError,
    8: ServerBusyError,
    9: PieceDeletedError,
    10: UnavailableError,
    11: CostageError,
}
"""A subclass precedes its base class."""


def get_error_status(error: CostageError) -> int:
    return next(status for status, error_type in STATUS_ERRORS.items() if isinstance(error, error_type))


def encode_connection_error(error: CostageError) -> bytes:
    message = str(error).encode()
    return REPLY_HEADER.pack(get_error_status(error), len(message), CONNECTION_REQUEST_ID, 0, 0.0, 0.0) + message


def configure_wide_area_socket(connection: socket.socket) -> None:
    """Prepare either end of a connection between sites."""
    if not IS_LINUX:
        return
    # Bytes that wait in the process, not in the kernel, can still be cancelled.
    connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, MIN_UNSENT_LIMIT)
    # Autotuning takes seconds to open a new connection's window. A high SO_RCVLOWAT makes Linux enlarge the buffer at
    # once, and unlike SO_RCVBUF it leaves autotuning on (journal/staging-rate.md).
    for low_watermark in (3 * BLOCK_SIZE, 1):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_watermark)
    # Loss-based congestion control collapses on lossy links. The kernel may lack BBR, or reserve it for root.
    with contextlib.suppress(FileNotFoundError, PermissionError):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")


@contextlib.contextmanager
def cork_socket(connection: socket.socket, is_needed: bool = True) -> Iterator[None]:
    """Fill the packets of several sends. OpenSSL would otherwise send one for each record, at twice the system time."""
    if is_needed := is_needed and IS_LINUX:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
    try:
        yield
    finally:
        if is_needed:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)


def encode_hello(site: str) -> bytes:
    return HELLO.pack(MAGIC, VERSION, site.encode())


def decode_hello(hello: Buffer) -> str:
    """Return the client's site."""
    magic, version, site = HELLO.unpack(hello)
    if magic != MAGIC:
        raise ProtocolError(f"the connection starts with {magic!r}: expected {MAGIC!r}")
    if version != VERSION:
        raise ProtocolError(f"unsupported block protocol version {version}: expected {VERSION}")
    return bytes(site).rstrip(b"\0").decode(errors="replace")


def encode_request_header(
    operation: int,
    body_length: int,
    request_id: int,
    key: PieceKey = NO_PIECE,
    block_number: int = 0,
    grant: bytes = b"",
    slack: float = 0.0,
) -> bytes:
    milliseconds = int(min(max(slack, MIN_SLACK), MAX_SLACK) * 1000)
    return REQUEST_HEADER.pack(operation, milliseconds, body_length, request_id, *key, block_number, grant)


def decode_request_header(data: Buffer, offset: int = 0) -> RequestHeader:
    header = RequestHeader._make(REQUEST_HEADER.unpack_from(data, offset))
    lengths = BODY_LENGTHS.get(header.operation)
    if lengths is None:
        raise ProtocolError(f"unknown operation {header.operation}")
    if header.body_length not in lengths:
        raise ProtocolError(
            f"{Operation(header.operation).name} body of {header.body_length} bytes is not in {lengths}"
        )
    return header


def decode_reply_header(data: Buffer, offset: int) -> tuple[int, int, int, int, float, float]:
    """Return the fields of `REPLY_HEADER`."""
    status, metadata_length, _, data_length, _, _ = fields = REPLY_HEADER.unpack_from(data, offset)
    if status > len(STATUS_ERRORS) or metadata_length > MAX_MESSAGE_SIZE or data_length > MAX_READ_SIZE:
        raise ProtocolError(f"malformed reply with {status=}, {metadata_length=} and {data_length=}")
    return fields


def parse_decoding(body: Buffer) -> Decoding:
    try:
        return msgspec.msgpack.decode(body, type=Decoding)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ProtocolError(f"malformed DECODE body: {error}") from None


def encode_block_numbers(numbers: Sequence[int]) -> bytes:
    return b"".join(map(BLOCK_NUMBER.pack, numbers))


def decode_block_numbers(body: Buffer) -> list[int]:
    return [number for (number,) in BLOCK_NUMBER.iter_unpack(body)]


def encode_extents(extents: Sequence[Extent]) -> bytes:
    return b"".join(itertools.starmap(EXTENT.pack, extents))


def decode_extents(body: Buffer) -> tuple[list[Extent], int]:
    """Return the extents of a page read and the sum of their lengths."""
    extents: list[Extent] = list(EXTENT.iter_unpack(body))
    total_length = 0
    for _, offset, length in extents:
        if offset % PAGE_SIZE or not 0 < length <= BLOCK_SIZE - offset:
            raise ProtocolError(f"extent with {offset=} and {length=} is not a run of pages within one block")
        total_length += length
    if total_length > MAX_READ_SIZE:
        raise ProtocolError(f"page read of {total_length} bytes exceeds the limit of {MAX_READ_SIZE}")
    return extents, total_length
