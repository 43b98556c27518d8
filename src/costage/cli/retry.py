"""`costage retry`"""

import click

from costage.cli._jobs import add_job_selection, select_jobs
from costage.cli._output import print_message
from costage.model.jobs import JobState


@click.command("retry")
@add_job_selection
def command(references: tuple[str, ...], label: str | None) -> None:
    """Rerun the failed shares of jobs, and print their ids.

    With --label, only failed and revoked jobs are retried.
    """
    jobs = select_jobs(references, label, [JobState.FAILED, JobState.REVOKED])
    if not jobs:
        print_message(f"no job with the label {label!r} has failed or was revoked")
    for job in jobs:
        click.echo(job.retry().id)
