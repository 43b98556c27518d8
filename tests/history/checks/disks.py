"""Which sites had a complete copy of which content, and when, according to the disk observers."""

import bisect
import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from tests.history.content import SECOND_PARITY, get_key, get_size, list_labelled_blocks


@dataclass
class StoredBlock:
    """A data block or a parity of several. The interval includes the scans before and after it was seen."""

    server: str
    site: str
    indexes: frozenset
    start: float
    end: float = math.inf
    seen_at: float = math.inf
    """When the observer read it. `start` is earlier by up to two scans."""


def list_complete_sites(name, blocks):
    """Return the sites at which every block of `name` is among `blocks`, or follows from their parity."""
    sites = []
    for site in sorted({block.site for block in blocks}):
        distinct_blocks = {block.indexes for block in blocks if block.site == site}
        equation_counts, known = Counter(indexes - {SECOND_PARITY} for indexes in distinct_blocks), set()
        while solved := [operands for operands, count in equation_counts.items() if 0 < len(operands - known) <= count]:
            known.update(*solved)
        if known >= set(list_labelled_blocks(get_size(name))):
            sites.append(site)
    return sites


class Disks:
    def __init__(self, events):
        self._blocks = defaultdict(list)
        self._scans = defaultdict(list)
        observed_servers, first_keys = {}, {}
        current = defaultdict(dict)
        for event in sorted(events, key=lambda event: event.end):
            ended = []
            if event.kind == "scan":
                self._scans[observed_servers[event.process]].append((event.start, event.end))
            elif event.kind == "observer_start":
                observed_servers[event.process] = tuple(event.servers)
                ended = [block for name in event.servers for file in current.pop(name, {}).values() for block in file]
            else:
                ended = current[event.server].pop(event.file, [])
                for key, indexes in event.blocks:
                    if first_keys.setdefault(event.file, key) != key:
                        continue  # The fault `swap` moved this block into a piece of another file.
                    block = StoredBlock(event.server, event.site, frozenset(indexes), event.start, seen_at=event.end)
                    self._blocks[key].append(block)
                    current[event.server].setdefault(event.file, []).append(block)
            for block in ended:
                block.end = event.end

    def list_blocks(self, name, start, end):
        """Return the blocks of `name` that were stored at some time in the interval."""
        return [block for block in self._blocks[get_key(name)] if block.start <= end and block.end > start]

    def find_scan_end(self, time):
        """Return when every disk had been scanned once after `time`."""
        ends = []
        for scans in self._scans.values():
            index = bisect.bisect(scans, (time,))
            ends.append(scans[index][1] if index < len(scans) else math.inf)
        return max(ends, default=math.inf)
