"""A job's directory holds its whole result and nothing else, or its use fails."""

import contextlib
import glob
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import pytest

import costage
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from costage.testbed.interfaces import run_mount
from tests.control_loss import recover_from_archive, restore_without_archive
from tests.programs import require_programs

pytestmark = require_programs("fusermount3")

PATHS = [f"/data/run/{index}" for index in range(2)]
TIMEOUT = 40
OPEN_OUTPUT = "import os, costage; file = costage.open(os.environ['COSTAGE_OUTPUT_DIRECTORY'] + '/a', 'wb'); "
APPEND_ROW = f'{sys.executable} -c \'import costage, sys\nwith costage.open(sys.argv[1], "ab") as f: f.write(b"1")\''
SEND_HTTP = (
    f"{sys.executable} -c 'import sys; from costage.testbed.interfaces import GatewayConnection; "
    "method, path, text = sys.argv[1:]; GatewayConnection().fetch_reply(method, path, text + chr(10), "
    "dict(Destination=text))'"
)
"""Ignores the reply's status, as `curl` does by default."""


@pytest.fixture(scope="module")
def topology():
    servers = (Server(2),)
    return Topology(
        (Site("archive", 0, servers), Site("east", 4, servers, gateway=True)),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        grace_period=2.0,
    )


@pytest.fixture(scope="module", autouse=True)
def mount(testbed):
    testbed.archive_files(ArchiveFile(path, 1000) for path in PATHS)
    with run_mount(testbed, "east", testbed.directory / "mount"):
        yield testbed.directory / "mount"


def submit_command(command, directory, dataset=PATHS, **options):
    options = {"site": "east", "workers": 2, "rate": "1MB/s", "directory": directory} | options
    command = ["sh", "-ec", f"shared=$COSTAGE_SUBMIT_DIRECTORY; {command}"] if isinstance(command, str) else command
    return costage.Client().submit(dataset, command, **options)


def save_output(path, data=b"data"):
    with costage.open(path, "wb") as file:
        file.write(data)


def read_outputs(job_id):
    entries = costage.Client().list_complete_directory(f"/outputs/demo/{job_id}", recursive=True)
    return [costage.open(entry.path).read() for entry in entries]


def run_admin_command(testbed, *arguments):
    result = testbed.run_command("east", ["costage", "admin", *arguments], user="admin", timeout=90)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    "program",
    [
        OPEN_OUTPUT + "file.write(b'all')",
        OPEN_OUTPUT + "import io; text = io.TextIOWrapper(file); text.write('buffered')",
        OPEN_OUTPUT + "\nwith file: file.write(b'all'); raise SystemExit(0)",
        OPEN_OUTPUT + "file.write(b'half'); file.fsync(); file.write(b'rest'); os._exit(0)",
        OPEN_OUTPUT + "file.write(b'all'); os._exit(0)",
    ],
    ids=["exit", "text buffer", "exit in block", "checkpoint", "immediate exit"],
)
def test_output_that_a_worker_never_closes_fails_its_job(testbed, tmp_path, program):
    def run_job():
        status = submit_command([sys.executable, "-c", program], tmp_path, workers=1).wait(TIMEOUT)
        assert (status.state, status.reason_code) == ("failed", "output_failed")
        assert f"/outputs/demo/{status.id}/0/a" in status.reason

    testbed.run_function("east", run_job)


def test_writer_that_is_killed_on_the_mount_fails_its_job(testbed, tmp_path):
    def run_job():
        script = ": {files}; sh -c 'exec > $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY/a; echo half; kill -9 $$' | cat"
        status = submit_command(script, tmp_path, workers=1).wait(TIMEOUT)
        assert (status.state, status.reason_code) == ("failed", "output_failed")

    testbed.run_function("east", run_job)


