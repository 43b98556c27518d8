"""Describes each job that missed its rate: when its slowest worker waited, and what coincided with that."""

import textwrap
from collections import defaultdict

from benchmarks.goodput import usage
from benchmarks.goodput.record import RunRecord
from benchmarks.goodput.worker import WorkerResult

_MAX_REASON_LENGTH = 110
_FAULT_LETTERS = {"slow_disk": "s", "failed_disk": "f", "host_reboot": "h", "congested_link": "l", "broker_crash": "b"}


def _describe_faults(record: RunRecord, site: str, task: WorkerResult) -> str:
    """Return a letter for each kind of fault during `task`, in upper case if it is at `site`."""
    letters = {
        letter.upper() if any(site in target.split("-") for target in fault.targets) else letter
        for fault in record.workload.faults
        if (letter := _FAULT_LETTERS.get(fault.kind))
        and task.start_time < record.start_time + fault.end_time
        and record.start_time + fault.start_time < task.end_time
    }
    return "".join(sorted(letters))


def _describe_load(record: RunRecord, site: str, task: WorkerResult) -> str:
    """Return the peak use during `task` of the cores, the disks of `site`, all other disks and the links to `site`."""
    peaks = dict.fromkeys("cDdn", 0.0)
    for first, last in zip(record.samples, record.samples[1:], strict=False):
        if task.start_time < last.time and first.time < task.end_time:
            duration, uses = last.time - first.time, defaultdict[str, list[float]](list)
            uses["c"].append(last.cpu_fraction)
            for name, disk in last.disks.items():
                uses["D" if site in name.split("-") else "d"].append((disk - first.disks[name]).busy_time / duration)
            for name, size in last.link_sizes.items():
                if name.endswith(f" {site}"):
                    link = record.workload.topology.get_link(*name.split())
                    peaks["n"] = max(peaks["n"], (size - first.link_sizes.get(name, 0)) / duration / link.rate)
            peaks |= {letter: max(peaks[letter], sum(values) / len(values)) for letter, values in uses.items()}
    return "".join(f"{letter}{100 * peak:.0f}" for letter, peak in peaks.items() if peak)


def _describe_waits(record: RunRecord, site: str, slowest_worker: WorkerResult, tasks: list[WorkerResult]) -> str:
    first_fraction = slowest_worker.first_wait_time / (slowest_worker.duration or 1.0)
    task = max(tasks, key=lambda each: each.wait_time)
    parts = [
        f"{slowest_worker.wait_fraction:.0%}({100 * first_fraction:.0f})",
        f"{task.wait_time:.1f}s@{task.start_time - record.start_time:.0f}",
        _describe_faults(record, site, task),
        _describe_load(record, site, task),
    ]
    return " ".join(filter(None, parts))


def describe_missed_jobs(record: RunRecord, slowest_workers: dict[int, WorkerResult | None]) -> list[str]:
    """`slowest_workers` has an entry for the index of each job that is not on rate."""
    lines, kinds = [], defaultdict(list)
    for index, slowest_worker in slowest_workers.items():
        job, result = record.workload.jobs[index], record.jobs[index]
        name = f"{index}{'T' * bool(job.files_per_task)}{'R' * bool(result.remote_fraction)}"
        if result.state != "completed":
            reason = textwrap.shorten(result.reason, _MAX_REASON_LENGTH, placeholder="...")
            time = result.end_time - record.start_time
            lines.append(f"{name} {usage.describe_job_kind(job)} {result.state}@{time:.0f}: {reason}")
        elif slowest_worker:
            coverage = f" x{1 / job.coverage:.0f}" * (job.coverage < 1)
            waits = _describe_waits(record, job.site, slowest_worker, result.workers)
            kinds[usage.describe_job_kind(job)].append(f"{name} {job.site[0]}{coverage} {waits}")
    missed = "; ".join(f"{kind} {', '.join(texts)}" for kind, texts in sorted(kinds.items()))
    return [f"off rate: {missed or 'none'}", *lines]
