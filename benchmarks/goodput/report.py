"""The figures of a run, computed from its raw events alone."""

import itertools
import math
from collections import Counter
from collections.abc import Sequence

import msgspec

from benchmarks.goodput import usage
from benchmarks.goodput.bound import Bound, compute_bound, compute_tight_bound
from benchmarks.goodput.record import JobResult, RunRecord
from benchmarks.goodput.summary import build_summary
from benchmarks.goodput.worker import WorkerResult
from benchmarks.goodput.workload import Job
from costage.model.units import format_size
from costage.testbed.tape_log import TapeSummary, summarize_tape_log

MAX_WAIT_FRACTION = 0.05


class Report(msgspec.Struct, frozen=True):
    system: str
    bound: Bound
    tight_bound: Bound
    makespan: float
    goodput: float
    """On-rate goodput, in bytes per second."""
    job_count: int
    on_rate_count: int
    remote_count: int
    state_counts: dict[str, int]
    tape: TapeSummary
    drive_use: float
    """The time spent mounting, seeking and streaming, over all drives' time until the last read."""
    streaming_use: float
    drive_times: dict[str, float]
    """The mean drive's seconds in each activity. They add up to the makespan, and so explain the gap to the bound."""
    turnarounds: list[float]
    wait_fractions: list[float]
    """The slowest worker's, for each job that ran."""
    first_estimate_errors: list[float]
    admitted_estimate_errors: list[float]
    violations: list[str]
    """Wrong data, missing outputs, repeated recalls and services that have exited. Any of them invalidates the run."""
    idle_fraction: float
    """The part of the makespan with drives and slots both idle."""
    usage_rows: usage.Rows
    summary: str
    figure: str

    @property
    def jobs_per_hour(self) -> float:
        return self.state_counts.get("completed", 0) * 3600 / self.makespan

    @property
    def bound_fraction(self) -> float:
        return self.goodput / self.bound.goodput


