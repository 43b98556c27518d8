"""Searches for the order in which files are read and used, on a model of the drives, the spools and each site.

Mounting each cartridge once fills a small cache with parts of datasets, and reading job by job triples the mounts.
Times are seconds from the present. Jobs, groups and sites are indexes into the lists of the `ReadModel`.
"""

import math
import operator
import random
from heapq import heappop, heappush
from typing import NamedTuple

_LATENCY = 2.0
"""From the end of a read or a transfer until a worker runs, and from that worker's end until its space is free."""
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

Plan = list[list[int]]
"""Steps: the ascending groups of one mount, or one group that needs no recall. Jobs use the groups in this order."""


class ModelSite(NamedTuple):
    capacity: float
    delivery_rate: float
    busy_time: float
    """When its running jobs would end, if they shared all of its slots and disks."""


class ModelJob(NamedTuple):
    site_index: int
    runtime: float
    """That of one task, for a task job."""
    load: float
    """The time for which the job would occupy its whole site; for a task job, that for each byte."""
    byte_time: float
    """What each byte takes a task job at its full width."""
    weight: float
    """The cost of each second until its end."""
    group_indexes: list[int]


class ModelGroup(NamedTuple):
    """Files that the same jobs need."""

    cartridge: str
    """Empty for files that need no further recall."""
    size: float
    stored_size: float
    """With the expected copies."""
    site_mask: int
    """The sites that have the files."""
    position_mask: int
    earliest_read: float
    pin_ends: tuple[tuple[int, float], ...]
    """By site, when the jobs that do not wait for the plan release the files."""
    holder_indexes: tuple[int, ...]
    """The jobs that start only when they have all of their files."""
    task_job_indexes: tuple[int, ...]


class ReadModel(NamedTuple):
    jobs: list[ModelJob]
    groups: list[ModelGroup]
    """Those of one cartridge are in position order."""
    sites: list[ModelSite]
    drive_times: list[float]
    """When each drive has finished its present orders."""
    drive_cartridges: list[str]
    capacity: float
    """That of the caches and the spools together, among which the files that wait for their jobs can move."""
    drive_rate: float
    mount_time: float
    seek_time: float


class _Space:
    """Space that groups take in the order of the calls, and release at known times."""

    __slots__ = ("_releases", "_sizes", "free_size", "release_times", "time")

    def __init__(self, free_size: float, sizes: list[float]) -> None:
        self.free_size, self._sizes, self.time = free_size, sizes, 0.0
        self.release_times = [0.0] * len(sizes)
        """By group; 0 while it holds no space."""
        self._releases: list[tuple[float, int]] = []

    def take_space(self, size: float) -> float:
        """Return when `size` is free. `free_size` stays negative if it never is."""
        self.free_size -= size
        while self.free_size < 0 and self._releases:
            time, index = heappop(self._releases)
            if time == self.release_times[index]:
                self.release_times[index], self.free_size = 0.0, self.free_size + self._sizes[index]
                if time > self.time:
                    self.time = time
        return self.time

    def set_release(self, index: int, time: float) -> None:
        self.release_times[index] = time
        heappush(self._releases, (time, index))


