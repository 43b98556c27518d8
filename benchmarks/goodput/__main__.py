"""Run a workload on the testbed, on costage or its peers in turn, and print each run's figure last."""

import argparse
import statistics
import sys
import tempfile
from functools import partial
from pathlib import Path

from benchmarks.comparison.batch import VARIANTS
from benchmarks.comparison.xcache import run_on_xcache
from benchmarks.goodput.options import add_rate_option, add_timeout_option, add_workload_options, build_workload
from benchmarks.goodput.record import RunRecord, save_record
from benchmarks.goodput.report import Report, build_report, format_report
from benchmarks.goodput.runner import run_workload
from benchmarks.goodput.steady import format_trials, search_rates
from benchmarks.xrootd import get_executable
from costage.model.errors import CostageError

RUNNERS = {"costage": run_workload} | {variant: partial(run_on_xcache, variant) for variant in VARIANTS}


def main() -> int:
    parser = argparse.ArgumentParser("python -m benchmarks.goodput", description=__doc__)
    add_workload_options(parser)
    add_rate_option(parser)
    add_timeout_option(parser)
    parser.add_argument("--systems", nargs="+", choices=RUNNERS, default=["costage"])
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--events", type=Path, default=Path(".scratch/goodput"), help="directory for the raw events")
    parser.add_argument("--directory", type=Path, help="keep the testbeds' data and logs in this new directory")
    options = parser.parse_args()
    if options.directory and options.directory.exists():
        parser.error(f"--directory {options.directory} exists: the benchmark starts from empty caches")
    if options.scale in ("week", "separate-machines"):
        parser.error(f"--scale {options.scale} does not fit one machine: see docs/goodput-benchmark.md")
    if options.systems != ["costage"]:
        get_executable("xrootd")
    workloads = {rate: build_workload(parser, options, rate) for rate in options.jobs_per_hour or [None]}
    reports: dict[str, list[Report]] = {system: [] for system in options.systems}

    def run_once(system: str, rate: float | None) -> RunRecord:
        # Disk images are in memory, so that only the model delays them.
        with tempfile.TemporaryDirectory(prefix="goodput-", dir="/dev/shm") as temporary_directory:
            Path(temporary_directory).chmod(0o711)
            directory = Path(options.directory or temporary_directory, f"{system}-{len(reports[system])}")
            record = RUNNERS[system](workloads[rate], directory, options.timeout)
        save_record(record, options.events / f"{directory.name}.json")
        reports[system].append(build_report(record))
        print(format_report(reports[system][-1]), flush=True)
        return record

    figures = []
    for system in options.systems * options.repeats:
        if next(iter(workloads.values())).parameters.max_turnaround:
            figures.append(format_trials(system, search_rates(workloads, partial(run_once, system))))
        else:
            run_once(system, None)
    rates = {system: statistics.median(report.jobs_per_hour for report in reports[system]) for system in reports}
    if figures:
        print(*figures, sep="\n")
    elif len(rates) > 1 and "costage" in rates:
        peer = max(rates.keys() - {"costage"}, key=rates.__getitem__)
        print(f"jobs an hour, against {peer}: {rates['costage'] / rates[peer]:.2f}x")
    return int(any(report.violations for report in reports.get("costage", ())))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except CostageError as error:
        sys.exit(str(error))
