"""The memory that a block server may use, and its division between loaded runs and the heap."""

import contextlib
import gc
import math
import mmap
import os
import weakref
from collections.abc import Iterator
from pathlib import Path

from costage.blockserver.disk.driver import MAX_RUN_MEMORY, Disk
from costage.blockserver.disk.meter import RUN_BLOCK_COUNT
from costage.blockserver.disk.piece import SLOT_SIZE
from costage.model.linux import call_libc

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_LIMIT_FILES = {"": ("memory.max", "memory.high"), "memory": ("memory.limit_in_bytes",)}
"""By controller: for cgroups of version 2, and of version 1."""
_MEMORY_FRACTION = 0.7
"""The rest remains for the process itself, and for dirty and cached pages."""
_BASE_SIZE = 90 * 10**6
_HEAP_FRACTION = 0.25
"""Of the run memory, in addition to `_BASE_SIZE`. It is over half of the rest that `_MEMORY_FRACTION` leaves."""
_MAX_HEAP_SIZE = 200 * 10**6
_MAX_SHARE_FRACTION = 0.94
"""It matters where the least run memory is more than the default."""
_MARGIN = 4 * SLOT_SIZE
"""The heap may vary by this much without another collection."""
_MAX_GROWTH = 2 * RUN_BLOCK_COUNT * SLOT_SIZE
_TRIM_INTERVAL = 1.0
_M_ARENA_MAX = -8


def use_single_heap() -> None:
    """Call it before any thread starts. `malloc_trim` does not release the free end of a thread's own arena."""
    with contextlib.suppress(AttributeError):  # Only glibc has it.
        call_libc("mallopt", _M_ARENA_MAX, 1)


class MemoryBudget:
    """Bounds the whole process: what its heap holds beyond an allowance is taken from the slots of `disk`.

    It measures instead of counting reservations, so it covers every buffer; see `journal/server-memory.md`.
    """

    def __init__(self, disk: Disk, memory_share: float = math.inf) -> None:
        self._disk = disk
        self._descriptor = os.open("/proc/self/statm", os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor).atexit = False
        run_memory = disk.runs.slot_count * SLOT_SIZE
        heap_size = min(_BASE_SIZE + _HEAP_FRACTION * run_memory, _MAX_HEAP_SIZE)
        self.max_size = int(min(run_memory + heap_size, _MAX_SHARE_FRACTION * memory_share))
        self._trimmed_size, self._trim_time = self.measure_size(), 0.0

    def measure_size(self) -> int:
        """Return the resident memory that no file backs."""
        _, resident_count, shared_count, *_ = map(int, os.pread(self._descriptor, 256, 0).split())
        return (resident_count - shared_count) * mmap.PAGESIZE

    def enforce_limit(self, now: float) -> None:
        retired_count = len(self._disk.retired_slots)
        may_restore = retired_count and now > self._trim_time + _TRIM_INTERVAL
        if may_restore or self.measure_size() > min(self._trimmed_size + _MAX_GROWTH, self.max_size):
            # The collector counts objects, not their bytes, and malloc keeps freed blocks.
            gc.collect()
            with contextlib.suppress(AttributeError):
                call_libc("malloc_trim", 0)
            self._disk.set_retired_count(retired_count + (self.measure_size() + _MARGIN - self.max_size) // SLOT_SIZE)
            self._trimmed_size, self._trim_time = self.measure_size(), now


def compute_default_run_memory(server_memory_size: float) -> int:
    return min(int(_MEMORY_FRACTION * (server_memory_size - _BASE_SIZE)), MAX_RUN_MEMORY)


def find_memory_share(server_count: int) -> float:
    """Return the memory for each of `server_count` servers that share this machine."""
    return min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *_list_cgroup_limits()]) / server_count


def choose_run_memory(configured_size: int | None, memory_share: float) -> int:
    """It holds at least two runs."""
    size = compute_default_run_memory(memory_share) if configured_size is None else configured_size
    return max(size, 2 * RUN_BLOCK_COUNT * SLOT_SIZE)


def _list_cgroup_limits() -> Iterator[int]:
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controller, name = line.split(":", 2)
        cgroup = Path(name.lstrip("/"))
        for directory in (cgroup, *cgroup.parents):
            for file_name in _LIMIT_FILES.get(controller, ()):
                with contextlib.suppress(FileNotFoundError, ValueError):  # Without a limit, it is absent or "max".
                    yield int((_CGROUP_ROOT / controller / directory / file_name).read_text())
