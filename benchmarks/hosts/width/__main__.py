"""Thousands of real task workers on cached data: `create` a deployment, `stage` once, `run`, then `report`."""

import sys
from collections import Counter
from pathlib import Path

import click
import msgspec

from benchmarks.hosts.deployment import Host, configure_client, create_deployment, read_hosts
from benchmarks.hosts.usage import format_usage
from benchmarks.hosts.width.record import RECORD_SUFFIX, START_LOG_NAME, WORKLOADS, RunRecord
from benchmarks.hosts.width.report import format_report, get_cutoff_time, list_violations
from benchmarks.hosts.width.runner import run_jobs, stage_datasets
from costage.model.config import load_config
from costage.model.errors import CostageError, UsageError
from costage.testbed.configuration import DirectoryLayout
from costage.testbed.readiness import wait_for_cluster
from costage.testbed.topology import ADMIN_USER, LinkConditions, Server, Site, Tape, Topology, User

_USER_COUNT = 10
_SERVERS_PER_HOST = 2
_STAGE_TIMEOUT = 400.0
_PATH = click.Path(path_type=Path)
_directory_argument = click.argument("directory", type=_PATH)
_workload_option = click.option(
    "--workload", type=click.Choice(list(WORKLOADS)), default="many-jobs", show_default=True
)
commands = click.Group(help=__doc__)


def build_topology(hosts: list[Host], slot_counts: dict[str, int]) -> Topology:
    """The servers have no disk models, and rates that admission never exhausts."""
    names = list(dict.fromkeys(host.site for host in hosts))
    tape_site = next((host.site for host in hosts if "mover" in host.roles), None)
    if unknown_names := slot_counts.keys() - names:
        raise UsageError(f"--slots names sites without hosts: {', '.join(sorted(unknown_names))}")
    sites = []
    for name in names:
        count = _SERVERS_PER_HOST * sum(host.site == name and "blockserver" in host.roles for host in hosts)
        servers = (Server(count, capacity=12 * 10**9, rate=400e6, disks_per_host=_SERVERS_PER_HOST),) if count else ()
        if name in slot_counts:
            sites.append(Site(name, slot_counts[name], servers, False, "slurm", {"partition": name}))
        else:
            sites.append(Site(name, 0, servers))
    return Topology(
        tuple(sites),
        default_link=LinkConditions(round_trip=0.03, rate=1e9),
        tape=Tape(tape_site, drives=1, spool_capacity=18 * 10**9),
        users=tuple(User(f"user{index:02}") for index in range(_USER_COUNT)),
        server_lost_timeout=90.0,
    )


def _configure_admin(directory: Path) -> DirectoryLayout:
    layout = DirectoryLayout(directory.absolute())
    configure_client(layout.root, load_config(layout.config).movers[0].site, ADMIN_USER)
    return layout


@commands.command("create")
@_directory_argument
@click.option("--hosts", type=_PATH, required=True, help="A file of lines `HOST SITE [ROLE...]`.")
@click.option("--slots", type=(str, int), multiple=True, required=True, help="A site and its Slurm partition's CPUs.")
@click.option("--data-directory", type=_PATH, required=True, help="Where each host keeps its processes' data.")
@click.option("--first-port", default=7000, show_default=True)
def create_command(
    directory: Path, hosts: Path, slots: tuple[tuple[str, int], ...], data_directory: Path, first_port: int
) -> None:
    """Write the configuration file, the credentials and the tokens to the new DIRECTORY."""
    topology = build_topology(loaded_hosts := read_hosts(hosts), dict(slots))
    create_deployment(directory, topology, loaded_hosts, data_directory, data_directory / "tape", first_port)


@commands.command("stage")
@_directory_argument
@_workload_option
def stage_command(directory: Path, workload: str) -> None:
    """On the mover's host: write the datasets to tape, and stage them at every site that has slots."""
    layout = _configure_admin(directory)
    wait_for_cluster(layout.config, _STAGE_TIMEOUT)
    stage_datasets(layout, WORKLOADS[workload], _STAGE_TIMEOUT)


@commands.command("run")
@_directory_argument
@click.argument("run_name")
@_workload_option
@click.option("--workers", "worker_count", default=2000, show_default=True, help="Rounded down to whole jobs.")
@click.option("--log-directory", type=_PATH, required=True, help="It must exist on every compute host too.")
@click.option("--timeout", default=400.0, show_default=True, help="Unfinished jobs are then cancelled.")
def run_command(
    directory: Path, run_name: str, workload: str, worker_count: int, log_directory: Path, timeout: float
) -> None:
    """On the mover's host: submit the jobs, wait for them, and check every task's input and output."""
    start_log = log_directory.absolute() / START_LOG_NAME
    run = run_jobs(_configure_admin(directory), WORKLOADS[workload], worker_count, start_log, timeout)
    (log_directory / f"{run_name}{RECORD_SUFFIX}").write_bytes(msgspec.json.encode(run))
    print(f"{sum(bool(job.violations) for job in run.jobs)} of {len(run.jobs)} jobs have violations")


@commands.command("report")
@_directory_argument
@click.argument("run_name")
def report_command(directory: Path, run_name: str) -> None:
    """Combine the hosts' log directories, copied below DIRECTORY, and print the makespan last."""
    if not (path := next(directory.rglob(f"{run_name}{RECORD_SUFFIX}"), None)):
        raise UsageError(f"no directory below {directory} has {run_name}{RECORD_SUFFIX}")
    run, decoder = msgspec.json.decode(path.read_bytes(), type=RunRecord), msgspec.json.Decoder(tuple[int, int])
    start_counts = Counter(
        key for log in directory.rglob(START_LOG_NAME) for key in decoder.decode_lines(log.read_bytes())
    )
    print(format_usage(directory, run.start_time, get_cutoff_time(run)), end="\n\n")
    print(format_report(run, start_counts))
    sys.exit(bool(list_violations(run, start_counts)))


if __name__ == "__main__":
    try:
        commands()
    except (CostageError, OSError) as error:
        sys.exit(str(error))
