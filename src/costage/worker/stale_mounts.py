"""Removes the mounts of this account's jobs whose processes were all killed, fusermount3 included."""

import contextlib
import errno
import os
import re
import subprocess
import threading
from pathlib import Path

_PROBE_TIMEOUT = 1.0


def _remove_if_stale(directory: str) -> None:
    try:
        os.statvfs(directory)
    except OSError as error:
        if error.errno in (errno.ENOTCONN, errno.ECONNABORTED):
            with contextlib.suppress(OSError):
                subprocess.run(["fusermount3", "-u", "-q", "-z", "--", directory], stderr=subprocess.DEVNULL)
                os.rmdir(directory)


def remove_stale_mounts() -> None:
    pattern = rf" (\S*/costage-mount-\w+) fuse\.costage \S*\buser_id={os.getuid()}\b"
    for directory in re.findall(pattern, Path("/proc/self/mounts").read_text(errors="replace")):
        # The probe of a suspended job's mount does not return.
        thread = threading.Thread(target=_remove_if_stale, args=[directory], daemon=True)
        thread.start()
        thread.join(_PROBE_TIMEOUT)


if __name__ == "__main__":
    remove_stale_mounts()
