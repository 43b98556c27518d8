"""Links that let `../NAME` in a task's copy of the submit directory reach the original's neighbors."""

import contextlib
import os
import re
import stat
from collections.abc import Sequence
from pathlib import Path

from costage.client.snapshots import MAX_ENTRY_COUNT, DirectorySnapshot, SnapshotEntry

MAX_DEPTH = 3
_PARENT_PATH = re.compile(rb"\.\./([\w.+@-]+)")


def list_neighbor_links(original: Path, snapshot: DirectorySnapshot, command: Sequence[str]) -> list[SnapshotEntry]:
    """Return entries with names such as `../../calib`. `original` is the real path of the submit directory."""
    entries = []
    for depth, ancestor in enumerate(original.parents[:MAX_DEPTH], 1):
        with contextlib.suppress(OSError):
            names = set(os.listdir(bytes(ancestor))) - {os.fsencode(original.parts[-depth])}
            if len(names) > MAX_ENTRY_COUNT:
                texts = [*map(os.fsencode, command), *(entry.data for entry in snapshot.entries)]
                names &= {name for text in texts for name in _PARENT_PATH.findall(text)}
            entries += [
                SnapshotEntry(b"../" * depth + name, stat.S_IFLNK, data=os.path.join(bytes(ancestor), name))
                for name in names
            ]
    return entries
