"""The TCP sockets of this network namespace, from sock_diag(7). It needs no privilege."""

import contextlib
import errno
import ipaddress
import math
import os
import socket
import struct
from collections.abc import Iterator
from typing import NamedTuple

_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _INET_DIAG_INFO = 4, 20, 2
_NLMSG_ERROR, _NLMSG_DONE, _NLM_F_REQUEST, _NLM_F_REQUEST_DUMP = 2, 3, 1, 0x301
_ESTABLISHED = 1
_TCP_DESTROY_GROUPS = 0b101
_CONNECTED_STATES = 0xFFF & ~(1 << 6 | 1 << 10)
"""All but TIME_WAIT and LISTEN."""
_HEADER = struct.Struct("IHH8x")
_ATTRIBUTE_HEADER = struct.Struct("HH")
_REQUEST = struct.Struct("BBBxI2x2s44x")
_LOOKUP = struct.Struct("=BB2xI2s2s16s16s4xq")
"""A request for one socket, by its own port, the remote port, and the two addresses."""
_OWNER = struct.Struct("=xB62xII")
"""Of `struct inet_diag_msg`: the state, the user id and the inode."""
_SOCKET = struct.Struct("=B5x2s16x16s4x8s16xI")
"""Of `struct inet_diag_msg`: the family, the remote port and address, the cookie and the inode."""
_TCP_INFO = struct.Struct("=52xI56xQ8xQ")
"""`tcpi_last_data_recv` in milliseconds, `tcpi_max_pacing_rate` and `tcpi_bytes_received`."""
_BUFFER_SIZE = 1 << 16
_EVENT_QUEUE_SIZE = 1 << 22


class TcpSocket(NamedTuple):
    cookie: bytes
    inode: int
    """0 once its process has closed it."""
    remote_host: str
    remote_port: int
    """0 after a blocking `connect` has failed."""
    idle_time: float
    """The seconds since it last received data; infinity if it never has."""
    max_pacing_rate: int


def _iterate_records(data: bytes, header: struct.Struct) -> Iterator[tuple[int, bytes]]:
    """Yield the type and the payload of each netlink message or attribute."""
    offset = 0
    while offset < len(data):
        length, record_type, *_ = header.unpack_from(data, offset)
        yield record_type, data[offset + header.size : offset + length]
        offset += (length + 3) & ~3


def _decode_sockets(payload: bytes) -> list[TcpSocket]:
    """Omit the remnant of a destroyed socket, which has no `tcp_info` and can be listed before its event arrives."""
    family, port, address, cookie, inode = _SOCKET.unpack_from(payload)
    host = ipaddress.ip_address(address[:4] if family == socket.AF_INET else address)
    info = dict(_iterate_records(payload[_SOCKET.size :], _ATTRIBUTE_HEADER)).get(_INET_DIAG_INFO)
    if not info:
        return []
    milliseconds, pacing_rate, received_size = _TCP_INFO.unpack_from(info)
    idle_time = milliseconds / 1000 if received_size else math.inf
    host_name = str(getattr(host, "ipv4_mapped", None) or host)
    return [TcpSocket(cookie, inode, host_name, int.from_bytes(port), idle_time, pacing_rate)]


def _open_channel() -> socket.socket:
    return socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG)


def iterate_sockets(family: int, remote_port: int) -> Iterator[TcpSocket]:
    extensions = 1 << (_INET_DIAG_INFO - 1)
    request = _REQUEST.pack(family, socket.IPPROTO_TCP, extensions, _CONNECTED_STATES, remote_port.to_bytes(2))
    with _open_channel() as channel:
        channel.send(_HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST_DUMP) + request)
        while True:
            for message_type, payload in _iterate_records(channel.recv(_BUFFER_SIZE), _HEADER):
                if message_type in (_NLMSG_ERROR, _NLMSG_DONE):
                    if number := -struct.unpack_from("i", payload)[0]:
                        raise OSError(number, os.strerror(number))
                    return
                yield from _decode_sockets(payload)


def find_peer_account(connection: socket.socket) -> int | None:
    """Return the user id that owns the other end of an IPv4 connection, if that is open in this network namespace."""
    (host, port), (own_host, own_port) = connection.getpeername(), connection.getsockname()
    endpoints = port.to_bytes(2), own_port.to_bytes(2), socket.inet_aton(host), socket.inet_aton(own_host)
    request = _LOOKUP.pack(socket.AF_INET, socket.IPPROTO_TCP, 1 << _ESTABLISHED, *endpoints, -1)
    with _open_channel() as channel:
        channel.send(_HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST) + request)
        message_type, payload = next(_iterate_records(channel.recv(_BUFFER_SIZE), _HEADER))
    if message_type != _SOCK_DIAG_BY_FAMILY:
        return None
    # The kernel may answer with a listener on that port, and reports the user id 0 for a closed socket.
    state, user_id, inode = _OWNER.unpack_from(payload)
    return user_id if state == _ESTABLISHED and inode else None


class DestroyedSockets:
    """The kernel reports each socket's final state, but not its process."""

    def __init__(self) -> None:
        self._channel = _open_channel()
        self._channel.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _EVENT_QUEUE_SIZE)
        self._channel.setblocking(False)
        self._channel.bind((0, _TCP_DESTROY_GROUPS))

    def read_events(self) -> tuple[list[TcpSocket], bool]:
        """Return the sockets that were destroyed since the previous call, and whether the kernel dropped any."""
        sockets, has_overflowed = [], False
        with contextlib.suppress(BlockingIOError):
            while True:
                try:
                    sockets.extend(_decode_sockets(self._channel.recv(_BUFFER_SIZE)[_HEADER.size :]))
                except OSError as error:
                    if error.errno != errno.ENOBUFS:
                        raise
                    has_overflowed = True
        return sockets, has_overflowed