def get_percentile(values: Sequence[float], percent: float) -> float:
    """Return the nearest-rank percentile, or NaN without values."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else math.nan


def _merge_tasks(tasks: list[WorkerResult]) -> list[WorkerResult]:
    """Return a result for each worker: a sequence of tasks that do not overlap.

    The time between two tasks in one Slurm slot counts as waiting. Without Slurm, a held slot cannot be observed.
    """
    sequences: list[list[WorkerResult]] = []
    for task in sorted(tasks, key=lambda task: task.start_time):
        free_sequences = [sequence for sequence in sequences if sequence[-1].end_time <= task.start_time]
        if free_sequences:
            min(free_sequences, key=lambda each: (each[-1].slot != task.slot, each[-1].end_time)).append(task)
        else:
            sequences.append([task])
    workers = []
    for sequence in sequences:
        pairs = [(first, second) for first, second in itertools.pairwise(sequence) if "" != first.slot == second.slot]
        held_time = sum(second.start_time - first.end_time for first, second in pairs)
        duration, wait_time = sum(task.duration for task in sequence), sum(task.wait_time for task in sequence)
        first_wait_time = sum(task.first_wait_time for task in sequence)
        workers.append(
            WorkerResult(sequence[0].start_time, duration + held_time, wait_time + held_time, first_wait_time)
        )
    return workers


def _find_slowest_worker(job: Job, result: JobResult) -> WorkerResult | None:
    workers = _merge_tasks(result.workers) if job.files_per_task else result.workers
    return max(workers, key=lambda worker: worker.wait_fraction, default=None)


def get_wait_fraction(job: Job, result: JobResult) -> float:
    return worker.wait_fraction if (worker := _find_slowest_worker(job, result)) else math.inf


def is_on_rate(job: Job, result: JobResult) -> bool:
    is_complete = result.state == "completed" and result.are_outputs_saved
    return is_complete and not result.has_starved_task and get_wait_fraction(job, result) <= MAX_WAIT_FRACTION


def _list_violations(record: RunRecord, tape: TapeSummary) -> list[str]:
    violations = []
    if names := sorted({name for sample in record.samples for name in sample.exited_processes}):
        violations.append(f"{len(names)} services exited without a fault: {', '.join(names)}")
    for job, result in zip(record.workload.jobs, record.jobs, strict=True):
        expected_size = record.workload.get_requested_size(job)
        # A task that ran twice counts once.
        tasks = {worker.first_path or index: worker for index, worker in enumerate(result.workers) if not worker.error}
        verified_size = sum(task.verified_size for task in tasks.values())
        errors = [worker.error for worker in result.workers if worker.error]
        if any(worker.wrong_range_count for worker in result.workers):
            violations.append(f"{job.name} read wrong data")
        elif result.state == "completed" and verified_size != expected_size:
            violations.append(f"{job.name} completed after reading {verified_size} of {expected_size} bytes")
        elif result.state == "completed" and not result.are_outputs_saved:
            violations.append(f"{job.name} completed, but its outputs are missing or wrong")
        elif result.state not in ("completed", "revoked"):
            violations.append(f"{job.name} is {result.state}: {'; '.join([result.reason, *errors[:1]])}")
    # A drive failure interrupts one read, which another drive then repeats.
    failed_read_count = sum(fault.kind == "drive_failure" for fault in record.workload.faults)
    if tape.repeated_paths or len(tape.restarted_paths) > failed_read_count:
        paths = tape.repeated_paths + tape.restarted_paths
        violations.append(f"{len(paths)} recalls repeated a read within the recall window, such as that of {paths[0]}")
    return violations


def build_report(record: RunRecord) -> Report:
    workload, topology = record.workload, record.workload.topology
    makespan = max(result.end_time for result in record.jobs) - record.start_time
    on_rate_jobs = [job for job, result in zip(workload.jobs, record.jobs, strict=True) if is_on_rate(job, result)]
    tape = summarize_tape_log(record.tape_events, topology.recall_window)
    tape_end_time = max((event["time"] for event in record.tape_events), default=math.inf)
    drive_time = topology.tape.drives * (tape_end_time - record.start_time)
    total_times = {"streaming": tape.streaming_time, "mounts": tape.mount_time, "seeks": tape.seek_time}
    total_times["idle"] = drive_time - sum(total_times.values())
    total_times["after the last read"] = topology.tape.drives * makespan - drive_time
    starts = [(job, min(worker.start_time for worker in job.workers)) for job in record.jobs if job.workers]
    bound = compute_bound(workload)
    slowest_workers = {
        index: _find_slowest_worker(job, result)
        for index, (job, result) in enumerate(zip(workload.jobs, record.jobs, strict=True))
        if not is_on_rate(job, result)
    }
    return Report(
        system=record.system,
        bound=bound,
        tight_bound=compute_tight_bound(workload),
        makespan=makespan,
        goodput=sum(map(workload.get_requested_size, on_rate_jobs)) / makespan,
        job_count=len(record.jobs),
        on_rate_count=len(on_rate_jobs),
        remote_count=sum(job.remote_fraction > 0 for job in record.jobs),
        state_counts=dict(Counter(job.state for job in record.jobs)),
        tape=tape,
        drive_use=(tape.mount_time + tape.seek_time + tape.streaming_time) / drive_time,
        streaming_use=tape.streaming_time / drive_time,
        drive_times={activity: time / topology.tape.drives for activity, time in total_times.items()},
        turnarounds=[job.end_time - job.submit_time for job in record.jobs],
        wait_fractions=[
            get_wait_fraction(job, result)
            for job, result in zip(workload.jobs, record.jobs, strict=True)
            if result.workers
        ],
        first_estimate_errors=[
            abs(start - job.first_estimated_start) for job, start in starts if job.first_estimated_start is not None
        ],
        admitted_estimate_errors=[
            abs(start - job.admitted_estimated_start)
            for job, start in starts
            if job.admitted_estimated_start is not None
        ],
        violations=_list_violations(record, tape),
        idle_fraction=usage.compute_idle_time(record) / makespan,
        usage_rows=usage.describe_hardware(record, makespan)
        | usage.describe_slots(record, makespan)
        | usage.describe_jobs(record),
        summary=build_summary(record, makespan, bound.makespan, tape, slowest_workers),
        figure=workload.parameters.figure,
    )


def _format_distribution(values: Sequence[float], template: str) -> str:
    percentiles = {"median": 50, "p95": 95, "maximum": 100}
    return ", ".join(f"{name} {template.format(get_percentile(values, rank))}" for name, rank in percentiles.items())


def format_report(report: Report) -> str:
    bound, tape = report.bound, report.tape
    largest_times = sorted(bound.times.items(), key=lambda item: -item[1])[:3]
    rows = {
        "system": report.system,
        "requested": f"{format_size(bound.requested_size)} by {report.job_count} jobs",
        "least makespan": ", ".join(f"{resource} {time:.1f} s" for resource, time in largest_times),
        "with staging and packing": f"{report.tight_bound.makespan:.1f} s ({report.tight_bound.resource})",
        "makespan": f"{report.makespan:.1f} s",
        "jobs completed": str(report.state_counts.get("completed", 0)),
        "jobs on-rate": f"{report.on_rate_count} ({report.on_rate_count / report.job_count:.0%})",
        "jobs revoked": str(report.state_counts.get("revoked", 0)),
        "jobs with remote reads": str(report.remote_count),
        "jobs an hour": f"{report.jobs_per_hour:.0f}",
        "slowest worker's wait": _format_distribution(report.wait_fractions, "{:.1%}"),
        "turnaround": _format_distribution(report.turnarounds, "{:.1f} s"),
        "first start estimate's error": _format_distribution(report.first_estimate_errors, "{:.1f} s"),
        "its error at admission": _format_distribution(report.admitted_estimate_errors, "{:.1f} s"),
        "tape amplification": f"{tape.amplification:.3f} of {format_size(tape.distinct_size)}",
        "mounts": f"{tape.mount_count} of {tape.cartridge_count} cartridges, {tape.seek_count} seeks",
        "drive use": f"{report.drive_use:.0%} until the last read, {report.streaming_use:.0%} streaming",
        "a drive's time": ", ".join(f"{activity} {time:.1f} s" for activity, time in report.drive_times.items()),
        **report.usage_rows,
        "drives and slots both idle": f"{report.idle_fraction:.1%}",
        "violations": f"{len(report.violations)}, such as: {report.violations[0]}" if report.violations else "none",
        "bound": f"{bound.goodput / 1e6:.1f} MB/s ({bound.resource})",
        "fraction of the bound": f"{report.bound_fraction:.1%}",
    }
    lines = [f"{label + ':':<30}{value}" for label, value in rows.items()]
    figures = {
        "goodput": f"on-rate goodput: {report.goodput / 1e6:.1f} MB/s",
        "turnaround": f"turnaround over the larger of tape time and run time: {report.makespan / bound.makespan:.2f}",
        "idle": f"time with drives and slots both idle: {report.idle_fraction:.1%}",
    }
    return "\n".join([*lines[:-1], report.summary, lines[-1], figures[report.figure]])
