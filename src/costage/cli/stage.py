"""`costage stage`"""

from typing import Any

import click

from costage.cli._output import json_option
from costage.cli._submission import (
    add_stage_parameters,
    collect_dataset,
    finish_submission,
    report_submission,
    wait_option,
)
from costage.client.client import Client


@click.command("stage")
@add_stage_parameters
@click.option("--pin", metavar="DURATION", help="Keep the files at the site for this long, such as 30d.")
@wait_option
@json_option
def command(dataset: tuple[str, ...], files_from: str | None, wait: bool, as_json: bool, **options: Any) -> int:
    """Bring a dataset into a site's cache, and print the staging job's id."""
    job = Client().stage(collect_dataset(dataset, files_from), **options)
    if not options["dry_run"]:
        report_submission(job.last_status, options)
    return finish_submission(job, dry_run=options["dry_run"], wait=wait, as_json=as_json)
