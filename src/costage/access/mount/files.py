"""Open files: their versions, writers and locks. `reads.py` has the read path.

The handles of one node share the kernel's pages, and so their content. A writer therefore does not join the readers
of a finished version: its open fails with ESTALE, and the kernel repeats it on a new node.
"""

import contextlib
import errno
import fcntl
import logging
import os
import stat
import time
from collections.abc import Callable
from typing import TypeVar

from costage.access.mount import abi
from costage.access.mount.channel import FuseRequest, Reply
from costage.access.mount.critical_sections import CriticalSections
from costage.access.mount.directory_locks import DirectoryLocks
from costage.access.mount.locks import LockTable, decode_lock
from costage.access.mount.nodes import Node, NodeTable
from costage.access.mount.processes import get_process_id, list_ancestors, list_sticky_input_sizes
from costage.access.mount.reads import REQUESTER_HANDLE_ID, FileReads, Handle
from costage.access.mount.refused_updates import report_refused_update
from costage.access.mount.spool import OutputSpool
from costage.access.mount.tree import Tree, require_output_path
from costage.client.read.context import expects_completion
from costage.client.read.file import InputFile, open_input
from costage.client.reservation_monitor import refuse_read
from costage.client.session import REFUSAL_ERRORS, Session, current_caller_check
from costage.client.worker_share import get_task_index
from costage.model.errors import ConflictError, CostageError, PathNotFoundError, VersionConflictError
from costage.model.paths import is_output_path
from costage.model.records import Output
from costage.protocol.api.user_api import ABSENT_CONTENT_ID, Entry, build_incomplete_error
from costage.protocol.incidents import record_incident
from costage.protocol.unfinished_outputs import mark_output, remove_own_flag

_ResultT = TypeVar("_ResultT")
_COMPLETION_TIMEOUT = 30.0
_COMPLETION_POLL_INTERVAL = 0.1

_logger = logging.getLogger(__name__)


def _may_only_read(flags: int) -> bool:
    """The refusal of such an open fails the task, unless its thread then opens the file to read, as Fortran does."""
    return flags & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC | os.O_APPEND) == os.O_RDWR


