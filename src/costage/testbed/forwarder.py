"""Delay and packet loss for links, each between two packet sockets. The kernel's token bucket caps the rate.

The sockets carry unsegmented (GSO) frames of up to 64 KiB with their virtio header, so the cost is per frame and no
checksum is computed. Loss still applies to each MTU-sized segment: a frame that loses one is split around it.
"""

import ctypes
import math
import mmap
import os
import random
import select
import socket
import struct
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

_ETH_P_IP = 0x0800
_SOL_PACKET = 263
_PACKET_STATISTICS = 6
_PACKET_VNET_HDR = 15
_PACKET_FANOUT = 18
_SO_RCVBUFFORCE = 33
_SOCKET_BUFFER_SIZE = 64 * 2**20

_VIRTIO_HEADER = struct.Struct("=BBHHHH")
_GSO_TCPV4 = 1
_IP_OFFSET = _VIRTIO_HEADER.size + 14
_TCP_OFFSET = _IP_OFFSET + 20
_MAX_FRAME_SIZE = _IP_OFFSET + 2**16

_NICENESS = -15
_MAX_JITTER_FRACTION = 0.1
_MAX_BATCH_INTERVAL = 0.001
_MAX_BATCH_FRAME_COUNT = 64


class DirectionState(ctypes.Structure):
    """The conditions and counters of one direction of a link, in memory shared with the supervisor."""

    _fields_ = (
        ("delay", ctypes.c_double),
        ("loss", ctypes.c_double),
        ("batch_interval", ctypes.c_double),
        ("byte_count", ctypes.c_uint64),
        ("frame_count", ctypes.c_uint64),
        ("lost_packet_count", ctypes.c_uint64),
        ("overflow_frame_count", ctypes.c_uint64),
    )


def create_direction_state() -> DirectionState:
    return DirectionState.from_buffer(mmap.mmap(-1, ctypes.sizeof(DirectionState)))


def open_packet_socket(interface_index: int) -> socket.socket:
    """The sockets of one interface divide its frames by flow, so each flow stays in order."""
    packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    packet_socket.setsockopt(_SOL_PACKET, _PACKET_VNET_HDR, 1)
    packet_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SOCKET_BUFFER_SIZE)
    packet_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _SOCKET_BUFFER_SIZE)
    with suppress(PermissionError):  # Without root, net.core.rmem_max is the limit.
        packet_socket.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _SOCKET_BUFFER_SIZE)
    packet_socket.bind((socket.if_indextoname(interface_index), _ETH_P_IP))
    packet_socket.setsockopt(_SOL_PACKET, _PACKET_FANOUT, interface_index)
    return packet_socket


def take_overflow_count(packet_socket: socket.socket) -> int:
    """Return the number of frames that the full receive buffer has dropped since the last call."""
    return int(struct.unpack("II", packet_socket.getsockopt(_SOL_PACKET, _PACKET_STATISTICS, 8))[1])


def _sum_words(data: bytes | bytearray) -> int:
    """Return the ones' complement sum of the 16-bit words of `data`."""
    return int.from_bytes(data) % 0xFFFF or 0xFFFF


def _slice_tcp_frame(frame: bytes, payload_offset: int, start: int, end: int) -> bytes:
    """Return the frame that carries only the payload bytes from `start` to `end`."""
    header = bytearray(frame[:payload_offset])
    payload = frame[payload_offset + start : payload_offset + end]
    tcp_length = payload_offset - _TCP_OFFSET + len(payload)
    struct.pack_into("=H", header, 2, payload_offset - _VIRTIO_HEADER.size)  # The virtio header length.
    struct.pack_into("!H", header, _IP_OFFSET + 2, 20 + tcp_length)
    struct.pack_into("!H", header, _IP_OFFSET + 10, 0)
    struct.pack_into("!H", header, _IP_OFFSET + 10, 0xFFFF - _sum_words(header[_IP_OFFSET:_TCP_OFFSET]))
    (sequence_number,) = struct.unpack_from("!I", header, _TCP_OFFSET + 4)
    struct.pack_into("!I", header, _TCP_OFFSET + 4, (sequence_number + start) % 2**32)
    if payload_offset + end < len(frame):
        header[_TCP_OFFSET + 13] &= ~0x09  # FIN and PSH belong to the last segment.
    # With checksum offload, the TCP checksum field holds the sum of the pseudo-header alone.
    pseudo_header = header[_IP_OFFSET + 12 : _TCP_OFFSET] + struct.pack("!HH", socket.IPPROTO_TCP, tcp_length)
    struct.pack_into("!H", header, _TCP_OFFSET + 16, _sum_words(pseudo_header))
    return bytes(header) + payload


