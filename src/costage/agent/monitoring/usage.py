"""Records each file that the site's block servers send to users, and the site's part of the saved outputs."""

import asyncio
import contextlib
import logging
import time
from collections import Counter, OrderedDict
from collections.abc import Callable
from pathlib import Path

from costage.agent.monitoring.usage_store import DAY, RETAINED_DAY_COUNT, UsageStore
from costage.model.config import ClusterConfig, ProcessConfig
from costage.model.errors import CostageError, UnavailableError
from costage.model.identity import Identity
from costage.model.records import Output, Replica, Server
from costage.model.state import Change
from costage.protocol.api.usage_api import FileUsage, FileUsagePage, GetUsageTotals, ListFileUsage, UserUsage
from costage.store.log.follower import StateFollower
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

COLLECTION_INTERVAL = 10.0
_CALL_TIMEOUT = 1.0
_MAX_REMOVED_COUNT = 10_000
_MAX_UNWRITTEN_COUNT = 200_000

_logger = logging.getLogger(__name__)


class UsageRecorder:
    def __init__(
        self,
        config: ClusterConfig,
        agent: ProcessConfig,
        follower: StateFollower,
        pool: ConnectionPool,
        find_file_id: Callable[[int], int | None],
    ) -> None:
        """`find_file_id` takes the content id of a replica at the agent's site."""
        self._site, self._follower, self._pool, self._find_file_id = agent.site, follower, pool, find_file_id
        self._sites = sorted(each.site for each in config.agents)
        self._store = UsageStore(Path(agent.data_directory, "usage.sqlite"))
        self._lock = asyncio.Lock()
        self._saves: list[Output] = []
        self._removed = OrderedDict[int, Output | Replica]()
        """By content id. A file may be removed or evicted between a read and its collection."""
        for output in follower.state.outputs.values():  # A killed predecessor may not have recorded these.
            self._observe_change(None, output)
        follower.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        # Every agent sees every output, so the content id selects the one that records it.
        is_own = isinstance(new, Output) and self._sites[new.content_id % len(self._sites)] == self._site
        if is_own and isinstance(new, Output) and len(self._saves) < _MAX_UNWRITTEN_COUNT:
            self._saves.append(new)
        if isinstance(old, Output) or (isinstance(old, Replica) and new is None and old.site == self._site):
            self._removed.setdefault(old.content_id, old)
            if len(self._removed) > _MAX_REMOVED_COUNT:
                self._removed.popitem(last=False)

    async def run_forever(self) -> None:
        while True:
            await asyncio.sleep(COLLECTION_INTERVAL)
            try:
                async with self._lock:
                    await self._collect_records()
            except UnavailableError as error:
                _logger.warning("cannot record the usage: %s", error)

    async def _collect_records(self) -> None:
        """After an error, the servers send the same batches again."""
        batch_ids, new_ids = await asyncio.to_thread(self._store.load_batch_ids), {}
        sizes = Counter[tuple[str, int | None, int]]()

        async def collect_reads(server: Server) -> None:
            with contextlib.suppress(CostageError, TimeoutError):
                async with asyncio.timeout(_CALL_TIMEOUT):
                    batch = await ServerAdmin(self._pool, server).take_read_counts(batch_ids.get(server.name, 0))
                for user, job_id, content_id, size in batch.counts:
                    sizes[user, job_id, content_id] += size
                    new_ids[server.name] = batch.batch_id

        servers = self._follower.state.servers.values()
        await asyncio.gather(
            *(collect_reads(each) for each in servers if each.site == self._site and each.is_reachable)
        )
        paths, now, saves = self._find_paths({key[2] for key in sizes}), time.time(), list(self._saves)
        records = [FileUsage(now, "read", *key[:2], paths.get(key[2], ""), key[2], size) for key, size in sizes.items()]
        records += [
            FileUsage(each.saved_at, "save", each.owner, each.job_id, each.path, each.content_id, each.size)
            for each in saves
            if each.saved_at > now - (RETAINED_DAY_COUNT - 1) * DAY  # A rename repeats an output's record.
        ]
        if records:
            await asyncio.to_thread(self._store.add_records, now, records, new_ids)
        del self._saves[: len(saves)]

    def _find_paths(self, content_ids: set[int]) -> dict[int, str]:
        removed = [self._removed[key] for key in content_ids if key in self._removed]
        file_ids = {*map(self._find_file_id, content_ids), *(each.file_id for each in removed)}
        files = self._follower.namespace.get_files(each for each in file_ids if each is not None) if content_ids else {}
        paths = {each.content_id: each.path for each in removed if isinstance(each, Output)}
        return paths | {file.content_id: file.path for file in files.values()}

    async def _update_records(self) -> None:
        with contextlib.suppress(UnavailableError):
            await self._follower.synchronize(_CALL_TIMEOUT)
        await self._collect_records()

    async def get_totals(self, identity: Identity, request: GetUsageTotals) -> list[UserUsage]:
        identity.require_admin()
        async with self._lock:
            await self._update_records()
            return await asyncio.to_thread(self._store.sum_usage, request.user, float(request.first_day))

    async def list_records(self, identity: Identity, request: ListFileUsage) -> FileUsagePage:
        identity.require_admin()
        async with self._lock:
            if not request.cursor:
                await self._update_records()
            arguments = request.user, request.first_day, float(request.cursor)
            return await asyncio.to_thread(self._store.list_records, *arguments)