class OpenFiles:
    """A handle's id is that of the request that opened it."""

    def __init__(self, session: Session, nodes: NodeTable, tree: Tree, reads: FileReads) -> None:
        self.reads = reads
        self.device_id = self.device_descriptor = 0
        """The `st_dev` of the mount and its /dev/fuse descriptor, which are known once it exists."""
        self._session = session
        self._nodes = nodes
        self._tree = tree
        self._handles: dict[int, Handle] = {}
        self._locks = LockTable(session, tree.is_job_input, self._save_unlocked_update)
        self.sections = CriticalSections(self._locks)
        self.directory_locks = DirectoryLocks(self._locks, self.sections)
        self._exclusive_task_indexes: dict[str, int | None] = {}
        """By an output's path, the task that last had an exclusive lock on it."""
        self._unflushed_handle_ids: set[int] = set()
        """Writable handles before their first FLUSH, or during one. One that ends so had an interrupted caller."""
        self._stale_paths: dict[int, str] = {}
        """By thread id, the path whose open for reading the kernel is about to repeat."""
        self._repeating_writer_ids: set[int] = set()
        """The threads whose open for writing the kernel is about to repeat."""
        self._reopened_sources: dict[int, InputFile] = {}
        self._incomplete_sources: dict[int, int] = {}
        """By thread id: the handle of the file that the thread last opened for reading, if that file is incomplete."""

    def open_file(self, request: FuseRequest) -> Reply:
        if request.thread_id == self.reads.requester_id:
            return [abi.OPEN_OUT.pack(REQUESTER_HANDLE_ID, abi.FOPEN_KEEP_CACHE | abi.FOPEN_NOFLUSH)]
        return self.open_node(request, self._nodes.get_node(request.node_id), *abi.OPEN_IN.unpack_from(request.body))

    def open_node(self, request: FuseRequest, node: Node, flags: int) -> Reply:
        is_writable = bool(flags & (os.O_ACCMODE | os.O_TRUNC | os.O_CREAT))
        if flags & os.O_ACCMODE != os.O_WRONLY and not flags & os.O_TRUNC:
            self._tree.refuse_partial_result(node)
        handle = self._handles[request.id] = self.reads.create_handle(request.thread_id, node, flags)
        worker_id, is_direct, handle.is_writable = handle.worker_id, handle.is_direct, is_writable
        handle.is_updater = flags & (os.O_ACCMODE | os.O_APPEND) == os.O_RDWR
        handle.is_appender = flags & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY | os.O_APPEND
        with node.lock:
            node.handle_count += 1
        try:
            if is_writable:
                self._open_for_writing(request, handle, flags)
                self._unflushed_handle_ids.add(request.id)
                self._record_copy(request.thread_id, node)
            elif not is_output_path(node.path):
                self.reads.open_archive_file(handle)
            else:
                if node.spool:
                    self._check_spool(request.thread_id, node, node.spool)
                elif node.entry.size:
                    handle.source = self._open_for_reading(request.thread_id, node)
                else:
                    # A lock file is empty, and incomplete while another process has it open, so only a read is refused.
                    is_direct = True  # The kernel would answer a read of an empty file itself.
                    self._stale_paths.pop(request.thread_id, None)
                self.sections.record_version(request.thread_id, node.path, node.get_base_id(), was_read=True)
                if is_output_path(node.path):
                    remove_own_flag(node.path, get_task_index(worker_id), str(request.thread_id))
                self._incomplete_sources.pop(request.thread_id, None)
                if not node.is_complete:
                    self._incomplete_sources[request.thread_id] = request.id
        except Exception as error:
            if is_writable and isinstance(error, OSError) and error.errno == errno.ESTALE:
                self._repeating_writer_ids.add(request.thread_id)
            if _may_only_read(flags) and isinstance(error, REFUSAL_ERRORS) and is_output_path(node.path):
                mark_output(node.path, get_task_index(worker_id), str(request.thread_id))
            self.close_handle(request.id)
            raise
        cache_flags = abi.FOPEN_DIRECT_IO * is_direct | abi.FOPEN_KEEP_CACHE * (not is_output_path(node.path))
        return [abi.OPEN_OUT.pack(request.id, cache_flags | abi.FOPEN_NOFLUSH * (not is_writable))]

    def _open_when_complete(self, path: str, open_version: Callable[[], _ResultT]) -> _ResultT:
        """Programs open a file before they lock it, and so find it between another holder's `fsync` and `close`."""
        deadline = time.monotonic() + _COMPLETION_TIMEOUT
        while True:
            token = expects_completion.set(True)
            try:
                return open_version()
            except ConflictError as error:
                if error.args != build_incomplete_error(path).args:
                    raise
                if not self._wait_for_completion(path, deadline):
                    refuse_read(self._session, path, error)
            finally:
                expects_completion.reset(token)

    def _wait_for_completion(self, path: str, deadline: float) -> bool:
        previous_id = None
        while time.monotonic() < deadline:
            is_being_updated = self._locks.is_being_updated(path)
            try:
                if (entry := self._tree.fetch_entry(path)).is_complete:
                    return True
            except PathNotFoundError:
                return True  # The repeated open reports it.
            if not is_being_updated and entry.content_id == previous_id:
                break
            previous_id = entry.content_id
            current_caller_check.get()(False)
            time.sleep(_COMPLETION_POLL_INTERVAL * is_being_updated)
        return False

    def _open_input(self, path: str) -> InputFile:
        return self._open_when_complete(path, lambda: open_input(self._session, path))

    def find_seen_version(self, thread_id: int, path: str, *, requires_read: bool = False) -> int | None:
        """Return the content id on which the thread's change of `path` is conditional, because it holds a lock."""
        try:
            self.sections.validate_reads(thread_id, self._tree.fetch_content_id)
        except VersionConflictError as error:
            self._session.fail_task(f"cannot change {path}: {error}")
            raise
        return self.sections.find_version(thread_id, path, requires_read=requires_read)

    def find_locked_node(self, thread_id: int, entry: Entry) -> Node | None:
        """Return the node that the thread's lock has moved to `entry`. SQLite takes another inode for a moved file."""
        for lock in self._locks.list_record_locks(entry.path):
            node = lock.node
            is_usable = node.has_writers and not (node.is_unlinked or node.is_discarded)
            if is_usable and lock.process_id == get_process_id(thread_id):
                if node.is_being_written:
                    return node
                if node.get_base_id() == entry.content_id:
                    node.entry = entry
                    self._nodes.restore_node(node)
                    return node
        return None

    def _record_copy(self, thread_id: int, node: Node) -> None:
        """Note that a writer of `node` is reading an incomplete output. `cp` and `cat` give no other sign of a copy."""
        source = self._handles.get(self._incomplete_sources.get(thread_id, 0))
        if source and source.node is not node and node.spool:
            node.spool.incomplete_source_sizes.add(source.node.get_size())

    def refresh_appended_node(self, path: str) -> None:
        """Call this before a lookup, so that an unsaved append hides nothing that another writer has saved since."""
        node = self._nodes.find_node(path)
        if not (node and node.is_being_written and (spool := node.spool) and spool.get_append_base() is not None):
            return
        handles = self._list_handles(node)
        only_appends = all(handle.is_appender for handle in handles if handle.is_writable)
        # The contenders for a lock each create its file, and get the latest content with the lock.
        if not (only_appends or spool.was_written) or not spool.is_append_outdated(self._tree.fetch_content_id(path)):
            return
        if all(handle.is_writable for handle in handles) and spool.rebase_appends(only_appends=only_appends):
            self._invalidate_pages(node)
        else:
            self._nodes.supersede_node(node, keep_inode_number=False)

    def _check_spool(self, thread_id: int, node: Node, spool: OutputSpool) -> None:
        """Send a reader to the saved version if `spool` lacks an acknowledged change."""
        if self._stale_paths.pop(thread_id, None) == node.path:
            self._reopened_sources.pop(thread_id, None)
            return
        is_stale = node.is_outdated or spool.has_diverged
        if not is_stale and node.is_being_written and (base_id := spool.get_append_base()) is not None:
            content_id = self._tree.fetch_content_id(node.path)
            is_stale = content_id != base_id and not spool.has_saved_version(content_id)
        if is_stale and not node.is_unlinked:
            self._nodes.supersede_node(node, keep_inode_number=False)
            self._stale_paths[thread_id] = node.path
            raise OSError(errno.ESTALE, f"another writer has saved {node.path}")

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
        while (entry := self._tree.fetch_entry(path)).size:
            source = self._open_input(path)
            if source.content_id == entry.content_id:
                # The revalidation of a cached name is followed by a second lookup.
                self._reopened_sources[thread_id], self._stale_paths[thread_id] = source, path
                break
            source.close()
        return entry

    def _open_source(self, node: Node) -> InputFile:
        return self._open_when_complete(node.path, lambda: self.reads.open_source(node))

    def _open_for_writing(self, request: FuseRequest, handle: Handle, flags: int) -> None:
        node = handle.node
        require_output_path(node.path)
        is_final = request.thread_id in self._repeating_writer_ids or request.opcode == abi.Opcode.CREATE
        self._repeating_writer_ids.discard(request.thread_id)
        while handle.spool is None:
            with self._nodes.lock_paths(path := node.path), node.lock:
                if node.path != path:
                    continue
                if not is_final and (self._disturbs_readers(node, flags) or not self._nodes.is_current(node)):
                    # Editors and SQLite check that the file which they update in place is the one that they examined.
                    self._nodes.supersede_node(node, keep_inode_number=not flags & (os.O_TRUNC | os.O_APPEND))
                    raise OSError(errno.ESTALE, f"the inode of {path} belongs to its readers")
                seen_id = self.find_seen_version(request.thread_id, path, requires_read=bool(flags & os.O_APPEND))
                spool = node.spool or self._create_spool(node, flags, is_final=is_final)
                if seen_id is not None:
                    spool.require_base(seen_id, node.entry.content_id or ABSENT_CONTENT_ID)
                if flags & os.O_TRUNC:
                    spool.replace_content()
                spool.writers.record_open(request.thread_id, flags)
                spool.writer_count += 1
                node.spool = handle.spool = spool
                if not spool.is_unlinked:
                    self._nodes.restore_node(node)

    def _disturbs_readers(self, node: Node, flags: int) -> bool:
        """Return whether an open for writing with `flags` must leave `node` to its readers."""
        handles = self._handles.copy()
        reader_ids = [key for key, each in handles.items() if each.node is node and not each.is_writable]
        if flags & os.O_TRUNC:
            # With a second spool for the path, the unfinished one would later replace this writer's content.
            return bool(reader_ids) and not node.is_being_written
        if flags & os.O_APPEND:
            # A reader that has got all of its version sees the appends, as `tail -f` expects.
            reader_ids = [key for key in reader_ids if not handles[key].has_reached_end]
        else:
            # A database's reader keeps its lock, and agrees with its writers through other files, as SQLite's WAL does.
            reader_ids = [key for key in reader_ids if not self._locks.has_lock(key)]
        return bool(reader_ids) and not node.has_writers

    def _list_handles(self, node: Node) -> list[Handle]:
        return [handle for handle in list(self._handles.values()) if handle.node is node]

    def _create_spool(self, node: Node, flags: int, *, is_final: bool) -> OutputSpool:
        """With `is_final` the kernel would not repeat a stale open."""

        def record_save(output: Output) -> None:
            node.record_save(output)
            self.sections.record_change(node.path, output.content_id)

        spool = OutputSpool(self._session, node.path, not flags & os.O_EXCL, record_save, _may_only_read(flags))
        is_placeholder = node.entry.checksum and not node.entry.size
        # The kernel passes O_CREAT only if its lookup found no file.
        if flags & os.O_CREAT and not node.entry.checksum:
            spool.create_content()
        elif not flags & os.O_TRUNC and (flags & os.O_APPEND or is_final):
            self._open_when_complete(node.path, lambda: spool.load_latest_content(is_append=bool(flags & os.O_APPEND)))
        elif (is_placeholder and node.is_complete) or not flags & os.O_TRUNC:
            try:
                with self._open_source(node) as source:
                    spool.load_content(source)
            except OSError as error:
                if error.errno != errno.ESTALE or not flags & os.O_TRUNC:
                    raise
                return spool
        if is_placeholder and not spool.get_size():
            spool.adopt_placeholder()
        return spool

    def read_file(self, request: FuseRequest) -> Reply:
        handle_id, offset, length = abi.TRANSFER_IN.unpack_from(request.body)
        if handle_id == REQUESTER_HANDLE_ID:
            return self.reads.read_requested_pages(request, offset, length)
        handle = self._handles[handle_id]
        node, handle.has_read = handle.node, True
        handle.has_reached_end |= offset + length >= node.get_size()
        if handle.is_stale:
            raise OSError(errno.ESTALE, f"{node.path} changed between its open and its lock")
        if handle.section_generation != self.sections.generation and is_output_path(node.path):
            handle.section_generation = self.sections.generation
            # The open may have preceded the lock.
            self.sections.record_version(request.thread_id, node.path, node.get_base_id(), was_read=False)
        return self.reads.read_handle(request, handle, offset, length)

    def _find_spool(self, request: FuseRequest) -> OutputSpool | None:
        """Return the spool of the request's handle, if that is writable."""
        # Kernels before 5.16 ignore FOPEN_NOFLUSH, and so flush `REQUESTER_HANDLE_ID`.
        handle = self._handles.get(abi.UINT64_IN.unpack_from(request.body)[0])
        return handle.spool if handle else None

    def write_file(self, request: FuseRequest) -> Reply:
        _, offset, length = abi.TRANSFER_IN.unpack_from(request.body)
        (flags,) = abi.WRITE_FILE_FLAGS_IN.unpack_from(request.body)
        spool = self._find_spool(request)
        assert spool is not None
        if not spool.writers.has_written(request.thread_id):
            # `_record_copy` covers this mount, whose files also have the sticky bit while they are written.
            spool.incomplete_source_sizes |= list_sticky_input_sizes(request.thread_id, self.device_id)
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
                node.spool.handle_close(request.thread_id, (self.device_id, node.inode_number))

    def get_visible_mode(self, thread_id: int, node: Node) -> int:
        """Hide the sticky bit of unsaved content from its author, whose `chmod` would otherwise repeat and store it."""
        if (spool := node.spool) and node.is_being_written and spool.writers.is_author(thread_id):
            if not spool.has_checkpoint:
                return node.get_mode() & ~stat.S_ISVTX
            spool.has_author_seen_sticky_bit = True
        return node.get_mode()

    def mark_incomplete(self, request: FuseRequest, node: Node) -> None:
        """Store the sticky bit that `cp -a`, `tar` or `rsync` has copied from an incomplete file."""
        if node.spool and node.is_being_written:
            # A process to which `stat` has shown the bit, such as `chmod g+w`, only repeats it.
            if node.spool.writers.is_author(request.thread_id) and not node.spool.has_author_seen_sticky_bit:
                node.spool.mark_incomplete()
        elif node.is_complete and not node.entry.is_directory:
            self.open_node(request, node, os.O_WRONLY)
            try:
                assert node.spool is not None
                node.spool.mark_incomplete()
                node.spool.handle_close(request.thread_id, (self.device_id, node.inode_number))
            finally:
                self.close_handle(request.id)

    def fsync_file(self, request: FuseRequest) -> Reply:
        # fsync(2) covers the writes of all descriptors, also when it is called on a read-only one.
        if spool := (node := self._nodes.get_node(request.node_id)).spool:
            try:
                spool.save_checkpoint()
            except VersionConflictError:
                report_refused_update(self._session, self._locks.lease, node.path, spool)
                raise
        return []

    def flush_file(self, request: FuseRequest) -> Reply:
        """Save here and not in RELEASE, whose result the kernel discards."""
        handle_id, owner_id = abi.FLUSH_IN.unpack_from(request.body)
        self._unflushed_handle_ids.add(handle_id)
        try:
            if spool := self._find_spool(request):
                spool.handle_close(request.thread_id, (self.device_id, self._handles[handle_id].node.inode_number))
        except CostageError as error:
            # Shells ignore the result of `close`, and an exiting process cannot receive it.
            record_incident("output_failed", str(error), get_task_index(self._handles[handle_id].worker_id))
            if spool and isinstance(error, VersionConflictError):
                report_refused_update(self._session, self._locks.lease, self._handles[handle_id].node.path, spool)
            raise
        finally:
            self._unflushed_handle_ids.discard(handle_id)
            self._locks.release_locks(self._nodes.get_node(request.node_id), owner_id=owner_id)
        return []

    def _save_unlocked_update(self, node: Node) -> bool:
        if spool := node.spool:
            try:
                spool.save_checkpoint()
            except (CostageError, OSError) as error:  # The `close` repeats the save.
                _logger.error("costage: %s", error)
                if not isinstance(error, VersionConflictError):
                    return False
                report_refused_update(self._session, self._locks.lease, node.path, spool)
        return True

    def get_lock(self, request: FuseRequest) -> Reply:
        if lock := self._locks.find_conflict(decode_lock(request, self._nodes.get_node(request.node_id))):
            return [abi.LOCK_OUT.pack(lock.first_offset, lock.last_offset, lock.lock_type, lock.process_id)]
        return [abi.LOCK_OUT.pack(0, 0, fcntl.F_UNLCK, 0)]

    def set_lock(self, request: FuseRequest) -> Reply:
        lock = decode_lock(request, node := self._nodes.get_node(request.node_id))
        if node.spool:
            node.spool.was_locked = True
        was_exclusive = self._locks.has_exclusive_lock(lock.handle_id)
        latest_id = self._locks.set_lock(lock, is_blocking=request.opcode == abi.Opcode.SETLKW)
        if lock.lock_type == fcntl.F_UNLCK:
            return []
        handle = self._handles[lock.handle_id]
        handle.has_locked = True
        follows_other_task = self._exclusive_task_indexes.get(node.path, node.task_index) != node.task_index
        is_replaced = latest_id not in (None, node.get_base_id())
        may_be_stale = is_replaced or follows_other_task or not self._nodes.is_current(node)
        if may_be_stale and is_output_path(node.path) and not node.is_unlinked:
            try:
                self._refresh_content(handle, is_replaced=is_replaced, may_retry=request.opcode == abi.Opcode.SETLK)
            except Exception:
                self._locks.set_lock(lock._replace(lock_type=fcntl.F_UNLCK), is_blocking=False)
                raise
        if lock.lock_type == fcntl.F_WRLCK:
            self._exclusive_task_indexes[node.path] = node.task_index
            if not was_exclusive:
                self.sections.begin_section(lock.handle_id, request.thread_id, handle.opener_id)
                self.sections.record_version(request.thread_id, node.path, node.get_base_id(), was_read=False)
                self._invalidate_open_outputs(request.thread_id, node)
        return []

    def _invalidate_open_outputs(self, thread_id: int, locked_node: Node) -> None:
        """Make the reads of a lock's new holder reach the mount, which records their versions."""
        process_ids = {get_process_id(thread_id), *list_ancestors(thread_id)}
        for handle in list(self._handles.values()):
            node = handle.node
            is_mutable = is_output_path(node.path) and not self._tree.is_job_input(node.path)
            if handle.opener_id in process_ids and is_mutable and node is not locked_node and not node.spool:
                self._invalidate_pages(node)

    def _refresh_content(self, handle: Handle, *, is_replaced: bool, may_retry: bool) -> None:
        """Move the handle's node to the latest content, unless that changes it under a reader that uses no lock."""
        handles = self._list_handles(node := handle.node)
        is_pinned = any(each.has_read and not each.has_locked for each in handles)
        if spools := [each.spool for each in handles if each.spool]:
            if not spools[0].reload_unchanged_content(is_pinned=is_pinned):
                if is_replaced and handle.is_updater and spools[0].is_base_replaced(self._tree.fetch_content_id):
                    # Another SQLite connection pins the content between its read of the header and its first lock.
                    error_number = errno.EAGAIN if is_pinned and may_retry else errno.ESTALE
                    raise OSError(error_number, f"{node.path} changed between its open and its lock")
                return
        else:
            handle.is_stale = not self._refresh_readers(node, is_pinned=is_pinned)
        self._invalidate_pages(node)

    def _invalidate_pages(self, node: Node) -> None:
        body = abi.INVAL_INODE_OUT.pack(node.id)
        header = abi.OUT_HEADER.pack(abi.OUT_HEADER.size + len(body), abi.NOTIFY_INVAL_INODE, 0)
        with contextlib.suppress(FileNotFoundError):  # The kernel has forgotten the node.
            os.write(self.device_descriptor, header + body)

    def _refresh_readers(self, node: Node, *, is_pinned: bool) -> bool:
        if (current_node := self._nodes.find_node(node.path)) and current_node.is_being_written:
            node.spool = node.spool if is_pinned else current_node.spool
            return not is_pinned
        with contextlib.suppress(PathNotFoundError):
            while (entry := self._tree.fetch_entry(node.path)).content_id != node.entry.content_id or node.spool:
                if is_pinned or not (entry.is_complete or self._session.allow_incomplete):
                    return False
                if (source := open_input(self._session, node.path)).content_id == entry.content_id:
                    node.entry, node.locked_source, node.spool = entry, source, None
                    break
            return True
        return False

    def release_file(self, request: FuseRequest) -> Reply:
        self.close_handle(*abi.UINT64_IN.unpack_from(request.body))
        return []

    def close_handle(self, handle_id: int) -> None:
        if (handle := self._handles.pop(handle_id, None)) is None:
            return
        self._locks.release_locks(handle.node, handle_id=handle_id)
        self.sections.end_section(handle_id)
        if handle.source:
            handle.source.close()
        with (node := handle.node).lock:
            spool, was_flushed = handle.spool, handle_id not in self._unflushed_handle_ids
            self._unflushed_handle_ids.discard(handle_id)
            try:
                if spool and spool.writer_count == 1:
                    spool.is_discarded |= spool.is_unfinished and not was_flushed
                    # A shared mapping can write after its descriptor is closed. Nothing reports how that writer ended.
                    if node.is_being_written:
                        spool.save_checkpoint()
            finally:
                if spool:
                    spool.writer_count -= 1
                node.handle_count -= 1
                if not node.handle_count:
                    node.spool = node.locked_source = None
