"""The mover process: runs the drive scheduler against a drive, the spool, the block servers and the broker."""

import asyncio
import contextlib
import logging
import queue
import threading
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from costage.model.config import ClusterConfig, MoverConfig, load_config
from costage.model.errors import CostageError, UsageError
from costage.model.records import FileInfo, ReplicaLocation, ServerState
from costage.mover import messages
from costage.mover.ledger import Ledger
from costage.mover.scheduler import DriveScheduler
from costage.mover.spool import Spool, SpoolDamagedError
from costage.protocol.block import PieceKey
from costage.protocol.capabilities import load_authority
from costage.protocol.mover_api import MoverOrders, MoverReport
from costage.protocol.rpc_async import AsyncRpcClient, BrokerClient
from costage.protocol.service_api import REPORT_INTERVAL
from costage.protocol.tls import create_client_context
from costage.protocol.tokens import TokenIssuer
from costage.tape.drive import CartridgeBusyError, DriveFailedError, TapeReadError, open_drive
from costage.transfer.pool import ConnectionPool
from costage.transfer.writer import ReplicaWriter, StragglerSet

TICK_INTERVAL = 0.1
BUSY_REPORT_INTERVAL = 0.1
"""How soon a busy mover learns of further files on the mounted cartridge."""
REPORT_TIMEOUT = 3.0
MAINTENANCE_INTERVAL = 10.0

_logger = logging.getLogger(__name__)


