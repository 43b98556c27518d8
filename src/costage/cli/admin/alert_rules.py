"""`costage admin alert-rules`"""

from importlib import resources

import click


@click.command("alert-rules")
def command() -> None:
    """Print alert rules for Prometheus."""
    click.echo(resources.files(__package__).joinpath("alerts.yaml").read_text(), nl=False)
