"""Where a file can be read, and how long each server is predicted to take. Sans-I/O."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from costage.model.errors import CostageError
from costage.model.layout import Layout
from costage.transfer.connection import ServerEndpoint

_INITIAL_RATE = 200e6
_MIN_RETRY_DELAY = 0.05
_MAX_RETRY_DELAY = 1.0
_MAX_PROBE_INTERVAL = 10.0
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
    block_failures: dict[tuple[str, int], BlockFailure] = field(default_factory=dict)
    """By server name and block number."""

    def record_block_failure(self, server: str, block_number: int, failure: BlockFailure) -> None:
        self.block_failures.pop((server, block_number), None)
        self.block_failures[server, block_number] = failure
        if len(self.block_failures) > _MAX_BLOCK_FAILURE_COUNT:
            del self.block_failures[next(iter(self.block_failures))]


@dataclass(slots=True, eq=False)
class ServerEstimate:
    """This client's model of one server: a reply takes `delay`, plus the client's pending bytes at `rate`."""

    round_trip: float
    delay: float
    """Covers the round trip, other clients' requests, and congestion on the path."""
    rate: float = _INITIAL_RATE
    pending_bytes: int = 0
    progress_at: float = 0.0
    """The time of the last reply, or of the request that ended an idle period."""
    probe_at: float = 0.0
    probe_interval: float = 0.0
    error: CostageError | None = None
    """While it is set, the server receives only probes."""
    retry_delay: float = _MIN_RETRY_DELAY

    def predict_duration(self, now: float, byte_count: int) -> float:
        if self.error is not None:
            return math.inf
        duration = self.delay + (self.pending_bytes + byte_count) / self.rate
        return max(duration, 2 * (now - self.progress_at)) if self.pending_bytes else duration

    def is_probe_due(self, now: float) -> bool:
        return now >= self.probe_at and not self.pending_bytes

    def record_request(self, now: float, byte_count: int) -> None:
        if not self.pending_bytes:
            self.progress_at = now
        self.pending_bytes += byte_count

    def record_reply(self, now: float) -> None:
        self.progress_at = now
        self.error = None
        self.retry_delay = _MIN_RETRY_DELAY

    def record_probe(self, now: float, duration: float) -> None:
        """Back off, so that one slow reply is checked at once, but probes do not keep a slow server overloaded."""
        self.probe_interval = min(4 * max(self.probe_interval, duration), _MAX_PROBE_INTERVAL)
        self.probe_at = now + self.probe_interval

    def record_failure(self, now: float, error: CostageError) -> None:
        if self.error is not None and now >= self.probe_at:
            self.retry_delay = min(2 * self.retry_delay, _MAX_RETRY_DELAY)
        self.error = error
        self.probe_at = now + self.retry_delay
