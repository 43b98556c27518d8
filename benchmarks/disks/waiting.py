"""The waiting of a job's workers under faults, and the CPU time of their reads."""

import itertools
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

import psutil

from benchmarks.disks.cluster import CACHE_SITE, ROUND_TRIP, Dataset, Options, build_dataset, start_cache
from benchmarks.disks.readers import Readers, build_job
from benchmarks.disks.worker import WORKER_RATE
from benchmarks.goodput.worker import JobFile
from costage.testbed import Link, Site, Testbed, wait_until

FAULTS = ("none", "slow-disk", "slow-interface", "paused-server", "host-down")
REMOTE_SITE = "remote"
REMOTE_LOSS = 0.001
_FAULT_START_FRACTION = 0.1
_CALIBRATION_TIME = 2.0


@contextmanager
def _inject_fault(testbed: Testbed, fault: str) -> Iterator[None]:
    server, faults = testbed.list_processes("blockserver", CACHE_SITE)[-1], testbed.faults
    with ExitStack() as stack:
        if fault == "slow-disk":
            faults.slow_disk(server.name)
            stack.callback(faults.restore_disk_speed, server.name)
        elif fault == "slow-interface":
            faults.slow_server(server.host)
            stack.callback(faults.restore_server, server.host)
        elif fault == "paused-server":
            faults.pause_process(server.name)
            stack.callback(faults.resume_process, server.name)
        elif fault == "host-down":
            # The partition keeps the host's kernel from resetting connections.
            faults.partition_network(server.host)
            faults.kill_process(server.host)
            stack.callback(faults.restart_process, server.host)
            stack.callback(faults.heal_network)
        yield


def _let_readers_run(readers: Readers, duration: float) -> None:
    with suppress(TimeoutError):
        wait_until(readers.is_finished, duration)


def _find_admitted_count(testbed: Testbed, job: JobFile, site: str) -> int:
    """A small job runs first, so that a broker that measures the cost of a user's reads knows it."""
    readers = Readers(testbed, job, site)
    readers.submit_job(1)
    _let_readers_run(readers, _CALIBRATION_TIME)
    readers.stop_reading()
    readers.wait_for_results()
    return readers.find_admitted_count()


def _measure_cases(options: Options, testbed: Testbed, dataset: Dataset, site: str) -> str:
    duration, cases = options.file_size / WORKER_RATE, []
    for pattern, interface in itertools.product(options.patterns, options.interfaces):
        job = build_job(dataset, pattern, interface)
        worker_count = _find_admitted_count(testbed, job, site)
        for fault in options.faults:
            cases.append(readers := Readers(testbed, job, site))
            readers.submit_job(worker_count)
            _let_readers_run(readers, _FAULT_START_FRACTION * duration)
            with _inject_fault(testbed, fault):
                _let_readers_run(readers, (1 - _FAULT_START_FRACTION) * duration)
                readers.stop_reading()
            readers.wait_for_results()
            print(f"{pattern}, {interface}, {fault}: {readers.format_waits()}; {readers.usage}")
            testbed.wait_until_ready()
    revoked_count = sum(readers.is_revoked for readers in cases)
    wait_fraction = max(readers.max_wait_fraction for readers in cases)
    return f"{revoked_count} of {len(cases)} jobs revoked; slowest worker's wait: {wait_fraction:.1%}"


def measure_local_waits(options: Options) -> str:
    """The largest job that the broker admits reads for the time of one file, under each fault."""
    dataset = build_dataset("data", options.file_count, options.file_size)
    with start_cache(options, dataset) as testbed:
        return _measure_cases(options, testbed, dataset, CACHE_SITE)


def measure_remote_waits(options: Options) -> str:
    """The same at a site without a cache, 30 ms away, with 0.1% loss."""
    dataset = build_dataset("data", options.file_count, options.file_size)
    link = Link((CACHE_SITE, REMOTE_SITE), round_trip=ROUND_TRIP, rate=options.link_rate, loss=REMOTE_LOSS)
    with start_cache(options, dataset, Site(REMOTE_SITE, len(dataset)), links=(link,)) as testbed:
        return _measure_cases(options, testbed, dataset, REMOTE_SITE)


def _sum_cpu_times(testbed: Testbed, role: str) -> float:
    """Return the CPU time of all processes on the hosts of `role`. The agent's host runs the workers."""
    namespaces = {os.readlink(f"/proc/{process.pid}/ns/net") for process in testbed.list_processes(role, CACHE_SITE)}
    total_time = 0.0
    for process in psutil.process_iter():
        with suppress(OSError, psutil.Error):
            if os.readlink(f"/proc/{process.pid}/ns/net") in namespaces:
                total_time += sum(process.cpu_times()[:2])
    return total_time


def measure_cpu_time(options: Options) -> str:
    """The CPU time of the hosts of the servers and of paced sequential workers, in the middle half of a job."""
    dataset, duration = build_dataset("data", options.file_count, options.file_size), options.file_size / WORKER_RATE
    ((pattern, interface),) = itertools.product(options.patterns, options.interfaces)
    with start_cache(options, dataset) as testbed:
        readers = Readers(testbed, build_job(dataset, pattern, interface))
        readers.submit_job(len(dataset))
        samples = []
        for delay in (duration / 4, duration / 2):
            time.sleep(delay)
            samples.append((time.monotonic(), _sum_cpu_times(testbed, "blockserver"), _sum_cpu_times(testbed, "agent")))
        readers.wait_for_results()
    window, server_time, client_time = (last - first for first, last in zip(*samples, strict=True))
    gigabytes = window * sum(result.verified_size / result.duration for result in readers.results) / 1e9
    print(f"{readers.format_waits()}; {readers.usage}")
    return (
        f"CPU s/GB: servers {server_time / gigabytes:.2f}, clients {client_time / gigabytes:.2f}, "
        f"total {(server_time + client_time) / gigabytes:.2f}"
    )
