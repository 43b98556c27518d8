"""Run one benchmark on modelled hard disks, check every byte, and print its figure last. It needs root."""

import argparse
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from benchmarks.disks import shifting, throughput, waiting, writing
from benchmarks.disks.cluster import Options
from benchmarks.disks.readers import INTERFACES, PATTERNS
from benchmarks.xrootd import get_executable
from costage.model.errors import CostageError
from costage.model.units import parse_rate, parse_size

SYSTEMS = ("xrootd", "costage")
HOST_COUNT = 5


class Benchmark(NamedTuple):
    measure: Callable[[Options], str]
    summary: str
    disk_count: int = 10
    files_per_disk: float = 2
    file_count: int | None = None
    """Replaces `files_per_disk`."""
    file_size: str = "1GB"
    link_rate: str = "625MB/s"
    systems: tuple[str, ...] = ("costage",)
    patterns: tuple[str, ...] = ("sequential",)
    interfaces: tuple[str, ...] = ("api",)
    faults: tuple[str, ...] = ()


_WAIT_CASES = {
    "patterns": ("sequential", "sparse"),
    "interfaces": tuple(INTERFACES),
    "faults": ("slow-disk", "slow-interface", "host-down"),
}
BENCHMARKS = {
    "sequential": Benchmark(throughput.measure_disk_rate, "rate of a disk with two readers", systems=SYSTEMS),
    "sparse": Benchmark(
        throughput.measure_disk_rate, "the same for 35%% of each file", systems=SYSTEMS, patterns=("sparse",)
    ),
    "straggler": Benchmark(
        throughput.measure_straggler_run_time,
        "run time of a job beside a slow disk",
        disk_count=40,
        files_per_disk=2.5,
        file_size="500MB",
        systems=SYSTEMS,
    ),
    "waiting": Benchmark(
        waiting.measure_local_waits, "wait at the admitted load, under faults", files_per_disk=4, **_WAIT_CASES
    ),
    "remote": Benchmark(
        waiting.measure_remote_waits, "the same over a lossy link", file_count=12, link_rate="250MB/s", **_WAIT_CASES
    ),
    "random": Benchmark(
        waiting.measure_local_waits,
        "wait of random readers at the admitted load",
        files_per_disk=4,
        patterns=("random",),
        faults=("slow-disk", "paused-server"),
    ),
    "shifting": Benchmark(
        shifting.measure_shifts,
        "wait of readers that move to another site's disks and back",
        disk_count=4,
        file_count=3,
        file_size="1500MB",
        interfaces=tuple(INTERFACES),
        faults=("none",),
    ),
    "cpu": Benchmark(waiting.measure_cpu_time, "CPU time of paced reads", files_per_disk=1.5),
    "staging": Benchmark(writing.measure_staging, "rate from tape, beside readers", file_count=8, file_size="2GB"),
    "fill": Benchmark(writing.measure_fill, "rate of one file between sites", file_count=1, file_size="2GB"),
    "outputs": Benchmark(writing.measure_outputs, "rate of concurrent saves", file_size="500MB"),
    "rebuild": Benchmark(writing.measure_rebuild, "rate of a lost disk's rebuild", disk_count=20, files_per_disk=1),
}


def _parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python -m benchmarks.disks", description=__doc__)
    subparsers = parser.add_subparsers(dest="name", required=True)
    for name, benchmark in BENCHMARKS.items():
        subparser = subparsers.add_parser(name, help=benchmark.summary, description=benchmark.measure.__doc__)
        subparser.add_argument("--disk-count", type=_parse_count, help="at a site; default %(default)s")
        subparser.add_argument("--disks-per-host", type=_parse_count, help=f"by default for {HOST_COUNT} hosts")
        file_count_text = benchmark.file_count or f"{benchmark.files_per_disk} for each disk"
        subparser.add_argument("--file-count", type=_parse_count, help=f"default {file_count_text}")
        subparser.add_argument("--file-size", type=parse_size, help="default %(default)s")
        subparser.add_argument("--link-rate", type=parse_rate, help="default %(default)s")
        subparser.add_argument("--directory", type=Path, default="/dev/shm", help="for the disks' images")
        if benchmark.systems == SYSTEMS:
            subparser.add_argument("--systems", nargs="+", choices=SYSTEMS)
        if benchmark.faults:
            subparser.add_argument("--patterns", nargs="+", choices=PATTERNS)
            subparser.add_argument("--interfaces", nargs="+", choices=INTERFACES)
            subparser.add_argument("--faults", nargs="+", choices=waiting.FAULTS)
        defaults = benchmark._asdict()
        subparser.set_defaults(**{key: defaults[key] for key in defaults.keys() & Options.__annotations__})
    return parser


def main() -> None:
    arguments = build_parser().parse_args()
    benchmark = BENCHMARKS[vars(arguments).pop("name")]
    arguments.file_count = arguments.file_count or round(benchmark.files_per_disk * arguments.disk_count)
    arguments.disks_per_host = arguments.disks_per_host or max(arguments.disk_count // HOST_COUNT, 1)
    sys.stdout.reconfigure(line_buffering=True)
    try:
        if "xrootd" in arguments.systems:
            get_executable("xrootd")
        print(benchmark.measure(Options(**vars(arguments))))
    except CostageError as error:
        sys.exit(f"benchmarks.disks: {error}")


if __name__ == "__main__":
    main()
