"""Keeps listed archive names valid for as long as the catalog's version is, with one request a second for all of them.

The kernel cannot be told to drop names without risking a deadlock, and a paused mount could not tell it at all. But it
asks for a directory's expired attributes before it uses any name in it, so that reply waits until the names are valid.
"""

import contextlib
import math
import threading
import time

from costage.client.queries import run_query
from costage.client.session import Session
from costage.model.errors import CostageError
from costage.protocol.api.tape_api import ARCHIVE_LOOKUP_LIFETIME
from costage.protocol.api.user_api import GetArchiveVersion

LISTED_NAME_TIME = 10.0
"""How long the kernel keeps the names of a large listing. A new version blocks the directory that long."""
_RETRY_INTERVAL = 0.25


class ArchiveNames:
    """Thread-safe. A version of "" is unknown, and equals no other."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._confirmation = "", -math.inf
        """A version, and a time at which it was current."""
        self._lock = threading.Lock()
        self._cached_listings: dict[int, tuple[str, float]] = {}
        """By the node id of a directory, the version of its names in the kernel, and when the last of them expires."""

    def discard_confirmation(self) -> None:
        self._confirmation = "", -math.inf

    def confirm_version(self, version: str, timeout: float | None = None) -> float | None:
        """Return a time within `ARCHIVE_LOOKUP_LIFETIME` at which `version` was current, or None if it was not."""
        current_version, confirmed_at = self._confirmation
        # A reply must leave the kernel some time.
        if (now := time.monotonic()) > confirmed_at + ARCHIVE_LOOKUP_LIFETIME / 2:
            request = GetArchiveVersion()
            reply = (
                run_query(self._session, request, "/")
                if timeout is None
                else self._session.call(request, timeout=timeout)
            )
            current_version, confirmed_at = self._confirmation = reply, now
        return confirmed_at if version and version == current_version else None

    def get_name_time(self, directory_id: int, version: str) -> float:
        """Return for how many seconds the kernel may keep names of `version` that it receives now."""
        # No outage may delay a path to a job's input.
        if not version or self._session.job_id is not None:
            return 0.0
        with self._lock:
            now = time.monotonic()
            self._cached_listings = {key: each for key, each in self._cached_listings.items() if each[1] > now}
            cached_version, _ = self._cached_listings.get(directory_id, (None, 0.0))
            if cached_version not in (None, version):
                return 0.0
            # The kernel starts its timeout only when it has the reply.
            self._cached_listings[directory_id] = version, now + LISTED_NAME_TIME + ARCHIVE_LOOKUP_LIFETIME
        if cached_version is None:
            self.discard_confirmation()  # The directory's attributes may be newer than it.
        with contextlib.suppress(CostageError):
            if self.confirm_version(version, ARCHIVE_LOOKUP_LIFETIME) is not None:
                return max(0.0, now + LISTED_NAME_TIME - time.monotonic())
        return 0.0

    def wait_for_valid_names(self, directory_id: int) -> float:
        """Return for how many seconds the kernel may keep the attributes of an archive directory, and use its names."""
        while True:
            version, expiry_time = self._cached_listings.get(directory_id, ("", 0.0))
            if time.monotonic() >= expiry_time:
                return ARCHIVE_LOOKUP_LIFETIME
            with contextlib.suppress(CostageError):
                confirmed_at = self.confirm_version(version, ARCHIVE_LOOKUP_LIFETIME)
                if confirmed_at and (valid_time := confirmed_at + ARCHIVE_LOOKUP_LIFETIME - time.monotonic()) > 0:
                    return valid_time
            time.sleep(_RETRY_INTERVAL)
