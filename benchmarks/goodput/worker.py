"""A process of a benchmark job: paced workers that check every byte and measure their own waiting.

Usage: python -m benchmarks.goodput.worker [PATH...], with a `JobFile` in $GOODPUT_JOB. The paths default to those of
$COSTAGE_FILE_LIST. The process writes one output file, and prints its `WorkerResult`s as JSON Lines.
"""

import itertools
import math
import os
import pkgutil
import signal
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import Protocol

import msgspec

import costage
from benchmarks.goodput import access
from benchmarks.goodput.access import Pattern, Ranges
from costage.model.shares import split_shares
from costage.testbed.tape_content import generate_content, matches_content

JOB_VARIABLE = "GOODPUT_JOB"
OUTPUT_SUFFIX = ".out"
OUTPUT_CHUNK_SIZE = 2**22


class InputFile(Protocol):
    def seek(self, offset: int, /) -> object: ...
    def read(self, length: int, /) -> bytes: ...
    def read_ranges(self, ranges: Ranges, /) -> Sequence[bytes]: ...
    def close(self) -> None: ...


OpenFunction = Callable[[str], InputFile]


class JobFile(msgspec.Struct, frozen=True):
    """What a job's processes need to know. `workload.Job` explains the fields."""

    pattern: Pattern
    rate: float
    sizes: dict[str, int]
    client: str = "benchmarks.goodput.worker:load_api"
    """A function of the job that returns an `OpenFunction`."""
    request_size: int = access.REQUEST_SIZE
    coverage: float = 1.0
    scan_count: int = 1
    reads_in_turn: bool = False
    output_fraction: float = 0.0
    addresses: dict[str, list[str]] = {}
    """For a peer's client: by path, the servers to try."""

    def compute_output_size(self, paths: Iterable[str]) -> int:
        """It is a sum over files, so a job's total does not depend on how a system groups them."""
        fraction = self.output_fraction * self.coverage * self.scan_count
        return sum(math.floor(self.sizes[path] * fraction) + 1 for path in paths)


class WorkerResult(msgspec.Struct):
    """The measurements of one share, or of one task."""

    start_time: float
    """Unix time."""
    duration: float = 0.0
    wait_time: float = 0.0
    first_wait_time: float = 0.0
    """The part of `wait_time` before the first request completed."""
    verified_size: int = 0
    wrong_range_count: int = 0
    error: str = ""
    first_path: str = ""
    """Identifies the task, which may run more than once."""
    slot: str = ""
    """Under Slurm, the allocation and the rank in it."""

    @property
    def wait_fraction(self) -> float:
        return self.wait_time / self.duration if self.duration else 0.0

    @property
    def end_time(self) -> float:
        return self.start_time + self.duration


class MountedFile:
    def __init__(self, mount_directory: str, path: str) -> None:
        self._file = open(mount_directory + path, "rb", buffering=0)  # noqa: SIM115
        self.seek, self.read, self.close = self._file.seek, self._file.read, self._file.close

    def read_ranges(self, ranges: Ranges) -> list[bytes]:
        return [os.pread(self._file.fileno(), length, offset) for offset, length in ranges]

    def drop_cached_pages(self, end_offset: int) -> None:
        """A real dataset is far larger than memory, so a later scan must not find these pages."""
        os.posix_fadvise(self._file.fileno(), 0, end_offset, os.POSIX_FADV_DONTNEED)


def load_api(job: JobFile) -> OpenFunction:
    """Import the read path before the clock starts: an import is start-up time, not a wait for data."""
    with suppress(costage.PathIsDirectoryError, costage.PathNotFoundError):
        costage.open("/")
    return costage.open


def load_mount(job: JobFile) -> OpenFunction:
    return partial(MountedFile, os.environ["COSTAGE_MOUNT"])


def _read_request(job: JobFile, file: InputFile, ranges: Ranges) -> Sequence[bytes]:
    if job.pattern in ("sparse", "scan"):
        return file.read_ranges(ranges)
    file.seek(ranges[0][0])
    return [file.read(ranges[0][1])]


