"""The cluster configuration file. In memory, sizes are bytes, rates bytes per second and durations seconds."""

import contextlib
import math
import os
import tomllib
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, Any

import msgspec
import msgspec.inspect

from costage.model.errors import UsageError
from costage.model.identity import UserName
from costage.model.jobs import ANY_SITE
from costage.model.striping.geometry import MAX_DATA_COUNT
from costage.model.units import parse_duration, parse_rate, parse_size

DEFAULT_SPOOL_CAPACITY = 100 * 10**9
CONFIG_VERSION = 1
SNAPSHOT_FILE_VARIABLE = "COSTAGE_CONFIG_SNAPSHOT"

Size = Annotated[int, msgspec.Meta(ge=0, extra={"unit": "B"})]
Rate = Annotated[float, msgspec.Meta(gt=0, extra={"unit": "B/s"})]
Duration = Annotated[float, msgspec.Meta(ge=0, extra={"unit": "s"})]
Name = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]*$", max_length=64)]
Address = Annotated[str, msgspec.Meta(pattern=r"^[^\s/]+:\d{1,5}$")]
"""`host:port`"""
AbsolutePath = Annotated[str, msgspec.Meta(pattern="^/")]

_PARSERS: dict[str, Callable[[str], float]] = {"B": parse_size, "B/s": parse_rate, "s": parse_duration}


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A table of a TOML file."""


class ProcessConfig(Section, frozen=True):
    name: Name
    site: Name
    address: Address
    data_directory: str


class EtcdConfig(ProcessConfig, frozen=True):
    data_directory: str = ""
    peer_address: Address = ""

    @property
    def is_external(self) -> bool:
        """Whether the operator runs the member, instead of `costage serve etcd`."""
        return not (self.data_directory or self.peer_address)


class ServerConfig(ProcessConfig, frozen=True):
    capacity: Size
    rate: Rate
    host: str = ""
    """The failure domain, which the disks of one machine share. Defaults to the host of `address`."""
    run_memory: Size | None = None
    """The buffers for the runs that a hard disk reads ahead. By default 1 GB, or less on a host with little memory."""

    def __post_init__(self) -> None:
        if not self.host:
            msgspec.structs.force_setattr(self, "host", split_address(self.address)[0])


class GatewayConfig(ProcessConfig, frozen=True):
    copy_sources: tuple[Annotated[str, msgspec.Meta(pattern=r"^[^\s/@]+:[\d*]+$")], ...] = ()
    """The `host:port` of each HTTPS server from which a third-party copy may pull. `*` matches any text."""


class MoverConfig(ProcessConfig, frozen=True):
    drive: str
    spool_capacity: Size = DEFAULT_SPOOL_CAPACITY
    spool_sync_interval: Duration = 0.1
    """With one fsync, it bounds what a power loss makes the drive read again. Raise it on a host with backup power and
    a slow spool disk: without fsyncs, such a mover staged 12% faster (journal/second-recalls.md)."""


class SiteConfig(Section, frozen=True):
    name: Name
    slots: Annotated[int, msgspec.Meta(ge=0)] = 0
    compute_backend: str = "local"
    compute_options: dict[str, Any] = msgspec.field(default_factory=dict)
    data_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_DATA_COUNT)] | None = None
    """The data blocks of a stripe in new layouts; by default the count that leaves the most space for data.

    1 stores two copies, which keep random readers on rate beside a slow server even at full load, but take 1.8 times
    the space of 8. Choose it where bandwidth is scarcer than space; see `journal/parity-or-copies.md`.
    """
    slot_cpus: Annotated[int, msgspec.Meta(ge=1)] = 1
    slot_memory: Size | None = None

    def count_slots(self, cpu_count: int | None, memory_size: int | None) -> int:
        """Return the number of slots that one worker with these requirements occupies."""
        memory_ratio = memory_size / self.slot_memory if memory_size and self.slot_memory else 0
        return math.ceil(max((cpu_count or 1) / self.slot_cpus, memory_ratio))


class LinkConfig(Section, frozen=True):
    sites: tuple[Name, Name]
    rate: Rate
    """The ceiling of each direction."""
    round_trip: Duration


class TapeConfig(Section, frozen=True):
    backend: str
    options: dict[str, Any] = msgspec.field(default_factory=dict)
    drive_rate: Rate = 400e6
    mount_time: Duration = 80.0
    seek_time: Duration = 30.0


class UserConfig(Section, frozen=True):
    name: UserName
    site: Name | None = None
    """The default site of the user's jobs."""
    account: str | None = None
    """The operating system account that runs the user's jobs; defaults to `name`."""


