"""The files of a testbed's directory, and the cluster configuration that a topology generates."""

import itertools
import os
import tempfile
import tomllib
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import tomli_w

from costage.model.config import (
    CONFIG_VERSION,
    ClusterConfig,
    EtcdConfig,
    GatewayConfig,
    LinkConfig,
    MoverConfig,
    ProcessConfig,
    ServerConfig,
    SiteConfig,
    TapeConfig,
    UserConfig,
    format_toml,
    load_config,
)
from costage.model.durable import write_file
from costage.model.errors import UsageError
from costage.model.identity import Identity
from costage.testbed.hard_disk import HardDisk
from costage.testbed.hard_disk_model import TRANSFER_RATE
from costage.testbed.topology import ADMIN_USER, MAX_SITE_HOST_COUNT, Server, Topology, validate_topology

# Host indexes within a site. Clients and workers share the agent's host; movers count down from the last index.
_HOST_INDEXES = {"agent": 1, "etcd": 2, "broker": 3, "gateway": 4}
_FIRST_SERVER_HOST_INDEX = 10
_LAST_HOST_INDEX = 254


class DirectoryLayout:
    def __init__(self, directory: str | Path) -> None:
        self.root = Path(directory).resolve()
        self.topology = self.root / "active-topology.toml"
        self.config = self.root / "costage.toml"
        self.security = self.root / "security"
        self.tokens = self.root / "tokens"
        self.data = self.root / "data"
        self.tape = self.root / "tape"
        self.logs = self.root / "logs"
        self.faults = self.root / "faults"

    def get_log_path(self, process_name: str) -> Path:
        return self.logs / f"{process_name}.log"

    def get_hard_disk(self, process_name: str) -> HardDisk:
        return HardDisk(self.data / f"{process_name}.img", self.data / process_name)

    def get_clock_path(self, process_name: str) -> Path:
        return self.faults / f"{process_name}.clock"


def get_host_address(layout: DirectoryLayout, topology: Topology, site: str, host_index: int = 1) -> str:
    """Return a loopback address. The directory selects its prefix, so that unshaped testbeds can run together."""
    prefix = 1 + zlib.crc32(bytes(layout.root)) % 251
    return f"127.{prefix}.{topology.list_site_names().index(site) + 1}.{host_index}"


class ServerHost(NamedTuple):
    site: str
    address: str
    server_names: list[str]
    entry: Server
    """The topology's entry, with the `count` of this host."""

    def get_interface_rate(self) -> float:
        return self.entry.host_rate or self.entry.rate * self.entry.count

    def get_server_rate(self) -> float:
        """Return what an operator would configure: the lower of disk and network."""
        rate = min(self.entry.rate, self.get_interface_rate() / self.entry.count)
        return min(rate, TRANSFER_RATE) if self.entry.hard_disk else rate


def list_server_hosts(layout: DirectoryLayout, topology: Topology) -> list[ServerHost]:
    hosts = []
    for site in topology.sites:
        entries = [
            msgspec.structs.replace(entry, count=min(entry.disks_per_host, entry.count - first_index))
            for entry in site.servers
            for first_index in range(0, entry.count, entry.disks_per_host)
        ]
        server_indexes = itertools.count()
        for host_index, entry in enumerate(entries, _FIRST_SERVER_HOST_INDEX):
            names = [f"server-{site.name}-{next(server_indexes)}" for _ in range(entry.count)]
            hosts.append(ServerHost(site.name, get_host_address(layout, topology, site.name, host_index), names, entry))
    return hosts


def list_hard_disk_servers(layout: DirectoryLayout, topology: Topology) -> list[str]:
    return [name for host in list_server_hosts(layout, topology) if host.entry.hard_disk for name in host.server_names]


def has_hard_disk(layout: DirectoryLayout, topology: Topology, name: str, role: str) -> bool:
    return role in topology.hard_disk_roles or name in list_hard_disk_servers(layout, topology)


