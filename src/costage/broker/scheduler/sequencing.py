"""The order of a planning round: the fair-share order, with its first jobs permuted by the plan search."""

import math
import random
from collections import Counter, defaultdict

import numpy as np

from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.lifecycle import JobLifecycle
from costage.broker.scheduler.plan_search import FileGroup, ModelJob, Plan, PlanSearch, SiteSlots, TapeModel
from costage.broker.scheduler.resources import Resources
from costage.broker.scheduler.tape_queue import TapeEstimate
from costage.broker.storage.space import Integers
from costage.model.jobs import JobKind

WINDOW_JOB_COUNT = 96
_MOVES_PER_SLICE = 150
_FAILED_MOVES_PER_JOB = 6
"""A search ends after this many moves in a row, for each of its jobs, that gain nothing."""


def _merge_order(previous_ids: list[int], job_ids: list[int]) -> list[int]:
    """Return `job_ids` in the order of `previous_ids`. A new job keeps its position in `job_ids`."""
    kept_ids = set(previous_ids).intersection(job_ids)
    order = [job_id for job_id in previous_ids if job_id in kept_ids]
    for position, job_id in enumerate(job_ids):
        if job_id not in kept_ids:
            order.insert(position, job_id)
    return order


class Sequencer:
    def __init__(self, resources: Resources, lifecycle: JobLifecycle) -> None:
        self._resources = resources
        self._lifecycle = lifecycle
        self._generator = random.Random(0)
        self._window_ids: list[int] = []
        self._tape_order: list[int] = []
        self._start_order: list[int] = []
        self._sharing: dict[tuple[int, str], bool] = {}
        self._search: tuple[PlanSearch, list[int]] | None = None
        self._remaining_move_count = self._failed_move_count = 0
        self._first_ids: dict[str | None, int] = {}
        """By fair share, each site's first job that waits to start; under None, the first that waits for admission."""
        self.protected_ids: list[int] = []
        self._overtake_counts: Counter[int] = Counter()

    def order_jobs(self, fair_ids: list[int], cold_ids: set[int], claimant_ids: list[int]) -> list[int]:
        """Return the order in which to plan the waiting jobs. Those of `cold_ids` need further recalls."""
        self._window_ids = window_ids = fair_ids[:WINDOW_JOB_COUNT]
        has_search = bool(self._resources.policy.search_moves)
        self._tape_order = _merge_order(self._tape_order * has_search, window_ids)
        self._start_order = _merge_order(self._start_order * has_search, window_ids)
        self.protected_ids = self._list_protected_jobs(fair_ids)
        order = [
            *self._list_predecessors(fair_ids),
            *self.protected_ids,
            *(job_id for job_id in claimant_ids if job_id in fair_ids),
            *(job_id for job_id in self._start_order if job_id not in cold_ids),
            *self._tape_order,
            *fair_ids,
        ]
        statuses = self._resources.context.state.job_statuses
        return sorted(dict.fromkeys(order), key=lambda job_id: -statuses[job_id].priority)

    def _list_predecessors(self, fair_ids: list[int]) -> list[int]:
        """Return the staging jobs that precede a protected job of their site, whose estimate must include them."""
        assessments, job_ids = self._lifecycle.assessments, []
        sites = {site for site, job_id in self._first_ids.items() if site and job_id in self.protected_ids}
        for job_id in fair_ids:
            if (assessment := assessments.get(job_id)) and assessment.site in sites:
                if job_id in self.protected_ids:
                    sites.remove(assessment.site)
                elif assessment.reason.code == "staging":
                    job_ids.append(job_id)
        return job_ids

    def _list_protected_jobs(self, fair_ids: list[int]) -> list[int]:
        policy, self._first_ids = self._resources.policy, {}
        for job_id in fair_ids:
            if assessment := self._lifecycle.assessments.get(job_id):
                if assessment.reason.is_start_shortage:
                    self._first_ids.setdefault(assessment.site, job_id)
                elif assessment.reason.code in ("tape", "cache"):
                    self._first_ids.setdefault(None, job_id)
        counts = self._overtake_counts = Counter({job_id: self._overtake_counts[job_id] for job_id in fair_ids})
        first_site = next(filter(None, self._first_ids), "")
        limits = {None: policy.admission_overtakes, first_site: 0}
        return [
            job_id
            for site, job_id in self._first_ids.items()
            if counts[job_id] >= limits.get(site, policy.start_overtakes)
        ]

    def record_progress(self, job_id: int, site: str | None) -> None:
        """The job has started at `site`; with None, it has been admitted."""
        if (first_id := self._first_ids.get(site, job_id)) != job_id:
            self._overtake_counts[first_id] += 1

    def start_search(self, now: float) -> None:
        """Continue from the present orders, on a model of the present state."""
        resources, assessments = self._resources, self._lifecycle.assessments
        job_ids = [job_id for job_id in self._window_ids if job_id in assessments and assessments[job_id].site]
        tape, self._search = resources.tape.build_estimate(now), None
        if len(job_ids) < 2 or not resources.policy.search_moves or tape.next_free_time == math.inf:
            return
        inputs = list(map(resources.inputs.get_input, job_ids))
        group_keys = self._compute_group_keys(inputs)
        jobs, file_groups = self._build_jobs(now, inputs, group_keys, tape), self._build_file_groups(inputs, group_keys)
        mounts = {cartridge: (tape.drive_indexes[cartridge], end - now) for cartridge, end in tape.end_times.items()}
        model = TapeModel([time - now for time in tape.free_times], resources.tape.positioning_time, mounts)
        plan = self._build_plan(job_ids, jobs)
        self._search = PlanSearch(jobs, model, self._build_sites(now), file_groups, plan), job_ids
        self._remaining_move_count, self._failed_move_count = resources.policy.search_moves, 0

    def _build_plan(self, job_ids: list[int], jobs: list[ModelJob]) -> Plan:
        indexes = {job_id: index for index, job_id in enumerate(job_ids)}
        self._start_order = _merge_order(self._start_order, job_ids)
        self._tape_order = _merge_order(self._tape_order, job_ids)
        plan = Plan([], defaultdict(list), defaultdict(int))
        for index in map(indexes.__getitem__, self._start_order):
            plan.start_orders[jobs[index].site].append(index)
        for index in map(indexes.__getitem__, self._tape_order):
            plan.tape_order.extend([index] * bool(jobs[index].loads))
            for cartridge, groups in jobs[index].loads.items():
                is_shared = self.should_share_mount(job_ids[index], cartridge, sum(groups.values()))
                plan.sharing_masks[cartridge] |= is_shared << index
        return plan

    def should_share_mount(self, job_id: int, cartridge: str, read_time: float) -> bool:
        """Return whether to read the job's files on `cartridge` while it is mounted for another job."""
        is_short = read_time <= self._resources.policy.shared_mounts * self._resources.tape.positioning_time
        return self._resources.policy.shares_mounts and self._sharing.get((job_id, cartridge), is_short)

    def _compute_group_keys(self, inputs: list[JobInput]) -> list[Integers]:
        """Return a key for each file of each job. Files have equal keys if the same jobs need them."""
        all_ids = np.sort(np.concatenate([job_input.file_ids for job_input in inputs]))
        keys, positions = np.zeros(len(all_ids), np.int64), [all_ids.searchsorted(item.file_ids) for item in inputs]
        for job_positions in positions:
            keys[job_positions] ^= self._generator.getrandbits(62)
        return [keys[job_positions] for job_positions in positions]

    def _build_file_groups(self, inputs: list[JobInput], group_keys: list[Integers]) -> list[FileGroup]:
        sizes: dict[int, float] = {}
        members = defaultdict(list)
        for index, job_input in enumerate(inputs):
            keys, positions = np.unique(group_keys[index], return_inverse=True)
            for key, size in zip(keys.tolist(), np.bincount(positions, job_input.sizes).tolist(), strict=True):
                sizes[key] = size
                members[key].append(index)
        scale = self._resources.policy.space_weight / max(sum(sizes.values()), 1)
        largest_keys = sorted(sizes, key=sizes.__getitem__)[-WINDOW_JOB_COUNT:]
        return [FileGroup(scale * sizes[key], members[key]) for key in largest_keys]

    def _build_jobs(
        self, now: float, inputs: list[JobInput], group_keys: list[Integers], tape: TapeEstimate
    ) -> list[ModelJob]:
        resources, loads = self._resources, []
        for job_input, keys in zip(inputs, group_keys, strict=True):
            is_cold = resources.index.find_cold_files(job_input.file_ids)
            loads.append(job_input.sum_read_times(is_cold, keys[is_cold], resources.context.config.tape.drive_rate))
        ready_times = [
            tape.estimate_end(job_input.sum_by_cartridge(resources.index.is_recalling[job_input.file_ids]), {})
            for job_input in inputs
        ]
        weights = [1 / math.sqrt(1 + rank) for rank in range(len(inputs))]
        scale = resources.policy.turnaround_weight / sum(weights)
        return [
            ModelJob(
                site=str(self._lifecycle.assessments[job_input.job.job_id].site),
                slot_count=job_input.worker_count
                * job_input.job.slots_per_worker
                * (job_input.job.spec.kind is JobKind.COMPUTE),
                runtime=resources.runtimes.predict_runtime(job_input) * bool(job_input.worker_count),
                ready_time=max(ready_times[index] - now, 0),
                weight=scale * weights[index],
                loads=loads[index],
            )
            for index, job_input in enumerate(inputs)
        ]

    def _build_sites(self, now: float) -> dict[str, SiteSlots]:
        ends = self._resources.get_timeline(now).expected_ends
        sites = {}
        for site in self._resources.context.config.sites:
            releases = sorted(
                (end - now, booking.job_input.worker_count * booking.job.slots_per_worker)
                for booking, end in ends.items()
                if booking.site == site.name and booking.job.spec.kind is JobKind.COMPUTE
            )
            sites[site.name] = SiteSlots(site.slots - sum(count for _, count in releases), releases)
        return sites

    def run_slice(self) -> None:
        if self._search is None:
            return
        search, job_ids = self._search
        for _ in range(_MOVES_PER_SLICE):
            self._remaining_move_count -= 1
            self._failed_move_count = 0 if search.try_move(self._generator) else self._failed_move_count + 1
            if not self._remaining_move_count or self._failed_move_count > _FAILED_MOVES_PER_JOB * len(job_ids):
                self._search = None
                break
        tape_order, start_orders, sharing_masks = search.plan
        self._tape_order = [job_ids[index] for index in tape_order]
        # Sites alternate, so that none has precedence on shared links and servers.
        positions = {
            job_ids[index]: position for order in start_orders.values() for position, index in enumerate(order)
        }
        self._start_order = sorted(positions, key=positions.__getitem__)
        self._sharing = {
            (job_ids[index], cartridge): bool(sharing_masks[cartridge] >> index & 1)
            for index in tape_order
            for cartridge in search.jobs[index].loads
        }
