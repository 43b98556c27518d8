"""`costage admin ban`"""

from pathlib import Path

import click

from costage.cli._output import format_count, print_table
from costage.cli.admin._options import add_config_option, open_admin_session, validate_name
from costage.model.errors import UsageError
from costage.model.identity import ADMIN_USER
from costage.protocol.api.admin_api import GetClusterStatus, SetBan
from costage.protocol.api.job_api import CancelJob, ListJobs

_MAX_REASON_LENGTH = 500


@click.command("ban")
@click.argument("user", required=False)
@add_config_option
@click.option("--reason", default="contact the operators", help="Shown to the user with each refusal.")
@click.option("--lift", is_flag=True, help="End the ban.")
def command(user: str | None, config_path: Path, reason: str, lift: bool) -> None:
    """Refuse every token of USER, and cancel the user's jobs. Outputs are kept. Without USER, list the bans."""
    if lift and user is None:
        raise click.UsageError("Missing argument 'USER'.")
    if not 0 < len(reason := reason.strip()) <= _MAX_REASON_LENGTH:
        raise UsageError(f"invalid --reason of {len(reason)} characters: expected 1 to {_MAX_REASON_LENGTH}")
    session = open_admin_session(config_path)
    bans = {each.user: each.ban_reason for each in session.call(GetClusterStatus()).user_policies if each.ban_reason}
    if user is None:
        print_table([("USER", "REASON"), *sorted(bans.items())])
        return
    if (user := validate_name("user", user)) == ADMIN_USER:
        raise UsageError(f"{ADMIN_USER!r} is the user of the operator commands, and cannot be banned")
    if lift and user not in bans:
        raise UsageError(f"{user} is not banned")
    session.call(SetBan(user, "" if lift else reason))
    if lift:
        click.echo(f"The ban of {user} has ended.")
        return
    job_count = 0
    while jobs := session.call(ListJobs(user)):
        for job in jobs:
            session.call(CancelJob(str(job.id)))
        job_count += len(jobs)
    click.echo(f"Banned {user}, and cancelled {format_count(job_count, 'job')}.")
