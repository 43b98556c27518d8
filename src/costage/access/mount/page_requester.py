"""A program that makes the kernel read ranges of a mount's files into the page cache.

Each line of standard input is a JSON list of `[path, offset, length]`, and is answered with an empty line. It runs in a
process of its own: a thread that waited for its own mount would keep /dev/fuse open after SIGKILL, and wait forever.
It imports only the standard library, so it starts in 20 ms.
"""

import contextlib
import itertools
import json
import operator
import os
import sys
from collections.abc import Iterable

_REQUEST_SIZE = 1 << 18
"""The kernel reads no more for one POSIX_FADV_WILLNEED."""


def _request_ranges(path: str, ranges: Iterable[tuple[str, int, int]]) -> None:
    with open(path, "rb", buffering=0) as file:
        descriptor = file.fileno()
        # The first doubles the limit of a request, and the second turns the kernel's own read-ahead off.
        for advice in (os.POSIX_FADV_SEQUENTIAL, os.POSIX_FADV_RANDOM):
            os.posix_fadvise(descriptor, 0, 0, advice)
        last_offsets = []
        for _, offset, length in ranges:
            for start in range(offset, end := offset + length, _REQUEST_SIZE):
                os.posix_fadvise(descriptor, start, min(end - start, _REQUEST_SIZE), os.POSIX_FADV_WILLNEED)
                last_offsets.append(min(start + _REQUEST_SIZE, end) - 1)
        # The mount keeps the ranges only until the answer, and may complete their requests in any order.
        for offset in reversed(last_offsets):
            os.pread(descriptor, 1, offset)


if __name__ == "__main__":
    for line in sys.stdin.buffer:
        for file_path, file_ranges in itertools.groupby(json.loads(line), operator.itemgetter(0)):
            with contextlib.suppress(OSError):
                _request_ranges(file_path, file_ranges)
        os.write(1, b"\n")
