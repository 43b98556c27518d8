"""`costage why`"""

import click

from costage.cli._jobs import format_estimated_start
from costage.cli._output import escape_controls, json_option, print_fields, print_json
from costage.client.client import Client
from costage.client.jobs import describe_job


@click.command("why")
@click.argument("job")
@json_option
def command(job: str, as_json: bool) -> None:
    """Explain what a job waits for, or why it ended."""
    status = Client().get_job(job).last_status
    if as_json:
        print_json(status)
        return
    click.echo(escape_controls(describe_job(status)))
    print_fields({"reason code": status.reason_code, "estimated start": format_estimated_start(status)})
