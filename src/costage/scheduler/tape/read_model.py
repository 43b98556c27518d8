"""Builds the model for the read plan: divides the files of the first jobs into groups that the same jobs need."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from costage.broker.jobs.inputs import JobInput
from costage.broker.storage.space import Integers
from costage.model.tasks import count_tasks
from costage.scheduler.cache.replica_index import Booleans, ReplicaColumns
from costage.scheduler.tape.read_plan import ModelGroup, ModelJob

_MAX_GROUP_FRACTION = 0.16
"""The part of all caches that one group may take, since the model reserves and releases whole groups."""
_TASK_FRACTION = 0.3
"""The same for the tasks of one job, if each has several files."""
_COPY_FRACTION = 0.35
"""The part of the time for which a file that two sites read is cached at both."""
_TURNAROUND_WEIGHT = 1.5
"""The weight of the mean end time, relative to that of the last."""


class PrefetchRequest(NamedTuple):
    job_input: JobInput
    site: str
    is_needed: Booleans
    runtime: float
    site_fraction: float
    """The part of its site's slots or disks that the job takes at full width."""
    end_time: float | None
    """When a job releases its files that is running, or for which nothing may be recalled."""


class FileGroup(NamedTuple):
    model: ModelGroup
    request: PrefetchRequest
    """That of a job at the site that reads the files most."""
    indexes: Integers
    """Into that job's files."""

    @property
    def file_ids(self) -> Integers:
        return self.request.job_input.file_ids[self.indexes]


def _select_files(index: ReplicaColumns, request: PrefetchRequest, capacity: float) -> Integers:
    job_input, files_per_task = request.job_input, request.job_input.job.spec.files_per_task
    is_cold = index.find_cold_files(job_input.file_ids)
    is_read = request.is_needed & is_cold & (request.end_time is None)
    if files_per_task:
        # The files of one task may lie on several cartridges, and only whole tasks release space.
        max_size = capacity * (_TASK_FRACTION if files_per_task > 1 else 2)
        max_size -= job_input.sizes[request.is_needed & ~is_cold].sum()
        is_read &= job_input.expand_tasks(job_input.sum_by_task(job_input.sizes * is_read).cumsum() <= max_size)
    return np.flatnonzero(request.is_needed & ~is_cold | is_read)


def group_files(
    now: float, index: ReplicaColumns, requests: Sequence[PrefetchRequest], capacity: float
) -> list[FileGroup]:
    selections, inputs, codes = (
        [_select_files(index, each, capacity) for each in requests],
        [each.job_input for each in requests],
        {"": 0},
    )
    columns = [
        np.stack([each.file_ids, each.sizes, each.positions, job_codes[each.cartridge_indexes]])[:, selection]
        for each, selection in zip(inputs, selections, strict=True)
        for job_codes in [np.array([codes.setdefault(name, len(codes)) for name in each.cartridges], np.int64)]
    ]
    entries, job_indexes = np.hstack(columns), np.repeat(np.arange(len(requests)), list(map(len, selections)))
    _, first_entries, file_indexes = np.unique(entries[0], return_index=True, return_inverse=True)
    file_ids, sizes, positions, cartridge_codes = entries[:, first_entries]
    cartridge_codes *= index.find_cold_files(file_ids)
    order = np.lexsort((positions, cartridge_codes))
    # A file's bit follows that of the previous file of its cartridge, after a gap if a seek lies between them.
    bits = np.zeros(len(order), np.int64)
    bits[order] = np.diff(positions[order], prepend=0).clip(1, 2).cumsum()
    bits[order] -= bits[order][cartridge_codes[order].searchsorted(cartridge_codes[order])]
    # A sum of random numbers identifies the set of jobs that need a file.
    site_masks = index.sealed[file_ids] | index.incomplete[file_ids] | index.pending[file_ids]
    mask_codes = np.unique(site_masks, return_inverse=True)[1]
    keys = 2 * (len(codes) * mask_codes + cartridge_codes) + index.is_deferred[file_ids]
    np.add.at(keys, file_indexes, np.random.default_rng(0).integers(1 << 54, size=len(requests))[job_indexes])
    order, entry_order = np.lexsort((positions, keys)), file_indexes.argsort(kind="stable")
    entry_bounds, input_indexes = (
        file_indexes[entry_order].searchsorted(np.arange(len(order) + 1)),
        np.concatenate(selections),
    )
    groups, names, site_indexes = [], list(codes), {site: bit.bit_length() - 1 for site, bit in index.site_bits.items()}
    for members in filter(len, np.split(order, np.flatnonzero(np.diff(keys[order])) + 1)):
        users = job_indexes[entry_order[entry_bounds[members[0]] : entry_bounds[members[0] + 1]]].tolist()
        sites = [requests[user].site for user in users]
        owner = sites.index(max(sites, key=sites.count))
        waiting = [user for user in users if requests[user].end_time is None]
        pin_ends: dict[int, float] = {}
        for user in sorted(set(users) - set(waiting), key=lambda user: requests[user].end_time or 0):
            pin_ends[site_indexes[requests[user].site]] = max((requests[user].end_time or 0) - now, 1)
        part_count = math.ceil(sizes[members].sum() / (_MAX_GROUP_FRACTION * capacity)) * bool(
            cartridge_codes[members[0]]
        )
        for rows in np.array_split(members, min(max(part_count, 1), len(members))):
            model = ModelGroup(
                cartridge=names[cartridge_codes[rows[0]]],
                size=float(sizes[rows].sum()),
                stored_size=int(sizes[rows].sum()) * (1 + _COPY_FRACTION * (len(set(sites)) > 1)),
                site_mask=int(site_masks[rows[0]]),
                position_mask=int.from_bytes(
                    np.packbits(np.bincount(bits[rows]), bitorder="little").tobytes(), "little"
                ),
                earliest_read=float(
                    (index.retention_ends[file_ids[rows]] * index.is_deferred[file_ids[rows]]).max() - now
                ),
                pin_ends=tuple(pin_ends.items()),
                holder_indexes=tuple(user for user in waiting if not inputs[user].job.spec.files_per_task),
                task_job_indexes=tuple(user for user in waiting if inputs[user].job.spec.files_per_task),
            )
            groups.append(
                FileGroup(model, requests[users[owner]], input_indexes[entry_order[entry_bounds[rows] + owner]])
            )
    return sorted(groups, key=lambda group: (group.model.cartridge, group.model.position_mask))


def build_jobs(
    requests: Sequence[PrefetchRequest], groups: Sequence[FileGroup], sites: Sequence[str]
) -> list[ModelJob]:
    """Jobs that are early in the queue weigh more."""
    group_indexes, jobs = defaultdict(list), []
    for group_index, group in enumerate(groups):
        for job_index in group.model.holder_indexes + group.model.task_job_indexes:
            group_indexes[job_index].append(group_index)
    weights = 1 / np.sqrt(1 + np.arange(len(requests)))
    for job_index, (request, weight) in enumerate(zip(requests, (weights / weights.sum()).tolist(), strict=True)):
        job, runtime, load = request.job_input.job, request.runtime, request.runtime * request.site_fraction
        byte_time = 0.0
        if job.spec.files_per_task:
            byte_time = runtime / max(job.total_size, 1)
            runtime *= job.worker_count / count_tasks(job)
            load /= max(job.total_size, 1)
        jobs.append(
            ModelJob(
                sites.index(request.site),
                runtime,
                load,
                byte_time,
                _TURNAROUND_WEIGHT * weight,
                group_indexes[job_index],
            )
        )
    return jobs
