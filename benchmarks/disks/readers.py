"""Groups of worker processes that start together, as a job or outside one."""

import os
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

import costage
from benchmarks.disks import worker
from benchmarks.disks.cluster import CACHE_SITE, TIMEOUT, Dataset, UsageMeter, drop_page_caches
from benchmarks.goodput.worker import JobFile, WorkerResult
from costage.model.errors import CostageError
from costage.testbed import Testbed, wait_until

SPARSE_COVERAGE = 0.35
UNLIMITED_RATE = 1e15
PATTERNS = {
    "sequential": {"pattern": "sequential", "request_size": 2**20},
    "sparse": {"pattern": "scan", "coverage": SPARSE_COVERAGE},
    "random": {"pattern": "random", "request_size": 10**6},
}
INTERFACES = {"api": {}, "mount": {"client": "benchmarks.goodput.worker:load_mount", "reads_in_turn": True}}
_PYTHON_PATH = f"{Path(__file__).parents[2]}:{Path(costage.__file__).parents[1]}"
_START_TIMEOUT = 60.0


def build_job(dataset: Dataset, pattern: str, interface: str = "api", rate: float = worker.WORKER_RATE) -> JobFile:
    return JobFile(rate=rate, sizes=dataset, **PATTERNS[pattern], **INTERFACES[interface])


def _submit_job(job: JobFile, directory: Path, site: str, worker_count: int, dry_run: bool = False) -> int:
    # The placeholder makes costage mount the dataset.
    command = [sys.executable, "-m", worker.__name__, str(directory), *["{file_list}"] * job.reads_in_turn]
    options = {"site": site, "workers": worker_count, "rate": f"{job.rate:f}B/s", "time": f"{TIMEOUT}s"}
    options |= {"read_fraction": job.coverage} if job.pattern == "scan" else {}
    options |= {"directory": directory, "shared_directory": True}  # The workers coordinate through its files.
    environment = {**os.environ, "PYTHONPATH": _PYTHON_PATH}
    client = costage.Client()
    return client.submit(
        list(job.sizes), command, on_revoke="continue", environment=environment, dry_run=dry_run, **options
    ).id


def _find_admitted_count(job: JobFile, directory: Path, site: str) -> int:
    for worker_count in range(len(job.sizes), 1, -1):
        try:
            _submit_job(job, directory, site, worker_count, dry_run=True)
            return worker_count
        except costage.JobRefusedError:
            continue
    return 1


def _wait_for_job(job_id: int) -> bool:
    """Return whether the job's reservation was revoked."""
    status = costage.Client().get_job(job_id).wait(TIMEOUT)
    return status.state == "revoked" or any(notice.kind == "revoked" for notice in status.notices)


class Readers:
    """`submit_job` or `start_processes` returns as the workers begin to read, from empty page caches."""

    def __init__(self, testbed: Testbed, job: JobFile, site: str = CACHE_SITE, *, repeats_files: bool = False) -> None:
        self.results: list[WorkerResult] = []
        self.is_revoked = False
        self._testbed, self._job, self._site = testbed, job, site
        self._job_id: int | None = None
        self._directory = Path(tempfile.mkdtemp(prefix="readers-", dir=testbed.directory))
        (self._directory / worker.JOB_NAME).write_bytes(msgspec.json.encode(job))
        if repeats_files:
            (self._directory / worker.REPEAT_NAME).touch()

    def find_admitted_count(self) -> int:
        """Return the largest worker count, at most one for each file, that the broker does not refuse."""
        return self._testbed.run_function(self._site, _find_admitted_count, self._job, self._directory, self._site)

    def submit_job(self, worker_count: int) -> None:
        drop_page_caches(self._testbed)
        arguments = self._job, self._directory, self._site, worker_count
        self._job_id = self._testbed.run_function(self._site, _submit_job, *arguments)
        self._start_reading(worker_count)

    def start_processes(self, interpreter: str | Path = sys.executable, **environment: str) -> None:
        """Start a worker for each file, without a reservation."""
        drop_page_caches(self._testbed)
        for index, path in enumerate(self._job.sizes):
            file_list = self._directory / f"{index}.list"
            file_list.write_text(path + "\n")
            variables = {"PYTHONPATH": _PYTHON_PATH, "COSTAGE_FILE_LIST": str(file_list), **environment}
            command = [interpreter, "-m", worker.__name__, self._directory]
            self._testbed.start_command(self._site, command, env=variables, start_new_session=True)
        self._start_reading(len(self._job.sizes))

    def _list_files(self, suffix: str) -> list[Path]:
        return list(self._directory.glob(f"*{suffix}"))

    def _start_reading(self, worker_count: int) -> None:
        self._worker_count = worker_count
        try:
            wait_until(lambda: len(self._list_files(worker.READY_SUFFIX)) == worker_count, _START_TIMEOUT)
        except TimeoutError:
            raise CostageError(f"not all {worker_count} workers have started after {_START_TIMEOUT:g} s") from None
        self._meter = UsageMeter(self._testbed)
        (self._directory / worker.START_NAME).touch()

    def stop_reading(self) -> None:
        (self._directory / worker.STOP_NAME).touch()

    def is_finished(self) -> bool:
        return len(self._list_files(worker.RESULT_SUFFIX)) == self._worker_count

    def wait_for_results(self) -> None:
        """Raise CostageError if a read failed or returned a wrong byte."""
        wait_until(self.is_finished, TIMEOUT)
        paths = self._list_files(worker.RESULT_SUFFIX)
        self.results = [msgspec.json.decode(path.read_bytes(), type=WorkerResult) for path in paths]
        self.usage = self._meter.format_usage(self.verified_size)
        for result in self.results:
            if result.error or result.wrong_range_count:
                raise CostageError(f"a worker failed: {result}")
        if self._job_id is not None:
            self.is_revoked = self._testbed.run_function(self._site, _wait_for_job, self._job_id)

    @property
    def verified_size(self) -> int:
        return sum(result.verified_size for result in self.results)

    @property
    def run_time(self) -> float:
        return max(result.end_time for result in self.results) - min(result.start_time for result in self.results)

    @property
    def max_wait_fraction(self) -> float:
        return max(result.wait_fraction for result in self.results)

    def format_waits(self) -> str:
        fractions = sorted(result.wait_fraction for result in self.results)
        text = f"{len(fractions)} workers wait {fractions[-1]:.1%} (median {fractions[len(fractions) // 2]:.1%})"
        return text + ", revoked" * self.is_revoked


@contextmanager
def run_background_readers(testbed: Testbed, dataset: Dataset) -> Iterator[Readers]:
    """Run a job whose workers each read one file repeatedly. Its results are ready after the block."""
    readers = Readers(testbed, build_job(dataset, "sequential"), repeats_files=True)
    readers.submit_job(len(dataset))
    yield readers
    readers.stop_reading()
    readers.wait_for_results()


def verify_dataset(testbed: Testbed, site: str, dataset: Dataset) -> None:
    """Check every byte from `site`, and that this needs no recall."""
    event_count = len(testbed.read_tape_log())
    readers = Readers(testbed, build_job(dataset, "sequential", rate=UNLIMITED_RATE), site)
    readers.start_processes()
    readers.wait_for_results()
    if len(testbed.read_tape_log()) != event_count:
        raise CostageError(f"reading the cached files at {site} caused a recall")
