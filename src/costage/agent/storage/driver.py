"""The asyncio shell of the storage reconciler."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from typing import Any

from costage.agent.storage.calls import StartCall
from costage.agent.storage.reconciler import StorageReconciler
from costage.agent.wakeups import wait_for_event
from costage.model.errors import CostageError
from costage.model.identity import Identity
from costage.protocol.api.mover_api import AllocateSendRates
from costage.protocol.block import management as block_admin
from costage.transfer.admin import ServerAdmin
from costage.transfer.pool import ConnectionPool

TICK_INTERVAL = 0.1

_logger = logging.getLogger(__name__)


def _send_request(admin: ServerAdmin, request: block_admin.ManagementRequest) -> Awaitable[Any]:
    match request:
        case block_admin.GetStatus():
            return admin.get_status(request.damage_cursor, request.job_limits)
        case block_admin.ListInventory():
            return admin.list_inventory(request.after_key)
        case block_admin.FetchPiece() | block_admin.WritePieces() | block_admin.VerifyPiece():
            raise TypeError(f"the reconciler does not send {type(request).__name__}")
        case block_admin.DescribePieces():
            return admin.describe_pieces(request.keys)
        case block_admin.DeletePieces():
            return admin.delete_pieces(request.keys)
        case block_admin.DeleteBlocks():
            return admin.delete_blocks(request.pieces, request.condition.revision)
        case block_admin.SetLinkRates():
            return admin.set_link_rates(request.rates)
        case block_admin.CopyFile():
            return admin.copy_file(request)


class StorageDriver:
    def __init__(self, reconciler: StorageReconciler, pool: ConnectionPool, handle_step: Callable[[], None]) -> None:
        """`handle_step` runs whenever the reconciler may have new facts to report."""
        self.has_work = asyncio.Event()
        self._reconciler = reconciler
        self._pool = pool
        self._handle_step = handle_step
        self._calls: dict[int, asyncio.Task[None]] = {}

    async def run_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                for command in self._reconciler.take_commands(time.monotonic()):
                    if isinstance(command, StartCall):
                        self._calls[command.call_id] = tasks.create_task(self._run_call(command))
                    elif task := self._calls.pop(command.call_id, None):
                        task.cancel()
                self._handle_step()
                await asyncio.sleep(0)
                if not self._reconciler.has_pending_work:
                    await wait_for_event(self.has_work, TICK_INTERVAL)

    async def _run_call(self, call: StartCall) -> None:
        try:
            reply = await _send_request(ServerAdmin(self._pool, call.server), call.request)
        except CostageError as error:
            # The broker logs a server that stops answering once, where its polls would log twice a second.
            level = logging.DEBUG if isinstance(call.request, block_admin.GetStatus) else logging.WARNING
            _logger.log(level, "%s failed: %s", type(call.request).__name__, error)
            reply = error
        del self._calls[call.call_id]
        self._reconciler.handle_reply(time.monotonic(), call.call_id, reply)
        self.has_work.set()

    async def allocate_send_rates(self, identity: Identity, request: AllocateSendRates) -> dict[str, float]:
        identity.require_service()
        return self._reconciler.links.allocate_mover_rates(time.monotonic(), request.mover, request.demands)
