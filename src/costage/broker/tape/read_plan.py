"""Searches for the order of mounts, on a model of the drives, the pooled cache space and each site's throughput.

Mounting each cartridge once fills a small cache with parts of datasets, and reading job by job triples the mounts.
Times are seconds from the present. Jobs and groups are indexes into the lists of the `ReadModel`.
"""

import math
import random
from heapq import heappop, heappush
from typing import NamedTuple

_DELIVERY_TIME = 3.0
"""From the end of a read until a worker has the file, and from that worker's end until the space is free."""
_OVERFLOW_PRICE = 4.0
"""The cost of space that no job will release, in multiples of the time to read as many bytes."""
_MOUNT_PRICE = 1.0
"""The further cost of a mount, in mount times. The model knows its cost well, and what it gains only roughly."""
_TEMPERATURE = 0.01
"""The typical increase in cost that the search accepts, as a fraction."""

Mounts = list[list[int]]
"""The groups of each mount, ascending."""


class ModelJob(NamedTuple):
    site_index: int
    runtime: float
    """That of one task, for a task job."""
    load: float
    """The time for which the job would occupy its whole site; for a task job, that for each byte."""
    weight: float
    """The cost of each second until its end."""
    group_indexes: list[int]


class ModelGroup(NamedTuple):
    """Files that the same jobs need."""

    cartridge: str
    """Empty for files that need no further recall."""
    size: int
    position_mask: int
    earliest_read: float
    earliest_release: float
    holder_indexes: tuple[int, ...]
    """The jobs that start only when they have all of their files."""
    task_job_indexes: tuple[int, ...]


class ReadModel(NamedTuple):
    jobs: list[ModelJob]
    groups: list[ModelGroup]
    """Those of one cartridge are in position order."""
    drive_times: list[float]
    drive_cartridges: list[str]
    site_times: list[float]
    """When each drive and each site has finished its present work."""
    capacity: float
    drive_rate: float
    mount_time: float
    seek_time: float


class _Schedule:
    """The jobs and the cache after some groups are readable."""

    def __init__(self, model: ReadModel, previous: "_Schedule | None" = None) -> None:
        self._jobs, self._groups = model.jobs, model.groups
        if previous:
            self.end_times: list[float] = previous.end_times.copy()
            self.releases: list[tuple[float, int]] = previous.releases.copy()
            self._site_times: list[float] = previous._site_times.copy()
            self._missing_counts: list[int] = previous._missing_counts.copy()
            self._holder_counts: list[int] = previous._holder_counts.copy()
            self._release_times: list[float] = previous._release_times.copy()
        else:
            self.end_times, self.releases, self._site_times = [0.0] * len(model.jobs), [], model.site_times.copy()
            self._missing_counts = [len(job.group_indexes) for job in model.jobs]
            self._holder_counts = [len(group.holder_indexes) for group in model.groups]
            self._release_times = [group.earliest_release for group in model.groups]

    def add_group(self, index: int, time: float) -> None:
        group, site_times, release_times = self._groups[index], self._site_times, self._release_times
        for job_index in group.task_job_indexes:
            site, runtime, load, _, _ = self._jobs[job_index]
            site_times[site] = end = (site_times[site] if site_times[site] > time else time) + load * group.size
            self.end_times[job_index] = end = end if end > time + runtime else time + runtime
            if end > release_times[index]:
                release_times[index] = end
        if not group.holder_indexes:
            heappush(self.releases, (release_times[index], group.size))
        for job_index in group.holder_indexes:
            self._missing_counts[job_index] -= 1
            if not self._missing_counts[job_index]:
                self._start_job(job_index, time)

    def _start_job(self, job_index: int, time: float) -> None:
        site, runtime, load, _, group_indexes = self._jobs[job_index]
        self._site_times[site] = max(self._site_times[site], time) + load
        self.end_times[job_index] = end = max(self._site_times[site], time + runtime)
        for index in group_indexes:
            if end > self._release_times[index]:
                self._release_times[index] = end
            self._holder_counts[index] -= 1
            if not self._holder_counts[index]:
                heappush(self.releases, (self._release_times[index], self._groups[index].size))


