"""A lock on a mount excludes other mounts, or the update that it failed to protect is refused visibly."""

import contextlib
import fcntl
import os
import signal
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

import pytest

import costage
from costage.testbed import ArchiveFile, wait_until
from tests.cluster import test_mount_sharing
from tests.cluster.test_mount_sharing import INCREMENT_SCRIPT, read_version, run_shell, save_output
from tests.programs import run_mount_pair

pytestmark, topology = test_mount_sharing.pytestmark, test_mount_sharing.topology


@pytest.fixture(scope="module")
def mounts(testbed):
    testbed.archive_files([ArchiveFile("/data/input", 1000)])
    with run_mount_pair(testbed) as process_ids:
        yield process_ids


@pytest.fixture
def run_scenario(testbed, mounts, tmp_path):
    """Call a function with an output directory in which `count` holds b"0", and with its path on each mount."""
    directory = f"/outputs/demo/{tmp_path.name}"
    testbed.run_function("east", save_output, f"{directory}/count", b"0")
    mounted_directories = [Path(f"{mount}{directory}") for mount in mounts]
    return lambda function: testbed.run_function("east", function, directory, *mounted_directories)


def execute_sql(path, statement):
    with contextlib.closing(sqlite3.connect(path, timeout=60, isolation_level=None)) as connection:
        return connection.execute(statement).fetchall()


def run_concurrently(commands, repeat_count):
    loop = ["sh", "-ec", f'for _ in $(seq {repeat_count}); do "$@"; done', "sh"]
    processes = [subprocess.Popen([*loop, *command]) for command in commands]
    assert [process.wait(120) for process in processes] == [0] * len(processes)


def test_unsynchronized_commit_of_an_open_connection_is_kept(run_scenario):
    @run_scenario
    def insert_rows(_, first, second):
        execute_sql(first / "db", "create table results (value)")
        expected_rows = [(1,)]
        with contextlib.closing(sqlite3.connect(first / "db")) as connection:
            connection.executescript("pragma synchronous=OFF; insert into results values (1)")
            with contextlib.suppress(sqlite3.OperationalError):
                execute_sql(second / "db", "insert into results values (2)")
                expected_rows.append((2,))
        assert execute_sql(second / "db", "select * from results") == expected_rows


def test_concurrent_sqlite_writers_on_two_mounts_all_succeed(run_scenario):
    program = """if True:
        import sqlite3, sys
        connection = sqlite3.connect(sys.argv[1], timeout=100)
        connection.executescript("insert into results values (1)")
        connection.close()
    """

    @run_scenario
    def insert_rows(_, first, second):
        execute_sql(first / "db", "create table results (value)")
        run_concurrently(([sys.executable, "-c", program, each / "db"] for each in (first, second, second)), 3)
        assert execute_sql(first / "db", "select count(*) from results") == [(9,)]


@pytest.mark.parametrize(
    "script",
    [
        'flock "$(dirname "$0")" sh -ec "$1" "$0"',
        'exec 9< "$(dirname "$0")"; flock 9; eval "$1"',
        'flock "${0%/outputs/*}/data/input" sh -ec "$1" "$0"',
    ],
    ids=["command", "descriptor", "archive"],
)
def test_lock_on_a_directory_or_an_archive_file_excludes_another_mount(run_scenario, script):
    @run_scenario
    def increment_counter(directory, first, second):
        run_concurrently((["sh", "-ec", script, each / "count", INCREMENT_SCRIPT] for each in [first, second] * 2), 3)
        assert read_version(f"{directory}/count") == (b"12", True)


