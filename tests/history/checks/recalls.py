"""Promise 4: a byte is read from tape once in a recall window, unless the read failed or every copy was lost."""

import functools
import itertools
import math

from tests.history.checks.disks import list_complete_sites
from tests.history.checks.history import CLOCK_TOLERANCE, Violation
from tests.history.content import get_size, is_fully_labelled
from tests.history.fault_schedule import DISK_LOSS_KINDS
from tests.history.record import Event
from tests.history.scenario import CORRUPT_PATH

OUTAGE_KINDS = ("kill", "pause", "erase", "rollback", "destroy", "power-loss", "partition", "fail-disk")
RECONNECTION_TIME = 5.0
"""A process may be unreachable for this long after an undo, while it starts or TCP retransmits."""
SPOOL_SYNC_TIME = 2.0
"""A power loss can drop what a mover read in this time before it."""


def describe_pass(reads):
    first, last = reads[0], reads[-1]
    offsets = first.offset, last.offset + last.length
    return Event(start=first.time, end=last.time, path=first.path, drive=first.drive, offsets=offsets)


def is_complete_pass(reads):
    return reads[-1].offset + reads[-1].length == get_size(reads[-1].path)


def list_repeated_passes(history):
    """Return (earlier, later) for each pass that reads a byte within the window of an earlier pass."""
    pairs = []
    for passes in history.tape_passes.values():
        for index, later in enumerate(passes):
            for earlier in reversed(passes[:index]):
                if any(
                    second.time - first.time < history.scenario.recall_window
                    and max(first.offset, second.offset) < min(each.offset + each.length for each in (first, second))
                    for first, second in itertools.product(earlier, later)
                ):
                    pairs.append((earlier, later))
                    break
    return pairs


def list_lost_intervals(history, process):
    """Return the intervals in which `process` had been unreachable for `server_lost_timeout`."""
    outages = []
    for fault in history.list_faults(-math.inf, math.inf, OUTAGE_KINDS):
        sides = sorted(filter(None, [fault.targets, fault.other_side]), key=len)
        # Across one cut link, both sides are still reachable from the third site.
        is_partial = fault.fault == "partition" and sum(map(len, sides)) < len(history.scenario.processes)
        if process not in sides[0] or is_partial or "ENOSPC" in fault.arguments:
            continue
        if outages and fault.start <= outages[-1][1]:
            outages[-1][1] = max(outages[-1][1], fault.end + RECONNECTION_TIME)
        else:
            outages.append([fault.start, fault.end + RECONNECTION_TIME])
    timeout = history.scenario.server_lost_timeout
    return [(start + timeout, end) for start, end in outages if end - start >= timeout]


def has_lost_spool(history, start, end, drive=None):
    movers = [drive.replace("drive", "mover")] if drive else history.scenario.list_processes("mover")
    return any(
        history.list_faults(start, end, DISK_LOSS_KINDS, mover)
        or any(lost_start <= end and lost_end >= start for lost_start, lost_end in list_lost_intervals(history, mover))
        for mover in movers
    )


def _has_failed(history, reads, repeat_time):
    path, start = reads[0].path, reads[0].time
    corruptions = history.list_faults(start - 1, reads[-1].time, ("corrupt-tape",))
    if path == CORRUPT_PATH or any(path in fault.arguments for fault in corruptions):
        return True
    mover = reads[0].drive.replace("drive", "mover")
    # A drive can fail after its last transfer, and before it reports the end of the file.
    end = reads[-1].time + 1 if is_complete_pass(reads) else repeat_time
    return bool(history.list_faults(start, end, ("fail-drive", "full-disk"), mover))


def _repeats_only_unsynced_reads(history, earlier, later):
    first_time = next(read.time for read in earlier if read.offset + read.length > later[0].offset)
    mover = earlier[0].drive.replace("drive", "mover")
    faults = history.list_faults(first_time, first_time + SPOOL_SYNC_TIME, ("power-loss",), mover)
    return any(fault.start < later[0].time for fault in faults)


def _find_swap_end(history, fault, path):
    """If a power loss prevented the undo, the blocks stay exchanged until the restarted observer sees a change."""
    if fault.undone_at:
        return fault.end
    time = history.disks.find_scan_end(fault.end)
    blocks = [block for block in history.disks.list_blocks(path, time, time) if block.server in fault.targets]
    return min((block.end for block in blocks if block.start <= fault.end), default=fault.end)


def _has_lost_copies(history, reads, end):
    path, start = reads[0].path, reads[0].time
    blocks = history.disks.list_blocks(path, start, end)
    servers = {block.server for block in blocks}
    is_observable = is_fully_labelled(path)
    if not is_observable:
        servers.update(history.scenario.list_processes("blockserver"))
    lost_intervals = {server: list_lost_intervals(history, server) for server in servers}
    # The observer cannot tell that two blocks of one piece were exchanged.
    for fault in history.list_faults(start, end, ("corrupt-disk",)):
        server = fault.targets[0]
        has_pair = not is_observable or len({block.indexes for block in blocks if block.server == server}) > 1
        if "--mode=swap" in fault.arguments and has_pair:
            lost_intervals[server].append((fault.start, _find_swap_end(history, fault, path)))

    @functools.cache
    def has_copy(time):
        usable_blocks = [
            block
            for block in history.disks.list_blocks(path, time, time)
            if not any(first <= time <= last for first, last in lost_intervals[block.server])
        ]
        return is_observable and list_complete_sites(path, usable_blocks)

    # Pieces are a copy only once the mover has reported them, so until then the spool file is the only one.
    copy_time = min((block.start for block in blocks if has_copy(max(block.start, start))), default=end)
    if has_lost_spool(history, start, min(max(copy_time, start) + 2, end), reads[0].drive):
        return True
    loss_times = [
        max(fault.start, start) for name in servers for fault in history.list_faults(start, end, DISK_LOSS_KINDS, name)
    ]
    loss_times += [
        max(first, start) for each in lost_intervals.values() for first, last in each if first <= end and last >= start
    ]
    times = [*loss_times, *(block.end for block in blocks)]
    return any(min(loss_times, default=math.inf) <= time <= end and not has_copy(time) for time in times)


def check_repeated_passes(history):
    logged_causes = [entry for entry in history.log_entries if entry.cause and entry.path]
    for earlier, later in list_repeated_passes(history):
        path, start, end = later[0].path, earlier[0].time, later[0].time
        description = f"offsets {describe_pass(earlier).offsets} were read {end - start:.1f} s earlier"
        description += f" by {earlier[0].drive}"
        has_failed = _has_failed(history, earlier, end) or _repeats_only_unsynced_reads(history, earlier, later)
        if not has_failed and not _has_lost_copies(history, earlier, end):
            yield Violation("repeated_recall", description, describe_pass(later))
        elif not any(entry.path == path and start <= entry.start <= end + CLOCK_TOLERANCE for entry in logged_causes):
            yield Violation("unlogged_recall", f"{description}, and no cause was logged", describe_pass(later))