@pytest.mark.parametrize(
    "command",
    [
        "echo a > local; costage put local /outputs/other/a",
        "echo a > local; env -u COSTAGE_INCIDENT_FILE costage put local /outputs/other/a",
        "echo a | costage put - /outputs/other/a",
        "echo a | env -u COSTAGE_INCIDENT_FILE costage put - /outputs/other/a",
        f"{sys.executable} -c \"import costage; costage.open('/outputs/other/a', 'wb')\"",
        f"{sys.executable} -c \"import fsspec; fsspec.filesystem('costage').pipe_file('/outputs/other/a', b'a')\"",
        f"{SEND_HTTP} PUT /outputs/other/a a",
        f"{SEND_HTTP} PUT $COSTAGE_OUTPUT_DIRECTORY/a a; {SEND_HTTP} PUT $COSTAGE_OUTPUT_DIRECTORY/a/b b",
        f"{SEND_HTTP} PUT $COSTAGE_OUTPUT_DIRECTORY/../a a",
    ],
    ids=[
        "put",
        "put without an incident file",
        "put from a pipe",
        "no incident file",
        "Python",
        "fsspec",
        "HTTPS",
        "HTTPS below a file",
        "HTTPS with an invalid name",
    ],
)
def test_refused_save_fails_its_job_whatever_the_exit_status(testbed, tmp_path, command):
    def run_job():
        status = submit_command(f"{command} || true", tmp_path, workers=1).wait(TIMEOUT)
        assert status.state == "failed" and "/outputs/" in status.reason

    testbed.run_function("east", run_job)


@pytest.mark.parametrize("command", ["costage put local $path", f"{SEND_HTTP} PUT $path a"], ids=["put", "HTTPS"])
def test_save_above_the_quota_fails_its_job(testbed, tmp_path, command):
    def run_job():
        script = f"echo a > local; path=$COSTAGE_OUTPUT_DIRECTORY/a; {command} || true"
        status = submit_command(script, tmp_path, workers=1).wait(TIMEOUT)
        assert (status.state, status.reason_code) == ("failed", "output_failed")

    run_admin_command(testbed, "quota", "demo", "--outputs", "1B")
    try:
        testbed.run_function("east", run_job)
    finally:
        run_admin_command(testbed, "quota", "demo", "--outputs", "default")


def test_task_that_loses_its_mount_runs_again(testbed, tmp_path):
    def run_job():
        # Task 0 keeps the mount's process alive with an open file, while task 1 finds no input.
        script = """exec 3< {file}; echo $TMPDIR > $shared/opened{index}
            until [ -e $shared/opened0 ]; do sleep 0.1; done
            [ {index} = 0 -o -e $shared/unmounted ] || (fusermount3 -uz $COSTAGE_MOUNT; touch $shared/unmounted)
            [ {index} = 1 ] && cat {file} | wc -c > size && exit
            wc -c <&3 > size
            until [ -s $shared/opened1 ] && [ ! -e $(cat $shared/opened1) ]; do sleep 0.1; done  # Task 1 has ended.
        """
        status = submit_command(script, tmp_path, files_per_task=1, output="size").wait(TIMEOUT)
        assert status.state == "completed", status.reason
        assert read_outputs(status.id) == [b"1000\n"] * 2

    testbed.run_function("east", run_job)


def test_output_that_is_aborted_or_saved_again_fails_no_job(testbed, tmp_path):
    def run_job():
        (tmp_path / "abort.py").write_text(OPEN_OUTPUT + "file.write(b'half'); file.abort()")
        script = f"""
            {sys.executable} abort.py {{files}}; cd $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY
            sh -c 'exec > b; echo half; kill -9 $$' || echo whole > b
            sh -c 'exec > c; echo half; exit 1' || rm c
            exec 3> d; echo renamed >&3; mv d e
        """
        status = submit_command(script, tmp_path, workers=1).wait(TIMEOUT)
        assert status.state == "completed", status.reason
        assert read_outputs(status.id) == [b"whole\n", b"renamed\n"]

    testbed.run_function("east", run_job)


