"""Runs a workload of the main benchmark on the cluster model."""

import math
import random
from collections import deque
from typing import Any, NamedTuple

from msgspec.structs import replace

from benchmarks.goodput.record import JobResult, RunRecord
from benchmarks.goodput.spools import limit_spools
from benchmarks.goodput.worker import WorkerResult
from benchmarks.goodput.workload import DISK_RATE, Fault, Job, Workload
from benchmarks.simulation.cluster_model import ClusterModel, build_model_config
from benchmarks.simulation.tape import MountPolicy
from costage.blockserver.disk.memory import compute_default_run_memory
from costage.model.config import ClusterConfig
from costage.model.errors import JobRefusedError
from costage.model.jobs import JobSpec
from costage.protocol.api.job_api import GetJob

STARTUP_TIME = 1.0
REMOTE_WAIT_TIME = 0.5
STORAGE_LATENCY = 0.7
FAILOVER_TIME = 4.0
STARVATION_TIMEOUT = 10.0
FILL_FRACTION = 0.25
"""The part of a site's interfaces that fills may use."""
TIMEOUT_FACTOR = 8
"""A job that is unfinished after this many nominal durations is given up."""
_STATUS_INTERVAL = 1.0
_MAX_MODEL_DURATION = 6048.0
"""A longer workload runs on a faster clock, on which each latency of the control plane counts as many times more."""


class DataPath(NamedTuple):
    """The simulation moves no bytes, so what the data path delivers is an input, which a real run must supply."""

    disk_efficiency: float = 0.85
    """The part of its streaming rate that a busy disk delivers."""
    link_efficiency: float = 0.85
    """The part of a link's unreserved rate that transfers get."""
    scan_efficiency: float = 1.0
    """The part of its time in which a scanning worker does not wait, while disks and links keep up."""
    drive_efficiency: float = 1.0
    """The part of its rate at which a drive reads inside a file."""
    task_success: float = 1.0
    """The part of the scanning tasks and shares that do not starve in a job's first attempt."""
    save_efficiency: float = 1.0
    """The probability that a save proceeds in a second."""


def _accelerate_config(config: ClusterConfig, factor: float) -> ClusterConfig:
    tape = config.tape
    return replace(
        config,
        links=tuple(
            replace(link, rate=link.rate * factor, round_trip=link.round_trip / factor) for link in config.links
        ),
        servers=tuple(replace(server, rate=server.rate * factor) for server in config.servers),
        # A file stays in the spool for some latencies of the control plane, which do not shrink.
        movers=tuple(replace(mover, spool_capacity=round(mover.spool_capacity * factor)) for mover in config.movers),
        tape=replace(
            tape,
            drive_rate=tape.drive_rate * factor,
            mount_time=tape.mount_time / factor,
            seek_time=tape.seek_time / factor,
        ),
        recall_window=config.recall_window / factor,
        server_lost_timeout=config.server_lost_timeout / factor,
        grace_period=config.grace_period / factor,
    )


