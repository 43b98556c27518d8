"""`costage admin priority`"""

from pathlib import Path

import click

from costage.cli.admin._options import add_config_option, open_admin_session
from costage.protocol.api.admin_api import SetJobPriority

_MAX_PRIORITY = 10**6


# A negative priority looks like an option.
@click.command("priority", context_settings={"ignore_unknown_options": True})
@click.argument("job")
@click.argument("priority", type=click.IntRange(-_MAX_PRIORITY, _MAX_PRIORITY))
@add_config_option
def command(job: str, priority: int, config_path: Path) -> None:
    """Set the priority of the job with id JOB. The default is 0, and higher priorities are admitted first."""
    status = open_admin_session(config_path).call(SetJobPriority(job, priority))
    click.echo(f"Job {status.id} of {status.user} is {status.state} and has priority {priority}.")
