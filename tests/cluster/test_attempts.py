"""Each task counts once, an ended attempt has no access, and a partial result is never taken for a whole one."""

import os
import subprocess
import time
from pathlib import Path

import fsspec
import pytest

import costage
from costage.model.identity import Identity
from costage.model.processes import read_stat_fields
from costage.protocol.api.user_api import ListDirectory, LocateFiles
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from costage.testbed.interfaces import GatewayConnection, run_mount
from tests.programs import require_programs

pytestmark = require_programs("fusermount3")

PATHS = [f"/data/run/{index}" for index in range(2)]
TIMEOUT = 90
ALLOW_INCOMPLETE = {"Costage-Allow-Incomplete": "true"}


@pytest.fixture(scope="module")
def topology():
    servers = (Server(2),)
    return Topology(
        (Site("archive", 0, servers), Site("east", 2, servers, gateway=True), Site("west", 2, servers)),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        server_lost_timeout=5.0,
        grace_period=5.0,
    )


@pytest.fixture(scope="module", autouse=True)
def mount(testbed):
    testbed.archive_files(ArchiveFile(path, 1000) for path in [*PATHS, "/data/other"])
    with run_mount(testbed, "east", testbed.directory / "mount"):
        yield testbed.directory / "mount"


def submit_script(script, directory, **options):
    options = {"site": "east", "workers": 2, "rate": "1MB/s", "directory": directory} | options
    return costage.Client().submit(PATHS, ["sh", "-ec", f"shared=$COSTAGE_SUBMIT_DIRECTORY; {script}"], **options)


def read_outputs(directory):
    entries = costage.Client().list_directory(directory, recursive=True)
    return {entry.path.removeprefix(f"{directory}/"): costage.open(entry.path).read() for entry in entries}


def run_costage(*arguments):
    result = subprocess.run(["costage", *map(str, arguments)], capture_output=True, text=True)
    if result.returncode:
        raise costage.ConflictError(result.stderr)
    return result.stdout


def fetch_body(method, path, **headers):
    reply = GatewayConnection().fetch_reply(method, path, headers=headers)
    if reply.status >= 400:
        raise {401: costage.AuthenticationError, 409: costage.ConflictError}[reply.status](reply.body.decode())
    return reply.body


def list_accepted_calls(calls, error_type, message):
    """Return the names of those of `calls` that do not raise `error_type` with `message`."""
    names = []
    for name, call in calls.items():
        try:
            call()
            names.append(name)
        except error_type as error:
            assert message in str(error), name
    return names


