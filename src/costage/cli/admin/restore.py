"""`costage admin restore`"""

from pathlib import Path

import click

from costage.cli._output import format_count, format_time
from costage.cli.admin._audit import log_command
from costage.cli.admin._options import add_config_option
from costage.cli.admin._phases import show_phases
from costage.model.config import load_config


@click.command("restore")
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@add_config_option
@click.option("--force", is_flag=True, help="Replace the catalog and the jobs of a cluster that has its own.")
def command(file: Path, config_path: Path, force: bool) -> None:
    """Load the backup FILE. etcd and the agents must be running. Later outputs are recovered from the block servers."""
    import asyncio

    from costage.store.backup import restore_backup

    log_command()
    with show_phases() as report_progress:
        summary = asyncio.run(restore_backup(load_config(config_path), file, report_progress, may_replace=force))
    files = format_count(summary.archive_file_count, "archive file")
    click.echo(f"Restored the state of {format_time(summary.time)}, with {files}.")
    if summary.unfinished_job_count:
        jobs = format_count(summary.unfinished_job_count, "unfinished job")
        click.echo(f"Marked {jobs} as failed; `costage retry` runs one again.")
    if summary.pending_servers:
        names = ", ".join(summary.pending_servers)
        click.echo(f"Outputs may be missing until the broker has searched {names}, which it does when they answer.")