@pytest.mark.parametrize(
    "command",
    [
        "echo {index} > $COSTAGE_MOUNT$path",
        "exec 3> $COSTAGE_MOUNT$path; echo {index} >&3",
        "echo {index} | costage put --overwrite /dev/stdin $path",
        "echo {index} > $COSTAGE_MOUNT$path-{index}; mv $COSTAGE_MOUNT$path-{index} $COSTAGE_MOUNT$path",
        "rm -f $COSTAGE_MOUNT$path && echo {index} > $COSTAGE_MOUNT$path",
        "rm -f $COSTAGE_MOUNT$path; exec 3<> $COSTAGE_MOUNT$path; echo {index} >&3",
        "truncate -s 0 $COSTAGE_MOUNT$path; echo {index} >> $COSTAGE_MOUNT$path",
        "costage rm $path || true; echo {index} | costage put /dev/stdin $path || true",
        f"{SEND_HTTP} PUT $path {{index}}",
        f"{SEND_HTTP} PUT $path-{{index}} {{index}}; {SEND_HTTP} MOVE $path-{{index}} $path",
        f"{SEND_HTTP} DELETE $path ''; echo {{index}} | costage put /dev/stdin $path || true",
        "echo {index} 1<> $COSTAGE_MOUNT$path",
        "[ {index} = 0 ] || truncate -s 1 $COSTAGE_MOUNT$path; echo {index} >> $COSTAGE_MOUNT$path",
        f"{sys.executable} -c \"import costage; file = costage.open('$path', 'r+b' if {{index}} else 'wb'); "
        'file.write(bytes([48 + {index}, 10])); file.close()"',
    ],
    ids=[
        *("mount", "open file", "put", "rename", "unlink", "unlink open file", "truncate", "rm"),
        *("HTTPS PUT", "HTTPS MOVE", "HTTPS DELETE"),
        *("write without O_TRUNC", "partial truncation", "Python update"),
    ],
)
def test_task_that_overwrites_another_tasks_output_fails(testbed, tmp_path, command):
    def run_job():
        script = f""": {{files}}; path=$COSTAGE_OUTPUT_DIRECTORY; path=$(dirname $path)/result
            trap 'touch $shared/exited{{index}}' EXIT
            until [ {{index}} = 0 -o -e $shared/written0 ]; do sleep 0.1; done
            {command}; touch $shared/written{{index}}
            until [ {{index}} = 1 -o -e $shared/exited1 ]; do sleep 0.1; done
        """
        status = submit_command(script, tmp_path).wait(TIMEOUT)
        assert status.state == "failed"
        assert costage.open(f"/outputs/demo/{status.id}/result", allow_incomplete=True).read() == b"0\n"

    testbed.run_function("east", run_job)


@pytest.mark.parametrize("command", ["echo new > rows", "rm rows", "echo new > other; mv other rows"])
def test_task_cannot_overwrite_an_output_after_it_appends_to_it(testbed, tmp_path, command):
    def run_job():
        script = f""": {{files}}; cd $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY/..
            echo {{index}} >> rows; [ {{index}} = 0 ] || ({command})
        """
        status = submit_command(script, tmp_path, workers=1, files_per_task=1).wait(TIMEOUT)
        assert status.state == "failed"
        assert costage.open(f"/outputs/demo/{status.id}/rows", allow_incomplete=True).read() == b"0\n1\n"

    testbed.run_function("east", run_job)


def test_tasks_append_to_one_output_and_overwrite_their_own(testbed, tmp_path):
    def run_job():
        script = ": {files}; cd $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY; echo a > own; echo b > own; echo c >> ../log"
        status = submit_command(script, tmp_path, workers=1, files_per_task=1).wait(TIMEOUT)
        assert status.state == "completed", status.reason
        assert read_outputs(status.id) == [b"b\n", b"b\n", b"c\nc\n"]

    testbed.run_function("east", run_job)


@pytest.mark.parametrize(
    "command", ["(echo {index}; wait_for_peer) >> ../log", "exec 3>> ../log; echo {index} >&3; wait_for_peer"]
)
def test_concurrent_appends_of_tasks_through_one_mount_are_all_kept(testbed, tmp_path, command):
    def run_job():
        script = f""": {{files}}; cd $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY
            wait_for_peer() (
                touch $shared/written{{index}}
                until [ {{index}} = 0 -a -e $shared/written1 -o -e $shared/finish ]; do sleep 0.1; done
            )
            until [ {{index}} = 0 -o -e $shared/written0 ]; do sleep 0.1; done
            {command}
        """
        job = submit_command(script, tmp_path)
        try:
            wait_until(lambda: (status := job.get_status()).completed_task_count or status.state == "failed", TIMEOUT)
        finally:
            (tmp_path / "finish").touch()
        assert job.wait(TIMEOUT).state == "completed", job.last_status.reason
        assert read_outputs(job.id) == [b"0\n1\n"]

    testbed.run_function("east", run_job)


