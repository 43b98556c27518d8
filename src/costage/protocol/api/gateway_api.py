"""The request that a job's supervisor sends to a gateway, with the job's token."""

import contextlib
import math
import socket

import msgspec

from costage.protocol.rpc.base import Request

PROBE_PACING_RATE = 2_000_000_011
"""The kernel reports it with a closed socket, which tells costage's probes from a job's requests."""
_SO_MAX_PACING_RATE = 47


class GatewayFailure(msgspec.Struct, frozen=True):
    age: float
    """In seconds."""
    message: str
    unsaved_path: str = ""
    """An output for which the task's latest PUT, MOVE or COPY has not succeeded."""
    rejection_age: float = math.inf
    """If the task has sent no request, the seconds since a client on the caller's host rejected the certificate."""


class GetLastFailure(Request[GatewayFailure], frozen=True):
    """The latest failed read of the token's task, or else the start of the gateway, before which every read failed."""


def connect_probe(address: tuple[str, int], timeout: float) -> socket.socket:
    """Like `socket.create_connection`, with `PROBE_PACING_RATE` set before each attempt."""
    failure = OSError(f"{address[0]} has no address")
    for family, kind, _, _, socket_address in socket.getaddrinfo(*address, type=socket.SOCK_STREAM):
        try:
            with socket.socket(family, kind) as connection:
                with contextlib.suppress(OSError):  # A sandbox without this option has no sock_diag either.
                    connection.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, PROBE_PACING_RATE)
                connection.settimeout(timeout)
                connection.connect(socket_address)
                return connection.dup()
        except OSError as error:
            failure = error
    raise failure
