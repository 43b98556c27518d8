"""Searches for the order of mounts, on a model of the drives, the spools, the pooled caches and each site.

Mounting each cartridge once fills a small cache with parts of datasets, and reading job by job triples the mounts.
Times are seconds from the present. Jobs and groups are indexes into the lists of the `ReadModel`.
"""

import math
import operator
import random
from heapq import heappop, heappush
from typing import NamedTuple

_DELIVERY_TIME = 3.0
"""From the end of a read until a worker has the file, and from that worker's end until the space is free."""
_DELIVERY_SPEEDUP = 3.0
"""The rate at which spools empty, over the drives' rate. It includes what is sent ahead of a job's last read."""
_OVERFLOW_PRICE = 4.0
"""The cost of space that no job will release, in multiples of the time to read as many bytes."""
_MOUNT_PRICE = 2.5
"""The further cost of each second of mounts and seeks, which also delays the jobs that have yet to arrive."""
_HOLDING_PRICE = 1.0
"""The cost of a second with full caches. Free space absorbs what the model lacks: arrivals, faults and copies."""
_FIRST_RESULT_PRICE = 1.0
"""The cost of each second until any job ends. While one runs, that does not depend on the plan."""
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
    cache_size: float
    """With the expected copies."""
    is_cached: bool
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
    buffer_capacity: float
    drive_rate: float
    mount_time: float
    seek_time: float


class _Space:
    """Space that is taken in the order of the calls, and released at known times."""

    def __init__(self, free_size: float, releases: list[tuple[float, float]]) -> None:
        self.free_size, self.releases = free_size, releases
        self.time = self.overflow_size = 0.0

    def take_space(self, size: float) -> float:
        """Return when `size` is free."""
        self.free_size -= size
        while self.free_size < 0 and self.releases:
            time, released_size = heappop(self.releases)
            self.time, self.free_size = max(self.time, time), self.free_size + released_size
        if self.free_size < 0:
            self.overflow_size += min(-self.free_size, size)
        return self.time


class _Schedule:
    """The jobs and the space after some groups are read."""

    def __init__(self, model: ReadModel) -> None:
        self._jobs, self._groups, self._delivery_rate = (
            model.jobs,
            model.groups,
            _DELIVERY_SPEEDUP * model.drive_rate * len(model.drive_times),
        )
        self.end_times, self._site_times = [0.0] * len(model.jobs), model.site_times.copy()
        self._missing_counts = [len(job.group_indexes) for job in model.jobs]
        self._holder_counts = [len(group.holder_indexes) for group in model.groups]
        self.release_times = [group.earliest_release for group in model.groups]
        self.entry_times = [0.0 if group.is_cached else math.inf for group in model.groups]
        """When each group must have left the spool for a cache."""
        self.cache = _Space(model.capacity - sum(group.cache_size for group in model.groups if group.is_cached), [])
        read_size = sum(group.size for group in model.groups if not group.cartridge)
        self.disks = _Space(model.capacity + model.buffer_capacity - read_size, [])
        """The caches and the spools together."""
        for index in sorted(range(len(model.groups)), key=self.entry_times.__getitem__):
            if not model.groups[index].cartridge:
                self.add_group(index, _DELIVERY_TIME)

    def copy(self) -> "_Schedule":
        schedule = object.__new__(_Schedule)
        vars(schedule).update(
            {name: value.copy() if type(value) is list else value for name, value in vars(self).items()}
        )
        schedule.cache, schedule.disks = (
            _Space(each.free_size, each.releases.copy()) for each in (self.cache, self.disks)
        )
        schedule.cache.time = self.cache.time
        return schedule

    def _release_group(self, index: int) -> None:
        group, time = self._groups[index], self.release_times[index]
        heappush(self.cache.releases, (time, group.cache_size))
        heappush(self.disks.releases, (time, group.size))

    def add_group(self, index: int, time: float) -> None:
        group, site_times, release_times = self._groups[index], self._site_times, self.release_times
        if self.entry_times[index] == math.inf and (group.task_job_indexes or not group.holder_indexes):
            time = self.entry_times[index] = max(time, self.cache.take_space(group.cache_size) + _DELIVERY_TIME)
        for job_index in group.task_job_indexes:
            site, runtime, load, _, _ = self._jobs[job_index]
            site_times[site] = end = (site_times[site] if site_times[site] > time else time) + load * group.size
            self.end_times[job_index] = end = end if end > time + runtime else time + runtime
            if end > release_times[index]:
                release_times[index] = end
        if not group.holder_indexes:
            self._release_group(index)
        for job_index in group.holder_indexes:
            self._missing_counts[job_index] -= 1
            if not self._missing_counts[job_index]:
                self._start_job(job_index, time)

    def _start_job(self, job_index: int, time: float) -> None:
        site, runtime, load, _, group_indexes = self._jobs[job_index]
        entry_times, release_times, holder_counts = self.entry_times, self.release_times, self._holder_counts
        if size := sum([self._groups[index].cache_size for index in group_indexes if entry_times[index] == math.inf]):
            time = max(time, self.cache.take_space(size) + size / self._delivery_rate)
        self._site_times[site] = max(self._site_times[site], time) + load
        self.end_times[job_index] = end = max(self._site_times[site], time + runtime)
        for index in group_indexes:
            if entry_times[index] == math.inf:
                entry_times[index] = end - runtime - size / self._delivery_rate
            if end > release_times[index]:
                release_times[index] = end
            holder_counts[index] -= 1
            if not holder_counts[index]:
                self._release_group(index)


