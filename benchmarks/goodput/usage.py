"""Where a run's time went, and how far each stage is from its hardware's limit. Each function returns report rows."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterable

from benchmarks.goodput.record import JobResult, RunRecord, Sample
from benchmarks.goodput.workload import DISK_RATE, Job
from costage.model.units import format_size

Rows = dict[str, str]
_PEAK_SAMPLE_COUNT = 5


def _compute_union_length(intervals: Iterable[tuple[float, float]]) -> float:
    length, covered_until = 0.0, float("-inf")
    for start, end in sorted(intervals):
        length += max(end - max(start, covered_until), 0)
        covered_until = max(covered_until, end)
    return length


def compute_idle_time(record: RunRecord) -> float:
    """Return the time in which a job was unfinished, but no drive worked and no worker ran."""
    active = [(worker.start_time, worker.end_time) for job in record.jobs for worker in job.workers]
    for event in record.tape_events:
        active.append((event["time"] - event["duration"] - event.get("seek_time", 0), event["time"]))
    # A read is logged when its consumer has taken it, so a streaming drive's events have small gaps and overlaps.
    active = [(start - 0.1, end) for start, end in active]
    pending = [(job.submit_time, job.end_time) for job in record.jobs]
    return _compute_union_length(active + pending) - _compute_union_length(active)


def _format_rate(rate: float) -> str:
    return f"{rate / 1e6:.0f} MB/s"


def _describe_disks(record: RunRecord, first: Sample, last: Sample) -> Rows:
    rows, workload, duration = {}, record.workload, last.time - first.time
    for site in workload.topology.sites:
        disks = [last.disks[name] - first.disks[name] for name in last.disks if name.startswith(f"server-{site.name}-")]
        if not (busy_time := sum(disk.busy_time for disk in disks)):
            continue
        read_size = sum(disk.read_byte_count for disk in disks)
        size = read_size + sum(disk.written_byte_count for disk in disks)
        span_size = sum(
            worker.verified_size / job.coverage
            for job, result in zip(workload.jobs, record.jobs, strict=True)
            for worker in result.workers
            if job.site == site.name
        )
        rows[f"disks at {site.name}"] = (
            f"{busy_time / len(disks) / duration:.0%} busy "
            f"(busiest {max(disk.busy_time for disk in disks) / duration:.0%}) "
            f"at {_format_rate(size / busy_time)} ({size / busy_time / DISK_RATE:.0%}); read {format_size(read_size)} "
            f"for spans of {format_size(round(span_size))}, wrote {format_size(size - read_size)}"
        )
    return rows


def _describe_traffic(samples: list[Sample], field: str, count: int) -> str:
    """Return the mean and the peak rate of the `count` busiest counters in `field`."""

    def compute_rate(name: str, first: Sample, last: Sample) -> float:
        return (getattr(last, field).get(name, 0) - getattr(first, field).get(name, 0)) / (last.time - first.time)

    windows = list(zip(samples, samples[min(_PEAK_SAMPLE_COUNT, len(samples) - 1) :], strict=False))
    mean_rates = {name: compute_rate(name, samples[0], samples[-1]) for name in getattr(samples[-1], field)}
    return ", ".join(
        f"{name} {mean_rates[name] / 1e6:.0f} (peak {max(compute_rate(name, *each) for each in windows) / 1e6:.0f})"
        for name in sorted(mean_rates, key=mean_rates.__getitem__, reverse=True)[:count]
    )


def list_run_samples(record: RunRecord, makespan: float) -> list[Sample]:
    return [sample for sample in record.samples if sample.time <= record.start_time + makespan]


def _sum_cpu_times(samples: list[Sample]) -> dict[str, float]:
    return {role: time - samples[0].cpu_times.get(role, 0) for role, time in samples[-1].cpu_times.items()}


def describe_cpu_cost(record: RunRecord, samples: list[Sample]) -> str:
    size = sum(worker.verified_size for job in record.jobs for worker in job.workers)
    peak_fraction = max(sample.cpu_fraction for sample in samples[1:])
    cost = sum(_sum_cpu_times(samples).values()) / max(size, 1) * 1e9
    return f"{cost:.1f} s a GB read; a machine's peak {peak_fraction:.0%}"


def _describe_processors(record: RunRecord, samples: list[Sample]) -> Rows:
    times = _sum_cpu_times(samples)
    roles = sorted(times, key=times.__getitem__, reverse=True)
    return {
        "CPU seconds": ", ".join(f"{role} {times[role]:.0f}" for role in roles),
        "CPU": describe_cpu_cost(record, samples),
    }


def describe_hardware(record: RunRecord, makespan: float) -> Rows:
    samples = list_run_samples(record, makespan)
    if len(samples) < 2 or not samples[-1].cpu_times:
        return {}
    traffic_rows = {
        "links, MB/s": _describe_traffic(samples, "link_sizes", 4),
        "interfaces, MB/s": _describe_traffic(samples, "interface_sizes", 2),
    }
    traffic_rows = {label: text for label, text in traffic_rows.items() if text}
    return _describe_disks(record, samples[0], samples[-1]) | traffic_rows | _describe_processors(record, samples)


def describe_slots(record: RunRecord, makespan: float) -> Rows:
    rows = {}
    for site in record.workload.topology.sites:
        pairs = zip(record.workload.jobs, record.jobs, strict=True)
        if workers := [worker for job, result in pairs if job.site == site.name for worker in result.workers]:
            used = sum(worker.duration for worker in workers) / site.slots / makespan
            waiting = sum(worker.wait_time for worker in workers) / site.slots / makespan
            rows[f"slots at {site.name}"] = (
                f"{used - waiting:.0%} processing, {waiting:.0%} waiting for data, {1 - used:.0%} without a worker"
            )
    return rows


def _list_phase_times(job: JobResult) -> list[float]:
    start_time = min(worker.start_time for worker in job.workers)
    launch_time = min(job.launch_time or start_time, start_time)
    admit_time = min(job.admit_time or launch_time, launch_time)
    times = job.submit_time, admit_time, launch_time, start_time, max(each.end_time for each in job.workers)
    return [end - start for start, end in itertools.pairwise((*times, job.end_time))]


def describe_job_kind(job: Job) -> str:
    return f"{job.pattern} {'mount' if job.uses_mount else 'API'}"


def describe_jobs(record: RunRecord) -> Rows:
    workload, rows = record.workload, {}
    kind_workers = defaultdict(list)
    for job, result in zip(workload.jobs, record.jobs, strict=True):
        if result.workers:
            kind_workers[describe_job_kind(job)] += result.workers
    rows["median worker's wait"] = ", ".join(
        f"{kind} {statistics.median(worker.wait_fraction for worker in workers):.1%}"
        for kind, workers in sorted(kind_workers.items())
    )
    pairs = zip(workload.jobs, record.jobs, strict=True)
    if completed := [
        (job, _list_phase_times(each)) for job, each in pairs if each.state == "completed" and each.workers
    ]:
        phases = ("queued", "admitted", "launching", "reading", "saving")
        totals = dict(zip(phases, map(sum, zip(*(times for _, times in completed), strict=True)), strict=True))
        rows["a completed job's time"] = ", ".join(
            f"{phase} {totals[phase] / len(completed):.1f} s" for phase in phases
        )
        if output_size := sum(job.output_fraction * workload.get_requested_size(job) for job, _ in completed):
            rows["its outputs"] = format_size(round(output_size / len(completed)))
    return rows
