"""The sans-I/O drive scheduler: orders, events and the time go in; commands and reports come out.

A file is read into the spool, verified, and sent until a replica is sealed. Its spool file is deleted only after the
broker has confirmed that and every server has its piece, so no failure of either causes a second tape read. It stays
for as long as the broker lists it as kept.
"""

import math
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from costage.model.config import ClusterConfig, MoverConfig
from costage.model.records import ClusterMap, RecallCause
from costage.model.units import format_size
from costage.mover import messages
from costage.mover.messages import Command, LedgerEntry
from costage.mover.write_queue import WriteQueue
from costage.protocol.api.mover_api import MoverOrders, MoverReport, RecallOrder, RecallResult, WriteResult
from costage.tape.drive import MAX_READ_COUNT

MAX_SWEEP_COUNT = 2
"""While other cartridges wait, a mounted cartridge gets this many passes in position order."""
DRIVE_CHECK_INTERVAL = 1.0
PREFETCH_INTERVAL = 0.5
MOUNT_RETRY_INTERVAL = 0.2
SEND_RETRY_INTERVAL = 0.5
MAX_SENDS_PER_SITE = 64
"""Most of them only wait for their fsync."""
MAX_RETAINED_FILE_COUNT = 1000
"""Of delivered files whose replicas lack a piece. Each event scans the spool."""
_MIN_SUSPECT_COUNT = 2
"""A file is suspect after this many drive failures during its reads, or after one stall."""
_SUSPECT_DELAY_FACTOR = 10
"""Other files get the drive for this many stall timeouts before the next read of a suspect file."""


@dataclass
class _SpoolFile:
    is_complete: bool = False
    is_verified: bool = False
    sending: RecallOrder | None = None
    send_time: float = -math.inf
    """The earliest time of the next send."""
    is_resumable: bool = False
    """A restart interrupted the read, and no read of the file has failed since, so its bytes may not be read again."""
    deferred_size: int = 0
    is_stuck: bool = False
    """The latest read stalled, or added no byte."""
    may_lack_pieces: bool = False


