"""`costage logs`"""

import click

from costage.cli._jobs import follow_logs, relay_logs
from costage.cli._output import print_message
from costage.client.client import Client
from costage.client.jobs import describe_job


@click.command("logs")
@click.argument("reference", metavar="JOB")
@click.option("-f", "--follow", is_flag=True, help="Keep printing until the job ends.")
@click.option(
    "--worker", "--task", type=click.IntRange(min=0), metavar="INDEX", help="Only the output of this worker or task."
)
@click.option("--prefix", is_flag=True, help="Start each line with its worker's index.")
@click.option("--attempt", type=click.IntRange(min=0), metavar="N", help="Only this attempt, counted from 0.")
def command(reference: str, follow: bool, attempt: int | None, worker: int | None, prefix: bool) -> None:
    """Print the standard output and standard error of a job's workers."""
    if follow and attempt is not None:
        raise click.UsageError("--attempt cannot be combined with --follow")
    job = Client().get_job(reference)
    if job.last_status.started_at is None and not job.last_status.attempt:
        print_message(f"no worker has started: {describe_job(job.last_status)}")
    chunks = follow_logs(job) if follow else job.read_logs()
    if attempt is not None:
        chunks = job.read_attempt_logs(attempt)
    relay_logs((chunk for chunk in chunks if worker in (None, chunk.process_index)), prefix_lines=prefix)
