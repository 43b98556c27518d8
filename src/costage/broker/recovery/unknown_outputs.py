"""Ends a recovery once no server has an output that the state lacks, or once `admin salvage` has saved those again."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.config import ServerConfig
from costage.model.errors import CostageError
from costage.model.file_table import FileTable
from costage.model.identity import Identity
from costage.model.records import Recovery, Removal, ReplicaRemoval, Server, ServerState
from costage.model.state import Change, ClusterState
from costage.protocol.api.admin_api import FinishSalvage
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

_RETRY_INTERVAL = 0.5

_logger = logging.getLogger(__name__)


def finish_salvage(context: BrokerContext, now: float, identity: Identity, request: FinishSalvage) -> None:
    identity.require_admin()
    state = context.state
    for output in context.namespace.find_outputs(request.lost_file_ids):
        replicas = state.files.list_replicas(output.file_id)
        if all(state.is_generation_under_recovery(replica.generation) for replica in replicas):
            _logger.error("no block server has data of the output %s", output.path)
            for replica in replicas:
                context.apply(ReplicaRemoval(replica.file_id, replica.site))
            context.apply(replace(output, is_lost=True))
    for epoch in state.recoveries.keys() & request.epochs:
        context.remove_record(Recovery, epoch)


def _list_known_keys(files: FileTable, recoveries: list[Recovery]) -> set[tuple[int, int]]:
    """Return the keys of the recorded outputs whose generations a missing delta may have used too."""
    keys: set[tuple[int, int]] = set()
    for columns in files.iterate_columns():
        generations = columns["generation"]
        for recovery in recoveries:
            for start, end in recovery.list_lost_generations():
                is_covered = columns["is_durable"] & (generations >= start) & (generations < end)
                keys.update(
                    zip(*(columns[name][is_covered].tolist() for name in ("content_id", "generation")), strict=True)
                )
    return keys


class UnknownOutputSearch:
    """It changes no name and no replica. A new leader starts again from the first server."""

    def __init__(
        self,
        state: ClusterState,
        pool: ConnectionPool,
        apply_changes: Callable[[list[Change]], None],
        load_servers: Callable[[], Sequence[ServerConfig]],
    ) -> None:
        self._state = state
        self._pool = pool
        self._apply_changes = apply_changes
        self._load_servers = load_servers
        self._searched_names: set[str] = set()
        self._has_unknown_output = False

    async def run(self) -> None:
        state = self._state
        if not self._list_open_recoveries():
            return
        files = state.files.take_snapshot(state.files.list_page_indexes())
        known_keys = await asyncio.to_thread(_list_known_keys, files, self._list_open_recoveries())
        searches: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while self._list_open_recoveries():
                pending = self._list_pending_servers(
                    {each.name for each in await asyncio.to_thread(self._load_servers)}
                )
                with contextlib.suppress(CostageError):
                    self._record_progress(tuple(server.name for server in pending))
                for server in pending:
                    if server.name not in searches or searches[server.name].done():
                        searches[server.name] = tasks.create_task(self._search_server(server, known_keys))
                await asyncio.sleep(_RETRY_INTERVAL)
            for search in searches.values():
                search.cancel()
        _logger.info("finished the search for outputs that the control state lacks")

    def _list_open_recoveries(self) -> list[Recovery]:
        return [recovery for recovery in self._state.recoveries.values() if not recovery.needs_salvage]

    def _list_pending_servers(self, configured_names: set[str]) -> list[Server]:
        """An operator gives up a lost server by draining it, or by removing it from the configuration."""
        return [
            server
            for name, server in sorted(self._state.servers.items())
            if name not in self._searched_names
            and not (server.state is ServerState.LOST and (server.is_draining or name not in configured_names))
        ]

    def _record_progress(self, names: tuple[str, ...]) -> None:
        for recovery in self._list_open_recoveries():
            if self._has_unknown_output:
                _logger.warning("the block servers have outputs that the state lacks: run `costage admin salvage`")
                self._apply_changes([replace(recovery, pending_servers=(), needs_salvage=True)])
            elif not names:
                self._apply_changes([Removal("Recovery", recovery.epoch)])
            elif names != recovery.pending_servers:
                self._apply_changes([replace(recovery, pending_servers=names)])

    async def _search_server(self, server: Server, known_keys: set[tuple[int, int]]) -> None:
        admin, after_key = ServerAdmin(self._pool, server), None
        with contextlib.suppress(CostageError):
            while True:
                page = await admin.list_inventory(after_key)
                self._has_unknown_output |= any(
                    piece.record
                    and piece.key not in known_keys
                    and self._state.is_generation_lost(piece.key.generation)
                    for piece in page.pieces
                )
                if (after_key := page.next_key) is None:
                    return self._searched_names.add(server.name)
