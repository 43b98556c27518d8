"""The shaped network: a namespace for each host, a router namespace for each site, and forwarders for the links.

    host -- veth -- site router -- veth -- forwarder -- veth -- site router -- veth -- host

Every address is in 127.0.0.0/8, and no interface leads to the machine's own namespace.
"""

import itertools
import math
import os
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from pyroute2 import IPRoute, NetlinkError

from costage.testbed import linux
from costage.testbed.forwarder import Direction, open_packet_socket, run_forwarder, take_overflow_count
from costage.testbed.status import LinkStatus
from costage.testbed.topology import MAX_MTU, Link

# Without ARP an interface addresses frames to its own MAC address, so both ends of a veth pair share one.
_MAC_ADDRESS = "02:00:00:00:00:01"
_IFF_UP_NOARP = 0x81
_SCOPE_LINK = 253
_SYSCTLS = {
    "ipv4/ip_forward": "1",
    "ipv4/conf/all/route_localnet": "1",
    "ipv4/conf/all/rp_filter": "0",
    "ipv4/conf/default/rp_filter": "0",
    "ipv6/conf/default/disable_ipv6": "1",
}
_BURST_DURATION = 0.004
_QUEUE_DURATION = 0.05
_MIN_BURST_SIZE = 2**17
_MIN_LINK_QUEUE_SIZE = 2**20
# Inside a site a packet has 64 KB, and the initial window of one connection ten of them.
_SERVER_QUEUE_SIZE = 2**24
_MAX_FORWARDER_RATE = 300e6
_MAX_LINK_FORWARDER_COUNT = 4

_interface_numbers = itertools.count()


def _get_subnet(address: str) -> str:
    return address.rpartition(".")[0] + ".0/24"


def _compute_queue_size(rate: float) -> int:
    """Return the buffer of a router's port. A server's own queue needs no such bound, since TCP limits it."""
    return max(round(rate * _QUEUE_DURATION), _MIN_LINK_QUEUE_SIZE)


def _group_links(links: list[Link]) -> list[list[Link]]:
    """Return the links of each forwarder. Slow links share one, because wake-ups are most of their CPU time."""
    groups: list[list[Link]] = []
    for link in links:
        if not groups or link.rate + sum(other.rate for other in groups[-1]) > _MAX_FORWARDER_RATE:
            groups.append([])
        groups[-1].append(link)
    return groups


def _open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextmanager
def _restore_namespace() -> Iterator[None]:
    original = _open_current_namespace()
    try:
        yield
    finally:
        linux.join_namespace(original)
        os.close(original)


class NetworkNamespace:
    """An anonymous network namespace, which the kernel removes with its last process or descriptor."""

    def __init__(self) -> None:
        with _restore_namespace():
            linux.unshare_namespaces(linux.CLONE_NEWNET)
            self.descriptor = _open_current_namespace()
            for name, value in _SYSCTLS.items():
                with suppress(FileNotFoundError):
                    Path("/proc/sys/net", name).write_text(value)
            self.netlink = IPRoute(groups=0)
            self.netlink.link("set", index=1, state="up")
            # The default prefix of 8 bits would make every address of the testbed local.
            self.netlink.addr("del", index=1, address="127.0.0.1", prefixlen=8)
            self.netlink.addr("add", index=1, address="127.0.0.1", prefixlen=16)

    @contextmanager
    def enter(self) -> Iterator[None]:
        with _restore_namespace():
            linux.join_namespace(self.descriptor)
            yield

    def connect_to(self, peer: "NetworkNamespace", peer_mac_address: str = _MAC_ADDRESS) -> tuple[int, int]:
        """Create a veth pair, and return its interface indexes in this namespace and in `peer`."""
        name = f"veth{next(_interface_numbers)}"
        self.netlink.link("add", kind="veth", ifname=name, peer={"ifname": name, "net_ns_fd": peer.descriptor})
        with self.enter():
            index = socket.if_nametoindex(name)
        with peer.enter():
            peer_index = socket.if_nametoindex(name)
        settings = {"mtu": MAX_MTU, "flags": _IFF_UP_NOARP, "change": _IFF_UP_NOARP}
        self.netlink.link("set", index=index, address=_MAC_ADDRESS, **settings)
        peer.netlink.link("set", index=peer_index, address=peer_mac_address, **settings)
        return index, peer_index

    def add_route(self, destination: str, interface_index: int, **options: object) -> None:
        self.netlink.route("add", dst=destination, oif=interface_index, scope=_SCOPE_LINK, **options)

    def set_rate(self, interface_index: int, rate: float, queue_size: int) -> None:
        burst = max(round(rate * _BURST_DURATION), _MIN_BURST_SIZE)
        self.netlink.tc("replace", "tbf", interface_index, 0x10000, rate=round(rate), burst=burst, limit=queue_size)


@dataclass
class _Host:
    namespace: NetworkNamespace
    interface_index: int
    router: NetworkNamespace
    router_interface_index: int


