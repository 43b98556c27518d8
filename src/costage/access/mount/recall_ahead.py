"""Recalls ahead of a program that opens the cold files of a directory in listing order, as `cp -r` and `tar` do.

Recalled one at a time, each file would cost a seek, or even a mount.
"""

import posixpath
import threading
from dataclasses import dataclass

from costage.protocol.user_api import MAX_LOCATE_PATH_COUNT, Entry

MIN_RUN_LENGTH = 4
_MAX_DIRECTORY_COUNT = 16


@dataclass(slots=True)
class _ColdListing:
    paths: list[str]
    indexes: dict[str, int]
    next_index: int = 0
    run_length: int = 0
    requested_end: int = 0


class RecallPredictor:
    """Thread-safe and sans-I/O. The predicted files never outnumber the opened ones, which bounds a wrong guess."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._listings: dict[str, _ColdListing] = {}

    def record_listing(self, directory: str, entries: list[Entry]) -> None:
        if paths := [entry.path for entry in entries if entry.is_on_tape and not entry.sites]:
            with self._lock:
                self._listings[directory] = _ColdListing(paths, {path: index for index, path in enumerate(paths)})
                if len(self._listings) > _MAX_DIRECTORY_COUNT:
                    del self._listings[next(iter(self._listings))]

    def record_open(self, path: str) -> list[str]:
        """Return the further paths to recall now."""
        with self._lock:
            listing = self._listings.get(posixpath.dirname(path))
            if listing is None or (index := listing.indexes.get(path)) is None or index == listing.next_index - 1:
                return []
            if index != listing.next_index:
                listing.run_length = listing.requested_end = 0
            listing.run_length += 1
            listing.next_index = index + 1
            window = min(listing.run_length, MAX_LOCATE_PATH_COUNT)
            start = max(listing.requested_end, listing.next_index)
            if window < MIN_RUN_LENGTH or start - listing.next_index > window // 2:
                return []
            listing.requested_end = listing.next_index + window
            return listing.paths[start : listing.requested_end]