def test_unlock_of_an_open_directory_admits_another_mount(run_scenario):
    @run_scenario
    def increment_counter(directory, first, second):
        descriptor = os.open(first, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        (first / "count").write_text("1")
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        subprocess.run(["flock", second, "sh", "-ec", INCREMENT_SCRIPT, second / "count"], check=True, timeout=50)
        os.close(descriptor)
        assert read_version(f"{directory}/count") == (b"2", True)


def test_wait_for_a_directory_lock_blocks_no_creation_by_another_process(run_scenario):
    @run_scenario
    def create_output(_, first, second):
        descriptor = os.open(first, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert (first / "count").exists()
        waiter = subprocess.Popen(
            ["flock", ".", sys.executable, "-ISc", "print(flush=True); open('done', 'w').close()"],
            cwd=second,
            stdout=subprocess.PIPE,
        )
        waiter.stdout.readline()
        assert run_shell(': > "$0"', second / "output").returncode == 0
        assert waiter.poll() is None
        os.close(descriptor)
        assert waiter.wait(60) == 0


def test_creation_under_a_lock_is_refused_after_another_mount_has_created_the_output(run_scenario):
    @run_scenario
    def create_outputs(directory, first, second):
        for index, change in enumerate(['printf new > "$0"', 'printf new > "$0~"; mv "$0~" "$0"']):
            script = f'test ! -e "$0"; printf other > "$1"; {change}'
            command = ["flock", first / "lock", "sh", "-ec", script, first / str(index), second / str(index)]
            assert subprocess.run(command, capture_output=True, timeout=60).returncode
            assert read_version(f"{directory}/{index}") == (b"other", True)


def test_removal_under_a_lock_is_refused_after_another_mount_has_appended(run_scenario):
    @run_scenario
    def remove_output(directory, first, second):
        script = 'exec 9> "$0.lock"; flock 9; cat "$0"; printf 1 >> "$1"; rm "$0" || exit 9'
        assert run_shell(script, first / "count", second / "count").returncode == 9
        assert read_version(f"{directory}/count") == (b"01", True)


def test_concurrent_creation_of_an_inner_lock_file_terminates_no_shell(run_scenario):
    @run_scenario
    def create_lock_file(_, first, second):
        script = 'exec 9> "$0.outer"; flock 9; { : > "$1"; flock 8; } 8> "$0"; echo finished'
        assert run_shell(script, first / "lock", second / "lock").stdout == b"finished\n"


@pytest.mark.parametrize("steps", ["contend; printf 1 >&9", "printf 1 >&9; contend"])
def test_refused_contenders_creation_does_not_conflict_with_the_holders_write(run_scenario, steps):
    script = f'contend() {{ flock -n 8; exec 8>&-; }}; exec 9<> "$0" 8<> "$1"; flock 9; {steps}; exec 9>&-'

    @run_scenario
    def write_pid_file(directory, first, second):
        assert run_shell(script, first / "pid", second / "pid").returncode == 0
        assert read_version(f"{directory}/pid") == (b"1", True)


def test_update_is_refused_if_it_derives_from_a_version_that_was_opened_before_the_lock(run_scenario):
    script = 'exec < "$0" 9>> "$0.lock"; cat "$0"; printf 5 > "$1"; flock 9; read n; printf $((n + 1)) > "$0" || exit 9'

    @run_scenario
    def increment_counter(directory, first, second):
        assert run_shell(script, first / "count", second / "count").returncode == 9
        assert read_version(f"{directory}/count") == (b"5", True)


PAUSED_UPDATE_PROGRAM = """if True:
    import fcntl, os, sys
    descriptor = os.open(sys.argv[1], os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.pwrite(descriptor, b"%d" % (int(os.read(descriptor, 9)) + 1), 0)
    print(flush=True), input()
"""


def test_update_under_an_expired_lock_is_refused_visibly(run_scenario, mounts):
    script = 'exec 3>&1; count=$(test ! -e "$0" || cat "$0"); { printf $((count + 1)); echo >&3; read _; } > "$0"'
    shell_command = ["sh", "-c", 'flock "$1.lock" sh -ec "$0" "$1"', script]
    derivation_script = 'count=$(cat "$0"); echo; read _; printf $count > "$0.next" || exit 9'
    python_command = [sys.executable, "-c"]
    # The command, the suffix of the file that it locks, its exit status, and whether the output is then complete.
    cases = {
        "count": (shell_command, ".lock", 0, False),
        "absent": (shell_command, ".lock", 0, False),
        "source": ([*shell_command[:-1], derivation_script], ".lock", 9, True),
        "closed": ([*python_command, f"{PAUSED_UPDATE_PROGRAM}os.close(descriptor)"], "", 1, False),
        "unclosed": ([*python_command, PAUSED_UPDATE_PROGRAM], "", 0, False),
    }
    mount_process_id = next(iter(mounts.values()))

    @run_scenario
    def update_outputs(directory, first, second):
        for name in ("source", "closed", "unclosed"):
            save_output(f"{directory}/{name}", b"0")
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        holders = {name: subprocess.Popen([*case[0], first / name], **options) for name, case in cases.items()}
        assert all(holder.stdout.readline() for holder in holders.values())
        os.kill(mount_process_id, signal.SIGSTOP)
        try:
            for name, (_, suffix, *_) in cases.items():
                command = ["flock", f"{second / name}{suffix}", "sh", "-ec", 'printf other > "$0"', second / name]
                subprocess.run(command, check=True, timeout=90)
        finally:
            os.kill(mount_process_id, signal.SIGCONT)
        for name, (*_, exit_status, is_complete) in cases.items():
            holders[name].communicate(b"\n", timeout=60)
            assert holders[name].returncode == exit_status, name
            assert read_version(f"{directory}/{name}") == (b"other", is_complete), name


def test_lock_file_of_a_failed_shell_can_be_locked_again(run_scenario):
    @run_scenario
    def lock_twice(_, first, second):
        assert run_shell('(flock -n 9 || exit 2; exit 1) 9> "$0"', first / "lock").returncode == 1
        assert run_shell('flock "$0" flock -n -E 7 "$1" true', first / "lock", second / "lock").returncode == 7
        for directory in (first, second):
            assert run_shell('(flock 9; exit 5) 9>> "$0"', directory / "appended.lock").returncode == 5


def test_result_that_is_locked_by_its_killed_creator_stays_incomplete(run_scenario):
    @run_scenario
    def run_script(directory, first, _):
        assert run_shell('exec 9>> "$0"; flock 9; echo half >&9; kill -9 $$', first / "rows").returncode
        assert read_version(f"{directory}/rows") == (b"half\n", False)


def test_wait_for_a_directory_lock_is_no_wait_for_data(run_scenario, tmp_path):
    lock_time = 10
    script = 'cat {file}; cd "$COSTAGE_MOUNT$0"; exec 9< .; flock 9; touch "$1"; cat count; touch "$1.done"; cat {file}'

    @run_scenario
    def run_job(directory, first, _):
        descriptor = os.open(first, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert (first / "count").exists()
        command = ["sh", "-ec", script, directory, str(tmp_path / "lookup")]
        job = costage.Client().submit(
            "/data/input", command, site="east", rate="1MB/s", directory=tmp_path, shared_directory=True
        )
        wait_until((tmp_path / "lookup").exists, 90)
        time.sleep(lock_time)
        assert not (tmp_path / "lookup.done").exists()
        os.close(descriptor)
        status = job.wait(90)
        assert status.state == "completed" and status.workers[0].wait_time < 0.8 * lock_time, status