def test_outputs_of_an_unfinished_job_are_refused_as_a_whole_and_readable_by_name(testbed, mount, tmp_path):
    def check_interfaces():
        script = "echo {index} > result; [ {index} = 0 ] || { until [ -s $shared/status ]; do sleep 0.1; done; "
        job = submit_script(script + "exit $(cat $shared/status); }", tmp_path, output=["result"])
        root, client, filesystem = f"/outputs/demo/{job.id}", costage.Client(), fsspec.filesystem("costage")
        calls = {
            "dataset": lambda: client.submit(root, ["true"], dry_run=True),
            "dataset of names": lambda: client.submit([f"{root}/0/result"], ["true"], dry_run=True),
            "dataset of a task": lambda: client.submit(f"{root}/0", ["true"], dry_run=True),
            "dataset glob": lambda: client.stage(f"/outputs/demo/{job.id}*/*/result", dry_run=True),
            "get -r": lambda: run_costage("get", "-r", root, tmp_path / "get"),
            "cat glob": lambda: run_costage("cat", f"{root}/*/result"),
            "fsspec glob": lambda: fsspec.open_files(f"costage://{root}/*/result"),
            "fsspec find": lambda: filesystem.find(root),
            "fsspec get": lambda: filesystem.get(root, str(tmp_path / "fsspec"), recursive=True),
            "PROPFIND": lambda: fetch_body("PROPFIND", root),
            "index": lambda: fetch_body("GET", root),
            "COPY": lambda: fetch_body("COPY", root, Destination="/outputs/demo/copy"),
        }
        wait_until(lambda: filesystem.exists(f"{root}/0/result"), TIMEOUT)
        assert not list_accepted_calls(calls, costage.ConflictError, "is running, and 1 of its 2 tasks")
        assert (job.get_status().task_count, job.last_status.completed_task_count) == (2, 1)
        (tmp_path / "status").write_text("1")
        assert job.wait(TIMEOUT).state == "failed"
        assert not list_accepted_calls(calls, costage.ConflictError, "is failed, and 1 of its 2 tasks")
        assert os.listdir(f"{mount}{root}") == ["0"]
        with pytest.raises(OSError, match=root):
            Path(f"{mount}{root}/0/result").read_bytes()

        assert costage.open(f"{root}/0/result").read() == fetch_body("GET", f"{root}/0/result") == b"0\n"
        assert filesystem.find(f"{root}/0") == run_costage("ls", "-1", f"{root}/*/*").split() == [f"{root}/0/result"]
        assert filesystem.glob("/outputs/demo/unrelated*/*/result") == []
        assert run_costage("cat", "--allow-incomplete", f"{root}/*/result") == "0\n"
        assert fsspec.filesystem("costage", allow_incomplete=True).find(root) == [f"{root}/0/result"]
        assert client.submit(root, ["true"], dry_run=True, allow_incomplete=True).last_status.file_count == 1
        assert f"{root}/0/".encode() in fetch_body("PROPFIND", root, **ALLOW_INCOMPLETE)

        (tmp_path / "status").write_text("0")
        assert job.retry().wait(TIMEOUT).completed_task_count == 2
        assert list_accepted_calls(calls, costage.ConflictError, "") == list(calls)
        assert sorted(os.listdir(f"{mount}{root}")) == ["0", "1"]

    testbed.run_function("east", check_interfaces)


def test_file_of_an_unfinished_task_is_read_only_on_request(testbed, mount, tmp_path):
    def check_interfaces():
        script = "path=$COSTAGE_OUTPUT_DIRECTORY/a; printf half | costage put - $path; costage cat $path; exit 3"
        status = submit_script(script, tmp_path, workers=1).wait(TIMEOUT)
        assert status.reason_code == "worker_failed"
        path, filesystem = f"/outputs/demo/{status.id}/0/a", fsspec.filesystem("costage")
        calls = {
            "open": lambda: costage.open(path),
            "update": lambda: costage.open(path, "r+b").abort(),
            "cat": lambda: run_costage("cat", path),
            "fsspec": lambda: filesystem.cat_file(path, 0, 2),
            "GET": lambda: fetch_body("GET", path),
            "get": lambda: run_costage("get", path, tmp_path / "get"),
            "fsspec get": lambda: filesystem.get(path, str(tmp_path / "fsspec")),
            "fsspec copy": lambda: filesystem.copy(path, "/outputs/demo/copied"),
            "COPY": lambda: fetch_body("COPY", path, Destination="/outputs/demo/copied"),
            "dataset": lambda: costage.Client().submit([path], ["true"], dry_run=True),
        }
        assert not list_accepted_calls(calls, costage.ConflictError, f"job {status.id} is failed")
        with pytest.raises(OSError, match=path):
            Path(f"{mount}{path}").read_bytes()
        assert (
            costage.open(path, allow_incomplete=True).read() == fetch_body("GET", path, **ALLOW_INCOMPLETE) == b"half"
        )
        run_costage("get", "--allow-incomplete", path, tmp_path / "get")
        assert (tmp_path / "get").read_text() == run_costage("cat", "--allow-incomplete", path) == "half"
        assert run_costage("run", path, "--allow-incomplete", "--rate", "1MB/s", "--", "cat", "{files}") == "half"

    testbed.run_function("east", check_interfaces)


