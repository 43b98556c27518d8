"""The CPU time and the memory of a worker's processes, from /proc."""

import mmap
import os
from typing import NamedTuple

from costage.model.processes import list_descendants, read_named_fields, read_stat_fields

_STATE, _RESIDENT_PAGE_COUNT = 3, 24
_CPU_TIMES, _CHILD_CPU_TIMES = range(14, 18), range(16, 18)


class ProcessUsage(NamedTuple):
    cpu_time: float
    """Includes the processes that have exited."""
    memory_size: int
    """The sum of the resident sizes, or the peak of a single process if that is larger."""
    stopped_ids: frozenset[int]


def measure_descendants(reaper_id: int) -> ProcessUsage:
    # Parents are read first, so a process that is reaped meanwhile is not counted twice.
    tick_count = sum(int(value) for number, value in read_stat_fields(reaper_id).items() if number in _CHILD_CPU_TIMES)
    resident_size, peak_sizes, stopped_ids = 0, [0], set()
    for process_id in list_descendants(reaper_id):
        if fields := read_stat_fields(process_id):
            tick_count += sum(int(fields[number]) for number in _CPU_TIMES)
            resident_size += int(fields[_RESIDENT_PAGE_COUNT]) * mmap.PAGESIZE
            peak_sizes.append(int(read_named_fields(process_id, "status").get(b"VmHWM", 0)))
            if fields[_STATE] == b"T":
                stopped_ids.add(process_id)
    memory_size = max(resident_size, max(peak_sizes) * 1024)
    return ProcessUsage(tick_count / os.sysconf("SC_CLK_TCK"), memory_size, frozenset(stopped_ids))