class ReadPlanSearch:
    def __init__(self, model: ReadModel, mounts: Mounts) -> None:
        self._model, self._initial = model, _Schedule(model)
        self._free_size = model.capacity - sum(group.size for group in model.groups if not group.cartridge)
        for index, group in enumerate(model.groups):
            if not group.cartridge:
                self._initial.add_group(index, _DELIVERY_TIME)
        self.best_mounts = self._mounts = self._join_mounts(mounts)
        self.initial_cost = self.best_cost = self._cost = self._compute_cost(self._mounts)

    def _compute_cost(self, mounts: Mounts) -> float:
        """Return the last end time plus the weighted end times."""
        model, groups, schedule = self._model, self._model.groups, _Schedule(self._model, self._initial)
        times, cartridges = model.drive_times.copy(), model.drive_cartridges.copy()
        free_size, cost, releases = self._free_size, 0.0, schedule.releases
        for mount in mounts:
            cartridge, mask, size = groups[mount[0]].cartridge, 0, 1
            drive = cartridges.index(cartridge) if cartridge in cartridges else times.index(min(times))
            time, mount_time = times[drive], model.mount_time * (cartridge != cartridges[drive])
            cost += _MOUNT_PRICE * mount_time
            for index in mount:
                mask |= groups[index].position_mask
                size += groups[index].size
            byte_time = 1 / model.drive_rate + model.seek_time * (mask & ~(mask << 1)).bit_count() / size
            for index in mount:
                _, size, _, start, _, _, _ = groups[index]
                free_size -= size
                while free_size < 0 and releases:
                    release_time, released_size = heappop(releases)
                    start, free_size = max(start, release_time), free_size + released_size
                if free_size < 0:
                    cost += _OVERFLOW_PRICE * min(-free_size, size) / model.drive_rate
                time, mount_time = (time if time > start else start) + mount_time + size * byte_time, 0
                schedule.add_group(index, time + _DELIVERY_TIME)
            times[drive], cartridges[drive] = time, cartridge
        cost += max(schedule.end_times, default=0)
        return cost + sum([job.weight * end for job, end in zip(model.jobs, schedule.end_times, strict=True)])

    def try_move(self, generator: random.Random) -> None:
        """Change the plan at random, as in simulated annealing."""
        if self._mounts and (mounts := self._join_mounts(self._change_mounts(generator))) != self._mounts:
            cost = self._compute_cost(mounts)
            if cost < self._cost * (1 - _TEMPERATURE * math.log(1 - generator.random())):
                self._mounts, self._cost = mounts, cost
            if cost < self.best_cost:
                self.best_mounts, self.best_cost = mounts, cost

    def _get_cartridge(self, mount: list[int]) -> str:
        return self._model.groups[mount[0]].cartridge

    def _join_mounts(self, mounts: Mounts) -> Mounts:
        joined: Mounts = []
        for mount in filter(None, mounts):
            if joined and self._get_cartridge(joined[-1]) == self._get_cartridge(mount):
                mount = sorted(joined.pop() + mount)
            joined.append(mount)
        return joined

    def _change_mounts(self, generator: random.Random) -> Mounts:
        mounts, choice = self._mounts.copy(), generator.random()
        source, destination = generator.randrange(len(mounts)), generator.randrange(len(mounts) + 1)
        if choice < 0.25:
            end = source + generator.randint(1, 3)
            moved, mounts[source:end] = mounts[source:end], []
            return mounts[:destination] + moved + mounts[destination:]
        group_index = generator.choice(mounts[source])
        group = self._model.groups[group_index]
        job_groups = set(
            self._model.jobs[generator.choice(group.holder_indexes + group.task_job_indexes)].group_indexes
        )
        selected = generator.choice(
            ({group_index}, set(mounts[source]), job_groups & set(mounts[source]), job_groups, job_groups)
        )
        parts = [part for mount in mounts if (part := [index for index in mount if index in selected])]
        mounts = [[index for index in mount if index not in selected] for mount in mounts]
        max_distance = generator.choice((0, 2, 4, len(mounts)))
        for part in parts:
            cartridge = self._get_cartridge(part)
            others = [index for index, mount in enumerate(mounts) if mount and self._get_cartridge(mount) == cartridge]
            nearest = min(others, key=lambda index: abs(index - destination), default=None)
            if nearest is not None and abs(nearest - destination) <= max_distance:
                mounts[nearest] = sorted(mounts[nearest] + part)
            else:
                mounts.insert(destination, part)
                destination += 1
        return mounts
