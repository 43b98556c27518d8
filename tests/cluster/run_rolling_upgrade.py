"""Runs under an earlier release. Replaces its services one at a time by those of the source directory `sys.argv[2]`."""

import os
import sys
from pathlib import Path

from costage.testbed import ArchiveFile, Server, Site, Tape, Testbed, Topology, wait_until

COMMAND = [sys.executable, "-m", "costage"]
TIMEOUT = 120


def upgrade_services(testbed, environment):
    def upgrade_process(process):
        testbed.faults.kill_process(process.name)
        command = [*COMMAND, "serve", process.role, "--name", process.name]
        with log_path.open("a") as log:
            new_processes.append(testbed.start_command(process.name, command, env=environment, stderr=log))

    def check_processes():
        assert [each.name for each in testbed.list_processes() if each.state == "exited"] == []
        assert [each.args for each in new_processes if each.poll() is not None] == []

    def is_waiting_for_last_agent():
        check_processes()
        lines = [line.partition("not leading")[2] for line in log_path.read_text().splitlines()]
        names = [[each.name for each in processes if f"'{each.name}'" in line] for line in lines]
        return names.count([processes[-1].name]) >= len(testbed.list_processes("broker"))

    def has_completed_job():
        check_processes()
        return "completed" in testbed.run_command("east", [*COMMAND, "status", "old-job"], env=environment).stdout

    log_path, new_processes = testbed.directory / "logs/upgraded.log", []
    processes = [each for role in ("etcd", "broker", "agent") for each in testbed.list_processes(role)]
    for process in processes[:-1]:
        upgrade_process(process)
    wait_until(is_waiting_for_last_agent, TIMEOUT)
    upgrade_process(processes[-1])
    wait_until(has_completed_job, TIMEOUT)
    check_processes()


if __name__ == "__main__":
    # The agent's first argument, -I, would make the old release's supervisor import the installed one.
    python = Path(sys.argv[1]).with_name("release_python")
    python.write_text(f'#!/bin/sh\nshift; PYTHONPATH={os.environ["PYTHONPATH"]} exec {sys.executable} "$@"')
    python.chmod(0o755)
    sites = tuple(
        Site(name, 2, (Server(),), compute_options={"python": str(python)}) for name in ("archive", "east", "west")
    )
    with Testbed.start(sys.argv[1], Topology(sites=sites, tape=Tape(drives=1, mount_time=0.1))) as testbed:
        testbed.archive_files([ArchiveFile("/data/a", 1000)])
        job_command = [*COMMAND, "run", "/data/a", "--name", "old-job", "--", "true"]
        result = testbed.run_command("east", job_command, cwd=testbed.directory / "logs")
        assert result.returncode == 0, result.stderr
        upgrade_services(testbed, {"PYTHONPATH": sys.argv[2]})