@pytest.mark.parametrize(
    ("command", "failing_index", "expected_run_count"),
    [
        ("mkdir -p 2024; echo {index} > 2024/part-$$", 1, 3),
        ("mkdir -p 1; echo {index} > 1/part-$$", 1, 3),
    ],
    ids=["year", "other index"],
)
def test_each_task_counts_once_after_a_retry(testbed, tmp_path, command, failing_index, expected_run_count):
    def run_job():
        script = f""": {{files}}; echo >> $shared/runs; cd $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY/..; {command}
            [ {{index}} != {failing_index} ] || [ -e $shared/retried ]
        """
        job = submit_command(script, tmp_path, workers=1, files_per_task=1)
        assert job.wait(TIMEOUT).state == "failed"
        if "2024" in command:
            with pytest.raises(costage.ConflictError):
                costage.Client().stage(f"/outputs/demo/{job.id}/2024", dry_run=True)
        (tmp_path / "retried").touch()
        assert job.retry().wait(TIMEOUT).state == "completed"
        assert sorted(b"".join(read_outputs(job.id)).split()) == [b"0", b"1"]
        assert (tmp_path / "runs").read_text() == "\n" * expected_run_count

    testbed.run_function("east", run_job)


LOCKED_UPDATE = """
import fcntl, os, pathlib, sys, time
shared, index, function, lock_name = pathlib.Path(sys.argv[1]), *sys.argv[2:5]
os.chdir(os.environ["COSTAGE_MOUNT"] + os.environ["COSTAGE_OUTPUT_DIRECTORY"] + "/..")
with open(lock_name, "a+") as lock_file:
    (shared / f"opened{index}").touch()
    while len(list(shared.glob("opened*"))) < 2:
        time.sleep(0.01)
    getattr(fcntl, function)(lock_file, fcntl.LOCK_EX)
    with lock_file if lock_name == "rows" else open("rows", "a+") as file:
        file.seek(0)
        row_count = len(file.readlines())
        time.sleep(0.3)
        print(row_count, file=file)
"""


@pytest.mark.parametrize("lock_name", ["lock", "rows"])
@pytest.mark.parametrize("function", ["flock", "lockf"])
def test_lock_on_an_output_excludes_the_other_tasks_of_the_mount(testbed, tmp_path, function, lock_name):
    def run_job():
        (tmp_path / "update.py").write_text(LOCKED_UPDATE)
        script = f"{sys.executable} update.py $shared {{index}} {function} {lock_name} {{files}}"
        status = submit_command(script, tmp_path).wait(TIMEOUT)
        assert status.state == "completed", status.reason
        assert costage.open(f"/outputs/demo/{status.id}/rows", allow_incomplete=True).read() == b"0\n1\n"

    testbed.run_function("east", run_job)


def test_wait_for_a_lock_ends_with_a_signal_or_the_death_of_its_holder(testbed, tmp_path):
    def run_job():
        script = """flock -s {files} true; cd $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY/..
            if [ {index} = 0 ]; then
                touch lock; (exec 9< lock; flock 9; touch $shared/locked; exec sleep 60) &
                until [ -e $shared/refused ]; do sleep 0.1; done; kill -9 $!; wait
            else
                until [ -e $shared/locked ]; do sleep 0.1; done
                for option in -n -w0.1; do flock -E 7 $option lock true || echo $? >> $shared/statuses; done
                touch $shared/refused; flock lock true; flock -n lock true
            fi
        """
        status = submit_command(script, tmp_path).wait(TIMEOUT)
        assert status.state == "completed", status.reason
        assert (tmp_path / "statuses").read_text() == "7\n7\n"

    testbed.run_function("east", run_job)


def test_update_of_an_empty_output_does_not_undo_a_concurrent_save(testbed, mount):
    def update_output():
        save_output(path := "/outputs/demo/counter", b"")
        with contextlib.suppress(OSError), open(f"{mount}{path}", "r+b") as file:
            assert file.read() == b""
            with costage.open(path, "ab") as other_file:
                other_file.write(b"other")
            file.truncate(0)
            file.write(b"own")
        assert costage.open(path).read() == b"other"
        with contextlib.suppress(OSError), open(f"{mount}{path}.new", "a+b") as file:
            assert file.read() == b""
            save_output(f"{path}.new", b"other")
            file.truncate(0)
            file.write(b"own")
        assert costage.open(f"{path}.new").read() == b"other"

    testbed.run_function("east", update_output)


