"""Run a workload of the main benchmark in virtual time, with the real broker, and print its figures."""

import argparse
import math
from statistics import mean

from benchmarks.goodput.options import add_rate_option, add_workload_options, build_workload
from benchmarks.goodput.record import RunRecord
from benchmarks.goodput.report import build_report, format_report, get_percentile
from benchmarks.goodput.steady import format_trials, search_rates
from benchmarks.simulation.runner import DataPath, Simulation
from benchmarks.simulation.tape import MountPolicy


def format_turnarounds(record: RunRecord, cold_names: set[str]) -> str:
    """A job that did not complete has no turnaround, and is counted instead."""
    pairs = list(zip(record.workload.jobs, record.jobs, strict=True))
    groups = {
        "all jobs": record.jobs,
        "cold jobs without tasks": [each for job, each in pairs if job.name in cold_names and not job.files_per_task],
        "cold jobs with tasks": [each for job, each in pairs if job.name in cold_names and job.files_per_task],
    }
    lines = []
    for label, results in groups.items():
        times = [result.end_time - result.submit_time for result in results if result.state == "completed"]
        if results:
            lines.append(
                f"turnaround of {label}: mean {mean(times or [math.nan]):.0f} s, "
                f"p95 {get_percentile(times, 95):.0f} s, maximum {get_percentile(times, 100):.0f} s; "
                f"{len(times)} of {len(results)} completed"
            )
    return "\n".join(lines)


def main() -> int:
    parser = argparse.ArgumentParser("python -m benchmarks.simulation", description=__doc__)
    add_workload_options(parser, "week")
    add_rate_option(parser)
    parser.add_argument(
        "--shared-library", action="store_true", help="put the drives in a library that mounts like CTA"
    )
    parser.add_argument(
        "--step-factor", type=int, choices=range(1, 6), default=1, help="take this many times fewer, longer steps"
    )
    for name, default in DataPath._field_defaults.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=float, default=default, help="see docs/sizing.md")
    options = parser.parse_args()
    data_path = DataPath(*(getattr(options, name) for name in DataPath._fields))
    if not all(0 < efficiency <= 1 for efficiency in data_path):
        parser.error(f"invalid efficiency in {data_path}: expected more than 0 and at most 1")
    mount_policy = MountPolicy() if options.shared_library else None
    workloads = {rate: build_workload(parser, options, rate) for rate in options.jobs_per_hour or [None]}
    violations = []

    def run_once(rate: float | None) -> RunRecord:
        simulation = Simulation(workloads[rate], mount_policy, data_path, options.step_factor)
        report = build_report(record := simulation.run_workload())
        print(format_report(report), format_turnarounds(record, simulation.cold_names), sep="\n", flush=True)
        violations.extend(report.violations)
        return record

    if next(iter(workloads.values())).parameters.max_turnaround:
        print(format_trials("the simulation", search_rates(workloads, run_once)))
    else:
        run_once(None)
    return int(bool(violations))


if __name__ == "__main__":
    raise SystemExit(main())
