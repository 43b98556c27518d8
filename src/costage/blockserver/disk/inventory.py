"""The in-memory list of a disk's pieces, and of the damage that the site agent has yet to hear of."""

import bisect
import secrets
import struct
import threading
import time
from collections.abc import Iterable

from costage.protocol.block.frames import PieceKey

MAX_DAMAGE_COUNT = 10_000
_KEY = struct.Struct(">QQ")
_ENTRY = struct.Struct(">QQQ")
"""Content id, generation, size. In this byte order the entries sort like their keys."""


class Inventory:
    """Thread-safe. A sorted array takes 24 bytes a piece, where a dictionary would take about 200."""

    def __init__(self, sizes: Iterable[tuple[PieceKey, int]]) -> None:
        self.inventory_id = secrets.token_hex(8)
        self._lock = threading.Lock()
        self._entries = bytearray()
        for entry in sorted(_ENTRY.pack(*key, size) for key, size in sizes):
            self._entries += entry
        self.used_bytes: int = sum(size for _, _, size in _ENTRY.iter_unpack(self._entries))
        self._damage_cursors: dict[PieceKey, int] = {}
        # Starting from the clock puts the cursors of earlier inventories outside this one's range.
        self._cursor = self._reported_cursor = time.time_ns()

    def __len__(self) -> int:
        return len(self._entries) // _ENTRY.size

    def __contains__(self, key: PieceKey) -> bool:
        with self._lock:
            return bool(self._entries[self._find_entry(key)])

    def get_size(self, key: PieceKey) -> int:
        with self._lock:
            return sum(entry[2] for entry in _ENTRY.iter_unpack(self._entries[self._find_entry(key)]))

    def set_size(self, key: PieceKey, size: int | None) -> None:
        """Add or resize a piece, or remove it if `size` is None."""
        with self._lock:
            position = self._find_entry(key)
            self.used_bytes += (size or 0) - sum(entry[2] for entry in _ENTRY.iter_unpack(self._entries[position]))
            self._entries[position] = b"" if size is None else _ENTRY.pack(*key, size)

    def list_keys(self, after_key: PieceKey | None, limit: int) -> list[PieceKey]:
        with self._lock:
            start = 0 if after_key is None else self._find_entry(after_key).stop
            entries = _ENTRY.iter_unpack(self._entries[start : start + limit * _ENTRY.size])
            return [PieceKey(content_id, generation) for content_id, generation, _ in entries]

    def report_damage(self, key: PieceKey) -> None:
        with self._lock:
            self._cursor += 1
            self._damage_cursors.pop(key, None)
            self._damage_cursors[key] = self._cursor
            if len(self._damage_cursors) > MAX_DAMAGE_COUNT:
                dropped_cursor = self._damage_cursors.pop(next(iter(self._damage_cursors)))
                if dropped_cursor > self._reported_cursor:
                    self.inventory_id = secrets.token_hex(8)

    def list_damage(self, after_cursor: int) -> tuple[list[PieceKey], int]:
        """Return the pieces reported since `after_cursor`, and the next cursor."""
        with self._lock:
            if after_cursor > self._cursor:
                after_cursor = 0
            self._reported_cursor = max(self._reported_cursor, after_cursor)
            return [key for key, cursor in self._damage_cursors.items() if cursor > after_cursor], self._cursor

    def _find_entry(self, key: PieceKey) -> slice:
        def get_key(offset: int) -> bytearray:
            return self._entries[offset : offset + _KEY.size]

        packed_key = bytearray(_KEY.pack(*key))
        offset = bisect.bisect_left(range(0, len(self._entries), _ENTRY.size), packed_key, key=get_key) * _ENTRY.size
        return slice(offset, offset + _ENTRY.size * (get_key(offset) == packed_key))
