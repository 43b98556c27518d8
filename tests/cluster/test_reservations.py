"""Reservations are honored or revoked with a notice, and released in full, while other jobs run."""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import costage
from costage.model.identity import Identity
from costage.protocol.api.admin_api import GetClusterStatus
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content
from tests.programs import pause_processes

FILE_SIZE = 8 * 10**6
JOB_TIMEOUT = 90
# Reads 1 MB/s, from its share over and over, until the file argv[1] exists; logs each event with its time to argv[2].
PACED_WORKER = f"""
import itertools, os, sys, time, costage
from costage.model.errors import ReservationRevokedError
from costage.testbed.tape_content import generate_content
log = open(sys.argv[2], "a", buffering=1)
try:
    for path in itertools.cycle(open(os.environ["COSTAGE_FILE_LIST"]).read().split()):
        with costage.open(path) as file:
            for offset in range(0, {FILE_SIZE}, 100_000):
                assert file.read(100_000) == generate_content(path, offset, 100_000)
                log.write(f"read {{time.time()}}\\n")
                time.sleep(0.1)
                if os.path.exists(sys.argv[1]):
                    sys.exit()
except ReservationRevokedError:
    log.write(f"revoked {{time.time()}}\\n")
"""


@pytest.fixture(scope="module")
def topology():
    """`small` caches 11 files, and `remote` none."""
    servers = (Server(3),)
    sites = (
        Site("archive", 0, servers),
        Site("east", 4, servers),
        Site("small", 4, (Server(3, capacity=50 * 10**6),)),
        Site("remote", 4),
    )
    tape = Tape(drives=1, mount_time=0.2, seek_time=0.02)
    return Topology(sites, tape=tape, recall_window=2.0, server_lost_timeout=15.0, grace_period=1.0)


def archive_dataset(testbed, file_count):
    name = os.urandom(4).hex()
    paths = [f"/data/{name}/{index}" for index in range(file_count)]
    testbed.archive_files(ArchiveFile(path, FILE_SIZE, name) for path in paths)
    return paths


def sum_tape_reads(testbed, paths):
    return sum(event["length"] for event in testbed.read_tape_log() if event.get("path") in paths)


def submit_job(paths, command, **options):
    return costage.Client().submit(paths, command, **{"site": "east", "workers": 1, "rate": "1MB/s"} | options)


def submit_paced_job(paths, directory, **options):
    job = submit_job(paths, [sys.executable, "-c", PACED_WORKER, directory / "stop", directory / "events"], **options)
    wait_until(lambda: list_event_times(directory, "read"), JOB_TIMEOUT)
    return job.id


def list_event_times(directory, event):
    lines = (directory / "events").read_text().splitlines() if (directory / "events").exists() else []
    return [float(line.split()[1]) for line in lines if line.startswith(event)]


def wait_for_state(job, state):
    """`job` is a handle or an id."""
    job = costage.Client().get_job(job) if isinstance(job, int) else job
    status = next(status for status in job.watch_status(JOB_TIMEOUT) if status.state == state or status.state.is_final)
    assert status.state == state, status
    return status


def restart_processes(testbed, role, site=None):
    names = [process.name for process in testbed.list_processes(role, site)]
    for action in (testbed.faults.kill_process, testbed.faults.restart_process):
        for name in names:
            action(name)


@pytest.fixture
def background_job(testbed, tmp_path_factory):
    """A paced job that takes one of the four slots at east, and must complete without a notice."""
    directory = tmp_path_factory.mktemp("background")
    job_id = testbed.run_function("east", submit_paced_job, archive_dataset(testbed, 4), directory)
    yield
    (directory / "stop").touch()
    assert testbed.run_function("east", wait_for_state, job_id, "completed").notices == ()


def test_overrun_that_ignores_sigterm_is_revoked_once_its_slots_are_needed(testbed, background_job):
    paths = archive_dataset(testbed, 1)

    def run_jobs():
        overrun = submit_job(paths, ["sh", "-c", "trap '' TERM; sleep 300"], workers=3, time="100ms")
        wait_for_state(overrun, "running")
        time.sleep(2)
        assert overrun.get_status().state == "running"
        return wait_for_state(submit_job(paths, ["true"], workers=2), "completed"), overrun.get_status()

    waiting, overrun = testbed.run_function("east", run_jobs)
    assert (overrun.state, overrun.reason_code) == ("revoked", "time_limit")
    assert f"job {waiting.id} needs 2 slots at east" in overrun.reason
    assert overrun.ended_at <= waiting.started_at


def test_each_submission_runs_once_within_the_slots_across_a_crash_of_all_brokers(testbed, background_job, tmp_path):
    paths, log = archive_dataset(testbed, 2), tmp_path / "log"
    command = ["sh", "-c", f"echo 1 $COSTAGE_JOB_ID >> {log}; sleep 0.3; echo -1 $COSTAGE_JOB_ID >> {log}"]

    def run_jobs():
        jobs = []
        for index in range(40):
            jobs.append(submit_job(paths, command, name=f"burst-{index % 20}"))
            time.sleep(0.05)
        return [wait_for_state(job, "completed").id for job in jobs]

    submitter = testbed.start_function("east", run_jobs)
    wait_until(log.exists)
    restart_processes(testbed, "broker")
    job_ids = submitter.wait_for_result(JOB_TIMEOUT)
    events = [tuple(map(int, line.split())) for line in log.read_text().splitlines()]
    assert job_ids[:20] == job_ids[20:] == sorted(job_id for step, job_id in events if step == 1)
    assert max(sum(step for step, _ in events[:count]) for count in range(len(events))) <= 3


