"""The CPU time and the memory of a worker's processes, from /proc."""

import mmap
import os
import re
from typing import NamedTuple

from costage.worker.process_tree import list_descendants, read_process_file

# The indexes of the fields of proc_pid_stat(5) that follow the program's name.
_STATE, _RESIDENT_PAGE_COUNT = 0, 21
_CPU_TIMES, _CHILD_CPU_TIMES = slice(11, 15), slice(13, 15)


class ProcessUsage(NamedTuple):
    cpu_time: float
    """Includes the processes that have exited."""
    memory_size: int
    """The sum of the resident sizes, or the peak of a single process if that is larger."""
    stopped_ids: frozenset[int]


def _read_status_fields(process_id: int) -> list[bytes]:
    return read_process_file(process_id, "stat").rpartition(b")")[2].split()


def measure_descendants(reaper_id: int) -> ProcessUsage:
    # Parents are read first, so a process that is reaped meanwhile is not counted twice.
    tick_count = sum(map(int, _read_status_fields(reaper_id)[_CHILD_CPU_TIMES]))
    resident_size, peak_sizes, stopped_ids = 0, [0], set()
    for process_id in list_descendants(reaper_id):
        if fields := _read_status_fields(process_id):
            tick_count += sum(map(int, fields[_CPU_TIMES]))
            resident_size += int(fields[_RESIDENT_PAGE_COUNT]) * mmap.PAGESIZE
            peak_sizes += map(int, re.findall(rb"^VmHWM:\s+(\d+) kB", read_process_file(process_id, "status"), re.M))
            if fields[_STATE] == b"T":
                stopped_ids.add(process_id)
    memory_size = max(resident_size, max(peak_sizes) * 1024)
    return ProcessUsage(tick_count / os.sysconf("SC_CLK_TCK"), memory_size, frozenset(stopped_ids))
