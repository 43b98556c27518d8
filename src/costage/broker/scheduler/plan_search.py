"""Local search for the order of tape reads and of job starts, on a model of the drives and of each site's slots.

Times are seconds from the present. Jobs and reads are indexes into the lists of the `Model`.
"""

import itertools
import math
import random
from bisect import insort
from heapq import heappop, heappush
from typing import NamedTuple

_END_EXPONENT = 32
"""The cost has the norm of the end times: close to the makespan, but it also rewards moving the second last job."""


class ModelJob(NamedTuple):
    site: str
    slot_count: int
    runtime: float
    ready_time: float
    """When the transfers that need no further tape read have ended."""
    weight: float
    """The cost of each second until its end."""
    is_first: bool
    """No other job of its site may have priority over it."""


class Read(NamedTuple):
    """A group of cold files."""

    cartridge: str
    start_position: int
    end_position: int
    duration: float
    job_indexes: tuple[int, ...]
    weight: float
    """The cost of each second for which the jobs keep the files cached beyond their recall window."""


class CachedGroup(NamedTuple):
    retention_end: float
    job_indexes: tuple[int, ...]
    weight: float


class SharedGroup(NamedTuple):
    job_indexes: tuple[int, ...]
    hold_time: float
    """How long one job holds the files."""
    weight: float
    """The cost of each second for which any of the jobs holds them."""


class Drive(NamedTuple):
    """A drive at the end of the recalls that are under way."""

    free_time: float
    cartridge: str | None
    position: int


class SiteSlots(NamedTuple):
    free_count: int
    releases: list[tuple[float, int]]
    """The end time and the slot count of each running job."""


class Model(NamedTuple):
    jobs: list[ModelJob]
    reads: list[Read]
    cached_groups: list[CachedGroup]
    drives: list[Drive]
    sites: dict[str, SiteSlots]
    mount_time: float
    seek_time: float
    delivery_time: float
    """From the end of a job's last read until it can start."""
    recall_window: float
    drive_weight: float
    """The cost of each second of a drive's work."""
    shared_groups: list[SharedGroup]


class TapeSchedule(NamedTuple):
    mounts: list[list[int]]
    """The reads of each mount. Their concatenation is the read order."""
    end_times: list[float]
    ready_times: list[float]
    drive_time: float


def simulate_tape(model: Model, read_order: list[int]) -> TapeSchedule:
    """Give each read to the drive that has its cartridge, or else to the first free drive."""
    free_times = [drive.free_time for drive in model.drives]
    cartridges = [drive.cartridge for drive in model.drives]
    positions = [drive.position for drive in model.drives]
    ready_times, end_times = [job.ready_time for job in model.jobs], [0.0] * len(read_order)
    reads, seek_time, delivery_time = model.reads, model.seek_time, model.delivery_time
    # The present mounts come first, so that a small change of the free times does not give their drives away.
    latest_mounts: list[list[int]] = [[] for _ in model.drives]
    mounts = latest_mounts.copy()
    previous_cartridge, drive = None, 0
    for index in read_order:
        cartridge, start_position, end_position, duration, job_indexes, _ = reads[index]
        if cartridge != previous_cartridge:
            previous_cartridge = cartridge
            if cartridge in cartridges:
                drive = cartridges.index(cartridge)
            else:
                drive = free_times.index(min(free_times))
                free_times[drive] += model.mount_time
                cartridges[drive], positions[drive] = cartridge, 0
                latest_mounts[drive] = []
                mounts.append(latest_mounts[drive])
        latest_mounts[drive].append(index)
        time = free_times[drive] + duration + (seek_time if positions[drive] != start_position else 0.0)
        free_times[drive] = end_times[index] = time
        positions[drive] = end_position
        time += delivery_time
        for job_index in job_indexes:
            if time > ready_times[job_index]:
                ready_times[job_index] = time
    return TapeSchedule(list(filter(None, mounts)), end_times, ready_times, sum(free_times))


def _simulate_site(model: Model, order: list[int], ready_times: list[float], end_times: list[float]) -> None:
    """Start each job as soon as it is ready and fits, with the priority of `order`, and set its `end_times` entry."""
    jobs = model.jobs
    free_count, releases = model.sites[jobs[order[0]].site]
    slot_counts = [jobs[index].slot_count for index in order]
    # An event has the count of released slots, or the complement of the rank of a job that becomes ready.
    events = sorted(releases + [(ready_times[index], ~rank) for rank, index in enumerate(order)])
    waiting: list[int] = []
    while events:
        time, value = heappop(events)
        if value < 0:
            insort(waiting, ~value)
        else:
            free_count += value
        if waiting and not (events and events[0][0] == time):
            for rank in waiting.copy():
                if (slot_count := slot_counts[rank]) <= free_count:
                    waiting.remove(rank)
                    free_count -= slot_count
                    end_times[order[rank]] = end = time + jobs[order[rank]].runtime
                    heappush(events, (end, slot_count))


