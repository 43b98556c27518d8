"""The shell around the real `DriveScheduler`, with a modelled drive, spool and ledger."""

import contextlib
from dataclasses import dataclass, field

from msgspec.structs import replace

from costage.model.errors import UnavailableError
from costage.model.striping.geometry import BLOCK_SIZE
from costage.mover import messages
from costage.mover.scheduler import DriveScheduler
from costage.protocol.block.frames import PieceKey
from tests.simulation.simulator.brokers import SERVICE, BrokerClient
from tests.simulation.simulator.kernel import Process, Task
from tests.simulation.simulator.servers import list_up_servers, write_replica

_REPORT_INTERVAL = 0.45


@dataclass
class MoverDisk:
    epoch: int = 0
    ledger: dict = field(default_factory=dict)
    spool_sizes: dict = field(default_factory=dict)
    """Like `ledger`, by content id."""


class Mover(Process):
    def __init__(self, cluster, config):
        super().__init__(cluster, config.name, config.site)
        self._config = config
        self.disk = self.create_disk()
        self._flushed_ledger = {}
        self.cartridge = None
        self.is_drive_failed = False

    def create_disk(self):
        return MoverDisk()

    def copy_disk(self):
        return MoverDisk(self.disk.epoch, dict(self.disk.ledger), dict(self.disk.spool_sizes))

    def replace_disk(self, disk):
        for content_id, entry in self.disk.ledger.items():
            if disk.spool_sizes.get(content_id, 0) < self.disk.spool_sizes.get(content_id, 0):
                self.cluster.recalls.permit_repeat(content_id)
            if disk.ledger.get(content_id) != entry:
                self.cluster.recalls.record_ledger_loss(content_id)
        self.disk, self._flushed_ledger = disk, dict(disk.ledger)

    def cut_power(self):
        """Spool files are never fsynced, and the ledger only after a read."""
        sizes = {
            content_id: self.random.choice([size, self.random.randint(0, size) // BLOCK_SIZE * BLOCK_SIZE])
            for content_id, size in self.disk.spool_sizes.items()
            if content_id in self._flushed_ledger
        }
        self.replace_disk(MoverDisk(self.disk.epoch, self._flushed_ledger, sizes))

    def damage_last_block(self, content_id):
        """Only the intact blocks count in `spool_sizes`. The scheduler learns of the damage from a send."""
        self.disk.spool_sizes[content_id] = (self.disk.spool_sizes[content_id] - 1) // BLOCK_SIZE * BLOCK_SIZE
        self.cluster.recalls.permit_repeat(content_id)

    def crash(self):
        super().crash()
        self.cartridge = None

    def handle_start(self):
        disk = self.disk
        self._scheduler = DriveScheduler(
            self.cluster.config, self._config, disk.epoch, disk.ledger.values(), disk.spool_sizes
        )
        self._sends = {}
        self.call_periodically(0.5, lambda: self._execute_commands(self._scheduler.handle_tick(self.get_time())))
        Task(self._exchange_reports())

    async def _exchange_reports(self):
        broker = BrokerClient(self)
        while True:
            interval, report = self.sleep(_REPORT_INTERVAL), self._scheduler.build_report(self.get_time())
            with contextlib.suppress(UnavailableError):
                reply = await broker.call(SERVICE, replace(report, is_disk_slow=self.is_disk_slow))
                self.disk.epoch = max(self.disk.epoch, reply.epoch)
                self._execute_commands(self._scheduler.handle_orders(self.get_time(), report, reply))
            await interval

    def _execute_commands(self, commands):
        for command in commands:
            if not isinstance(command, messages.CheckDrive):
                self.kernel.trace(self.name, command)
            match command:
                case messages.SendFile():
                    self._sends[command.file.content_id] = Task(self._send_file(command.file, command.destination))
                case messages.CancelSend():
                    self._sends.pop(command.file.content_id).cancel()
                case messages.DeleteSpoolFile(entry):
                    self.disk.ledger[entry.file.content_id] = entry
                    self.disk.spool_sizes.pop(entry.file.content_id, None)
                    if entry.is_delivered:
                        self.cluster.recalls.check_spool_copy(entry.file)
                case _:
                    Task(self._run_drive_command(command))

    def _handle_event(self, event):
        self._execute_commands(self._scheduler.handle_event(self.get_time(), event))

    async def _send_file(self, file, destination):
        cluster_map, key = self._scheduler.cluster_map, PieceKey(file.content_id, destination.generation)
        layout, event = cluster_map.layouts[destination.layout_id], messages.SendSucceeded(file)
        try:
            if self.disk.spool_sizes[file.content_id] < file.size:
                await self.sleep(0.001)
                event = messages.SendFailed(file, is_spool_damaged=True)
            else:
                await write_replica(self, layout, list_up_servers(cluster_map), key, file.size)
        except UnavailableError:
            event = messages.SendFailed(file)
        del self._sends[file.content_id]
        self._handle_event(event)

    async def _run_drive_command(self, command):
        await self.sleep(0.001)
        if isinstance(command, messages.ReadFile):
            return self._handle_event(await self._read_file(command.entry, command.cause))
        self.cartridge, event = None, messages.DriveReady()
        if isinstance(command, messages.WriteFile) and not self.is_drive_failed:
            event = messages.WriteEnded(await self.cluster.tape.execute_order(self, command.order))
        if isinstance(command, messages.MountCartridge) and not self.is_drive_failed:
            event = messages.CartridgeBusy(command.cartridge)
            if all(mover.cartridge != command.cartridge for mover in self.cluster.movers):
                self.cartridge, event = command.cartridge, messages.CartridgeMounted(command.cartridge)
                await self.sleep(self.cluster.config.tape.mount_time)
        self._handle_event(self._fail_drive() if self.is_drive_failed else event)

    def _fail_drive(self):
        self.cartridge = None
        return messages.DriveFailed("the drive has failed")

    async def _read_file(self, entry, cause):
        cluster, file, sizes = self.cluster, entry.file, self.disk.spool_sizes
        self.disk.ledger[file.content_id] = entry
        while (offset := sizes.setdefault(file.content_id, 0)) < file.size:
            length = min(BLOCK_SIZE, file.size - offset)
            await self.sleep(length / cluster.config.tape.drive_rate)
            if self.is_drive_failed:
                cluster.recalls.permit_repeat(file.content_id)
                return self._fail_drive()
            cluster.recalls.check_tape_read(self, file, offset, cause)
            sizes[file.content_id] += length
        self._flushed_ledger = dict(self.disk.ledger)
        if cluster.tape_error_counts.get(file.path):
            cluster.tape_error_counts[file.path] -= 1
            cluster.recalls.record_failed_read(file)
            return messages.ReadFailed(file, f"the file does not match {file.checksum}")
        return messages.ReadSucceeded(file)
