"""The options, the topology and the seeding that the runs on one machine and on several hosts share."""

import argparse
import asyncio
from collections.abc import Iterable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.control.scale.emulators import save_inventory
from benchmarks.control.scale.initial_state import (
    SITES,
    USER_COUNT,
    WORKERS_PER_JOB,
    Scale,
    build_state,
    compute_scale,
    write_state,
)
from costage.model import records
from costage.model.config import ClusterConfig
from costage.store.etcd.client import connect_etcd
from costage.testbed import LinkConditions, Server, Site, Tape, Topology, User


def add_scale_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--fraction", type=float, default=0.1, help="1 is the design target, which needs 40 GB of memory in all"
    )
    parser.add_argument("--catalog", type=Path, help="reuse the catalog in this directory, or leave it there")
    parser.add_argument("--outputs", type=int, default=0, help="the number of saved outputs")
    parser.add_argument("--duration", type=float, default=20.0, help="of each steady phase, in seconds")
    parser.add_argument("--submissions", type=int, help="in the burst; by default 1,000 times the fraction")
    parser.add_argument("--tasks", action="store_true", help="give each job 1,500 tasks, and emulate its supervisor")
    parser.add_argument("--backlog", type=int, default=0, help="the number of jobs that one user queues at the end")
    parser.add_argument("--failovers", type=int, default=3)
    parser.add_argument("--no-restart", action="store_true", help="skip the second cold start")


def build_scale(arguments: argparse.Namespace) -> Scale:
    scale = compute_scale(arguments.fraction)
    return replace(scale, queued_job_count=arguments.submissions or scale.queued_job_count, has_tasks=arguments.tasks)


def build_topology(scale: Scale) -> Topology:
    slot_count = scale.site_job_count * WORKERS_PER_JOB
    options = {"python": str(Path(__file__).with_name("supervisor.sh"))}
    return Topology(
        sites=tuple(
            Site(name, slot_count, (Server(),) * (index < 2), compute_options=options)
            for index, name in enumerate(SITES)
        ),
        users=tuple(User(f"user{index}") for index in range(USER_COUNT)),
        default_link=LinkConditions(rate=4e9),
        tape=Tape(drives=scale.drive_count, mount_time=80.0, seek_time=1.0),
        server_lost_timeout=600.0,
    )


def seed_state(
    config: ClusterConfig,
    scale: Scale,
    catalog: Path,
    output_count: int,
    inventory_directory: Path,
    sites: Iterable[str],
    segment_directory: Path | None,
) -> None:
    """Save the inventories of `sites`. With a `segment_directory`, also write the state to it and to etcd."""
    logged = build_state(config, scale, catalog, output_count)
    for site in sites:
        save_inventory(logged.state, site, inventory_directory / f"{site}.inventory")
    for each in config.servers:
        logged.state.apply(records.Server(each.name, each.site, each.address, 0, 1.0, "", records.ServerState.LOST))

    async def write_and_resign() -> None:
        async with connect_etcd(config, SITES[0]) as etcd:
            await (await write_state(etcd, logged, segment_directory)).resign(None)

    if segment_directory:
        asyncio.run(write_and_resign())


def print_durations(name: str, durations: list[float]) -> None:
    median, high, longest = np.percentile(durations, [50, 99, 100])
    print(f"{name} ({len(durations)}): p50 {median:.3f} s, p99 {high:.3f} s, maximum {longest:.3f} s", flush=True)
