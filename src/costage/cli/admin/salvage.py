"""`costage admin salvage`"""

from pathlib import Path

import click

from costage.cli.admin._audit import log_command
from costage.cli.admin._options import add_config_option


@click.command("salvage")
@add_config_option
@click.option("--force", is_flag=True, help="Finish although some outputs cannot be saved. Their pieces are deleted.")
def command(config_path: Path, force: bool) -> None:
    """Save the outputs that a restored state lacks under /outputs/USER/recovered. All block servers must be running."""
    import asyncio

    from costage.cli.admin._salvage import salvage_outputs

    log_command()
    asyncio.run(salvage_outputs(config_path, may_discard=force))
