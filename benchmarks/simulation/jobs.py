"""A model of the workers of one attempt."""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from benchmarks.simulation.outputs import OutputModel
from costage.model.jobs import (
    STARVATION_CODE,
    TASKS_LOST_CODE,
    JobPlan,
    JobState,
    Notice,
    NoticeKind,
    compute_reserved_rate,
    find_stop_notice,
)
from costage.model.records import ReplicaState
from costage.model.state import ClusterState
from costage.model.tasks import decode_task_set, encode_task_set, list_unfinished_tasks
from costage.protocol.api.service_api import JobReport

_MAX_PENDING_SAVE_COUNT = 4
"""Of one worker, as in the supervisor."""


class JobProfile(NamedTuple):
    """What a job's command does, which the broker does not know."""

    task_times: Sequence[float]
    task_file_indexes: Sequence[Sequence[int]]
    task_sizes: Sequence[float]
    """The bytes that each task requests."""
    disk_factor: float = 1.0
    link_factor: float = 1.0
    """The bytes that disks read and that links carry for each requested byte."""
    output_fraction: float = 0.0
    startup_time: float = 0.0
    remote_wait_time: float = 0.0
    """The wait of a share whose first file is remote. The first data of a task is loaded ahead."""
    starvation_timeout: float = math.inf
    wait_fraction: float = 0.0
    """The part of its time that a worker waits for the read path although disks and links keep up."""
    stalled_tasks: frozenset[int] = frozenset()
    """The tasks that get no data in the first attempt, and so starve after `starvation_timeout`."""


@dataclass
class TaskRun:
    start_time: float
    remaining_time: float
    rates: dict[str, float]
    """By source site, the requested bytes a second."""
    wait_time: float = 0.0
    end_time: float = math.inf


