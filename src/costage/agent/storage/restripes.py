"""Copies replicas into another layout of this site, as the `Restripe` records request."""

import functools
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass

from costage.agent.storage.calls import CallTable
from costage.agent.storage.inspections import Inspector
from costage.agent.storage.replica_index import SiteReplicaIndex, get_piece_key
from costage.agent.storage.servers import ServerPoller
from costage.agent.storage.surveys import Surveyor
from costage.model.errors import CostageError
from costage.model.records import Replica
from costage.protocol.api.service_api import ReplicaKey
from costage.protocol.auth.capabilities import RequestClass
from costage.protocol.block.management import CopyFile, CopyReplica, CopyResult, DescribePieces, PieceInfo

RESTRIPES_PER_SERVER = 0.5
RECHECK_INTERVAL = 1.0
"""The delay before an incomplete target is copied again, and before a complete one is checked again."""


@dataclass
class _Task:
    target: Replica
    due_at: float = -math.inf
    """Infinite while calls are in flight."""

    @property
    def key(self) -> ReplicaKey:
        return ReplicaKey(self.target.file_id, self.target.generation)


class Restriper:
    """The copy verifies each block. A target is reported only while it has all blocks, since its source is deleted."""

    def __init__(
        self,
        index: SiteReplicaIndex,
        calls: CallTable,
        poller: ServerPoller,
        inspector: Inspector,
        surveyor: Surveyor,
        list_coordinators: Callable[[float], list[str]],
    ) -> None:
        self._list_coordinators = list_coordinators
        self.sealed: dict[ReplicaKey, None] = {}
        self._index = index
        self._calls = calls
        self._poller = poller
        self._inspector = inspector
        self._surveyor = surveyor
        self._tasks: dict[int, _Task] = {}
        """By the target's generation."""
        self._copy_numbers = itertools.count()

    def add_target(self, target: Replica) -> None:
        self._tasks[target.generation] = _Task(target)

    def remove_target(self, generation: int) -> None:
        """A copy in flight continues: its blocks are either stored, or refused as those of a deleted piece."""
        if task := self._tasks.pop(generation, None):
            self.sealed.pop(task.key, None)
            self._surveyor.invalidate_survey(task.target.file_id)

    def start_calls(self, now: float) -> None:
        tasks = sorted(self._tasks.values(), key=lambda task: task.due_at)
        active_count = sum(task.due_at == math.inf for task in tasks)
        for task in tasks:
            if now < task.due_at or active_count >= RESTRIPES_PER_SERVER * len(self._poller.servers):
                return
            active_count += 1
            task.due_at = math.inf
            if task.key in self.sealed:
                self._check_target(task)
            else:
                self._start_copy(now, task)

    def _start_copy(self, now: float, task: _Task) -> None:
        target, layout = task.target, self._index.state.layouts[task.target.layout_id]
        sources, destination = self._surveyor.find_sources(target.file_id), CopyReplica(target.generation, layout)
        if not (sources and (names := self._list_coordinators(now))):
            return self._finish_step(now, task, is_complete=False)
        coordinator = self._poller.servers[names[next(self._copy_numbers) % len(names)]]
        request = CopyFile(
            target.content_id,
            target.size,
            sources,
            destination,
            self._surveyor.list_endpoints([destination, *sources]),
            RequestClass.REPAIR,
            has_source_record=True,
            combines_sources=True,
            needs_all_pieces=True,
        )
        self._calls.start_call(coordinator.endpoint, request, functools.partial(self._handle_copy_reply, task))

    def _handle_copy_reply(self, task: _Task, now: float, reply: CopyResult | CostageError) -> None:
        if isinstance(reply, CostageError):
            self._inspector.request_inspection(task.target.file_id)
            self._surveyor.invalidate_survey(task.target.file_id)
            self._finish_step(now, task, is_complete=False)
        elif task.target.generation in self._tasks:
            self._check_target(task)

    def _check_target(self, task: _Task) -> None:
        target = task.target
        pieces = self._index.state.layouts[target.layout_id].map_pieces(target.content_id, target.size)
        results: list[bool] = []

        def handle_reply(name: str, now: float, reply: list[PieceInfo] | CostageError) -> None:
            stored = [] if isinstance(reply, CostageError) else reply
            results.append(any(set(piece.block_numbers).issuperset(pieces[name]) for piece in stored))
            if len(results) == len(pieces):
                self._finish_step(now, task, is_complete=all(results))

        request = DescribePieces([get_piece_key(target)])
        for name in pieces:
            self._calls.start_call(self._poller.servers[name].endpoint, request, functools.partial(handle_reply, name))

    def _finish_step(self, now: float, task: _Task, *, is_complete: bool) -> None:
        task.due_at = now + RECHECK_INTERVAL
        self.sealed.pop(task.key, None)
        if is_complete and task.target.generation in self._tasks:
            self.sealed[task.key] = None