def test_every_kind_of_end_releases_its_pins_and_spares_those_of_another_job(testbed):
    shared, other, cancelled = (archive_dataset(testbed, file_count) for file_count in (3, 3, 3))
    medium, large = archive_dataset(testbed, 7), archive_dataset(testbed, 10)

    def cancel_during_staging():
        job = submit_job(cancelled, ["true"], site="small")
        wait_for_state(job, "admitted")
        assert [job.cancel().state, job.cancel().state] == ["cancelled", "cancelled"]

    def end_jobs():
        client = costage.Client()
        with client.reserve(shared, site="small", workers=1, rate="1MB/s"):
            for script, state in (("true", "completed"), ("exit 3", "failed"), ("kill -9 $$", "failed")):
                paths = [path.replace("/data/", "//data/./") for path in shared] + other
                wait_for_state(submit_job(paths, ["sh", "-c", script], site="small", workers=4), state)
            wait_for_state(client.stage(medium, site="small"), "completed")
            staging = client.stage(large, site="small")
            time.sleep(3)
            assert (staging.get_status().state, staging.last_status.reason_code) == ("queued", "cache")
            assert all("small" in client.stat(path).sites for path in shared)
        wait_for_state(staging, "completed")

    testbed.faults.fail_drive("drive-0", stalled=True)
    try:
        testbed.run_function("small", cancel_during_staging)
    finally:
        testbed.faults.repair_drive("drive-0")
    testbed.run_function("small", end_jobs)


def test_200_blocked_stage_requests_delay_no_other_request(testbed, background_job):
    pinned, cold = archive_dataset(testbed, 10), archive_dataset(testbed, 4)

    def run_requests():
        client = costage.Client()
        with client.reserve(pinned, site="small", workers=20, rate="50MB/s") as reservation:
            with ThreadPoolExecutor(20) as executor:
                jobs = list(executor.map(lambda _: client.stage(cold, site="small"), range(200)))
            assert reservation.get_status().state == "running"
            assert client.open(pinned[0], timeout=30).read() == generate_content(pinned[0], 0, FILE_SIZE)
            assert len(client.list_jobs(states=["queued"])) == 200
        with ThreadPoolExecutor(20) as executor:
            list(executor.map(lambda job: wait_for_state(job, "completed"), jobs))

    testbed.run_function("small", run_requests)
    assert sum_tape_reads(testbed, cold) == 4 * FILE_SIZE


@pytest.mark.parametrize(("role", "site"), [("broker", None), ("blockserver", "east")])
def test_held_recall_is_shared_across_a_restart_and_outlives_a_token(testbed, role, site):
    paths = archive_dataset(testbed, 1)
    command = [sys.executable, "-c", f"import costage; assert len(costage.open({paths[0]!r}).read()) == {FILE_SIZE}"]
    testbed.faults.fail_drive("drive-0", stalled=True)
    try:
        token, expiry_time = testbed.issue_token(Identity("demo"), lifetime=10), time.time() + 11
        job_ids = testbed.run_function(
            "east", lambda: [submit_job(paths, command).id for _ in range(5)], env={"BEARER_TOKEN": token}
        )
        restart_processes(testbed, role, site)
        job_ids.append(testbed.run_function("east", lambda: submit_job(paths, command).id))
        time.sleep(max(expiry_time - time.time(), 0))
    finally:
        testbed.faults.repair_drive("drive-0")
    testbed.run_function("east", lambda: [wait_for_state(job_id, "completed") for job_id in job_ids])
    assert sum_tape_reads(testbed, paths) == FILE_SIZE


@pytest.mark.timing
def test_starved_job_at_a_cut_off_site_gets_its_notice_and_is_requeued(testbed, background_job, tmp_path):
    paths = archive_dataset(testbed, 8)
    job_id = testbed.run_function("east", submit_paced_job, paths, tmp_path, site="remote", on_revoke="requeue")
    # Starvation is defined over 10 s of a worker's life, so 5 s without data starve only a worker that is 5 s old.
    wait_until(lambda: len(list_event_times(tmp_path, "read")) > 50, JOB_TIMEOUT)
    testbed.faults.partition_network(["remote"])
    try:
        [revoked_at] = wait_until(lambda: list_event_times(tmp_path, "revoked"), JOB_TIMEOUT)
        assert revoked_at - list_event_times(tmp_path, "read")[-1] < 5 + 2
    finally:
        testbed.faults.heal_network()
    (tmp_path / "stop").touch()
    assert testbed.run_function("east", wait_for_state, job_id, "completed").attempt == 1


