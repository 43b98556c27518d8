"""Local search for the order of waiting jobs, on a model with two stages: tape drives, then each site's slots.

Times are seconds from the present. Jobs are indexes into the model's list.
"""

import heapq
import math
import random
from collections.abc import Mapping, Sequence
from typing import NamedTuple

_END_EXPONENT = 12
"""The cost has the norm of the end times: close to the makespan, but it also rewards moving the second last job."""


class ModelJob(NamedTuple):
    site: str
    slot_count: int
    runtime: float
    ready_time: float
    """When the recalls that are already under way have ended."""
    weight: float
    loads: dict[str, dict[int, float]]
    """By cartridge, the read time of each group of cold files. A group has the same key in all jobs that need it."""


class SiteSlots(NamedTuple):
    free_count: int
    releases: list[tuple[float, int]]
    """The end time and the slot count of each running job, sorted."""


class TapeModel(NamedTuple):
    free_times: list[float]
    positioning_time: float
    mounts: dict[str, tuple[int, float]]
    """For each cartridge with recalls under way, its index into `free_times` and the end of those recalls."""


class Plan(NamedTuple):
    tape_order: list[int]
    """The order in which jobs request their recalls."""
    start_orders: dict[str, list[int]]
    """By site, the priority for slots."""
    sharing_masks: dict[str, int]
    """By cartridge, the bits of the jobs whose files are read whenever it is mounted for another job."""


class FileGroup(NamedTuple):
    """Files that the same jobs need. They take cache space until the last of those jobs ends."""

    weight: float
    job_indexes: list[int]


class _SiteCost(NamedTuple):
    power_sum: float
    weighted_sum: float
    end_times: dict[int, float]


class _Mount(NamedTuple):
    duration: float
    end_offsets: list[tuple[int, float]]
    job_mask: int