class DriveScheduler:
    """`spool_sizes` has the byte count of each existing spool file. All tables are keyed by content id.

    `queue_depth` and `retry_delay` are those of the `TapeDrive`.
    """

    def __init__(
        self,
        config: ClusterConfig,
        mover: MoverConfig,
        epoch: int = 0,
        ledger: Iterable[LedgerEntry] = (),
        spool_sizes: Mapping[int, int] = {},
        queue_depth: int = 0,
        retry_delay: float = 0.0,
    ) -> None:
        self.epoch = epoch
        """The highest broker epoch seen. The shell saves it before it executes any further command."""
        self.cluster_map = ClusterMap({}, {})
        self._config = config
        self._mover = mover
        self._queue_depth = queue_depth
        self._retry_delay = retry_delay
        self._ledger = {entry.file.content_id: entry for entry in sorted(ledger, key=lambda entry: entry.read_at)}
        """In order of `read_at`."""
        self._spool = {
            content_id: _SpoolFile(spool_sizes[content_id] >= entry.file.size, is_resumable=spool_sizes[content_id] > 0)
            for content_id, entry in self._ledger.items()
            if content_id in spool_sizes
        }
        self._kept_files: dict[int, _SpoolFile] = {}
        """Between two replies they are not in `_spool`, so no event scans or deletes them."""
        self._free_capacity = mover.spool_capacity
        """What `_kept_files` leave for `_spool`."""
        self._orders: dict[int, RecallOrder] = {}
        self._batch_sizes: Counter[tuple[float, str]] = Counter()
        self._results: dict[int, RecallResult] = {}
        self._returned: dict[int, RecallOrder] = {}
        """Orders that the broker may have given to another mover."""
        self._sent_at = self._answered_at = -math.inf
        """The `sent_at` of the latest report, and of the latest answered report."""
        self._clock_offset = 0.0
        """Added to `sent_at`, so that it exceeds that of an earlier process whose clock was ahead."""
        self._lease_end_time = -math.inf
        """The broker gives the orders of a mover that is silent for `server_lost_timeout` to another one."""
        self._drive_command: Command | None = None
        self._is_drive_stalled = False
        self._drive_error = ""
        self._check_time = -math.inf
        self._cartridge: str | None = None
        self._holds_cartridge = False
        self._head_position = self._sweep_count = 0
        self._sweep: deque[RecallOrder] = deque()
        """The rest of the current pass. It saves a scan of all orders for each file, until a reply or a fault."""
        self._mount_retry_times: dict[str, float] = {}
        self._read_retry_times: dict[int, float] = {}
        self._deferral_messages: dict[int, str] = {}
        """In the order of each file's latest deferral."""
        self._was_read_deferred = False
        self._deferred_since = math.inf
        """The time of the first deferral since a read last ended otherwise."""
        self._interruption_counts: dict[int, int] = {}
        """Of the files during whose reads the drive failed, in the order of the latest failure."""
        self._suspect_retry_time = -math.inf
        """Until then, a file that has repeatedly interrupted the drive is read only if no other is readable."""
        self._first_sent_at = 0.0
        self._prefetch_time = -math.inf
        self._prefetched_paths: set[str] = set()
        self._writes = WriteQueue(config.tape, queue_depth > 0)

    @property
    def has_orders(self) -> bool:
        return bool(self._orders or self._writes.orders)

    @property
    def has_urgent_report(self) -> bool:
        """A success can wait for the next report while other files that were requested with it are unfinished."""
        if self._writes.results and not self._writes.orders:
            return True
        orders = list(filter(None, map(self._orders.get, self._results)))
        if self._returned or len(orders) < len(self._results) or any(each.error for each in self._results.values()):
            return True
        if orders and not isinstance(self._drive_command, messages.ReadFile):
            return True  # The drive may be waiting for spool space.
        return any(self._batch_sizes[key] == count for key, count in Counter(map(_get_batch_key, orders)).items())

    def estimate_mounted_read_time(self) -> float:
        size = sum(order.file.size for order in self._list_unread() if _get_cartridge(order) == self._cartridge)
        return size / self._config.tape.drive_rate

    def build_report(self, now: float) -> MoverReport:
        self._sent_at = max(now + self._clock_offset, math.nextafter(self._sent_at, math.inf))
        self._first_sent_at = self._first_sent_at or self._sent_at
        write = self._drive_command.order if isinstance(self._drive_command, messages.WriteFile) else None
        return MoverReport(
            mover=self._mover.name,
            mounted_cartridge=self._cartridge,
            drive_error=self._drive_error,
            spooled_file_ids=tuple(
                self._ledger[content_id].file.file_id for content_id in self._spool if not self._is_retained(content_id)
            ),
            returned_file_ids=tuple(order.file.file_id for order in self._returned.values()),
            results=tuple(self._results.values()),
            sent_at=self._sent_at,
            failed_read_counts={
                order.file.file_id: count for order in self._returned.values() if (count := self._count_failures(order))
            },
            has_new_ledger=self._answered_at == -math.inf,
            first_sent_at=self._first_sent_at,
            queue_depth=self._queue_depth,
            spool_capacity=self._mover.spool_capacity,
            is_archive_unreachable=now > self._deferred_since + self._config.server_lost_timeout,
            deferral_messages={
                self._orders[key].file.file_id: text
                for key, text in self._deferral_messages.items()
                if key in self._orders
            },
            kept_file_ids=tuple(self._ledger[content_id].file.file_id for content_id in self._kept_files),
            write_results=tuple(self._writes.results.values()),
            written_path=write.file.path if write and write.sources else "",
            unprotected_file_ids=tuple(
                self._ledger[content_id].file.file_id
                for content_id, spool_file in (self._spool | self._kept_files).items()
                if spool_file.may_lack_pieces
            ),
        )

    def handle_orders(self, now: float, report: MoverReport, reply: MoverOrders) -> list[Command]:
        """Handle the broker's `reply` to `report`. One from an older leader, or an overtaken one, is ignored."""
        if reply.epoch < self.epoch or report.sent_at <= self._answered_at:
            return []
        self.epoch, self._answered_at, self.cluster_map = reply.epoch, report.sent_at, reply.cluster_map
        self._lease_end_time = report.sent_at - self._clock_offset + self._config.server_lost_timeout
        self._clock_offset += max(reply.latest_sent_at - self._sent_at, 0)
        self._orders = {order.file.content_id: order for order in reply.orders}
        self._writes.handle_orders(report, reply)
        self._batch_sizes = Counter(map(_get_batch_key, reply.orders))
        self._deferral_messages = {key: text for key, text in self._deferral_messages.items() if key in self._orders}
        self._sweep.clear()
        self._spool, self._kept_files = self._kept_files | self._spool, {}
        returned_ids, confirmed_results = set(report.returned_file_ids), set(report.results)
        self._returned = {key: order for key, order in self._returned.items() if order.file.file_id not in returned_ids}
        if not self._queue_depth:
            self._return_withdrawn_orders(self._orders)
        read_file = self._drive_command.entry.file if isinstance(self._drive_command, messages.ReadFile) else None
        self._returned |= {
            key: order
            for key, order in self._orders.items()
            if (order.is_reassigned and order.file != read_file and self._needs_tape(order))
            or (order.is_spooled and not (order.cause or key in self._spool or self._count_failures(order)))
        }
        commands: list[Command] = []
        for content_id, result in list(self._results.items()):
            if result in confirmed_results:
                del self._results[content_id]
                if not (result.error or content_id in self._orders or result.file_id in reply.unsealed_file_ids):
                    self._ledger[content_id] = replace(self._ledger[content_id], is_delivered=True)
        self._keep_files(reply.kept_file_ids)
        commands += self._delete_delivered_files()
        for content_id, spool_file in list(self._spool.items()):
            order, entry = self._orders.get(content_id), self._ledger[content_id]
            if spool_file.sending and (order is None or order.destination != spool_file.sending.destination):
                commands.append(messages.CancelSend(spool_file.sending.file))
                spool_file.sending = None
            is_reading = isinstance(self._drive_command, messages.ReadFile) and self._drive_command.entry is entry
            is_needed = order is not None or is_reading or content_id in self._results
            if not is_needed and now >= entry.read_at + self._config.recall_window:
                commands.append(self._delete_spool_file(entry))
        return commands + self.handle_tick(now)

    def _is_retained(self, content_id: int) -> bool:
        return (
            self._ledger[content_id].is_delivered and content_id not in self._orders and content_id not in self._results
        )

    def _keep_files(self, file_ids: frozenset[int]) -> None:
        self._free_capacity = self._mover.spool_capacity
        for content_id, spool_file in list(self._spool.items()) if file_ids else ():
            file = self._ledger[content_id].file
            if file.file_id in file_ids and self._is_retained(content_id) and not spool_file.sending:
                self._kept_files[content_id] = self._spool.pop(content_id)
                self._free_capacity -= file.size

    def _delete_delivered_files(self) -> list[Command]:
        """A replica that lacks a piece may not survive one more failure, so its spool file stays while space allows."""
        delivered_ids = [key for key, file in self._spool.items() if self._is_retained(key) and not file.sending]
        kept_ids = set([key for key in delivered_ids if self._spool[key].may_lack_pieces][-MAX_RETAINED_FILE_COUNT:])
        return [self._delete_spool_file(self._ledger[key]) for key in delivered_ids if key not in kept_ids]

    def _return_withdrawn_orders(self, content_ids: Iterable[int]) -> None:
        for content_id in content_ids:
            if (order := self._orders.get(content_id)) and self._may_cancel(order):
                self._returned[content_id] = order

    def _may_cancel(self, order: RecallOrder) -> bool:
        """The order of a file that may have an unreported copy keeps that copy until an agent has sealed it."""
        return order.is_withdrawn and not order.may_have_copy and order.file.content_id not in self._spool

    def _record_interruption(self, content_id: int, count: int) -> None:
        count = self._interruption_counts[content_id] = self._interruption_counts.pop(content_id, 0) + count
        if count >= _MIN_SUSPECT_COUNT:
            self._spool[content_id].is_stuck, self._suspect_retry_time = True, math.inf

    def _list_suspect_ids(self) -> list[int]:
        return [content_id for content_id, count in self._interruption_counts.items() if count >= _MIN_SUSPECT_COUNT]

    def is_suspect_blocking_drive(self, now: float) -> bool:
        """Return whether the drive reads a file that has interrupted it before, while other files could be read."""
        command, suspect_ids = self._drive_command, set(self._list_suspect_ids())
        if not (isinstance(command, messages.ReadFile) and command.entry.file.content_id in suspect_ids):
            return False
        orders = (order for order in self._list_unread() if order.file.content_id not in suspect_ids)
        return any(self._read_retry_times.get(order.file.content_id, now) <= now for order in orders)

    def handle_event(self, now: float, event: messages.Event) -> list[Command]:
        if isinstance(event, messages.PiecesWritten):
            if spool_file := self._spool.get(event.file.content_id) or self._kept_files.get(event.file.content_id):
                spool_file.may_lack_pieces = False
            return []
        commands: list[Command] = []
        if isinstance(event, messages.DriveEvent):
            command, self._drive_command, self._is_drive_stalled = self._drive_command, None, False
            if isinstance(event, messages.DriveFailed) and isinstance(command, messages.ReadFile):
                self._spool[command.entry.file.content_id].is_resumable = False
                self._record_interruption(command.entry.file.content_id, 1)
            if isinstance(event, messages.DriveFailed) and isinstance(command, messages.WriteFile):
                self._writes.record_result(WriteResult(command.order.order_id, error=event.message))
        if isinstance(event, messages.ReadEvent):
            self._deferral_messages.pop(event.file.content_id, None)
            self._interruption_counts.pop(event.file.content_id, None)
            self._was_read_deferred = isinstance(event, messages.ReadDeferred)
            self._deferred_since = min(self._deferred_since, now) if self._was_read_deferred else math.inf
        if not isinstance(event, messages.ReadSucceeded | messages.SendSucceeded):
            self._sweep.clear()
        match event:
            case messages.CartridgeMounted(cartridge):
                if cartridge != self._cartridge:
                    self._head_position = 0
                self._cartridge, self._holds_cartridge, self._sweep_count = cartridge, True, 1
            case messages.CartridgeBusy(cartridge):
                self._mount_retry_times[cartridge] = now + MOUNT_RETRY_INTERVAL
            case messages.DriveReady():
                self._drive_error, self._check_time = "", now + DRIVE_CHECK_INTERVAL
            case messages.DriveFailed(message):
                self._drive_error, self._check_time = message, now + DRIVE_CHECK_INTERVAL
                self._cartridge, self._holds_cartridge = None, False
            case messages.DriveStalled(message):
                self._drive_error, self._is_drive_stalled = message, True
                if isinstance(self._drive_command, messages.ReadFile):
                    self._record_interruption(self._drive_command.entry.file.content_id, _MIN_SUSPECT_COUNT)
            case messages.FilesPrefetched(ready_paths):
                self._prefetched_paths, self._prefetch_time = ready_paths, now + PREFETCH_INTERVAL
                # The library has read the withdrawn files that are ready, so they are recalled like any other.
                assert isinstance(command, messages.PrefetchFiles)
                cancelled_files = (file for file in command.withdrawn_files if file.path not in ready_paths)
                self._return_withdrawn_orders(file.content_id for file in cancelled_files)
            case messages.ReadDeferred(file, message, spooled_size):
                self._read_retry_times[file.content_id] = now + max(self._retry_delay, PREFETCH_INTERVAL)
                self._deferral_messages[file.content_id] = message
                spool_file = self._spool[file.content_id]
                spool_file.is_complete, spool_file.is_stuck = False, spooled_size <= spool_file.deferred_size
                spool_file.deferred_size = spooled_size
                if not spooled_size:
                    # Its reserved spool space would block the files that the tape system can deliver.
                    commands.append(self._delete_spool_file(self._ledger[file.content_id]))
            case messages.ReadSucceeded(file):
                self._spool[file.content_id] = _SpoolFile(is_complete=True, is_verified=True)
                self._record_read(replace(self._ledger[file.content_id], read_at=now))
                if self._suspect_retry_time == math.inf:
                    self._suspect_retry_time = now + _SUSPECT_DELAY_FACTOR * get_stall_timeout(self._config)
            case messages.ReadFailed(file, message):
                entry = self._ledger[file.content_id]
                self._read_retry_times[file.content_id] = now + self._retry_delay
                self._prefetched_paths.discard(file.path)
                commands.append(self._delete_spool_file(replace(entry, failed_read_count=entry.failed_read_count + 1)))
                if (order := self._orders.get(file.content_id)) and self._count_failures(order) >= MAX_READ_COUNT:
                    self._fail_order(order, f"{MAX_READ_COUNT} tape reads failed: {message}")
            case messages.WriteEnded(result):
                self._writes.record_result(result)
            case messages.SendSucceeded(file, may_lack_pieces):
                spool_file = self._spool[file.content_id]
                assert spool_file.sending is not None
                self._results[file.content_id] = RecallResult(file.file_id, spool_file.sending.destination)
                spool_file.sending, spool_file.may_lack_pieces = None, may_lack_pieces
            case messages.SendFailed(file, is_spool_damaged):
                is_intact = not is_spool_damaged
                self._spool[file.content_id] = _SpoolFile(is_intact, is_intact, None, now + SEND_RETRY_INTERVAL)
        return commands + self.handle_tick(now)

    def handle_tick(self, now: float) -> list[Command]:
        """Call this about every 0.1 s: retries and drive checks have no other timer."""
        commands = self._start_sends(now)
        if self._drive_error:
            self._returned |= {order.file.content_id: order for order in self._list_unread() if self._may_return(order)}
        if self._drive_command is None and (drive_commands := self._start_drive(now)):
            self._drive_command = drive_commands[-1]
            self._holds_cartridge &= isinstance(self._drive_command, messages.ReadFile)
            commands += drive_commands
        return commands

    def list_refused_orders(self, now: float) -> list[RecallOrder]:
        """Return the orders that wait for the end of a recall window, because they repeat a read without a cause."""
        return [order for order in self._orders.values() if self._is_refused(now, order)]

    def _is_refused(self, now: float, order: RecallOrder) -> bool:
        entry = self._get_recent_entry(now, order)
        return bool(entry and entry.is_delivered and not order.cause and order.file.content_id not in self._spool)

    def _get_recent_entry(self, now: float, order: RecallOrder) -> LedgerEntry | None:
        entry = self._ledger.get(order.file.content_id)
        return entry if entry and entry.file.size and now < entry.read_at + self._config.recall_window else None

    def _start_sends(self, now: float) -> list[Command]:
        commands: list[Command] = []
        loads: Counter[str] = Counter()
        for spool_file in self._spool.values():
            if spool_file.sending and spool_file.sending.destination:
                loads[spool_file.sending.destination.site] += 1
        # Files that have not failed yet go first, so that retries cannot starve them.
        for content_id, spool_file in sorted(self._spool.items(), key=lambda item: item[1].send_time):
            order = self._orders.get(content_id)
            if order is None or spool_file.sending or not spool_file.is_verified or content_id in self._results:
                continue
            if order.destination and spool_file.send_time <= now and loads[order.destination.site] < MAX_SENDS_PER_SITE:
                loads[order.destination.site] += 1
                spool_file.sending = order
                commands.append(messages.SendFile(order.file, order.destination))
        return commands

    def _list_unread(self) -> list[RecallOrder]:
        return [
            order
            for content_id, order in self._orders.items()
            if content_id not in self._results
            and content_id not in self._returned
            and not self._is_verified(content_id)
        ]

    def _is_verified(self, content_id: int) -> bool:
        return content_id in self._spool and self._spool[content_id].is_verified

    def _needs_tape(self, order: RecallOrder) -> bool:
        spool_file = self._spool.get(order.file.content_id)
        return order.file.size > 0 and not (spool_file and spool_file.is_complete)

    def _is_resumable(self, order: RecallOrder) -> bool:
        return order.file.content_id in self._spool and self._spool[order.file.content_id].is_resumable

    def _may_return(self, order: RecallOrder) -> bool:
        return self._needs_tape(order) and (self._is_drive_stalled or not self._is_resumable(order))

    def _start_drive(self, now: float) -> list[Command]:
        """Return the commands for an idle drive. The last one occupies it."""
        may_write = now < self._lease_end_time and not self._drive_error
        if not (may_write and self._writes.claim_turn(now)):
            commands = self._start_recall(now)
            is_idle = not commands or isinstance(commands[-1], messages.CheckDrive)
            # A write in a short pause of the recalls would cost them two mounts.
            if not (may_write and self._writes.orders and is_idle and (self._queue_depth or not self._list_unread())):
                return commands
        if not (order := self._writes.take_order()):
            return []
        self._cartridge = None if order.sources else self._cartridge
        return [messages.WriteFile(order, self.cluster_map)]

    def _start_recall(self, now: float) -> list[Command]:
        has_lease = now < self._lease_end_time
        is_prefetching = self._queue_depth > 0 and not self._drive_error
        if is_prefetching and now >= self._prefetch_time:
            withdrawn = {order.file.content_id: order.file for order in filter(self._may_cancel, self._list_unread())}
            orders = filter(self._needs_tape, self._list_readable(now))
            files = [order.file for order in orders if order.file.content_id not in withdrawn]
            return [messages.PrefetchFiles(files, tuple(withdrawn.values()))]
        if has_lease and (order := self._continue_sweep() or self._choose_order(now, self._list_readable(now))):
            is_mounted = self._holds_cartridge and _get_cartridge(order) == self._cartridge
            needs_mount = self._needs_tape(order) and not is_mounted
            # The drive's error may be transient, so a resumable read gets one attempt before another mover repeats it.
            if needs_mount and not (self._drive_error and self._is_resumable(order)):
                return [messages.MountCartridge(_get_cartridge(order))]
            deletions = self._reserve_spool_space(order)
            return [] if deletions is None else [*deletions, self._start_read(now, order, needs_mount)]
        is_check_due = self._holds_cartridge or now >= self._check_time
        return [messages.CheckDrive()] if is_check_due and not is_prefetching else []

    def _count_failures(self, order: RecallOrder) -> int:
        """Return the failed reads for `order`, by this mover and by those that had it before."""
        entry = self._ledger.get(order.file.content_id)
        # Failures at the file's position before a repack do not count.
        if entry and (entry.requested_at, entry.file) == (order.requested_at, order.file):
            return max(entry.failed_read_count, order.failed_read_count)
        return order.failed_read_count

    def _list_readable(self, now: float) -> list[RecallOrder]:
        """Return the orders that may be read now, and fail those that never may."""
        orders = []
        self._read_retry_times = {key: time for key, time in self._read_retry_times.items() if time > now}
        for order in self._list_unread():
            if order.file.size > self._mover.spool_capacity:
                size, capacity = format_size(order.file.size), format_size(self._mover.spool_capacity)
                self._fail_order(order, f"its {size} exceed the spool_capacity of {self._mover.name}, {capacity}")
            elif self._count_failures(order) >= MAX_READ_COUNT:
                self._fail_order(order, f"{MAX_READ_COUNT} tape reads failed or did not match {order.file.checksum}")
            elif order.may_have_copy and order.file.content_id not in self._spool:
                continue
            elif not self._is_refused(now, order) and order.file.content_id not in self._read_retry_times:
                orders.append(order)
        return orders

    def _continue_sweep(self) -> RecallOrder | None:
        while self._sweep and self._is_verified(self._sweep[0].file.content_id):
            self._sweep.popleft()
        return self._sweep[0] if self._sweep else None

    def _choose_order(self, now: float, orders: list[RecallOrder]) -> RecallOrder | None:
        if self._drive_error and now < self._check_time:
            return None
        if order := next((order for order in orders if not self._needs_tape(order)), None):
            return order
        self._mount_retry_times = {name: time for name, time in self._mount_retry_times.items() if time > now}
        orders = [order for order in orders if _get_cartridge(order) not in self._mount_retry_times]
        if self._queue_depth:
            orders = [order for order in orders if order.file.path in self._prefetched_paths or self._drive_error]
        if any(order.file.content_id in self._spool for order in orders):
            # Only a further read of an incomplete file frees its space, or shows that it is stuck.
            sizes = self._get_reserved_sizes()
            free_size = self._free_capacity - sum(sizes.values()) + sum(map(sizes.__getitem__, self._list_evictable()))
            orders = [order for order in orders if order.file.content_id in sizes or order.file.size <= free_size]
        if now < self._suspect_retry_time:
            orders = _list_least_recently_failed(orders, self._list_suspect_ids())
        if self._was_read_deferred:
            orders = _list_least_recently_failed(orders, self._deferral_messages)
        # An interrupted read holds spool space, which the other files may be waiting for.
        orders = [order for order in orders if order.file.content_id in self._spool] or orders
        mounted = [order for order in orders if _get_cartridge(order) == self._cartridge]
        other = next((order for order in orders if _get_cartridge(order) != self._cartridge), None)
        candidates = [order for order in mounted if order.file.position >= self._head_position]
        if not candidates and (other is None or self._sweep_count < MAX_SWEEP_COUNT):
            candidates = mounted
        self._sweep = deque(sorted(candidates, key=lambda order: order.file.position))
        return self._sweep[0] if self._sweep else other

    def _get_reserved_sizes(self) -> dict[int, int]:
        return {content_id: self._ledger[content_id].file.size for content_id in self._spool}

    def _list_evictable(self) -> list[int]:
        """Return the spool files without an order, and then the stuck ones unless a delivery will free space."""
        ordered = {content_id: file for content_id, file in self._spool.items() if content_id in self._orders}
        has_delivery = any(file.is_verified for file in ordered.values())
        stuck_ids = [content_id for content_id, file in ordered.items() if file.is_stuck and not has_delivery]
        stuck_ids.sort(key=lambda content_id: ordered[content_id].deferred_size)
        unordered_ids = [content_id for content_id in self._spool if content_id not in ordered]
        return sorted(unordered_ids, key=lambda content_id: not self._ledger[content_id].is_delivered) + stuck_ids

    def _reserve_spool_space(self, order: RecallOrder) -> list[Command] | None:
        """Return the deletions of spool files that make room for the file, or None if none do."""
        sizes = self._get_reserved_sizes()
        excess = sum((sizes | {order.file.content_id: order.file.size}).values()) - self._free_capacity
        evictable_ids = [content_id for content_id in self._list_evictable() if content_id != order.file.content_id]
        if order.file.content_id not in self._spool and excess > sum(map(sizes.__getitem__, evictable_ids)):
            return None
        commands: list[Command] = []
        for content_id in evictable_ids:
            if excess > 0:
                excess -= sizes[content_id]
                commands.append(self._delete_spool_file(self._ledger[content_id]))
        return commands

    def _start_read(self, now: float, order: RecallOrder, needs_mount: bool) -> Command:
        content_id = order.file.content_id
        cause = None
        if self._needs_tape(order):
            cause = self._find_cause(now, order)
            self._sweep_count += order.file.position < self._head_position
            self._head_position = order.file.position
        self._spool.setdefault(content_id, _SpoolFile())
        self._record_read(LedgerEntry(order.file, order.requested_at, now, self._count_failures(order)))
        return messages.ReadFile(self._ledger[content_id], cause, needs_mount)

    def _find_cause(self, now: float, order: RecallOrder) -> RecallCause | None:
        entry = self._get_recent_entry(now, order)
        # An incomplete spool file is an interrupted read, or one whose last bytes a power loss has dropped.
        tables = (self._spool, self._deferral_messages, self._interruption_counts)
        is_interrupted = any(order.file.content_id in table for table in tables)
        if entry and not entry.is_delivered and (entry.failed_read_count or is_interrupted):
            return RecallCause.READ_FAILED
        return order.cause or (RecallCause.COPIES_LOST if entry else None)

    def _record_read(self, entry: LedgerEntry) -> None:
        """Append `entry` to the ledger, and drop the entries that have left the recall window."""
        self._ledger.pop(entry.file.content_id, None)
        self._ledger[entry.file.content_id] = entry
        expired_ids = []
        for content_id, old_entry in self._ledger.items():
            if old_entry.read_at + self._config.recall_window > entry.read_at:
                break
            if all(content_id not in table for table in (self._spool, self._kept_files, self._orders, self._results)):
                expired_ids.append(content_id)
        for content_id in expired_ids:
            del self._ledger[content_id]
            self._interruption_counts.pop(content_id, None)

    def _delete_spool_file(self, entry: LedgerEntry) -> Command:
        self._ledger[entry.file.content_id] = entry
        self._spool.pop(entry.file.content_id, None)
        return messages.DeleteSpoolFile(entry)

    def _fail_order(self, order: RecallOrder, reason: str) -> None:
        error = f"cannot recall {order.file.path}: {reason}"
        self._results[order.file.content_id] = RecallResult(
            order.file.file_id, order.destination, error, order.file.tape_position
        )


def get_stall_timeout(config: ClusterConfig) -> float:
    return config.server_lost_timeout + 3 * (config.tape.mount_time + config.tape.seek_time)


def _list_least_recently_failed(orders: list[RecallOrder], failed_ids: Iterable[int]) -> list[RecallOrder]:
    """Keep the slow failures of some files from occupying the drive while it could read others."""
    ranks = {content_id: rank for rank, content_id in enumerate(failed_ids, start=1)}
    min_rank = min((ranks.get(order.file.content_id, 0) for order in orders), default=0)
    return [order for order in orders if ranks.get(order.file.content_id, 0) == min_rank]


def _get_cartridge(order: RecallOrder) -> str:
    return order.file.cartridge or ""


def _get_batch_key(order: RecallOrder) -> tuple[float, str]:
    return order.requested_at, _get_cartridge(order)
