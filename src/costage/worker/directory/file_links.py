"""The links through which all tasks of a job reach the files that are too large to copy.

A task's return can move such a file and give its name to a new version. Its link then follows the original, so that no
other task starts from that version. Change the links only with the ledger locked.
"""

import contextlib
import hashlib
import os
from pathlib import Path

import msgspec

from costage.client.snapshots import DirectorySnapshot, SnapshotEntry


class FileLinks:
    def __init__(self, path: Path) -> None:
        self.path = path

    def _get_link_path(self, name: bytes) -> bytes:
        return bytes(self.path / hashlib.sha256(name).hexdigest()[:32])

    def create_links(self, snapshot: DirectorySnapshot) -> DirectorySnapshot:
        """Return `snapshot` with the new links as the targets of its linked files."""

        def create_link(entry: SnapshotEntry) -> SnapshotEntry:
            os.symlink(entry.data, link_path := self._get_link_path(entry.name))
            return msgspec.structs.replace(entry, data=link_path)

        self.path.mkdir()
        return DirectorySnapshot([each if each.linked_size is None else create_link(each) for each in snapshot.entries])

    def redirect_link(self, name: bytes, source: bytes, target: bytes) -> bool:
        """Point the link of `name` at `target` if it points at `source`, and return whether it did."""
        try:
            if Path(os.fsdecode(os.readlink(link_path := self._get_link_path(name)))) != Path(os.fsdecode(source)):
                return False
        except OSError:
            return False
        with contextlib.suppress(FileNotFoundError):
            os.unlink(link_path + b".new")
        os.symlink(target, link_path + b".new")
        os.rename(link_path + b".new", link_path)
        return True

    def resolve_target(self, target: str) -> str:
        """Return the path of the original if `target` is one of these links, and otherwise `target`."""
        return os.readlink(target) if Path(target).parent == self.path else target