class ClusterConfig(Section, frozen=True, kw_only=True):
    version: int
    security_directory: str
    sites: tuple[SiteConfig, ...]
    links: tuple[LinkConfig, ...] = ()
    etcd: tuple[EtcdConfig, ...]
    etcd_security_directory: AbsolutePath | None = None
    """The CA, client certificate and key for an external etcd cluster; by default those of `security_directory`."""
    brokers: tuple[ProcessConfig, ...]
    agents: tuple[ProcessConfig, ...]
    servers: tuple[ServerConfig, ...]
    movers: tuple[MoverConfig, ...] = ()
    gateways: tuple[GatewayConfig, ...] = ()
    tape: TapeConfig
    users: tuple[UserConfig, ...] = ()
    recall_window: Duration = 86400.0
    server_lost_timeout: Duration = 600.0
    upload_timeout: Duration = 3600.0
    """An upload that is neither renewed nor committed for this long is aborted."""
    grace_period: Duration = 10.0
    """The time from SIGTERM to SIGKILL."""
    headroom: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.1
    """The fraction of server and link bandwidth that admission leaves unbooked."""
    output_fraction: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.5
    """The largest fraction of a site's capacity that outputs may use."""
    best_effort_fraction: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.5
    """The largest fraction of a site's capacity that best-effort recalls may retain."""
    pin_fraction: Annotated[float, msgspec.Meta(ge=0, le=0.9)] = 0.25
    """The largest fraction of a site's capacity that `stage --pin` may hold."""
    pin_quota: Size | None = None
    output_quota: Size | None = None
    recall_quota: Size | None = None
    """Like `output_quota`, the limit of each user for whom `costage admin quota` has set none."""
    output_lifetime: Duration | None = None
    """An output that is this old is removed, after a notice. By default, or with 0, none is."""
    archive_root: Annotated[str, msgspec.Meta(pattern=r"^(/[^/]+)*/?$")] = "/data"
    """Users archive outputs into its subdirectories that have their own or their groups' names."""

    def list_processes(self) -> list[ProcessConfig]:
        members = [member for member in self.etcd if not member.is_external]
        return [*members, *self.brokers, *self.agents, *self.servers, *self.movers, *self.gateways]

    def get_site(self, name: str) -> SiteConfig:
        for site in self.sites:
            if site.name == name:
                return site
        raise UsageError(f"unknown site {name!r}: the sites are {', '.join(site.name for site in self.sites)}")

    def get_link(self, first_site: str, second_site: str) -> LinkConfig | None:
        pairs = (first_site, second_site), (second_site, first_site)
        return next((link for link in self.links if link.sites in pairs), None)

    def get_distance(self, first_site: str | None, second_site: str) -> float:
        """Return a sort key: the site itself is first, linked sites follow by round trip, and the others are last."""
        if first_site == second_site:
            return -1.0
        link = self.get_link(first_site or "", second_site)
        return link.round_trip if link else float("inf")

    def get_user(self, name: str) -> UserConfig:
        return next((user for user in self.users if user.name == name), UserConfig(name))


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def _map_quantities(value: Any, schema: msgspec.inspect.Type, convert: Callable[[Any, str], Any], key: str) -> Any:
    """Apply `convert(value, unit)` to each value that `schema` declares as a Size, Rate or Duration."""
    match schema:
        case msgspec.inspect.Metadata(extra={"unit": unit}):
            try:
                return convert(value, unit)
            except UsageError as error:
                raise UsageError(f"{error} - at `{key}`") from None
        case msgspec.inspect.UnionType(types=(required_type, msgspec.inspect.NoneType())):
            return _map_quantities(value, required_type, convert, key)
        case msgspec.inspect.StructType(fields=fields) if isinstance(value, dict):
            return value | {
                field.name: _map_quantities(value[field.name], field.type, convert, f"{key}.{field.name}")
                for field in fields
                if field.name in value
            }
        case msgspec.inspect.CollectionType(item_type=item_type) if isinstance(value, list | tuple):
            return [_map_quantities(item, item_type, convert, f"{key}[{index}]") for index, item in enumerate(value)]
    return value


def convert_section(document: dict[str, Any], section_type: type[Section]) -> Any:
    """Convert a TOML table, in which every size, rate and duration has a unit, to a `section_type`."""
    schema = msgspec.inspect.type_info(section_type)
    document = _map_quantities(document, schema, lambda text, unit: _PARSERS[unit](text), "$")
    return msgspec.convert(document, section_type)


def read_toml(path: Path, section_type: type[Section]) -> Any:
    try:
        return convert_section(tomllib.loads(path.read_text(encoding="utf-8-sig")), section_type)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise UsageError(f"{path}: {error}") from None


