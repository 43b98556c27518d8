"""`costage admin check`. Each `check_*` function yields the problems that it finds."""

import importlib.util
import os
import shutil
import socket
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import combinations
from pathlib import Path

import click
from cryptography import x509

from costage.cli._output import format_count, print_message
from costage.cli.admin._host_files import list_security_files, select_processes
from costage.cli.admin._options import add_config_option
from costage.model.config import ClusterConfig, ProcessConfig, ServerConfig, load_config, split_address
from costage.model.errors import CostageError
from costage.model.striping.domains import choose_shape, divide_servers
from costage.model.units import format_size
from costage.protocol.auth import pki, tls
from costage.protocol.auth.key_rotation import KeyRotation
from costage.protocol.auth.tokens import TokenVerifier

CONNECT_TIMEOUT = 3.0
CONNECT_THREAD_COUNT = 64


def check_paths(config: ClusterConfig) -> Iterator[str]:
    if not Path(config.security_directory).is_absolute():
        yield f"security_directory {config.security_directory!r} is not an absolute path"
    owners: dict[tuple[str, Path], str] = {}
    for process in config.list_processes():
        directory = Path(process.data_directory)
        if not directory.is_absolute():
            yield f"the data_directory of {process.name}, {process.data_directory!r}, is not an absolute path"
        if (owner := owners.setdefault((split_address(process.address)[0], directory), process.name)) != process.name:
            yield f"{owner} and {process.name} share the data_directory {directory} on one host"


def check_links(config: ClusterConfig) -> Iterator[str]:
    for first_site, second_site in combinations([agent.site for agent in config.agents], 2):
        if config.get_link(first_site, second_site) is None:
            yield f"no link joins the sites {first_site} and {second_site}"


def check_backends(config: ClusterConfig, processes: list[ProcessConfig]) -> Iterator[str]:
    """Tape credentials and custom tape backends are checked only if `processes` has a mover: other hosts lack them."""
    # Deferred, because `costage --help` imports every command.
    from costage.agent.compute.runner import create_backend
    from costage.store.etcd.install import find_etcd
    from costage.tape.drive import open_drive, parse_options
    from costage.tape.rest_client import RestOptions

    checks: list[Callable[[], object]] = [partial(create_backend, site) for site in config.sites]
    has_mover = any(process in config.movers for process in processes)
    if config.tape.backend == "rest" and not has_mover:
        checks.append(partial(parse_options, config.tape, RestOptions))
    elif has_mover or ":" not in config.tape.backend:
        checks.append(partial(open_drive, config.tape, "check"))
    if any(process in config.etcd for process in processes):
        checks.append(find_etcd)
    if os.access(Path(config.security_directory, tls.TOKEN_KEY_FILE), os.R_OK):
        checks.append(partial(TokenVerifier, config.security_directory))
    for run_check in checks:
        try:
            run_check()
        except CostageError as error:
            yield str(error)
    for agent in config.agents:
        backend = config.get_site(agent.site).compute_backend if agent in processes else None
        if backend == "slurm" and not shutil.which("sbatch"):
            yield f"{agent.name} uses Slurm, but sbatch is not in PATH"
        if backend == "htcondor" and not importlib.util.find_spec("htcondor2"):
            yield f"{agent.name} uses HTCondor, but its Python bindings are missing: install costage[htcondor]"


def check_certificate(config: ClusterConfig) -> Iterator[str]:
    path = Path(config.security_directory, tls.SERVICE_CERTIFICATE_FILE)
    try:
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except (OSError, ValueError, x509.ExtensionNotFound) as error:
        yield f"cannot load {path} ({getattr(error, 'strerror', error)}): run `costage admin init`"
        return
    yield from pki.list_expiring_certificates(config.security_directory)
    if missing_hosts := sorted({*pki.list_hosts(config)} - {str(name.value) for name in names}):
        yield f"{path} does not name {', '.join(missing_hosts)}: run `costage admin init`"