class JobRun:
    def __init__(
        self, state: ClusterState, plan: JobPlan, profile: JobProfile, outputs: OutputModel, previous: "JobRun | None"
    ) -> None:
        self.earlier_tasks: dict[int, TaskRun] = previous.earlier_tasks | previous.exited if previous else {}
        self._state, self.plan, self.profile, self._outputs = state, plan, profile, outputs
        self._job = state.jobs[plan.job_id]
        self._unstarted = set(list_unfinished_tasks(self._job, state.job_statuses[plan.job_id]))
        self._startable = sorted(self._unstarted, reverse=True)
        self._width, self._grant_version = self._job.worker_count, 0
        self.running: dict[int, TaskRun] = {}
        self.exited: dict[int, TaskRun] = {}
        self._finished: list[int] = []
        self._stopped: list[int] = []
        self._stalled_tasks = frozenset[int]() if plan.attempt else profile.stalled_tasks
        self._starved_time = self._read_size = 0.0
        self._notices: tuple[Notice, ...] = ()
        self.state = JobState.RUNNING
        self.has_news = self.has_remote_reads = self._is_revoked = False

    def sum_rates(self) -> dict[str, float]:
        rates: dict[str, float] = {}
        for task in self.running.values():
            for source, rate in task.rates.items():
                rates[source] = rates.get(source, 0) + rate
        return rates

    def count_workers(self) -> int:
        if self._job.spec.files_per_task:
            return len(self.running)
        quotient, remainder = divmod(self._job.worker_count, len(self.profile.task_times))
        return sum(quotient + (index < remainder) for index in self.running)

    def _list_file_ids(self, task_index: int) -> list[int]:
        return [self._job.file_ids[index] for index in self.profile.task_file_indexes[task_index]]

    def _compute_rates(self, index: int) -> dict[str, float]:
        plan, file_ids = self.plan, self._list_file_ids(index)
        rate = self.profile.task_sizes[index] / self.profile.task_times[index]
        counts = Counter(plan.remote_sources.get(file_id, plan.site) for file_id in file_ids)
        self.has_remote_reads |= bool(counts.keys() - {plan.site})
        return {source: rate * count / len(file_ids) for source, count in counts.items()}

    def _start_tasks(self, now: float) -> None:
        plan, profile = self.plan, self.profile
        # A worker whose saves wait starts no further task, and keeps its slot.
        saving_count = len(self.exited) - len(self._finished) - len(self._stopped)
        width = min(self._width, (_MAX_PENDING_SAVE_COUNT + 1) * self._width - saving_count)
        while self._startable and len(self.running) < width:
            self._unstarted.remove(index := self._startable.pop())
            for file_id in (file_ids := self._list_file_ids(index)):
                replica = self._state.files.get_replica(file_id, plan.remote_sources.get(file_id, plan.site))
                assert replica and replica.state is ReplicaState.SEALED, f"job {plan.job_id} lacks file {file_id}"
            is_remote = not self._job.spec.files_per_task and any(key in plan.remote_sources for key in file_ids[:1])
            wait_time = profile.remote_wait_time * is_remote
            run_time = profile.starvation_timeout if index in self._stalled_tasks else profile.task_times[index]
            duration = profile.startup_time + wait_time + run_time
            self.running[index] = TaskRun(now + profile.startup_time, duration, self._compute_rates(index), wait_time)

    def follow_state(self, now: float) -> None:
        state, job = self._state, self._job
        status = state.job_statuses[job.job_id]
        if status.state.is_final or find_stop_notice(status.notices, job.spec.on_revoke):
            is_revoked = any(notice.kind is NoticeKind.REVOKED for notice in status.notices)
            self.state, self.running = JobState.REVOKED if is_revoked else status.state, {}
            return
        if job.job_id in self._outputs.errors:
            self.state, self.running = JobState.FAILED, {}
            return
        if self.plan is not state.job_plans[job.job_id]:
            self.plan = state.job_plans[job.job_id]
            for index, task in self.running.items():
                task.rates = self._compute_rates(index)
        if job.spec.files_per_task and (grant := state.task_grants[job.job_id]).version != self._grant_version:
            self._width, self._grant_version, self.has_news = grant.width, grant.version, True
            self._startable = sorted(decode_task_set(grant.ready_tasks) & self._unstarted, reverse=True)
        self._start_tasks(now)

    def advance(self, now: float, duration: float, speed: float) -> None:
        """Run from `now` for `duration`, in which the workers get `speed` of the data rate that they need."""
        speed *= 1 - self.profile.wait_fraction
        reserved_rate = compute_reserved_rate(self.plan.rate, self._state.job_statuses[self._job.job_id].notices)
        self._starved_time = (self._starved_time + duration) * (speed * self._job.rate < 0.5 * reserved_rate)
        if self._starved_time > self.profile.starvation_timeout and not self._is_revoked:
            self._notices += (Notice(NoticeKind.REVOKED, STARVATION_CODE, f"a worker got {speed:.0%} of its rate"),)
            self._is_revoked = True
        self._read_size += speed * duration * sum(self.sum_rates().values())
        while self.running and duration > 0:
            step = min(duration, min(task.remaining_time for task in self.running.values()) / max(speed, 1e-9))
            now, duration = now + step, duration - step
            for index, task in list(self.running.items()):
                task.remaining_time -= speed * step
                task.wait_time += (1 - speed) * step
                if task.remaining_time <= 1e-9:
                    task.end_time, self.exited[index], self.has_news = now, self.running.pop(index), True
                    (self._stop_task if index in self._stalled_tasks else self._save_outputs)(index)
            self._start_tasks(now)

    def _stop_task(self, index: int) -> None:
        reason = f"in task {index}, a worker got no data"
        self._notices += (Notice(NoticeKind.TASK_REVOKED, STARVATION_CODE, reason, self._job.rate, index),)
        self._stopped.append(index)
        self._end_if_finished()

    def _end_if_finished(self) -> None:
        has_results = len(self._finished) + len(self._stopped) == len(self.exited)
        if has_results and not (self._unstarted or self.running) and self.state is JobState.RUNNING:
            self.state = JobState.REVOKED if self._stopped else JobState.COMPLETED

    def _save_outputs(self, index: int) -> None:
        def finish_task() -> None:
            self._finished.append(index)
            self._end_if_finished()

        if size := int(self.profile.output_fraction * self.profile.task_sizes[index]):
            self._outputs.save_output(self.plan, size, finish_task)
        else:
            finish_task()

    def build_report(self) -> JobReport:
        self.has_news, held_count = False, self.count_workers()
        return JobReport(
            self.plan.job_id,
            self.plan.attempt,
            self.state,
            reason_code=TASKS_LOST_CODE if self._stopped and self.state is JobState.REVOKED else "",
            failed_worker_indexes=tuple(self._stopped) if self.state.is_final else (),
            reason=self._outputs.errors.get(self.plan.job_id, ""),
            notices=self._notices,
            finished_tasks=encode_task_set(self._finished),
            exited_tasks=encode_task_set(self.exited),
            held_worker_count=max(held_count, self._width) if self._job.spec.files_per_task else held_count,
            grant_version=self._grant_version,
            read_size=round(self._read_size),
        )
