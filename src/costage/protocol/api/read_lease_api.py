"""The request by which an agent takes a read lease, and confirms the deltas that it has applied."""

import msgspec

from costage.protocol.api.store_api import Position
from costage.protocol.rpc.base import BrokerRequest

READ_LEASE_DURATION = 1.2
"""Counted from the send time of the broker's latest successful heartbeat, so no later leader needs to know a lease."""
CLOCK_RATE_MARGIN = 1.02


class ReadLease(msgspec.Struct, frozen=True):
    duration: float
    """From the send time of the request. 0 refuses the lease."""
    required_position: Position
    """The lease is valid only for a state of this epoch that has this delta."""
    visible_position: Position
    """Every holder has applied the changes of its scopes up to this delta."""


class RenewReadLease(BrokerRequest[ReadLease], frozen=True):
    holder_id: int
    """Random, for each process."""
    applied_position: Position
    scopes: tuple[str, ...]