class Schedule:
    """When a plan's jobs run. Each site serves them in the order in which the plan completes their files."""

    def __init__(self, model: ReadModel, plan: Plan) -> None:
        self._model, groups = model, model.groups
        self.start_times, self.end_times = [math.inf] * len(model.jobs), [0.0] * len(model.jobs)
        """A task job starts with the first of its remaining tasks."""
        self._width_times = [0.0] * len(model.jobs)
        """When a task job has run its tasks so far at its full width, or another job's groups so far are read."""
        self.deliveries = [(math.inf, 0)] * len(groups)
        """By group, when and at which site it first needs cache space."""
        self._use_ends = [0.0] * len(groups)
        self._missing_counts = [len(job.group_indexes) for job in model.jobs]
        self._holder_counts = [len(group.holder_indexes) for group in groups]
        self._busy_times, self._link_times = [site.busy_time for site in model.sites], [0.0] * len(model.sites)
        self._arrivals = [[(0.0, 0.0)] * len(groups) for _ in model.sites]
        """By site and group, when its first and its last file are there."""
        sizes = [group.size for group in groups]
        self._caches = [_Space(site.capacity, sizes) for site in model.sites]
        self._storage = _Space(model.capacity, [group.stored_size for group in groups])
        for index, group in enumerate(groups):
            if not group.cartridge:
                self._storage.free_size -= group.stored_size
            for site_index, time in group.pin_ends:
                self._caches[site_index].free_size -= group.size
                self._caches[site_index].set_release(index, time)
                self._use_ends[index] = max(self._use_ends[index], time)
            if not (group.holder_indexes or group.task_job_indexes):
                self._storage.set_release(index, self._use_ends[index])
        self.cost = self._run_plan(plan)

    def _run_plan(self, plan: Plan) -> float:
        """Return the cost, whose main term is the last end time."""
        model, groups, storage = self._model, self._model.groups, self._storage
        times, cartridges = model.drive_times.copy(), model.drive_cartridges.copy()
        positioning_time = held_area = overflow_size = 0.0
        for step in plan:
            cartridge, mask, size = groups[step[0]].cartridge, 0, 1.0
            if not cartridge:
                self._use_group(step[0], 0.0, 0.0)
                continue
            drive = cartridges.index(cartridge) if cartridge in cartridges else times.index(min(times))
            time, mount_time = times[drive], model.mount_time * (cartridge != cartridges[drive])
            for index in step:
                mask |= groups[index].position_mask
                size += groups[index].size
            seek_time = model.seek_time * (mask & ~(mask << 1)).bit_count()
            positioning_time += mount_time + seek_time
            byte_time = 1 / model.drive_rate + seek_time / size
            for index in step:
                group = groups[index]
                start = max(time, group.earliest_read, storage.take_space(group.stored_size)) + mount_time
                if storage.free_size < 0:
                    overflow_size += min(-storage.free_size, group.size)
                time, mount_time = start + group.size * byte_time, 0.0
                held_area -= group.stored_size * time
                self._use_group(index, start, time)
            times[drive], cartridges[drive] = time, cartridge
        held_area += sum([group.stored_size * end for group, end in zip(groups, self._use_ends, strict=True)])
        cost = max(self.end_times, default=0) + _FIRST_RESULT_PRICE * min(self.end_times, default=0)
        cost += sum(map(operator.mul, [job.weight for job in model.jobs], self.end_times))
        cost += _MOUNT_PRICE * positioning_time / len(times) + _HOLDING_PRICE * held_area / max(model.capacity, 1)
        return cost + _OVERFLOW_PRICE * overflow_size / model.drive_rate

    def _use_group(self, index: int, read_start: float, read_end: float) -> None:
        """Run the tasks of the group, and each job without tasks whose last group it is."""
        group, jobs = self._model.groups[index], self._model.jobs
        for job_index in group.task_job_indexes:
            self._run_unit(job_index, [index], read_start, read_end)
        if not group.holder_indexes:
            self._storage.set_release(index, self._use_ends[index])
        for job_index in group.holder_indexes:
            self._missing_counts[job_index] -= 1
            if not self._missing_counts[job_index]:
                ready_time = max(read_end, self._width_times[job_index])
                self._run_unit(job_index, jobs[job_index].group_indexes, ready_time, ready_time)
                for other_index in jobs[job_index].group_indexes:
                    self._holder_counts[other_index] -= 1
                    if not self._holder_counts[other_index]:
                        self._storage.set_release(other_index, self._use_ends[other_index])
            elif read_end > self._width_times[job_index]:
                self._width_times[job_index] = read_end

    def _run_unit(self, job_index: int, indexes: list[int], first_time: float, last_time: float) -> None:
        """Run a job, or its tasks of one group, whose first and last files are on disk at the given times."""
        site_index, runtime, load, byte_time, _, _ = self._model.jobs[job_index]
        cache, groups, use_ends = self._caches[site_index], self._model.groups, self._use_ends
        release_times, arrivals = cache.release_times, self._arrivals[site_index]
        new_size, sent_size, old_ends = 0.0, 0.0, []
        for index in indexes:
            old_ends.append(release_times[index])
            if release_times[index]:
                first_time, last_time = max(first_time, arrivals[index][0]), max(last_time, arrivals[index][1])
            else:
                new_size += groups[index].size
                if not groups[index].site_mask >> site_index & 1:
                    sent_size += groups[index].size
            release_times[index] = math.inf
        transfer_time = sent_size / self._model.sites[site_index].delivery_rate
        if new_size:
            space_time = cache.take_space(new_size)
            first_time, last_time = max(first_time, space_time), max(last_time, space_time)
            if sent_size:
                self._link_times[site_index] = max(self._link_times[site_index], space_time) + transfer_time
                first_time, last_time = first_time + _LATENCY, max(last_time, self._link_times[site_index]) + _LATENCY
        if byte_time:
            size = groups[indexes[0]].size
            busy_time = self._busy_times[site_index] = max(self._busy_times[site_index], first_time) + load * size
            width_time = self._width_times[job_index] = max(self._width_times[job_index], first_time) + byte_time * size
            end = max(busy_time, width_time, last_time + runtime)
            start = max(first_time, busy_time - load * size - runtime)
        else:
            busy_time = self._busy_times[site_index] = max(self._busy_times[site_index], last_time) + load
            end = max(busy_time, last_time + runtime)
            start = max(last_time, end - runtime)
        if start < self.start_times[job_index]:
            self.start_times[job_index] = start
        if end > self.end_times[job_index]:
            self.end_times[job_index] = end
        end, delivery = end + _LATENCY, (start - transfer_time, site_index)
        for index, old_end in zip(indexes, old_ends, strict=True):
            cache.set_release(index, end if end > old_end else old_end)
            if not old_end:
                arrivals[index] = first_time, last_time
            if end > use_ends[index]:
                use_ends[index] = end
            if delivery < self.deliveries[index]:
                self.deliveries[index] = delivery


