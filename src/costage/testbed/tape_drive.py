"""A drive of the simulated tape library. It runs inside the process that uses it."""

import fcntl
import os
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from costage.model.config import TapeConfig
from costage.model.tape_writes import StoredFile
from costage.tape.drive import CartridgeBusyError, DriveFailedError, TapeDrive, TapeFile
from costage.testbed.drive_delays import DelayMeter
from costage.testbed.tape import TapeLibrary

_BUFFER_DURATION = 0.25
"""Within a file, the drive streams at most this far ahead of a slow consumer. An LTO-9 buffer holds 2.5 s."""
_END_OF_DATA = -1, -1
_FAULT_POLL_INTERVAL = 0.05
_IDLE_DISMOUNT_TIME = 5.0
"""The library gives a held cartridge to another drive once its own has been idle for this long."""


class SimulatedDrive(TapeDrive):
    def __init__(self, config: TapeConfig, name: str) -> None:
        super().__init__(config, name)
        self._library = TapeLibrary(Path(config.options["directory"]))
        self._failed_path = self._library.get_state_path("faults", f"{name}.failed")
        self._stalled_path = self._library.get_state_path("faults", f"{name}.stalled")
        self._loaded_path = self._library.get_state_path("drives", name)
        self._loaded_path.touch()
        self._held: tuple[str, int] | None = None
        """The cartridge and the descriptor of its lock, which the kernel releases if this process dies."""
        self._head: tuple[int, int] | None = None
        """The position and offset of the next byte, if known."""
        self._abort_count = 0
        self._gap_time = 0.0

    def abort_operation(self) -> None:
        self._abort_count += 1

    def check_health(self) -> None:
        abort_count = self._abort_count
        while self._stalled_path.exists() and not self._failed_path.exists() and self._abort_count == abort_count:
            time.sleep(_FAULT_POLL_INTERVAL)
        is_dismounted = self._held is not None and not os.fstat(self._held[1]).st_nlink
        if self._failed_path.exists() or self._abort_count != abort_count or is_dismounted:
            self._loaded_path.write_text("")
            self.release_cartridge()
            raise DriveFailedError(f"drive {self.name} has failed")
        if self._held is not None:
            os.utime(self._held[1])

    def _sleep_until(self, deadline: float) -> None:
        self.check_health()
        while (remaining := deadline - time.monotonic()) > _FAULT_POLL_INTERVAL:
            time.sleep(_FAULT_POLL_INTERVAL)
            self.check_health()
        if remaining > 0:
            time.sleep(remaining)

    def mount_cartridge(self, cartridge: str) -> None:
        self.check_health()
        if self._held is not None and self._held[0] == cartridge:
            return
        self.release_cartridge()
        owner_path = self._library.get_state_path("cartridges", cartridge)
        descriptor = os.open(owner_path, os.O_RDWR | os.O_CREAT, 0o644)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            if time.time() - os.fstat(descriptor).st_mtime > _IDLE_DISMOUNT_TIME:
                owner_path.unlink(missing_ok=True)
            os.close(descriptor)
            raise CartridgeBusyError(f"cartridge {cartridge} is in use in another drive") from None
        self._held = cartridge, descriptor
        os.utime(descriptor)
        if owner_path.read_text() == self.name and self._loaded_path.read_text() == cartridge:
            return
        self._loaded_path.write_text("")
        owner_path.write_text(self.name)
        self._sleep_until(time.monotonic() + self.config.mount_time)
        self._library.append_event("mount", drive=self.name, cartridge=cartridge, duration=self.config.mount_time)
        self._loaded_path.write_text(cartridge)
        self._head = 0, 0

    def release_cartridge(self) -> None:
        if self._held is not None:
            os.close(self._held[1])
            self._held = None

    def stream_to_position(self, position: int) -> None:
        if self._held and self._head and not self._head[1]:
            size = self._library.sum_sizes(self._held[0], range(self._head[0], position))
            gap_time = self.config.seek_time if size is None else size / self.config.drive_rate
            self._gap_time = min(gap_time, self.config.seek_time)
            self._head = (position, 0) if gap_time <= self.config.seek_time else None

    def read_file(self, file: TapeFile, offset: int, write: Callable[[bytes], None]) -> None:
        if self._held is None:
            raise DriveFailedError(f"drive {self.name} holds no cartridge")
        cartridge = self._held[0]
        fields = {"drive": self.name, "cartridge": cartridge, "path": file.path}
        seek_time = self._gap_time + (self._head != (file.position, offset)) * self.config.seek_time
        self._head, self._gap_time = None, 0.0
        ready_time = time.monotonic() + seek_time
        meter: DelayMeter | None = None
        for chunk in self._library.iterate_chunks(cartridge, file.path, offset):
            duration = len(chunk) / self.config.drive_rate
            earliest_time = time.monotonic() - _BUFFER_DURATION
            thread_times = meter.record_chunk(ready_time < earliest_time) if meter else {}
            ready_time = max(ready_time, earliest_time) + duration
            self._sleep_until(ready_time)
            # The log records completed transfers: one that fails or whose process dies in `write` has no event.
            write(chunk)
            event = {"offset": offset, "length": len(chunk), "duration": duration, "seek_time": seek_time}
            self._library.append_event(
                "read", **fields, **event, **({"thread_times": thread_times} if thread_times else {})
            )
            if not meter and file.size > _BUFFER_DURATION * self.config.drive_rate:
                meter = DelayMeter()
            offset += len(chunk)
            seek_time = 0.0
        self._sleep_until(ready_time)
        self._head = file.position + 1, 0

    def stat_file(self, path: str, algorithm: str) -> StoredFile | None:
        self.check_health()
        file = self._library.find_file(path)
        return StoredFile(file.size, file.checksum, True, file.cartridge, file.position) if file else None

    def upload_file(self, file: TapeFile, path: str, chunks: Iterable[bytes]) -> None:
        self.mount_cartridge(cartridge := f"W-{self.name}")
        fields = {"drive": self.name, "cartridge": cartridge, "path": file.path}

        def stream_chunks() -> Iterator[bytes]:
            offset, seek_time = 0, (self._head != _END_OF_DATA) * self.config.seek_time
            self._head, ready_time = None, time.monotonic() + seek_time
            for chunk in chunks:
                duration = len(chunk) / self.config.drive_rate
                ready_time = max(ready_time, time.monotonic() - _BUFFER_DURATION) + duration
                self._sleep_until(ready_time)
                yield chunk
                event = {"offset": offset, "length": len(chunk), "duration": duration, "seek_time": seek_time}
                self._library.append_event("write", **fields, **event)
                offset, seek_time = offset + len(chunk), 0.0

        try:
            self._library.write_file(file.path, path, cartridge, stream_chunks())
            self._head = _END_OF_DATA
        finally:
            self.release_cartridge()

    def rename_file(self, path: str, new_path: str) -> None:
        self._library.rename_file(path, new_path)

    def remove_file(self, path: str) -> None:
        self._library.remove_file(path)
