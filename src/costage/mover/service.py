"""The mover process: runs the drive scheduler against a drive, the spool, the block servers and the broker."""

import asyncio
import contextlib
import functools
import logging
import sys
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from costage.model.config import ClusterConfig, MoverConfig, load_config
from costage.model.disk_monitor import DiskMonitor
from costage.model.errors import CostageError, UsageError
from costage.model.records import FileInfo, ReplicaLocation
from costage.mover import messages
from costage.mover.drive_runner import DriveRunner
from costage.mover.ledger import Ledger
from costage.mover.output_reader import OutputReader
from costage.mover.scheduler import DriveScheduler, get_stall_timeout
from costage.mover.send_channel import Channel
from costage.mover.sender import Send, Sender, start_send_process
from costage.mover.spool import BlockSource, RecallSpool, SpoolDamagedError, get_spool_directory
from costage.mover.spool_sharing import SpoolSharing
from costage.protocol.api.mover_api import MoverOrders, MoverReport
from costage.protocol.api.service_api import REPORT_INTERVAL
from costage.protocol.auth.tokens import TokenIssuer
from costage.protocol.rpc.async_client import AsyncRpcClient, BrokerClient
from costage.tape.drive import open_drive

TICK_INTERVAL = 0.1
BUSY_REPORT_INTERVAL = 0.25
"""How soon a busy mover learns of further files on the mounted cartridge."""
STREAMING_REPORT_INTERVAL = 0.8
"""Applies until the orders for that cartridge run low. Each report with results costs a commit in etcd."""
REPORT_INTERVAL_PER_ORDER = 0.001
"""Each reply lists all orders, so a mover with many reports less often, which bounds its load on the broker."""
REPORT_TIMEOUT = 3.0
LEDGER_SYNC_INTERVAL = 0.1
MAINTENANCE_INTERVAL = 10.0
GIL_SWITCH_INTERVAL = 0.001
"""The drive's thread may wait this long after each system call. A tenth of it forces switches that cost more."""
SPARE_TRIM_INTERVAL = 1.0

_logger = logging.getLogger(__name__)


