"""Deletion of surplus blocks: those that a server still stores after their cells have moved to other servers."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping

from costage.agent.storage.calls import CallTable
from costage.agent.storage.replica_index import get_piece_key
from costage.agent.storage.servers import ServerPoller, SiteServer
from costage.model.records import Replica
from costage.model.state import ClusterState
from costage.protocol.block.management import DeleteBlocks
from costage.protocol.rpc.conditions import Condition, Revision

MAX_STATE_AGE = 2.0
"""A block may be surplus only in a stale layout, so deletions need a state that was current this recently."""


class SurplusCollector:
    """Deletes a surplus block once its assigned server holds it. Audits find the blocks of failed deletions again."""

    def __init__(
        self, state: ClusterState, calls: CallTable, poller: ServerPoller, request_inspection: Callable[[int], None]
    ) -> None:
        self.is_synchronized = False
        self._state = state
        self._calls = calls
        self._poller = poller
        self._request_inspection = request_inspection
        self._holders: dict[int, list[str]] = {}
        """By file id, the servers that may hold surplus blocks."""
        self._deferred: defaultdict[str, dict[int, None]] = defaultdict(dict)
        """By holder, the file ids to inspect again once it answers and the state is current."""
        self._deletions: defaultdict[str, list[tuple[Replica, list[int]]]] = defaultdict(list)
        self._current_at = -math.inf
        self._barrier: tuple[float, int] | None = None
        """A time, and the sequence that the state must reach to include every delta committed by then."""

    def handle_broker_sequence(self, requested_at: float, sequence: int) -> None:
        self._pass_barrier()
        if self._barrier is None or sequence <= self._barrier[1]:
            self._barrier = requested_at, sequence

    def _pass_barrier(self) -> None:
        if self._barrier and self._state.sequence >= self._barrier[1]:
            self._current_at, self._barrier = self._barrier[0], None

    def _is_state_current(self, now: float) -> bool:
        self._pass_barrier()
        return self.is_synchronized and now - self._current_at < MAX_STATE_AGE

    def add_holder(self, file_id: int, server_name: str) -> None:
        if server_name not in (names := self._holders.setdefault(file_id, [])):
            names.append(server_name)
        self._request_inspection(file_id)

    def list_holders(self, file_id: int) -> list[str]:
        return self._holders.get(file_id, [])

    def take_holders(self, file_id: int) -> list[str]:
        return self._holders.pop(file_id, [])

    def _remove_holder(self, file_id: int, server_name: str) -> None:
        if names := [name for name in self.take_holders(file_id) if name != server_name]:
            self._holders[file_id] = names

    def handle_poll(self, now: float, server: SiteServer, *, is_lost: bool) -> None:
        name = server.endpoint.name
        if server.status and self._is_state_current(now):
            for file_id in self._deferred.pop(name, ()):
                self._request_inspection(file_id)
        elif is_lost and not server.status:
            for file_id in self._deferred.pop(name, ()):
                self._remove_holder(file_id, name)

    def handle_inspection(
        self, now: float, replica: Replica, expected: Mapping[str, list[int]], held: Mapping[str, list[int] | None]
    ) -> None:
        """`held` has the block numbers of each server that answered, or None if it has no piece of `replica`."""
        missing_numbers = {
            number for name in expected for number in set(expected[name]).difference(held.get(name) or ())
        }
        for name in self.list_holders(replica.file_id):
            numbers = set(held.get(name) or ()).difference(expected.get(name, ()))
            if name in held and (held[name] is None or (name in expected and not numbers)):
                self._remove_holder(replica.file_id, name)
            elif name not in held or not self._is_state_current(now):
                self._deferred[name][replica.file_id] = None
            elif numbers.isdisjoint(missing_numbers) if replica.size else None not in map(held.get, expected):
                self._remove_holder(replica.file_id, name)
                self._deletions[name].append((replica, sorted(numbers)))

    def start_deletions(self, revisions: Mapping[str, Revision | None]) -> None:
        """Call this after each batch of inspections, whose size also bounds that of a request."""
        while self._deletions:
            server_name, deletions = self._deletions.popitem()
            self._start_deletion(server_name, deletions, Condition(revision=revisions[server_name]))

    def _start_deletion(
        self, server_name: str, deletions: list[tuple[Replica, list[int]]], condition: Condition
    ) -> None:
        def handle_reply(now: float, reply: object) -> None:
            # The layout may have given a cell back to the server while the call was in flight.
            for replica, _ in deletions:
                self._request_inspection(replica.file_id)
                if reply is None:  # The server skips a deletion that is superseded.
                    self.add_holder(replica.file_id, server_name)

        request = DeleteBlocks([(get_piece_key(replica), numbers) for replica, numbers in deletions], condition)
        self._calls.start_call(self._poller.servers[server_name].endpoint, request, handle_reply)
