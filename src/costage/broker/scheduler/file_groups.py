"""Divides the files of waiting jobs into groups that the same jobs need, which are the units of the plan search."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.replica_index import ReplicaIndex
from costage.broker.storage.space import Integers


class FileGroup(NamedTuple):
    cartridge: str
    """Empty for files that need no further recall."""
    file_ids: Integers
    sizes: Integers
    positions: Integers
    """On the cartridge, ascending."""
    job_ids: frozenset[int]

    def select_files(self, indexes: Integers) -> "FileGroup":
        return self._replace(
            file_ids=self.file_ids[indexes], sizes=self.sizes[indexes], positions=self.positions[indexes]
        )


def _merge_groups(groups: Sequence[FileGroup]) -> FileGroup:
    merged = FileGroup(
        groups[0].cartridge,
        np.concatenate([group.file_ids for group in groups]),
        np.concatenate([group.sizes for group in groups]),
        np.concatenate([group.positions for group in groups]),
        frozenset[int]().union(*(group.job_ids for group in groups)),
    )
    return merged.select_files(merged.positions.argsort(kind="stable"))


def _merge_interleaved_groups(groups: list[FileGroup]) -> list[FileGroup]:
    """Merge the groups whose position ranges overlap, since reading them separately would cost a seek for each file."""
    clusters: list[list[FileGroup]] = []
    end = ("", 0)
    for group in sorted(groups, key=lambda group: (group.cartridge, group.positions[0])):
        if not group.cartridge or (group.cartridge, group.positions[0]) >= end:
            clusters.append([])
        clusters[-1].append(group)
        end = max(end, (group.cartridge, group.positions[-1]))
    return [_merge_groups(cluster) if len(cluster) > 1 else cluster[0] for cluster in clusters]


def group_files(inputs: Sequence[JobInput], index: ReplicaIndex) -> list[FileGroup]:
    codes = {"": 0}
    cartridge_codes = np.concatenate(
        [
            np.array([codes.setdefault(name, len(codes)) for name in item.cartridges])[item.cartridge_indexes]
            for item in inputs
        ]
    )
    job_indexes = np.repeat(np.arange(len(inputs)), [len(item.file_ids) for item in inputs])
    all_ids = np.concatenate([item.file_ids for item in inputs])
    file_ids, first_indexes, file_indexes = np.unique(all_ids, return_index=True, return_inverse=True)
    sizes = np.concatenate([item.sizes for item in inputs])[first_indexes]
    positions = np.concatenate([item.positions for item in inputs])[first_indexes]
    cartridge_codes = cartridge_codes[first_indexes] * index.find_cold_files(file_ids)
    # A sum of random numbers identifies the set of jobs that need a file.
    keys = cartridge_codes.copy()
    np.add.at(keys, file_indexes, np.random.default_rng(0).integers(1 << 54, size=len(inputs))[job_indexes])
    order = np.lexsort((positions, keys))
    starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
    group_indexes = np.full(len(file_ids), -1)
    group_indexes[order[starts]] = np.arange(len(starts))
    job_ids: list[list[int]] = [[] for _ in starts]
    for entry in np.flatnonzero(group_indexes[file_indexes] >= 0).tolist():
        job_ids[group_indexes[file_indexes[entry]]].append(inputs[job_indexes[entry]].job.job_id)
    names = list(codes)
    return _merge_interleaved_groups(
        [
            FileGroup(names[cartridge_codes[rows[0]]], file_ids[rows], sizes[rows], positions[rows], frozenset(ids))
            for rows, ids in zip(np.split(order, starts[1:]), job_ids, strict=True)
        ]
    )
