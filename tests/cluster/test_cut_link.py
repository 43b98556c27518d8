"""A job that reads from another site keeps its reservation when only the link between the two is cut."""

import sys

import costage
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until

PATH = "/data/run/0"
READER = f"""
import pathlib, time, costage
with costage.open("{PATH}") as file:
    while file.read(10**6):
        pathlib.Path("started").touch()
        time.sleep(0.1)
"""


def test_running_remote_job_is_forwarded_before_it_starves(start_testbed, tmp_path):
    def submit_job():
        options = {"site": "remote", "workers": 1, "rate": "10MB/s", "directory": tmp_path}
        return costage.Client().submit(PATH, [sys.executable, "-c", READER], **options).id

    servers = (Server(1, capacity=10**9, rate=100e6),)
    sites = Site("archive", 0, servers), Site("east", 0, servers), Site("remote", 1)
    testbed = start_testbed(Topology(sites, tape=Tape(drives=1, mount_time=0.1, seek_time=0.01)))
    testbed.archive_files([ArchiveFile(PATH, 120 * 10**6)])
    job_id = testbed.run_function("east", submit_job)
    wait_until((tmp_path / "started").exists, 60)
    [source_site] = testbed.run_function("east", lambda: costage.Client().stat(PATH).sites)
    testbed.faults.partition_network("remote", source_site)
    status = testbed.run_function("east", lambda: costage.Client().get_job(job_id).wait(60))
    assert status.state == "completed", status.reason
