"""The main benchmark on separate machines, with its workers under Slurm. docs/hosts.md lists the steps."""

import argparse
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from xmlrpc.client import ServerProxy

import msgspec
from msgspec.structs import replace

from benchmarks.comparison import batch
from benchmarks.goodput.options import add_timeout_option, add_workload_options, build_workload
from benchmarks.goodput.record import RunRecord, Sample, load_record, save_record
from benchmarks.goodput.report import build_report, format_report
from benchmarks.goodput.sampling import merge_samples
from benchmarks.goodput.spools import limit_spools
from benchmarks.goodput.submitter import Run, submit_jobs
from benchmarks.goodput.workload import ARCHIVE_SITE, Workload
from benchmarks.hosts.deployment import configure_client, create_deployment, open_tape, read_hosts
from benchmarks.hosts.machine import SAMPLES_NAME, TAPE_EVENTS_NAME, Machine, get_drive_address
from costage.testbed import archiving, wait_until
from costage.testbed.configuration import DirectoryLayout
from costage.testbed.readiness import wait_for_cluster
from costage.testbed.topology import ADMIN_USER

_WORKLOAD_NAME, _JOBS_NAME = "workload.json", "jobs.json"
_START_TIMEOUT = 300.0


def create_run(options: argparse.Namespace) -> None:
    """Write the deployment, and print the links and their faults, which you apply with your network's tools."""
    workload = build_workload(options.parser, options)
    sites = tuple(
        replace(
            site,
            compute_backend="slurm",
            compute_options={"partition": site.name}
            | ({"job_directory": options.job_directory} if options.job_directory else {}),
        )
        if site.slots
        else site
        for site in workload.topology.sites
    )
    directories = options.data_directory, options.data_directory / "tape"
    topology, hosts = replace(limit_spools(workload), sites=sites), read_hosts(options.hosts)
    create_deployment(options.directory, topology, hosts, *directories, options.first_port)
    (options.directory / _WORKLOAD_NAME).write_bytes(msgspec.json.encode(workload))
    link_faults = [fault for fault in workload.faults if fault.kind == "congested_link"]
    sys.stdout.buffer.write(msgspec.json.Encoder().encode_lines([*topology.links, *link_faults]))


def _load_run(options: argparse.Namespace) -> Run:
    workload = msgspec.json.decode((options.directory / _WORKLOAD_NAME).read_bytes(), type=Workload)
    tokens = {path.name: path.read_text() for path in DirectoryLayout(options.directory).tokens.iterdir()}
    options.log_directory.mkdir(parents=True, exist_ok=True)
    return Run(workload, tokens, options.start_time, options.timeout)


def serve_host(options: argparse.Namespace) -> None:
    """On every host, compute nodes included: run its processes, apply its faults and take samples, until SIGTERM."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    with ExitStack() as stack:
        Machine(options.directory, options.host, _load_run(options), options.log_directory, stack).serve_run(
            options.system
        )


def _launch_command(site: str, command: list[str], env: dict[str, str], **options: Any) -> subprocess.Popen[str]:
    prefix = [] if site == ARCHIVE_SITE else ["srun", "--quiet", "--input=none", "--chdir=/tmp", f"--partition={site}"]
    return subprocess.Popen([*prefix, *command], env=os.environ | env, text=True, **options)


def run_jobs(options: argparse.Namespace) -> None:
    """On a mover's host: submit the jobs, and follow them to their ends."""
    run, config = _load_run(options), configure_client(options.directory, ARCHIVE_SITE, ADMIN_USER)
    if options.system == "costage":
        files = wait_until(open_tape(config).list_files, _START_TIMEOUT, 1.0)
        wait_for_cluster(DirectoryLayout(options.directory).config, _START_TIMEOUT)
        archiving.register_entries(config, files)
        results = submit_jobs(run)
    else:
        urls = {mover.drive: "http://{}:{}".format(*get_drive_address(mover)) for mover in config.movers}
        drives = {drive: ServerProxy(url, allow_none=True) for drive, url in urls.items()}
        with batch.open_caches(config, drives, _launch_command, run.workload) as caches:
            results = batch.run_jobs(options.system, config, caches, _launch_command, run)
    save_record(
        RunRecord(options.system, run.workload, run.start_time, results, []), options.log_directory / _JOBS_NAME
    )


def print_report(options: argparse.Namespace) -> None:
    """Combine the hosts' log directories, copied below DIRECTORY, and print on-rate goodput last."""
    [record] = map(load_record, options.directory.rglob(_JOBS_NAME))
    decoder = msgspec.json.Decoder(Sample)
    samples = [decoder.decode_lines(path.read_bytes()) for path in options.directory.rglob(SAMPLES_NAME)]
    events = [
        each for path in options.directory.rglob(TAPE_EVENTS_NAME) for each in msgspec.json.decode(path.read_bytes())
    ]
    events.sort(key=lambda event: event["time"])
    record = replace(record, tape_events=events, samples=list(map(merge_samples, zip(*samples, strict=False))))
    save_record(record, options.directory / "events.json")
    report = build_report(record)
    print(format_report(report))
    sys.exit(bool(report.violations))


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.hosts.goodput", description=__doc__)
    subparsers, steps = parser.add_subparsers(required=True), {}
    for name, function in {"create": create_run, "serve": serve_host, "run": run_jobs, "report": print_report}.items():
        steps[name] = subparsers.add_parser(name, help=function.__doc__, description=function.__doc__)
        steps[name].add_argument("directory", type=Path)
        steps[name].set_defaults(function=function, parser=steps[name], timeout=None)
    add_workload_options(steps["create"], "separate-machines")
    steps["create"].add_argument("--hosts", type=Path, required=True, help="a file of lines `HOST SITE [ROLE...]`")
    steps["create"].add_argument("--data-directory", type=Path, required=True, help="new on each host")
    steps["create"].add_argument("--job-directory", help="on each agent's host; by default in its data directory")
    steps["create"].add_argument("--first-port", type=int, default=7000)
    steps["serve"].add_argument("host")
    add_timeout_option(steps["run"])
    for step in (steps["serve"], steps["run"]):
        step.add_argument("--system", choices=["costage", *batch.VARIANTS], default="costage")
        step.add_argument("--start-time", type=float, required=True, help="the Unix time of the first arrival")
        step.add_argument("--log-directory", type=Path, required=True)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
