"""A worker's waits lead to a notice whichever of its processes waits, and nothing on the way to a read fails."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy as np
import psutil
import pytest

import costage
from costage.cli.main import run_command_line
from costage.client.session import Session
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content

FILE_SIZE = 16 * 10**6
PATHS = [f"/data/run/{index}" for index in range(12)]
COSTAGE = f"{sys.executable} -m costage"
NOTICE_TIMEOUT = 25
needs_fuse = pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="/dev/fuse is not accessible")

RANDOM_READER = f"""
import os, random, sys
descriptors = [os.open(path, os.O_RDONLY | os.O_DIRECT) for path in sys.argv[1:]]
while True:
    os.pread(random.choice(descriptors), 2**15, random.randrange({FILE_SIZE} // 2**15) * 2**15)
"""
HTTP_READER = """
import contextlib, os, pathlib, urllib.error, urllib.request, costage
session = costage.Client().session
headers = {"Authorization": "Bearer " + pathlib.Path(os.environ["BEARER_TOKEN_FILE"]).read_text()}
request = urllib.request.Request("https://" + session.config.gateways[0].address + "/data/huge", headers=headers)
with contextlib.suppress(urllib.error.HTTPError):
    urllib.request.urlopen(request, context=session.get_ssl_context())
"""
TIMED_READER = f"""
import pathlib, time, costage
def get_runnable_time():
    path = pathlib.Path("/proc/thread-self/schedstat")
    return time.thread_time() + (int(path.read_text().split()[1]) / 1e9 if path.exists() else 0)
with costage.open("{PATHS[0]}") as file:
    initial_time, start = get_runnable_time(), time.time()
    file.read()
    print(start, time.time(), get_runnable_time() - initial_time, flush=True)
"""
"""Prints the start and end of a read, and the seconds in which its thread used or waited for a CPU instead of data."""
CAT_LOOP = f"""
import os, sys, costage.cli.cat, costage.cli.main, costage.client.read.file
while os.fork():
    if os.wait()[1]:
        sys.exit(1)
sys.exit(costage.cli.main.run_command_line(["cat", "{PATHS[0]}"]))
"""
"""Forks each `cat`, because on a busy machine its imports would take longer than its waits."""


@pytest.fixture(scope="module")
def topology():
    servers = (Server(3, capacity=2 * 10**8, rate=100e6),)
    sites = (
        Site("archive", 0, servers),
        Site("east", 12, servers),
        Site("west", 0, servers, gateway=True),
        Site("remote", 2),
    )
    tape = Tape(drives=1, mount_time=0.1, seek_time=0.01)
    return Topology(sites, tape=tape, server_lost_timeout=600.0, grace_period=1.0)


@pytest.fixture(scope="module", autouse=True)
def dataset(testbed):
    sizes = dict.fromkeys([*PATHS, "/data/west", "/data/cold", "/data/friend"], FILE_SIZE) | {"/data/huge": 10**9}
    testbed.archive_files(ArchiveFile(path, size, "tape") for path, size in sizes.items())
    for path, site in (("/data/run", "east"), ("/data/west", "west")):
        assert testbed.run_function(site, stage_files, path, site) == "completed"


def stage_files(path, site):
    return costage.Client().stage(path, site=site).wait(60).state


def submit_jobs(testbed, commands, site="east", rate="10MB/s"):
    """Return the job id for each key of `commands`. A string is a shell script."""

    def submit_job(command):
        command = ["sh", "-c", command] if isinstance(command, str) else command
        return costage.Client().submit("/data/run", command, site=site, workers=1, rate=rate, time="10m").id

    return testbed.run_function("east", lambda: {name: submit_job(command) for name, command in commands.items()})


def wait_for_status(testbed, job_id, condition):
    """Return the first status that meets `condition` or is final, and cancel the job."""

    def watch_job():
        job = costage.Client().get_job(job_id)
        try:
            statuses = job.watch_status(NOTICE_TIMEOUT, interval=0.3)
            return next(status for status in statuses if condition(status) or status.state.is_final)
        finally:
            if not job.last_status.state.is_final:
                job.cancel()

    return testbed.run_function("east", watch_job)


def wait_for_end(testbed, job_id):
    return wait_for_status(testbed, job_id, lambda status: False)


def wait_for_notice(testbed, job_id):
    return wait_for_status(testbed, job_id, lambda status: status.notices)


def find_supervisor(pid_path):
    worker = psutil.Process(int(wait_until(lambda: pid_path.exists() and pid_path.read_text())))
    return next(process for process in reversed(worker.parents()) if "costage.worker" in process.cmdline())


@pytest.fixture(scope="class")
def jobs(testbed, tmp_path_factory):
    """Independent jobs that run at the same time, since each takes a starvation window."""
    directory = tmp_path_factory.mktemp("jobs")
    testbed.faults.fail_drive("drive-0", stalled=True)
    commands = {
        "paused_mount": f"head -c 1 {{file}}; echo $$ >{directory}/mount; "
        f"until [ -e {directory}/paused ]; do sleep 0.1; done; cat {{file}} >/dev/null",
        "paused_supervisor": f"echo $$ >{directory}/supervisor; sleep 100",
        "paused_worker": "kill -STOP $$",
        "unreserved": ": {file_list}; cat $COSTAGE_MOUNT/data/friend",
        "refused_on_mount": ": {file_list}; cat $COSTAGE_MOUNT/data/huge; true",
        "refused_in_command": f"{COSTAGE} get /data/huge {directory}; true",
        "refused_at_gateway": [sys.executable, "-c", HTTP_READER],
        "missing": f": {{file_list}}; cat $COSTAGE_MOUNT/data/missing; {COSTAGE} cat /data/missing; true",
    }
    remote_commands = {"random": [sys.executable, "-c", RANDOM_READER, "{files}"]}
    job_ids = submit_jobs(testbed, remote_commands, "remote") | submit_jobs(testbed, commands)
    find_supervisor(directory / "supervisor").suspend()
    next(child for child in find_supervisor(directory / "mount").children(True) if "mount" in child.cmdline()).suspend()
    (directory / "paused").touch()
    yield job_ids
    testbed.faults.repair_drive("drive-0")


@needs_fuse
class TestConcurrentJobs:
    @pytest.mark.parametrize("name", ["refused_on_mount", "refused_in_command", "refused_at_gateway"])
    def test_refused_read_fails_a_job_that_exits_with_0(self, testbed, jobs, name):
        status = wait_for_end(testbed, jobs[name])
        assert (status.state, status.reason_code) == ("failed", "read_error")
        assert "/data/huge" in status.reason

    def test_missing_path_does_not_fail_the_job(self, testbed, jobs):
        assert wait_for_end(testbed, jobs["missing"]).state == "completed"

    @pytest.mark.parametrize("component", ["mount", "supervisor"])
    def test_paused_component_revokes_the_job(self, testbed, jobs, component):
        status = wait_for_end(testbed, jobs[f"paused_{component}"])
        assert status.state == "revoked" and component in status.reason

    def test_stopped_worker_gets_a_warning(self, testbed, jobs):
        status = wait_for_notice(testbed, jobs["paused_worker"])
        assert (status.state, status.reason_code) == ("running", "worker_stopped")

    def test_wait_outside_the_dataset_is_the_reason_and_in_the_log(self, testbed, jobs):
        def read_logs():
            return b"".join(chunk.data for chunk in costage.Client().get_job(jobs["unreserved"]).read_logs())

        status = wait_for_notice(testbed, jobs["unreserved"])
        assert (status.state, status.reason_code) == ("running", "unreserved_read")
        assert "/data/friend" in status.reason and "tape" in status.reason
        assert b"/data/friend" in testbed.run_function("east", read_logs)

    def test_random_reads_get_their_true_rate_and_its_cause(self, testbed, jobs):
        status = wait_for_notice(testbed, jobs["random"])
        notice = status.notices[0]
        assert (status.state, notice.kind, notice.reason_code) == ("running", "rate_reduced", "round_trips")
        assert 0.2 < notice.rate / (2**15 / 0.03) <= 1


@pytest.fixture(scope="class")
def slowed_jobs(testbed, tmp_path_factory):
    def run_loop_in_reservation():
        reservation = costage.Client().reserve("/data/run", workers=1, rate="50MB/s", time="10m")
        environment = os.environ | {"BEARER_TOKEN": reservation.storage_options["token"]}
        wait_until(marker_path.exists, 60)
        subprocess.run(["timeout", str(NOTICE_TIMEOUT), "sh", "-c", cat_loop], env=environment)
        return reservation.release()

    names = [process.name for process in testbed.list_processes("blockserver", "east")]
    marker_path = tmp_path_factory.mktemp("jobs") / "slowed"
    prefix = f"until [ -e {marker_path} ]; do sleep 0.1; done; exec >/dev/null;"
    cat_loop = f"{prefix} {sys.executable} -c '{CAT_LOOP}'"
    job_ids = submit_jobs(testbed, {"cat_loop": cat_loop, "each_file": f"{prefix} cat {{file}}"}, rate="50MB/s")
    call = testbed.start_function("east", run_loop_in_reservation)
    testbed.run_function("east", wait_until, lambda: len(costage.Client().list_jobs(states=["running"])) == 3)
    for name in names:
        testbed.faults.slow_server(name, 0.05)
    marker_path.touch()
    yield {name: wait_for_end(testbed, job_id) for name, job_id in job_ids.items()} | {
        "reservation": call.wait_for_result(60)
    }
    for name in names:
        testbed.faults.restore_server(name)


@needs_fuse
class TestSlowServers:
    @pytest.mark.parametrize("name", ["each_file", "cat_loop", "reservation"])
    def test_waits_of_short_processes_add_up(self, slowed_jobs, name):
        status = slowed_jobs[name]
        assert (status.state, status.reason_code) == ("revoked", "starved")
        assert "block servers" in status.reason


def can_start_at_full_rate():
    job = costage.Client().submit(
        "/data/run", ["true"], site="east", workers=3, rate="50MB/s", time="10m", dry_run=True
    )
    return job.last_status.reason_code == "starting"


def test_workers_near_the_threshold_are_revoked_if_their_own_timing_shows_starvation(testbed, tmp_path):
    """At 10%, the time that a process needs to start decides whether its worker waits for half of a window."""
    script = f"for _ in $(seq 10); do {sys.executable} -c '{TIMED_READER}' >>{tmp_path}/$COSTAGE_JOB_ID || exit; done"
    names = [process.name for process in testbed.list_processes("blockserver", "east")]
    # While the broker remembers slow servers from an earlier test, it lets new jobs read from another site.
    testbed.run_function("east", wait_until, can_start_at_full_rate, 60, 0.5)
    for name in names:
        testbed.faults.slow_server(name, 0.1)
    try:
        job_ids = submit_jobs(testbed, dict.fromkeys(range(3), script), rate="50MB/s").values()
        statuses = [
            testbed.run_function("east", lambda key: costage.Client().get_job(key).wait(120), each) for each in job_ids
        ]
    finally:
        for name in names:
            testbed.faults.restore_server(name)
    for status in statuses:
        assert (status.state, status.reason_code) in (("completed", ""), ("revoked", "starved")), status
        lines = (tmp_path / str(status.id)).read_text().splitlines()
        assert status.state == "revoked" or len(lines) == 10, status
        if not lines:
            # Overloaded servers prefer the earlier jobs, so one read can last a whole window.
            assert status.ended_at - status.started_at > 10, status
            continue
        starts, ends, runnable_times = np.loadtxt(lines, ndmin=2).T
        # A revoked worker must have stopped reading within 2 s of a starved window.
        last_time = ends[-1] - 2 * (status.state == "revoked")
        for end in np.arange(starts[0] + 10, last_time, 0.1):
            waits = np.maximum(np.minimum(ends, end) - np.maximum(starts, end - 10) - runnable_times, 0)
            assert waits.sum() < 5.25, status  # All ten reads together are less than half the rate for 10 s.


def test_lookups_wait_without_agents_and_a_job_gets_its_notice(testbed, tmp_path):
    def download_files():
        # Makes the outage several times as long as one call's timeout.
        Session.call.__kwdefaults__["timeout"] = 3.0
        with ThreadPoolExecutor() as executor:
            futures = [
                executor.submit(run_command_line, ["get", PATHS[0], f"{tmp_path}/command"]),
                executor.submit(fsspec.filesystem("costage").get, "/data/run/[0]", f"{tmp_path}/"),
            ]
            return [future.result() for future in futures]

    script = (
        f"trap 'touch {tmp_path}/notified' {signal.SIGTERM.value}; touch {tmp_path}/started; "
        f"until [ -e {tmp_path}/paused ]; do sleep 0.1; done; {COSTAGE} ls /data/run; touch {tmp_path}/notified"
    )
    job_id = submit_jobs(testbed, {"listing": script})["listing"]
    wait_until((tmp_path / "started").exists)
    names = [process.name for process in testbed.list_processes("agent")]
    for name in names:
        testbed.faults.pause_process(name)
    try:
        (tmp_path / "paused").touch()
        call = testbed.start_function("east", download_files)
        wait_until((tmp_path / "notified").exists, NOTICE_TIMEOUT)
    finally:
        for name in names:
            testbed.faults.resume_process(name)
        call.wait_for_result(60)
    expected = generate_content(PATHS[0], 0, FILE_SIZE)
    assert (tmp_path / "command").read_bytes() == (tmp_path / "0").read_bytes() == expected
    status = wait_for_end(testbed, job_id)
    assert status.state == "revoked" and "agent" in status.reason


def test_reservation_at_a_cut_off_site_ends_with_its_notice(testbed, tmp_path):
    def read_in_reservation():
        reservation = costage.Client().reserve("/data/run", site="remote", workers=1, rate="1MB/s", time="10m")
        with pytest.raises(costage.ReservationRevokedError, match=r"0 B/s.*agent"), reservation:
            client = costage.Client(**reservation.storage_options)
            client.open(PATHS[0]).read(10**6)
            time.sleep(6)
            (tmp_path / "started").touch()
            wait_until((tmp_path / "partitioned").exists)
            started_at = time.monotonic()
            client.stat(PATHS[1])
        return time.monotonic() - started_at

    call = testbed.start_function("remote", read_in_reservation)
    wait_until((tmp_path / "started").exists)
    testbed.faults.partition_network("remote")
    testbed.faults.pause_process("agent-remote")
    try:
        (tmp_path / "partitioned").touch()
        assert call.wait_for_result(NOTICE_TIMEOUT) < 5 + 2
    finally:
        testbed.faults.resume_process("agent-remote")
        testbed.faults.heal_network()


@pytest.mark.parametrize(("path", "source_site"), [("/data/west", "west"), ("/data/cold", "archive")])
def test_read_passes_through_a_third_site_when_one_link_is_cut(testbed, path, source_site):
    testbed.wait_until_ready()
    testbed.faults.partition_network("east", source_site)
    try:
        data = testbed.run_function("east", lambda: costage.open(path, timeout=NOTICE_TIMEOUT).read())
    finally:
        testbed.faults.heal_network()
    assert data == generate_content(path, 0, FILE_SIZE)
