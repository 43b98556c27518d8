"""The handle of a request that moves outputs to tape."""

import contextlib
import math
import time
from collections.abc import Callable

from costage.client.session import Session
from costage.model.errors import CostageTimeoutError, UnavailableError
from costage.model.units import format_count, format_size
from costage.protocol.api.tape_api import ArchiveStatus, CancelArchiving, GetArchiveStatus

_MIN_POLL_INTERVAL, _MAX_POLL_INTERVAL = 0.25, 10.0
_POLL_TIMEOUT = 10.0


def describe_archiving(status: ArchiveStatus) -> str:
    files = f"{status.tape_file_count} of {format_count(status.file_count, 'file')}"
    progress = f"{files} and {format_size(status.tape_size)} of {format_size(status.total_size)} on tape"
    return f"{status.destination}: {status.state}, {progress}" + (f": {status.reason}" if status.reason else "")


class ArchiveRequest:
    """`last_status` is the status that this handle received most recently."""

    def __init__(self, session: Session, status: ArchiveStatus) -> None:
        self._session = session
        self._paths = status.source, status.destination
        self.last_status = status

    def __repr__(self) -> str:
        return f"<costage {describe_archiving(self.last_status)}>"

    def get_status(self) -> ArchiveStatus:
        self.last_status = self._session.call(GetArchiveStatus(*self._paths))
        return self.last_status

    def cancel(self) -> ArchiveStatus:
        """The outputs keep their names. Files that are already on tape stay there, for a repeated request."""
        self.last_status = self._session.call(CancelArchiving(*self._paths))
        return self.last_status

    def wait(
        self, timeout: float | None = None, handle_status: Callable[[ArchiveStatus], None] = lambda status: None
    ) -> ArchiveStatus:
        """Return the final status, also of a failed request. Outages only delay it."""
        started_at = time.monotonic()
        deadline = math.inf if timeout is None else started_at + timeout
        while not self.last_status.state.is_final:
            if (now := time.monotonic()) >= deadline:
                raise CostageTimeoutError(f"timed out after {timeout:g} s: {describe_archiving(self.last_status)}")
            handle_status(self.last_status)
            time.sleep(min(max((now - started_at) / 20, _MIN_POLL_INTERVAL), _MAX_POLL_INTERVAL, deadline - now))
            with contextlib.suppress(UnavailableError):
                poll_timeout = min(_POLL_TIMEOUT, max(deadline - time.monotonic(), 1.0))
                self.last_status = self._session.call(GetArchiveStatus(*self._paths), timeout=poll_timeout)
        return self.last_status
