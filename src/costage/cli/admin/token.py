"""`costage admin token`"""

import re
from pathlib import Path

import click

from costage.cli.admin._audit import log_command
from costage.cli.admin._options import add_config_option, validate_name
from costage.model.config import load_config
from costage.model.errors import UsageError
from costage.model.identity import DEFAULT_SCOPES, Identity
from costage.model.units import parse_duration
from costage.protocol.auth.tokens import TokenIssuer

_MAX_LIFETIME = "366d"
_SCOPE_PATTERN = re.compile(r"storage\.(read|create|modify|stage|poll):/\S*|compute\.(create|read|modify|cancel)")


@click.command("token")
@click.argument("user")
@add_config_option
@click.option("--lifetime", default="24h", show_default=True, help=f"At most {_MAX_LIFETIME}.")
@click.option("--scope", "scopes", multiple=True, help="Such as storage.read:/data; repeatable. By default all scopes.")
@click.option("--group", "groups", multiple=True, help="A group, such as /cms; repeatable.")
@click.option("--admin", "is_admin", is_flag=True, help="Allow the operator commands, and access to all users' data.")
def command(
    user: str, config_path: Path, lifetime: str, scopes: tuple[str, ...], groups: tuple[str, ...], is_admin: bool
) -> None:
    """Print a bearer token for USER. Only `admin ban` and `admin rotate-keys` end a token before it expires."""
    seconds = parse_duration(lifetime)
    if not 0 < seconds <= parse_duration(_MAX_LIFETIME):
        raise UsageError(f"invalid lifetime {lifetime!r}: expected more than 0s and at most {_MAX_LIFETIME}")
    if is_admin and scopes:
        raise UsageError("--scope cannot restrict an --admin token")
    for scope in scopes:
        if not _SCOPE_PATTERN.fullmatch(scope):
            raise UsageError(f"invalid scope {scope!r}: expected one such as storage.read:/data or compute.create")
    identity = Identity(validate_name("user", user), scopes or DEFAULT_SCOPES, is_admin=is_admin, groups=groups)
    log_command()
    click.echo(TokenIssuer(load_config(config_path).security_directory).issue_token(identity, seconds))