def build_config(layout: DirectoryLayout, topology: Topology, tape: TapeConfig, account: str) -> ClusterConfig:
    port = int(os.environ.get("COSTAGE_TESTBED_PORT") or 10000 + 2 * (zlib.crc32(bytes(layout.root)) % 10000))
    site_names = topology.list_site_names()
    tape_site = topology.tape.site or site_names[0]
    default_site = next((site.name for site in topology.sites if site.slots), site_names[0])

    def describe_process(name: str, site: str, host_index: int) -> dict[str, Any]:
        address = f"{get_host_address(layout, topology, site, host_index)}:{port}"
        return {"name": name, "site": site, "address": address, "data_directory": str(layout.data / name)}

    def describe_role(role: str, sites: list[str]) -> list[dict[str, Any]]:
        return [describe_process(f"{role}-{site}", site, _HOST_INDEXES[role]) for site in sites]

    for site in topology.sites:
        server_count = sum(entry.count for entry in site.servers)
        if server_count + topology.tape.drives * (site.name == tape_site) > MAX_SITE_HOST_COUNT:
            raise UsageError(f"site {site.name!r} has more than {MAX_SITE_HOST_COUNT} servers and drives")
    servers = [
        ServerConfig(
            name,
            host.site,
            f"{host.address}:{port + index}",
            str(layout.data / name),
            host.entry.capacity,
            host.get_server_rate(),
        )
        for host in list_server_hosts(layout, topology)
        for index, name in enumerate(host.server_names)
    ]
    agent_sites = [site.name for site in topology.sites]
    gateway_sites = [site.name for site in topology.sites if site.gateway]
    return ClusterConfig(
        version=CONFIG_VERSION,
        security_directory=str(layout.security),
        sites=(
            *(
                SiteConfig(site.name, site.slots, site.compute_backend, site.compute_options, site.data_count)
                for site in topology.sites
            ),
            *(SiteConfig(name) for name in site_names[len(agent_sites) :]),
        ),
        links=tuple(LinkConfig(link.sites, link.rate, link.round_trip) for link in topology.list_links()),
        etcd=tuple(
            EtcdConfig(**fields, peer_address=fields["address"].replace(f":{port}", f":{port + 1}"))
            for fields in describe_role("etcd", site_names[: 5 if len(site_names) >= 5 else 3])
        ),
        brokers=tuple(ProcessConfig(**fields) for fields in describe_role("broker", agent_sites[:3])),
        agents=tuple(ProcessConfig(**fields) for fields in describe_role("agent", agent_sites)),
        gateways=tuple(
            GatewayConfig(**fields, copy_sources=topology.copy_sources)
            for fields in describe_role("gateway", gateway_sites)
        ),
        servers=tuple(servers),
        movers=tuple(
            MoverConfig(
                **describe_process(f"mover-{index}", tape_site, _LAST_HOST_INDEX - index),
                drive=f"drive-{index}",
                spool_capacity=topology.tape.spool_capacity,
            )
            for index in range(topology.tape.drives)
        ),
        tape=tape,
        users=tuple(UserConfig(user.name, user.site or default_site, account) for user in topology.users),
        recall_window=topology.recall_window,
        server_lost_timeout=topology.server_lost_timeout,
        upload_timeout=topology.upload_timeout,
        grace_period=topology.grace_period,
    )


def _format_config(layout: DirectoryLayout, topology: Topology, tape: TapeConfig, account: str) -> str:
    document = tomllib.loads(format_toml(build_config(layout, topology, tape, account)))
    return tomli_w.dumps(document | topology.config_overrides)


def check_topology(layout: DirectoryLayout, topology: Topology) -> None:
    """Raise UsageError unless `topology` generates a valid configuration. Nothing in the directory changes."""
    validate_topology(topology)
    with tempfile.NamedTemporaryFile("w", encoding="utf-8") as file:
        file.write(_format_config(layout, topology, TapeConfig("unchecked"), "unchecked"))
        file.flush()
        try:
            load_config(Path(file.name))
        except UsageError as error:
            raise UsageError(str(error).replace(file.name, "invalid topology")) from None


def _replace_file(path: Path, text: str) -> None:
    """Write atomically, because running processes reread the file."""
    temporary_path = path.with_suffix(f".{os.getpid()}")
    temporary_path.write_text(text, encoding="utf-8")
    temporary_path.replace(path)


def save_topology(layout: DirectoryLayout, topology: Topology) -> None:
    _replace_file(layout.topology, format_toml(topology))


def write_tokens(layout: DirectoryLayout, topology: Topology, issue_token: Callable[[Identity], str]) -> None:
    layout.tokens.mkdir(mode=0o700, exist_ok=True)
    for identity in (*(Identity(user.name) for user in topology.users), Identity(ADMIN_USER, is_admin=True)):
        write_file(layout.tokens / identity.user, issue_token(identity).encode(), 0o600)  # XRootD requires this mode.


def write_configuration(layout: DirectoryLayout, topology: Topology, tape: TapeConfig, account: str) -> ClusterConfig:
    _replace_file(layout.config, _format_config(layout, topology, tape, account))
    return load_config(layout.config)
