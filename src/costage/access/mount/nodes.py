"""The inodes that the kernel knows. Each is a directory or one version of a file, so cached pages never mix.

Each task of a job has its own inode for an output, as if it had its own mount. The broker then sees each writer.
"""

import errno
import itertools
import os
import stat
import threading
from dataclasses import dataclass, field

from msgspec.structs import replace

from costage.access.entries import get_modification_time, get_version
from costage.access.mount import abi
from costage.access.mount.spool import OutputSpool
from costage.client.worker_share import UNKNOWN_CALLER_ID, get_task_index, get_worker_id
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
    task_index: int | None = None
    """None if all tasks share the node."""
    lookup_count: int = 0
    handle_count: int = 0
    is_unlinked: bool = False
    listing_id: int | None = None
    """The directory handle that last listed the node."""
    spool: OutputSpool | None = None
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


def _get_caller_index() -> int:
    task_index = get_task_index(get_worker_id())
    return UNKNOWN_CALLER_ID if task_index is None else task_index


class NodeTable:
    """A path refers to the node of the calling task. Thread-safe."""

    def __init__(self) -> None:
        root = Node(abi.ROOT_NODE_ID, Entry("/", is_directory=True), lookup_count=1)
        self._lock = threading.Lock()
        self._ids = itertools.count(root.id + 1)
        self._nodes_by_id = {root.id: root}
        self._nodes_by_path = {(root.task_index, root.path): root}

    def get_node(self, node_id: int) -> Node:
        if node := self._nodes_by_id.get(node_id):
            return node
        raise OSError(errno.ESTALE, f"unknown node {node_id}")

    def find_node(self, path: str) -> Node | None:
        node = self._nodes_by_path.get((_get_caller_index(), path)) if is_output_path(path) else None
        return node or self._nodes_by_path.get((None, path))

    def list_nodes(self, directory: str) -> list[Node]:
        task_indexes, nodes = (None, _get_caller_index()), list(self._nodes_by_path.values())
        return [node for node in nodes if node.task_index in task_indexes and is_within(node.path, directory)]

    def record_lookup(self, entry: Entry) -> Node:
        """Return the node of `entry`, for a reply that the kernel will count."""
        with self._lock:
            node = self.find_node(entry.path)
            if node and not node.is_discarded and get_version(node.entry) == get_version(entry):
                node.entry = entry
            elif not (node and node.is_being_written):
                self._pop_node(entry.path)
                is_shared = entry.is_directory or not is_output_path(entry.path)
                node = Node(next(self._ids), entry, None if is_shared else _get_caller_index())
                self._nodes_by_id[node.id] = self._nodes_by_path[node.task_index, entry.path] = node
            node.lookup_count += 1
            return node

    def forget_lookups(self, node_id: int, count: int) -> None:
        with self._lock:
            node = self._nodes_by_id[node_id]
            node.lookup_count -= count
            if node.lookup_count <= 0:
                del self._nodes_by_id[node_id]
                if self._nodes_by_path.get((node.task_index, node.path)) is node:
                    del self._nodes_by_path[node.task_index, node.path]

    def _pop_node(self, path: str) -> Node | None:
        node = self.find_node(path)
        return node and self._nodes_by_path.pop((node.task_index, path))

    def _unlink_node(self, path: str) -> None:
        if node := self._pop_node(path):
            node.is_unlinked = True

    def remove_path(self, path: str) -> None:
        with self._lock:
            self._unlink_node(path)

    def move_path(self, path: str, new_path: str) -> None:
        with self._lock:
            self._unlink_node(new_path)
            if node := self._pop_node(path):
                node.entry = replace(node.entry, path=new_path)
                self._nodes_by_path[node.task_index, new_path] = node
