"""The handlers of requests about open files."""

import contextlib
import errno
import fcntl
import os
from typing import NamedTuple

from costage.access.mount import abi
from costage.access.mount.cache_policy import CachePolicy
from costage.access.mount.channel import FuseRequest, Reply
from costage.access.mount.locks import LockTable, decode_lock
from costage.access.mount.nodes import Node, NodeTable
from costage.access.mount.page_cache import PageCache, PageCacheSink
from costage.access.mount.spool import OutputSpool
from costage.access.mount.tree import Tree, require_output_path
from costage.client.read.file import InputFile, open_input
from costage.client.reservation_monitor import get_monitor, refuse_read
from costage.client.session import Session
from costage.client.worker_share import WorkerId, current_worker, get_task_index, get_worker_id
from costage.model.errors import CostageError, PathNotFoundError
from costage.model.paths import is_output_path
from costage.protocol.incidents import record_incident
from costage.protocol.user_api import Entry

_REQUESTER_HANDLE_ID = 0


class _Handle(NamedTuple):
    node: Node
    source: InputFile | None
    """None if the node had a spool when it was opened."""
    is_writable: bool
    is_direct: bool
    worker_id: WorkerId | int


class OpenFiles:
    """A handle's id is that of the request that opened it."""

    def __init__(
        self, session: Session, nodes: NodeTable, tree: Tree, cache_policy: CachePolicy, page_cache: PageCache
    ) -> None:
        self.cache_policy = cache_policy
        self.device_id = 0
        """The `st_dev` of the mount, which is known once it exists."""
        self._page_cache = page_cache
        self._monitor = get_monitor(session)
        self._session = session
        self._nodes = nodes
        self._tree = tree
        self._handles: dict[int, _Handle] = {}
        self._locks = LockTable()
        self._exclusive_task_indexes: dict[str, int | None] = {}
        """By an output's path, the task that last had an exclusive lock on it."""
        self._unflushed_nodes: dict[int, Node] = {}
        """By the id of a writable handle. One that ends without a FLUSH belongs to an interrupted open."""
        self._stale_paths: dict[int, str] = {}
        """By thread id, the path whose open for reading the kernel is about to repeat."""
        self._reopened_sources: dict[int, InputFile] = {}
        self._incomplete_sources: dict[int, int] = {}
        """By thread id: the handle of the file that the thread last opened for reading, if that file is incomplete."""

    def open_file(self, request: FuseRequest) -> Reply:
        if request.thread_id == self._page_cache.requester_id:
            return [abi.OPEN_OUT.pack(_REQUESTER_HANDLE_ID, abi.FOPEN_KEEP_CACHE | abi.FOPEN_NOFLUSH)]
        return self.open_node(request, self._nodes.get_node(request.node_id), *abi.OPEN_IN.unpack_from(request.body))

    def open_node(self, request: FuseRequest, node: Node, flags: int) -> Reply:
        if refusal := self._tree.aliases.resolve_path(node.path)[1]:
            refuse_read(self._session, node.path, refusal)
        is_writable = bool(flags & (os.O_ACCMODE | os.O_TRUNC | os.O_CREAT))
        worker_id = get_worker_id()
        is_direct = self.cache_policy.should_bypass_cache(request.thread_id, is_reserved=bool(self._monitor.rate))
        is_direct |= bool(flags & os.O_DIRECT) and self.cache_policy.can_map_direct_files
        with node.lock:
            node.handle_count += 1
        handle = self._handles[request.id] = _Handle(node, None, is_writable, is_direct, worker_id)
        try:
            if is_writable:
                self._prepare_spool(node, flags).writers.record_open(request.thread_id)
                self._unflushed_nodes[request.id] = node
                self._record_copy(request.thread_id, node)
            else:
                if node.spool is None:
                    self._handles[request.id] = handle._replace(
                        source=(source := self._open_for_reading(request.thread_id, node))
                    )
                    # A writer may change the pages of an output.
                    if source.content_id is not None and not is_direct and not is_output_path(node.path):
                        source.attach_sink(PageCacheSink(self._page_cache, node.path, source.content_id, source.size))
                self._incomplete_sources.pop(request.thread_id, None)
                if not node.is_complete:
                    self._incomplete_sources[request.thread_id] = request.id
        except Exception:
            self.close_handle(request.id)
            raise
        cache_flags = abi.FOPEN_DIRECT_IO * is_direct | abi.FOPEN_KEEP_CACHE * (not is_output_path(node.path))
        return [abi.OPEN_OUT.pack(request.id, cache_flags | abi.FOPEN_NOFLUSH * (not is_writable))]

    def _record_copy(self, thread_id: int, node: Node) -> None:
        """Note that a writer of `node` is reading an incomplete output. `cp` and `cat` give no other sign of a copy."""
        source = self._handles.get(self._incomplete_sources.get(thread_id, 0))
        if source and source.node is not node and node.spool:
            node.spool.incomplete_source_size = source.node.get_size()

    def _open_for_reading(self, thread_id: int, node: Node) -> InputFile:
        self._stale_paths.pop(thread_id, None)
        if (source := self._reopened_sources.pop(thread_id, None)) and source.content_id == node.entry.content_id:
            return source
        try:
            return self._open_source(node)
        except OSError as error:
            if error.errno == errno.ESTALE and is_output_path(node.path):
                self._stale_paths[thread_id] = node.path
            raise

    def reopen_stale_path(self, thread_id: int, path: str) -> Entry | None:
        """The kernel repeats a stale open only once, so that lookup also opens the version which it returns."""
        if self._stale_paths.get(thread_id) != path:
            return None
        del self._stale_paths[thread_id]
        while not (entry := self._tree.fetch_entry(path)).is_directory:
            source = open_input(self._session, path)
            if source.content_id == entry.content_id:
                # The revalidation of a cached name is followed by a second lookup.
                self._reopened_sources[thread_id], self._stale_paths[thread_id] = source, path
                break
            source.close()
        return entry

    def _open_source(self, node: Node) -> InputFile:
        try:
            source = open_input(self._session, node.path)
            if source.content_id == node.entry.content_id:
                self._tree.recall_next_files(node.path)
                return source
        except PathNotFoundError:
            pass
        # The kernel looks the path up again, and repeats the open.
        node.listing_id = None
        raise OSError(errno.ESTALE, f"{node.path} was removed or replaced after its lookup")

    def _prepare_spool(self, node: Node, flags: int) -> OutputSpool:
        require_output_path(node.path)
        with node.lock:
            if (spool := node.spool) is None:
                may_only_read = flags & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC | os.O_APPEND) == os.O_RDWR
                spool = OutputSpool(self._session, node.path, not flags & os.O_EXCL, node.record_save, may_only_read)
                is_placeholder = node.entry.checksum and not node.entry.size
                # The kernel passes O_CREAT only if its lookup found no file.
                if flags & os.O_CREAT and not node.entry.checksum:
                    spool.create_content()
                elif flags & os.O_APPEND and not flags & os.O_TRUNC:
                    spool.load_latest_content()
                elif (is_placeholder and node.is_complete) or not flags & os.O_TRUNC:
                    with self._open_source(node) as source:
                        spool.load_content(source)
                if is_placeholder:
                    spool.adopt_placeholder()
            if flags & os.O_TRUNC:
                spool.replace_content()
            node.spool = spool
        return spool

    def read_file(self, request: FuseRequest) -> Reply:
        handle_id, offset, length = abi.TRANSFER_IN.unpack_from(request.body)
        if handle_id == _REQUESTER_HANDLE_ID:
            entry = self._nodes.get_node(request.node_id).entry
            return [self._page_cache.read_pages(entry.content_id, offset, min(length, entry.size - offset))]
        node, source, _, is_direct, worker_id = self._handles[handle_id]
        if node.spool:
            return [node.spool.read_data(offset, length)]
        assert source is not None
        self.cache_policy.record_read(request.thread_id, is_direct, offset, length, node.entry.size)
        current_worker.set(worker_id)
        return source.pread_chunks(offset, length)

    def _find_spool(self, request: FuseRequest) -> OutputSpool | None:
        """Return the spool of the request's handle, if that is writable."""
        # Kernels before 5.16 ignore FOPEN_NOFLUSH, and so flush `_REQUESTER_HANDLE_ID`.
        handle = self._handles.get(abi.UINT64_IN.unpack_from(request.body)[0])
        return handle.node.spool if handle and handle.is_writable else None

    def write_file(self, request: FuseRequest) -> Reply:
        _, offset, length = abi.TRANSFER_IN.unpack_from(request.body)
        (flags,) = abi.WRITE_FILE_FLAGS_IN.unpack_from(request.body)
        spool = self._find_spool(request)
        assert spool is not None
        spool.writers.record_write(request.thread_id)
        self._record_copy(request.thread_id, self._nodes.get_node(request.node_id))
        spool.write_data(offset, request.body[abi.TRANSFER_IN.size :], flags)
        return [abi.SIZE_OUT.pack(length)]

    def truncate_node(self, request: FuseRequest, node: Node, size: int, has_handle: bool) -> None:
        with contextlib.ExitStack() as stack:
            if not has_handle:
                self.open_node(request, node, os.O_WRONLY if size else os.O_TRUNC)
                stack.callback(self.close_handle, request.id)
            assert node.spool is not None
            node.spool.writers.record_write(request.thread_id)
            node.spool.truncate_data(size)
            if not has_handle:
                node.spool.handle_close(request.thread_id, (self.device_id, request.node_id))

    def fsync_file(self, request: FuseRequest) -> Reply:
        # fsync(2) covers the writes of all descriptors, also when it is called on a read-only one.
        if spool := self._nodes.get_node(request.node_id).spool:
            spool.save_checkpoint()
        return []

    def flush_file(self, request: FuseRequest) -> Reply:
        """Save here and not in RELEASE, whose result the kernel discards."""
        handle_id, owner_id = abi.FLUSH_IN.unpack_from(request.body)
        self._unflushed_nodes.pop(handle_id, None)
        try:
            if spool := self._find_spool(request):
                spool.handle_close(request.thread_id, (self.device_id, request.node_id))
        except CostageError as error:
            # Shells ignore the result of `close`, and an exiting process cannot receive it.
            record_incident("output_failed", str(error), get_task_index(self._handles[handle_id].worker_id))
            raise
        finally:
            self._locks.release_locks(self._nodes.get_node(request.node_id), owner_id=owner_id)
        return []

    def get_lock(self, request: FuseRequest) -> Reply:
        if lock := self._locks.find_conflict(decode_lock(request, self._nodes.get_node(request.node_id))):
            return [abi.LOCK_OUT.pack(lock.first_offset, lock.last_offset, lock.lock_type, lock.process_id)]
        return [abi.LOCK_OUT.pack(0, 0, fcntl.F_UNLCK, 0)]

    def set_lock(self, request: FuseRequest) -> Reply:
        lock = decode_lock(request, node := self._nodes.get_node(request.node_id))
        self._locks.set_lock(lock, is_blocking=request.opcode == abi.Opcode.SETLKW)
        if lock.lock_type != fcntl.F_UNLCK and (spool := node.spool):
            spool.was_locked = True
            if self._exclusive_task_indexes.get(node.path, node.task_index) != node.task_index:
                spool.reload_unused_content()
        if lock.lock_type == fcntl.F_WRLCK and is_output_path(node.path):
            self._exclusive_task_indexes[node.path] = node.task_index
        return []

    def release_file(self, request: FuseRequest) -> Reply:
        self.close_handle(*abi.UINT64_IN.unpack_from(request.body))
        return []

    def close_handle(self, handle_id: int) -> None:
        if (handle := self._handles.pop(handle_id, None)) is None:
            return
        self._locks.release_locks(handle.node, handle_id=handle_id)
        if handle.source:
            handle.source.close()
        with handle.node.lock:
            handle.node.handle_count -= 1
            spool, node = handle.node.spool, self._unflushed_nodes.pop(handle_id, None)
            if spool and node and not any(each.is_writable and each.node is node for each in [*self._handles.values()]):
                spool.is_discarded |= spool.is_unfinished
            if handle.node.handle_count or spool is None:
                return
            try:
                # A shared mapping can write after its descriptor is closed. Nothing reports how that writer ended.
                if handle.node.is_being_written:
                    spool.save_checkpoint()
            finally:
                handle.node.spool = None
