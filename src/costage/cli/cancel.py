"""`costage cancel`"""

import click

from costage.cli._jobs import add_job_selection, select_jobs
from costage.cli._output import print_message
from costage.client.client import Client
from costage.model.jobs import JobState


@click.command("cancel")
@add_job_selection
def command(references: tuple[str, ...], label: str | None) -> None:
    """Cancel jobs, and release everything that they reserved."""
    jobs = select_jobs(references, label, [state for state in JobState if not state.is_final])
    if not jobs:
        print_message(f"every job with the label {label!r} has already ended")
    # Queued jobs go first, so that none is admitted, and recalls files, in the resources that the others release.
    job_ids = [job.id for job in sorted(jobs, key=lambda job: job.last_status.state != JobState.QUEUED)]
    for job_id, state in zip(job_ids, Client().cancel_jobs(job_ids), strict=True):
        print_message(
            f"job {job_id} {state}" if state == JobState.CANCELLED else f"job {job_id} already ended: {state}"
        )
