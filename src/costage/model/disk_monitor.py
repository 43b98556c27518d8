"""Feeds a `ProgressMonitor` from the kernel's counters of the block device below a directory.

They count no time in a process's queues or in the CPU's, and reading them never waits for the disk.
"""

import contextlib
import mmap
import os
import threading
import time
from pathlib import Path
from typing import NamedTuple, Self

from costage.model.progress import ProgressMonitor

SEEK_TIME = 0.012
TRANSFER_RATE = 200e6
"""Of the reference hard disk."""
_SECTOR_SIZE = 512
_PROBE_INTERVAL, _SLOW_PROBE_INTERVAL = 1.0, 0.25


def describe_slow_disk(process_name: str) -> str:
    return f"the disk of {process_name} is slow or stalled"


class DeviceCounters(NamedTuple):
    time: float
    busy_time: float
    expected_time: float
    """What the reference disk needs for the completed commands, with a seek for each."""
    running_count: int


def parse_counters(now: float, text: str) -> DeviceCounters:
    """`text` has the fields of Linux's Documentation/block/stat.rst."""
    fields = [*map(int, text.split()), *[0] * 4]
    command_count, size = fields[0] + fields[4] + fields[11], (fields[2] + fields[6]) * _SECTOR_SIZE
    return DeviceCounters(now, fields[9] / 1000, command_count * SEEK_TIME + size / TRANSFER_RATE, fields[8])


def record_counters(progress: ProgressMonitor, old: DeviceCounters, new: DeviceCounters) -> None:
    duration, expected_time = new.time - old.time, max(new.expected_time - old.expected_time, 0)
    # Older kernels add to the busy time only when a command starts or ends.
    is_stalled = old.running_count and new.running_count and not expected_time
    progress.record_interval(duration, duration if is_stalled else new.busy_time - old.busy_time, expected_time)


class DiskMonitor:
    """A context manager. A file system without one block device, such as NFS, ZFS or tmpfs, is never slow."""

    def __init__(self, directory: str | Path) -> None:
        self._directory = directory
        device = os.stat(directory).st_dev
        self._path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self._progress = ProgressMonitor()
        self._counters = self._read_counters() if self._path.exists() else None
        self._is_closed = threading.Event()

    def __enter__(self) -> Self:
        self.start_probes()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def start_probes(self) -> None:
        if self._counters:
            threading.Thread(target=self._probe_idle_disk, name="disk-probe", daemon=True).start()

    def close(self) -> None:
        self._is_closed.set()

    def _read_counters(self) -> DeviceCounters:
        return parse_counters(time.monotonic(), self._path.read_text())

    def check_is_slow(self) -> bool:
        """Call it from one thread, about twice a second."""
        with contextlib.suppress(OSError):  # The device was removed, which its users report.
            if old := self._counters:
                self._counters = self._read_counters()
                record_counters(self._progress, old, self._counters)
        return self._progress.is_slow

    def _probe_idle_disk(self) -> None:
        """Nothing else measures a disk that all avoid. A read could come from the drive's cache, so this writes."""
        descriptor, page, expected_time = None, mmap.mmap(-1, mmap.PAGESIZE), 0.0
        while not self._is_closed.wait(_SLOW_PROBE_INTERVAL if self._progress.is_slow else _PROBE_INTERVAL):
            with contextlib.suppress(OSError):  # A full or failed disk has its own reports.
                if (counters := self._read_counters()).expected_time == expected_time and not counters.running_count:
                    flags = os.O_TMPFILE | os.O_WRONLY | os.O_DIRECT | os.O_DSYNC
                    descriptor = descriptor or os.open(self._directory, flags, 0o600)
                    os.pwrite(descriptor, page, 0)
                expected_time = self._read_counters().expected_time
        if descriptor:
            os.close(descriptor)
