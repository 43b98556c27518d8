"""The memory that a block server may use for loaded runs, and the release of what its copies leave behind."""

import contextlib
import gc
import mmap
import os
import weakref
from collections.abc import Iterator
from pathlib import Path

from costage.blockserver.disk.driver import MAX_RUN_MEMORY
from costage.blockserver.disk.meter import RUN_BLOCK_COUNT
from costage.blockserver.disk.piece import SLOT_SIZE
from costage.model.linux import call_libc

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_LIMIT_FILES = {"": ("memory.max", "memory.high"), "memory": ("memory.limit_in_bytes",)}
"""By controller: for cgroups of version 2, and of version 1."""
_MEMORY_FRACTION = 0.7
"""The rest remains for the process itself, and for dirty and cached pages."""
_BASE_SIZE = 90 * 10**6
_MAX_GROWTH = 2 * RUN_BLOCK_COUNT * SLOT_SIZE


class HeapTrimmer:
    """The collector counts objects, not their bytes, and malloc keeps freed blocks. Both can exceed a memory limit."""

    def __init__(self) -> None:
        self._descriptor = os.open("/proc/self/statm", os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)
        self._trimmed_size = self._measure_resident_size()

    def _measure_resident_size(self) -> int:
        return int(os.pread(self._descriptor, 256, 0).split()[1]) * mmap.PAGESIZE

    def trim_heap(self) -> None:
        """Release unused memory if the process has grown by `_MAX_GROWTH` since the last release."""
        if self._measure_resident_size() > self._trimmed_size + _MAX_GROWTH:
            gc.collect()
            with contextlib.suppress(AttributeError):  # Only glibc has it.
                call_libc("malloc_trim", 0)
            self._trimmed_size = self._measure_resident_size()


def compute_default_run_memory(server_memory_size: float) -> int:
    return min(int(_MEMORY_FRACTION * (server_memory_size - _BASE_SIZE)), MAX_RUN_MEMORY)


def choose_run_memory(configured_size: int | None, server_count: int) -> int:
    """Return the size for each of `server_count` servers that share this machine. It holds at least two runs."""
    limit = min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *_list_cgroup_limits()])
    default_size = compute_default_run_memory(limit / server_count)
    return max(default_size if configured_size is None else configured_size, 2 * RUN_BLOCK_COUNT * SLOT_SIZE)


def _list_cgroup_limits() -> Iterator[int]:
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controller, name = line.split(":", 2)
        cgroup = Path(name.lstrip("/"))
        for directory in (cgroup, *cgroup.parents):
            for file_name in _LIMIT_FILES.get(controller, ()):
                with contextlib.suppress(FileNotFoundError, ValueError):  # Without a limit, it is absent or "max".
                    yield int((_CGROUP_ROOT / controller / directory / file_name).read_text())
