"""Paced workers, one process each, that check every byte and record their own waits."""

import itertools
import multiprocessing
import os
import random
import resource
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

import costage
from benchmarks.goodput.worker import SPARSE_EXTENT_SIZES, Pattern, Ranges
from costage.client.reading import InputFile
from costage.testbed.tape_content import matches_content
from costage.transfer.planner import ReadPlanner, ReadPolicy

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
    policy: ReadPolicy = field(default_factory=ReadPolicy)
    holds_gil: bool = False
    """Whether the workers process data with Python bytecode, instead of sleeping."""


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


def run_worker(load: Load, options: dict[str, str], start_time: float, index: int) -> Trace:
    """Process each request for `bytes / rate` seconds, and issue the next one meanwhile."""
    ReadPlanner.policy = load.policy
    generator = random.Random(f"{start_time} {index}")
    paths = generator.sample(sorted(load.sizes), len(load.sizes))
    client, trace, busy_until = costage.Client(**options), Trace(), start_time
    with tempfile.NamedTemporaryFile("w") as file_list:
        print(*paths, sep="\n", file=file_list, flush=True)
        os.environ["COSTAGE_FILE_LIST"] = file_list.name
        time.sleep(max(0.0, start_time - time.time()))
        for path in itertools.cycle(paths):
            with client.open(path) as file:
                for ranges in iterate_requests(load, file.size, generator):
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
                    if trace.duration >= load.duration:
                        trace.peak_memory = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
                        return trace
    raise AssertionError("the dataset is empty")


def run_workers(load: Load, options: dict[str, str], start_time: float) -> list[Trace]:
    """`options` are the arguments of each worker's `Client`."""
    with multiprocessing.get_context("fork").Pool(load.worker_count) as pool:
        arguments = [(load, options, start_time, index) for index in range(load.worker_count)]
        return pool.starmap(run_worker, arguments, chunksize=1)
