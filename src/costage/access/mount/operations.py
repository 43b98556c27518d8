"""The mount's entry point, and the handlers of requests about names and attributes."""

import errno
import functools
import mmap
import os
import stat
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from costage.access.mount import abi
from costage.access.mount.abi import Feature, Opcode
from costage.access.mount.cache_policy import CachePolicy
from costage.access.mount.callers import Callers
from costage.access.mount.channel import FuseChannel, FuseRequest, Handler, Reply, open_device
from costage.access.mount.files import OpenFiles
from costage.access.mount.listings import OpenListings
from costage.access.mount.nodes import Node, NodeTable
from costage.access.mount.page_cache import PageCache
from costage.access.mount.reads import FileReads
from costage.access.mount.tasks import follow_task_starts
from costage.access.mount.tree import Tree
from costage.client.client import Client
from costage.client.queries import run_query
from costage.client.read.budget import MOUNT_BUDGET, set_min_default_budget
from costage.client.read.file import announce_files
from costage.client.reservation_monitor import get_monitor
from costage.model.errors import PathNotFoundError
from costage.model.linux import get_cached_file_identity
from costage.model.paths import OUTPUT_ROOT, normalize_path
from costage.protocol.api.user_api import ABSENT_CONTENT_ID, Entry
from costage.protocol.rpc.base import GetIdentity

_MAX_BACKGROUND_REQUEST_COUNT = 1024
"""Page faults are background requests. At the default of 12, a few cold files would block those of all others."""
_MAX_NAME_LENGTH = 255


def serve_mount(
    client: Client,
    directory: str,
    *,
    direct_io: bool = False,
    shares: Sequence[tuple[int, int, int]] = (),
    has_tasks: bool = False,
) -> None:
    """Mount the cluster's namespace on `directory`, and return when it is unmounted."""
    monitor = get_monitor(client.session)
    monitor.start_mount_heartbeat()
    set_min_default_budget(MOUNT_BUDGET)
    page_cache = PageCache(directory)
    nodes, identity = NodeTable(), run_query(client.session, GetIdentity(), "/")
    tree = Tree(client, nodes)
    tree.keep_directory(f"{OUTPUT_ROOT}/{identity.user}", is_permanent=True)
    if identity.job_id and (list_path := os.environ.get("COSTAGE_FILE_LIST")):
        paths = Path(list_path).read_text(encoding="utf-8").split("\n")[:-1]
        announce_files(client.session, paths, [], page_cache.create_sink)
        tree.load_inputs(paths)
    if has_tasks:
        follow_task_starts(client.session, tree, page_cache)
    reads = FileReads(client.session, nodes, tree, CachePolicy(direct_io), page_cache)
    files = OpenFiles(client.session, nodes, tree, reads)
    operations = _Operations(nodes, tree, files, page_cache)
    with open_device(directory) as descriptor:
        page_cache.start()
        files.device_id, files.device_descriptor = get_cached_file_identity(directory)[0], descriptor
        files.directory_locks.device_id = files.device_id
        handlers = Callers(shares, monitor, page_cache.requester_id).wrap_handlers(operations.handlers)
        for opcode in (Opcode.GETATTR, Opcode.LOOKUP, Opcode.READDIRPLUS):
            handlers[opcode] = functools.partial(operations.run_with_directory_leases, handlers[opcode])
        channel = FuseChannel(descriptor, handlers, operations.undo_open, page_cache.requester_id, monitor.is_revoked)
        channel.serve_requests()


def _decode_names(data: memoryview) -> list[str]:
    return bytes(data).decode(errors="surrogateescape").split("\0")[:-1]