class Mover:
    def __init__(
        self,
        config: ClusterConfig,
        mover: MoverConfig,
        channel: Channel,
        send_report: Callable[[MoverReport], Awaitable[MoverOrders]],
        fetch_blocks: BlockSource | None = None,
    ) -> None:
        self._config = config
        self._spool_sync_interval = mover.spool_sync_interval
        self._send_report = send_report
        drive = open_drive(config.tape, mover.drive)
        drive.recall_window = config.recall_window
        self.spool = RecallSpool(get_spool_directory(mover), mover.spool_capacity)
        self._ledger = Ledger(Path(mover.data_directory, "ledger.sqlite"))
        self._disk = DiskMonitor(get_spool_directory(mover))
        drive.load_state(Path(mover.data_directory))
        entries, spool_sizes = self._ledger.list_entries(), self.spool.list_sizes()
        # Only a power loss or a corrupt ledger leaves a spool file without its entry.
        for content_id in spool_sizes.keys() - {entry.file.content_id for entry in entries}:
            self.spool.delete_file(content_id)
        mover = replace(mover, spool_capacity=self.spool.capacity)
        self._scheduler = DriveScheduler(
            config, mover, self._ledger.get_epoch(), entries, spool_sizes, drive.queue_depth, drive.retry_delay
        )
        self._begun_file_ids = (
            tuple(entry.file.file_id for entry in entries if not entry.is_delivered)
            if self._ledger.has_latest_read(entries)
            else None
        )
        stall_timeout = get_stall_timeout(config)
        self._sender = Sender(channel, self.spool)
        outputs = OutputReader(config, mover)
        self._drive_runner = DriveRunner(
            drive, self.spool, self._ledger, self._sender, stall_timeout, self._complete_read, fetch_blocks, outputs
        )
        self._scheduler_lock = threading.Lock()
        self._commands: deque[messages.Command] = deque()
        """From the scheduler, until the event loop has executed them."""
        self._clock_offset = time.time() - time.monotonic()
        self._tasks = asyncio.TaskGroup()
        self._sends: dict[int, asyncio.Task[None]] = {}
        self._report_due = asyncio.Event()

    async def run(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._drive_runner.start_thread()
        self._disk.start_probes()
        try:
            async with self._tasks:
                self._tasks.create_task(self._exchange_reports())
                self._tasks.create_task(self._sender.receive_results())
                self._tasks.create_task(self._handle_drive_events())
                self._tasks.create_task(self._maintain_ledger())
                self._tasks.create_task(
                    _run_periodically(self._ledger.flush, LEDGER_SYNC_INTERVAL, lambda: self._ledger.is_dirty)
                )
                self._tasks.create_task(
                    _run_periodically(
                        self.spool.sync_changed_files, self._spool_sync_interval, self.spool.has_changed_files
                    )
                )
                self._tasks.create_task(_run_periodically(self.spool.trim_spares, SPARE_TRIM_INTERVAL))
                while True:
                    self._drive_runner.detect_stall(self._is_suspect_blocking_drive)
                    self._advance_scheduler(self._scheduler.handle_tick)
                    await asyncio.sleep(TICK_INTERVAL)
        finally:
            self._disk.close()
            self._drive_runner.stop_thread()

    def _is_suspect_blocking_drive(self) -> bool:
        with self._scheduler_lock:
            return self._scheduler.is_suspect_blocking_drive(self._get_time())

    def _get_time(self) -> float:
        """Return the Unix time, without the steps of the system clock since the process started."""
        return time.monotonic() + self._clock_offset

    async def _exchange_reports(self) -> None:
        while True:
            self._report_due.clear()
            with self._scheduler_lock:
                report = self._scheduler.build_report(report_time := self._get_time())
                is_idle = not (self._scheduler.has_orders or self._scheduler.has_urgent_report)
            report = replace(report, is_disk_slow=self._disk.check_is_slow())
            if report.has_new_ledger:
                report = replace(report, begun_file_ids=self._begun_file_ids)
            try:
                reply = await self._send_report(replace(report, wait_seconds=REPORT_INTERVAL if is_idle else 0.0))
                if reply.epoch > self._scheduler.epoch:
                    await asyncio.to_thread(self._ledger.save_epoch, reply.epoch)
            except (CostageError, OSError) as error:
                _logger.warning("cannot exchange a report with the broker: %s", error)
                await asyncio.sleep(BUSY_REPORT_INTERVAL)
                continue
            if reply.epoch >= self._scheduler.epoch:
                self._sender.handle_orders(reply)
                if report.has_new_ledger and self._begun_file_ids is None:
                    self._ledger.start_marker()
            self._advance_scheduler(self._scheduler.handle_orders, report, reply)
            with self._scheduler_lock:
                is_streaming = self._scheduler.estimate_mounted_read_time() > 3 * STREAMING_REPORT_INTERVAL
            interval = STREAMING_REPORT_INTERVAL if is_streaming else BUSY_REPORT_INTERVAL
            await asyncio.sleep(min(len(reply.orders) * REPORT_INTERVAL_PER_ORDER, REPORT_INTERVAL))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(report_time + interval - self._get_time()):
                    await self._report_due.wait()

    async def _maintain_ledger(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_INTERVAL)
            with self._scheduler_lock:
                refused = self._scheduler.list_refused_orders(self._get_time())
            if refused:
                message = "refusing %d recalls, such as %s, that repeat a read within recall_window without a cause"
                _logger.error(message, len(refused), refused[0].file.path)
            try:
                self._ledger.delete_entries(self._get_time() - self._config.recall_window, self.spool.list_sizes())
            except OSError as error:
                _logger.warning("cannot delete old ledger entries: %s", error)

    def _advance_scheduler(self, handler: Callable[..., list[messages.Command]], *arguments: object) -> None:
        with self._scheduler_lock:
            self._commands += handler(self._get_time(), *arguments)
        self._execute_commands()

    def _complete_read(self, event: messages.ReadSucceeded) -> messages.ReadFile | None:
        """Run on the drive's thread, so that the drive does not wait for the event loop between two files."""
        with self._scheduler_lock:
            commands = self._scheduler.handle_event(self._get_time(), event)
            has_deletion = any(isinstance(each, messages.DeleteSpoolFile) for each in [*self._commands, *commands])
            if commands and isinstance(next_read := commands[-1], messages.ReadFile) and not has_deletion:
                self._commands += commands[:-1]
                self._loop.call_soon_threadsafe(self._execute_commands)
                return next_read
            self._commands += commands
        self._loop.call_soon_threadsafe(self._execute_commands)
        return None

    def _execute_commands(self) -> None:
        while self._commands:
            match command := self._commands[0]:
                case messages.SendFile(file, destination):
                    self._sends[file.content_id] = self._tasks.create_task(self._send_file(file, destination))
                case messages.CancelSend(file):
                    self._sends.pop(file.content_id).cancel()
                case messages.DeleteSpoolFile(entry):
                    self._delete_spool_file(entry)
                case _:
                    self._drive_runner.submit_command(command)
            self._commands.popleft()
        with self._scheduler_lock:
            if self._scheduler.has_urgent_report:
                self._report_due.set()

    def _delete_spool_file(self, entry: messages.LedgerEntry) -> None:
        try:
            self._ledger.save_entry(entry)
        except OSError as error:
            # Deleting spool files is the only way to recover from a full disk.
            _logger.warning("cannot update the ledger entry of %s: %s", entry.file.path, error)
        self.spool.delete_file(entry.file.content_id)

    async def _send_file(self, file: FileInfo, destination: ReplicaLocation) -> None:
        event: messages.Event = messages.SendSucceeded(file, may_lack_pieces=True)
        try:
            send = await self._sender.send_file(file, destination)
            self._tasks.create_task(self._wait_for_pieces(file, send))
        except (CostageError, OSError) as error:
            _logger.warning("cannot send %s to %s: %s", file.path, destination.site, error)
            event = messages.SendFailed(file, isinstance(error, SpoolDamagedError))
        del self._sends[file.content_id]
        self._advance_scheduler(self._scheduler.handle_event, event)
        if file.size >= BUSY_REPORT_INTERVAL * self._config.tape.drive_rate:
            self._report_due.set()  # A task may be waiting for this file alone.

    async def _wait_for_pieces(self, file: FileInfo, send: Send) -> None:
        if await send.has_all_pieces:
            self._advance_scheduler(self._scheduler.handle_event, messages.PiecesWritten(file))

    async def _handle_drive_events(self) -> None:
        previous_event = None
        while True:
            event = await self._drive_runner.receive_event()
            if isinstance(event, messages.DriveFailed | messages.DriveStalled) and event != previous_event:
                _logger.error("the drive is out of service: %s", event.message)
            previous_event = event
            self._advance_scheduler(self._scheduler.handle_event, event)


async def _run_periodically(
    operation: Callable[[], None], interval: float, is_needed: Callable[[], bool] = lambda: True
) -> None:
    while True:
        await asyncio.sleep(interval)
        try:
            if is_needed():
                await asyncio.to_thread(operation)
        except OSError as error:
            _logger.warning("cannot write to data_directory: %s", error)


async def run_service(config_path: Path, name: str) -> None:
    sys.setswitchinterval(GIL_SWITCH_INTERVAL)
    config = load_config(config_path)
    mover = next((mover for mover in config.movers if mover.name == name), None)
    if mover is None:
        raise UsageError(f"{config_path} has no mover named {name!r}")
    issuer = TokenIssuer(config.security_directory)
    client = AsyncRpcClient(config.security_directory, lambda: issuer.get_service_token(name))
    broker = BrokerClient(client, [broker.address for broker in config.brokers])
    try:
        sharing, send_report = (
            SpoolSharing(config, mover, client),
            functools.partial(broker.call, timeout=REPORT_TIMEOUT),
        )
        async with start_send_process(config_path, name) as channel:
            service = Mover(config, mover, channel, send_report, sharing.fetch_blocks)
            async with sharing.serve_spool(service.spool):
                await service.run()
    finally:
        await client.close()
