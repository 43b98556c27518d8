"""Paced workers that check every byte and record their own waits."""

import importlib
import itertools
import multiprocessing
import os
import random
import resource
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field
from functools import partial

import costage
from benchmarks.goodput import access
from benchmarks.goodput.access import SPARSE_EXTENT_SIZES, Pattern, Ranges
from benchmarks.goodput.worker import InputFile
from costage.testbed.tape_content import matches_content

PATTERNS: list[Pattern] = ["sequential", "random", "sparse"]
SPARSE_SPAN_FACTOR = 20
"""The extents of a sparse request lie within this many times its size."""


@dataclass(frozen=True)
class Load:
    sizes: dict[str, int]
    worker_count: int
    rate: float
    duration: float
    pattern: Pattern = "sequential"
    request_size: int = 2**20
    holds_gil: bool = False
    """Whether the workers process data with Python bytecode, instead of sleeping."""
    thread_count: int = 1
    """The workers in each process."""
    reads_bytes_once: bool = False
    """Whether random and sparse workers read each byte once, instead of drawing their requests independently."""


@dataclass
class Trace:
    """Times are seconds since the common start."""

    waits: list[tuple[float, float]] = field(default_factory=list)
    """The end time and the duration of each wait."""
    latencies: list[float] = field(default_factory=list)
    byte_count: int = 0
    duration: float = 0.0
    peak_memory: int = 0

    @property
    def wait_fraction(self) -> float:
        return sum(duration for _, duration in self.waits) / self.duration


def iterate_requests(load: Load, size: int, generator: random.Random) -> Iterator[Ranges]:
    if load.reads_bytes_once:
        yield from access.iterate_requests(load.pattern, str(generator.random()), size, load.request_size)
        return
    for offset in range(0, size, load.request_size):
        if load.pattern == "sequential":
            yield [(offset, min(load.request_size, size - offset))]
        elif load.pattern == "random":
            yield [(generator.randrange(size - load.request_size + 1), load.request_size)]
        else:
            extent_count = round(2 * load.request_size / sum(SPARSE_EXTENT_SIZES))
            span = min(SPARSE_SPAN_FACTOR * load.request_size, size)
            start, stride = generator.randrange(size - span + 1), SPARSE_EXTENT_SIZES[1]
            offsets = sorted(generator.sample(range(start, start + span - stride, stride), extent_count))
            yield [(extent_offset, generator.randint(*SPARSE_EXTENT_SIZES)) for extent_offset in offsets]


def read_request(load: Load, file: InputFile, ranges: Ranges) -> list[bytes]:
    if load.pattern == "sparse":
        return file.read_ranges(ranges)
    file.seek(ranges[0][0])
    return [file.read(ranges[0][1])]


def process_until(load: Load, end_time: float) -> None:
    while load.holds_gil and time.time() < end_time:
        pass
    time.sleep(max(0.0, end_time - time.time()))


def run_worker(load: Load, open_file: Callable[[str], InputFile], start_time: float, paths: list[str]) -> Trace:
    """Process each request for `bytes / rate` seconds, and issue the next one meanwhile."""
    generator, trace, busy_until = random.Random(), Trace(), start_time
    time.sleep(max(start_time - time.time(), 0.0))
    for path in paths:
        with closing(open_file(path)) as file:
            for ranges in iterate_requests(load, load.sizes[path], generator):
                # A sequential worker finishes its share, so that no read-ahead is left over.
                if load.pattern != "sequential" and trace.byte_count > load.rate * load.duration:
                    break
                issue_time = time.time()
                parts = read_request(load, file, ranges)
                now = time.time()
                trace.latencies.append(now - issue_time)
                if now > busy_until:
                    trace.waits.append((now - start_time, now - busy_until))
                for (offset, length), part in zip(ranges, parts, strict=True):
                    if len(part) != length or not matches_content(path, offset, part):
                        raise AssertionError(f"{path}: wrong bytes in the range with {offset=} and {length=}")
                process_until(load, busy_until)
                trace.byte_count += sum(map(len, parts))
                busy_until = max(now, busy_until) + sum(map(len, parts)) / load.rate
                if load.holds_gil:
                    # One thread cannot both execute bytecode and wait for the next request.
                    process_until(load, busy_until)
    trace.duration = busy_until - start_time
    trace.peak_memory = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
    return trace


def list_share(load: Load, worker_index: int) -> list[str]:
    """Return files for about `load.duration`. At any time the workers read different files, if there are enough."""
    paths = sorted(load.sizes)
    file_count = max(1, round(load.rate * load.duration / load.sizes[paths[0]]))
    return [paths[(worker_index + 41 * index) % len(paths)] for index in range(file_count)]


def _run_process(load: Load, options: dict[str, str], start_time: float, first_index: int) -> list[Trace]:
    shares = [list_share(load, first_index + index) for index in range(load.thread_count)]
    with tempfile.NamedTemporaryFile("w") as file_list, ThreadPoolExecutor(load.thread_count) as pool:
        print(*dict.fromkeys(itertools.chain(*shares)), sep="\n", file=file_list, flush=True)
        os.environ.update(COSTAGE_FILE_LIST=file_list.name, COSTAGE_WORKER_THREADS=str(load.thread_count))
        client = costage.Client(**options)
        # As for the peer, locations are resolved before the run. This requests no data.
        client.open(shares[0][0]).close()
        return list(pool.map(partial(run_worker, load, client.open, start_time), shares))


def run_workers(load: Load, options: dict[str, str], start_time: float) -> list[Trace]:
    """`options` are the arguments of each worker's `Client`."""
    importlib.import_module("costage.client.read.file")  # An import is start-up time, not a wait for data.
    first_indexes = range(0, load.worker_count, load.thread_count)
    with multiprocessing.get_context("fork").Pool(len(first_indexes)) as pool:
        results = pool.map(partial(_run_process, load, options, start_time), first_indexes, chunksize=1)
    return [trace for traces in results for trace in traces]
