"""What the three benchmarks share: files, jobs, and alternating runs on costage and on the control."""

import argparse
import math
import random
import tempfile
from collections.abc import Callable
from pathlib import Path

from benchmarks.goodput.record import RunRecord, save_record
from benchmarks.goodput.report import Report, build_report
from benchmarks.goodput.runner import run_workload
from benchmarks.goodput.workload import File, Job, Parameters, Workload
from benchmarks.recalls.unprotected import run_unprotected
from costage.testbed import Topology

RUNNERS = {"unprotected": run_unprotected, "costage": run_workload}
WORKER_COUNT = 4
RUN_TIME = 2.0

Figures = dict[str, float]


def generate_sizes(generator: random.Random, file_count: int, total_size: float) -> list[int]:
    weights = [generator.lognormvariate(0, 0.4) for _ in range(file_count)]
    return [math.ceil(total_size * weight / sum(weights)) for weight in weights]


def build_files(sizes: list[int], cartridges: list[int]) -> list[File]:
    """Write each file after the earlier ones of its cartridge."""
    return [
        File(f"/data/events{index:05d}.dat", size, f"T{cartridge:05d}", cartridges[:index].count(cartridge))
        for index, (size, cartridge) in enumerate(zip(sizes, cartridges, strict=True))
    ]


def build_workload(topology: Topology, files: list[File], jobs: list[tuple[float, str, int, int]]) -> Workload:
    """Each job is its arrival time, its site, and the start and the end index of its files."""
    workload = Workload(Parameters(), topology, files, [[*range(start, end)] for _, _, start, end in jobs], [], [])
    for index, (arrival_time, site, start, end) in enumerate(jobs):
        rate = sum(file.size for file in files[start:end]) / WORKER_COUNT / RUN_TIME
        user = topology.users[index % len(topology.users)].name
        workload.jobs.append(
            Job(f"job{index:03d}", user, site, arrival_time, index, WORKER_COUNT, rate, "sequential", 6 * RUN_TIME)
        )
    return workload


def build_parser(module: str, description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(f"python -m benchmarks.recalls.{module}", description=description)
    parser.add_argument("--systems", nargs="+", choices=RUNNERS, default=list(RUNNERS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--events", type=Path, default=Path(".scratch", module), help="directory for the raw events")
    return parser


def run_scenario(
    options: argparse.Namespace,
    name: str,
    generate_workload: Callable[[random.Random], Workload],
    compute_figures: Callable[[RunRecord, Report], Figures],
) -> None:
    """Print each figure of each system, with one value for each seed."""
    runs: dict[str, list[Figures]] = {system: [] for system in options.systems}
    for seed in options.seeds:
        for system in runs:
            with tempfile.TemporaryDirectory(prefix="recalls-") as directory:
                record = RUNNERS[system](generate_workload(random.Random(seed)), Path(directory))
            save_record(record, options.events / f"{name} {system} {seed}.json")
            report = build_report(record)
            is_complete = report.state_counts == {"completed": report.job_count}
            if system == "costage" and (report.violations or not is_complete):
                reasons = [job.reason for job in record.jobs if job.state != "completed"]
                raise SystemExit(f"{name}, seed {seed}: {report.state_counts}; {report.violations + reasons[:3]}")
            runs[system].append({"makespan in seconds": report.makespan, **compute_figures(record, report)})
    for system, figures in runs.items():
        for label in figures[0]:
            print(f"{name}, {system}, {label}: {', '.join(f'{run[label]:.2f}' for run in figures)}", flush=True)
