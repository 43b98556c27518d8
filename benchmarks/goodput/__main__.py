"""Run the main benchmark on the testbed, and print on-rate goodput last."""

import argparse
import sys
import tempfile
from pathlib import Path

from benchmarks.goodput.options import add_workload_options, build_workload
from benchmarks.goodput.record import save_record
from benchmarks.goodput.report import build_report, format_report
from benchmarks.goodput.runner import run_workload


def main() -> int:
    parser = argparse.ArgumentParser("python -m benchmarks.goodput", description=__doc__)
    add_workload_options(parser)
    parser.add_argument(
        "--events", type=Path, default=Path(".scratch/goodput.json"), help="where to save the raw events"
    )
    parser.add_argument("--directory", type=Path, help="keep the testbed's data and logs in this new directory")
    options = parser.parse_args()
    if options.directory and options.directory.exists():
        parser.error(f"--directory {options.directory} exists: the benchmark starts from empty caches")
    workload = build_workload(parser, options)
    with tempfile.TemporaryDirectory(prefix="goodput-") as temporary_directory:
        record = run_workload(workload, options.directory or Path(temporary_directory))
    save_record(record, options.events)
    report = build_report(record)
    print(format_report(report))
    return int(bool(report.violations))


if __name__ == "__main__":
    sys.exit(main())
