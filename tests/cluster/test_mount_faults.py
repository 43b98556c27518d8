"""A mount process that is killed, or short of CPU time."""

import contextlib
import os
import subprocess
import sys
import time

import psutil
import pytest

import costage
from costage.testbed import ArchiveFile, wait_until
from costage.testbed.interfaces import run_mount
from tests.programs import INTERFACE_TOPOLOGY, require_programs

pytestmark = require_programs("fusermount3")

PATH, FILE_SIZE = "/data/large", 32 * 2**20
COMPETING_READERS = f"""
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDONLY)
while True:
    scan_descriptor = os.open(sys.argv[1], os.O_RDONLY)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    for _ in range(512):
        os.read(scan_descriptor, 4096)
    print("scanning", flush=True)
    # Each of these requests locks a page in the scan's read-ahead window.
    for offset in [*range({FILE_SIZE} // 2 - 4096, 2**22, -(2**20))] * 10:
        os.posix_fadvise(descriptor, offset, 4096, os.POSIX_FADV_DONTNEED)
        os.posix_fadvise(descriptor, offset, 4096, os.POSIX_FADV_WILLNEED)
        time.sleep(0.0001)
"""
SMALL_READER = f"""
import itertools, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT)
for index, offset in enumerate(itertools.cycle(range(0, {FILE_SIZE}, 2**13))):
    os.pread(descriptor, 2**13, offset)
    if not index:
        os.symlink(str(os.getpid()), sys.argv[2])
"""


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    testbed.archive_files([ArchiveFile(PATH, FILE_SIZE)])


def stop_at_blocked_thread(process):
    """Stop `process` repeatedly, until a thread does not stop because it waits in the kernel for another."""
    for _ in range(100):
        process.resume()
        time.sleep(0.005)
        process.suspend()
        time.sleep(0.01)
        with contextlib.suppress(psutil.NoSuchProcess):
            if any(psutil.Process(thread.id).status() == psutil.STATUS_DISK_SLEEP for thread in process.threads()):
                return


def test_mount_that_is_killed_while_it_fills_the_page_cache_releases_its_readers(testbed):
    directory = testbed.directory / "mount"
    command = [sys.executable, "-c", COMPETING_READERS, f"{directory}{PATH}"]
    with (
        run_mount(testbed, "east", directory) as mount,
        testbed.start_command("east", command, stdout=subprocess.PIPE) as reader,
    ):
        assert reader.stdout.readline() == "scanning\n"
        stop_at_blocked_thread(psutil.Process(mount.pid))
        for child in psutil.Process(mount.pid).children():
            if child.name() != "fusermount3":
                child.kill()
        mount.kill()
        try:
            assert reader.wait(20) == 1
            mount.wait(20)
        finally:
            # This aborts the connection of a deadlocked mount.
            testbed.run_command("east", ["umount", "--force", "--no-canonicalize", directory])


def test_worker_of_a_mount_with_little_cpu_time_gets_its_notice_after_one_window(testbed, tmp_path):
    def submit_job():
        command = [sys.executable, "-c", SMALL_READER, "{files}", str(tmp_path / "pid")]
        return costage.Client().submit(PATH, command, workers=1, rate="40MB/s", time="10m").id

    def wait_for_notice():
        job = costage.Client().get_job(job_id)
        try:
            return next(status.notices[0] for status in job.watch_status(25, interval=0.3) if status.notices)
        finally:
            job.cancel()

    job_id = testbed.run_function("east", submit_job)
    wait_until((tmp_path / "pid").is_symlink)
    ancestors = psutil.Process(int(os.readlink(tmp_path / "pid"))).parents()
    supervisor = next(process for process in reversed(ancestors) if "costage.worker" in process.cmdline())
    mount = next(child for child in supervisor.children() if "mount" in child.cmdline())
    # Like a CPU quota of about 3%, whose pauses are too short for the heartbeat's timeout.
    script = f"while kill -STOP {mount.pid}; do sleep 0.1; kill -CONT {mount.pid}; sleep 0.002; done"
    with subprocess.Popen(["sh", "-c", script]):
        notice = testbed.run_function("east", wait_for_notice)
    assert "of 10 s" in notice.reason and "mount" in notice.reason
