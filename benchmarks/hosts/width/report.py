"""Where the time of a run went, and whether every task ran exactly once."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable

from benchmarks.goodput.report import get_percentile
from benchmarks.hosts.width.record import RunRecord, TaskRun

StartCounts = Counter[tuple[int, int]]
"""By job id and task index, the runs that the workers' hosts have logged."""


def list_violations(run: RunRecord, start_counts: StartCounts) -> list[str]:
    violations = [f"job {job.job_id}: {violation}" for job in run.jobs for violation in job.violations]
    for job in run.jobs:
        for task in job.tasks:
            # Only a further attempt may repeat a task, whose earlier result is then discarded.
            if not 1 <= (count := start_counts[job.job_id, task.task_index]) <= job.attempt + 1:
                violations.append(f"job {job.job_id}: the hosts logged {count} starts of task {task.task_index}")
    return violations


def get_cutoff_time(run: RunRecord) -> float:
    """Return when 90% of the tasks had ended."""
    return get_percentile([task.end_time for job in run.jobs for task in job.tasks] or [run.end_time], 90)


def _format_row(name: str, values: Iterable[float], percents: tuple[int, ...], digit_count: int) -> str:
    values = list(values)
    cells = [f"{get_percentile(values, percent):.{digit_count}f}" for percent in percents]
    return f"| {' | '.join([name, *cells, str(len(values))])} |"


def _group_by_worker(run: RunRecord) -> dict[tuple[str, int, int], list[TaskRun]]:
    """Return the tasks in their order, by site, job id and worker index."""
    workers = defaultdict(list)
    for job in run.jobs:
        for task in sorted(job.tasks, key=lambda task: task.start_time):
            workers[job.site, job.job_id, task.worker_index].append(task)
    return workers


def _format_phases(run: RunRecord) -> list[str]:
    times = {"A submission returns": [job.reply_time for job in run.jobs]}
    for (site, _, _), tasks in _group_by_worker(run).items():
        times.setdefault(f"A worker at {site} starts its first task", []).append(tasks[0].start_time)
    times["A task ends"] = [task.end_time for job in run.jobs for task in job.tasks]
    times["A job ends"] = [job.end_time or run.end_time for job in run.jobs]
    lines = ["| s from the start | Half | 90% | Last | Count |", "| --- | --- | --- | --- | --- |"]
    for name, values in times.items():
        lines.append(_format_row(name, (value - run.start_time for value in values), (50, 90, 100), 1))
    return lines


def _format_durations(run: RunRecord) -> list[str]:
    tasks = [task for job in run.jobs for task in job.tasks]
    durations = {
        "A task's first request": [task.latencies[0] for task in tasks],
        "A later request": [latency for task in tasks for latency in task.latencies[1:]],
        "A task's total wait": [sum(task.latencies) for task in tasks],
        "Between a worker's tasks": [
            second.start_time - first.read_end_time
            for sequence in _group_by_worker(run).values()
            for first, second in itertools.pairwise(sequence)
        ],
        "A task's end to its saved output": [
            job.save_times[task.task_index] - task.end_time
            for job in run.jobs
            for task in job.tasks
            if task.task_index in job.save_times
        ],
        "A job's last task to its end": [
            job.end_time - max(task.end_time for task in job.tasks) for job in run.jobs if job.tasks and job.end_time
        ],
    }
    lines = ["| s | Median | Slowest 1% | Worst | Count |", "| --- | --- | --- | --- | --- |"]
    return lines + [_format_row(name, values, (50, 99, 100), 3) for name, values in durations.items()]


def format_report(run: RunRecord, start_counts: StartCounts) -> str:
    tasks = [task for job in run.jobs for task in job.tasks]
    worker_count, cutoff_time = len(run.jobs) * run.workload.job_worker_count, get_cutoff_time(run)
    steps = sorted(step for task in tasks for step in ((task.start_time, 1), (task.end_time, -1)))
    peak_count = max(itertools.accumulate(step for _, step in steps), default=0)
    used_time = sum(max(min(task.read_end_time, cutoff_time) - task.start_time, 0) for task in tasks)
    used_fraction = used_time / worker_count / (cutoff_time - run.start_time)
    states = [f"{count} {state}" for state, count in Counter(job.state for job in run.jobs).items()]
    repeated_count = sum(start_counts[job.job_id, task.task_index] > 1 for job in run.jobs for task in job.tasks)
    least_time = max(job.total_size for job in run.jobs) / run.workload.job_worker_count / run.workload.rate
    violations = list_violations(run, start_counts)
    return "\n".join(
        [
            *_format_phases(run),
            "",
            *_format_durations(run),
            "",
            *violations[:20],
            f"jobs: {', '.join(states)}, {sum(bool(job.notices) for job in run.jobs)} with notices",
            f"tasks: {len(tasks)} checked, {repeated_count} repeated, at most {peak_count} at once",
            f"violations: {len(violations)}",
            f"slots that run a task, until 90% have ended: {used_fraction:.0%}",
            f"makespan of {worker_count} workers: {run.end_time - run.start_time:.1f} s, at least {least_time:.1f} s",
        ]
    )