def format_toml(section: Section) -> str:
    """Return the text that `read_toml` reads back as `section`."""
    document = _map_quantities(
        msgspec.to_builtins(section),
        msgspec.inspect.type_info(type(section)),
        lambda number, unit: f"{number:.6f}".rstrip("0").rstrip(".") + unit,
        "$",
    )
    return msgspec.toml.encode(document).decode()


def validate_config(config: ClusterConfig) -> None:
    if config.version != CONFIG_VERSION:
        raise UsageError(f"unsupported configuration version {config.version}: expected {CONFIG_VERSION}")
    _validate_etcd(config)
    processes = [*config.list_processes(), *(member for member in config.etcd if member.is_external)]
    addresses = [process.address for process in processes]
    addresses += [member.peer_address for member in config.etcd if not member.is_external]
    for address in addresses:
        if not 0 < split_address(address)[1] < 2**16:
            raise UsageError(f"invalid address {address!r}: expected a port from 1 to 65535")
    for kind, values in {
        "site name": [site.name for site in config.sites],
        "process name": [process.name for process in processes],
        "address": addresses,
        "agent site": [agent.site for agent in config.agents],
        "user name": [user.name for user in config.users],
        "drive": [mover.drive for mover in config.movers],
        "link": [" - ".join(sorted(link.sites)) for link in config.links],
    }.items():
        for value, count in Counter(values).items():
            if count > 1:
                raise UsageError(f"{kind} {value!r} appears {count} times: it must be unique")
    for name in [process.site for process in processes] + [name for link in config.links for name in link.sites]:
        config.get_site(name)
    for name in filter(None, (user.site for user in config.users)):
        config.get_site(name)
    if any(site.name == ANY_SITE for site in config.sites):
        raise UsageError(f"the site name {ANY_SITE!r} is reserved")
    for link in config.links:
        if link.sites[0] == link.sites[1]:
            raise UsageError(f"a link joins site {link.sites[0]!r} to itself")
    _validate_redundancy(config)


def _validate_etcd(config: ClusterConfig) -> None:
    if all(member.is_external for member in config.etcd):
        return
    for member in config.etcd:
        if not (member.data_directory and member.peer_address):
            raise UsageError(
                f"etcd member {member.name!r} needs data_directory and peer_address;"
                " for an external cluster, omit both from every member"
            )
    if config.etcd_security_directory:
        raise UsageError("etcd_security_directory applies only to an external etcd cluster")


def _validate_redundancy(config: ClusterConfig) -> None:
    for kind, members, minimum in (
        ("etcd members", config.etcd, 3),
        ("block servers", config.servers, 2),
        ("brokers", config.brokers, 2),
    ):
        site_count = len({member.site for member in members})
        if site_count < minimum:
            raise UsageError(f"surviving a site loss takes {kind} at {minimum} sites or more, found {site_count}")
    name, member_count = Counter(member.site for member in config.etcd).most_common(1)[0]
    if 2 * member_count >= len(config.etcd):
        raise UsageError(
            f"site {name!r} has {member_count} of {len(config.etcd)} etcd members: its loss ends the quorum"
        )
    managed_sites = {server.site for server in config.servers} | {site.name for site in config.sites if site.slots}
    for name in sorted(managed_sites - {agent.site for agent in config.agents}):
        raise UsageError(f"site {name!r} has block servers or slots but no agent")


class _Snapshot(msgspec.Struct):
    source: bytes
    config: ClusterConfig


def encode_snapshot(source: bytes, config: ClusterConfig) -> bytes:
    """`config` is the parsed form of a file's content, `source`. It saves each worker 0.2 ms for each server."""
    return msgspec.msgpack.encode(_Snapshot(source, config))


def load_config(path: Path) -> ClusterConfig:
    if snapshot_path := os.environ.get(SNAPSHOT_FILE_VARIABLE):
        with contextlib.suppress(OSError, msgspec.DecodeError):
            snapshot = msgspec.msgpack.decode(Path(snapshot_path).read_bytes(), type=_Snapshot)
            if snapshot.source == path.read_bytes():
                return snapshot.config
    config: ClusterConfig = read_toml(path, ClusterConfig)
    try:
        validate_config(config)
    except UsageError as error:
        raise UsageError(f"{path}: {error}") from None
    return config


class ServerListLoader:
    """Servers join the configuration file without a restart of the others."""

    def __init__(self, config_path: Path, servers: Sequence[ServerConfig]) -> None:
        self._config_path = config_path
        self._servers = servers
        self._modified_time: int | None = None

    def load_servers(self) -> Sequence[ServerConfig]:
        """Return the servers of the latest valid configuration."""
        with contextlib.suppress(OSError, UsageError):
            if (modified_time := self._config_path.stat().st_mtime_ns) != self._modified_time:
                self._servers, self._modified_time = load_config(self._config_path).servers, modified_time
        return self._servers
