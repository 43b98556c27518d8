"""Stores the name of each renamed or published output beside its pieces, where a recovery finds it."""

import asyncio
import contextlib
import itertools
import time
from collections import defaultdict

import msgspec

from costage.broker.core_runner import CoreRunner
from costage.broker.recovery.names import find_output
from costage.model.errors import CostageError, UnavailableError
from costage.model.records import Output, Replica, ReplicaState, ServerState
from costage.model.state import Change
from costage.protocol.block import PieceKey
from costage.protocol.block_admin import Label
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

_BATCH_SIZE = 100
_RETRY_INTERVAL = 5.0


def _needs_label(output: Output) -> bool:
    return bool(output.renamed_at) or (output.task_index is not None and output.is_complete)


class LabelWriter:
    """Labels the servers of a replica's first stripe. A replica that has lost all of them is unreadable."""

    def __init__(self, runner: CoreRunner, pool: ConnectionPool) -> None:
        self._runner = runner
        self._state = runner.follower.state
        self._pool = pool
        # The previous leader may have stopped before it wrote these.
        self._pending_ids = {output.file_id: None for output in self._state.outputs.values() if _needs_label(output)}
        self._failed_ids: dict[int, None] = {}
        self._failed_servers: set[str] = set()
        self._has_work = asyncio.Event()
        self._state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if (isinstance(new, Output) and _needs_label(new)) or (
            isinstance(new, Replica) and old and new.is_durable and new.state is ReplicaState.SEALED
        ):
            self._pending_ids[new.file_id] = None
            self._has_work.set()

    async def run_forever(self) -> None:
        retry_at = 0.0
        while True:
            if time.monotonic() >= retry_at:
                retry_at = time.monotonic() + _RETRY_INTERVAL
                self._pending_ids, self._failed_ids = self._failed_ids | self._pending_ids, {}
                self._failed_servers.clear()
            # The latest changes go first, so that retries do not delay them.
            if file_ids := list(itertools.islice(reversed(self._pending_ids), _BATCH_SIZE)):
                for file_id in file_ids:
                    del self._pending_ids[file_id]
                try:
                    await self._write_batch(file_ids)
                except UnavailableError:
                    self._failed_ids |= dict.fromkeys(file_ids)
                await asyncio.sleep(0)
            else:
                self._has_work.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_RETRY_INTERVAL):
                        await self._has_work.wait()

    async def _write_batch(self, file_ids: list[int]) -> None:
        batches: defaultdict[str, dict[int, Label]] = defaultdict(dict)
        for file_id in file_ids:
            if not ((output := find_output(self._runner.follower.namespace, file_id)) and _needs_label(output)):
                continue
            for replica in self._state.files.list_replicas(file_id):
                key = PieceKey(replica.content_id, replica.generation)
                label = Label(key, output.renamed_at, msgspec.msgpack.encode(output))
                for name in self._state.layouts[replica.layout_id].get_row(replica.content_id, 0):
                    batches[name][file_id] = label
        await self._runner.wait_for_commit()
        await asyncio.gather(*itertools.starmap(self._send_labels, batches.items()))

    async def _send_labels(self, name: str, labels: dict[int, Label]) -> None:
        server = self._state.servers[name]
        if server.is_reachable and name not in self._failed_servers:
            with contextlib.suppress(CostageError):
                return await ServerAdmin(self._pool, server).write_labels(list(labels.values()))
        if server.state in (ServerState.UP, ServerState.UNREACHABLE):
            self._failed_servers.add(name)
            self._failed_ids |= dict.fromkeys(labels)
