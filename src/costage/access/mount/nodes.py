"""The inodes that the kernel knows. Each is a directory or one version of a file, so cached pages never mix.

Each task of a job has its own inode for an output, as if it had its own mount. The broker then sees each writer.
"""

import errno
import itertools
import math
import os
import posixpath
import stat
import threading
import time
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from msgspec.structs import replace

from costage.access.entries import get_modification_time, get_version
from costage.access.mount import abi
from costage.access.mount.spool import OutputSpool
from costage.client.read.file import InputFile
from costage.client.worker_share import UNKNOWN_CALLER_ID, get_task_index, get_worker_id
from costage.model.paths import is_output_path
from costage.model.records import Output
from costage.protocol.api.tape_api import ARCHIVE_LOOKUP_LIFETIME
from costage.protocol.api.user_api import Entry

MAX_FILE_NODE_COUNT = 200_000
"""About 200 MB. The kernel answers the ESTALE for a discarded node with a new lookup, which a directory cannot have."""
_OWNER = os.getuid(), os.getgid()
_ARCHIVE_CACHE_TIME = 3600
_OUTPUT_DIRECTORY_CACHE_TIME = 1
_PREFERRED_IO_SIZE = 1 << 12
"""Python's buffer size for the file. A larger one would multiply the bytes of sparse reads."""


