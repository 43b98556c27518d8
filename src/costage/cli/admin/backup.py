"""`costage admin backup`"""

from pathlib import Path

import click

from costage.cli._output import format_count, format_time
from costage.cli.admin._audit import log_command
from costage.cli.admin._options import add_config_option
from costage.cli.admin._phases import show_phases
from costage.model.config import load_config


@click.command("backup")
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@add_config_option
def command(file: Path, config_path: Path) -> None:
    """Save the catalog, the output names and the jobs of a running cluster in FILE. It holds no data and no keys."""
    import asyncio

    from costage.store.backup import create_backup

    log_command()
    with show_phases() as report_progress:
        summary = asyncio.run(create_backup(load_config(config_path), file, report_progress))
    files = format_count(summary.archive_file_count, "archive file")
    click.echo(f"Saved the state of {format_time(summary.time)}, with {files}, in {file}.")
