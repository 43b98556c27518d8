"""The history checker on separate hosts.

1. `create` a deployment, and copy it to the same path on every host.
2. Start `run` on every host, and again after each power loss. It injects the seeded process, disk and tape faults.
   Meanwhile cut power and partition the network with the hosts' own controls; `run` observes and records both.
3. After the load, `audit jobs` on each agent's host, then `audit files` on one. Collect the history directories.
4. Destroy the hosts of one site, and run `audit files --lost-site SITE` at another. Collect its history again.
5. Merge all history directories into one, following symbolic links, and `check` it.
"""

import os
from contextlib import nullcontext
from pathlib import Path

import click

from benchmarks.hosts.deployment import configure_client, create_deployment, read_hosts
from costage.model.config import load_config
from tests.history.checks.history import History, group_by
from tests.history.client import run_client
from tests.history.fault_schedule import Fault
from tests.history.hosts.host_run import HostRun
from tests.history.hosts.probes import record_partitions
from tests.history.interfaces import INTERFACES
from tests.history.record import Recorder
from tests.history.report import print_report
from tests.history.scenario import USER, Scenario
from tests.history.testbed_run import REPOSITORY, build_scenario, build_topology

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
def create_run(deployment, hosts, data_directory, tape_directory, **settings):
    topology = build_topology("https" in settings["interfaces"])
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
    HostRun(deployment, scenario, host, history_directory).run_until_killed()


@commands.command("audit")
@click.argument("subject", type=click.Choice(["jobs", "files"]))
@click.argument("deployment", type=PATH)
@click.argument("history_directory", type=PATH)
@click.option("--site", required=True)
@click.option("--lost-site")
def audit_cluster(subject, deployment, history_directory, site, lost_site):
    configure_client(deployment, site, USER)
    fault = Fault("destroy", [lost_site], Scenario.load(deployment).list_processes(site=lost_site))
    with Recorder(history_directory, "driver").record_operation("fault", **vars(fault)) if lost_site else nullcontext():
        run_client(f"audit_{subject}", history_directory)


@commands.command("check")
@click.argument("history_directory", type=PATH)
def check_history(history_directory):
    for path in history_directory.glob("merger-*.jsonl"):
        path.unlink()
    history, recorder = History.load(history_directory), Recorder(history_directory, "merger")
    record_partitions(history, recorder)
    if history.list_events("list_jobs"):
        observers = {event.servers[0]: event.process for event in history.list_events("observer_start")}
        scans = group_by(history.list_events("scan"), "process")
        last_time = min(scans[process][-1].start for process in observers.values())
        recorder.record_event("disk_audit", start=last_time, end=last_time)
    raise SystemExit(print_report(History.load(history_directory)))


if __name__ == "__main__":
    os.environ.update(PYTHONPATH=str(REPOSITORY), OPENBLAS_NUM_THREADS="1")
    commands()
