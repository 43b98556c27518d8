"""Observes the waits that a mount cannot time: those before a request reaches its handler, and after it leaves it."""

from collections.abc import Sequence

from costage.model.processes import list_process_directory, parse_stat_fields, read_process_file

_WAIT_CHANNELS = b"request_wait_answer", b"fuse_", b"folio_wait_bit", b"wait_on_page_bit", b"__lock_page"
"""The prefixes of the kernel functions in which a thread sleeps for a FUSE request or for a page."""


def is_waiting_for_mount(caller_ids: Sequence[int], mount_id: int) -> bool:
    """Return whether a thread of `caller_ids` is blocked because the process `mount_id` has yet to run."""
    if min(caller_ids) < 0 or not any(map(_is_blocked, filter(None, caller_ids))):
        return False
    # If the whole mount sleeps, the page belongs to another file system.
    thread_ids = map(int, list_process_directory(mount_id, "task"))
    lines = (read_process_file(mount_id, f"task/{thread_id}/stat") for thread_id in thread_ids)
    return any(parse_stat_fields(line).get(3, b"S") != b"S" for line in lines)


def _is_blocked(thread_id: int) -> bool:
    return read_process_file(thread_id, "wchan").startswith(_WAIT_CHANNELS)
