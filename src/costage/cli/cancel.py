"""`costage cancel`"""

import click

from costage.cli._jobs import add_job_selection, select_jobs
from costage.cli._output import print_message
from costage.client.jobs import Job
from costage.client.transfers import map_in_threads
from costage.model.jobs import JobState


def _cancel_job(job: Job) -> None:
    state = job.cancel().state
    print_message(f"job {job.id} {state}" if state == JobState.CANCELLED else f"job {job.id} already ended: {state}")


@click.command("cancel")
@add_job_selection
def command(references: tuple[str, ...], label: str | None) -> None:
    """Cancel jobs, and release everything that they reserved."""
    jobs = select_jobs(references, label, [state for state in JobState if not state.is_final])
    if not jobs:
        print_message(f"every job with the label {label!r} has already ended")
    # Queued jobs go first, so that none is admitted, and recalls files, in the resources that the others release.
    queued_jobs = [job for job in jobs if job.last_status.state == JobState.QUEUED]
    other_jobs = [job for job in jobs if job.last_status.state != JobState.QUEUED]
    # Concurrent requests share a commit, and a planning round.
    for group in filter(None, (queued_jobs, other_jobs)):
        map_in_threads(_cancel_job, group)
