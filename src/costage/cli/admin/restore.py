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
@click.option("--force", is_flag=True, help="Replace a catalog, jobs and outputs that do not follow from FILE.")
def command(file: Path, config_path: Path, force: bool) -> None:
    """Load the backup FILE, and replay the log archive over it. etcd, the agents and the block servers must run."""
    import asyncio

    from costage.store.backup import RestoreOutcome, restore_backup

    log_command()
    with show_phases() as report_progress:
        restore = restore_backup(load_config(config_path), file, report_progress, may_replace=force)
        outcome, summary = asyncio.run(restore)
    if outcome is RestoreOutcome.UNCHANGED:
        click.echo(
            f"The cluster has the state of {format_time(summary.time)} and all later changes: nothing to restore."
        )
        return
    files = format_count(summary.archive_file_count, "archive file")
    click.echo(f"Restored the state of {format_time(summary.time)}, with {files}.")
    if summary.unfinished_job_count:
        jobs = format_count(summary.unfinished_job_count, "unfinished job")
        click.echo(f"Marked {jobs} as failed; `costage retry` runs one again.")
    if outcome is RestoreOutcome.BACKUP_ONLY:
        click.echo("The log archive has no later change. Run `costage admin salvage` for the outputs saved since.")
