"""A program that makes the kernel read ranges of a mount's files into the page cache.

Each line of standard input is a JSON `PageRequest`, and is answered with an empty line. It runs in a process of its
own: a thread that waited for its own mount would keep /dev/fuse open after SIGKILL, and wait forever.
It imports only the standard library, so it starts in 20 ms.
"""

import contextlib
import fcntl
import json
import mmap
import os
import sys

Ranges = list[tuple[int, int]]
"""`(offset, length)` pairs."""
PageRequest = tuple[str, Ranges, Ranges, int | None, list[int]]
"""A path, its ranges to evict and to read, the id under which to pin the latter, and the ids of the pins to release."""

_REQUEST_SIZE = 1 << 18
"""The kernel reads no more for one POSIX_FADV_WILLNEED."""
_PAGE_BUFFER = mmap.mmap(-1, mmap.PAGESIZE)


def _request_ranges(descriptor: int, ranges: Ranges) -> None:
    # The first doubles the limit of a request, and the second turns the kernel's own read-ahead off.
    for advice in (os.POSIX_FADV_SEQUENTIAL, os.POSIX_FADV_RANDOM):
        os.posix_fadvise(descriptor, 0, 0, advice)
    for offset, length in ranges:
        for start in range(offset, end := offset + length, _REQUEST_SIZE):
            os.posix_fadvise(descriptor, start, min(end - start, _REQUEST_SIZE), os.POSIX_FADV_WILLNEED)
    if ranges:
        # The mount keeps the ranges only until the answer. It serves requests in order, and a direct read always
        # makes one, while a cached page would say nothing about the requests for its neighbors.
        with contextlib.suppress(OSError):
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
            os.preadv(descriptor, [_PAGE_BUFFER], ranges[0][0])


def _pin_ranges(descriptor: int, ranges: Ranges) -> list[mmap.mmap]:
    """POSIX_FADV_DONTNEED does not evict mapped pages."""
    flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
    return [mmap.mmap(descriptor, length, flags, mmap.PROT_READ, offset=offset) for offset, length in ranges]


def _serve_requests() -> None:
    pins: dict[int, list[mmap.mmap]] = {}
    for line in sys.stdin.buffer:
        path, holes, ranges, pin_id, released_ids = json.loads(line)
        if holes or ranges:
            # mmap raises ValueError for a range past the end, if the path now names a shorter file.
            with contextlib.suppress(OSError, ValueError), open(path, "rb", buffering=0) as file:
                for offset, length in holes:
                    os.posix_fadvise(file.fileno(), offset, length, os.POSIX_FADV_DONTNEED)
                _request_ranges(file.fileno(), ranges)
                if pin_id is not None:
                    pins.setdefault(pin_id, []).extend(_pin_ranges(file.fileno(), ranges))
        for released_id in released_ids:
            pins.pop(released_id, None)
        os.write(1, b"\n")


if __name__ == "__main__":
    _serve_requests()
