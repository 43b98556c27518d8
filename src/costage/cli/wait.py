"""`costage wait`"""

import time

import click

from costage.cli._jobs import JobReporter, add_job_selection, select_jobs
from costage.model.jobs import JobState
from costage.model.units import parse_duration


@click.command("wait")
@add_job_selection
@click.option("--timeout", metavar="DURATION", help="Stop waiting after this time, such as 10m. The jobs continue.")
def command(references: tuple[str, ...], label: str | None, timeout: str | None) -> int:
    """Wait for jobs to end; exit with 0 only if all completed."""
    deadline = None if timeout is None else time.monotonic() + parse_duration(timeout)
    states = [
        JobReporter(job).wait_for_end(None if deadline is None else max(deadline - time.monotonic(), 0.0)).state
        for job in select_jobs(references, label)
    ]
    return int(any(state != JobState.COMPLETED for state in states))
