"""The inodes that the kernel knows. Each is a directory or one version of a file, so cached pages never mix."""

import errno
import itertools
import os
import stat
import threading
from dataclasses import dataclass, field

from msgspec.structs import replace

from costage.access.entries import get_modification_time, get_version
from costage.access.mount import abi
from costage.access.mount.spool import Spool
from costage.model.paths import is_output_path, is_within
from costage.model.records import Output
from costage.protocol.user_api import Entry

_ARCHIVE_CACHE_TIME = 3600
_OUTPUT_DIRECTORY_CACHE_TIME = 1
_PREFERRED_IO_SIZE = 1 << 12
"""Python's buffer size for the file. A larger one would multiply the bytes of sparse reads."""


@dataclass(eq=False, slots=True)
class Node:
    id: int
    entry: Entry
    lookup_count: int = 0
    handle_count: int = 0
    listing_id: int | None = None
    """The directory handle that last listed the node."""
    spool: Spool | None = None
    """Holds the content from the first open for writing until the last handle is released."""
    lock: threading.Lock = field(default_factory=threading.Lock)
    """Guards `handle_count` and `spool`."""

    @property
    def path(self) -> str:
        return self.entry.path

    @property
    def is_being_written(self) -> bool:
        return (spool := self.spool) is not None and spool.is_unfinished and not spool.is_discarded

    @property
    def is_discarded(self) -> bool:
        return (spool := self.spool) is not None and spool.is_discarded

    @property
    def is_complete(self) -> bool:
        return self.entry.is_complete and not self.is_being_written and not self.is_discarded

    def get_size(self) -> int:
        return spool.get_size() if (spool := self.spool) else self.entry.size

    def record_save(self, output: Output) -> None:
        fields = ("size", "checksum", "saved_at", "is_complete", "content_id")
        self.entry = replace(self.entry, **{name: getattr(output, name) for name in fields})

    def get_cache_time(self) -> int:
        if not is_output_path(self.path):
            return _ARCHIVE_CACHE_TIME
        return _OUTPUT_DIRECTORY_CACHE_TIME if self.entry.is_directory else 0

    def get_mode(self) -> int:
        mode = stat.S_IFDIR | 0o555 if self.entry.is_directory else stat.S_IFREG | 0o444
        return mode | stat.S_IWUSR * is_output_path(self.path) | stat.S_ISVTX * (not self.is_complete)

    def encode_attributes(self) -> bytes:
        size = self.get_size()
        seconds, nanoseconds = divmod(int(get_modification_time(self.entry) * 1e9), 10**9)
        times = [seconds] * 3 + [nanoseconds] * 3
        return abi.ATTRIBUTES.pack(
            self.id, size, -(-size // 512), *times, self.get_mode(), 1, os.getuid(), os.getgid(), _PREFERRED_IO_SIZE
        )

    def encode_entry(self) -> bytes:
        return abi.ENTRY_OUT.pack(self.id, self.get_cache_time(), self.get_cache_time()) + self.encode_attributes()


class NodeTable:
    """Thread-safe."""

    def __init__(self) -> None:
        root = Node(abi.ROOT_NODE_ID, Entry("/", is_directory=True), lookup_count=1)
        self._lock = threading.Lock()
        self._ids = itertools.count(root.id + 1)
        self._nodes_by_id = {root.id: root}
        self._nodes_by_path = {root.path: root}

    def get_node(self, node_id: int) -> Node:
        if node := self._nodes_by_id.get(node_id):
            return node
        raise OSError(errno.ESTALE, f"unknown node {node_id}")

    def find_node(self, path: str) -> Node | None:
        return self._nodes_by_path.get(path)

    def list_nodes(self, directory: str) -> list[Node]:
        return [node for node in list(self._nodes_by_path.values()) if is_within(node.path, directory)]

    def record_lookup(self, entry: Entry) -> Node:
        """Return the node of `entry`, for a reply that the kernel will count."""
        with self._lock:
            node = self._nodes_by_path.get(entry.path)
            if node and not node.is_discarded and get_version(node.entry) == get_version(entry):
                node.entry = entry
            elif not (node and node.is_being_written):
                node = Node(next(self._ids), entry)
                self._nodes_by_id[node.id] = self._nodes_by_path[entry.path] = node
            node.lookup_count += 1
            return node

    def forget_lookups(self, node_id: int, count: int) -> None:
        with self._lock:
            node = self._nodes_by_id[node_id]
            node.lookup_count -= count
            if node.lookup_count <= 0:
                del self._nodes_by_id[node_id]
                if self._nodes_by_path.get(node.path) is node:
                    del self._nodes_by_path[node.path]

    def remove_path(self, path: str) -> None:
        with self._lock:
            self._nodes_by_path.pop(path, None)

    def move_path(self, path: str, new_path: str) -> None:
        with self._lock:
            self._nodes_by_path.pop(new_path, None)
            if node := self._nodes_by_path.pop(path, None):
                node.entry = replace(node.entry, path=new_path)
                self._nodes_by_path[new_path] = node