def test_incomplete_output_is_read_only_on_request(testbed, mount, tmp_path):
    def check_interfaces():
        with costage.open(path, "wb") as file:
            file.write(b"half")
            file.fsync()
            file.abort()
        calls = {
            "open": lambda: costage.open(path),
            "append": lambda: costage.open(path, "ab").abort(),
            "cat": lambda: run_costage("cat", path),
            "fsspec": lambda: fsspec.filesystem("costage").cat_file(path, 0, 2),
            "GET": lambda: fetch_body("GET", path),
            "get": lambda: run_costage("get", path, tmp_path / "get"),
            "fsspec get": lambda: fsspec.filesystem("costage").get(path, str(tmp_path / "fsspec")),
            "simplecache": lambda: fsspec.open(f"simplecache::costage://{path}").open(),
            "dataset": lambda: costage.Client().submit([*PATHS, path], ["true"], dry_run=True),
        }
        assert not list_accepted_calls(calls, costage.ConflictError, "is incomplete")
        with pytest.raises(OSError, match=path):
            Path(f"{mount}{path}").read_bytes()
        assert costage.open(path, allow_incomplete=True).read() == b"half"
        assert fsspec.filesystem("costage", allow_incomplete=True).cat_file(path) == b"half"
        assert fetch_body("GET", path, **ALLOW_INCOMPLETE) == b"half"
        assert run_costage("cat", "--allow-incomplete", path) == "half"
        assert run_costage("run", path, "--allow-incomplete", "--rate", "1MB/s", "--", "cat", "{files}") == "half"

    path = "/outputs/demo/incomplete"
    testbed.run_function("east", check_interfaces)


def test_retry_moves_the_files_of_failed_tasks_aside(testbed, tmp_path):
    script = """
        attempt=$(cat $shared/attempt)
        echo $attempt > $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY/part-$attempt  # {file_list}
        echo $attempt | costage put - /outputs/demo/$COSTAGE_JOB_ID/flat-{index}-$attempt
        echo $attempt | costage put - /outputs/demo/outside-{index}
        [ {index}$attempt != 10 ]
    """

    def run_twice():
        (tmp_path / "attempt").write_text("0")
        job = submit_script(script, tmp_path)
        assert job.wait(TIMEOUT).failed_worker_indexes == (1,)
        assert costage.open(f"/outputs/demo/{job.id}/1/part-0", allow_incomplete=True).read() == b"0\n"
        (tmp_path / "attempt").write_text("1")
        assert job.retry().wait(TIMEOUT).state == "completed"
        assert set(read_outputs(f"/outputs/demo/{job.id}")) == {"0/part-0", "1/part-1", "flat-0-0", "flat-1-1"}
        assert costage.open("/outputs/demo/outside-1").read() == b"1\n"
        return read_outputs(f"/outputs/demo/earlier-attempts/{job.id}/0")

    assert testbed.run_function("east", run_twice) == dict.fromkeys(["1/part-0", "flat-1-0", "outside-1"], b"0\n")


def test_reservation_token_keeps_only_its_dataset_and_ends_with_the_reservation(testbed):
    def check_access():
        owner, path = costage.Client(), "/outputs/demo/private"
        owner.stage(PATHS, site="east").wait(TIMEOUT)
        short_client = costage.Client(token=testbed.issue_token(Identity("demo"), lifetime=10))
        reservation = short_client.reserve(PATHS, workers=1, rate="1MB/s", time="365d")
        client, token = costage.Client(**reservation.storage_options), reservation.storage_options["token"]
        client.open(path, "wb").close()
        wait_until(lambda: not list_accepted_calls({"": short_client.get_identity}, costage.AuthenticationError, ""))
        # Bare requests, since the client reports a refused read, which fails the reservation.
        general_calls = {
            "read": lambda: client.session.call(LocateFiles([PATHS[0], "/data/other"], "east")),
            "list": lambda: client.session.call(ListDirectory("/outputs/demo")),
            "submit": lambda: client.submit(PATHS, ["true"], dry_run=True),
            "stage": lambda: client.stage(PATHS, dry_run=True),
            "remove": lambda: client.remove_output(path),
        }
        assert not list_accepted_calls(general_calls, costage.AccessDeniedError, "access denied")
        dataset_calls = {
            "whoami": client.get_identity,
            "stat": lambda: client.stat(PATHS[0]),
            "GET": lambda: fetch_body("GET", PATHS[0], Authorization=f"Bearer {token}"),
        }
        assert list_accepted_calls(dataset_calls, costage.CostageError, "") == list(dataset_calls)
        file = client.open(PATHS[0])
        assert len(file.read()) == 1000
        owner.get_job(reservation.id).cancel()
        assert not list_accepted_calls(general_calls | dataset_calls, costage.AuthenticationError, "is cancelled")
        wait_until(lambda: not list_accepted_calls({"": lambda: file.pread(0, 1)}, costage.AuthenticationError, ""))

    testbed.run_function("east", check_access)


