"""The command-line options that select a workload."""

import argparse
import json

import msgspec

from benchmarks.goodput.generator import generate_workload
from benchmarks.goodput.scales import REPORTING_SEEDS, SCALES, TUNING_SEEDS
from benchmarks.goodput.workload import Parameters, Workload
from costage.model.errors import UsageError


def add_workload_options(parser: argparse.ArgumentParser, default_scale: str = "one-machine") -> None:
    parser.add_argument("--scale", choices=SCALES, default=default_scale)
    parser.add_argument(
        "--seed", type=int, help=f"tune on {TUNING_SEEDS[0]} to {TUNING_SEEDS[-1]}, and report on {REPORTING_SEEDS}"
    )
    parser.add_argument("--zipf", dest="zipf_exponent", type=float, help="popularity exponent")
    parser.add_argument("--task-fraction", type=float, help="the part of the jobs that use --files-per-task")
    parser.add_argument("--faults", dest="has_faults", action=argparse.BooleanOptionalAction)
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="NAME=JSON",
        help=f"override a parameter: {', '.join(Parameters.__struct_fields__)}",
    )


def add_rate_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--jobs-per-hour",
        nargs="+",
        type=float,
        metavar="RATE",
        help="for --scale steady or week: bisect these arrival rates for the highest that passes",
    )


def add_timeout_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--timeout", type=float, help="the seconds after which unfinished jobs are given up")


def build_workload(
    parser: argparse.ArgumentParser, options: argparse.Namespace, jobs_per_hour: float | None = None
) -> Workload:
    values = msgspec.structs.asdict(SCALES[options.scale])
    values |= {name: value for name, value in vars(options).items() if name in values and value is not None}
    try:
        for name, _, value in (setting.partition("=") for setting in options.set):
            values[name] = json.loads(value)
        parameters = msgspec.convert(values, Parameters)
        if jobs_per_hour is not None:
            job_count = round(jobs_per_hour * parameters.arrival_period / 3600)
            if parameters.max_turnaround is None or job_count < 1:
                raise UsageError(f"--jobs-per-hour {jobs_per_hour:g} needs max_turnaround and at least one job")
            parameters = msgspec.structs.replace(parameters, job_count=job_count)
        return generate_workload(parameters)
    except (ValueError, OverflowError, msgspec.ValidationError, UsageError) as error:
        parser.error(f"invalid parameters: {error}")
