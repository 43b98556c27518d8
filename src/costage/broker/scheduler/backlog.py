"""The plan for the first waiting jobs: the order in which their cold files are read, and that of their starts.

The plan books nothing. `Prefetcher` and the planning rounds follow it as far as space and guarantees allow.
"""

import math
import random
from collections import defaultdict

from costage.broker.scheduler import plan_search
from costage.broker.scheduler.file_groups import FileGroup, group_files
from costage.broker.scheduler.job_input import JobInput
from costage.broker.scheduler.lifecycle import JobLifecycle
from costage.broker.scheduler.resources import Resources
from costage.broker.scheduler.tape_queue import TapeEstimate
from costage.model.jobs import JobKind

MAX_JOB_COUNT = 96
_MAX_FILE_COUNT = 100_000
_MAX_CARTRIDGE_COUNT = 500
_MODEL_INTERVAL = 2.0
_ARRIVAL_MODEL_INTERVAL = 0.5
"""The time between two models of the cluster while jobs arrive."""
_DELIVERY_TIME = 2.0
"""From the end of a tape read until the file is sealed at every site that waits for it."""
_HOLD_RUNTIMES = 1.6
"""A job pins its files for about this many run times, its fills included."""
_LOAD_EXPONENT = 3
_MAX_TAPE_SCARCITY = 3.0
_SLICE_WORK = 30_000
"""The moves of one slice, times the jobs and reads that each move simulates."""
_FAILED_MOVES_PER_ITEM = 6
"""A search ends after this many moves in a row, for each of its jobs and reads, that gain nothing."""


def _count_slots(job_input: JobInput) -> int:
    return job_input.worker_count * job_input.job.slots_per_worker * (job_input.job.spec.kind is JobKind.COMPUTE)