class ReadPlanSearch:
    def __init__(self, model: ReadModel, plan: Plan) -> None:
        self._model = model
        self.best_plan = self._plan = self._join_mounts(plan)
        self.best_schedule = Schedule(model, self._plan)
        self.initial_cost = self._cost = self.best_schedule.cost

    def try_move(self, generator: random.Random) -> None:
        """Change the plan at random, as in simulated annealing."""
        if self._plan and (plan := self._join_mounts(self._change_plan(generator))) != self._plan:
            schedule = Schedule(self._model, plan)
            if schedule.cost < self._cost * (1 - _TEMPERATURE * math.log(1 - generator.random())):
                self._plan, self._cost = plan, schedule.cost
            if schedule.cost < self.best_schedule.cost:
                self.best_plan, self.best_schedule = plan, schedule

    def _get_cartridge(self, step: list[int]) -> str:
        return self._model.groups[step[0]].cartridge

    def _join_mounts(self, plan: Plan) -> Plan:
        joined: Plan = []
        for step in filter(None, plan):
            if joined and "" != self._get_cartridge(joined[-1]) == self._get_cartridge(step):
                step = sorted(joined.pop() + step)
            joined.append(step)
        return joined

    def _change_plan(self, generator: random.Random) -> Plan:
        plan, choice = self._plan.copy(), generator.random()
        source, destination = generator.randrange(len(plan)), generator.randrange(len(plan) + 1)
        if choice < 0.25:
            end = source + generator.randint(1, 3)
            moved, plan[source:end] = plan[source:end], []
            return plan[:destination] + moved + plan[destination:]
        group_index = generator.choice(plan[source])
        group = self._model.groups[group_index]
        job_groups = set(
            self._model.jobs[generator.choice(group.holder_indexes + group.task_job_indexes)].group_indexes
        )
        selected = generator.choice(
            ({group_index}, set(plan[source]), job_groups & set(plan[source]), job_groups, job_groups)
        )
        parts = [part for step in plan if (part := [index for index in step if index in selected])]
        plan = [[index for index in step if index not in selected] for step in plan]
        max_distance = generator.choice((0, 2, 4, len(plan)))
        for part in parts:
            cartridge = self._get_cartridge(part)
            others = [index for index, step in enumerate(plan) if step and "" != self._get_cartridge(step) == cartridge]
            nearest = min(others, key=lambda index: abs(index - destination), default=None)
            if nearest is not None and abs(nearest - destination) <= max_distance:
                plan[nearest] = sorted(plan[nearest] + part)
            else:
                plan.insert(destination, part)
                destination += 1
        return plan