class PlanSearch:
    def __init__(
        self,
        jobs: Sequence[ModelJob],
        tape: TapeModel,
        sites: Mapping[str, SiteSlots],
        file_groups: Sequence[FileGroup],
        plan: Plan,
    ) -> None:
        self.jobs, self._tape, self._sites = jobs, tape, sites
        self._mounts: dict[tuple[str, int, int, int | None], _Mount] = {}
        self._file_groups = file_groups
        self.plan = plan
        self._ready_times = self._simulate_tape(plan)
        self._site_costs = self._simulate_sites(self._ready_times)
        self.cost = self._sum_costs(self._site_costs)

    def _get_mount(self, cartridge: str, sharing_mask: int, served_mask: int, first_index: int | None) -> _Mount:
        """Return the reads of one mount, after earlier ones for `served_mask`. It is for the job `first_index`."""
        mount_key = (cartridge, sharing_mask, served_mask, first_index)
        if mount := self._mounts.get(mount_key):
            return mount
        loads = {index: groups for index in self.plan.tape_order if (groups := self.jobs[index].loads.get(cartridge))}
        ends = {key: 0.0 for index, groups in loads.items() if served_mask >> index & 1 for key in groups}
        duration, indexes = 0.0, [index for index in loads if sharing_mask >> index & 1]
        if first_index is not None:
            duration, indexes = self._tape.positioning_time, [first_index, *indexes]
        for index in indexes:
            unread = {key: time for key, time in loads[index].items() if key not in ends}
            duration += sum(unread.values())
            ends |= dict.fromkeys(unread, duration)
        end_offsets = [
            (index, max(map(ends.__getitem__, groups)))
            for index, groups in loads.items()
            if not served_mask >> index & 1 and groups.keys() <= ends.keys()
        ]
        mount = self._mounts[mount_key] = _Mount(duration, end_offsets, sum(1 << index for index, _ in end_offsets))
        return mount

    def _simulate_tape(self, plan: Plan) -> list[float]:
        """Return when the last file of each job is read."""
        free_times, starts = self._tape.free_times.copy(), []
        served_masks = dict.fromkeys(plan.sharing_masks, 0)
        for cartridge, (drive_index, start) in self._tape.mounts.items():
            mount = self._get_mount(cartridge, plan.sharing_masks.get(cartridge, 0), 0, None)
            free_times[drive_index] += mount.duration
            served_masks[cartridge] = mount.job_mask
            starts.append((start, mount))
        heapq.heapify(free_times)
        for index in plan.tape_order:
            for cartridge in self.jobs[index].loads:
                if not served_masks[cartridge] >> index & 1:
                    mount = self._get_mount(cartridge, plan.sharing_masks[cartridge], served_masks[cartridge], index)
                    served_masks[cartridge] |= mount.job_mask
                    starts.append((heapq.heapreplace(free_times, free_times[0] + mount.duration), mount))
        ready_times = [job.ready_time for job in self.jobs]
        for start, mount in starts:
            for index, offset in mount.end_offsets:
                if start + offset > ready_times[index]:
                    ready_times[index] = start + offset
        return ready_times

    def _simulate_site(self, site: str, order: list[int], ready_times: list[float]) -> _SiteCost:
        """Start each job, in `order`, as soon as it is ready and fits."""
        jobs, (free_count, releases) = self.jobs, self._sites[site]
        events = sorted([*releases, *((ready_times[index], 0) for index in order)])
        waiting, power_sum, weighted_sum = order, 0.0, 0.0
        end_times = dict.fromkeys(order, 0.0)
        while waiting and events:
            time, slot_count = heapq.heappop(events)
            free_count += slot_count
            remaining = []
            for index in waiting:
                if ready_times[index] > time or (job := jobs[index]).slot_count > free_count:
                    remaining.append(index)
                    continue
                free_count -= job.slot_count
                heapq.heappush(events, (end := time + job.runtime, job.slot_count))
                end_times[index] = end
                power_sum += end**_END_EXPONENT
                weighted_sum += end * job.weight
            waiting = remaining
        return _SiteCost(power_sum, weighted_sum, end_times)

    def _simulate_sites(self, ready_times: list[float]) -> dict[str, _SiteCost]:
        return {site: self._simulate_site(site, order, ready_times) for site, order in self.plan.start_orders.items()}

    def _sum_costs(self, site_costs: Mapping[str, _SiteCost]) -> float:
        power_sum, weighted_sum, end_times = 0.0, 0.0, {}
        for cost in site_costs.values():
            power_sum += cost.power_sum
            weighted_sum += cost.weighted_sum
            end_times.update(cost.end_times)
        for weight, indexes in self._file_groups:
            weighted_sum += weight * max(map(end_times.__getitem__, indexes))
        return math.pow(power_sum, 1 / _END_EXPONENT) + weighted_sum

    def try_move(self, generator: random.Random) -> bool:
        """Change one order at random, and keep the change unless it costs more. Return whether it costs less."""
        previous_cost, choice = self.cost, generator.random()
        if len(self.plan.tape_order) < 2 or choice > 0.5:
            self._try_start_move(generator)
        else:
            self._try_tape_plan(self._move_recalls(generator) if choice > 0.1 else self._toggle_sharing(generator))
        return self.cost < previous_cost

    def _choose_group(self, generator: random.Random) -> list[int]:
        """Return jobs with the same cold files. They move together, since the first causes the recalls of all."""
        loads = self.jobs[generator.choice(self.plan.tape_order)].loads
        return [index for index in self.plan.tape_order if self.jobs[index].loads == loads]

    def _move_recalls(self, generator: random.Random) -> Plan:
        group = self._choose_group(generator)
        order = [index for index in self.plan.tape_order if index not in group]
        position = generator.randint(0, len(order))
        return self.plan._replace(tape_order=order[:position] + group + order[position:])

    def _toggle_sharing(self, generator: random.Random) -> Plan:
        group, masks = self._choose_group(generator), self.plan.sharing_masks
        cartridge, bits = generator.choice(list(self.jobs[group[0]].loads)), sum(1 << index for index in group)
        mask = masks[cartridge] & ~bits if masks[cartridge] & bits else masks[cartridge] | bits
        return self.plan._replace(sharing_masks=masks | {cartridge: mask})

    def _try_tape_plan(self, plan: Plan) -> None:
        ready_times = self._simulate_tape(plan)
        site_costs = self._site_costs if ready_times == self._ready_times else self._simulate_sites(ready_times)
        if (cost := self._sum_costs(site_costs)) < self.cost or (
            cost == self.cost and plan.sharing_masks is self.plan.sharing_masks
        ):
            self.plan, self._ready_times, self._site_costs, self.cost = plan, ready_times, site_costs, cost

    def _try_start_move(self, generator: random.Random) -> None:
        site = generator.choice(self.jobs).site
        order = self.plan.start_orders[site].copy()
        source, destination = generator.randrange(len(order)), generator.randrange(len(order))
        if generator.random() < 0.5:
            order.insert(destination, order.pop(source))
        else:
            order[source], order[destination] = order[destination], order[source]
        site_costs = self._site_costs | {site: self._simulate_site(site, order, self._ready_times)}
        if (cost := self._sum_costs(site_costs)) < self.cost:
            self.plan.start_orders[site], self._site_costs, self.cost = order, site_costs, cost
