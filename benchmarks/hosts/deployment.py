"""Spreads a topology's processes over a list of hosts.

A deployment is a directory with one configuration file, the credentials and the users' tokens. Every host needs a copy
of it at the same path.
"""

import getpass
import itertools
import os
import tomllib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import tomli_w
from msgspec.structs import asdict, replace

from costage.model.config import (
    ClusterConfig,
    EtcdConfig,
    ProcessConfig,
    format_toml,
    load_config,
    split_address,
    validate_config,
)
from costage.model.errors import UsageError
from costage.protocol.auth import pki
from costage.protocol.auth.tokens import TokenIssuer
from costage.testbed import archiving
from costage.testbed.configuration import DirectoryLayout, build_config, save_topology, write_tokens
from costage.testbed.tape import ArchiveFile, TapeLibrary, build_tape_config
from costage.testbed.topology import ADMIN_USER, Topology, validate_topology

ROLES = ("etcd", "broker", "agent", "gateway", "blockserver", "mover")
_TOKEN_LIFETIME = 30 * 86400.0

ProcessT = TypeVar("ProcessT", bound=ProcessConfig)


class Host(NamedTuple):
    name: str
    site: str
    roles: list[str]


def read_hosts(path: Path) -> list[Host]:
    """Each line is `HOST SITE [ROLE...]`. A host without roles takes all of them."""
    hosts = []
    for line_number, line in enumerate(path.read_text().splitlines(), 1):
        match line.partition("#")[0].split():
            case []:
                pass
            case [name, site, *roles] if set(roles) <= set(ROLES):
                hosts.append(Host(name, site, roles or list(ROLES)))
            case _:
                raise UsageError(f"{path}:{line_number}: expected HOST SITE and any of {', '.join(ROLES)}")
    return hosts


def _assign_hosts(config: ClusterConfig, hosts: list[Host], data_directory: Path, first_port: int) -> ClusterConfig:
    """The hosts that have a role at a site take its processes, or its groups of `disks_per_host`, in turn."""
    ports: dict[str, Iterator[int]] = defaultdict(lambda: itertools.count(first_port))

    def assign_role(role: str, processes: tuple[ProcessT, ...]) -> tuple[ProcessT, ...]:
        candidates = {
            site.name: itertools.cycle([host.name for host in hosts if host.site == site.name and role in host.roles])
            for site in config.sites
        }
        assigned = []
        real_hosts: dict[str, str | None] = {}
        for process in processes:
            testbed_host = split_address(process.address)[0]
            if testbed_host not in real_hosts:
                real_hosts[testbed_host] = next(candidates[process.site], None)
            if (host := real_hosts[testbed_host]) is None:
                raise UsageError(f"no host at site {process.site!r} has the role {role}")
            keys = ("address", "peer_address") if isinstance(process, EtcdConfig) else ("address",)
            addresses = {key: f"{host}:{next(ports[host])}" for key in keys}
            fields = asdict(process) | addresses | {"data_directory": str(data_directory / process.name)}
            fields.pop("host", None)  # It defaults to that of the new address.
            assigned.append(type(process)(**fields))
        return tuple(assigned)

    return replace(
        config,
        etcd=assign_role("etcd", config.etcd),
        brokers=assign_role("broker", config.brokers),
        agents=assign_role("agent", config.agents),
        gateways=assign_role("gateway", config.gateways),
        servers=assign_role("blockserver", config.servers),
        movers=assign_role("mover", config.movers),
    )


def create_deployment(
    directory: Path,
    topology: Topology,
    hosts: list[Host],
    data_directory: Path,
    tape_directory: Path,
    first_port: int,
) -> None:
    validate_topology(topology)
    layout, tape = DirectoryLayout(directory), topology.tape
    tape_config = build_tape_config(tape_directory, tape.rate, tape.mount_time, tape.seek_time)
    config = build_config(layout, topology, tape_config, getpass.getuser())
    config = _assign_hosts(config, hosts, data_directory, first_port)
    validate_config(config)
    layout.root.mkdir(parents=True)
    layout.config.write_text(tomli_w.dumps(tomllib.loads(format_toml(config)) | topology.config_overrides))
    save_topology(layout, topology)
    pki.create_security_directory(layout.security, pki.list_hosts(config))
    write_tokens(layout, topology, partial(TokenIssuer(layout.security).issue_token, lifetime=_TOKEN_LIFETIME))


def configure_client(directory: Path, site: str, user: str) -> ClusterConfig:
    """Make this process, and those that it starts, clients at `site`."""
    layout = DirectoryLayout(directory)
    os.environ.update(COSTAGE_CONFIG=str(layout.config), COSTAGE_SITE=site, BEARER_TOKEN_FILE=str(layout.tokens / user))
    return load_config(layout.config)


def open_tape(config: ClusterConfig) -> TapeLibrary:
    """Valid only on a mover's host."""
    return TapeLibrary(Path(config.tape.options["directory"]))


def archive_files(directory: Path, files: Iterable[ArchiveFile]) -> None:
    """Write `files` to the simulated tape and register them. Call it on the movers' host."""
    config = load_config(DirectoryLayout(directory).config)
    if len({split_address(mover.address)[0] for mover in config.movers}) > 1:
        raise UsageError("only one host may have the role mover: the simulated drives share a directory")
    configure_client(directory, config.movers[0].site, ADMIN_USER)
    archiving.register_entries(config, archiving.write_files(open_tape(config), files))
