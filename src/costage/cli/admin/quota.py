"""`costage admin quota`"""

from pathlib import Path
from typing import Any

import click
import msgspec

from costage.cli._output import print_json, print_message, print_table
from costage.cli.admin._options import add_config_option, open_admin_session, validate_name
from costage.client.client import Client
from costage.client.session import DEFAULT_CALL_TIMEOUT, Session
from costage.model.errors import UsageError
from costage.model.records import UserPolicy
from costage.model.units import format_size, parse_size
from costage.protocol.api.admin_api import GetClusterStatus, SetUserPolicy

_DEFAULT = "default"
_MAX_QUOTA = 10**18


def _parse_quota(text: str) -> int | None:
    if text == _DEFAULT:
        return None
    if (size := parse_size(text)) > _MAX_QUOTA:
        raise UsageError(f"invalid quota {text!r}: the limit is {format_size(_MAX_QUOTA)}")
    return size


def _format_quota(size: int | None, default_size: int | None, unset_text: str = "unlimited") -> str:
    if size is not None:
        return format_size(size)
    return unset_text if default_size is None else f"{format_size(default_size)} ({_DEFAULT})"


def _list_output_owners(session: Session) -> tuple[str, ...]:
    """A user needs only a token, and no entry in the configuration."""
    client = Client(session.config_path, session.site, session.token, timeout=DEFAULT_CALL_TIMEOUT)
    return tuple(Path(entry.path).name for entry in client.list_directory("/outputs"))


@click.command("quota")
@click.argument("user", required=False)
@add_config_option
@click.option("--outputs", help="The limit on saved outputs, such as 500GB, or 'default'.")
@click.option("--recalls", help="The limit on bytes recalled in one recall window, such as 20TB, or 'default'.")
@click.option("--pins", help="The limit on pinned bytes, such as 10TB, or 'default'.")
@click.option("--share", type=float, help="The user's weight in the fair-share order; the default is 1.")
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def command(
    user: str | None,
    config_path: Path,
    outputs: str | None,
    recalls: str | None,
    pins: str | None,
    share: float | None,
    as_json: bool,
) -> None:
    """Show the users' quotas, or change those of USER."""
    texts = {"output_quota": outputs, "recall_quota": recalls, "pin_quota": pins}
    changes: dict[str, Any] = {field: _parse_quota(text) for field, text in texts.items() if text is not None}
    if share is not None:
        changes["share"] = share
    if changes and user is None:
        raise click.UsageError("Missing argument 'USER'.")
    session = open_admin_session(config_path)
    users: tuple[str, ...] = () if user is None else (validate_name("user", user),)
    status = session.call(GetClusterStatus(users or _list_output_owners(session)))
    known_policies = {policy.user: policy for policy in status.user_policies}
    policies = [known_policies.get(name) or UserPolicy(name) for name in users or status.output_sizes]
    if changes:
        if users[0] not in {*known_policies, *(each.name for each in session.config.users)}:
            print_message(f"note: the configuration does not list the user {users[0]}")
        policies = [msgspec.structs.replace(policies[0], **changes)]
        session.call(SetUserPolicy(policies[0]))
    sizes, config = status.output_sizes, session.config
    if as_json:
        print_json([msgspec.structs.asdict(policy) | {"output_size": sizes[policy.user]} for policy in policies])
        return
    rows = [("USER", "SHARE", "OUTPUTS", "OUTPUT QUOTA", "RECALL QUOTA", "PIN QUOTA")]
    for policy in policies:
        output_quota = _format_quota(policy.output_quota, config.output_quota, _DEFAULT)
        recall_quota = _format_quota(policy.recall_quota, config.recall_quota)
        quotas = output_quota, recall_quota, _format_quota(policy.pin_quota, config.pin_quota, _DEFAULT)
        rows.append((policy.user, f"{policy.share:g}", format_size(sizes[policy.user]), *quotas))
    print_table(rows)