def test_task_that_renames_another_tasks_output_fails(testbed, tmp_path):
    def run_job():
        script = ": {files}; cd $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY; echo a > a; [ {index} = 0 ] || mv ../0/a b"
        status = submit_command(script, tmp_path, workers=1, files_per_task=1).wait(TIMEOUT)
        assert status.state == "failed"
        assert costage.open(f"/outputs/demo/{status.id}/0/a", allow_incomplete=True).read() == b"a\n"

    testbed.run_function("east", run_job)


@pytest.mark.parametrize("command", ["ln -s", "ln"])
def test_output_that_links_to_a_scratch_file_is_saved_before_the_next_task(testbed, tmp_path, command):
    def run_job():
        script = f"echo {{index}} > $shared/scratch; {command} $shared/scratch result"
        status = submit_command(script, tmp_path, workers=1, files_per_task=1, output="result").wait(TIMEOUT)
        assert read_outputs(status.id) == [b"0\n", b"1\n"]

    testbed.run_function("east", run_job)


def test_glob_on_the_mount_fails_instead_of_skipping_an_unfinished_task(testbed, mount, tmp_path):
    def run_jobs():
        script = "echo {index} > part-{index}.txt; "
        jobs = [submit_command(script + ending, tmp_path, output="*.txt") for ending in ("true", "exit {index}")]
        assert [job.wait(TIMEOUT).state for job in jobs] == ["completed", "failed"]
        pattern = f"{mount}/outputs/demo/*/*/part-*.txt"
        for shell in ("sh", "bash"):
            assert subprocess.run([shell, "-c", f"cat {pattern}"], capture_output=True).returncode
        with pytest.raises(OSError):
            [Path(path).read_bytes() for path in glob.glob(pattern)]
        merge_script = f": {{files}}; cat $COSTAGE_MOUNT/outputs/demo/{jobs[1].id}/*/*.txt || true"
        assert submit_command(merge_script, tmp_path, workers=1).wait(TIMEOUT).reason_code == "read_error"
        subprocess.run(["rm", "-r", f"{mount}/outputs/demo/{jobs[1].id}"], check=True)
        assert sorted(Path(path).read_text() for path in glob.glob(pattern)) == ["0\n", "1\n"]

    testbed.run_function("east", run_jobs)


def test_search_of_the_users_directory_on_the_mount_finds_no_earlier_attempt(testbed, mount):
    testbed.run_function("east", save_output, "/outputs/demo/earlier-attempts/1/0/0/superseded")
    with pytest.raises(OSError):
        [Path(path).read_bytes() for path in glob.glob(f"{mount}/outputs/demo/**/superseded", recursive=True)]
    assert (
        testbed.run_function("east", lambda: costage.open("/outputs/demo/earlier-attempts/1/0/0/superseded").read())
        == b"data"
    )


def test_job_never_gets_a_directory_that_has_other_files(testbed, tmp_path):
    def run_jobs():
        next_id = submit_command("true", tmp_path).wait(TIMEOUT).id + 1
        paths = [f"/outputs/demo/{next_id}/{name}" for name in ("0/result", "7/result")]
        for path in paths:
            save_output(path)
        job = submit_command("echo {index} > result", tmp_path, output="result")
        assert read_outputs(job.wait(TIMEOUT).id) == [b"0\n", b"1\n"]
        assert [costage.open(path).read() for path in paths] == [b"data"] * 2

    testbed.run_function("east", run_jobs)


@pytest.mark.parametrize(("name", "expected_state"), [(".git", "completed"), ("admin/private", "failed")])
def test_denied_lookup_fails_a_job_only_if_the_directory_exists(testbed, tmp_path, name, expected_state):
    command = ["costage", "put", "--overwrite", __file__, "/outputs/admin/private"]
    assert testbed.run_command("east", command, user="admin").returncode == 0
    script = f": {{files}}; [ ! -e $COSTAGE_MOUNT/outputs/{name} ]"
    status = testbed.run_function("east", lambda: submit_command(script, tmp_path).wait(TIMEOUT))
    assert status.state == expected_state, status.reason


