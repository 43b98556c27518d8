"""What surrounds XRootD at a real site: a tape system behind the origin, and the limits of the disks.

The tape system merges requests and reads each cartridge in position order, like CTA. Every disk evicts by LRU.
XCache's own purge runs at most once a minute, which is half of a scaled run, so the benchmark purges for it.
"""

import math
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import xxhash

from benchmarks.xrootd import XrootdServer
from costage.tape.drive import CartridgeBusyError, DriveFailedError, TapeDrive, TapeFile


class Disk:
    """The caller serializes access."""

    def __init__(self, server: XrootdServer, capacity: int) -> None:
        self.server = server
        self.capacity = capacity
        self.pin_counts: Counter[str] = Counter()
        self._sizes: dict[str, int] = {}
        """Least recently used first."""

    def has_file(self, file: TapeFile) -> bool:
        path = self.server.get_local_path(file.path)
        return path.exists() and min(path.stat().st_size, path.stat().st_blocks * 512) >= file.size

    def allocate_file(self, file: TapeFile) -> None:
        """Evict unpinned files for it. If that is not enough, the disk exceeds its limit, in the peer's favor."""
        self._sizes.pop(file.path, None)
        excess = sum(self._sizes.values()) + file.size - self.capacity
        for path in list(self._sizes):
            if excess > 0 and not self.pin_counts[path]:
                excess -= self._sizes.pop(path)
                for suffix in (".cinfo", ""):
                    self.server.get_local_path(path + suffix).unlink(missing_ok=True)
        self._sizes[file.path] = file.size

    def compute_affinity(self, path: str) -> float:
        """Weighted rendezvous hashing: a redirector with strict affinity, without its lookup time."""
        return -self.capacity / math.log((xxhash.xxh3_64_intdigest(f"{self.server.name}{path}".encode()) + 1) / 2**64)


class Storage:
    """Thread-safe."""

    def __init__(self, files: list[TapeFile], origin: Disk, caches: dict[str, list[Disk]]) -> None:
        self._files = {file.path: file for file in files}
        self._origin = origin
        self._caches = caches
        self._condition = threading.Condition()
        self._recalls: dict[TapeFile, threading.Event] = {}
        """In request order."""
        self._cartridge_drives: dict[str, str] = {}
        self._is_stopped = False

    @contextmanager
    def _pin_file(self, disk: Disk, file: TapeFile) -> Iterator[None]:
        with self._condition:
            disk.pin_counts[file.path] += 1
        try:
            yield
        finally:
            with self._condition:
                disk.pin_counts[file.path] -= 1

    def _choose_cache(self, site: str, path: str) -> Disk:
        running = [disk for disk in self._caches[site] if disk.server.process.returncode is None]
        return max(running, key=lambda disk: disk.compute_affinity(path))

    @contextmanager
    def pin_in_cache(self, site: str, paths: list[str]) -> Iterator[None]:
        with ExitStack() as stack:
            for path in paths:
                stack.enter_context(self._pin_file(self._choose_cache(site, path), self._files[path]))
            yield

    @contextmanager
    def locate_file(self, site: str, path: str, needs_origin: bool) -> Iterator[str]:
        """Yield the address of the file's cache once that cache or the origin has the file, and keep it there."""
        file, cache = self._files[path], self._choose_cache(site, path)
        with self._pin_file(cache, file), self._pin_file(self._origin, file):
            if needs_origin or not cache.has_file(file):
                self._wait_for_origin(file)
            with self._condition:
                cache.allocate_file(file)
            yield cache.server.address

    def _wait_for_origin(self, file: TapeFile) -> None:
        with self._condition:
            if file not in self._recalls and self._origin.has_file(file):
                self._origin.allocate_file(file)
                return
            recalled = self._recalls.setdefault(file, threading.Event())
            self._condition.notify_all()
        recalled.wait()

    def _choose_recall(self, drive: str, previous: TapeFile | None) -> TapeFile | None:
        files = [file for file in self._recalls if self._cartridge_drives.get(file.cartridge, drive) == drive]
        if previous and (mounted := [file for file in files if file.cartridge == previous.cartridge]):
            return min(mounted, key=lambda file: (file.position < previous.position, file.position))
        return min(
            (file for file in files if file.cartridge == files[0].cartridge),
            key=lambda file: file.position,
            default=None,
        )

    def _assign_cartridge(self, drive: str, cartridge: str) -> None:
        self._cartridge_drives = {name: owner for name, owner in self._cartridge_drives.items() if owner != drive}
        self._cartridge_drives[cartridge] = drive
        self._condition.notify_all()

    def run_drive(self, drive: TapeDrive) -> None:
        previous = None
        while not self._is_stopped:
            try:
                drive.check_health()
                with self._condition:
                    if (file := self._choose_recall(drive.name, previous)) is None:
                        self._condition.wait(0.2)
                        continue
                    self._assign_cartridge(drive.name, file.cartridge)
                    self._origin.allocate_file(file)
                self._recall_file(drive, file)
                previous = file
            except (DriveFailedError, CartridgeBusyError):
                with self._condition:
                    self._assign_cartridge(drive.name, "")
                time.sleep(0.05)

    def _recall_file(self, drive: TapeDrive, file: TapeFile) -> None:
        drive.mount_cartridge(file.cartridge)
        path = self._origin.server.get_local_path(file.path)
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as output:
            drive.read_file(file, 0, output.write)
        with self._condition:
            self._recalls.pop(file).set()

    def stop_drives(self) -> None:
        self._is_stopped = True
