"""Open directories. Each holds one page of its listing."""

import time
from dataclasses import dataclass, field

from costage.access.mount import abi
from costage.access.mount.channel import FuseRequest, Reply
from costage.access.mount.nodes import Node, NodeTable
from costage.access.mount.tree import Tree
from costage.model.paths import is_within
from costage.model.processes import get_program_name
from costage.protocol.api.user_api import Entry, Listing

_LISTING_PROGRAMS = ("ls", "du", "tree")
"""Their whole run is one listing, so its result stays valid for them. Other programs may have learned of a change."""
_DOT_NAMES = b".", b".."
_RECORD_SIZE = abi.ENTRY_OUT.size + abi.ATTRIBUTES.size + abi.DIRENT.size


@dataclass(slots=True)
class _OpenListing:
    directory: Node
    thread_id: int | None
    """The thread whose lookups the entries may answer."""
    page: Listing = field(default_factory=lambda: Listing([], has_more=True))
    cursor: str = ""
    """Where the next page starts."""
    first_index: int = len(_DOT_NAMES)
    """Of the page's first entry."""
    fetched_at: float = 0.0


def _encode_record(node: Node, name: bytes, index: int, entry: bytes) -> bytes:
    header = abi.DIRENT.pack(node.inode_number, index + 1, len(name), node.get_file_type())
    return b"".join((entry, header, name, bytes(-len(name) % 8)))


class OpenListings:
    def __init__(self, nodes: NodeTable, tree: Tree) -> None:
        self._nodes = nodes
        self._tree = tree
        self._listings: dict[int, _OpenListing] = {}

    def find_listed_entry(self, thread_id: int, path: str) -> Entry | None:
        """Answer a thread from the listing that it has open. `ls -l` would otherwise ask the agent for each path."""
        if (node := self._nodes.find_node(path)) is None or node.is_outdated:
            return None
        for handle_id, listing in list(self._listings.items()):
            is_ancestor = node.entry.is_directory and listing.page.entries and is_within(listing.directory.path, path)
            if listing.thread_id == thread_id and (handle_id == node.listing_id or is_ancestor):
                return node.entry
        return None

    def close_listing(self, handle_id: int) -> None:
        self._listings.pop(handle_id, None)

    def _seek_listing(self, request: FuseRequest, handle_id: int, directory: Node, index: int) -> _OpenListing:
        """Return the listing at the page that has `index`, or at its last one."""
        listing = self._listings.get(handle_id)
        if listing is None or index == 0 or max(index, len(_DOT_NAMES)) < listing.first_index:
            is_listing_program = get_program_name(request.thread_id) in _LISTING_PROGRAMS
            listing = self._listings[handle_id] = _OpenListing(
                directory, request.thread_id if is_listing_program else None
            )
        while listing.page.has_more and max(index, listing.first_index) >= listing.first_index + len(
            listing.page.entries
        ):
            fetched_at, page = time.monotonic(), self._tree.fetch_page(directory.path, listing.cursor)
            listing.first_index += len(listing.page.entries)
            listing.page, listing.cursor, listing.fetched_at = page, page.searched_path, fetched_at
        return listing

    def read_directory(self, request: FuseRequest) -> Reply:
        handle_id, first_index, remaining_size = abi.TRANSFER_IN.unpack_from(request.body)
        directory = self._nodes.get_node(request.node_id)
        listing = self._seek_listing(request, handle_id, directory, first_index)
        # The kernel counts no lookup for these two names.
        records = [
            _encode_record(directory, _DOT_NAMES[index], index, directory.encode_entry())
            for index in range(first_index, len(_DOT_NAMES))
        ]
        remaining_size -= sum(map(len, records))
        page, name_time = listing.page, 0.0
        # `find` reads 100,000 names before it examines the first, which takes longer than a lookup is valid.
        if directory.path != "/" and (page.has_more or listing.first_index > len(_DOT_NAMES)):
            name_time = self._tree.archive_names.get_name_time(directory.id, page.archive_version)
        for index in range(max(first_index, listing.first_index), listing.first_index + len(page.entries)):
            name = (entry := page.entries[index - listing.first_index]).path.rpartition("/")[2].encode()
            if (remaining_size := remaining_size - _RECORD_SIZE - len(name) - -len(name) % 8) < 0:
                break
            node = self._nodes.record_lookup(entry, listing.fetched_at, page.archive_version)
            node.listing_id = handle_id
            encoded_entry = node.encode_entry(
                is_name_constant=self._tree.is_name_constant(entry.path),
                listed_name_time=name_time * (node.entry is entry),
            )
            records.append(_encode_record(node, name, index, encoded_entry))
        return [b"".join(records)]