def check_keys(config: ClusterConfig, processes: list[ProcessConfig]) -> Iterator[str]:
    for path in list_security_files(config, processes):
        if not path.exists():
            yield f"{path} is missing"
        elif path.suffix == ".key" and (mode := path.stat().st_mode & 0o777) & 0o007:
            yield f"{path} has mode {mode:o}: every account can access it"


def check_disk(process: ProcessConfig) -> Iterator[str]:
    if not Path(process.data_directory).is_dir():
        yield f"the data_directory of {process.name}, {process.data_directory}, does not exist"
    elif isinstance(process, ServerConfig) and process.capacity > (
        size := shutil.disk_usage(process.data_directory).total
    ):
        yield f"{process.name} has a capacity of {format_size(process.capacity)} on a disk of {format_size(size)}"


def check_connections(config: ClusterConfig) -> Iterator[str]:
    def try_connection(process: ProcessConfig) -> str | None:
        try:
            socket.create_connection(split_address(process.address), CONNECT_TIMEOUT).close()
        except OSError as error:
            return f"cannot connect to {process.name} at {process.address}: {error.strerror or error}"
        return None

    listeners = [process for process in config.list_processes() if process not in config.movers]
    with ThreadPoolExecutor(CONNECT_THREAD_COUNT) as executor:
        yield from filter(None, executor.map(try_connection, listeners))


def describe_protection(config: ClusterConfig) -> Iterator[str]:
    """Yield what the cache of each site survives without help from another site or from tape."""
    hosts = {server.name: server.host for server in config.servers}
    for site in config.sites:
        capacities = {each.name: each.capacity for each in config.servers if each.site == site.name and each.capacity}
        if not (shapes := [choose_shape(group, hosts, site.data_count) for group in divide_servers(capacities, hosts)]):
            continue
        codes = " and ".join(sorted({f"{shape.data_count}+{shape.parity_count}" for shape in shapes}))
        losses = "no failure"
        if disk_count := min(shape.parity_count for shape in shapes):
            survives_host = all(shape.host_limit <= shape.parity_count for shape in shapes)
            losses = f"any {format_count(disk_count, 'disk')}" + (
                " or any 1 host" if survives_host else ", but not a host"
            )
        yield (
            f"{site.name} survives {losses}: {format_count(len(capacities), 'disk')} on "
            f"{format_count(len(set(map(hosts.get, capacities))), 'host')}, stripes of {codes}, "
            f"{format_size(sum(shape.data_capacity for shape in shapes))} for data."
        )


@click.command("check")
@click.argument("names", metavar="[HOST|PROCESS]...", nargs=-1)
@add_config_option
@click.option("--connect", is_flag=True, help="Also connect to every process that listens.")
def command(names: tuple[str, ...], config_path: Path, connect: bool) -> int:
    """Check the configuration, the certificate and the keys.

    With arguments, check only the keys of those processes, and also their disks and programs on this machine.
    """
    config = load_config(config_path)
    processes = select_processes(config, names)
    problems = [
        *check_paths(config),
        *check_links(config),
        *check_backends(config, processes),
        *([*check_certificate(config)] or check_keys(config, processes or config.list_processes())),
        *(problem for process in processes for problem in check_disk(process)),
        *(check_connections(config) if connect else ()),
    ]
    for problem in problems:
        print_message(problem)
    if not problems:
        click.echo(
            f"{config_path} is valid: {format_count(len(config.sites), 'site')}, "
            f"{format_count(len(config.servers), 'block server')} "
            f"with {format_size(sum(server.capacity for server in config.servers))}, "
            f"{format_count(sum(site.slots for site in config.sites), 'slot')}, "
            f"{format_count(len(config.movers), 'drive')}."
        )
        for line in describe_protection(config):
            click.echo(line)
    if step := KeyRotation(config.security_directory, ()).get_step():
        click.echo(f"A rotation of the keys is unfinished: its latest step is `{step}`.")
    return int(bool(problems))
