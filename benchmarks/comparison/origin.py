"""The tape system behind XRootD's origins. Like CTA, it merges requests and reads each cartridge in position order."""

import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from benchmarks.comparison.queues import start_thread
from benchmarks.goodput.workload import File
from costage.model.config import TapeConfig
from costage.tape.drive import CartridgeBusyError, DriveFailedError, open_drive
from costage.testbed.tape import TapeLibrary


class BufferedDrive:
    """A drive and the directory that its origin exports. The methods also work over XML-RPC."""

    def __init__(self, config: TapeConfig, name: str, directory: Path) -> None:
        self._drive = open_drive(config, name)
        self._files = {file.path: file for file in TapeLibrary(Path(config.options["directory"])).list_files()}
        self._directory = directory

    def _get_local_path(self, path: str) -> Path:
        return self._directory / self._files[path].path.lstrip("/")

    def recall_file(self, path: str) -> bool:
        """Return whether the drive could read the file."""
        partial_path = self._get_local_path(path).with_suffix(".partial")
        partial_path.parent.mkdir(parents=True, exist_ok=True)
        try:
            self._drive.mount_cartridge(self._files[path].cartridge)
            with partial_path.open("wb") as output:
                self._drive.read_file(self._files[path], 0, output.write)
        except (DriveFailedError, CartridgeBusyError):
            partial_path.unlink(missing_ok=True)
            return False
        partial_path.rename(self._get_local_path(path))
        return True

    def remove_file(self, path: str) -> None:
        self._get_local_path(path).unlink()


class TapeSystem:
    """Thread-safe. Each drive has an LRU buffer of `buffer_size`, and waits while files in use fill it."""

    def __init__(self, drives: dict[str, BufferedDrive], buffer_size: float) -> None:
        self._drives = drives
        self._buffer_size = buffer_size
        self._buffers: dict[str, dict[File, None]] = {name: {} for name in drives}
        self._pin_counts: Counter[File] = Counter()
        self._recalls: dict[File, threading.Event] = {}
        """In request order."""
        self._cartridges: dict[str, str] = {}
        """By drive."""
        self._condition = threading.Condition()
        self._is_stopped = False
        self._threads = [start_thread(self._run_drive, name) for name in drives]

    def stop_drives(self) -> None:
        self._is_stopped = True
        for thread in self._threads:
            thread.result()

    @contextmanager
    def pin_file(self, file: File) -> Iterator[None]:
        """Wait until an origin has the file, and keep it there."""
        with self._condition:
            self._pin_counts[file] += 1
            recalled = None
            if buffer := next((buffer for buffer in self._buffers.values() if file in buffer), None):
                buffer[file] = buffer.pop(file)
            else:
                recalled = self._recalls.setdefault(file, threading.Event())
        try:
            if recalled:
                recalled.wait()
            yield
        finally:
            with self._condition:
                self._pin_counts[file] -= 1
                self._condition.notify_all()

    def _choose_recall(self, drive: str, head_position: int) -> File | None:
        busy_cartridges = {cartridge for name, cartridge in self._cartridges.items() if name != drive}
        files = [file for file in self._recalls if file.cartridge not in busy_cartridges]
        if mounted := [file for file in files if file.cartridge == self._cartridges.get(drive)]:
            return min(mounted, key=lambda file: (file.position < head_position, file.position))
        oldest = [file for file in files if file.cartridge == files[0].cartridge]
        return min(oldest, key=lambda file: file.position, default=None)

    def _free_space(self, drive: str, size: int) -> bool:
        buffer = self._buffers[drive]
        while buffer and sum(file.size for file in buffer) + size > self._buffer_size:
            if (evicted := next((file for file in buffer if not self._pin_counts[file]), None)) is None:
                return False
            del buffer[evicted]
            self._drives[drive].remove_file(evicted.path)
        return True

    def _run_drive(self, drive: str) -> None:
        head_position = 0
        while not self._is_stopped:
            with self._condition:
                file = self._choose_recall(drive, head_position)
                if file is None or not self._free_space(drive, file.size):
                    self._condition.wait(0.1)
                    continue
                self._cartridges[drive], head_position = file.cartridge, file.position
            is_recalled = self._drives[drive].recall_file(file.path)
            with self._condition:
                if is_recalled:
                    self._buffers[drive][file] = None
                    self._recalls.pop(file).set()
                else:
                    del self._cartridges[drive]
            time.sleep(0 if is_recalled else 0.2)
