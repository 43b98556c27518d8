"""The request that a job's supervisor sends to a gateway, with the job's token."""

import msgspec

from costage.protocol.rpc_base import Request


class GatewayFailure(msgspec.Struct, frozen=True):
    age: float
    """In seconds."""
    message: str


class GetLastFailure(Request[GatewayFailure], frozen=True):
    """The job's latest failed read, or else the start of the gateway, before which every read failed."""
