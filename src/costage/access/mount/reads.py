"""The mount's read path: opens of archive files, and every READ request."""

import errno
import os
from dataclasses import dataclass

from costage.access.mount.cache_policy import CachePolicy
from costage.access.mount.channel import FuseRequest, Reply
from costage.access.mount.nodes import Node, NodeTable
from costage.access.mount.page_cache import PageCache, PageCacheSink
from costage.access.mount.spool import OutputSpool
from costage.access.mount.tree import Tree
from costage.client.read.file import InputFile, open_input
from costage.client.reservation_monitor import get_monitor, refuse_read
from costage.client.session import Session
from costage.client.worker_share import WorkerId, current_worker, get_worker_id
from costage.model.errors import PathNotFoundError
from costage.protocol.api.user_api import build_incomplete_error

REQUESTER_HANDLE_ID = 0


@dataclass(slots=True)
class Handle:
    node: Node
    is_direct: bool
    worker_id: WorkerId | int
    opener_id: int
    source: InputFile | None = None
    """None if the node had a spool when it was opened, or was empty."""
    is_writable: bool = False
    spool: OutputSpool | None = None
    """Set once the handle counts as one of its writers."""
    is_updater: bool = False
    """It was opened to read, and to write in place."""
    section_generation: int = 0
    """That of the critical sections at its latest read."""
    is_appender: bool = False
    """It was opened only to append."""
    has_read: bool = False
    has_reached_end: bool = False
    has_locked: bool = False
    is_stale: bool = False
    """It has acquired a lock, but cannot get the content that the previous holder left."""


class FileReads:
    def __init__(
        self, session: Session, nodes: NodeTable, tree: Tree, cache_policy: CachePolicy, page_cache: PageCache
    ) -> None:
        self.cache_policy = cache_policy
        self.requester_id = page_cache.requester_id
        self._page_cache = page_cache
        self._monitor = get_monitor(session)
        self._session = session
        self._nodes = nodes
        self._tree = tree

    def create_handle(self, thread_id: int, node: Node, flags: int) -> Handle:
        is_direct = self.cache_policy.should_bypass_cache(thread_id, is_reserved=bool(self._monitor.rate))
        is_direct |= bool(flags & os.O_DIRECT) and self.cache_policy.can_map_direct_files
        return Handle(node, is_direct, get_worker_id(), thread_id)

    def open_archive_file(self, handle: Handle) -> None:
        """An output gets no sink, because a writer may change its pages."""
        source = handle.source = self.open_source(node := handle.node)
        if source.content_id is not None and not handle.is_direct:
            source.attach_sink(PageCacheSink(self._page_cache, node.path, source.content_id, source.size))

    def open_source(self, node: Node) -> InputFile:
        """Open the version that `node` stands for."""
        try:
            source = open_input(self._session, node.path)
            if source.content_id == node.entry.content_id:
                return source
        except PathNotFoundError:
            pass
        # The kernel looks the path up again, and repeats the open.
        node.listing_id = None
        self._tree.resume_confirmations()
        raise OSError(errno.ESTALE, f"{node.path} was removed or replaced after its lookup")

    def read_requested_pages(self, request: FuseRequest, offset: int, length: int) -> Reply:
        """Answer a READ of `REQUESTER_HANDLE_ID`."""
        entry = self._nodes.get_node(request.node_id).entry
        return self._page_cache.read_pages(entry.content_id, offset, min(length, entry.size - offset))

    def read_handle(self, request: FuseRequest, handle: Handle, offset: int, length: int) -> Reply:
        node = handle.node
        if spool := node.spool:
            return [spool.read_data(offset, length)]
        if (source := node.locked_source or handle.source) is None:
            if (node.is_complete or self._session.allow_incomplete) and not node.entry.size:
                return []
            refuse_read(self._session, node.path, build_incomplete_error(node.path))
        self.cache_policy.record_read(request.thread_id, handle.is_direct, offset, length, node.entry.size)
        current_worker.set(handle.worker_id)
        return source.pread_chunks(offset, length)
