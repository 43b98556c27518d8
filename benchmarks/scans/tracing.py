"""Clients for the main benchmark's worker that time each request, and print the times to standard error at exit."""

import atexit
import os
import sys
import time

import msgspec

from benchmarks.goodput import worker
from benchmarks.goodput.access import Ranges

KEEP_PAGES_VARIABLE = "SCANS_KEEP_PAGES"


class Request(msgspec.Struct):
    start_time: float
    """Unix time. The first request of a file includes its `open`."""
    duration: float
    file_index: int
    """The number of files that the process has opened before."""
    offset: int
    size: int
    is_first: bool


class Trace(msgspec.Struct):
    worker_index: int
    task_index: int
    requests: list[Request]


def _trace_requests(open_file: worker.OpenFunction) -> worker.OpenFunction:
    def open_traced_file(path: str) -> worker.InputFile:
        def read_traced_ranges(ranges: Ranges) -> list[bytes]:
            is_first = len(requests) == first_index
            start_time = opened_at if is_first else time.time()
            parts = list(read_ranges(ranges))
            duration, size = time.time() - start_time, sum(map(len, parts))
            requests.append(Request(start_time, duration, file_index, ranges[0][0], size, is_first))
            return parts

        opened_at, first_index, file_index = time.time(), len(requests), requests[-1].file_index + 1 if requests else 0
        read_ranges = (file := open_file(path)).read_ranges
        file.read_ranges = read_traced_ranges  # type: ignore[method-assign, assignment]
        return file

    requests: list[Request] = []
    trace = Trace(int(os.environ["COSTAGE_WORKER_INDEX"]), int(os.environ["COSTAGE_TASK_INDEX"]), requests)
    atexit.register(lambda: print(msgspec.json.encode(trace).decode(), file=sys.stderr))
    return open_traced_file


def load_api(job: worker.JobFile) -> worker.OpenFunction:
    return _trace_requests(worker.load_api(job))


def load_mount(job: worker.JobFile) -> worker.OpenFunction:
    """`run_worker` evicts the pages behind a scan only for the `MountedFile` of its own module, which is `__main__`."""
    return _trace_requests((worker if os.environ.get(KEEP_PAGES_VARIABLE) else sys.modules["__main__"]).load_mount(job))
