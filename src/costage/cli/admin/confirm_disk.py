"""`costage admin confirm-disk`"""

from pathlib import Path

import click

from costage.cli.admin._audit import log_command
from costage.cli.admin._options import add_config_option
from costage.model.config import load_config
from costage.model.errors import UsageError
from costage.store.disk_marker import write_marker
from costage.store.etcd.disk_guard import compute_fingerprint


@click.command("confirm-disk")
@click.argument("name", metavar="MEMBER")
@add_config_option
def command(name: str, config_path: Path) -> None:
    """Let the etcd MEMBER on this host vote without the absent members. If its disk is old, commits are lost."""
    member = next((member for member in load_config(config_path).etcd if member.name == name), None)
    if member is None or member.is_external:
        raise UsageError(f"{config_path} has no etcd member named {name!r} that costage runs")
    if not (directory := Path(member.data_directory, "member")).is_dir():
        raise UsageError(f"{directory} does not exist: run this command on the host of {name}")
    log_command()
    write_marker(directory.parent, compute_fingerprint(directory.parent))
    click.echo(f"The disk of {name} counts as current.")
