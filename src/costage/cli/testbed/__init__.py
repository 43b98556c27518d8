"""`costage testbed`: a whole cluster on this machine."""

from pathlib import Path

import click
from msgspec.structs import replace

from costage.cli._output import format_count, print_json, print_message, print_table
from costage.cli.testbed import fault
from costage.cli.testbed._options import add_directory_option, get_testbed
from costage.model.units import format_size
from costage.testbed import Testbed, Topology, load_topology
from costage.testbed.configuration import DirectoryLayout


@click.group("testbed", commands=[fault.command])
@add_directory_option
def command() -> None:
    """Run a multi-site cluster on this machine, with shaped links, simulated tape and faults."""


@command.command("up")
@click.argument("topology_path", metavar="[TOPOLOGY.toml]", type=click.Path(path_type=Path), required=False)
@click.option("--unshaped", is_flag=True, help="Run on loopback, without namespaces, delays or rate caps.")
@add_directory_option
def start_testbed(topology_path: Path | None, unshaped: bool) -> None:
    """Start the cluster, and return when it is ready.

    The topology defaults to the one that the directory was last started with, or else to the sites archive, east
    and west, with a gateway at east.
    """
    topology = load_topology(topology_path) if topology_path else None
    if not (topology or DirectoryLayout(get_testbed().directory).topology.exists()):
        topology = Topology(tuple(replace(site, gateway=site.name == "east") for site in Topology().sites))
    testbed = Testbed.start(get_testbed().directory, topology, shaped=not unshaped, detached=True)
    status = testbed.get_status()
    if not status.shaped:
        print_message(f"the testbed runs unshaped: {status.unshaped_reason}")
    sites = ", ".join(testbed.topology.list_site_names())
    click.echo(f"The testbed is ready in {testbed.directory}: {len(status.processes)} processes at {sites}.")


@command.command("down")
@add_directory_option
def stop_testbed() -> None:
    """Stop every process. The data stays for the next `up`."""
    get_testbed().stop()


@command.command("archive")
@click.argument("local_directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("path")
@click.option("--cartridge", help="By default a cartridge named after PATH.")
@add_directory_option
def archive_directory(local_directory: Path, path: str, cartridge: str | None) -> None:
    """Write the files of LOCAL_DIRECTORY to tape, and register them under PATH."""
    files = get_testbed().archive_directory(local_directory, path, cartridge)
    size = format_size(sum(file.size for file in files))
    click.echo(f"Archived {format_count(len(files), 'file')}, {size}, under {path} on cartridge {files[0].cartridge}.")


@command.command("exec", context_settings={"allow_interspersed_args": False})
@click.option("--site", help="By default the user's site.")
@click.option("--user", help="A user of the topology, or admin; by default the first user.")
@click.argument("arguments", metavar="COMMAND...", nargs=-1, required=True)
@add_directory_option
def exec_command(site: str | None, user: str | None, arguments: tuple[str, ...]) -> None:
    """Run COMMAND at a site, with the client configuration and a token."""
    testbed = get_testbed()
    if site is None:
        testbed.get_status()
        users = testbed.config.users
        site = next((each for each in users if each.name == user), users[0]).site
    testbed.exec_command(str(site), arguments, user)


@command.command("status")
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
@add_directory_option
def show_status(as_json: bool) -> None:
    """List the processes."""
    status = get_testbed().get_status()
    if as_json:
        print_json(status)
        return
    rows = [
        (each.name, each.role, each.site, each.state, str(each.pid or "-"), each.address) for each in status.processes
    ]
    print_table([("NAME", "ROLE", "SITE", "STATE", "PID", "ADDRESS"), *rows])
    click.echo(f"\nNetwork: {'shaped' if status.shaped else f'unshaped, {status.unshaped_reason}'}")
    click.echo(f"Configuration: {status.config}\nTape log: {status.tape_log}")
