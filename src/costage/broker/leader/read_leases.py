"""The asyncio shell of the `ReadLeaseTable`: holds each reply until the changes that it may reveal are visible."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Iterable, Iterator
from typing import Any

from costage.model.errors import CostageError, SupersededError, UnavailableError
from costage.model.identity import Identity
from costage.model.paths import normalize_path
from costage.model.state import Change, ClusterState
from costage.protocol.api.admin_api import GetClusterStatus
from costage.protocol.api.mover_api import MoverReport
from costage.protocol.api.read_lease_api import ReadLease, RenewReadLease
from costage.protocol.api.service_api import AgentReport
from costage.protocol.api.stage_api import StageFiles
from costage.protocol.api.upload_api import CommitBatch, CommitUpload, ReserveUpload
from costage.protocol.rpc.base import BrokerRequest, GetRevision
from costage.store.log.writer import LEASE_DURATION, LogWriter
from costage.store.read_leases.scopes import find_changed_path, get_scope
from costage.store.read_leases.table import ReadLeaseTable


def _list_revealed_scopes(request: BrokerRequest[Any]) -> set[str]:
    """Return the scopes of whose changes a successful reply may tell."""
    match request:
        case AgentReport() | MoverReport() | StageFiles() | GetRevision() | GetClusterStatus():
            return set()
        case CommitUpload() | ReserveUpload():
            return {get_scope(normalize_path(request.spec.path))}
        case CommitBatch() if request.commits:
            return {get_scope(normalize_path(commit.spec.path)) for commit in request.commits}
    return {"/"}


class ReadLeaseGrantor:
    def __init__(self, state: ClusterState, writer: LogWriter, earlier_heartbeat_time: float) -> None:
        """Create it after the term's first commit."""
        self._state = state
        self._writer = writer
        self._table = ReadLeaseTable(writer.head, earlier_heartbeat_time)
        self._has_confirmation = asyncio.Event()

    def handle_lapse(self) -> None:
        """Another broker may have led meanwhile, in a term that a reverted etcd member has forgotten."""
        self._table.record_other_leader(time.monotonic())

    @contextlib.contextmanager
    def record_commit(self, changes: Iterable[Change]) -> Iterator[None]:
        paths = filter(None, (find_changed_path(self._state, change) for change in changes))
        self._table.begin_commit(time.monotonic(), self._writer.head.sequence + 1, set(map(get_scope, paths)))
        yield
        self._table.finish_commit(time.monotonic())

    def renew_lease(self, identity: Identity, request: RenewReadLease) -> ReadLease:
        identity.require_service()
        lease = self._table.renew_lease(time.monotonic(), self._writer.lease_deadline - LEASE_DURATION, request)
        self._has_confirmation.set()
        self._has_confirmation.clear()
        return lease

    async def hold_error(self, handling: Awaitable[Any]) -> Any:
        """An error such as PathExistsError reveals a change too."""
        try:
            return await handling
        except CostageError as error:
            if not isinstance(error, UnavailableError | SupersededError):
                await self.wait_until_visible(self._writer.head.sequence, None)
            raise

    async def wait_until_visible(self, sequence: int, request: BrokerRequest[Any] | None) -> None:
        """Wait for the changes up to delta `sequence` that the reply to `request`, or else any error, may reveal."""
        scopes = _list_revealed_scopes(request) if request else {"/"}
        while scopes and (timeout := self._table.get_visible_time(sequence, scopes) - time.monotonic()) > 0:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    await self._has_confirmation.wait()