def test_attempt_at_a_healed_site_cannot_replace_the_result_of_the_next_attempt(testbed, tmp_path):
    script = """
        echo $COSTAGE_SITE | tee result >> $shared/runs-{index}
        if [ {index} = 1 ] && mkdir $shared/first; then
            trap '' TERM
            cp $BEARER_TOKEN_FILE $shared/token
            until [ -e $shared/healed ]; do sleep 0.1; done
        fi
    """

    def start_job():
        job = submit_script(script, tmp_path, site="any", on_revoke="requeue", time="1s", output=["result"])
        wait_until(lambda: fsspec.filesystem("costage").exists(f"/outputs/demo/{job.id}/0/result"), TIMEOUT)
        wait_until((tmp_path / "token").exists, TIMEOUT)
        return job.get_status()

    def check_result():
        client = costage.Client(token=(tmp_path / "token").read_text())
        calls = {
            "save": lambda: client.open(f"/outputs/demo/{first.id}/1/result", "wb").close(),
            "remove": lambda: client.remove_output(f"/outputs/demo/{first.id}/0/result"),
            "read": lambda: client.open(PATHS[0]).read(),
        }
        # The site's next job starts only when its agent has caught up.
        assert submit_script("true", tmp_path, site=first.site).wait(TIMEOUT).state == "completed"
        assert not list_accepted_calls(calls, costage.ReservationRevokedError, "attempt 0")
        return read_outputs(f"/outputs/demo/{first.id}")

    first = testbed.run_function("archive", start_job)
    testbed.faults.partition_network(first.site)
    try:
        second = testbed.run_function("archive", lambda: costage.Client().get_job(first.id).wait(TIMEOUT))
    finally:
        (tmp_path / "healed").touch()
        time.sleep(0.5)
        testbed.faults.heal_network()
    assert (second.state, second.attempt) == ("completed", 1)
    expected = {"0/result": f"{first.site}\n".encode(), "1/result": f"{second.site}\n".encode()}
    assert testbed.run_function(first.site, check_result) == expected
    assert (tmp_path / "runs-0").read_text() == f"{first.site}\n"


def test_attempt_without_its_agent_cannot_change_the_local_files_of_the_next_attempt(testbed, tmp_path):
    script = """
        if mkdir $shared/first; then
            echo $$ > $shared/first/process_id
            until [ -e $shared/released ]; do sleep 0.1; done
            mkdir $shared/continued
        fi
        echo $COSTAGE_SITE > result-{index}
    """
    options, id_path = {"site": "any", "workers": 1, "files_per_task": 1}, tmp_path / "first/process_id"
    job_id = testbed.run_function("archive", lambda: submit_script(script, tmp_path, **options).id)
    wait_until(lambda: id_path.exists() and id_path.read_text(), TIMEOUT)
    first = testbed.run_function("archive", lambda: costage.Client().get_job(job_id).get_status())
    testbed.faults.kill_process(f"agent-{first.site}")
    try:
        second = testbed.run_function("archive", lambda: costage.Client().get_job(job_id).wait(TIMEOUT))
        (tmp_path / "released").touch()
        wait_until((tmp_path / "continued").exists, TIMEOUT)
    finally:
        testbed.faults.restart_process(f"agent-{first.site}")
        testbed.wait_until_ready()
    wait_until(lambda: read_stat_fields(int(id_path.read_text())).get(3, b"Z") == b"Z", TIMEOUT)
    assert (second.state, second.attempt) == ("completed", 1)
    assert [path.read_text() for path in tmp_path.glob("result-*")] == [f"{second.site}\n"] * 2
