"""One unpaced reader that checks every byte. For XCache it runs in the interpreter of XRootD's environment.

Usage: python -m benchmarks.cached_reads.worker SPEC_JSON. After a warm-up it prints a line and waits for one.
"""

import functools
import itertools
import queue
import random
import socket
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import msgspec
from xxhash import xxh3_128_digest

import costage
from costage.testbed.tape_content import generate_content

REQUEST_SIZE = 2**20
EXTENT_COUNT = 96
EXTENT_SIZES = (1000, 30000)
EXTENT_SPAN = 32 * 2**20
WARM_UP_TIME = 0.5
COLD_SPARSE_REQUEST_COUNT = 40
"""These touch a fifth of the file, so most of their pages come from the disk."""

Ranges = list[tuple[int, int]]
Replies = Iterator[tuple[Ranges, Sequence[Any]]]


class WorkerSpec(msgspec.Struct, frozen=True):
    system: str
    address: str
    path: str
    size: int
    is_sparse: bool
    is_cold: bool
    depth: int
    """The number of requests that an XCache reader keeps outstanding."""
    duration: float


class WorkerResult(msgspec.Struct):
    byte_count: int = 0
    request_count: int = 0
    duration: float = 0.0
    cpu_time: float = 0.0


def list_requests(spec: WorkerSpec) -> list[Ranges]:
    if not spec.is_sparse:
        return [[(offset, REQUEST_SIZE)] for offset in range(0, spec.size, REQUEST_SIZE)]
    generator = random.Random(spec.path)
    requests = []
    for _ in range(COLD_SPARSE_REQUEST_COUNT if spec.is_cold else 500):
        lengths = [generator.randint(*EXTENT_SIZES) for _ in range(EXTENT_COUNT)]
        gaps = sorted(generator.randrange(EXTENT_SPAN - sum(lengths)) for _ in lengths)
        starts = itertools.accumulate(lengths[:-1], initial=generator.randrange(spec.size - EXTENT_SPAN))
        requests.append([(start + gap, length) for start, gap, length in zip(starts, gaps, lengths, strict=True)])
    return requests


def read_costage(spec: WorkerSpec, requests: Iterator[Ranges]) -> Replies:
    with costage.open(spec.path) as file:
        for ranges in requests:
            yield ranges, file.read_ranges(ranges) if spec.is_sparse else [file.pread(*ranges[0])]


def read_xcache(spec: WorkerSpec, requests: Iterator[Ranges]) -> Replies:
    from XRootD import client

    def start_request(ranges: Ranges) -> Callable[[], Any]:
        call = (
            functools.partial(file.vector_read, ranges) if spec.is_sparse else functools.partial(file.read, *ranges[0])
        )
        if spec.depth == 1:
            return call
        outcomes: queue.SimpleQueue[Any] = queue.SimpleQueue()
        call(callback=lambda status, response, _: outcomes.put((status, response)))
        return outcomes.get

    def finish_request() -> tuple[Ranges, Sequence[Any]]:
        ranges, get_outcome = pending.popleft()
        status, response = get_outcome()
        assert status.ok, status.message
        return ranges, [chunk.buffer for chunk in response] if spec.is_sparse else [response]

    pending: deque[tuple[Ranges, Callable[[], Any]]] = deque()
    with client.File() as file:
        status, _ = file.open(f"root://{spec.address}/{spec.path}", client.flags.OpenFlags.READ)
        assert status.ok, status.message
        try:
            for new_ranges in requests:
                pending.append((new_ranges, start_request(new_ranges)))
                if len(pending) == spec.depth:
                    yield finish_request()
            while pending:
                yield finish_request()
        finally:
            for _, get_outcome in pending:
                get_outcome()


def read_socket(spec: WorkerSpec, requests: Iterator[Ranges]) -> Replies:
    host, _, port = spec.address.partition(":")
    buffer = memoryview(bytearray(REQUEST_SIZE))
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(spec.path.encode())
        for ranges in requests:
            yield ranges, [buffer[: connection.recv_into(buffer, 0, socket.MSG_WAITALL)]]


def check_replies(digests: dict[tuple[int, int], bytes], replies: Replies, duration: float) -> WorkerResult:
    result = WorkerResult()
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    for ranges, chunks in replies:
        for (offset, length), data in zip(ranges, chunks, strict=True):
            assert xxh3_128_digest(data) == digests[offset, length], f"wrong bytes at {offset=}"
            result.byte_count += length
        result.request_count += 1
        result.duration = time.monotonic() - start_time
        if result.duration >= duration:
            break
    result.cpu_time = time.process_time() - start_cpu_time
    return result


def run_worker(spec: WorkerSpec) -> None:
    read_requests = {"costage": read_costage, "xcache": read_xcache, "socket": read_socket}[spec.system]
    requests = list_requests(spec)
    # Comparing the bytes themselves would take as long as receiving them, and hide the difference between systems.
    digests = {each: xxh3_128_digest(generate_content(spec.path, *each)) for ranges in requests for each in ranges}
    replies = read_requests(spec, itertools.cycle(requests))
    check_replies(digests, replies, WARM_UP_TIME)
    if spec.is_cold:
        replies = read_requests(spec, iter(requests))
        time.sleep(WARM_UP_TIME)  # The warm-up's read-ahead must end before the eviction.
    print("ready", flush=True)
    sys.stdin.readline()
    print(msgspec.json.encode(check_replies(digests, replies, spec.duration)).decode(), flush=True)


if __name__ == "__main__":
    run_worker(msgspec.json.decode(sys.argv[1], type=WorkerSpec))