class ReadPlanSearch:
    def __init__(self, model: ReadModel, mounts: Mounts) -> None:
        self._model, self._initial = model, _Schedule(model)
        self._sizes = [group.cache_size for group in model.groups]
        self.best_mounts = self._mounts = self._join_mounts(mounts)
        self._cost, self.best_schedule = self._simulate_plan(self._mounts)
        """When the best plan needs each group in a cache."""
        self.initial_cost = self.best_cost = self._cost

    def _simulate_plan(self, mounts: Mounts) -> tuple[float, _Schedule]:
        """Return the cost, whose main term is the last end time, and each group's entry into a cache."""
        model, groups, schedule = self._model, self._model.groups, self._initial.copy()
        times, cartridges = model.drive_times.copy(), model.drive_cartridges.copy()
        cost = held_area = 0.0
        for mount in mounts:
            cartridge, mask, size = groups[mount[0]].cartridge, 0, 1
            drive = cartridges.index(cartridge) if cartridge in cartridges else times.index(min(times))
            time, mount_time = times[drive], model.mount_time * (cartridge != cartridges[drive])
            for index in mount:
                mask |= groups[index].position_mask
                size += groups[index].size
            seek_time = model.seek_time * (mask & ~(mask << 1)).bit_count()
            cost += _MOUNT_PRICE * (mount_time + seek_time)
            byte_time = 1 / model.drive_rate + seek_time / size
            for index in mount:
                group = groups[index]
                time = max(time, group.earliest_read, schedule.disks.take_space(group.size))
                time, mount_time = time + mount_time + group.size * byte_time, 0
                held_area -= group.cache_size * time
                schedule.add_group(index, time + _DELIVERY_TIME)
            times[drive], cartridges[drive] = time, cartridge
        held_area += sum(map(operator.mul, self._sizes, schedule.release_times))
        cost += max(schedule.end_times, default=0) + _HOLDING_PRICE * held_area / max(model.capacity, 1)
        cost += _OVERFLOW_PRICE * (schedule.cache.overflow_size + schedule.disks.overflow_size) / model.drive_rate
        cost += sum([job.weight * end for job, end in zip(model.jobs, schedule.end_times, strict=True)])
        cost += _FIRST_RESULT_PRICE * min(schedule.end_times, default=0)
        return cost, schedule

    def try_move(self, generator: random.Random) -> None:
        """Change the plan at random, as in simulated annealing."""
        if self._mounts and (mounts := self._join_mounts(self._change_mounts(generator))) != self._mounts:
            cost, schedule = self._simulate_plan(mounts)
            if cost < self._cost * (1 - _TEMPERATURE * math.log(1 - generator.random())):
                self._mounts, self._cost = mounts, cost
            if cost < self.best_cost:
                self.best_mounts, self.best_cost, self.best_schedule = mounts, cost, schedule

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