class PlanSearch:
    def __init__(self, model: Model, read_order: list[int], start_order: list[int]) -> None:
        self.model = model
        self.tape = simulate_tape(model, read_order)
        self._start_orders: dict[str, list[int]] = {}
        for index in start_order:
            self._start_orders.setdefault(model.jobs[index].site, []).append(index)
        self.end_times = self._simulate_sites(self.tape)
        self.cost = self._compute_cost(self.tape, self.end_times)

    def list_reads(self) -> list[int]:
        """Return the read order. The mounted cartridges are sorted by urgency, in which they get scarce cache space."""
        model, mounts = self.model, self.tape.mounts
        cartridges = {drive.cartridge for drive in model.drives}
        present = []
        for mount in mounts:
            if (cartridge := model.reads[mount[0]].cartridge) not in cartridges:
                break
            cartridges.remove(cartridge)
            present.append(mount)
        present.sort(key=lambda mount: min(self.end_times[index] for index in model.reads[mount[0]].job_indexes))
        return list(itertools.chain(*present, *mounts[len(present) :]))

    def _simulate_sites(self, tape: TapeSchedule) -> list[float]:
        end_times = tape.ready_times.copy()
        for order in self._start_orders.values():
            _simulate_site(self.model, order, tape.ready_times, end_times)
        return end_times

    def _compute_cost(self, tape: TapeSchedule, end_times: list[float]) -> float:
        model, horizon, window = self.model, max(end_times) or 1.0, self.model.recall_window
        cost = horizon * math.pow(sum([(time / horizon) ** _END_EXPONENT for time in end_times]), 1 / _END_EXPONENT)
        cost += sum([job.weight * time for job, time in zip(model.jobs, end_times, strict=True)])
        new_groups = [
            (time + window, read.job_indexes, read.weight)
            for read, time in zip(model.reads, tape.end_times, strict=True)
            if time + window < horizon
        ]
        for retention_end, job_indexes, weight in (*model.cached_groups, *new_groups):
            release_time = retention_end
            for index in job_indexes:
                if end_times[index] > release_time:
                    release_time = end_times[index]
            cost += weight * (release_time - retention_end)
        for job_indexes, hold_time, weight in model.shared_groups:
            for first, second in itertools.pairwise(sorted([end_times[index] for index in job_indexes])):
                cost += weight * (second - first if second - first < hold_time else hold_time)
        return cost + model.drive_weight * tape.drive_time

    def try_move(self, generator: random.Random) -> bool:
        """Change one order at random, and keep the change unless it costs more. Return whether it costs less."""
        previous_cost = self.cost
        if len(self.model.reads) > 1 and generator.random() < 0.6:
            tape = simulate_tape(self.model, list(itertools.chain(*self._change_mounts(generator))))
            if tape.end_times == self.tape.end_times:
                return False
            end_times = self._simulate_sites(tape)
            if (cost := self._compute_cost(tape, end_times)) <= self.cost:
                self.tape, self.end_times, self.cost = tape, end_times, cost
        else:
            self._try_start_move(generator)
        return self.cost < previous_cost

    def _change_mounts(self, generator: random.Random) -> list[list[int]]:
        mounts, reads = self.tape.mounts.copy(), self.model.reads
        # The first mounts are chosen more often, because they are the next to become irrevocable.
        source, destination = int(len(mounts) * generator.random() ** 1.5), generator.randrange(len(mounts))
        if generator.random() < 0.5:
            source, destination = destination, source
        mount, choice = mounts[source], generator.random()
        cut = generator.randrange(len(mount))
        read = reads[mount[cut]]
        if choice < 0.2:
            mounts[source], mounts[destination] = mounts[destination], mount
        elif choice < 0.45:
            mounts.insert(destination, mounts.pop(source))
        elif choice < 0.55:  # Start the mount with another read.
            mount = generator.choice((mount, sorted(mount)))
            mounts[source] = mount[cut:] + mount[:cut]
        elif choice < 0.7:  # Split the mount.
            mounts[source], part = generator.sample((mount[:cut], mount[cut:]), 2)
            mounts.insert(destination, part)
        elif choice < 0.8:  # Move reads of the same cartridge into the mount.
            others = [
                index for index, other in enumerate(reads) if other.cartridge == read.cartridge and index not in mount
            ]
            if others:
                others = generator.choice((others, [generator.choice(others)]))
                mounts = [[index for index in other if index not in others] for other in mounts]
                mounts[source] = generator.choice((mount + others, sorted(mount + others)))
        else:  # Bring all mounts of one job together.
            job_index = generator.choice(read.job_indexes)
            moved = [other for other in mounts if any(job_index in reads[index].job_indexes for index in other)]
            mounts = [other for other in mounts if other not in moved]
            mounts[destination:destination] = moved
        return mounts

    def _try_start_move(self, generator: random.Random) -> None:
        site = generator.choice(self.model.jobs).site
        order, end_times = self._start_orders[site].copy(), self.end_times.copy()
        source, destination = generator.randrange(len(order)), generator.randrange(len(order))
        if self.model.jobs[order[min(source, destination)]].is_first:
            return
        if generator.random() < 0.5:
            order.insert(destination, order.pop(source))
        else:
            order[source], order[destination] = order[destination], order[source]
        _simulate_site(self.model, order, self.tape.ready_times, end_times)
        if end_times == self.end_times:
            self._start_orders[site] = order
        elif (cost := self._compute_cost(self.tape, end_times)) < self.cost:
            self._start_orders[site], self.end_times, self.cost = order, end_times, cost
