"""`costage unpin`"""

import click

from costage.cli._output import print_message
from costage.client.client import Client


@click.command("unpin")
@click.argument("references", metavar="JOB...", nargs=-1, required=True)
def command(references: tuple[str, ...]) -> None:
    """End the pins of staging jobs. Their files stay cached until the space is needed."""
    for job in list(map(Client().get_job, references)):
        job.unpin()
        print_message(f"job {job.id} pins nothing now")
