"""The request that a job's supervisor sends to a gateway, with the job's token."""

import msgspec

from costage.protocol.rpc_base import Request


class GatewayFailure(msgspec.Struct, frozen=True):
    age: float
    """In seconds."""
    message: str
    unsaved_path: str = ""
    """An output for which the task's latest PUT has not succeeded."""


class GetLastFailure(Request[GatewayFailure], frozen=True):
    """The latest failed read of the token's task, or else the start of the gateway, before which every read failed."""
