"""Observes the waits that a mount cannot time: those before a request reaches its handler, and after it leaves it."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

_WAIT_CHANNELS = b"request_wait_answer", b"fuse_", b"folio_wait_bit", b"wait_on_page_bit", b"__lock_page"
"""The prefixes of the kernel functions in which a thread sleeps for a FUSE request or for a page."""


def is_waiting_for_mount(caller_ids: Sequence[int], mount_id: int) -> bool:
    """Return whether a thread of `caller_ids` is blocked because the process `mount_id` has yet to run."""
    if min(caller_ids) < 0 or not any(map(_is_blocked, filter(None, caller_ids))):
        return False
    # If the whole mount sleeps, the page belongs to another file system.
    with contextlib.suppress(OSError):
        paths = Path(f"/proc/{mount_id}/task").iterdir()
        return any(_read_file(path / "stat").rpartition(b") ")[2][:1] not in b"S" for path in paths)
    return False


def _is_blocked(thread_id: int) -> bool:
    return _read_file(Path(f"/proc/{thread_id}/wchan")).startswith(_WAIT_CHANNELS)


def _read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError:
        return b""