def test_tasks_read_earlier_outputs_without_etcd(testbed, tmp_path):
    def start_job():
        for index in range(6):
            save_output(f"/outputs/demo/inputs/{index}", b"x")
        script = "cd $shared; touch copies; until [ -e proceed ]; do sleep 0.1; done; cat {files} >> copies"
        return submit_command(script, tmp_path, "/outputs/demo/inputs", files_per_task=1).id

    job_id = testbed.run_function("east", start_job)
    wait_until((tmp_path / "copies").exists, TIMEOUT)
    for member in testbed.config.etcd:
        testbed.faults.pause_process(member.name)
    try:
        (tmp_path / "proceed").touch()
        wait_until(lambda: (tmp_path / "copies").read_text() == "x" * 6, 20)
    finally:
        for member in testbed.config.etcd:
            testbed.faults.resume_process(member.name)
    assert testbed.run_function("east", lambda: costage.Client().get_job(job_id).wait(TIMEOUT)).state == "completed"


def test_monitoring_refuses_the_token_of_an_ended_job(testbed, tmp_path):
    def run_job():
        submit_command("cp $BEARER_TOKEN_FILE token", tmp_path, workers=1).wait(TIMEOUT)
        session = costage.Client().session
        [address] = (agent.address for agent in session.config.agents if agent.site == "east")
        headers = {"Authorization": f"Bearer {(tmp_path / 'token').read_text()}"}
        for route in ("metrics", "status"):
            request = urllib.request.Request(f"https://{address}/{route}", headers=headers)
            with pytest.raises(urllib.error.HTTPError, match="401"):
                urllib.request.urlopen(request, context=session.get_ssl_context())

    testbed.run_function("east", run_job)


@pytest.mark.parametrize("is_running_at_backup", [False, True])
def test_retry_after_a_restore_counts_each_task_once(testbed, tmp_path, is_running_at_backup):
    def start_job():
        script = "until [ -s $shared/status ]; do sleep 0.1; done; echo {index} > part-$$; exit $(cat $shared/status)"
        job = submit_command(script, tmp_path, output="part-*")
        wait_until(lambda: job.get_status().state == "running", TIMEOUT)
        if not is_running_at_backup:
            (tmp_path / "status").write_text("1")
            assert job.wait(TIMEOUT).state == "failed"
        return job.id

    def finish_job():
        job = costage.Client().get_job(job_id)
        (tmp_path / "status").write_text("0")
        if job.last_status.state == "failed":
            job.retry()
        assert job.wait(TIMEOUT).state == "completed", job.last_status.reason
        assert read_outputs(job_id) == [b"0\n", b"1\n"]

    job_id = testbed.run_function("east", start_job)
    run_admin_command(testbed, "backup", tmp_path / "backup")
    testbed.run_function("east", finish_job)
    restore_without_archive(testbed, tmp_path / "backup")
    testbed.run_function("east", finish_job)


def test_second_restore_of_one_backup_mixes_no_two_jobs(testbed, tmp_path):
    def run_job(name):
        job = submit_command(f"echo {name} > {name}", tmp_path, output=name, workers=1)
        assert job.wait(TIMEOUT).state == "completed", job.last_status.reason
        assert read_outputs(job.id) == [f"{name}\n".encode()]

    run_admin_command(testbed, "backup", tmp_path / "backup")
    for name in ("first", "second"):
        restore_without_archive(testbed, tmp_path / "backup")
        testbed.run_function("east", run_job, name)


def test_outputs_of_a_job_that_is_newer_than_the_backup_are_a_partial_result(testbed, tmp_path):
    def run_job():
        save_output("/outputs/demo/20270108/0/calibration")
        status = submit_command("echo {index} > part; exit {index}", tmp_path, output="part").wait(TIMEOUT)
        assert status.state == "failed"
        return status.id

    def check_outputs():
        with pytest.raises(costage.ConflictError, match=f"job {job_id} is failed, and 1 of its 2 tasks are unfinished"):
            read_outputs(job_id)
        client = costage.Client(allow_incomplete=True)
        [entry] = client.list_complete_directory(f"/outputs/demo/{job_id}", recursive=True)
        assert costage.open(entry.path).read() == b"0\n"
        assert read_outputs(20270108) == [b"data"]

    run_admin_command(testbed, "backup", tmp_path / "backup")
    job_id = testbed.run_function("east", run_job)
    recover_from_archive(testbed)
    run_admin_command(testbed, "restore", "--force", tmp_path / "backup")
    testbed.run_function("east", check_outputs)


