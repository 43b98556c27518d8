"""The memory that a block server may use for loaded runs."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from costage.blockserver.disk.driver import MAX_RUN_MEMORY
from costage.blockserver.disk.meter import RUN_BLOCK_COUNT
from costage.blockserver.disk.piece import SLOT_SIZE

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_LIMIT_FILES = {"": ("memory.max", "memory.high"), "memory": ("memory.limit_in_bytes",)}
"""By controller: for cgroups of version 2, and of version 1."""
_MEMORY_FRACTION = 0.7
"""The rest remains for the process itself, and for dirty and cached pages."""
_BASE_SIZE = 90 * 10**6


def choose_run_memory(configured_size: int | None, server_count: int) -> int:
    """Return the size for each of `server_count` servers that share this machine. It holds at least two runs."""
    limit = min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *_list_cgroup_limits()])
    default_size = min(int(_MEMORY_FRACTION * (limit / server_count - _BASE_SIZE)), MAX_RUN_MEMORY)
    return max(default_size if configured_size is None else configured_size, 2 * RUN_BLOCK_COUNT * SLOT_SIZE)


def _list_cgroup_limits() -> Iterator[int]:
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controller, name = line.split(":", 2)
        cgroup = Path(name.lstrip("/"))
        for directory in (cgroup, *cgroup.parents):
            for file_name in _LIMIT_FILES.get(controller, ()):
                with contextlib.suppress(FileNotFoundError, ValueError):  # Without a limit, it is absent or "max".
                    yield int((_CGROUP_ROOT / controller / directory / file_name).read_text())
