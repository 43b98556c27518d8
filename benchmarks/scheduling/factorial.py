"""Estimate the effect of many policy values at once: each run draws every value at random, and a regression follows."""

import argparse
import json
import random
import time
from functools import partial
from multiprocessing import Pool
from typing import Any

import numpy as np

from benchmarks.goodput.generator import generate_workload
from benchmarks.goodput.report import build_report, get_percentile
from benchmarks.goodput.workload import Parameters
from benchmarks.scheduling.runner import simulate_workload
from costage.broker.scheduler.policy import Policy

RUNS_PER_SEED = 16
REMOTE_LOSS, REMOTE_START_LOSS = 0.04, 0.1
"""How much more often real jobs miss their rate with remote reads, and again if a worker starts with one."""
COLUMNS = ("score", "% of the bound", "remote starts", "link GB", "p95 turnaround")


def run_case(levels: dict[str, list[Any]], index: int) -> tuple[int, dict[str, Any], list[float]]:
    generator, seed = random.Random(index), index // RUNS_PER_SEED
    values = {name: generator.choice(choices) for name, choices in levels.items()}
    record = simulate_workload(generate_workload(Parameters(seed=seed)), Policy(**values))
    report, start_count = build_report(record), sum(job.has_remote_start for job in record.jobs)
    loss = (REMOTE_LOSS * report.remote_count + REMOTE_START_LOSS * start_count) / report.job_count
    percent, link_size = 100 * report.bound_fraction, sum(record.samples[-1].received_sizes.values())
    figures = [percent * (1 - loss), percent, start_count, link_size / 1e9, get_percentile(report.turnarounds, 95)]
    return seed, values, figures


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.scheduling.factorial", description=__doc__)
    parser.add_argument("factors", nargs="+", metavar="NAME=JSON,...", help="a field of Policy and its values")
    parser.add_argument("--duration", type=float, default=600, help="seconds")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    levels = {name: json.loads(f"[{text}]") for name, text in (factor.split("=") for factor in options.factors)}
    deadline, results = time.monotonic() + options.duration, []
    indexes = range(options.first_seed * RUNS_PER_SEED, (options.first_seed + 100) * RUNS_PER_SEED)
    with Pool(options.processes) as pool:
        for result in pool.imap_unordered(partial(run_case, levels), indexes):
            results.append(result)
            if time.monotonic() > deadline:
                break
    terms = [(name, value) for name, choices in levels.items() for value in choices[1:]]
    seeds = sorted({seed for seed, _, _ in results})
    rows = [
        [values[name] == value for name, value in terms] + [seed == other for other in seeds]
        for seed, values, _ in results
    ]
    design, figures = np.array(rows, float), np.array([figures for _, _, figures in results])
    effects = np.linalg.lstsq(design, figures)[0]
    variance = ((figures - design @ effects)[:, 0] ** 2).sum() / max(len(rows) - design.shape[1], 1)
    errors = np.sqrt(variance * np.linalg.pinv(design.T @ design).diagonal())
    print(f"{len(rows)} runs; {', '.join(COLUMNS)}; with the first values:", *effects[len(terms) :].mean(0).round(1))
    for (name, value), effect, error in zip(terms, effects, errors, strict=False):
        print(f"{name}={value} ±{error:.1f}:", *effect.round(1))


if __name__ == "__main__":
    main()