@pytest.mark.parametrize(("mode", "expected_state"), [("ab", "failed"), ("wb", "completed")])
def test_only_a_replacement_makes_up_for_a_killed_appender(testbed, tmp_path, mode, expected_state):
    def run_job():
        (tmp_path / "killed.py").write_text(OPEN_OUTPUT.replace("wb", "ab") + "file.write(b'1'); os._exit(0)")
        (tmp_path / "later.py").write_text(OPEN_OUTPUT.replace("wb", mode) + "file.write(b'2'); file.close()")
        status = submit_command(f"{sys.executable} killed.py; {sys.executable} later.py", tmp_path, workers=1)
        assert status.wait(TIMEOUT).state == expected_state

    testbed.run_function("east", run_job)


def test_unclosed_append_fails_its_job_after_another_append_of_its_process(testbed, tmp_path):
    program = OPEN_OUTPUT.replace("wb", "ab") + "second = costage.open(file.name, 'ab'); "
    program += "file.write(b'1'); second.write(b'2'); second.close(); os._exit(0)"
    status = testbed.run_function(
        "east", lambda: submit_command([sys.executable, "-c", program], tmp_path).wait(TIMEOUT)
    )
    assert (status.state, status.reason_code) == ("failed", "output_failed")


def test_later_append_on_the_mount_does_not_make_up_for_a_killed_one(testbed, tmp_path):
    script = ": {files}; cd $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY; echo 1 > a; "
    script += "sh -c 'exec >> a; echo 2; kill -9 $$' || true; sleep 1; echo 3 >> a || true"
    status = testbed.run_function("east", lambda: submit_command(script, tmp_path, workers=1).wait(TIMEOUT))
    assert (status.state, status.reason_code) == ("failed", "output_failed")


@pytest.mark.parametrize(("handler", "expected_state"), [("pass", "failed"), ("open(path).read()", "completed")])
def test_refused_update_fails_its_job_unless_the_program_only_reads(testbed, tmp_path, handler, expected_state):
    def share_output():
        save_output("/outputs/admin/readable")
        costage.Client().share_output("/outputs/admin/readable", user="demo")

    testbed.run_function("east", share_output, user="admin")
    program = "import os\npath = os.environ['COSTAGE_MOUNT'] + '/outputs/admin/readable'\n"
    command = [sys.executable, "-c", f"{program}try: open(path, 'r+')\nexcept PermissionError: {handler}", "{files}"]
    status = testbed.run_function("east", lambda: submit_command(command, tmp_path, workers=1).wait(TIMEOUT))
    assert status.state == expected_state, status.reason


@pytest.mark.parametrize(
    ("script", "expected_code"),
    [
        ("md5sum {file} > sum", "output_failed"),
        ("md5sum {file} > new; mv new sum", "output_failed"),
        ("echo >> log; wc -c < {file} > size", ""),
        (f"{SEND_HTTP} PUT $COSTAGE_OUTPUT_DIRECTORY/name {{file}}", "output_failed"),
        ("echo > new; md5sum {file} | tee -a sums > new; mv new $(basename {file}); test -e cuts || echo > cuts", ""),
    ],
    ids=["truncation", "rename", "equal bytes", "HTTPS", "distinct names"],
)
def test_run_keeps_what_an_earlier_run_has_saved(testbed, tmp_path, script, expected_code):
    script = f"cd $COSTAGE_MOUNT$COSTAGE_OUTPUT_DIRECTORY; {script}"
    status = testbed.run_function("east", lambda: submit_command(script, tmp_path, workers=1).wait(TIMEOUT))
    assert status.reason_code == expected_code, status.reason


