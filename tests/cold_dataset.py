"""A load for tape tests: jobs at two sites and a best-effort reader request the same cold files."""

import os
import sys
from pathlib import Path

import costage
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from costage.testbed.tape_log import summarize_tape_log

FILE_SIZE = 10 * 2**20 + 4
FILE_COUNT = 6
JOB_TIMEOUT = 90
WORKER_SCRIPT = f"""
import os, costage
from costage.testbed.tape_content import generate_content
for path in open(os.environ["COSTAGE_FILE_LIST"]).read().split():
    assert costage.open(path).read() == generate_content(path, 0, {FILE_SIZE})
"""


def build_topology(server_lost_timeout):
    return Topology(
        sites=tuple(Site(name, slots, (Server(3),)) for name, slots in (("archive", 0), ("east", 8), ("west", 8))),
        tape=Tape(drives=2, rate=20e6, mount_time=0.2, seek_time=0.02),
        server_lost_timeout=server_lost_timeout,
    )


def submit_job(paths, site):
    return costage.Client().submit(paths, [sys.executable, "-c", WORKER_SCRIPT], site=site, workers=1, rate="1MB/s").id


def read_files(paths):
    for path in paths:
        assert costage.open(path, timeout=JOB_TIMEOUT).read() == generate_content(path, 0, FILE_SIZE)


class ColdDataset:
    """New files on two cartridges."""

    def __init__(self, testbed):
        self.testbed = testbed
        self.name = os.urandom(4).hex()
        self.paths = [f"/data/{self.name}/{index}" for index in range(FILE_COUNT)]
        self.job_ids, self.readers = [], []
        testbed.archive_files(
            ArchiveFile(path, FILE_SIZE, f"{self.name}-{index % 2}") for index, path in enumerate(self.paths)
        )

    def submit_jobs(self, *requests):
        self.job_ids += self.testbed.run_function("east", lambda: [submit_job(*request) for request in requests])

    def start_load(self):
        """Return the first read event, which is in the middle of a file."""
        # The recalls take under 2 s, so on a busy machine they could end before the last submission returns.
        drives = [mover.drive for mover in self.testbed.config.movers]
        for drive in drives:
            self.testbed.faults.fail_drive(drive, stalled=True)
        try:
            self.submit_jobs((self.paths, "east"), (self.paths[1:], "west"), (self.paths[:4], "east"))
            self.readers.append(self.testbed.start_function("west", read_files, self.paths))
        finally:
            for drive in drives:
                self.testbed.faults.repair_drive(drive)
        return self.wait_for_read()

    def list_reads(self):
        return [event for event in self.testbed.read_tape_log() if event.get("path") in self.paths]

    def wait_for_read(self):
        """Return a new read event in the first half of a file."""
        count = len(self.list_reads())

        def find_read():
            return next((read for read in self.list_reads()[count:] if 0 < read["offset"] < FILE_SIZE / 2), None)

        return wait_until(find_read, interval=0.01)

    def wait_until_recalled(self):
        wait_until(lambda: self.summarize_reads().distinct_size == FILE_COUNT * FILE_SIZE)

    def summarize_reads(self):
        return summarize_tape_log(self.list_reads())

    def wait_for_jobs(self):
        job_ids = self.job_ids
        return self.testbed.run_function(
            "east", lambda: [costage.Client().get_job(job).wait(JOB_TIMEOUT) for job in job_ids]
        )

    def finish_load(self):
        for job in self.wait_for_jobs():
            assert job.state == "completed", job
        for reader in self.readers:
            reader.wait_for_result(JOB_TIMEOUT)
        return self.summarize_reads()

    def assert_causes_are_logged(self, cause):
        """Return the paths that were read again."""
        summary = self.summarize_reads()
        paths = summary.repeated_paths + summary.restarted_paths
        for path in paths:
            assert f"recalling {path} again, with cause {cause}" in read_mover_logs(self.testbed)
        return paths

    def assert_one_recall(self):
        summary = self.finish_load()
        assert (summary.repeated_paths, summary.restarted_paths) == ([], []), summary
        assert summary.distinct_size == FILE_COUNT * FILE_SIZE


def restore_cluster(testbed):
    testbed.faults.heal_network()
    for process in testbed.list_processes():
        if process.state == "killed":
            testbed.faults.restart_process(process.name)
        elif process.state == "paused":
            testbed.faults.resume_process(process.name)
    testbed.wait_until_ready()


def get_mover(read):
    return read["drive"].replace("drive", "mover")


def read_mover_logs(testbed):
    return "".join(Path(mover.log).read_text() for mover in testbed.list_processes("mover"))
