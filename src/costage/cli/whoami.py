"""`costage whoami`"""

import click

from costage.cli._output import json_option, print_fields, print_json
from costage.client.client import Client


@click.command("whoami")
@json_option
def command(as_json: bool) -> None:
    """Show the user and the scopes that the cluster reads from your token."""
    client = Client()
    identity = client.get_identity()
    fields = {
        "user": identity.user,
        "role": "administrator" if identity.is_privileged else "user",
        "groups": identity.groups if as_json else " ".join(identity.groups),
        "site": client.session.site,
        "default_site": client.session.config.get_user(identity.user).site or client.session.site,
        "job_id": identity.job_id,
        "scopes": identity.scopes if as_json else " ".join(identity.scopes),
        "config": str(client.session.config_path),
        "status_page": client.session.get_status_page_url(),
        "xroot_url": f"root://{gateway.address}" if (gateway := client.session.find_nearest_gateway()) else None,
    }
    (print_json if as_json else print_fields)(fields)
