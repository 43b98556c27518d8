"""Linux's notifications of changed files."""

import ctypes
import fcntl
import os
import struct
import termios
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from costage.model.linux import call_libc

IN_MODIFY, IN_CLOSE_WRITE, IN_MOVED_TO, IN_CREATE = 0x2, 0x8, 0x80, 0x100
IN_ACCESS, IN_CLOSE_NOWRITE, IN_ONESHOT = 0x1, 0x10, 0x80000000
_IN_Q_OVERFLOW = 0x4000
_EVENT_HEADER = struct.Struct("iI4xI")


class Inotify:
    def __init__(self, mask: int) -> None:
        """Raises OSError if the user has no instance left."""
        self.descriptor = call_libc("inotify_init1", os.O_CLOEXEC | os.O_NONBLOCK)
        self.has_overflowed = False
        self._mask = ctypes.c_uint32(mask)
        self._paths: defaultdict[int, set[Path]] = defaultdict(set)
        """By watch id. Links give one directory several paths."""

    def add_watch(self, path: Path) -> int:
        """Return the watch id, which is the same for all names of an inode."""
        watch_id = call_libc("inotify_add_watch", self.descriptor, bytes(path), self._mask)
        self._paths[watch_id].add(path)
        return watch_id

    def iterate_events(self) -> Iterator[tuple[int, str, int]]:
        """Yield the watch id, the name in a watched directory, and the mask of each queued event."""
        # One read, because a busy writer would refill the queue for ever.
        (size,) = struct.unpack("i", fcntl.ioctl(self.descriptor, termios.FIONREAD, bytes(4)))
        data, offset = os.read(self.descriptor, size) if size else b"", 0
        while offset < len(data):
            watch_id, mask, length = _EVENT_HEADER.unpack_from(data, offset)
            offset += _EVENT_HEADER.size + length
            self.has_overflowed |= bool(mask & _IN_Q_OVERFLOW)
            yield watch_id, os.fsdecode(data[offset - length : offset].rstrip(b"\0")) if length else "", mask

    def read_events(self) -> list[tuple[Path, int]]:
        """Return the path and the mask of each queued event."""
        events = self.iterate_events()
        return [(path / name, mask) for watch_id, name, mask in events for path in self._paths.get(watch_id, ())]

    def close(self) -> None:
        os.close(self.descriptor)
