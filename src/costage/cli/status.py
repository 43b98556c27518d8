"""`costage status`"""

import shlex

import click

from costage.cli._jobs import format_dataset, format_estimated_start, format_resources, format_sources
from costage.cli._output import format_time, json_option, print_fields, print_json, print_table
from costage.client.client import Client
from costage.model.jobs import JobState, WorkerUsage
from costage.model.units import format_duration, format_rate, format_size


def _format_usage(usage: WorkerUsage) -> tuple[object, ...]:
    durations = map(format_duration, (usage.run_time, usage.wait_time, usage.cpu_time))
    sizes = format_size(usage.read_size), format_rate(usage.rate)
    return usage.index, usage.state, *sizes, *durations, format_size(usage.peak_memory_size)


@click.command("status")
@click.argument("job")
@json_option
def command(job: str, as_json: bool) -> None:
    """Show a job. JOB is an id, or the name of one of your jobs."""
    status = Client().get_job(job).last_status
    if as_json:
        print_json(status)
        return
    print_fields(
        {
            "id": status.id,
            "name": status.name,
            "label": status.label,
            "user": status.user,
            "state": status.state,
            "reason": status.reason,
            "dataset": format_dataset(status),
            "staged": None if status.state.is_final else format_size(status.staged_size),
            "command": shlex.join(status.command),
            "site": status.site,
            "resources": format_resources(status),
            "reads": format_sources(status),
            "submitted": format_time(status.submitted_at),
            "estimated start": format_estimated_start(status),
            "start deadline": format_time(status.start_deadline) if status.state == JobState.ADMITTED else None,
            "started": format_time(status.started_at),
            "ended": format_time(status.ended_at),
            "pinned until": format_time(status.pinned_until),
            "finished tasks": f"{status.completed_task_count} of {status.task_count}" if status.task_count else None,
            "task files": status.task_directory if status.started_at and status.state != JobState.COMPLETED else None,
            "retries": status.attempt or None,
            f"failed {'tasks' if status.task_count > status.worker_count else 'workers'}": ", ".join(
                map(str, status.failed_worker_indexes)
            ),
        }
        | {f"notice {number}": f"{notice.kind}: {notice.reason}" for number, notice in enumerate(status.notices, 1)}
        | {"next time": " ".join(f"--{name} {value}" for name, value in status.suggested_options.items())}
    )
    if status.workers:
        click.echo()
        header = "WORKER", "STATE", "READ", "RATE", "TIME", "WAITED", "CPU", "MEMORY"
        print_table([header, *map(_format_usage, status.workers)])
