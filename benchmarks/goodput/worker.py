"""A process of a benchmark job: paced workers, as threads, that check every byte and measure their own waiting.

Usage: python -m benchmarks.goodput.worker JOB_FILE, with the environment that costage gives a worker.
"""

import os
import pkgutil
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Protocol

import msgspec

from benchmarks.goodput.access import REQUEST_SIZE, Pattern, Ranges, iterate_requests
from costage.model.shares import split_shares
from costage.testbed.tape_content import matches_content

OUTPUT_NAME = "result.json"


class InputFile(Protocol):
    def seek(self, offset: int, /) -> object: ...
    def read(self, length: int, /) -> bytes: ...
    def read_ranges(self, ranges: Ranges, /) -> Sequence[bytes]: ...
    def close(self) -> None: ...


class JobFile(msgspec.Struct, frozen=True):
    """What a job's processes need to know. Each writes its results to the same directory."""

    pattern: Pattern
    rate: float
    sizes: dict[str, int]
    open_function: str = "costage:open"
    preloaded_modules: tuple[str, ...] = ("costage.client.reading",)
    """Imported before the clock starts, because an import is start-up time, not a wait for data."""
    request_size: int = REQUEST_SIZE


class WorkerResult(msgspec.Struct):
    start_time: float
    """Unix time."""
    duration: float = 0.0
    wait_time: float = 0.0
    first_wait_time: float = 0.0
    """The part of `wait_time` before the first request completed."""
    verified_size: int = 0
    wrong_range_count: int = 0
    error: str = ""

    @property
    def wait_fraction(self) -> float:
        return self.wait_time / self.duration if self.duration else 0.0


def _read_requests(
    job: JobFile, open_file: Callable[[str], InputFile], paths: list[str]
) -> Iterator[tuple[str, Ranges, Sequence[bytes]]]:
    for path in paths:
        with closing(open_file(path)) as file:
            for ranges in iterate_requests(job.pattern, path, job.sizes[path], job.request_size):
                if job.pattern == "sparse":
                    yield path, ranges, file.read_ranges(ranges)
                else:
                    file.seek(ranges[0][0])
                    yield path, ranges, [file.read(ranges[0][1])]


def run_worker(job: JobFile, open_file: Callable[[str], InputFile], paths: list[str]) -> WorkerResult:
    """Process each request for `bytes / rate` seconds, and issue the next one meanwhile."""
    result = WorkerResult(time.time())
    start_time = busy_until = time.monotonic()
    try:
        for path, ranges, parts in _read_requests(job, open_file, paths):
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
    except Exception as error:
        result.error = repr(error)
        result.wait_time += max(time.monotonic() - busy_until, 0)
    time.sleep(max(busy_until - time.monotonic(), 0))
    result.duration = time.monotonic() - start_time
    return result


def get_result_path(job_path: Path, process_index: int) -> Path:
    return job_path.with_suffix(f".{process_index}.json")


def run_process(job_path: Path) -> int:
    job = msgspec.json.decode(job_path.read_bytes(), type=JobFile)
    open_file, *_ = map(pkgutil.resolve_name, (job.open_function, *job.preloaded_modules))
    paths = Path(os.environ["COSTAGE_FILE_LIST"]).read_text().splitlines()
    shares = split_shares([job.sizes[path] for path in paths], [1] * int(os.environ["COSTAGE_WORKER_THREADS"]))
    with ThreadPoolExecutor(len(shares)) as pool:
        results = list(pool.map(lambda share: run_worker(job, open_file, [paths[index] for index in share]), shares))
    # One copy becomes the job's output; the runner compares it with the other, which exists even if the job fails.
    for path in (Path(OUTPUT_NAME), get_result_path(job_path, int(os.environ["COSTAGE_WORKER_INDEX"]))):
        path.write_bytes(msgspec.json.encode(results))
    return int(any(result.error or result.wrong_range_count for result in results))


if __name__ == "__main__":
    sys.exit(run_process(Path(sys.argv[1])))
