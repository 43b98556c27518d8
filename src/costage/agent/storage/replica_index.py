"""Lookups of the site's replicas by piece key and by layout."""

import bisect
from collections import defaultdict

import numpy as np

from costage.model.file_table import group_by_value
from costage.model.id_sets import ContentIndex, IdSet
from costage.model.layout import Layout, count_blocks, get_parity_number
from costage.model.records import Replica
from costage.model.state import ClusterState
from costage.protocol.block import PieceKey


def get_piece_key(replica: Replica) -> PieceKey:
    return PieceKey(replica.content_id, replica.generation)


class ReplicaIndex:
    def __init__(self, site: str, state: ClusterState) -> None:
        self.site = site
        self.state = state
        contents, layout_parts = [], defaultdict(list)
        for columns in state.files.iterate_columns(site):
            file_ids = columns["file_id"]
            contents.append((columns["content_id"].view(np.int64), file_ids))
            for layout_id, members in group_by_value(columns["layout_id"]):
                layout_parts[layout_id].append(file_ids[members])
        self.layout_file_ids = defaultdict(IdSet, {key: IdSet(layout_parts.pop(key)) for key in list(layout_parts)})
        self._contents = ContentIndex(contents)

    def add_replica(self, replica: Replica) -> None:
        self._contents.add_file(replica.content_id, replica.file_id)
        self.layout_file_ids[replica.layout_id].add(replica.file_id)

    def remove_replica(self, replica: Replica) -> None:
        self._contents.remove_file(replica.content_id, replica.file_id)
        self.layout_file_ids[replica.layout_id].discard(replica.file_id)
        if not self.layout_file_ids[replica.layout_id]:
            del self.layout_file_ids[replica.layout_id]

    def get_replica(self, file_id: int) -> Replica | None:
        return self.state.files.get_replica(file_id, self.site)

    def find_replica(self, key: PieceKey) -> Replica | None:
        replicas = map(self.get_replica, self._contents.list_candidates(key.content_id))
        return next((replica for replica in replicas if replica and get_piece_key(replica) == key), None)


class ServerCells:
    """One server's cells in a layout."""

    def __init__(self, layout: Layout, server: str) -> None:
        self.layout = layout
        self._cells = [(index, row.index(server)) for index, row in enumerate(layout.rows) if server in row]

    def list_blocks(self, content_id: int, size: int) -> list[int]:
        """Return the server's entry of `layout.map_blocks`, at a cost that depends on that entry's length alone."""
        data_count, row_count = self.layout.data_count, len(self.layout.rows)
        stripe_count, block_count = self.layout.count_stripes(size), count_blocks(size)
        numbers = []
        # `origin` is the stripe index that falls on row 0 in each pass over the rows.
        for origin in range(-(content_id % row_count), stripe_count, row_count):
            start, end = (bisect.bisect_left(self._cells, (bound - origin,)) for bound in (0, stripe_count))
            for row_index, column in self._cells[start:end]:
                stripe_index = origin + row_index
                number = stripe_index * data_count + column if column < data_count else get_parity_number(stripe_index)
                if number < block_count:
                    numbers.append(number)
        return numbers
