"""`costage admin upgrade`"""

from pathlib import Path

import click

from costage.cli.admin._options import add_config_option, open_admin_session
from costage.cli.admin.status import fetch_health
from costage.model.errors import ConflictError
from costage.model.versions import LATEST_VERSION
from costage.protocol.api.admin_api import SetClusterVersion


@click.command("upgrade")
@add_config_option
def command(config_path: Path) -> None:
    """Finish a rolling upgrade, once every service runs this release. Earlier releases then refuse the state."""
    session = open_admin_session(config_path)
    health = fetch_health(session)
    if health.cluster_version < LATEST_VERSION:
        causes = [
            f"{name} runs {release.name}" if release else f"{name} does not answer"
            for name, release in health.releases.items()
            if not release or release.latest_version < LATEST_VERSION
        ]
        if causes:
            raise ConflictError(f"not every service supports cluster version {LATEST_VERSION}: {', '.join(causes)}")
    click.echo(f"The cluster version is {session.call(SetClusterVersion(LATEST_VERSION))}.")