def _plan_requests(job: JobFile, paths: Iterable[str]) -> Iterator[tuple[int, str, Ranges]]:
    """Yield each request with the number of the files opened before its own."""
    for index, path in enumerate(itertools.chain(*itertools.tee(paths, job.scan_count))):
        if job.pattern == "scan":
            requests = access.iterate_scan_requests(f"{path} {index} {job.coverage}", job.sizes[path], job.coverage)
        else:
            requests = access.iterate_requests(job.pattern, path, job.sizes[path], job.request_size)
        yield from ((index, path, ranges) for ranges in requests)


def run_worker(
    job: JobFile, open_file: OpenFunction, paths: Iterable[str], should_stop: Callable[[], bool] = lambda: False
) -> WorkerResult:
    """Process each request for `bytes / rate` seconds. Unless `reads_in_turn`, issue the next one meanwhile."""
    result = WorkerResult(time.time())
    start_time = busy_until = time.monotonic()
    open_index = None
    try:
        with ExitStack() as open_files:
            for index, path, ranges in _plan_requests(job, paths):
                if job.reads_in_turn:
                    time.sleep(max(busy_until - time.monotonic(), 0))
                # The worker's own delays are not waits for data.
                busy_until = max(busy_until, time.monotonic())
                if should_stop():
                    break
                if index != open_index:
                    result.first_path = result.first_path or path
                    open_files.close()
                    open_index, file = index, open_files.enter_context(closing(open_file(path)))
                parts = _read_request(job, file, ranges)
                wait_time = time.monotonic() - busy_until
                time.sleep(max(-wait_time, 0))
                result.wait_time += max(wait_time, 0)
                result.first_wait_time = result.first_wait_time or result.wait_time
                busy_until += max(wait_time, 0) + sum(length for _, length in ranges) / job.rate
                for (offset, length), part in zip(ranges, parts, strict=True):
                    if len(part) == length and matches_content(path, offset, part):
                        result.verified_size += length
                    else:
                        result.wrong_range_count += 1
                if job.pattern == "scan" and isinstance(file, MountedFile):
                    file.drop_cached_pages(sum(ranges[-1]))
    except (Exception, KeyboardInterrupt) as error:
        result.error = repr(error)
        result.wait_time += max(time.monotonic() - busy_until, 0)
    time.sleep(max(busy_until - time.monotonic(), 0))
    result.duration = time.monotonic() - start_time
    return result


def _write_output(name: str, size: int) -> None:
    with open(name, "wb") as file:
        for offset in range(0, size, OUTPUT_CHUNK_SIZE):
            file.write(generate_content(name, offset, min(OUTPUT_CHUNK_SIZE, size - offset)))


def parse_results(output: bytes) -> list[WorkerResult]:
    return msgspec.json.Decoder(WorkerResult).decode_lines(output)


def run_process(arguments: list[str]) -> int:
    job = msgspec.json.decode(os.environ[JOB_VARIABLE], type=JobFile)
    paths = [argument.removeprefix(os.environ.get("COSTAGE_MOUNT", "")) for argument in arguments]
    paths = paths or Path(os.environ["COSTAGE_FILE_LIST"]).read_text().splitlines()
    open_file = pkgutil.resolve_name(job.client)(job)
    shares = split_shares([job.sizes[path] for path in paths], [1] * int(os.environ.get("COSTAGE_WORKER_THREADS", 1)))
    # A revoked worker still reports its waiting.
    signal.signal(signal.SIGTERM, signal.default_int_handler if len(shares) == 1 else signal.SIG_IGN)
    with ThreadPoolExecutor(len(shares)) as pool:
        map_shares = map if len(shares) == 1 else pool.map
        results = list(map_shares(lambda share: run_worker(job, open_file, [paths[index] for index in share]), shares))
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    for result in results:
        if "SLURM_JOB_ID" in os.environ:
            result.slot = f"{os.environ['SLURM_JOB_ID']}.{os.environ['SLURM_PROCID']}"
        print(msgspec.json.encode(result).decode(), flush=True)
    if any(result.error or result.wrong_range_count for result in results):
        return 1
    _write_output(f"{Path(*paths[:1]).stem}-{os.getpid()}{OUTPUT_SUFFIX}", job.compute_output_size(paths))
    return 0


if __name__ == "__main__":
    sys.exit(run_process(sys.argv[1:]))
