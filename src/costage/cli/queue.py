"""`costage queue`"""

import click

from costage.cli._output import format_time, json_option, print_json, print_message, print_table
from costage.client.client import Client
from costage.model.jobs import JobKind, JobState
from costage.model.units import format_size
from costage.protocol.api.job_api import JobView

_HEADER = ("ID", "NAME", "USER", "STATE", "SITE", "WORKERS", "SIZE", "SUBMITTED", "DATASET", "REASON")


def _format_row(status: JobView) -> tuple[object, ...]:
    return (
        status.id,
        status.name or "-",
        status.user,
        status.state,
        status.site,
        "-" if status.kind == JobKind.STAGE else status.worker_count,
        format_size(status.total_size),
        format_time(status.submitted_at),
        status.dataset,
        status.reason,
    )


@click.command("queue")
@click.option("--all", "include_finished", is_flag=True, help="Include finished jobs.")
@click.option(
    "--state",
    "states",
    multiple=True,
    type=click.Choice([state.value for state in JobState], case_sensitive=False),
    help="Only jobs in this state; may be repeated.",
)
@click.option("--label", help="Only jobs with this label.")
@click.option("--user", help="Only jobs of this user.")
@click.option("--limit", type=click.IntRange(1, 10_000), default=1000, show_default=True, help="The most jobs to list.")
@json_option
def command(
    include_finished: bool, states: tuple[str, ...], label: str | None, user: str | None, limit: int, as_json: bool
) -> None:
    """List queued and running jobs, or with --all the history too."""
    include_finished = include_finished or any(JobState(state).is_final for state in states)
    jobs = Client().list_jobs(user=user, label=label, states=states, include_finished=include_finished, limit=limit)
    statuses = sorted((job.last_status for job in jobs), key=lambda status: status.id)
    if as_json:
        print_json(statuses)
    elif statuses:
        print_table([_HEADER, *map(_format_row, statuses)])
    else:
        print_message("no matching jobs" if include_finished else "no queued or running jobs; --all shows the history")
    if len(statuses) == limit:
        print_message(f"the list stops at --limit {limit}")
