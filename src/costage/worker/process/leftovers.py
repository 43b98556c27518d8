"""What the processes that outlast a command have open."""

import os
from collections.abc import Iterator

from costage.client.counters import COUNTER_DIRECTORY_VARIABLE
from costage.model.processes import is_write_descriptor, list_process_directory, read_process_file, read_process_link
from costage.worker.mount import MOUNT_PREFIX


def waits_for_mount(process_id: int) -> bool:
    return read_process_file(process_id, "wchan") == b"request_wait_answer"


def _iterate_open_files(process_id: int) -> Iterator[tuple[str, bool]]:
    """Yield the path of each open or mapped file, and whether the process can write it."""
    for number in list_process_directory(process_id, "fd"):
        if (path := read_process_link(process_id, f"fd/{number}")).startswith("/"):
            yield path, is_write_descriptor(process_id, number)
    for line in read_process_file(process_id, "maps").splitlines():
        if len(fields := line.split(maxsplit=5)) == 6 and fields[5].startswith(b"/"):
            yield os.fsdecode(fields[5]), fields[1][1::2] == b"ws"


def uses_storage(process_id: int, environment: dict[str, str]) -> bool:
    """Return whether the process has a file open on the job's mount, or has read through the client library."""
    markers = f"/{MOUNT_PREFIX}", environment.get(COUNTER_DIRECTORY_VARIABLE, "\0")
    paths = (path for path, _ in _iterate_open_files(process_id))
    return waits_for_mount(process_id) or any(marker in path for path in paths for marker in markers)


def list_written_files(process_id: int) -> set[str]:
    """Call this only if `uses_storage` is false, because a lookup on a stopped job's mount may never return."""
    return {path for path, is_writable in _iterate_open_files(process_id) if is_writable and os.path.isfile(path)}
