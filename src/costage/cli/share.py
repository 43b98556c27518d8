"""`costage share`"""

import click

from costage.cli._files import complete_path
from costage.cli._output import json_option, print_json, print_table
from costage.client.client import Client


@click.command("share")
@click.argument("path", required=False, shell_complete=complete_path)
@click.option("--user", "users", metavar="NAME", multiple=True, help="The user who may read PATH.")
@click.option("--group", "groups", metavar="NAME", multiple=True, help="A group of the token claim wlcg.groups.")
@click.option("--remove", is_flag=True, help="End the access instead.")
@json_option
def command(path: str | None, users: tuple[str, ...], groups: tuple[str, ...], remove: bool, as_json: bool) -> None:
    """Let others read one of your outputs, or all below a directory.

    Without arguments, list what you share and what is shared with you.
    """
    if (path or users or groups or remove) and not (path and (users or groups)):
        raise click.UsageError("expected PATH with --user or --group, or no arguments")
    client = Client()
    if path:
        for user in users:
            client.share_output(path, user=user, remove=remove)
        for group in groups:
            client.share_output(path, group=group, remove=remove)
    if as_json:
        print_json(client.list_shares())
    elif not path:
        print_table([("PATH", "SHARED WITH"), *((share.path, share.grantee) for share in client.list_shares())])