class Network:
    def __init__(self, site_addresses: dict[str, str], links: list[Link], mtu: int) -> None:
        """Build the network. `site_addresses` has the address of each site's compute host."""
        self._mtu = mtu
        self._subnets = {site: _get_subnet(address) for site, address in site_addresses.items()}
        self._routers = {subnet: NetworkNamespace() for subnet in self._subnets.values()}
        self._backbone = NetworkNamespace()
        self._hosts: dict[str, _Host] = {}
        self._directions: dict[tuple[str, str], list[Direction]] = {}
        self._link_interface_indexes: dict[tuple[str, str], int] = {}
        self._blocked_pairs: set[tuple[str, str]] = set()
        for address in site_addresses.values():
            self.ensure_host(address)
        for group in _group_links(links):
            forwarder_count = min(math.ceil(group[0].rate / _MAX_FORWARDER_RATE), _MAX_LINK_FORWARDER_COUNT)
            pairs = [pair for link in group for pair in self._add_link(link, forwarder_count)]
            for directions in zip(*(self._directions[pair] for pair in pairs), strict=True):
                descriptors = [direction.source.fileno() for direction in directions]
                linux.fork_child("forwarder", partial(run_forwarder, directions), descriptors)

    def ensure_host(self, address: str) -> int:
        """Return the namespace descriptor of the host with `address`, which the first call creates."""
        if address not in self._hosts:
            namespace, router = NetworkNamespace(), self._routers[_get_subnet(address)]
            index, router_index = namespace.connect_to(router)
            namespace.netlink.addr("add", index=index, address=address, prefixlen=24, scope=0)
            namespace.add_route(address.rsplit(".", 2)[0] + ".0.0/16", index, metrics={"mtu": self._mtu})
            router.add_route(f"{address}/32", router_index)
            self._hosts[address] = _Host(namespace, index, router, router_index)
        return self._hosts[address].namespace.descriptor

    def _add_link(self, link: Link, forwarder_count: int) -> list[tuple[str, str]]:
        """Return the source and the destination of each direction."""
        pairs = [link.sites, (link.sites[1], link.sites[0])]
        sockets: list[list[socket.socket]] = []
        for source, destination in pairs:
            router = self._routers[self._subnets[source]]
            # Another MAC address makes the backbone's own IP stack ignore the frames.
            index, backbone_index = router.connect_to(self._backbone, "02:00:00:00:00:02")
            router.add_route(self._subnets[destination], index)
            self._link_interface_indexes[source, destination] = index
            with self._backbone.enter():
                sockets.append([open_packet_socket(backbone_index) for _ in range(forwarder_count)])
        directions = [list(map(Direction, *ends)) for ends in (sockets, sockets[::-1])]
        self._directions.update(zip(pairs, directions, strict=True))
        self.set_link(link)
        return pairs

    def set_link(self, link: Link) -> None:
        queue_size = _compute_queue_size(link.rate)
        for source, destination in (link.sites, link.sites[::-1]):
            for direction in self._directions[source, destination]:
                direction.set_conditions(link.round_trip / 2, link.loss, link.rate)
            router = self._routers[self._subnets[source]]
            router.set_rate(self._link_interface_indexes[source, destination], link.rate, queue_size)

    def set_host_rate(self, address: str, rate: float) -> None:
        host = self._hosts[address]
        host.namespace.set_rate(host.interface_index, rate, _SERVER_QUEUE_SIZE)
        host.router.set_rate(host.router_interface_index, rate, _compute_queue_size(rate))

    def get_site_prefix(self, site: str) -> str:
        return self._subnets[site]

    def block_traffic(self, pairs: set[tuple[str, str]]) -> None:
        """Silently drop the packets of each (source prefix, destination prefix)."""
        self._change_rules("add", pairs - self._blocked_pairs)
        self._blocked_pairs |= pairs

    def unblock_traffic(self, pairs: set[tuple[str, str]] | None) -> None:
        """Undo `block_traffic` for `pairs`, or for all pairs."""
        pairs = set(self._blocked_pairs) if pairs is None else pairs & self._blocked_pairs
        self._change_rules("del", pairs)
        self._blocked_pairs -= pairs

    def _change_rules(self, operation: str, pairs: set[tuple[str, str]]) -> None:
        for pair in pairs:
            (source, source_length), (destination, destination_length) = (prefix.split("/") for prefix in pair)
            self._routers[_get_subnet(source)].netlink.rule(
                operation,
                action="blackhole",
                priority=100,
                src=source,
                src_len=int(source_length),
                dst=destination,
                dst_len=int(destination_length),
            )

    def list_link_statuses(self) -> list[LinkStatus]:
        statuses = []
        for (source, destination), directions in self._directions.items():
            counts = []
            for direction in directions:
                state = direction.state
                state.overflow_frame_count += take_overflow_count(direction.source)
                counts.append(
                    (state.byte_count, state.frame_count, state.lost_packet_count, state.overflow_frame_count)
                )
            statuses.append(LinkStatus(source, destination, *map(sum, zip(*counts, strict=True))))
        return statuses

    def get_host_byte_counts(self, address: str) -> tuple[int, int]:
        """Return the bytes that the host has sent and received."""
        host = self._hosts[address]
        counters = host.namespace.netlink.link("get", index=host.interface_index)[0].get("stats64")
        return counters["tx_bytes"], counters["rx_bytes"]


def find_shaping_obstacle() -> str | None:
    """Try the kernel features in a child process, and return why they are unavailable, if they are."""
    read_descriptor, write_descriptor = os.pipe()

    def try_features() -> None:
        try:
            linux.isolate_network()
            namespace = NetworkNamespace()
            namespace.set_rate(namespace.connect_to(NetworkNamespace())[0], 1e6, _MIN_LINK_QUEUE_SIZE)
            open_packet_socket(socket.if_nametoindex("lo"))
        except (OSError, NetlinkError) as error:
            os.write(write_descriptor, f"network namespaces with veth and tbf are not available ({error})".encode())

    pid = linux.fork_child("probe", try_features, [write_descriptor])
    os.close(write_descriptor)
    os.waitpid(pid, 0)
    with open(read_descriptor) as pipe:
        return pipe.read() or None
