"""The encoding of every stored value: a version byte, then MessagePack in a zlib stream, which has a checksum."""

from typing import Any

import msgspec
from zlib_ng import zlib_ng

from costage.model.errors import IntegrityError, ProtocolError

FORMAT_VERSION = 1
_COMPRESSION_LEVEL = 2


def encode_value(value: object) -> bytes:
    return bytes([FORMAT_VERSION]) + zlib_ng.compress(msgspec.msgpack.encode(value), _COMPRESSION_LEVEL)


def decode_value(data: bytes, value_type: Any) -> Any:
    if data[:1] != bytes([FORMAT_VERSION]):
        raise ProtocolError(f"unsupported control state version {data[:1].hex()!r}: expected {FORMAT_VERSION:02x}")
    try:
        return msgspec.msgpack.decode(zlib_ng.decompress(data[1:]), type=value_type)
    except (zlib_ng.error, msgspec.DecodeError) as error:  # type: ignore[misc]
        raise IntegrityError(f"corrupt control state value: {error}") from None
