"""`costage logs`"""

import click

from costage.cli._jobs import follow_logs, relay_logs
from costage.cli._output import print_message
from costage.client.client import Client
from costage.client.jobs import describe_job


@click.command("logs")
@click.argument("reference", metavar="JOB")
@click.option("-f", "--follow", is_flag=True, help="Keep printing until the job ends.")
@click.option("--worker", type=click.IntRange(min=0), metavar="INDEX", help="Only the output of this worker.")
@click.option("--prefix", is_flag=True, help="Start each line with its worker's index.")
def command(reference: str, follow: bool, worker: int | None, prefix: bool) -> None:
    """Print the standard output and standard error of a job's workers."""
    job = Client().get_job(reference)
    if job.last_status.started_at is None:
        print_message(f"no worker has started: {describe_job(job.last_status)}")
    chunks = follow_logs(job) if follow else job.read_logs()
    relay_logs((chunk for chunk in chunks if worker in (None, chunk.process_index)), prefix_lines=prefix)
