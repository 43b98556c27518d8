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
    states = []
    for job in select_jobs(references, label):
        reporter, status = JobReporter(job), job.last_status
        if not status.state.is_final:
            status = reporter.wait_for_end(None if deadline is None else max(deadline - time.monotonic(), 0.0))
        reporter.report_status(status)
        states.append(status.state)
    return int(any(state != JobState.COMPLETED for state in states))
