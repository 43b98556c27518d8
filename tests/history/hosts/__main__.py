"""The history checker on separate hosts.

1. `create` a deployment, and copy it to the same path on every host.
2. Start `run` on every host, and again after each power loss. It injects the seeded process, disk and tape faults.
   Meanwhile cut power, sites or single links with the hosts' own controls; `run` observes and records both.
3. After the load, `audit jobs` on each agent's host, then `audit files` on one.
4. Once aborted uploads are collected, `restore` on the movers' host, then `audit files` and `audit archive`.
5. `fail-disks` on the server hosts of one site, and wait for the repairs. Collect the history directories.
6. Destroy the hosts of another site, and run `audit files --lost-site SITE` elsewhere. Collect that history again.
7. Merge all history directories into one, following symbolic links, and `check` it.
"""

import functools
import math
from contextlib import nullcontext
from pathlib import Path

import click
from msgspec.structs import replace

from benchmarks.hosts.deployment import configure_client, create_deployment, read_hosts
from costage.model.config import load_config
from costage.model.units import parse_size
from costage.testbed import wait_until
from tests.history import final_faults
from tests.history.checks.history import History, group_by
from tests.history.client import run_client
from tests.history.fault_schedule import DISK_ERRORS, Fault
from tests.history.hosts.host_run import HostRun, run_admin
from tests.history.hosts.piece_logs import record_replayed_blocks
from tests.history.hosts.probes import record_partitions
from tests.history.interfaces import INTERFACES
from tests.history.patches.disk_errors import set_disk_error
from tests.history.record import Recorder
from tests.history.report import print_report
from tests.history.scenario import DEFAULT_FILE_SIZE, USER, Scenario
from tests.history.testbed_run import RECOVERY_TIMEOUT, build_scenario, build_topology, configure_environment

PATH = click.Path(path_type=Path, resolve_path=True)
commands = click.Group(help=__doc__.replace("\n\n", "\n\n\b\n"))


@commands.command("create")
@click.argument("deployment", type=PATH)
@click.option("--hosts", type=PATH, required=True, help="Lines of `HOST SITE [ROLE...]`, for archive, east and west.")
@click.option("--data-directory", type=PATH, required=True, help="On the disk that loses power.")
@click.option("--tape-directory", type=PATH, required=True, help="On a disk that keeps its data.")
@click.option("--seed", default=1)
@click.option("--duration", default=1800.0)
@click.option("--interface", "interfaces", type=click.Choice(INTERFACES), multiple=True, default=list(INTERFACES))
@click.option("--disks-per-host", default=1)
@click.option("--file-size", type=parse_size, default=f"{DEFAULT_FILE_SIZE}B", help="Of the largest archive file.")
def create_run(deployment, hosts, data_directory, tape_directory, disks_per_host, **settings):
    topology = build_topology("https" in settings["interfaces"], disks_per_host, settings["file_size"])
    spool_size = 10**9 + settings["file_size"]  # The movers share their disk with other services.
    topology = replace(topology, tape=replace(topology.tape, spool_capacity=spool_size))
    create_deployment(deployment, topology, read_hosts(hosts), data_directory, tape_directory, 7000)
    config = load_config(deployment / "costage.toml")
    build_scenario(topology, config, think_time=0.4, has_one_clock=False, **settings).save(deployment)


@commands.command("run")
@click.argument("deployment", type=PATH)
@click.argument("history_directory", type=PATH)
@click.option("--host", required=True)
@click.option("--start", type=float, required=True, help="The Unix time at which the load starts on all hosts.")
def run_host(deployment, history_directory, host, start):
    scenario = Scenario.load(deployment)
    scenario.start = start
    (history_directory / "logs").mkdir(parents=True, exist_ok=True)
    scenario.save(history_directory)
    configure_environment(history_directory)
    HostRun(deployment, scenario, host, history_directory).run_until_killed()


@commands.command("audit")
@click.argument("subject", type=click.Choice(["jobs", "files", "archive"]))
@click.argument("deployment", type=PATH)
@click.argument("history_directory", type=PATH)
@click.option("--site", required=True)
@click.option("--lost-site")
def audit_cluster(subject, deployment, history_directory, site, lost_site):
    configure_environment(history_directory)
    configure_client(deployment, site, USER)
    fault = Fault("destroy", [lost_site], Scenario.load(deployment).list_processes(site=lost_site))
    with Recorder(history_directory, "driver").record_operation("fault", **vars(fault)) if lost_site else nullcontext():
        run_client(f"audit_{subject}", history_directory)


@commands.command("restore")
@click.argument("deployment", type=PATH)
@click.argument("history_directory", type=PATH)
def restore_backup(deployment, history_directory):
    configure_client(deployment, "archive", USER)
    fault, run_command = (
        Fault("restore", [], list(Scenario.load(deployment).processes)),
        functools.partial(run_admin, deployment),
    )
    with Recorder(history_directory, "driver").record_operation("fault", **vars(fault)):
        final_faults.restore_backup(history_directory, run_command)
        wait_until(lambda: final_faults.has_search_ended(run_command), RECOVERY_TIMEOUT)


@commands.command("fail-disks")
@click.argument("history_directory", type=PATH)
@click.option("--site", required=True)
@click.option("--error", "error_name", type=click.Choice(DISK_ERRORS), default="EIO")
def fail_disks(history_directory, site, error_name):
    configure_environment(history_directory)
    scenario = Scenario.load(history_directory)
    fault = final_faults.build_disk_failure(scenario, site, error_name)
    Recorder(history_directory, "driver").record_event("fault", end=math.inf, is_final=True, **vars(fault))
    for name in fault.targets:
        set_disk_error(name, scenario.processes[name]["data_directory"], error_name)


@commands.command("check")
@click.argument("history_directory", type=PATH)
def check_history(history_directory):
    for path in history_directory.glob("merger-*.jsonl"):
        path.unlink()
    history, recorder = History.load(history_directory), Recorder(history_directory, "merger")
    record_partitions(history, recorder)
    record_replayed_blocks(history, recorder)
    if history.list_events("list_jobs"):
        observers = {event.servers[0]: event.process for event in history.list_events("observer_start")}
        scans = group_by(history.list_events("scan"), "process")
        last_time = min(scans[process][-1].start for process in observers.values())
        failed_servers = [name for fault in history.faults if fault.is_final for name in fault.targets]
        recorder.record_event("disk_audit", start=last_time, end=last_time, failed_servers=failed_servers)
    raise SystemExit(print_report(History.load(history_directory)))


if __name__ == "__main__":
    commands()
