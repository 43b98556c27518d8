"""`costage admin drain`"""

import math
import time
from pathlib import Path

import click

from costage.cli._output import print_message
from costage.cli.admin._options import add_config_option, open_admin_session
from costage.cli.admin._targets import resolve_targets
from costage.model.errors import CostageTimeoutError, UnavailableError
from costage.model.units import parse_duration
from costage.protocol.api.admin_api import ContinueDrain, SetDraining

_POLL_INTERVAL = 1.0


@click.command("drain")
@click.argument("servers", metavar="SERVER_OR_HOST...", nargs=-1, required=True)
@add_config_option
@click.option("--timeout", help="Fail after this long, such as 10m; the servers keep draining. By default, wait.")
def command(servers: tuple[str, ...], config_path: Path, timeout: str | None) -> None:
    """Move the data off block servers. The exit status is 0 only when stopping them is safe."""
    deadline = time.monotonic() + (math.inf if timeout is None else parse_duration(timeout))
    session = open_admin_session(config_path)
    servers = resolve_targets(session.config.servers, servers)
    reasons, reported_reasons = session.call(SetDraining(servers, is_draining=True)), None
    while reasons:
        if time.monotonic() >= deadline:
            raise CostageTimeoutError(f"stopping is not safe after {timeout}: {'; '.join(reasons)}")
        if reasons != reported_reasons:
            print_message(f"waiting: {'; '.join(reasons)}")
            reported_reasons = reasons
        time.sleep(_POLL_INTERVAL)
        try:
            reasons = session.call(ContinueDrain(servers))
        except UnavailableError as error:
            reasons = [str(error)]
    click.echo(f"It is safe to stop {', '.join(servers)}.")
