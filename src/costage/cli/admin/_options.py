"""What the operator commands share."""

import os
from pathlib import Path

import click
import msgspec

from costage.client.session import Session
from costage.model.config import Name, load_config
from costage.model.errors import UsageError
from costage.model.identity import ADMIN_USER, Identity, UserName
from costage.protocol.auth import tls
from costage.protocol.auth.tokens import TokenIssuer

add_config_option = click.option(
    "--config",
    "config_path",
    type=click.Path(dir_okay=False, path_type=Path),
    envvar="COSTAGE_CONFIG",
    show_envvar=True,
    required=True,
    help="The cluster's configuration file.",
)

# The token stays in memory, and must outlast the drain of a large server.
_SESSION_TOKEN_LIFETIME = 7 * 86400.0


def open_admin_session(config_path: Path) -> Session:
    """Whoever can read the token key is an administrator; anyone else needs an administrator's bearer token."""
    directory = load_config(config_path).security_directory
    if not os.access(Path(directory, tls.TOKEN_KEY_FILE), os.R_OK):
        return Session(config_path)
    token = TokenIssuer(directory).issue_token(Identity(ADMIN_USER, is_admin=True), _SESSION_TOKEN_LIFETIME)
    return Session(config_path, token=token)


def validate_name(kind: str, name: str) -> str:
    try:
        return str(msgspec.convert(name.strip(), UserName if kind == "user" else Name))
    except msgspec.ValidationError:
        raise UsageError(f"invalid {kind} name {name!r}: expected up to 64 letters, digits, '_', '.' and '-'") from None
