"""Runs under an earlier release. Fills the testbed `sys.argv[1]` with files, outputs and a job, and backs it up."""

import sys
import time

import costage
from costage.testbed import ArchiveFile, Server, Site, Tape, Testbed, Topology
from costage.testbed.tape_content import generate_content

SIZES = (0, 1, 300_000, 5 * 2**20 + 1, 40 * 2**20)
INPUTS = {f"/data/{size}": size for size in SIZES}
OUTPUTS = {f"/outputs/demo/{size}": size for size in SIZES}
LATER_OUTPUTS = {"/outputs/demo/later": 300_000}
"""Saved after the backup."""


def build_topology(**server_options):
    sites = (Site("archive", servers=(Server(2),)), Site("east", servers=(Server(12, **server_options),)))
    return Topology(sites=sites, tape=Tape(drives=1, mount_time=0.1), server_lost_timeout=5.0)


def save_outputs(sizes):
    for path, size in sizes.items():
        with costage.open(path, "wb") as file:
            file.write(generate_content(path, 0, size))


def store_files():
    save_outputs(OUTPUTS)
    for path in INPUTS:
        with costage.open(path) as file:
            file.read()
    assert costage.Client().stage(list(INPUTS), site="east").wait(60).state == "completed"


if __name__ == "__main__":
    with Testbed.start(sys.argv[1], build_topology()) as testbed:
        testbed.archive_files(ArchiveFile(path, size) for path, size in INPUTS.items())
        testbed.run_function("east", store_files)
        command = [sys.executable, "-m", "costage", "admin", "backup", f"{sys.argv[1]}.zip"]
        testbed.run_command("east", command, user="admin", check=True)
        testbed.run_function("east", save_outputs, LATER_OUTPUTS)
        time.sleep(1.0)  # The last piece of a replica may follow its seal.
    print(costage.__file__)
