"""Samples of the counters of shapers, interfaces, disks and processors. None comes from the system under test."""

import os
import re
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress

import psutil

from benchmarks.goodput.record import Sample
from costage.testbed.hard_disk import HardDisk

SAMPLE_INTERVAL = 2.0
_ROLE_PATTERNS = {
    "disk models": "hard_disk_model",
    "link shapers": "^forwarder",
    "block servers": "(^|--name )server-",
    "movers": "(^|--name )mover-",
    "control plane": "(^|--name )(agent-|broker-|etcd)",
    "XRootD servers": "^xrootd",
    "workers": r"goodput\.worker",
    "mounts": "costage mount",
    "job supervisors": r"costage[./]worker",
}


def _measure_directory(path: str) -> int:
    """Return the allocated bytes of the files below `path`, which may be deleted meanwhile."""
    size = 0
    with suppress(OSError):
        if os.path.ismount(path):  # A walk would use the modelled disk's time.
            return psutil.disk_usage(path).used
        with os.scandir(path) as entries:
            for entry in entries:
                with suppress(FileNotFoundError):
                    size += _measure_directory(entry.path) if entry.is_dir() else entry.stat().st_blocks * 512
    return size


class MachineSampler:
    def __init__(self, cache_sites: dict[str, str], disks: dict[str, HardDisk]) -> None:
        """`cache_sites` has the site of each cache directory."""
        self._cache_sites = cache_sites
        self._disks = disks
        self._process_times: dict[tuple[int, float], tuple[str, float]] = {}
        """By process id and start time, the role and the last processor time seen."""

    def _measure_cpu_times(self) -> dict[str, float]:
        """Kernel threads, and a process's time after its last sample, count as `other`."""
        for process in psutil.process_iter(["name", "cmdline", "cpu_times", "create_time"]):
            description = " ".join([process.info["name"] or "", *(process.info["cmdline"] or ())])
            role = next((role for role, pattern in _ROLE_PATTERNS.items() if re.search(pattern, description)), None)
            if role and (times := process.info["cpu_times"]):
                self._process_times[process.pid, process.info["create_time"]] = role, times.user + times.system
        totals: dict[str, float] = {}
        for role, cpu_time in self._process_times.values():
            totals[role] = totals.get(role, 0.0) + cpu_time
        times = psutil.cpu_times()
        return totals | {"other": times.user + times.nice + times.system + times.softirq - sum(totals.values())}

    def take_sample(self, link_sizes: dict[str, int], interface_sizes: dict[str, int]) -> Sample:
        now, disks = time.time(), {name: disk.get_counters() for name, disk in self._disks.items()}
        received_sizes, cache_sizes = Counter[str](), Counter[str]()
        for link, size in link_sizes.items():
            received_sizes[link.split()[1]] += size
        for directory, site in self._cache_sites.items():
            cache_sizes[site] += _measure_directory(directory)
        cpu_fraction, cpu_times = psutil.cpu_percent() / 100, self._measure_cpu_times()
        return Sample(
            now, dict(received_sizes), dict(cache_sizes), cpu_fraction, cpu_times, link_sizes, interface_sizes, disks
        )


def iterate_samples(
    take_sample: Callable[[], Sample], start_time: float, finished: threading.Event
) -> Iterator[Sample]:
    sample_time = start_time
    while not finished.wait(sample_time - time.time()):
        yield take_sample()
        sample_time += SAMPLE_INTERVAL


def merge_samples(samples: Sequence[Sample]) -> Sample:
    """Combine the samples that several machines took at one time."""

    def add_counters(name: str) -> dict[str, int]:
        return dict(sum((Counter(getattr(sample, name)) for sample in samples), Counter()))

    names = ("received_sizes", "cache_sizes", "cpu_times", "link_sizes", "interface_sizes")
    return Sample(
        time=min(sample.time for sample in samples),
        cpu_fraction=max(sample.cpu_fraction for sample in samples),
        disks={name: counters for sample in samples for name, counters in sample.disks.items()},
        exited_processes=[name for sample in samples for name in sample.exited_processes],
        **{name: add_counters(name) for name in names},
    )