class Simulation:
    def __init__(
        self,
        workload: Workload,
        mount_policy: MountPolicy | None = None,
        data_path: DataPath | None = None,
        step_factor: int = 1,
    ) -> None:
        """Each step is `step_factor` times as long, which shortens the run and delays each decision as much."""
        self._workload = workload
        self._data_path = data_path = data_path or DataPath()
        self._factor = factor = max(workload.parameters.nominal_duration / _MAX_MODEL_DURATION, 1)
        config = _accelerate_config(build_model_config(limit_spools(workload)), factor)
        mount_policy = mount_policy and mount_policy._replace(min_age=mount_policy.min_age / factor)
        self.model = model = ClusterModel(config, workload.files, mount_policy)
        model.network.latency, model.network.efficiency = STORAGE_LATENCY / factor, data_path.link_efficiency
        for mover in model.drives.values():
            mover.drive.efficiency = data_path.drive_efficiency
        model.outputs.uses_space = factor == 1
        self._generator = random.Random(workload.parameters.seed)
        model.outputs.is_save_delayed = self._draw_save_delay
        model.slices_per_step = round(model.slices_per_step * factor * step_factor)
        model.time_step *= step_factor
        for name, site in model.sites.items():
            site.disk_rate = (
                data_path.disk_efficiency * DISK_RATE * factor if workload.parameters.disks_per_host else None
            )
            for server in next(each.servers for each in workload.topology.sites if each.name == name):
                site.run_memory = server.memory and compute_default_run_memory(server.memory)
            model.network.fill_rates[name] = FILL_FRACTION * sum(
                each.rate for each in config.servers if each.site == name
            )
        for age, (name, index) in enumerate(workload.cached_datasets, start=1):
            model.fill_cache(name, workload.datasets[index], age)
        self._start_time = self._next_status_time = model.now
        self._results: list[JobResult] = []
        self._unfinished: dict[int, tuple[Job, JobResult]] = {}
        self.cold_names: set[str] = set()
        """The jobs of which most data was on tape at their submission."""

    def _convert_time(self, time: float) -> float:
        return (time - self._start_time) * self._factor

    def _draw_save_delay(self) -> bool:
        return self._generator.random() < (1 - self._data_path.save_efficiency) ** self.model.time_step

    def _set_fault(self, fault: Fault, is_active: bool) -> None:
        model = self.model
        match fault.kind:
            case "slow_disk":
                for site in model.sites.values():
                    site.disk_speeds[fault.targets[0]] = fault.fraction if is_active else 1
            case "server_crash" | "host_reboot" | "failed_disk":
                stopped = model.sites[model.state.servers[fault.targets[0]].site].stopped_servers
                (stopped.update if is_active else stopped.difference_update)(fault.targets)
            case "congested_link":
                first, second = fault.targets
                model.network.congestion = dict.fromkeys([(first, second), (second, first)] * is_active, fault.fraction)
            case "broker_crash" if is_active:
                model.restart_broker(FAILOVER_TIME / self._factor)
            case "drive_failure":
                [mover] = [mover for mover in model.config.movers if mover.drive in fault.targets]
                model.drives[mover.name].is_failed = is_active

    def _submit_job(self, job: Job) -> None:
        model, workload, factor = self.model, self._workload, self._factor
        shape: dict[str, Any] = {"process_count": job.process_count}
        if job.files_per_task:
            shape = {"files_per_task": job.files_per_task}
        spec = JobSpec(
            tuple(file.path for file in workload.list_files(job)),
            ("worker", *["{files}"] * job.uses_mount),
            site=job.site,
            worker_count=job.worker_count,
            rate=job.rate * factor,
            time_limit=job.time_limit / factor,
            output_size=int(job.output_fraction * workload.get_requested_size(job)),
            **shape,
        )
        self._results.append(result := JobResult(job.name, job.arrival_time, job.arrival_time, "queued"))
        try:
            view = model.submit_job(spec, 1, job.user)
        except JobRefusedError as error:
            result.state, result.reason = "refused", str(error)
            return
        tasks, files = model.profiles[view.id].task_file_indexes, workload.list_files(job)
        sizes = [job.get_requested_size([files[index] for index in task]) for task in tasks]
        times = [size / job.rate for size in sizes]
        if job.workers_per_process > 1 and not job.files_per_task:
            times = [workload.compute_run_time(job)] * len(sizes)
        model.profiles[view.id] = model.profiles[view.id]._replace(
            task_times=[time / factor for time in times],
            task_sizes=sizes,
            disk_factor=1 / job.coverage,
            link_factor=1 / job.coverage if job.uses_mount else 1,
            output_fraction=job.output_fraction,
            startup_time=STARTUP_TIME / factor,
            remote_wait_time=REMOTE_WAIT_TIME / factor,
            starvation_timeout=STARVATION_TIMEOUT / factor,
            wait_fraction=(1 - self._data_path.scan_efficiency) * (job.pattern == "scan"),
            stalled_tasks=frozenset(
                index
                for index in range(1, len(tasks))
                if job.pattern == "scan" and self._generator.random() >= self._data_path.task_success
            ),
        )
        result.has_starved_task = bool(model.profiles[view.id].stalled_tasks)
        result.job_id = view.id
        result.first_estimated_start = view.estimated_start and self._convert_time(view.estimated_start)
        self._unfinished[view.id] = job, result
        if 2 * view.recall_size > view.total_size:
            self.cold_names.add(job.name)

    def _update_result(self, job: Job, result: JobResult) -> None:
        model, status = self.model, self.model.state.job_statuses[result.job_id]
        result.end_time = self._convert_time(model.now)
        if model.has_leader and model.now >= self._next_status_time:
            view = model.call(GetJob(str(result.job_id)))
            result.record_status(result.end_time, view.reason_code, view.recall_size)
        if status.state == result.state:
            return
        result.state, result.reason = status.state, status.reason
        if result.admit_time is None:
            estimate = model.call(GetJob(str(result.job_id))).estimated_start
            result.admit_time, result.admitted_estimated_start = (
                result.end_time,
                estimate and self._convert_time(estimate),
            )
        if status.state.is_final:
            del self._unfinished[result.job_id], model.profiles[result.job_id]
            result.launch_time = status.started_at and self._convert_time(status.started_at)
            if run := model.runs.pop(result.job_id, None):
                result.are_outputs_saved, result.remote_fraction = True, float(run.has_remote_reads)
                result.workers = [
                    WorkerResult(
                        self._convert_time(task.start_time),
                        (task.end_time - task.start_time) * self._factor,
                        task.wait_time * self._factor,
                        verified_size=int(run.profile.task_sizes[index]),
                    )
                    for index, task in (run.earlier_tasks | run.exited).items()
                ]

    def run_workload(self) -> RunRecord:
        model, workload, arrivals = self.model, self._workload, deque(self._workload.jobs)
        events = [
            (time, time == each.start_time, each)
            for each in workload.faults
            for time in (each.start_time, each.end_time)
        ]
        fault_events = deque(sorted(events, key=lambda event: event[:2]))
        duration = workload.parameters.nominal_duration
        timeout = duration * (1 + (TIMEOUT_FACTOR - 1) / math.sqrt(self._factor))
        while (arrivals or self._unfinished) and (elapsed := self._convert_time(model.now)) < timeout:
            while arrivals and arrivals[0].arrival_time <= elapsed and model.has_leader:
                self._submit_job(arrivals.popleft())
            while fault_events and fault_events[0][0] <= elapsed:
                _, is_active, fault = fault_events.popleft()
                self._set_fault(fault, is_active)
            model.step()
            for job, result in list(self._unfinished.values()):
                self._update_result(job, result)
            self._next_status_time += _STATUS_INTERVAL * (model.now >= self._next_status_time)
        tape_events = [
            event
            | {"time": self._convert_time(event["time"])}
            | {name: event.get(name, 0) * self._factor for name in ("duration", "seek_time")}
            for event in sorted(model.tape_log, key=lambda event: event["time"])
        ]
        return RunRecord("costage (simulated)", workload, 0.0, self._results, tape_events)
