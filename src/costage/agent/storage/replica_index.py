"""Lookups of the site's replicas by piece key and by layout."""

from collections import defaultdict

import numpy as np

from costage.model.file_table import group_by_value
from costage.model.id_sets import ContentIndex, IdSet
from costage.model.records import Replica
from costage.model.state import ClusterState
from costage.protocol.block.frames import PieceKey


def get_piece_key(replica: Replica) -> PieceKey:
    return PieceKey(replica.content_id, replica.generation)


class SiteReplicaIndex:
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

    def find_file_id(self, content_id: int) -> int | None:
        replicas = filter(None, map(self.get_replica, self._contents.list_candidates(content_id)))
        return next((replica.file_id for replica in replicas if replica.content_id == content_id), None)

    def find_replica(self, key: PieceKey) -> Replica | None:
        replicas = map(self.get_replica, self._contents.list_candidates(key.content_id))
        return next((replica for replica in replicas if replica and get_piece_key(replica) == key), None)
