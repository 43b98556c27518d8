"""Figures from the simulated tape's log, for tests and benchmarks."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import msgspec


class TapeSummary(msgspec.Struct, frozen=True):
    read_size: int
    distinct_size: int
    cartridge_count: int
    mount_count: int
    seek_count: int
    mount_time: float
    seek_time: float
    streaming_time: float
    repeated_paths: list[str]
    """One for each pass over a file that reads a byte again within the recall window of a complete pass."""
    restarted_paths: list[str]
    """The same, but within the window of an interrupted pass only."""

    @property
    def amplification(self) -> float:
        return self.read_size / self.distinct_size if self.distinct_size else math.nan


def _get_end(read: dict[str, Any]) -> int:
    return int(read["offset"] + read["length"])


def _split_passes(reads: list[dict[str, Any]]) -> list[list[dict[str, Any]]]:
    """Split the reads of one file into runs of ascending offsets."""
    passes: list[list[dict[str, Any]]] = []
    for read in reads:
        if not passes or read["offset"] < _get_end(passes[-1][-1]):
            passes.append([])
        passes[-1].append(read)
    return passes


def _is_repeat(earlier: list[dict[str, Any]], later: list[dict[str, Any]], recall_window: float) -> bool:
    return any(
        second["time"] - first["time"] < recall_window
        for first in earlier
        for second in later
        if first["offset"] < _get_end(second) and second["offset"] < _get_end(first)
    )


def summarize_tape_log(events: Sequence[dict[str, Any]], recall_window: float = math.inf) -> TapeSummary:
    mounts = [event for event in events if event["event"] == "mount"]
    reads = [event for event in events if event["event"] == "read"]
    file_reads: defaultdict[str, list[dict[str, Any]]] = defaultdict(list)
    for read in reads:
        file_reads[read["path"]].append(read)
    sizes = {path: max(map(_get_end, file_reads[path])) for path in file_reads}
    repeated_paths: list[str] = []
    restarted_paths: list[str] = []
    for path, size in sizes.items():
        passes = _split_passes(file_reads[path])
        for index, later in enumerate(passes):
            if ends := [
                _get_end(earlier[-1]) for earlier in passes[:index] if _is_repeat(earlier, later, recall_window)
            ]:
                (repeated_paths if size in ends else restarted_paths).append(path)
    return TapeSummary(
        read_size=sum(read["length"] for read in reads),
        distinct_size=sum(sizes.values()),
        cartridge_count=len({event["cartridge"] for event in events}),
        mount_count=len(mounts),
        seek_count=sum(read["seek_time"] > 0 for read in reads),
        mount_time=sum(mount["duration"] for mount in mounts),
        seek_time=sum(read["seek_time"] for read in reads),
        streaming_time=sum(read["duration"] for read in reads),
        repeated_paths=repeated_paths,
        restarted_paths=restarted_paths,
    )
