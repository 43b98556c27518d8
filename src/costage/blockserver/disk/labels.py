"""Labels: small versioned values that the broker stores beside pieces, one file each under `labels/`."""

import contextlib
import struct
import threading
from collections.abc import Iterable
from pathlib import Path

from xxhash import xxh3_64_intdigest

from costage.model.durable import create_directory, write_file
from costage.protocol.block import DiskError, PieceKey
from costage.protocol.block_admin import Label

_HEADER = struct.Struct("<dQ")
"""The version, and the hash of the value that follows."""


class LabelStore:
    """Thread-safe. Every method may wait for the disk."""

    def __init__(self, disk_directory: Path) -> None:
        self._directory = disk_directory / "labels"
        self._lock = threading.Lock()

    def read_label(self, key: PieceKey) -> Label | None:
        """Other servers have the same label, so an unreadable one counts as absent."""
        with contextlib.suppress(OSError, struct.error):
            content = (self._directory / str(key)).read_bytes()
            version, expected_hash = _HEADER.unpack_from(content)
            if xxh3_64_intdigest(value := content[_HEADER.size :]) == expected_hash:
                return Label(key, version, value)
        return None

    def write_label(self, label: Label) -> None:
        """A delayed request does not replace a later version."""
        with self._lock:
            if (stored := self.read_label(label.key)) is None or stored.version < label.version:
                try:
                    create_directory(self._directory)
                    header = _HEADER.pack(label.version, xxh3_64_intdigest(label.value))
                    write_file(self._directory / str(label.key), header + label.value)
                except OSError as error:
                    raise DiskError(f"cannot write the label of piece {label.key}: {error}") from None

    def delete_labels(self, keys: Iterable[PieceKey]) -> None:
        for key in keys:
            with contextlib.suppress(OSError):
                (self._directory / str(key)).unlink()
