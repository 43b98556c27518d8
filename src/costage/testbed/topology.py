"""The description of a testbed, as Python objects or a TOML file. Sizes are bytes, rates B/s, durations seconds."""

from itertools import combinations
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from costage.model.config import DEFAULT_SPOOL_CAPACITY, Duration, Name, Rate, Section, Size, read_toml
from costage.model.errors import UsageError

# A host's address has one byte for its site and one for its index.
MAX_SITE_COUNT = 16
MAX_SITE_HOST_COUNT = 240
MAX_MTU = 65000
_JUMBO_MTU = 9000
_MIN_DEFAULT_MEMORY_SIZE = 256 * 10**6
ADMIN_USER = "admin"
"""Every testbed has this administrator besides the topology's users."""

Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_SITE_HOST_COUNT)]


class Server(Section, frozen=True):
    """`count` equal block servers."""

    count: Count = 1
    capacity: Size = 2 * 10**9
    rate: Rate = 500e6
    """The server's share of its host's network interface, in each direction."""
    disks_per_host: Annotated[int, msgspec.Meta(ge=1)] = 1
    """The number of consecutive servers that share a host. The last host may have fewer."""
    host_rate: Rate | None = None
    """The cap on each direction of a host's interface; by default the sum of its servers' `rate`."""
    hard_disk: bool = False
    """Whether each server is on a modelled hard disk, which needs root."""
    memory: Size | None = None
    """With `hard_disk`, the server's share of its host's page cache and process memory; see `get_memory_size`."""

    def get_memory_size(self) -> int:
        return self.memory or max(self.capacity // 4, _MIN_DEFAULT_MEMORY_SIZE)


class Site(Section, frozen=True):
    name: Name
    slots: Annotated[int, msgspec.Meta(ge=0)] = 0
    servers: tuple[Server, ...] = ()
    gateway: bool = False
    compute_backend: str = "local"
    compute_options: dict[str, Any] = msgspec.field(default_factory=dict)
    data_count: int | None = None


class LinkConditions(Section, frozen=True, kw_only=True):
    round_trip: Duration = 0.03
    rate: Rate = 500e6
    """The cap on each direction."""
    loss: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    """The probability that a packet of one MTU is dropped, in each direction."""


class Link(LinkConditions, frozen=True):
    sites: tuple[Name, Name]


class Tape(Section, frozen=True):
    site: Name | None = None
    """Defaults to the first site."""
    drives: Count = 2
    rate: Rate = 400e6
    mount_time: Duration = 2.0
    seek_time: Duration = 0.2
    spool_capacity: Size = DEFAULT_SPOOL_CAPACITY
    """Of each drive's mover."""


class User(Section, frozen=True):
    name: Name
    site: Name | None = None
    """Defaults to the first site that has slots."""


class Topology(Section, frozen=True):
    sites: Annotated[tuple[Site, ...], msgspec.Meta(min_length=1, max_length=MAX_SITE_COUNT)] = (
        Site("archive", servers=(Server(count=5),)),
        Site("east", slots=24, servers=(Server(count=5),)),
        Site("west", slots=24, servers=(Server(count=5),)),
    )
    links: tuple[Link, ...] = ()
    default_link: LinkConditions = LinkConditions()
    """The conditions between two sites that `links` does not list."""
    mtu: Annotated[int, msgspec.Meta(ge=1280, le=MAX_MTU)] | None = None
    """The largest packet between two sites; see `get_mtu` for the default."""
    tape: Tape = Tape()
    users: Annotated[tuple[User, ...], msgspec.Meta(min_length=1)] = (User("demo"),)
    recall_window: Duration = 86400.0
    server_lost_timeout: Duration = 30.0
    upload_timeout: Duration = 3600.0
    grace_period: Duration = 10.0
    copy_sources: tuple[str, ...] = ()
    """Of each gateway."""
    config_overrides: dict[str, Any] = msgspec.field(default_factory=dict)
    """Further top-level keys of costage.toml, written as in that file."""
    hard_disk_roles: tuple[Literal["etcd", "broker", "agent", "mover"], ...] = ()
    """The other roles whose processes each get a modelled hard disk, which needs root."""

    def list_site_names(self) -> list[str]:
        """Return all sites, including the etcd-only ones that a quorum of three needs."""
        return [site.name for site in self.sites] + [f"witness-{index}" for index in range(3 - len(self.sites))]

    def get_link(self, first_site: str, second_site: str) -> Link:
        default = Link((first_site, second_site), **msgspec.structs.asdict(self.default_link))
        return next((link for link in self.links if set(link.sites) == {first_site, second_site}), default)

    def list_links(self) -> list[Link]:
        return [self.get_link(*pair) for pair in combinations(self.list_site_names(), 2)]

    def get_mtu(self) -> int:
        """Large packets cost the forwarder a third of the CPU time, but would understate the effect of loss."""
        return self.mtu or (_JUMBO_MTU if any(link.loss for link in self.list_links()) else MAX_MTU)


def validate_topology(topology: Topology) -> None:
    """Check what the generated cluster configuration cannot show."""
    try:
        msgspec.convert(msgspec.to_builtins(topology), Topology)
    except msgspec.ValidationError as error:
        raise UsageError(f"invalid topology: {error}") from None
    site_names = topology.list_site_names()
    references = [topology.tape.site, *(user.site for user in topology.users)]
    for name in references + [name for link in topology.links for name in link.sites]:
        if name is not None and name not in site_names:
            raise UsageError(f"unknown site {name!r}: the sites are {', '.join(site_names)}")
    if any(user.name == ADMIN_USER for user in topology.users):
        raise UsageError(f"the user name {ADMIN_USER!r} is reserved for the testbed's administrator")
    if any(entry.memory is not None and not entry.hard_disk for site in topology.sites for entry in site.servers):
        raise UsageError("`memory` in a `servers` entry needs `hard_disk = true`")
    for link in topology.links:
        if link.sites[0] == link.sites[1]:
            raise UsageError(f"a link joins site {link.sites[0]!r} to itself")
    for kind, names in {
        "site": site_names,
        "user": [user.name for user in topology.users],
        "link": [" - ".join(sorted(link.sites)) for link in topology.links],
    }.items():
        for name in names:
            if names.count(name) > 1:
                raise UsageError(f"{kind} {name!r} appears more than once in the topology")


def load_topology(path: Path) -> Topology:
    topology: Topology = read_toml(path, Topology)
    return topology
