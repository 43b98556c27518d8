"""Lookups of the site's replicas by piece key and by layout."""

import bisect
from collections import defaultdict

from costage.model.layout import Layout, count_blocks, get_parity_number
from costage.model.records import Replica
from costage.model.state import ClusterState
from costage.protocol.block import PieceKey


def get_piece_key(replica: Replica) -> PieceKey:
    return PieceKey(replica.content_id, replica.generation)


def _pack_key(key: PieceKey | Replica) -> int:
    # One integer takes a third of a tuple's memory.
    return key.generation << 64 | key.content_id


class ReplicaIndex:
    def __init__(self, site: str, state: ClusterState) -> None:
        self.site = site
        self.state = state
        self.layout_file_ids: defaultdict[int, dict[int, None]] = defaultdict(dict)
        self._file_ids: dict[int, int] = {}

    def add_replica(self, replica: Replica) -> None:
        self._file_ids[_pack_key(replica)] = replica.file_id
        self.layout_file_ids[replica.layout_id][replica.file_id] = None

    def remove_replica(self, replica: Replica) -> None:
        if self._file_ids.get(_pack_key(replica)) == replica.file_id:
            del self._file_ids[_pack_key(replica)]
        del self.layout_file_ids[replica.layout_id][replica.file_id]
        if not self.layout_file_ids[replica.layout_id]:
            del self.layout_file_ids[replica.layout_id]

    def get_replica(self, file_id: int) -> Replica | None:
        return self.state.files.get_replica(file_id, self.site)

    def find_replica(self, key: PieceKey) -> Replica | None:
        file_id = self._file_ids.get(_pack_key(key))
        return None if file_id is None else self.get_replica(file_id)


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
