"""A task that starves is stopped and runs again, and the other tasks of its job continue."""

import hashlib
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

import costage
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests.programs import require_programs

pytestmark = require_programs("fusermount3")

FILE_SIZE = 30 * 10**6
"""More than a worker loads ahead."""
TIMEOUT = 60
SITES_BY_PATH = {"/data/run/0": "west", "/data/run/1": "archive", "/data/run/2": "archive"}
# It skips a file that it cannot read, as analysis frameworks do.
API_READER = """
import contextlib, os, sys, costage
with contextlib.suppress(costage.ReservationRevokedError):
    sys.stdout.buffer.write(costage.open(open(os.environ["COSTAGE_FILE_LIST"]).read().strip()).read())
    sys.exit()
open(sys.argv[1], "w").close()
"""


@pytest.fixture(scope="module")
def topology():
    servers = (Server(2),)
    return Topology(
        (Site("archive", 0, servers), Site("east", 0, servers), Site("west", 0, servers), Site("remote", 9)),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        server_lost_timeout=600.0,
        grace_period=1.0,
    )


def test_starved_task_runs_again_and_no_other_task_does(testbed, tmp_path):
    shared, directory = tmp_path / "shared", tmp_path / "submit"
    shared.mkdir()
    directory.mkdir()
    mounted_reader = "cat {files}"
    api_reader = f"{sys.executable} -c '{API_READER}' {shared}/raised"
    cases = [(mounted_reader, {"files_per_task": 1}), (api_reader, {"files_per_task": 1}), (mounted_reader, {})]

    def submit_job(reader, options):
        # Task 1 reads only after task 0 has starved, and task 0 only while its servers are paused.
        script = f"""
            echo {{index}} >> {shared}/runs-$COSTAGE_JOB_ID
            until [ -e {shared}/start-{{index}} ]; do sleep 0.1; done
            {reader} | sha256sum > sum
        """
        options = {"workers": 3, "rate": "1MB/s", "output": "sum", "directory": directory, "site": "remote"} | options
        return costage.Client().submit("/data/run", ["sh", "-c", script], **options).id

    def get_statuses():
        return [costage.Client().get_job(job_id).get_status() for job_id in job_ids]

    def read_runs(job_id):
        path = shared / f"runs-{job_id}"
        return sorted(map(int, path.read_text().split())) if path.exists() else []

    def check_result(job_id):
        client = costage.Client()
        status = client.get_job(job_id).wait(TIMEOUT)
        assert (status.state, status.attempt) == ("completed", 1), status
        for index, path in enumerate(SITES_BY_PATH):
            expected = hashlib.sha256(generate_content(path, 0, FILE_SIZE)).hexdigest()
            assert client.open(f"/outputs/demo/{job_id}/{index}/sum").read(64).decode() == expected

    testbed.archive_files(ArchiveFile(path, FILE_SIZE, "T1") for path in SITES_BY_PATH)
    for item in SITES_BY_PATH.items():
        testbed.run_function("east", lambda path, site: costage.Client().stage(path, site=site).wait(TIMEOUT), *item)
    job_ids = [testbed.run_function("east", submit_job, *case) for case in cases]
    wait_until(lambda: all(read_runs(job_id) == [0, 1, 2] for job_id in job_ids), TIMEOUT)
    (shared / "start-2").touch()
    wait_until(lambda: all(each.completed_task_count for each in testbed.run_function("east", get_statuses)), TIMEOUT)
    names = [process.name for process in testbed.list_processes("blockserver", "west")]
    for name in names:
        testbed.faults.pause_process(name)
    try:
        (shared / "start-0").touch()
        wait_until(lambda: all(each.notices for each in testbed.run_function("east", get_statuses)), TIMEOUT, 0.5)
        wait_until((shared / "raised").exists, TIMEOUT)
    finally:
        for name in names:
            testbed.faults.resume_process(name)
    for status in testbed.run_function("east", get_statuses):
        assert [(each.kind, each.reason_code, each.task_index) for each in status.notices] == [
            ("task_revoked", "starved", 0)
        ]
        assert (status.state, status.attempt) == ("running", 0)
    (shared / "start-1").touch()
    for job_id in job_ids:
        testbed.run_function("east", check_result, job_id)
        assert read_runs(job_id) == [0, 0, 1, 2]


def test_short_job_that_missed_its_rate_gets_a_notice_at_its_end(testbed, tmp_path):
    testbed.archive_files([ArchiveFile("/data/short", FILE_SIZE, "T1")])
    testbed.run_function("east", lambda: costage.Client().stage("/data/short", site="archive").wait(TIMEOUT))
    options = ["--site", "remote", "--rate", "2.5MB/s", "--read-fraction", "1", "--wait", "--json"]
    command = ["costage", "submit", "/data/short", *options, "--", "sh", "-c", "costage cat /data/short > /dev/null"]
    testbed.faults.degrade_link("archive", "remote", rate=2e6)
    try:
        status = json.loads(testbed.run_command("remote", command, cwd=tmp_path, check=True, timeout=TIMEOUT).stdout)
    finally:
        testbed.faults.restore_link("archive", "remote")
    [notice] = status["notices"]
    assert (status["state"], notice["kind"], notice["reason_code"]) == ("completed", "rate_reduced", "rate_shortfall")
    assert notice["rate"] < 0.9 * 2.5e6


def test_job_behind_a_congested_link_survives_a_mute_mirror(testbed, tmp_path):
    path, copy_path = "/data/mirrored", tmp_path / "copy"
    (directory := tmp_path / "submit").mkdir()

    def run_job():
        options = {"site": "remote", "rate": "2.5MB/s", "read_fraction": 1, "directory": directory}
        return costage.Client().submit(path, ["sh", "-c", f"costage cat {path} > {copy_path}"], **options).wait(TIMEOUT)

    def count_sent_bytes():
        return {name: traffic.sent_byte_count for name, traffic in testbed.get_server_traffic().items()}

    testbed.archive_files([ArchiveFile(path, FILE_SIZE, "T1")])
    testbed.run_function("east", lambda: costage.Client().stage(path, site="archive").wait(TIMEOUT))
    with ThreadPoolExecutor() as executor, ExitStack() as undo:
        testbed.faults.degrade_link("archive", "remote", rate=2e6)
        undo.callback(testbed.faults.restore_link, "archive", "remote")
        copy_path.touch()
        old_sizes, future = count_sent_bytes(), executor.submit(testbed.run_function, "east", run_job)
        wait_until(lambda: copy_path.stat().st_size > 0.1 * FILE_SIZE, TIMEOUT)
        sizes = count_sent_bytes()
        testbed.faults.pause_process(name := max(sizes, key=lambda name: sizes[name] - old_sizes[name]))
        undo.callback(testbed.faults.resume_process, name)
        # At 2 MB/s, that takes longer than the starvation window.
        wait_until(lambda: future.done() or copy_path.stat().st_size > 0.75 * FILE_SIZE, TIMEOUT)
    assert (future.result().state, future.result().attempt) == ("completed", 0), future.result()
    assert copy_path.read_bytes() == generate_content(path, 0, FILE_SIZE)