@pytest.mark.parametrize(
    ("source", "expected_code"),
    [("$COSTAGE_FILE_LIST", "output_failed"), ("-", "output_failed"), ("constant", ""), ("- < constant", "")],
)
def test_put_to_a_name_in_use_fails_the_job_unless_its_data_is_saved(testbed, tmp_path, source, expected_code):
    (tmp_path / "constant").write_text("1")
    script = f"echo {{index}} | costage put {source} /outputs/demo/$COSTAGE_JOB_ID/result || true"
    status = testbed.run_function("east", lambda: submit_command(script, tmp_path).wait(TIMEOUT))
    assert status.reason_code == expected_code, status.reason


@pytest.mark.parametrize(
    "resume_command",
    [
        "costage cat $path > rows",
        "cat $COSTAGE_MOUNT$path > rows",
        f"{SEND_HTTP} GET $path ''",
        f"{APPEND_ROW} $path || exit 0",
        "sh -c 'printf 1 >> $0' $COSTAGE_MOUNT$path || exit 0",
    ],
    ids=["library", "mount", "gateway", "ignored append", "ignored append on the mount"],
)
def test_task_does_not_resume_a_checkpoint_from_before_an_exclusion(testbed, tmp_path, resume_command):
    def run_job():
        script = ": {files}; path=/outputs/demo/excluded-$COSTAGE_JOB_ID; cp $COSTAGE_FILE_LIST rows"
        script += f"; if costage stat $path; then {resume_command}; fi; costage put --overwrite rows $path"
        job = submit_command(f"{script}; test -e $shared/repaired", tmp_path, workers=1)
        assert job.wait(TIMEOUT).reason_code == "worker_failed"
        (tmp_path / "repaired").touch()
        path = f"/outputs/demo/excluded-{job.id}"
        status = job.retry(exclude=PATHS[0]).wait(TIMEOUT)
        assert status.state == "failed" and "before the exclusion" in status.reason, status.reason
        costage.Client().remove_output(path)
        assert job.retry().wait(TIMEOUT).state == "completed"
        (row,) = costage.open(path).read().decode().split()
        assert row.endswith(PATHS[1])

    testbed.run_function("east", run_job)


def test_task_replaces_its_unread_outputs_after_an_exclusion(testbed, tmp_path):
    def run_job():
        script = ": {files}; directory=/outputs/demo/replaced-$COSTAGE_JOB_ID; mkdir -p $COSTAGE_MOUNT$directory"
        script += "; cd $COSTAGE_MOUNT$directory; wc -l < $COSTAGE_FILE_LIST > mount"
        script += "; costage put --overwrite - $directory/library < mount; cmp mount library"
        job = submit_command(f"{script}; test -e $shared/repaired", tmp_path, workers=1)
        assert job.wait(TIMEOUT).reason_code == "worker_failed"
        (tmp_path / "repaired").touch()
        status = job.retry(exclude=PATHS[0]).wait(TIMEOUT)
        assert status.state == "completed", status.reason
        assert costage.open(f"/outputs/demo/replaced-{job.id}/library").read() == b"1\n"

    testbed.run_function("east", run_job)


def test_precondition_without_an_etag_permits_no_overwrite_of_another_tasks_output(testbed, tmp_path):
    def run_job():
        send_put = SEND_HTTP.replace("dict(Destination=text)", 'dict([("If-Match", "*")] * int(text))')
        script = f"{send_put} PUT /outputs/demo/$COSTAGE_JOB_ID/result $COSTAGE_TASK_INDEX"
        status = submit_command(script, tmp_path, workers=1, files_per_task=1).wait(TIMEOUT)
        assert (status.state, status.reason_code) == ("failed", "output_failed")
        assert costage.open(f"/outputs/demo/{status.id}/result", allow_incomplete=True).read() == b"0\n"

    testbed.run_function("east", run_job)


def test_outputs_of_an_unfinished_job_outside_its_directory_are_visible_at_once(testbed, tmp_path, mount):
    def run_job():
        script = "test {index} = 0; echo row | costage put - /outputs/demo/skims/{index}"
        assert submit_command(script, tmp_path, workers=1, files_per_task=1).wait(TIMEOUT).completed_task_count == 1
        for script in ("costage cat '/outputs/demo/skims/*'", f"cat {mount}/outputs/demo/skims/*"):
            assert subprocess.check_output(script, shell=True) == b"row\n"

    testbed.run_function("east", run_job)
