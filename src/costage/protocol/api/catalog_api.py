"""The request with which agents and brokers compare their catalogs while etcd is down."""

import msgspec

from costage.protocol.api.store_api import Position
from costage.protocol.rpc.base import Request


class CatalogVersion(msgspec.Struct, frozen=True):
    position: Position
    segment_id: str
    """The latest segment of archive files at `position`."""
    is_witness: bool = False


class GetCatalogVersion(Request[CatalogVersion], frozen=True):
    pass