class Backlog:
    def __init__(self, resources: Resources, lifecycle: JobLifecycle) -> None:
        self._resources = resources
        self._assessments = lifecycle.assessments
        self._generator = random.Random(0)
        self._fair_ids: list[int] = []
        self._first_ids: list[int] = []
        self.start_order: list[int] = []
        self.read_order: list[FileGroup] = []
        self.ready_times: dict[int, float] = {}
        """The planned end of staging, for each job of the model in its order."""
        self.start_times: dict[int, float] = {}
        self.unserved_ids: set[int] = set()
        """The jobs whose reads were due, but could not be prefetched. They request their recalls themselves."""
        self._search: plan_search.PlanSearch | None = None
        self._cold_groups: list[FileGroup] = []
        self._model_time = -math.inf
        self._has_new_job = False
        self._cartridge_count = 0
        """The cartridges of the files that the jobs lack."""
        self._remaining_move_count = self._failed_move_count = 0

    def set_queue(self, fair_ids: list[int], first_ids: list[int]) -> None:
        """Record the waiting jobs in fair-share order, and those that precede all others."""
        self._fair_ids, self._first_ids = fair_ids[:MAX_JOB_COUNT], first_ids
        kept_ids = set(self.start_order).intersection(self._fair_ids)
        self.start_order = [job_id for job_id in self.start_order if job_id in kept_ids]
        self.unserved_ids &= kept_ids
        for rank, job_id in enumerate(self._fair_ids):
            if job_id not in kept_ids:
                self.start_order.insert(rank, job_id)
                self._has_new_job = True
        if self._has_new_job:
            resources, inputs = self._resources, map(self._resources.inputs.get_input, self._fair_ids)
            loads = (item.sum_by_cartridge(resources.index.sealed[item.file_ids] == 0) for item in inputs)
            self._cartridge_count = len(set[str]().union(*loads))

    def may_request_recalls(self, now: float, job_id: int, tape: TapeEstimate) -> bool:
        """Return whether a job may be admitted with cold files, whose recalls then precede the planned reads."""
        if job_id in self._first_ids or job_id in self.unserved_ids:
            return True
        if job_id in self.ready_times:
            return False
        # A new job that claimed cache space now would evict the files of the jobs before it.
        is_contended = bool(self.read_order) or self._cartridge_count > len(tape.free_times)
        if is_contended and self._has_new_job and job_id in self._fair_ids:
            return False
        return tape.next_free_time <= now + self._resources.tape_lead / 2

    def improve_plan(self, now: float) -> None:
        """Run a slice of the search, or continue it on a model of the present state."""
        interval = _ARRIVAL_MODEL_INTERVAL if self._has_new_job else _MODEL_INTERVAL
        if now >= self._model_time + interval:
            self._start_search(now)
        elif search := self._search:
            item_count = len(search.model.jobs) + len(search.model.reads)
            for _ in range(math.ceil(_SLICE_WORK / (item_count + 20))):
                self._remaining_move_count -= 1
                if self._remaining_move_count < 0 or self._failed_move_count > _FAILED_MOVES_PER_ITEM * item_count:
                    self._search = None
                    break
                self._failed_move_count = 0 if search.try_move(self._generator) else self._failed_move_count + 1
            self._publish_plan(search, list(self.ready_times))

    def _publish_plan(self, search: plan_search.PlanSearch, job_ids: list[int]) -> None:
        self.read_order = [self._cold_groups[index] for index in search.list_reads()]
        ready_times = zip(job_ids, search.tape.ready_times, strict=True)
        self.ready_times = {job_id: self._model_time + time for job_id, time in ready_times}
        self.start_times = start_times = {
            job_id: self._model_time + end - job.runtime
            for job_id, end, job in zip(job_ids, search.end_times, search.model.jobs, strict=True)
        }
        planned_ids = iter(sorted(filter(start_times.__contains__, self.start_order), key=start_times.__getitem__))
        self.start_order = [next(planned_ids) if job_id in start_times else job_id for job_id in self.start_order]

    def _list_inputs(self) -> list[JobInput]:
        """Return as many of the first jobs as one slice can model, without those that cannot start at all."""
        inputs, file_count, cartridge_count = [], 0, 0
        for job_id in self._fair_ids:
            if (assessment := self._assessments.get(job_id)) and assessment.estimated_start is not None:
                job_input = self._resources.inputs.get_input(job_id)
                file_count += len(job_input.file_ids)
                cartridge_count += len(job_input.cartridges) * bool(assessment.recall_size)
                if file_count > _MAX_FILE_COUNT or cartridge_count > _MAX_CARTRIDGE_COUNT:
                    break
                inputs.append(job_input)
        return inputs

    def _start_search(self, now: float) -> None:
        policy = self._resources.policy
        self._remaining_move_count = int(policy.search_moves * min((now - self._model_time) / _MODEL_INTERVAL, 1))
        self._model_time, self._has_new_job, self._failed_move_count = now, False, 0
        inputs, tape = self._list_inputs(), self._resources.tape.build_estimate(now)
        if not inputs or tape.next_free_time == math.inf:
            self._search, self.read_order, self.start_order = None, [], self._fair_ids.copy()
            self.ready_times, self.start_times = {}, {}
            return
        new_count = sum(job_input.job.job_id not in self.ready_times for job_input in inputs)
        self._remaining_move_count += policy.search_moves * new_count // 10
        groups = group_files(inputs, self._resources.index)
        self._cold_groups = [group for group in groups if group.cartridge]
        indexes = {job_input.job.job_id: index for index, job_input in enumerate(inputs)}
        job_ids = dict.fromkeys(self._first_ids + (self.start_order if policy.search_moves else self._fair_ids))
        start_order = [indexes[job_id] for job_id in job_ids if job_id in indexes]
        model = self._build_model(now, inputs, groups, tape)
        self._search = plan_search.PlanSearch(model, self._restore_read_order(indexes, tape), start_order)
        self._publish_plan(self._search, list(indexes))

    def _restore_read_order(self, job_indexes: dict[int, int], tape: TapeEstimate) -> list[int]:
        """Order each cold group like the nearest group of its cartridge in the previous plan, or else last."""
        spans = defaultdict(list)
        for rank, group in enumerate(self.read_order):
            spans[group.cartridge].append((int(group.positions[0]), int(group.positions[-1]), rank))
        for group in sorted(self._cold_groups, key=lambda group: min(map(job_indexes.__getitem__, group.job_ids))):
            rank = -1 if group.cartridge in tape.cartridges else len(self.read_order) + len(spans)
            spans.setdefault(group.cartridge, [(0, 0, rank)])

        def find_rank(index: int) -> int:
            position, cartridge = int(self._cold_groups[index].positions[0]), self._cold_groups[index].cartridge
            return min((max(start - position, position - end, 0), rank) for start, end, rank in spans[cartridge])[1]

        return sorted(range(len(self._cold_groups)), key=find_rank)

    def _build_model(
        self, now: float, inputs: list[JobInput], groups: list[FileGroup], tape: TapeEstimate
    ) -> plan_search.Model:
        resources, config, policy = self._resources, self._resources.context.config, self._resources.policy
        indexes = {job_input.job.job_id: index for index, job_input in enumerate(inputs)}
        capacity = max(sum(map(resources.space.estimate_capacity, resources.index.site_bits)), 1)
        byte_weight = policy.space_weight / capacity
        reads, cached_groups = [], []
        for group in groups:
            size, job_indexes = int(group.sizes.sum()), tuple(map(indexes.__getitem__, group.job_ids))
            if group.cartridge:
                span = int(group.positions[0]), int(group.positions[-1]) + 1
                duration = size / config.tape.drive_rate
                reads.append(plan_search.Read(group.cartridge, *span, duration, job_indexes, byte_weight * size))
            else:
                ends = resources.index.retention_ends[group.file_ids] - now
                ends[resources.index.sealed[group.file_ids] == 0] = config.recall_window
                cached_groups.append(
                    plan_search.CachedGroup(float(ends.clip(0).mean()), job_indexes, byte_weight * size)
                )
        positions = {
            queue.name: max(file.position for file in queue.files.values()) + 1
            for queue in resources.tape.list_queues()
        }
        drives = [
            plan_search.Drive(time - now, cartridge, positions.get(cartridge or "", -1))
            for time, cartridge in zip(tape.free_times, tape.cartridges, strict=True)
        ]
        jobs, slot_time = self._add_load_weights(self._build_jobs(now, inputs, tape))
        mount_time = len({read.cartridge for read in reads}) * config.tape.mount_time
        tape_time = (mount_time + sum(read.duration for read in reads)) / len(drives)
        # Where slots are plentiful, an extra mount that starts a job earlier cannot shorten the whole plan.
        tape_scarcity = min(max(tape_time / slot_time, 1), _MAX_TAPE_SCARCITY)
        return plan_search.Model(
            jobs,
            reads,
            cached_groups,
            drives,
            self._build_sites(now),
            config.tape.mount_time,
            config.tape.seek_time,
            _DELIVERY_TIME,
            config.recall_window,
            policy.drive_weight * tape_scarcity**2 / len(drives),
            self._build_shared_groups(inputs, groups, capacity),
        )

    def _build_shared_groups(
        self, inputs: list[JobInput], groups: list[FileGroup], capacity: float
    ) -> list[plan_search.SharedGroup]:
        """Price second replicas: the time for which each site holds a group, less that for which any site does."""
        policy, weights = self._resources.policy, defaultdict[tuple[int, ...], float](float)
        indexes = {job_input.job.job_id: index for index, job_input in enumerate(inputs)}
        for group in groups:
            fraction, site_indexes = int(group.sizes.sum()) / capacity, defaultdict(list)
            for job_id in sorted(group.job_ids):
                site_indexes[self._assessments[job_id].site].append(indexes[job_id])
            for members in site_indexes.values():
                weights[tuple(members)] += policy.duplicate_weight * fraction
            weights[tuple(indexes[job_id] for job_id in sorted(group.job_ids))] -= policy.duplicate_weight * fraction
        predict_runtime = self._resources.runtimes.predict_runtime
        return [
            plan_search.SharedGroup(members, _HOLD_RUNTIMES * predict_runtime(inputs[members[0]]), weight)
            for members, weight in weights.items()
            if len(members) > 1 and weight
        ]

    def _build_jobs(self, now: float, inputs: list[JobInput], tape: TapeEstimate) -> list[plan_search.ModelJob]:
        resources, jobs = self._resources, []
        weights = [1 / math.sqrt(1 + rank) for rank in range(len(inputs))]
        scale = resources.policy.turnaround_weight / sum(weights)
        for job_input, weight in zip(inputs, weights, strict=True):
            job, assessment = job_input.job, self._assessments[job_input.job.job_id]
            ready_at = assessment.ready_at
            if job_input.sum_cold_size(resources.index):
                is_recalling = resources.index.is_recalling[job_input.file_ids]
                ready_at = tape.estimate_end(job_input.sum_by_cartridge(is_recalling), {})
            if job.job_id not in resources.table.bookings:
                ready_at = max(ready_at, now + self._estimate_fill_time(job_input, str(assessment.site)))
            jobs.append(
                plan_search.ModelJob(
                    site=str(assessment.site),
                    slot_count=_count_slots(job_input),
                    runtime=resources.runtimes.predict_runtime(job_input) * bool(job_input.worker_count),
                    ready_time=max(ready_at - now, 0),
                    weight=scale * weight,
                    is_first=job.job_id in self._first_ids,
                )
            )
        return jobs

    def _estimate_fill_time(self, job_input: JobInput, site: str) -> float:
        index, links = self._resources.index, self._resources.context.config.links
        size = int(job_input.sizes[index.sealed[job_input.file_ids] & index.site_bits[site] == 0].sum())
        rate = max((link.rate for link in links if site in link.sites), default=math.inf)
        return size and _DELIVERY_TIME + size / rate

    def _add_load_weights(self, jobs: list[plan_search.ModelJob]) -> tuple[list[plan_search.ModelJob], float]:
        """Favor early work at the busiest sites, where any delay costs a run time. Also return the largest load."""
        config, loads = self._resources.context.config, defaultdict[str, float](float)
        shares = [job.slot_count / max(config.get_site(job.site).slots, 1) for job in jobs]
        # A large job also takes the slots that no other job fits into.
        works = [job.runtime * min(share * (1 + share), 1) for job, share in zip(jobs, shares, strict=True)]
        for job, work in zip(jobs, works, strict=True):
            loads[job.site] += work
        max_load = max(*loads.values(), 1e-3)
        scale = self._resources.policy.load_weight / max_load ** (_LOAD_EXPONENT + 1)
        return [
            job._replace(weight=job.weight + scale * work * loads[job.site] ** _LOAD_EXPONENT)
            for job, work in zip(jobs, works, strict=True)
        ], max_load

    def _build_sites(self, now: float) -> dict[str, plan_search.SiteSlots]:
        releases = defaultdict(list)
        for booking, end in self._resources.get_timeline(now).expected_ends.items():
            releases[booking.site].append((end - now, _count_slots(booking.job_input)))
        return {
            site.name: plan_search.SiteSlots(
                site.slots - sum(count for _, count in releases[site.name]), releases[site.name]
            )
            for site in self._resources.context.config.sites
        }