@dataclass(eq=False, slots=True)
class Node:
    id: int
    entry: Entry
    is_output: bool = False
    task_index: int | None = None
    """None if all tasks share the node."""
    inherited_inode_number: int = 0
    confirmed_at: float = 0.0
    """A monotonic time at which `entry` was the latest one."""
    archive_version: str = ""
    """That of the listing from which `entry` came."""
    lookup_count: int = 0
    handle_count: int = 0
    is_unlinked: bool = False
    listing_id: int | None = None
    """The directory handle that last listed the node."""
    spool: OutputSpool | None = None
    """Holds the content from the first open for writing until the last handle is released."""
    locked_source: InputFile | None = None
    """The later version that the readers have moved to by acquiring a lock."""
    lock: threading.Lock = field(default_factory=threading.Lock)
    """Guards `handle_count` and `spool`."""

    @property
    def path(self) -> str:
        return self.entry.path

    @property
    def is_being_written(self) -> bool:
        spool = self.spool
        return spool is not None and spool.is_unfinished and spool.writer_count > 0 and not spool.is_discarded

    @property
    def has_writers(self) -> bool:
        return (spool := self.spool) is not None and spool.writer_count > 0

    @property
    def is_outdated(self) -> bool:
        """Whether the spool is left over from earlier writers, and is no copy of a complete version."""
        if (spool := self.spool) is None or self.is_being_written:
            return False
        return spool.is_discarded or spool.is_unfinished or spool.has_diverged or not self.entry.is_complete

    @property
    def inode_number(self) -> int:
        return self.inherited_inode_number or self.id

    @property
    def is_discarded(self) -> bool:
        return (spool := self.spool) is not None and spool.is_discarded

    @property
    def is_complete(self) -> bool:
        return self.entry.is_complete and not self.is_being_written and not self.is_discarded

    def get_base_id(self) -> int | None:
        """Return the content id of the saved version from which the node's content derives."""
        return spool.get_base_id() if (spool := self.spool) else self.entry.content_id

    def get_size(self) -> int:
        return spool.get_size() if (spool := self.spool) else self.entry.size

    def record_save(self, output: Output) -> None:
        fields = ("size", "checksum", "saved_at", "is_complete", "content_id")
        self.entry = replace(self.entry, **{name: getattr(output, name) for name in fields})
        self.confirmed_at = time.monotonic()

    def get_cache_time(self, *, is_name_constant: bool) -> int:
        """Without cached attributes, a path walk sends GETATTR before it takes the kernel's lock on the directory."""
        if self.is_output or (self.entry.is_directory and not is_name_constant and self.id != abi.ROOT_NODE_ID):
            return 0
        return _ARCHIVE_CACHE_TIME

    def get_file_type(self) -> int:
        return (stat.S_IFDIR if self.entry.is_directory else stat.S_IFREG) >> 12

    def get_mode(self) -> int:
        mode = stat.S_IFDIR | 0o555 if self.entry.is_directory else stat.S_IFREG | 0o444
        return mode | stat.S_IWUSR * self.is_output | stat.S_ISVTX * (not self.is_complete)

    def encode_attributes(self, mode: int | None = None) -> bytes:
        size = self.get_size()
        seconds, nanoseconds = divmod(int(get_modification_time(self.entry) * 1e9), 10**9)
        times = seconds, seconds, seconds, nanoseconds, nanoseconds, nanoseconds
        return abi.ATTRIBUTES.pack(
            self.inode_number, size, -(-size // 512), *times, mode or self.get_mode(), 1, *_OWNER, _PREFERRED_IO_SIZE
        )

    def encode_entry(self, *, is_name_constant: bool = False, listed_name_time: float = 0.0) -> bytes:
        name_time: float = _ARCHIVE_CACHE_TIME
        if self.is_output:
            name_time = _OUTPUT_DIRECTORY_CACHE_TIME * (is_name_constant and self.entry.is_directory)
        elif not is_name_constant:
            name_time = max(listed_name_time, self.confirmed_at + ARCHIVE_LOOKUP_LIFETIME - time.monotonic())
        seconds, nanoseconds = divmod(int(name_time * 1e9), 10**9)
        cache_time = self.get_cache_time(is_name_constant=is_name_constant)
        return abi.ENTRY_OUT.pack(self.id, seconds, cache_time, nanoseconds) + self.encode_attributes()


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
        self._superseded_nodes: set[Node] = set()
        """Earlier versions that the kernel still knows. They follow the renames and the removal of their path."""
        self._file_nodes: OrderedDict[Node, None] = OrderedDict()
        """The least recently used first."""
        self._opened_nodes: set[Node] = set()
        """Includes every node with a writer."""
        self._has_unlocked_path = threading.Condition()
        self._locked_paths: set[str] = set()

    @contextmanager
    def lock_paths(self, *paths: str) -> Iterator[None]:
        """Serialize the name changes and the opens for writing of `paths`."""
        with self._has_unlocked_path:
            self._has_unlocked_path.wait_for(lambda: self._locked_paths.isdisjoint(paths))
            self._locked_paths.update(paths)
        try:
            yield
        finally:
            with self._has_unlocked_path:
                self._locked_paths.difference_update(paths)
                self._has_unlocked_path.notify_all()

    def get_node(self, node_id: int) -> Node:
        with self._lock:
            if node := self._nodes_by_id.get(node_id):
                self._mark_used(node)
                return node
        raise OSError(errno.ESTALE, f"unknown node {node_id}")

    def _mark_used(self, node: Node) -> None:
        if not node.entry.is_directory:
            self._file_nodes[node] = None
            self._file_nodes.move_to_end(node)

    def find_node(self, path: str) -> Node | None:
        node = self._nodes_by_path.get((_get_caller_index(), path)) if is_output_path(path) else None
        return node or self._nodes_by_path.get((None, path))

    def list_unsaved_entries(self, directory: str) -> list[Entry]:
        with self._lock:
            self._opened_nodes = {node for node in self._opened_nodes if node.spool}
            nodes = [node for node in self._opened_nodes if posixpath.dirname(node.path) == directory]
        return [node.entry for node in nodes if node.is_being_written and self.find_node(node.path) is node]

    def list_versions(self, path: str) -> list[Node]:
        """Return the calling task's nodes of `path`, the superseded ones included."""
        key = _get_caller_index(), path
        nodes = [node for node in list(self._superseded_nodes) if (node.task_index, node.path) == key]
        return [*nodes, node] if (node := self.find_node(path)) else nodes

    def is_current(self, node: Node) -> bool:
        return self._nodes_by_path.get((node.task_index, node.path)) is node and not node.is_outdated

    def record_lookup(self, entry: Entry, fetched_at: float = math.inf, archive_version: str = "") -> Node:
        """Return the node of `entry`, for a reply that the kernel will count.

        `fetched_at` is the monotonic time before `entry` was requested. A late entry never replaces a newer one.
        """
        with self._lock:
            node = self.find_node(entry.path)
            if node is None or node.is_outdated:
                node = self._add_node(entry)
            elif get_version(node.entry) == get_version(entry):
                node.entry = entry
            else:
                is_late = fetched_at < node.confirmed_at and (entry.saved_at or 0) <= (node.entry.saved_at or 0)
                node = node if is_late or node.is_being_written else self._add_node(entry)
            if node.entry is entry:
                node.archive_version = archive_version
            self._mark_used(node)
            node.confirmed_at = max(node.confirmed_at, min(fetched_at, time.monotonic()))
            node.lookup_count += 1
            return node

    def repeat_lookup(self, node: Node) -> Node:
        """Return `node`, which is open, for a reply that the kernel will count."""
        with self._lock:
            node.lookup_count += 1
            return node

    def _add_node(self, entry: Entry) -> Node:
        if len(self._file_nodes) >= MAX_FILE_NODE_COUNT:
            self._discard_unused_node()
        is_output = is_output_path(entry.path)
        node = Node(
            next(self._ids), entry, is_output, _get_caller_index() if is_output and not entry.is_directory else None
        )
        self._nodes_by_id[node.id] = node
        self._publish_node(node)
        return node

    def _discard_unused_node(self) -> None:
        for _ in range(len(self._file_nodes)):
            if not (node := next(iter(self._file_nodes))).handle_count:
                return self._discard_node(node)
            self._file_nodes.move_to_end(node)

    def _publish_node(self, node: Node) -> None:
        if previous_node := self._pop_node(node.path):
            self._superseded_nodes.add(previous_node)
        self._superseded_nodes.discard(node)
        self._nodes_by_path[node.task_index, node.path], node.is_unlinked = node, False

    def supersede_node(self, node: Node, *, keep_inode_number: bool) -> None:
        """Leave `node` and its cached pages to its readers. Later lookups get another node of the same version."""
        with self._lock:
            if self.is_current(node):
                successor = self._add_node(node.entry)
                successor.confirmed_at = node.confirmed_at
                successor.inherited_inode_number = node.inode_number * keep_inode_number

    def restore_node(self, node: Node) -> None:
        """Let lookups find a node that has got a writer, unless they find another one with writers."""
        with self._lock:
            self._opened_nodes.add(node)
            if not ((current_node := self.find_node(node.path)) and current_node.has_writers):
                self._publish_node(node)

    def forget_lookups(self, node_id: int, count: int) -> None:
        with self._lock:
            if node := self._nodes_by_id.get(node_id):
                node.lookup_count -= count
                if node.lookup_count <= 0:
                    self._discard_node(node)

    def _discard_node(self, node: Node) -> None:
        del self._nodes_by_id[node.id]
        self._file_nodes.pop(node, None)
        self._superseded_nodes.discard(node)
        self._opened_nodes.discard(node)
        if self._nodes_by_path.get((node.task_index, node.path)) is node:
            del self._nodes_by_path[node.task_index, node.path]

    def _pop_node(self, path: str) -> Node | None:
        node = self.find_node(path)
        return node and self._nodes_by_path.pop((node.task_index, path))

    def _unlink_node(self, path: str) -> None:
        for node in self.list_versions(path):
            node.is_unlinked = True
            self._superseded_nodes.discard(node)
        self._pop_node(path)

    def remove_path(self, path: str) -> None:
        with self._lock:
            self._unlink_node(path)

    def move_path(self, path: str, new_path: str) -> None:
        with self._lock:
            self._unlink_node(new_path)
            nodes = self.list_versions(path)
            if current_node := self._pop_node(path):
                self._nodes_by_path[current_node.task_index, new_path] = current_node
            for node in nodes:
                node.entry = replace(node.entry, path=new_path)
