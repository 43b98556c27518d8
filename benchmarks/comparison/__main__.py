"""Run the main workload on costage and its peers alternately, and print the ratios of jobs finished an hour last."""

import argparse
import statistics
import sys
import tempfile
from functools import partial
from pathlib import Path

from benchmarks.comparison.stage_then_run import submit_after_staging
from benchmarks.comparison.xcache import run_on_xcache
from benchmarks.goodput.options import add_workload_options, build_workload
from benchmarks.goodput.record import save_record
from benchmarks.goodput.report import Report, build_report, format_report
from benchmarks.goodput.runner import run_workload
from benchmarks.xrootd import get_executable
from costage.model.errors import UsageError

RUNNERS = {
    "costage": run_workload,
    "xcache": partial(run_on_xcache, staging="at-start"),
    "xcache-on-demand": partial(run_on_xcache, staging="on-demand"),
    "xcache-large-origin": partial(run_on_xcache, staging="at-start", origin_fraction=0.5),
    "xcache-stage-then-run": partial(run_on_xcache, staging="before-slots"),
    "xcache-large-origin-stage-then-run": partial(run_on_xcache, staging="before-slots", origin_fraction=0.5),
    "costage-stage-then-run": partial(run_workload, submit=submit_after_staging),
}
DEFAULT_SYSTEMS = ["costage", "xcache-stage-then-run", "xcache-large-origin"]
"""The fastest variant of each peer (journal/comparison.md)."""


def main() -> int:
    parser = argparse.ArgumentParser("python -m benchmarks.comparison", description=__doc__)
    add_workload_options(parser)
    parser.add_argument("--systems", nargs="+", choices=RUNNERS, default=DEFAULT_SYSTEMS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--events", type=Path, default=Path(".scratch/comparison"), help="directory for the raw events")
    options = parser.parse_args()
    if any(system.startswith("xcache") for system in options.systems):
        try:
            get_executable("xrootd")
        except UsageError as error:
            parser.error(str(error))
    workload = build_workload(parser, options)
    reports: dict[str, list[Report]] = {system: [] for system in options.systems}
    for repeat in range(options.repeats):
        for system in reports:
            with tempfile.TemporaryDirectory(prefix="comparison-") as directory:
                record = RUNNERS[system](workload, Path(directory), system)
            save_record(record, options.events / f"{system}-{repeat}.json")
            reports[system].append(build_report(record))
            print(format_report(reports[system][-1]), end="\n\n", flush=True)
    rates = {system: [report.jobs_per_hour for report in reports[system]] for system in reports}
    for system, values in rates.items():
        print(f"{system}: {', '.join(f'{value:.0f}' for value in values)} jobs an hour")
    first_system, *peers = rates
    for peer in peers:
        print(
            f"{first_system} / {peer}: {statistics.median(rates[first_system]) / statistics.median(rates[peer]):.2f}x"
        )
    return int(any(report.violations for report in reports.get("costage", ())))


if __name__ == "__main__":
    sys.exit(main())
