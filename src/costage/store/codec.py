"""The encoding of every stored value: a version byte, then MessagePack in a zlib stream, which has a checksum."""

from typing import Any

import msgspec
from zlib_ng import zlib_ng

from costage.model.errors import IntegrityError, ProtocolError

FORMAT_VERSION = 1
LEADER_FORMAT_VERSION = 2
"""The same encoding. Earlier releases refuse a leader's record with it, and so never follow a log that they misread."""
_COMPRESSION_LEVEL = 2


def encode_value(value: object, version: int = FORMAT_VERSION) -> bytes:
    return bytes([version]) + zlib_ng.compress(msgspec.msgpack.encode(value), _COMPRESSION_LEVEL)


def decode_value(data: bytes, value_type: Any) -> Any:
    if not data or not FORMAT_VERSION <= data[0] <= LEADER_FORMAT_VERSION:
        expected = f"{FORMAT_VERSION:02x} or {LEADER_FORMAT_VERSION:02x}"
        raise ProtocolError(f"unsupported control state version {data[:1].hex()!r}: expected {expected}")
    try:
        return msgspec.msgpack.decode(zlib_ng.decompress(data[1:]), type=value_type)
    except (zlib_ng.error, msgspec.DecodeError) as error:  # type: ignore[misc]
        raise IntegrityError(f"corrupt control state value: {error}") from None
