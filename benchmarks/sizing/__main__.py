"""Simulate days of jobs on a cluster, and print the turnaround for each combination of drives, cache and link rate."""

import argparse
import itertools
import math
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.goodput.report import get_percentile
from benchmarks.scheduling.tables import print_row
from benchmarks.sizing.scenarios import SCENARIOS, Load, resize_cluster
from benchmarks.sizing.simulation import Result, simulate_load
from costage.model.config import ClusterConfig, load_config
from costage.model.errors import UsageError
from costage.model.units import format_size, parse_rate, parse_size


def require_positive(parse: Callable[[str], float]) -> Callable[[str], float]:
    def parse_option(text: str) -> float:
        try:
            value = parse(text)
        except (UsageError, ValueError) as error:
            raise argparse.ArgumentTypeError(str(error)) from None
        if not 0 < value < math.inf:
            raise argparse.ArgumentTypeError(f"expected a positive value, got {text!r}")
        return value

    return parse_option


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python -m benchmarks.sizing", description=__doc__)
    count, number, size, rate = map(require_positive, (int, float, parse_size, parse_rate))
    parser.add_argument("--scenario", choices=SCENARIOS, default="first-user", help="the default of all other options")
    parser.add_argument("--config", type=Path, help="simulate the cluster of this costage.toml")
    parser.add_argument("--drives", type=count, nargs="+", default=[None])
    parser.add_argument("--cache", type=size, nargs="+", default=[None], help="the capacity of all block servers")
    parser.add_argument("--link-rate", type=rate, nargs="+", default=[None], help="of each configured link")
    parser.add_argument("--archive-size", type=size)
    parser.add_argument("--jobs-per-day", type=number)
    parser.add_argument("--users", dest="user_count", type=count)
    parser.add_argument("--days", dest="day_count", type=number)
    parser.add_argument("--zipf", dest="zipf_exponent", type=number, help="popularity exponent")
    parser.add_argument("--dataset-size", type=size, help="the mean")
    parser.add_argument("--workers", dest="worker_count", type=count, help="the mean for a job")
    parser.add_argument("--worker-rate", type=rate)
    parser.add_argument("--seed", type=int, default=1)
    return parser


def summarize_result(config: ClusterConfig, result: Result) -> dict[str, str]:
    return {
        "drives": str(len(config.movers)),
        "cache": format_size(sum(server.capacity for server in config.servers)),
        "slowest link": f"{min((link.rate for link in config.links), default=math.inf) * 8e-9:g} Gbit/s",
        "bytes without a recall": f"{result.hit_fraction:.0%}",
        "drive load": f"{result.drive_use:.0%}",
        "link load": f"{result.link_use:.0%}",
        "jobs not completed": str(result.turnarounds.count(math.inf)),
        **{
            name: f"{get_percentile(result.turnarounds, percent) / 3600:.1f} h"
            for name, percent in (("median turnaround", 50), ("p95", 95), ("maximum", 100))
        },
    }


def main() -> None:
    parser = build_parser()
    options = parser.parse_args()
    config, load = SCENARIOS[options.scenario]
    try:
        config = load_config(options.config) if options.config else config
    except UsageError as error:
        parser.error(str(error))
    if not config.movers or not any(site.slots for site in config.sites):
        parser.error(f"{options.config} must have a mover and a site with slots")
    load = load._replace(**{name: value for name in Load._fields if (value := getattr(options, name))})
    configs = [
        resize_cluster(config, *sizes) for sizes in itertools.product(options.drives, options.cache, options.link_rate)
    ]
    with ProcessPoolExecutor() as executor:
        futures = [executor.submit(simulate_load, config, load, options.seed) for config in configs]
        for index, (config, future) in enumerate(zip(configs, futures, strict=True)):
            print_row(summarize_result(config, future.result()), has_header=not index)


if __name__ == "__main__":
    main()
