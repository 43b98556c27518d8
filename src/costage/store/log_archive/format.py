"""The files of the log archive. A log is an image of the state, followed by the deltas since, in encrypted records."""

import contextlib
import hmac
import os
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from costage.model.state import ClusterState
from costage.protocol.api.store_api import Position
from costage.protocol.block.log_archive import LOG_DIRECTORY, RECORD_LENGTH, SEGMENT_DIRECTORY, StoredLog
from costage.store.log.deltas import Image

_NONCE_SIZE = 12


class Tip(msgspec.Struct, frozen=True):
    """Describes a log up to one of its records."""

    position: Position
    image_size: int = 0
    image_time: float = 0.0
    """0 if a segment of the image was not available."""


class LogRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    tip: Tip
    entries: list[bytes] = msgspec.field(default_factory=list)
    environments: dict[bytes, bytes] = msgspec.field(default_factory=dict)
    image: Image | None = None
    """Only in a log's first record."""


class LogFile(NamedTuple):
    name: str
    size: int
    tip: Tip | None
    """None if the last record is torn or corrupt."""


class Chain(NamedTuple):
    """The content of a log's intact records."""

    tip: Tip
    image: Image
    environments: dict[bytes, bytes]


def get_history_id(state: ClusterState) -> int:
    """A cluster that starts without any state begins another history, whose files do not replace the former ones."""
    return int(state.emptied_at)


def parse_history_id(name: str) -> int:
    return int(name.partition("/")[2].partition("-")[0])


def create_log_name(history_id: int) -> str:
    return f"{LOG_DIRECTORY}/{history_id}-{os.urandom(8).hex()}"


def get_segment_name(history_id: int, segment_id: str) -> str:
    return f"{SEGMENT_DIRECTORY}/{history_id}-{segment_id}"


class ArchiveCodec:
    """It encrypts, because the state has each job's command, and blocks are cleartext inside a site."""

    def __init__(self, content_key: bytes) -> None:
        self._cipher = AESGCM(hmac.digest(content_key, b"log archive 1", "sha256"))

    def encode_record(self, content: bytes | LogRecord) -> bytes:
        nonce = os.urandom(_NONCE_SIZE)
        ciphertext = self._cipher.encrypt(nonce, msgspec.msgpack.encode(content), None)
        length = RECORD_LENGTH.pack(len(nonce) + len(ciphertext))
        return b"".join([length, nonce, ciphertext, length])

    def _decrypt_record(self, record: bytes) -> bytes | None:
        with contextlib.suppress(InvalidTag, ValueError):
            return self._cipher.decrypt(record[:_NONCE_SIZE], record[_NONCE_SIZE:], None)
        return None

    def _iterate_records(self, data: bytes) -> Iterator[bytes]:
        offset = 0
        while (start := offset + RECORD_LENGTH.size) <= len(data):
            (length,) = RECORD_LENGTH.unpack_from(data, offset)
            if (content := self._decrypt_record(data[start : start + length])) is None:
                return
            yield content
            offset = start + length + RECORD_LENGTH.size

    def describe_log(self, log: StoredLog) -> LogFile:
        content = self._decrypt_record(log.last_record)
        return LogFile(log.name, log.size, msgspec.msgpack.decode(content, type=LogRecord).tip if content else None)

    def decode_log(self, data: bytes) -> Chain | None:
        """Return None if the image is corrupt."""
        records = [msgspec.msgpack.decode(content, type=LogRecord) for content in self._iterate_records(data)]
        if not (records and (image := records[0].image)):
            return None
        image.entries.extend(entry for record in records for entry in record.entries)
        environments = {key: value for record in records for key, value in record.environments.items()}
        return Chain(records[-1].tip, image, environments)

    def decode_segment(self, data: bytes) -> bytes | None:
        return next((msgspec.msgpack.decode(content, type=bytes) for content in self._iterate_records(data)), None)
