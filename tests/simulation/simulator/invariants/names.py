"""Promise 2: a request that was answered, was abandoned or belongs to an ended attempt undoes no later change."""

from collections import defaultdict
from dataclasses import dataclass

from costage.model.errors import CostageError
from costage.model.records import Output
from tests.simulation.simulator.invariants import InvariantError


@dataclass(eq=False)
class NameRequest:
    client: object
    started_at: float
    checksum: str | None
    """Of the version that the request commits; None if it removes or renames the output."""


class NameChecker:
    def __init__(self, cluster):
        self._cluster = cluster
        self._requests = defaultdict(list)
        """By path, the requests that may still take effect."""
        self._known_checksums = set()
        cluster.state.observers.append(self._observe_change)

    async def send_request(self, client, identity, message, path, checksum=None):
        self._requests[path].append(request := NameRequest(client, self._cluster.kernel.now, checksum))
        try:
            reply = await client.broker.call_until_answered(identity, message)
        except CostageError:
            self._discard_request(path, request)
            raise
        self._discard_request(path, request)
        return reply

    def _discard_request(self, path, request):
        self._requests[path] = [other for other in self._requests[path] if other is not request]

    def _observe_change(self, old, new):
        if isinstance(new, Output) and new.checksum not in self._known_checksums:
            self._known_checksums.add(new.checksum)
            self._check_change(new.path, new.checksum)
        elif isinstance(old, Output) and new is None and not self._cluster.durability.was_moved(old):
            self._check_change(old.path, None)

    def _check_change(self, path, checksum):
        requests = [request for request in self._requests[path] if request.checksum == checksum]
        if not requests or self._cluster.reads.has_ended(requests[0].client):
            raise InvariantError("late change", f"no current request sets {path} to {checksum}")
        started_at = requests[0].started_at
        self._requests[path] = [other for other in self._requests[path] if other.client.crashed_at >= started_at]
