"""Removes the mounts of this account's jobs whose processes were all killed, fusermount3 included."""

import contextlib
import errno
import os
import re
import subprocess
import threading
from pathlib import Path

from costage.model.processes import read_process_file

_PROBE_TIMEOUT = 1.0


def _probe_mount(directory: str, is_stale: threading.Event) -> None:
    try:
        os.statvfs(directory)
    except OSError as error:
        if error.errno in (errno.ENOTCONN, errno.ECONNABORTED):
            is_stale.set()


def remove_stale_mounts() -> None:
    pattern = rf" (\S*/costage-mount-(?:(\d+)-)?\w+) fuse\.costage \S*\buser_id={os.getuid()}\b"
    for directory, pilot_id in re.findall(pattern, Path("/proc/self/mounts").read_text(errors="replace")):
        # Otherwise each of a node's pilots would send a request to the mount of each other one.
        if pilot_id and b"costage.worker" in read_process_file(int(pilot_id), "cmdline"):
            continue
        # The probe of a suspended job's mount does not return.
        is_stale = threading.Event()
        thread = threading.Thread(target=_probe_mount, args=[directory, is_stale], daemon=True)
        thread.start()
        thread.join(_PROBE_TIMEOUT)
        if is_stale.is_set():
            with contextlib.suppress(OSError):
                subprocess.run(["fusermount3", "-u", "-q", "-z", "--", directory], stderr=subprocess.DEVNULL)
                os.rmdir(directory)


if __name__ == "__main__":
    remove_stale_mounts()
