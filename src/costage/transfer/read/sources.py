"""Where a file can be read. Sans-I/O."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from costage.model.errors import CostageError, InternalError
from costage.model.striping.geometry import MAX_DATA_COUNT, MAX_RUN_LENGTH, Layout, get_block_size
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
    blocked_at: float = -math.inf
    """When a part last had no route at all."""
    internal_error: InternalError | None = None
    """Set until the next part arrives. The owner raises it instead of waiting for a retry."""
    block_failures: dict[tuple[str, int], BlockFailure] = field(default_factory=dict)
    """By server name and block number."""

    @property
    def block_size(self) -> int:
        return get_block_size(self.size)

    @property
    def stripe_width(self) -> int:
        return self.replicas[0].layout.data_count if self.replicas else MAX_DATA_COUNT

    def get_run_end(self, block_number: int) -> int:
        """Return the first data block after those that are loaded together with `block_number`."""
        length = MAX_RUN_LENGTH * self.stripe_width
        return block_number - block_number % length + length

    def record_block_failure(self, server: str, block_number: int, failure: BlockFailure) -> None:
        self.block_failures.pop((server, block_number), None)
        self.block_failures[server, block_number] = failure
        if len(self.block_failures) > _MAX_BLOCK_FAILURE_COUNT:
            del self.block_failures[next(iter(self.block_failures))]
