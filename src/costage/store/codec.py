"""The encoding of every stored value: a version byte, then MessagePack in a zlib stream, which has a checksum.

A delta or a page from after `BASE_VERSION` starts with its cluster version, and repeats that byte inside the stream.
"""

from typing import Any

import msgspec
from zlib_ng import zlib_ng

from costage.model.errors import IntegrityError, NewerStateError, ProtocolError
from costage.model.versions import BASE_VERSION, LATEST_VERSION, RELEASE

FORMAT_VERSION = 1
LEADER_FORMAT_VERSION = 2
"""The same encoding. Earlier releases refuse a leader's record with it, and so never follow a log that they misread."""
_COMPRESSION_LEVEL = 2


def encode_value(value: object, version: int = FORMAT_VERSION) -> bytes:
    return bytes([version]) + zlib_ng.compress(msgspec.msgpack.encode(value), _COMPRESSION_LEVEL)


def encode_state(value: object, cluster_version: int) -> bytes:
    if cluster_version == BASE_VERSION:
        return encode_value(value)
    prefix = bytes([cluster_version])
    return prefix + zlib_ng.compress(prefix + msgspec.msgpack.encode(value), _COMPRESSION_LEVEL)


def decode_value(data: bytes, value_type: Any) -> Any:
    try:
        content = zlib_ng.decompress(data[1:])
        # The repetition tells a later release from a corrupt byte, after which a disk's copy is discarded.
        if data[0] > BASE_VERSION and content[:1] == data[:1]:
            if data[0] > LATEST_VERSION:
                raise NewerStateError(
                    f"the control state has cluster version {data[0]}, but costage {RELEASE} supports only "
                    f"{LATEST_VERSION}: start this process with the release of the other services"
                )
            content = content[1:]
        elif not FORMAT_VERSION <= data[0] <= LEADER_FORMAT_VERSION:
            expected = f"{FORMAT_VERSION:02x} or {LEADER_FORMAT_VERSION:02x}"
            raise ProtocolError(f"unsupported control state version {data[:1].hex()!r}: expected {expected}")
        return msgspec.msgpack.decode(content, type=value_type)
    except (zlib_ng.error, msgspec.DecodeError) as error:  # type: ignore[misc]
        raise IntegrityError(f"corrupt control state value: {error}") from None
