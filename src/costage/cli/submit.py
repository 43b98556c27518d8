"""`costage submit`"""

from typing import Any

import click

from costage.cli._output import json_option
from costage.cli._submission import JobCommand, add_job_parameters, finish_submission, submit_job, wait_option


@click.command("submit", cls=JobCommand)
@add_job_parameters
@wait_option
@json_option
def command(wait: bool, as_json: bool, **options: Any) -> int:
    """Submit a job, and print its id.

    DATASET and COMMAND are as in 'costage run'.
    """
    return finish_submission(submit_job(**options), dry_run=options["dry_run"], wait=wait, as_json=as_json)
