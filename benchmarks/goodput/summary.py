"""The end of a report: where the time went and which jobs missed their rate, short enough for a log's tail."""

import numpy as np

from benchmarks.goodput import attribution, usage
from benchmarks.goodput.missed_jobs import describe_missed_jobs
from benchmarks.goodput.record import RunRecord
from benchmarks.goodput.worker import WorkerResult
from costage.testbed.drive_delays import sum_delays
from costage.testbed.tape_log import TapeSummary

MAX_SUMMARY_LENGTH = 1700
_STALL_COUNT = 6


def _format_times(times: dict[str, float]) -> str:
    causes = sorted(times, key=times.__getitem__, reverse=True)
    return ", ".join(f"{cause} {times[cause]:.0f}" for cause in causes if abs(times[cause]) >= 0.5)


def _describe_phases(record: RunRecord) -> str:
    phases = []
    for phase, times in attribution.list_phase_times(record).items():
        if times:
            percentiles = np.percentile(times, (50, 90, 100), method="inverted_cdf")
            phases.append(f"{phase} " + "/".join(f"{time:.{int(max(times) < 20)}f}" for time in percentiles))
    return f"phases, half/90%/last s: {', '.join(phases)}"


def _describe_waits(record: RunRecord, makespan: float) -> list[str]:
    attributions = {"drive": attribution.attribute_drive_time(record, makespan)} | {
        f"{site.name} slot": attribution.attribute_slot_time(record, makespan, site.name, site.slots)
        for site in record.workload.topology.sites
        if site.slots
    }
    stalls = sorted((stall for each in attributions.values() for stall in each.stalls), reverse=True)[:_STALL_COUNT]
    stall_texts = (f"{each.resource} {each.duration:.0f}@{each.start_time:.0f} {each.cause}" for each in stalls)
    lines = [f"{resource} s: {_format_times(each.times)}" for resource, each in attributions.items()]
    if thread_times := _format_times(sum_delays(record.tape_events)):
        lines.insert(1, f"its thread while the buffer was full, s: {thread_times}")
    return [*lines, f"stalls, s@start: {', '.join(stall_texts) or 'none'}"]


def _describe_traffic(record: RunRecord, makespan: float, tape: TapeSummary) -> str:
    text = f"{tape.mount_count} mounts of {tape.cartridge_count}; GB: tape {tape.read_size / 1e9:.0f}"
    if len(samples := usage.list_run_samples(record, makespan)) < 2:
        return text
    first, last = samples[0], samples[-1]
    disks = [last.disks[name] - first.disks[name] for name in last.disks]
    sizes = {
        "written": sum(disk.written_byte_count for disk in disks),
        "disk reads": sum(disk.read_byte_count for disk in disks),
        "links": sum(last.link_sizes.values()) - sum(first.link_sizes.values()),
    }
    text += "".join(f", {label} {size / 1e9:.0f}" for label, size in sizes.items())
    if busy_time := sum(disk.busy_time for disk in disks):
        text += f"; disks {(sizes['written'] + sizes['disk reads']) / busy_time / 1e6:.0f} MB/s"
    return f"{text}; CPU {usage.describe_cpu_cost(record, samples)}"


def build_summary(
    record: RunRecord,
    makespan: float,
    least_makespan: float,
    tape: TapeSummary,
    slowest_workers: dict[int, WorkerResult | None],
) -> str:
    """`slowest_workers` has an entry for the index of each job that is not on rate."""
    on_rate_count = len(record.jobs) - len(slowest_workers)
    completed_count = sum(job.state == "completed" for job in record.jobs)
    lines = [
        f"seed {record.workload.parameters.seed}: makespan {makespan:.0f} s, least {least_makespan:.0f} s; "
        f"{len(record.jobs)} jobs, {completed_count} completed, {on_rate_count} on rate, "
        f"{sum(job.remote_fraction > 0 for job in record.jobs)} remote",
        _describe_phases(record),
        *_describe_waits(record, makespan),
        _describe_traffic(record, makespan, tape),
        *describe_missed_jobs(record, slowest_workers),
    ]
    return "\n".join(lines)[:MAX_SUMMARY_LENGTH]
