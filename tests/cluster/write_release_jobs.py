"""Runs under an earlier release. Leaves queued jobs in the testbed `sys.argv[1]`, submitted from `sys.argv[2]`."""

import json
import sys

from costage.testbed import ArchiveFile, Server, Site, Tape, Testbed, Topology

PATHS = [f"/data/queued/{index}" for index in range(4)]
FILE_SIZE = 1000
CUT = "pt > 7"
COPY_COMMAND = "sh", "-c", '{ echo "$CUT"; cat cuts.txt "$@"; } > result', "sh", "{files}"
JOBS = {
    "shares": ("--workers", "2", "--output", "result", "--", *COPY_COMMAND),
    "local": ("--workers", "1", "--", *COPY_COMMAND),
    "tasks": ("--workers", "2", "--files-per-task", "1", "--output", "result", "--", *COPY_COMMAND),
    "after": ("--after", "shares", "--workers", "1", "--output", "result", "--", *COPY_COMMAND),
}


def build_topology():
    sites = (Site("archive", servers=(Server(1),)), Site("east", 2, (Server(1),)))
    return Topology(sites=sites, tape=Tape(drives=1, mount_time=0.1))


if __name__ == "__main__":
    with Testbed.start(sys.argv[1], build_topology()) as testbed:

        def run_costage(*arguments):
            command = [sys.executable, "-m", "costage", *arguments]
            result = testbed.run_command("east", command, cwd=sys.argv[2], env={"CUT": CUT})
            assert result.returncode == 0, result.stderr
            return result.stdout

        testbed.archive_files(ArchiveFile(path, FILE_SIZE) for path in PATHS)
        # No job starts without its files, and the slots hold only one at a time.
        for process in testbed.list_processes("mover"):
            testbed.faults.kill_process(process.name)
        usage = run_costage("submit", "--help")
        names = [name for name, options in JOBS.items() if all(each in usage for each in options if each[:2] == "--")]
        for name in names:
            run_costage("submit", "/data/queued", "--name", name, "--site", "east", "--rate", "1kB/s", *JOBS[name])
        print(json.dumps({name: json.loads(run_costage("status", name, "--json")) for name in names}))
