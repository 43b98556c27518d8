"""Detects the rollback of an etcd member's disk, with a process that runs beside etcd and outlives it.

While etcd runs, the guard keeps changing two stamp files, and kills etcd if a change is undone. When etcd has exited,
the guard stores a fingerprint of the write-ahead log in the disk marker, which the next launcher compares.
"""

import contextlib
import fcntl
import hashlib
import itertools
import os
import select
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any, cast

from xxhash import xxh3_128

from costage.model.linux import open_pidfd, send_pidfd_signal
from costage.store.disk_marker import read_marker, remove_marker, write_marker

ROLLBACK_FLAG = "member/costage-rolled-back"
"""etcd may have written to the old files, so they can have gaps that it would not notice."""
_STAMP_NAMES = ("costage-stamp-0", "costage-stamp-1")
"""They change in turn, so that a rollback between the check and the change of one still shows in the other."""
_STAMP_INTERVAL = 0.05


def compute_fingerprint(directory: Path) -> str:
    stamp_times = [path.stat().st_mtime_ns for name in _STAMP_NAMES for path in directory.glob(name)]
    digest = xxh3_128(repr(stamp_times).encode())
    for path in sorted(directory.glob("member/wal/*.wal")):
        with path.open("rb") as file:
            hashlib.file_digest(file, lambda: cast(Any, digest))
    return digest.hexdigest()


class DiskGuard:
    """The launcher's handle of the guard process."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._lock_descriptor = -1
        self.writer_descriptors: tuple[int, ...] = ()
        """Each process that may write to the disk must hold these. The guard finishes when the last one has exited."""

    def wait_for_predecessor(self) -> None:
        if self._lock_descriptor < 0:
            self._lock_descriptor = os.open(self._directory, os.O_RDONLY)
        fcntl.flock(self._lock_descriptor, fcntl.LOCK_EX)

    def confirm_disk(self) -> bool:
        """Return whether the disk has all that its member has acknowledged. If so, the guard runs from now on."""
        if not self.writer_descriptors and (marker := read_marker(self._directory)):
            if marker == compute_fingerprint(self._directory):
                self.start()
            remove_marker(self._directory)
        return bool(self.writer_descriptors)

    def start(self) -> None:
        """Call only when the disk is current."""
        if self.writer_descriptors:
            return
        read_descriptor, write_descriptor = os.pipe()
        descriptors = read_descriptor, open_pidfd(os.getpid())
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, self._directory, *map(str, descriptors)],
            stdout=subprocess.PIPE,
            pass_fds=(*descriptors, self._lock_descriptor),
            start_new_session=True,
        )
        for descriptor in descriptors:
            os.close(descriptor)
        assert self._process.stdout
        with self._process.stdout as output:
            output.read()
        os.set_inheritable(write_descriptor, True)
        self.writer_descriptors = (write_descriptor,)


def _read_stamp(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_ino, status.st_mtime_ns


def _change_stamp(descriptor: int) -> tuple[int, int]:
    """Use a random second of the past, since a file system may not store fractions."""
    modified_at = int.from_bytes(os.urandom(3)) * 10**9
    os.utime(descriptor, ns=(modified_at, modified_at))
    return os.fstat(descriptor).st_ino, modified_at


def _watch_stamps(directory: Path, exit_descriptor: int) -> str | None:
    """Return the disk's fingerprint when etcd has exited, or None after a rollback."""
    descriptors = {name: os.open(directory / name, os.O_RDONLY | os.O_CREAT, 0o600) for name in _STAMP_NAMES}
    stamps = {name: _change_stamp(descriptor) for name, descriptor in descriptors.items()}
    os.close(sys.stdout.fileno())
    names = itertools.cycle(_STAMP_NAMES)
    while True:
        has_exited = select.select([exit_descriptor], [], [], _STAMP_INTERVAL)[0]
        # Before the check, which then covers a rollback during the computation.
        fingerprint = compute_fingerprint(directory) if has_exited else None
        for name, expected in stamps.items():
            if (stamp := _read_stamp(directory / name)) != expected:
                # Files that replace the open ones receive none of etcd's writes, so they are merely old.
                if stamp[0] == expected[0]:
                    (directory / ROLLBACK_FLAG).touch()
                return None
        if has_exited:
            return fingerprint
        name = next(names)
        stamps[name] = _change_stamp(descriptors[name])


def run_guard(directory: Path, exit_descriptor: int, process_descriptor: int) -> str | None:
    """Return an error message, unless etcd has exited with its disk intact."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    cause = "it was rolled back"
    try:
        if fingerprint := _watch_stamps(directory, exit_descriptor):
            write_marker(directory, fingerprint)
            return None
    except OSError as error:
        cause = str(error)
    with contextlib.suppress(ProcessLookupError):
        send_pidfd_signal(process_descriptor, signal.SIGKILL)
    return f"etcd must not continue with the data in {directory}: {cause}"


if __name__ == "__main__":
    sys.exit(run_guard(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])))
