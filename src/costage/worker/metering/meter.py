"""The supervisor's meter: adds up each worker's counters, issues the notices, and reports to the agent."""

import contextlib
import os
import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from costage.client.counters import MOUNT_NAME, Counters, create_counter_directory
from costage.client.starvation import (
    FAULT_CAUSES,
    SAMPLE_INTERVAL,
    SHORTFALL_FRACTION,
    TOTAL_COUNT,
    Cause,
    RateMeter,
    Totals,
    add_increments,
    subtract_totals,
)
from costage.model.jobs import (
    NOTICE_PERIOD,
    STARVATION_CODE,
    Notice,
    NoticeKind,
    RevokePolicy,
    WorkerUsage,
    compute_reserved_rate,
    find_stop_notice,
)
from costage.protocol.api.pilot_api import HEARTBEAT_INTERVAL, Share
from costage.protocol.api.worker_api import Reservation
from costage.worker.errors import ShareError
from costage.worker.metering.mount_waits import is_waiting_for_mount
from costage.worker.metering.usage import measure_descendants
from costage.worker.pilot.link import AgentLink
from costage.worker.process.starved_task import StarvedTask

_HEARTBEAT_TIMEOUT = 0.4
_MOUNT_START_TIME = 20.0
"""Until the mount's first heartbeat. Its imports may come from a cold network file system."""
_OBSERVATION_INTERVAL = 0.025
"""The mean. 400 observations give the waiting in a starvation window with a standard error of at most 2.5%."""
_STOPPED_REPORT_COUNT = 5
_ZERO_TOTALS = (0.0,) * TOTAL_COUNT


class _Worker:
    """One holder of the reserved rate."""

    def __init__(self) -> None:
        self.meter = RateMeter()
        self.totals: Totals = _ZERO_TOTALS
        self.process_totals: dict[Counters, Totals] = {}
        """As of the previous sample."""
        self.recent_rate = 0.0
        self.baseline: Totals = _ZERO_TOTALS
        """The totals when `meter` was created."""
        self.observed_wait_time = 0.0
        """For its mount, outside the mount's handlers. It is not in `totals` yet."""

    def take_sample(self, duration: float, is_mount_stalled: bool) -> None:
        # Requests for a stalled mount wait in the kernel, where no process counts them.
        increments: list[Totals] = [
            [duration * (is_mount_stalled and index == Cause.MOUNT) for index in range(TOTAL_COUNT)]
        ]
        for counters, previous_totals in self.process_totals.items():
            self.process_totals[counters] = list(counters.totals)
            increments.append(subtract_totals(self.process_totals[counters], previous_totals))
        totals = list(add_increments(self.totals, increments, duration))
        read_size, *wait_times = subtract_totals(totals, self.totals)
        added_time = min(self.observed_wait_time, max(duration - sum(wait_times), 0.0))
        totals[Cause.ROUND_TRIP] += added_time
        self.observed_wait_time = min(self.observed_wait_time - added_time, duration)
        self.totals, self.recent_rate = totals, read_size / duration

    def restart_meter(self) -> None:
        self.meter, self.baseline = RateMeter(), self.totals

    def find_violation(self, now: float, rate: float) -> Notice | None:
        return self.meter.find_violation(now, subtract_totals(self.totals, self.baseline), rate, self.get_detail)

    def get_detail(self, now: float, cause: Cause) -> str:
        return max((counters.get_detail(now, cause) for counters in self.process_totals), key=len, default="")


@dataclass
class _ShareState:
    reaper_id: int
    workers: list[_Worker]
    is_running: bool = True
    resumed_at: float = field(default_factory=time.monotonic)
    run_time: float = 0.0
    """Until `resumed_at`."""
    cpu_time: float = 0.0
    peak_memory_size: int = 0
    stopped_counts: dict[int, int] = field(default_factory=dict)
    """By process id, the number of consecutive reports at which the process was stopped."""
    task_index: int | None = None
    """While its commands run."""
    starvation: StarvedTask | None = None


