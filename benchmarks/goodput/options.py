"""The command-line options that select a workload."""

import argparse
import json

import msgspec

from benchmarks.goodput.workload import SCALES, Parameters


def add_workload_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--scale", choices=SCALES, default="full")
    parser.add_argument("--seed", type=int, default=SCALES["full"].seed)
    parser.add_argument("--zipf", type=float, default=SCALES["full"].zipf_exponent, help="popularity exponent")
    parser.add_argument("--faults", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="NAME=JSON",
        help=f"override a parameter: {', '.join(Parameters.__struct_fields__)}",
    )


def build_parameters(parser: argparse.ArgumentParser, options: argparse.Namespace) -> Parameters:
    values = msgspec.structs.asdict(SCALES[options.scale])
    values |= {"seed": options.seed, "zipf_exponent": options.zipf, "has_faults": options.faults}
    try:
        for name, _, value in (setting.partition("=") for setting in options.set):
            values[name] = json.loads(value)
        return msgspec.convert(values, Parameters)
    except (ValueError, msgspec.ValidationError) as error:
        parser.error(f"invalid --set: {error}")
