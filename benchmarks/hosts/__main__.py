"""Run a cluster on any set of hosts: `create` a deployment, copy it to every host, and run `serve` on each."""

import os
import sys
from pathlib import Path

import click

from benchmarks.hosts.deployment import configure_client, create_deployment, read_hosts
from benchmarks.hosts.services import run_services
from benchmarks.hosts.usage import write_samples
from costage.model.config import load_config
from costage.model.errors import CostageError
from costage.testbed.configuration import DirectoryLayout
from costage.testbed.readiness import wait_for_cluster
from costage.testbed.topology import ADMIN_USER, Topology, load_topology

_PATH = click.Path(path_type=Path)
_directory_argument = click.argument("directory", type=_PATH)
commands = click.Group(help=__doc__)


@commands.command("create")
@_directory_argument
@click.option("--hosts", type=_PATH, required=True, help="A file of lines `HOST SITE [ROLE...]`.")
@click.option(
    "--topology", type=_PATH, help="A testbed topology. Nothing is shaped: give the real rates and round trips."
)
@click.option("--data-directory", type=_PATH, required=True, help="Where each host keeps its processes' data.")
@click.option("--tape-directory", type=_PATH, required=True, help="The simulated tape, on the movers' host.")
@click.option("--first-port", default=7000, show_default=True)
def create_command(
    directory: Path, hosts: Path, topology: Path | None, data_directory: Path, tape_directory: Path, first_port: int
) -> None:
    """Write the configuration file, the credentials and the tokens to the new DIRECTORY."""
    loaded_topology = load_topology(topology) if topology else Topology()
    create_deployment(directory, loaded_topology, read_hosts(hosts), data_directory, tape_directory, first_port)


@commands.command("serve")
@_directory_argument
@click.argument("targets", nargs=-1, required=True)
@click.option("--log-directory", type=_PATH, required=True, help="Gets NAME.log and NAME.pid for each process.")
def serve_command(directory: Path, targets: tuple[str, ...], log_directory: Path) -> None:
    """Run the processes whose host or name is among TARGETS."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    run_services(DirectoryLayout(directory).config, list(targets), log_directory)


@commands.command("sample")
@click.argument("group")
@click.option("--log-directory", type=_PATH, required=True)
def sample_command(group: str, log_directory: Path) -> None:
    """Record this host's usage until a signal. A report sums up the hosts of one GROUP, such as `east compute`."""
    write_samples(group, log_directory)


@commands.command("wait")
@_directory_argument
@click.option("--timeout", default=120.0, show_default=True)
def wait_command(directory: Path, timeout: float) -> None:
    """Return when every process is reachable."""
    config_path = DirectoryLayout(directory).config
    configure_client(directory, load_config(config_path).agents[0].site, ADMIN_USER)
    wait_for_cluster(config_path, timeout)


@commands.command("exec")
@_directory_argument
@click.option("--site", required=True)
@click.option("--user", help="By default the topology's first user.")
@click.argument("command", nargs=-1, required=True)
def exec_command(directory: Path, site: str, user: str | None, command: tuple[str, ...]) -> None:
    """Run COMMAND on this host with client configuration and a token."""
    configure_client(directory, site, user or load_topology(DirectoryLayout(directory).topology).users[0].name)
    os.execvp(command[0], command)


if __name__ == "__main__":
    try:
        commands()
    except (CostageError, OSError) as error:
        sys.exit(str(error))