class Direction:
    def __init__(self, source: socket.socket, destination: socket.socket) -> None:
        self.source = source
        self.state = create_direction_state()
        self.queue: deque[tuple[float, list[bytes]]] = deque()
        """Batches of frames with their due times. The link's rate times its delay bounds the size."""
        self._destination = destination

    def set_conditions(self, delay: float, loss: float, rate: float) -> None:
        self.state.delay, self.state.loss = delay, loss
        # Under load, frames are collected at an interval and not one wake-up each, and must fit the buffer meanwhile.
        buffer_duration = self.source.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) / rate
        self.state.batch_interval = min(delay * _MAX_JITTER_FRACTION, buffer_duration / 2, _MAX_BATCH_INTERVAL)

    def receive_frames(self) -> int:
        frames: list[bytes] = []
        receive = self.source.recv
        try:
            for _ in range(_MAX_BATCH_FRAME_COUNT):
                frames.append(receive(_MAX_FRAME_SIZE, socket.MSG_DONTWAIT))
        except BlockingIOError:
            if not frames:
                return 0
        frame_count = len(frames)
        if loss := self.state.loss:
            frames = [part for frame in frames for part in self._apply_loss(frame, loss)]
        self.queue.append((time.monotonic() + self.state.delay, frames))
        return frame_count

    def _apply_loss(self, frame: bytes, loss: float) -> list[bytes]:
        """Return the parts of `frame` that survive."""
        _, gso_type, _, segment_size, _, _ = _VIRTIO_HEADER.unpack_from(frame)
        payload_offset, segment_count = 0, 1
        if gso_type & 0x7F == _GSO_TCPV4:
            payload_offset = _TCP_OFFSET + (frame[_TCP_OFFSET + 12] >> 4) * 4
            segment_count = math.ceil((len(frame) - payload_offset) / segment_size)
        lost_indexes = [index for index in range(segment_count) if random.random() < loss]
        if not lost_indexes:
            return [frame]
        self.state.lost_packet_count += len(lost_indexes)
        return [
            _slice_tcp_frame(frame, payload_offset, (previous + 1) * segment_size, following * segment_size)
            for previous, following in zip([-1, *lost_indexes], [*lost_indexes, segment_count], strict=True)
            if previous + 1 < following
        ]

    def send_due_frames(self) -> None:
        now = time.monotonic()
        while self.queue and self.queue[0][0] <= now:
            frames = self.queue.popleft()[1]
            byte_count = 0
            for frame in frames:
                try:
                    byte_count += self._destination.send(frame) - _IP_OFFSET
                except OSError:  # ENOBUFS: the kernel's backlog queue is full.
                    self.state.overflow_frame_count += 1
            self.state.byte_count += byte_count
            self.state.frame_count += len(frames)


def run_forwarder(directions: Sequence[Direction]) -> None:
    with suppress(OSError):  # A real link does not slow down when the hosts are busy.
        os.nice(_NICENESS)
        Path("/proc/self/autogroup").write_text(str(_NICENESS))
    sources = {direction.source.fileno(): direction for direction in directions}
    while True:
        due_times = [direction.queue[0][0] for direction in directions if direction.queue]
        timeout = max(min(due_times) - time.monotonic(), 0) if due_times else None
        frame_counts = [sources[source].receive_frames() for source in select.select(sources, (), (), timeout)[0]]
        busy_directions = [direction for direction in directions if direction.queue]
        for direction in busy_directions:
            direction.send_due_frames()
        if _MAX_BATCH_FRAME_COUNT not in frame_counts:
            time.sleep(min([direction.state.batch_interval for direction in busy_directions], default=0))