class Mover:
    def __init__(
        self,
        config: ClusterConfig,
        mover: MoverConfig,
        pool: ConnectionPool,
        send_report: Callable[[MoverReport], Awaitable[MoverOrders]],
    ) -> None:
        self._config = config
        self._pool = pool
        self._send_report = send_report
        self._drive = open_drive(config.tape, mover.drive)
        self._spool = Spool(Path(mover.data_directory, "spool"))
        self._ledger = Ledger(Path(mover.data_directory, "ledger.sqlite"))
        entries, spool_sizes = self._ledger.list_entries(), self._spool.list_sizes()
        # Only a power loss leaves a spool file without its entry.
        for content_id in spool_sizes.keys() - {entry.file.content_id for entry in entries}:
            self._spool.delete_file(content_id)
        self._scheduler = DriveScheduler(config, mover, self._ledger.get_epoch(), entries, spool_sizes)
        self._clock_offset = time.time() - time.monotonic()
        self._tasks = asyncio.TaskGroup()
        self._drive_commands: queue.SimpleQueue[messages.Command | None] = queue.SimpleQueue()
        self._drive_events: asyncio.Queue[messages.DriveEvent | Exception] = asyncio.Queue()
        self._sends: dict[int, asyncio.Task[None]] = {}
        self._stragglers = StragglerSet()
        self._report_due = asyncio.Event()

    async def run(self) -> None:
        # A daemon thread, because a tape operation can take minutes, and resumes after an exit at any point.
        threading.Thread(target=self._run_drive, args=(asyncio.get_running_loop(),), daemon=True).start()
        try:
            async with self._tasks:
                self._tasks.create_task(self._exchange_reports())
                self._tasks.create_task(self._handle_drive_events())
                self._tasks.create_task(self._maintain_ledger())
                while True:
                    self._execute_commands(self._scheduler.handle_tick(self._get_time()))
                    await asyncio.sleep(TICK_INTERVAL)
        finally:
            self._drive_commands.put(None)
            await self._stragglers.drain(0)

    def _get_time(self) -> float:
        """Return the Unix time, without the steps of the system clock since the process started."""
        return time.monotonic() + self._clock_offset

    async def _exchange_reports(self) -> None:
        while True:
            self._report_due.clear()
            report = self._scheduler.build_report(self._get_time())
            is_idle = not (self._scheduler.has_orders or self._scheduler.has_urgent_report)
            try:
                reply = await self._send_report(replace(report, wait_seconds=REPORT_INTERVAL if is_idle else 0.0))
                if reply.epoch > self._scheduler.epoch:
                    await asyncio.to_thread(self._ledger.save_epoch, reply.epoch)
            except (CostageError, OSError) as error:
                _logger.warning("cannot exchange a report with the broker: %s", error)
                await asyncio.sleep(BUSY_REPORT_INTERVAL)
                continue
            self._execute_commands(self._scheduler.handle_orders(self._get_time(), report, reply))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(report.sent_at + BUSY_REPORT_INTERVAL - self._get_time()):
                    await self._report_due.wait()

    async def _maintain_ledger(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL)
            if refused := self._scheduler.list_refused_orders(self._get_time()):
                message = "refusing %d recalls, such as %s, that repeat a read within recall_window without a cause"
                _logger.error(message, len(refused), refused[0].file.path)
            try:
                self._ledger.delete_entries(self._get_time() - self._config.recall_window, self._spool.list_sizes())
            except OSError as error:
                _logger.warning("cannot delete old ledger entries: %s", error)

    def _execute_commands(self, commands: list[messages.Command]) -> None:
        for command in commands:
            match command:
                case messages.SendFile(file, destination):
                    self._sends[file.content_id] = self._tasks.create_task(self._send_file(file, destination))
                case messages.CancelSend(file):
                    self._sends.pop(file.content_id).cancel()
                case messages.DeleteSpoolFile(entry):
                    self._delete_spool_file(entry)
                case _:
                    self._drive_commands.put(command)
        if self._scheduler.has_urgent_report:
            self._report_due.set()

    def _delete_spool_file(self, entry: messages.LedgerEntry) -> None:
        try:
            self._ledger.save_entry(entry)
        except OSError as error:
            # Deleting spool files is the only way to recover from a full disk.
            _logger.warning("cannot update the ledger entry of %s: %s", entry.file.path, error)
        self._spool.delete_file(entry.file.content_id)

    async def _send_file(self, file: FileInfo, destination: ReplicaLocation) -> None:
        event: messages.Event = messages.SendSucceeded(file)
        try:
            await self._write_replica(file, destination)
        except (CostageError, OSError) as error:
            _logger.warning("cannot send %s to %s: %s", file.path, destination.site, error)
            event = messages.SendFailed(file, isinstance(error, SpoolDamagedError))
        del self._sends[file.content_id]
        self._execute_commands(self._scheduler.handle_event(self._get_time(), event))

    async def _write_replica(self, file: FileInfo, destination: ReplicaLocation) -> None:
        cluster_map = self._scheduler.cluster_map
        readers = [self._spool.open_file(file)]
        writer = ReplicaWriter(
            self._pool,
            cluster_map.layouts[destination.layout_id],
            {name: server for name, server in cluster_map.servers.items() if server.state is ServerState.UP},
            PieceKey(file.content_id, destination.generation),
            file.size,
            lambda number: asyncio.get_running_loop().run_in_executor(None, readers[0].read_block, number),
        )
        await writer.seal(self._stragglers, on_finished=readers.clear)

    async def _handle_drive_events(self) -> None:
        previous_event = None
        while not isinstance(event := await self._drive_events.get(), Exception):
            if isinstance(event, messages.DriveFailed) and event != previous_event:
                _logger.error("the drive is out of service: %s", event.message)
            if isinstance(event, messages.ReadSucceeded | messages.ReadFailed):
                self._tasks.create_task(asyncio.to_thread(self._ledger.flush))
            previous_event = event
            self._execute_commands(self._scheduler.handle_event(self._get_time(), event))
        raise event

    def _run_drive(self, loop: asyncio.AbstractEventLoop) -> None:
        for command in iter(self._drive_commands.get, None):
            event: messages.DriveEvent | Exception
            try:
                event = self._execute_drive_command(command)
            except DriveFailedError as error:
                event = messages.DriveFailed(str(error))
            except OSError as error:
                event = messages.DriveFailed(f"the spool of drive {self._drive.name} is unusable: {error}")
            except Exception as error:
                event = error
            with contextlib.suppress(RuntimeError):  # The loop is closed if the process is exiting.
                loop.call_soon_threadsafe(self._drive_events.put_nowait, event)
        self._drive.release_cartridge()
        self._ledger.close()

    def _execute_drive_command(self, command: messages.Command) -> messages.DriveEvent:
        match command:
            case messages.MountCartridge(cartridge):
                try:
                    self._drive.mount_cartridge(cartridge)
                except CartridgeBusyError:
                    return messages.CartridgeBusy(cartridge)
                return messages.CartridgeMounted(cartridge)
            case messages.ReadFile(entry, cause):
                if cause is not None:
                    fields = {"path": entry.file.path, "cause": cause}
                    _logger.warning("recalling %s again, with cause %s", entry.file.path, cause, extra=fields)
                self._ledger.save_entry(entry)
                try:
                    self._spool.recall_file(entry.file, self._drive)
                except TapeReadError as error:
                    _logger.error("the tape read of %s failed: %s", entry.file.path, error)
                    return messages.ReadFailed(entry.file, str(error))
                return messages.ReadSucceeded(entry.file)
            case _:
                self._drive.release_cartridge()
                self._drive.check_health()
                self._spool.check_writable()
                return messages.DriveReady()


async def run_service(config_path: Path, name: str) -> None:
    config = load_config(config_path)
    mover = next((mover for mover in config.movers if mover.name == name), None)
    if mover is None:
        raise UsageError(f"{config_path} has no mover named {name!r}")
    capability = load_authority(config.security_directory).issue_service_capability(name)
    pool = ConnectionPool(mover.site, capability, create_client_context(config.security_directory))
    issuer = TokenIssuer(config.security_directory)
    client = AsyncRpcClient(config.security_directory, lambda: issuer.get_service_token(name))
    broker = BrokerClient(client, [broker.address for broker in config.brokers])
    try:
        await Mover(config, mover, pool, lambda report: broker.call(report, timeout=REPORT_TIMEOUT)).run()
    finally:
        pool.close()
        await client.close()