class _Operations:
    def __init__(self, nodes: NodeTable, tree: Tree, files: OpenFiles, page_cache: PageCache) -> None:
        self._page_cache = page_cache
        self._nodes = nodes
        self._tree = tree
        self._files = files
        self._listings = OpenListings(nodes, tree)
        self.handlers: dict[int, Handler] = {
            Opcode.INIT: self._negotiate_features,
            Opcode.STATFS: self._describe_space,
            Opcode.LOOKUP: self._look_up_name,
            Opcode.FORGET: self._forget_node,
            Opcode.BATCH_FORGET: self._forget_nodes,
            Opcode.GETATTR: self._get_attributes,
            Opcode.SETATTR: self._set_attributes,
            Opcode.GETXATTR: self._get_extended_attribute,
            Opcode.OPENDIR: self._open_directory,
            Opcode.READDIRPLUS: self._listings.read_directory,
            Opcode.RELEASEDIR: self._release_directory,
            Opcode.MKDIR: self._make_directory,
            Opcode.RMDIR: self._remove_directory,
            Opcode.UNLINK: self._remove_file,
            Opcode.RENAME: self._rename_path,
            Opcode.RENAME2: self._rename_path,
            Opcode.CREATE: self._create_file,
            Opcode.OPEN: self._files.open_file,
            Opcode.READ: self._files.read_file,
            Opcode.WRITE: self._files.write_file,
            Opcode.FSYNC: self._files.fsync_file,
            Opcode.FLUSH: self._files.flush_file,
            Opcode.GETLK: self._files.get_lock,
            Opcode.SETLK: self._files.set_lock,
            Opcode.SETLKW: self._files.set_lock,
            Opcode.RELEASE: self._files.release_file,
        }

    def undo_open(self, request: FuseRequest) -> None:
        self._files.close_handle(request.id)
        self._files.directory_locks.record_release(request.id)

    def run_with_directory_leases(self, handler: Handler, request: FuseRequest) -> Reply | None:
        """Wait outside `handler`, whose time counts as the job's wait for data."""
        node = self._nodes.get_node(request.node_id)
        if node.entry.is_directory and node.is_output:
            self._files.directory_locks.acquire_leases(request.thread_id)
        return handler(request)

    def _negotiate_features(self, request: FuseRequest) -> Reply:
        max_readahead, features = abi.INIT_IN.unpack_from(bytes(request.body).ljust(abi.INIT_IN.size, b"\0"))
        features &= sum(Feature)
        self._files.reads.cache_policy.can_map_direct_files = bool(features & Feature.DIRECT_IO_ALLOW_MMAP)
        high_flags, low_flags = divmod(features, 2**32)
        queue_limits = [_MAX_BACKGROUND_REQUEST_COUNT] * 2
        size_limits = abi.MAX_TRANSFER_SIZE, 1, abi.MAX_TRANSFER_SIZE // mmap.PAGESIZE
        return [abi.INIT_OUT.pack(*abi.VERSION, max_readahead, low_flags, *queue_limits, *size_limits, high_flags)]

    def _describe_space(self, request: FuseRequest) -> Reply:
        """Report the scratch space, which limits the size of an output."""
        space = os.statvfs(tempfile.gettempdir())
        counts = space.f_blocks, space.f_bfree, space.f_bavail, space.f_files, space.f_ffree
        return [abi.STATFS_OUT.pack(*counts, space.f_bsize, _MAX_NAME_LENGTH, space.f_frsize)]

    def _join_path(self, node_id: int, name: str) -> str:
        return normalize_path(f"{self._nodes.get_node(node_id).path}/{name}")

    def _get_child_path(self, request: FuseRequest, name_offset: int = 0) -> str:
        return self._join_path(request.node_id, _decode_names(request.body[name_offset:])[0])

    def _look_up_name(self, request: FuseRequest) -> Reply:
        path, fetched_at = self._get_child_path(request), time.monotonic()
        if request.thread_id == self._page_cache.requester_id and (node := self._nodes.find_node(path)):
            return [self._encode_entry(self._nodes.record_lookup(node.entry, node.confirmed_at))]
        if node := self._tree.confirm_listed_file(path):
            return [self._encode_entry(self._nodes.record_lookup(node.entry, node.confirmed_at, node.archive_version))]
        self._files.refresh_appended_node(path)
        try:
            if not (entry := self._files.reopen_stale_path(request.thread_id, path)):
                entry = self._listings.find_listed_entry(request.thread_id, path) or self._tree.stat_path(path)
                if node := self._files.find_locked_node(request.thread_id, entry):
                    return [self._encode_entry(self._nodes.repeat_lookup(node))]
        except PathNotFoundError:
            self._files.sections.record_version(request.thread_id, path, ABSENT_CONTENT_ID, was_read=False)
            raise
        return [self._encode_entry(self._nodes.record_lookup(entry, fetched_at))]

    def _encode_entry(self, node: Node) -> bytes:
        return node.encode_entry(is_name_constant=self._tree.is_name_constant(node.path))

    def _forget_node(self, request: FuseRequest) -> None:
        self._nodes.forget_lookups(request.node_id, *abi.UINT64_IN.unpack_from(request.body))

    def _forget_nodes(self, request: FuseRequest) -> None:
        for node_id, count in abi.FORGET_ONE.iter_unpack(request.body[abi.BATCH_FORGET_IN.size :]):
            self._nodes.forget_lookups(node_id, count)

    def _get_attributes(self, request: FuseRequest) -> Reply:
        node = self._nodes.get_node(request.node_id)
        mode = self._files.get_visible_mode(request.thread_id, node)
        cache_time: float = node.get_cache_time(is_name_constant=self._tree.is_name_constant(node.path))
        if not (cache_time or node.is_output):
            cache_time = self._tree.archive_names.wait_for_valid_names(node.id)
        return [abi.ATTR_OUT.pack(*divmod(int(cache_time * 1e9), 10**9)), node.encode_attributes(mode)]

    def _set_attributes(self, request: FuseRequest) -> Reply:
        """Only the size and the sticky bit are stored. The rest is accepted, so that `cp -p` and `tar` succeed."""
        fields, size, mode = abi.SETATTR_IN.unpack_from(request.body)
        # No copy of an output is executable, but `chmod +x` repeats the sticky bit of a file that is being written.
        if fields & abi.FATTR_MODE and mode & stat.S_ISVTX and not mode & 0o111:
            self._files.mark_incomplete(request, self._nodes.get_node(request.node_id))
        if fields & abi.FATTR_SIZE:
            self._files.truncate_node(request, self._nodes.get_node(request.node_id), size, fields & abi.FATTR_FH != 0)
        return self._get_attributes(request)

    def _get_extended_attribute(self, request: FuseRequest) -> Reply:
        (size_limit,) = abi.GETXATTR_IN.unpack_from(request.body)
        prefix, _, name = _decode_names(request.body[abi.GETXATTR_IN.size :])[0].rpartition(".")
        if prefix != "user.costage" or name not in ("checksum", "sites"):
            raise OSError(errno.ENODATA, f"no attribute {prefix}.{name}")
        entry = self._tree.fetch_entry(self._nodes.get_node(request.node_id).path)
        value = (",".join(entry.sites) if name == "sites" else entry.checksum or "").encode()
        if 0 < size_limit < len(value):
            raise OSError(errno.ERANGE, f"the attribute has {len(value)} bytes")
        return [value if size_limit else abi.SIZE_OUT.pack(len(value))]

    def _open_directory(self, request: FuseRequest) -> Reply:
        node = self._nodes.get_node(request.node_id)
        self._files.directory_locks.record_open(request.id, node, request.thread_id)
        return [abi.OPEN_OUT.pack(request.id, 0)]

    def _release_directory(self, request: FuseRequest) -> Reply:
        self._listings.close_listing(handle_id := abi.UINT64_IN.unpack_from(request.body)[0])
        self._files.directory_locks.record_release(handle_id)
        return []

    def _make_directory(self, request: FuseRequest) -> Reply:
        self._tree.make_directory(path := self._get_child_path(request, abi.MKDIR_IN.size))
        return [self._nodes.record_lookup(Entry(path, is_directory=True)).encode_entry()]

    def _remove_directory(self, request: FuseRequest) -> Reply:
        self._tree.remove_directory(self._get_child_path(request))
        return []

    def _remove_file(self, request: FuseRequest) -> Reply:
        path = self._get_child_path(request)
        self._tree.remove_file(path, self._files.find_seen_version(request.thread_id, path, requires_read=True))
        self._files.sections.record_change(path, None)
        return []

    def _rename_path(self, request: FuseRequest) -> Reply:
        header = abi.RENAME2_IN if request.opcode == Opcode.RENAME2 else abi.UINT64_IN
        new_directory_id, flags, *_ = *header.unpack_from(request.body), 0
        if flags & ~abi.RENAME_NOREPLACE:
            raise OSError(errno.EINVAL, f"unsupported rename flags {flags:#x}")
        name, new_name = _decode_names(request.body[header.size :])
        paths = self._join_path(request.node_id, name), self._join_path(new_directory_id, new_name)
        target_id = self._files.find_seen_version(request.thread_id, paths[1])
        self._tree.rename_path(*paths, overwrite=not flags, expected_target_id=target_id)
        for path in paths:
            self._files.sections.record_change(path, None)
        return []

    def _create_file(self, request: FuseRequest) -> Reply:
        (flags,) = abi.CREATE_IN.unpack_from(request.body)
        node = self._nodes.record_lookup(Entry(self._get_child_path(request, abi.CREATE_IN.size), saved_at=time.time()))
        try:
            handle = self._files.open_node(request, node, flags | os.O_CREAT)
        except Exception:
            self._nodes.forget_lookups(node.id, 1)
            raise
        return [node.encode_entry(), *handle]
