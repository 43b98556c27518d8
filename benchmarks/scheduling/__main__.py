"""Compare scheduling policies on the main benchmark's workload, over seeds and over differently bound topologies."""

import argparse
import dataclasses
import itertools
import json
from concurrent.futures import ProcessPoolExecutor
from statistics import mean, median
from typing import Any

from benchmarks.goodput.generator import generate_workload
from benchmarks.goodput.report import Report, build_report, get_percentile
from benchmarks.goodput.workload import Parameters
from benchmarks.scheduling.runner import simulate_workload
from benchmarks.scheduling.tables import print_row
from costage.broker.scheduler.policy import Policy

TOPOLOGIES: dict[str, dict[str, Any]] = {
    "tape": {},
    "slots": {"slots": (80, 70, 60, 60), "drive_count": 10},
    "link": {"archive_link_rate": 10e6, "link_rate": 3.2e6, "drive_count": 10},
    "cache": {"cache_fraction": 0.33},
}
"""The main benchmark's parameters, changed so that the named resource is the scarcest."""


def run_case(topology: str, variant: str, seed: int, settings: dict[str, Any]) -> Report:
    values = parse_settings(variant)
    policy_values = {field.name: values.pop(field.name) for field in dataclasses.fields(Policy) if field.name in values}
    settings = settings | {name: values.pop(name) for name in Parameters.__struct_fields__ if name in values}
    workload = generate_workload(Parameters(seed=seed, **TOPOLOGIES[topology] | settings))
    return build_report(simulate_workload(workload, Policy(**policy_values), **values))


def parse_settings(text: str) -> dict[str, Any]:
    pairs = (setting.partition("=") for setting in text.split(",") if setting != "default")
    return {name: json.loads(value) for name, _, value in pairs}


def summarize_reports(reports: list[Report]) -> dict[str, str]:
    return {
        "on-rate": f"{mean(report.on_rate_count / report.job_count for report in reports):.1%}",
        "revoked": str(sum(report.state_counts.get("revoked", 0) for report in reports)),
        "remote": f"{mean(report.remote_count / report.job_count for report in reports):.0%}",
        "amplification": f"{mean(report.tape.amplification for report in reports):.3f}",
        "mounts": f"{mean(report.tape.mount_count / report.tape.cartridge_count for report in reports):.2f}",
        "drive use": f"{mean(report.drive_use for report in reports):.0%}",
        **{
            f"p{percent}": f"{mean(get_percentile(report.turnarounds, percent) for report in reports):.0f} s"
            for percent in (50, 95, 100)
        },
        "estimate error": f"{median(error for report in reports for error in report.first_estimate_errors):.1f} s",
        "of the tight bound": f"{mean(report.goodput / report.tight_bound.goodput for report in reports):.1%}",
        "worst": f"{min(report.bound_fraction for report in reports):.1%}",
        "of the bound": f"{mean(report.bound_fraction for report in reports):.1%}",
    }


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.scheduling", description=__doc__)
    parser.add_argument(
        "variants",
        nargs="*",
        default=["default"],
        help="each is NAME=JSON,...: fields of Policy, Parameters or ClusterConfig",
    )
    parser.add_argument("--topologies", type=lambda text: text.split(","), default=list(TOPOLOGIES))
    parser.add_argument("--seeds", type=int, default=8, help="the number of seeds")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--set", type=parse_settings, default={}, help="NAME=JSON,...: workload parameters")
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.processes) as executor:
        cases = {
            case: [executor.submit(run_case, *case, seed, options.set) for seed in seeds]
            for case in itertools.product(options.topologies, options.variants)
        }
        for index, ((topology, variant), futures) in enumerate(cases.items()):
            reports = [future.result() for future in futures]
            print_row({"topology": topology, "variant": variant} | summarize_reports(reports), has_header=not index)
            for seed, report in zip(seeds, reports, strict=True):
                if report.violations:
                    print(f"violation with seed {seed}: {report.violations[0]}")


if __name__ == "__main__":
    main()
