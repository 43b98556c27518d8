"""Where a file can be read. Sans-I/O."""

import math
import random
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from costage.model.errors import CostageError
from costage.model.striping.geometry import Layout, count_blocks, get_block_size
from costage.transfer.connection import ServerEndpoint

_MAX_BLOCK_FAILURE_COUNT = 1024


class ReplicaDescription(Protocol):
    @property
    def generation(self) -> int: ...
    @property
    def layout(self) -> Layout: ...


class SourceReplica(NamedTuple):
    generation: int
    layout: Layout


class BlockFailure(NamedTuple):
    retry_at: float
    error: CostageError


@dataclass(slots=True, eq=False)
class SourceFile:
    """A file's replicas, in order of preference."""

    content_id: int
    size: int
    grant: bytes
    replicas: Sequence[ReplicaDescription]
    servers: Mapping[str, ServerEndpoint]
    """A server that is left out counts as unreachable."""
    request_refresh: Callable[[], None] = lambda: None
    """Called when a failure suggests that the location or the capability is stale."""
    relayed_layout: Layout | None = None
    """If set, the servers of the first replica do not store the blocks, but relay them from those of this layout."""
    blocked_at: float = -math.inf
    """When a part last had no route at all."""
    block_failures: dict[tuple[str, int], BlockFailure] = field(default_factory=dict)
    """By server name and block number."""

    @property
    def block_size(self) -> int:
        return get_block_size(self.size)

    def add_relays(self, reader_count: int, servers: Sequence[str]) -> None:
        """Prefer one of `servers` at random for each block of a file that `reader_count` clients read at once."""
        generation, layout = self.replicas[0].generation, self.replicas[0].layout
        # The storing server sends a block once to each relay, so their loads are equal at the square root.
        relay_count = math.isqrt(reader_count)
        row = tuple(
            servers[(self.content_id + number + random.randrange(relay_count) * count_blocks(self.size)) % len(servers)]
            for number in range(count_blocks(self.size))
        )
        relays = SourceReplica(generation, Layout(layout.layout_id, layout.site, len(row), 0, (row,)))
        self.replicas, self.relayed_layout = [relays, *self.replicas], layout

    def find_relay_origin(self, server: str, block_number: int) -> str | None:
        """Return the server from which `server` relays the block, if it does."""
        if self.relayed_layout is None or block_number < 0:
            return None
        origin = self.relayed_layout.get_server(self.content_id, block_number)
        return origin if origin != server == self.replicas[0].layout.get_server(self.content_id, block_number) else None

    def record_block_failure(self, server: str, block_number: int, failure: BlockFailure) -> None:
        self.block_failures.pop((server, block_number), None)
        self.block_failures[server, block_number] = failure
        if len(self.block_failures) > _MAX_BLOCK_FAILURE_COUNT:
            del self.block_failures[next(iter(self.block_failures))]
