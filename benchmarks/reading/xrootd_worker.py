"""The paced workers on XRootD, with pipelined reads from all copies of a file. It runs in XRootD's interpreter.

It reads the pickled arguments of `run_workers` from standard input, and writes the pickled traces to standard output.
"""

import multiprocessing
import pickle
import sys
import threading
import time
from collections import deque
from concurrent.futures import Future
from functools import partial
from typing import Any

from XRootD import client

from benchmarks.goodput.access import Ranges
from benchmarks.reading.worker import Load, Trace, list_share, run_worker
from costage.client.access_pattern import READ_AHEAD_TIME

PIPELINE_DEPTH = 4


class Source:
    def __init__(self, address: str, path: str) -> None:
        self.file = client.File()
        self.file.open(f"root://{address}/{path}", client.flags.OpenFlags.READ)
        self.pending_count = 0
        self.service_time = 0.01
        self.progress_time = 0.0


class MultiSourceFile:
    """Sends each request to the copy that is predicted to answer first. Sequential reads are 2 s ahead."""

    def __init__(self, load: Load, path: str, addresses: list[str], next_file: "MultiSourceFile | None") -> None:
        self._load, self._size, self._next_file = load, load.sizes[path], next_file
        self._sources = [Source(address, path) for address in addresses]
        self._lock = threading.Lock()
        self._unsent: deque[tuple[Ranges, Future[Any]]] = deque()
        self._read_ahead: deque[Future[Any]] = deque()
        self._offset = self._requested_size = 0

    def seek(self, offset: int) -> None:
        self._offset = offset

    def read(self, length: int) -> bytes:
        if self._load.pattern != "sequential":
            return self._request_ranges([(self._offset, length)]).result()
        self._extend_read_ahead(self._offset + length + READ_AHEAD_TIME * self._load.rate)
        return self._read_ahead.popleft().result()

    def read_ranges(self, ranges: Ranges) -> list[bytes]:
        return [chunk.buffer for chunk in self._request_ranges(ranges).result()]

    def close(self) -> None:
        pass  # A synchronous close would wait for the slow server.

    def _extend_read_ahead(self, end_offset: float) -> None:
        while self._requested_size < min(end_offset, self._size):
            length = min(self._load.request_size, self._size - self._requested_size)
            self._read_ahead.append(self._request_ranges([(self._requested_size, length)]))
            self._requested_size += length
        if self._next_file is not None and end_offset > self._size:
            self._next_file._extend_read_ahead(end_offset - self._size)

    def _request_ranges(self, ranges: Ranges) -> Future[Any]:
        future: Future[Any] = Future()
        self._unsent.append((ranges, future))
        self._send_request()
        return future

    def _send_request(self) -> None:
        with self._lock:
            if not self._unsent or sum(source.pending_count for source in self._sources) >= PIPELINE_DEPTH:
                return
            source = min(self._sources, key=lambda each: (each.pending_count + 1) * each.service_time)
            if not source.pending_count:
                source.progress_time = time.monotonic()
            source.pending_count += 1
            ranges, future = self._unsent.popleft()
        callback = partial(self._handle_reply, source, future)
        if self._load.pattern == "sparse":
            source.file.vector_read(ranges, callback=callback)
        else:
            source.file.read(*ranges[0], callback=callback)

    def _handle_reply(self, source: Source, future: Future[Any], status: Any, response: Any, hosts: Any) -> None:
        with self._lock:
            now = time.monotonic()
            source.service_time = (source.service_time + now - source.progress_time) / 2
            source.pending_count, source.progress_time = source.pending_count - 1, now
        self._send_request()
        if status.ok:
            future.set_result(response)
        else:
            future.set_exception(OSError(status.message))


def _run_process(load: Load, addresses: dict[str, list[str]], start_time: float, index: int) -> Trace:
    """In XRootD's favor, all files are located and opened before the start."""
    paths, files, next_file = list_share(load, index), {}, None
    for path in reversed(paths):
        files[path] = next_file = MultiSourceFile(load, path, addresses[path], next_file)
    return run_worker(load, files.__getitem__, start_time, paths)


def run_workers(load: Load, addresses: dict[str, list[str]], start_time: float) -> list[Trace]:
    with multiprocessing.get_context("fork").Pool(load.worker_count) as pool:
        return pool.map(partial(_run_process, load, addresses, start_time), range(load.worker_count), chunksize=1)


if __name__ == "__main__":
    pickle.dump(run_workers(*pickle.load(sys.stdin.buffer)), sys.stdout.buffer)
