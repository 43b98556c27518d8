"""Executes the drive scheduler's drive commands on a thread, and detects a stalled drive."""

import asyncio
import contextlib
import logging
import queue
import threading
import time
from collections.abc import Callable, Iterable, Iterator

from costage.model.config import TapeConfig
from costage.model.records import FileInfo
from costage.model.units import format_duration
from costage.mover import messages
from costage.mover.ledger import Ledger
from costage.mover.output_reader import OutputReader
from costage.mover.sender import Sender
from costage.mover.spool import BlockSource, RecallSpool, convert_to_tape_file
from costage.mover.tape_writer import execute_order, verify_chunks
from costage.tape.drive import CartridgeBusyError, DriveFailedError, FileUnavailableError, TapeDrive, TapeReadError

_logger = logging.getLogger(__name__)


class DriveRunner:
    def __init__(
        self,
        drive: TapeDrive,
        spool: RecallSpool,
        ledger: Ledger,
        sender: Sender,
        stall_timeout: float,
        complete_read: Callable[[messages.ReadSucceeded], messages.ReadFile | None],
        fetch_blocks: BlockSource | None,
        outputs: OutputReader,
    ) -> None:
        """`complete_read` runs on the drive's thread, and may return the next read, which then starts at once."""
        self._complete_read = complete_read
        self._fetch_blocks = fetch_blocks
        self._outputs = outputs
        self._drive = drive
        self._spool = spool
        self._ledger = ledger
        self._sender = sender
        self._stall_timeout = stall_timeout
        self._stall_count = 0
        """Stalls since the last byte. Each doubles the timeout, so that a slow tape system still gets to deliver."""
        self._stall_message = ""
        self._stall_lock = threading.Lock()
        self._is_spool_suspect = True
        self._previous_file: FileInfo | None = None
        self._progress_time: float | None = None
        self._commands: queue.SimpleQueue[messages.Command | None] = queue.SimpleQueue()
        self._events: asyncio.Queue[messages.Event | Exception] = asyncio.Queue()

    def start_thread(self) -> None:
        # A daemon thread, because a tape operation can take minutes, and resumes after an exit at any point.
        threading.Thread(target=self._run_commands, args=(asyncio.get_running_loop(),), daemon=True).start()

    def stop_thread(self) -> None:
        self._commands.put(None)
        self._drive.abort_operation()

    def submit_command(self, command: messages.Command) -> None:
        self._stall_message, self._progress_time = "", time.monotonic()
        self._commands.put(command)

    async def receive_event(self) -> messages.Event:
        if isinstance(event := await self._events.get(), Exception):
            raise event
        if isinstance(event, messages.DriveEvent):
            self._progress_time = None
        return event

    def detect_stall(self, is_blocking_others: Callable[[], bool]) -> None:
        """A read for which `is_blocking_others` holds gets no doubled timeout."""
        with self._stall_lock:
            if self._progress_time is None or self._stall_message or not self._events.empty():
                return
            idle_time, timeout = time.monotonic() - self._progress_time, self._stall_timeout * 2**self._stall_count
            if idle_time > timeout or (idle_time > self._stall_timeout and is_blocking_others()):
                self._stall_count += idle_time > timeout
                timeout = min(timeout, idle_time)
                self._stall_message = f"drive {self._drive.name} has made no progress for {format_duration(timeout)}"
                self._events.put_nowait(messages.DriveStalled(self._stall_message))
                self._drive.abort_operation()

    def _record_progress(self) -> None:
        if self._stall_message:
            raise DriveFailedError(self._stall_message)  # Another mover may have the order by now.
        self._progress_time, self._stall_count = time.monotonic(), 0

    def _run_commands(self, loop: asyncio.AbstractEventLoop) -> None:
        for command in iter(self._commands.get, None):
            event: messages.DriveEvent | Exception = self._execute_guarded(command)
            try:
                if isinstance(event, messages.ReadSucceeded) and self._end_unless_stalled():
                    if next_read := self._complete_read(event):
                        self.submit_command(next_read)
                    continue
            except Exception as error:
                event = error
            with contextlib.suppress(RuntimeError):  # The loop is closed if the process is exiting.
                loop.call_soon_threadsafe(self._events.put_nowait, event)
        self._drive.release_cartridge()
        self._ledger.close()

    def _execute_guarded(self, command: messages.Command) -> messages.DriveEvent:
        try:
            return self._execute_command(command)
        except DriveFailedError as error:
            return messages.DriveFailed(self._stall_message or str(error))
        except OSError as error:
            self._is_spool_suspect = True
            return messages.DriveFailed(f"the spool of drive {self._drive.name} is unusable: {error}")
        except Exception as error:
            # No reply of the tape system, and no defect of a backend, may end the mover.
            _logger.exception("drive %s raised an unexpected error", self._drive.name)
            return messages.DriveFailed(f"unexpected error of drive {self._drive.name}: {error!r}")

    def _end_unless_stalled(self) -> bool:
        """Return False if the command's result must follow a `DriveStalled` through the event queue."""
        with self._stall_lock:
            self._progress_time = None
            return not self._stall_message

    def _execute_command(self, command: messages.Command) -> messages.DriveEvent:
        match command:
            case messages.MountCartridge(cartridge):
                try:
                    self._drive.mount_cartridge(cartridge)
                except CartridgeBusyError:
                    return messages.CartridgeBusy(cartridge)
                return messages.CartridgeMounted(cartridge)
            case messages.PrefetchFiles(files, withdrawn_files):
                self._drive.cancel_files(list(map(convert_to_tape_file, withdrawn_files)))
                return messages.FilesPrefetched(self._drive.prefetch_files(list(map(convert_to_tape_file, files))))
            case messages.ReadFile():
                return self._read_file(command)
            case messages.WriteFile():
                return self._write_file(command)
            case _:
                self._drive.release_cartridge()
                self._drive.check_health()
                if self._is_spool_suspect:
                    self._spool.check_writable()
                    self._is_spool_suspect = False
                return messages.DriveReady()

    def _write_file(self, command: messages.WriteFile) -> messages.WriteEnded:
        def report_chunks(chunks: Iterable[bytes]) -> Iterator[bytes]:
            for chunk in chunks:
                self._record_progress()
                yield chunk

        order, self._previous_file = command.order, None
        with contextlib.closing(self._outputs.iterate_chunks(order, command.cluster_map)) as source:
            chunks = report_chunks(verify_chunks(order.file, source))
            result = execute_order(self._drive, self._outputs.mover.name, order, chunks)
        if result.error:
            _logger.warning("cannot write %s to tape: %s", order.file.path, result.error)
        return messages.WriteEnded(result)

    def _read_file(self, command: messages.ReadFile) -> messages.ReadEvent:
        file = command.entry.file
        if command.cause is not None:
            fields = {"path": file.path, "cause": command.cause}
            _logger.warning("recalling %s again, with cause %s", file.path, command.cause, extra=fields)
        self._ledger.save_read(command.entry)
        try:
            if command.needs_mount:
                self._drive.mount_cartridge(file.cartridge or "")
            previous_file, self._previous_file = self._previous_file, file
            if previous_file and is_short_gap(self._drive.config, previous_file, file):
                self._drive.stream_to_position(file.position)
            # After a checksum mismatch, the blocks of another spool may be the corrupt ones.
            fetch_blocks = self._fetch_blocks if command.cause and not command.entry.failed_read_count else None
            with self._sender.follow_read(file) as handle_block:
                self._spool.recall_file(file, self._drive, self._record_progress, fetch_blocks, handle_block)
        except (FileUnavailableError, CartridgeBusyError) as error:
            _logger.warning("the tape read of %s is deferred: %s", file.path, error)
            self._drive.check_health()
            return messages.ReadDeferred(file, str(error), self._spool.get_size(file.content_id))
        except TapeReadError as error:
            _logger.error("the tape read of %s failed: %s", file.path, error)
            return messages.ReadFailed(file, str(error))
        return messages.ReadSucceeded(file)


def is_short_gap(config: TapeConfig, previous_file: FileInfo, file: FileInfo) -> bool:
    """Return whether streaming past the files in between beats a seek, if they are as large as their neighbors."""
    gap_size = (file.position - previous_file.position - 1) * max(previous_file.size, file.size)
    return previous_file.cartridge == file.cartridge and 0 < gap_size < config.seek_time * config.drive_rate