def test_readers_use_a_returning_disk_copy_while_its_recall_is_held(testbed):
    [path] = archive_dataset(testbed, 1)
    testbed.run_function("east", lambda: wait_for_state(costage.Client().stage(path, site="small"), "completed"))
    names = [process.name for process in testbed.list_processes("blockserver", "small")]
    testbed.faults.fail_drive("drive-0", stalled=True)
    for name in names:
        testbed.faults.kill_process(name)

    def read_file():
        assert costage.open(path, timeout=JOB_TIMEOUT).read() == generate_content(path, 0, FILE_SIZE)

    reader = testbed.start_function("east", read_file)
    wait_until(lambda: testbed.call_agent("east", GetClusterStatus()).pending_recall_count, JOB_TIMEOUT, interval=1)
    for name in names:
        testbed.faults.restart_process(name)
    reader.wait_for_result(JOB_TIMEOUT)
    testbed.run_function("remote", read_file)
    wait_until(lambda: not testbed.call_agent("east", GetClusterStatus()).pending_recall_count)
    assert sum_tape_reads(testbed, [path]) == FILE_SIZE
    testbed.faults.repair_drive("drive-0")


@pytest.mark.parametrize("is_isolated", [False, True], ids=["reaches another agent", "reaches no agent"])
def test_reservation_completes_only_if_its_cut_off_worker_is_confirmed(testbed, tmp_path, is_isolated):
    paths = archive_dataset(testbed, 2)

    def hold_reservation():
        try:
            with costage.Client().reserve(paths, site="east", workers=1, rate="1MB/s", time="10m") as reservation:
                (tmp_path / "options.json").write_text(json.dumps(reservation.storage_options))
                (tmp_path / "reserved").touch()
                wait_until((tmp_path / "ended").exists, JOB_TIMEOUT)
        except costage.ReservationRevokedError:
            return False
        return True

    def read_files():
        client = costage.Client(**json.loads((tmp_path / "options.json").read_text()))
        client.open(paths[0]).read()
        (tmp_path / "started").touch()
        wait_until((tmp_path / ("partitioned" if is_isolated else "released")).exists, JOB_TIMEOUT)
        if is_isolated:
            with pytest.raises(costage.ReservationRevokedError):
                client.open(paths[1], timeout=JOB_TIMEOUT).read()

    holder = testbed.start_function("east", hold_reservation)
    wait_until((tmp_path / "reserved").exists, JOB_TIMEOUT)
    worker = testbed.start_function("remote", read_files)
    wait_until((tmp_path / "started").exists, JOB_TIMEOUT)
    testbed.faults.partition_network("remote", () if is_isolated else "east")
    try:
        with pause_processes(testbed, testbed.list_processes("agent", "remote")):
            (tmp_path / "partitioned").touch()
            if is_isolated:
                worker.wait_for_result()
            (tmp_path / "ended").touch()
            assert holder.wait_for_result() != is_isolated
    finally:
        (tmp_path / "released").touch()
        testbed.faults.heal_network()
    testbed.wait_until_ready()


def test_release_reports_the_failure_of_a_local_worker_that_reached_no_agent(testbed, tmp_path):
    paths = archive_dataset(testbed, 1)

    def hold_reservation():
        reservation = costage.Client().reserve(paths, site="east", workers=1, rate="1MB/s", time="10m")
        (tmp_path / "options.json").write_text(json.dumps(reservation.storage_options))
        (tmp_path / "reserved").touch()
        wait_until((tmp_path / "ended").exists, JOB_TIMEOUT)
        return reservation.release()

    def read_file():
        with pytest.raises(costage.CostageTimeoutError):
            costage.open(paths[0], timeout=1, **json.loads((tmp_path / "options.json").read_text())).read()

    holder = testbed.start_function("east", hold_reservation)
    wait_until((tmp_path / "reserved").exists, JOB_TIMEOUT)
    testbed.faults.partition_network("remote")
    try:
        with pause_processes(testbed, testbed.list_processes("agent", "remote")):
            testbed.run_function("remote", read_file)
            (tmp_path / "ended").touch()
            status = holder.wait_for_result()
    finally:
        testbed.faults.heal_network()
    testbed.wait_until_ready()
    assert status.state == "failed" and paths[0] in status.reason


def test_reservation_does_not_complete_without_the_agent_of_its_site(testbed, tmp_path):
    paths = archive_dataset(testbed, 1)

    def hold_reservation():
        reservation = costage.Client().reserve(paths, site="remote", workers=1, rate="1MB/s", time="10m")
        (tmp_path / "reserved").touch()
        wait_until((tmp_path / "ended").exists, JOB_TIMEOUT)
        return reservation.release()

    holder = testbed.start_function("east", hold_reservation)
    wait_until((tmp_path / "reserved").exists, JOB_TIMEOUT)
    with pause_processes(testbed, testbed.list_processes("agent", "remote")):
        (tmp_path / "ended").touch()
        status = holder.wait_for_result()
    testbed.wait_until_ready()
    assert status.state == "failed" and "agent of remote" in status.reason
