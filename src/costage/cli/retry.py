"""`costage retry`"""

from typing import Any

import click

from costage.cli._jobs import add_job_selection, select_jobs
from costage.cli._output import format_count, print_message
from costage.cli._submission import resumable_option
from costage.client.jobs import Job
from costage.client.transfers import map_in_threads
from costage.model.errors import PathNotFoundError
from costage.model.jobs import JobState


@click.command("retry")
@add_job_selection
@click.option("--exclude", metavar="DATASET", multiple=True, help="Leave out these files, such as a corrupt one.")
@click.option("--site", metavar="SITE", help="Another site, or 'any'.")
@click.option("--workers", type=int, metavar="N", help="Another number of workers, for a job with --files-per-task.")
@click.option("--rate", metavar="RATE", help="Another read rate for each worker.")
@click.option("--time", metavar="DURATION", help="Another time limit.")
@click.option("--cpus", type=int, metavar="N", help="Another number of CPUs for each worker.")
@click.option("--memory", metavar="SIZE", help="Another memory size for each worker.")
@click.option("--output-size", metavar="SIZE", help="Another size to reserve for outputs.")
@resumable_option
def command(references: tuple[str, ...], label: str | None, exclude: tuple[str, ...], **resources: Any) -> None:
    """Rerun the unfinished tasks of jobs, and print their ids.

    With --label, only failed and revoked jobs are retried.
    """
    jobs = sorted(select_jobs(references, label, [JobState.FAILED, JobState.REVOKED]), key=lambda job: job.id)
    if not jobs:
        print_message(f"no job with the label {label!r} has failed or was revoked")

    def retry_job(job: Job) -> None:
        try:
            status = job.retry(exclude=exclude, **resources).last_status
        except PathNotFoundError as error:
            if len(jobs) == 1 or not exclude:
                raise
            print_message(str(error))
            status = job.retry(**resources).last_status
        if status.excluded_file_count:
            print_message(f"the result of job {job.id} will lack {format_count(status.excluded_file_count, 'file')}")
        click.echo(job.id)

    # Concurrent requests share a commit. A job would fail again if it were retried before its dependency.
    concurrent_jobs = [job for job in jobs if label and not job.last_status.after]
    map_in_threads(retry_job, concurrent_jobs)
    for job in (job for job in jobs if not label or job.last_status.after):
        retry_job(job)
