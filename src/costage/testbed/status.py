"""What the supervisor reports about a running testbed."""

import msgspec


class ProcessStatus(msgspec.Struct, frozen=True):
    role: str
    name: str
    site: str
    pid: int | None
    """None while the process is down."""
    data_directory: str
    address: str
    state: str
    """`running`, `paused`, `killed` (by a fault) or `exited` (by itself)."""
    log: str
    host: str
    """The IP address of the process's host, which faults take as a target."""


class LinkStatus(msgspec.Struct, frozen=True):
    """The counters of one direction of a link."""

    source: str
    destination: str
    byte_count: int
    """Delivered bytes, including IP and TCP headers."""
    frame_count: int
    lost_packet_count: int
    """Packets dropped by the configured loss."""
    overflow_frame_count: int
    """Frames dropped because the forwarder did not keep up."""


class ServerTraffic(msgspec.Struct, frozen=True):
    """The counters of the network interface of a block server's host."""

    sent_byte_count: int
    received_byte_count: int


class Status(msgspec.Struct, frozen=True):
    supervisor_pid: int
    shaped: bool
    unshaped_reason: str | None
    config: str
    tape_log: str
    processes: list[ProcessStatus]
    links: list[LinkStatus]