class SupervisorMeter:
    """Runs in its own thread, between `start` and `close`."""

    def __init__(
        self,
        reservation: Reservation,
        link: AgentLink,
        on_notice: Callable[[int, Notice], None],
        task_grace_period: float | None = None,
    ) -> None:
        """`on_notice` receives each notice that this meter issues, after the index of its share.

        With `task_grace_period`, the meter stops a starved task. Without, starvation revokes the job.
        """
        self._task_grace_period = None if reservation.on_revoke is RevokePolicy.CONTINUE else task_grace_period
        self._task_lock = threading.Lock()
        """No signal for a starved task may reach its worker's next task."""
        self.directory = create_counter_directory(os.urandom(16).hex())
        self.stop_notice: Notice | None = None
        self.stop_notice_at = 0.0
        self.on_stop_notice: Callable[[], None] = lambda: None
        self._reservation = reservation
        self._link = link
        self._on_notice = on_notice
        self._shares: dict[int, _ShareState] = {}
        self._workers: dict[str, _Worker] = {}
        self._counters: dict[str, Counters] = {}
        self._notices: list[Notice] = []
        self._mounts: dict[int, tuple[int, Callable[[], bool]]] = {}
        self._first_heartbeat_deadline = 0.0
        self._observed_at = time.monotonic()
        self._is_closed = threading.Event()
        self._thread = threading.Thread(target=self._take_samples, name="costage-meter", daemon=True)

    def add_share(self, share: Share, reaper_id: int) -> None:
        workers = {f"{share.index}.{index}": _Worker() for index in range(share.thread_count)}
        self._workers |= workers
        self._shares[share.index] = _ShareState(reaper_id, list(workers.values()))

    @contextlib.contextmanager
    def measure_task(self, share_index: int, task_index: int) -> Iterator[None]:
        """Raise ShareError at the end of the block if the task has starved, since it may have skipped input."""
        share = self._shares[share_index]
        with self._task_lock:
            for worker in share.workers if share.starvation else ():
                worker.restart_meter()
            share.resumed_at, share.is_running = time.monotonic(), True
            share.task_index, share.starvation = task_index, None
        try:
            yield
        finally:
            with self._task_lock:
                share.task_index = None
                self.finish_share(share_index)
            if share.starvation:
                raise ShareError(STARVATION_CODE, share.starvation.notice.reason)

    def finish_share(self, share_index: int, peak_memory_size: int = 0) -> None:
        """Issue no more notices for a share whose commands have ended."""
        share = self._shares[share_index]
        share.peak_memory_size = max(share.peak_memory_size, peak_memory_size)
        share.is_running, share.run_time = False, _compute_run_time(share)

    def watch_mount(self, share_indexes: list[int], is_running: Callable[[], bool]) -> None:
        self._first_heartbeat_deadline = time.monotonic() + _MOUNT_START_TIME
        self._mounts |= dict.fromkeys(share_indexes, (share_indexes[0], is_running))

    def start(self) -> None:
        self._link.report_usages(self.list_usages())
        self._thread.start()

    def close(self) -> None:
        self._is_closed.set()
        self._thread.join()
        for share_index, share in self._shares.items():
            for worker in share.workers:
                if not self._notices and (notice := worker.meter.find_final_shortfall(self._get_rate())):
                    self._issue_notice(share_index, notice)
        shutil.rmtree(self.directory.path, ignore_errors=True)

    def _get_rate(self) -> float:
        return compute_reserved_rate(self._reservation.rate, self._notices)

    def _take_samples(self) -> None:
        sampled_at = reported_at = time.monotonic()
        is_closed = False
        while not is_closed:
            is_closed = self._observe_until_next_sample()
            now = time.monotonic()
            for notice in self.directory.read_new_notices():
                self._record_notice(notice)
            self._open_new_counters()
            with self._task_lock:
                self._check_workers(now, now - sampled_at)
            sampled_at = now
            if is_closed or now // HEARTBEAT_INTERVAL > reported_at // HEARTBEAT_INTERVAL:
                reported_at = now
                self._check_processes()
                self._link.report_usages(self.list_usages())

    def _observe_until_next_sample(self) -> bool:
        """Return whether the meter is closed. Random intervals cannot follow the period of a CPU quota."""
        end_time = (time.monotonic() // SAMPLE_INTERVAL + 1) * SAMPLE_INTERVAL
        while (delay := end_time - time.monotonic()) > 0:
            if self._is_closed.wait(
                min(delay, random.uniform(0, 2 * _OBSERVATION_INTERVAL) if self._mounts else delay)
            ):
                return True
            previous_time, self._observed_at = self._observed_at, time.monotonic()
            self._observe_callers(min(self._observed_at - previous_time, SAMPLE_INTERVAL))
        return False

    def _observe_callers(self, duration: float) -> None:
        min_rate = SHORTFALL_FRACTION * self._get_rate()
        for share_index, (first_share_index, _) in list(self._mounts.items()):
            heartbeat = self._counters.get(f"{MOUNT_NAME}{first_share_index}-0")
            for worker in self._shares[share_index].workers:
                if heartbeat and worker.recent_rate < min_rate:
                    worker.observed_wait_time += duration * any(
                        is_waiting_for_mount(each.caller_ids, heartbeat.process_id) for each in worker.process_totals
                    )

    def _open_new_counters(self) -> None:
        for file_name in self.directory.list_file_names():
            if file_name not in self._counters:
                with contextlib.suppress(OSError):
                    counters = self._counters[file_name] = self.directory.open_counters(file_name)
                    if worker := self._workers.get(file_name.partition("-")[0]):
                        worker.process_totals[counters] = _ZERO_TOTALS

    def _is_mount_stalled(self, now: float, first_share_index: int, is_running: Callable[[], bool]) -> bool:
        heartbeat = self._counters.get(f"{MOUNT_NAME}{first_share_index}-0")
        heartbeat_at = (heartbeat and heartbeat.updated_at) or self._first_heartbeat_deadline
        return now - heartbeat_at > _HEARTBEAT_TIMEOUT and is_running()

    def _check_workers(self, now: float, duration: float) -> None:
        for share_index, share in self._shares.items():
            mount = self._mounts.get(share_index)
            # After a pause of the whole machine, the mount has had no time to run either.
            is_mount_stalled = (
                mount is not None and duration < HEARTBEAT_INTERVAL and self._is_mount_stalled(now, *mount)
            )
            for worker in share.workers:
                worker.take_sample(duration, is_mount_stalled and share.is_running)
                rate = self._get_rate() * (share.is_running and not share.starvation)
                if rate and (notice := worker.find_violation(now, rate)):
                    self._handle_violation(now, share_index, notice)
            if share.starvation and share.task_index is not None and not self.stop_notice:
                share.starvation.send_signals(now)
                if share.starvation.has_survived(now):
                    self._issue_notice(share_index, share.starvation.notice)

    def _handle_violation(self, now: float, share_index: int, notice: Notice) -> None:
        share = self._shares[share_index]
        if notice.kind is NoticeKind.REVOKED and self._task_grace_period is not None and share.task_index is not None:
            # A mounted read only blocks, so the signal is the notice.
            terminate_at = now + NOTICE_PERIOD * (share_index not in self._mounts)
            share.starvation = StarvedTask(notice, share.reaper_id, terminate_at, self._task_grace_period)
            reason = f"in task {share.task_index}, {notice.reason}"
            notice = Notice(NoticeKind.TASK_REVOKED, notice.reason_code, reason, self._get_rate(), share.task_index)
        self._issue_notice(share_index, notice)

    def _check_processes(self) -> None:
        for share_index, share in self._shares.items():
            usage = measure_descendants(share.reaper_id)
            share.cpu_time = max(share.cpu_time, usage.cpu_time)
            share.peak_memory_size = max(share.peak_memory_size, usage.memory_size)
            share.stopped_counts = {key: share.stopped_counts.get(key, 0) + 1 for key in usage.stopped_ids}
            if max(share.stopped_counts.values(), default=0) == _STOPPED_REPORT_COUNT:
                reason = f"a signal has stopped a process of worker {share_index}"
                self._issue_notice(share_index, Notice(NoticeKind.WARNING, "worker_stopped", reason, self._get_rate()))

    def _issue_notice(self, share_index: int, notice: Notice) -> None:
        self._on_notice(share_index, notice)
        self._record_notice(notice)
        self.directory.append_notice(notice)

    def _record_notice(self, notice: Notice) -> None:
        if notice not in self._notices:
            self._notices.append(notice)
            self._link.report_notice(notice)
        if not self.stop_notice:
            self.stop_notice_at = time.monotonic()
            self.stop_notice = find_stop_notice([notice], self._reservation.on_revoke)
            self.on_stop_notice()

    def list_usages(self) -> list[WorkerUsage]:
        return [_build_usage(index, share) for index, share in self._shares.items()]


def _compute_run_time(share: _ShareState) -> float:
    return share.run_time + (time.monotonic() - share.resumed_at) * share.is_running


def _build_usage(index: int, share: _ShareState) -> WorkerUsage:
    totals = list(map(sum, zip(*(worker.totals for worker in share.workers), strict=True)))
    return WorkerUsage(
        index=index,
        read_size=int(totals[0]),
        wait_time=sum(totals[1:]) / len(share.workers),
        fault_wait_time=sum(totals[cause] for cause in FAULT_CAUSES) / len(share.workers),
        state="running" if share.is_running else "idle",
        run_time=_compute_run_time(share),
        cpu_time=share.cpu_time,
        peak_memory_size=share.peak_memory_size,
    )
