"""Open bugs of the mount and of globs."""

import contextlib
import fcntl
import os
import sys

import pytest

from tests.known_bugs.support import (
    TIMEOUT,
    archive_dataset,
    check_promise,
    mark_known_bug,
    read_output,
    run_script,
)
from tests.programs import require_programs, run_mount_pair

pytestmark = require_programs("fusermount3")


@pytest.fixture(scope="module", autouse=True)
def mounts(testbed):
    archive_dataset(testbed)
    with run_mount_pair(testbed) as process_ids:
        yield list(process_ids)


@mark_known_bug("R19-1")
def test_later_rename_of_an_open_appended_file_replaces_an_earlier_one(testbed, mounts, tmp_path):
    def rename_open_files():
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            files = [stack.enter_context(open(f"{mounts[index]}{path}.{index}", "ab", buffering=0)) for index in (0, 1)]
            for index, file in enumerate(files):
                file.write(b"%d" % index)
                os.rename(file.name, f"{mounts[index]}{path}")
            files[0].close()

    path = f"/outputs/demo/{tmp_path.name}"
    testbed.run_function("east", rename_open_files)
    content, _ = read_output(testbed, path)
    assert content in (b"0", b"1")
    check_promise(content == b"1", "the close of the file that was renamed last has failed")


def run_in_new_directory(testbed, mount, name, script):
    """Run `script` in a shell, in the directory /outputs/demo/`name` of `mount`."""
    directory = f"{mount}/outputs/demo/{name}"
    command = ["sh", "-ec", f"mkdir -p {directory}; cd {directory}; {script}"]
    return testbed.run_command("east", command, timeout=TIMEOUT)


def test_earlier_writers_close_does_not_undo_a_replacement(testbed, mounts, tmp_path):
    script = f"""
        wait_for_file() {{ until test -e {tmp_path}/$1; do sleep 0.05; done; }}
        (echo old; touch {tmp_path}/written; wait_for_file replaced) > log &
        wait_for_file written
        exec 3< log
        echo replacement > log
        touch {tmp_path}/replaced
        wait
    """
    assert run_in_new_directory(testbed, mounts[0], tmp_path.name, script).returncode == 0
    content, _ = read_output(testbed, f"/outputs/demo/{tmp_path.name}/log")
    check_promise(content == b"replacement\n", f"the content is {content!r}")


def test_read_only_sqlite_connection_sees_committed_rows(testbed, mounts, tmp_path):
    (tmp_path / "count.py").write_text("""if True:
        import sqlite3, subprocess, sys
        def execute_script(script):
            program = f"import sqlite3; c = sqlite3.connect('db'); c.executescript({script!r}); c.close()"
            subprocess.run([sys.executable, "-c", program], check=True)
        execute_script("pragma journal_mode=wal; create table rows (data)")
        reader = sqlite3.connect("file:db?mode=ro", uri=True)
        for _ in range(3):
            print(reader.execute("select count(*) from rows").fetchall()[0][0])
            execute_script("insert into rows values (zeroblob(5000000))")
    """)
    result = run_in_new_directory(testbed, mounts[0], tmp_path.name, f"{sys.executable} {tmp_path}/count.py")
    assert result.returncode == 0, result.stderr
    check_promise(result.stdout.split() == ["0", "1", "2"], f"the row counts are {result.stdout.split()}")


def test_redirection_that_ends_with_a_false_condition_is_complete(testbed, mounts, tmp_path):
    script = "{ /bin/echo row; if sh -c 'exit 1'; then echo equal; fi; } > out; echo finished"
    assert run_in_new_directory(testbed, mounts[0], tmp_path.name, script).returncode == 0
    version = read_output(testbed, f"/outputs/demo/{tmp_path.name}/out")
    check_promise(version == (b"row\n", True), f"the content and is_complete are {version}")


def test_write_after_a_directory_rename_under_a_lock_succeeds(testbed, mounts, tmp_path):
    script = "mkdir d; echo 1 > d/f; flock lock sh -ec 'cat d/f; mv d d.old; mkdir d; echo renamed; echo 2 > d/f'"
    result = run_in_new_directory(testbed, mounts[0], tmp_path.name, script)
    assert "renamed" in result.stdout, result.stderr
    check_promise(result.returncode == 0, result.stderr)


@mark_known_bug("R6-8")
def test_non_blocking_lock_on_a_directory_fails_while_another_mount_has_it(testbed, mounts):
    def count_holders():
        holder_count = 0
        with contextlib.ExitStack() as stack, contextlib.suppress(BlockingIOError):
            for mount in mounts:
                stack.callback(os.close, descriptor := os.open(mount / "outputs/demo", os.O_RDONLY))
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                holder_count += 1
        return holder_count

    check_promise(testbed.run_function("east", count_holders) == 1, "both mounts hold the lock")


def test_redirection_is_complete_after_its_program_has_terminated_a_worker(testbed, mounts, tmp_path):
    (tmp_path / "pool.py").write_text("""if True:
        import multiprocessing, time
        context = multiprocessing.get_context("fork")
        has_printed = context.Event()
        context.Process(target=lambda: (print(flush=True), has_printed.set(), time.sleep(99)), daemon=True).start()
        has_printed.wait()
    """)
    script = f"{sys.executable} {tmp_path}/pool.py > out"
    assert run_in_new_directory(testbed, mounts[0], tmp_path.name, script).returncode == 0
    check_promise(read_output(testbed, f"/outputs/demo/{tmp_path.name}/out")[1], "the output is incomplete")


def test_lock_file_of_a_failed_truncating_shell_can_be_opened_for_appending(testbed, mounts, tmp_path):
    script = "(flock 9; exit 1) 9> lock || echo failed; (flock 9) 9>> lock"
    result = run_in_new_directory(testbed, mounts[0], tmp_path.name, script)
    assert result.stdout == "failed\n", result.stderr
    check_promise(result.returncode == 0, result.stderr)


def test_wildcard_removes_the_files_of_a_failed_job(testbed, mounts, tmp_path):
    job = run_script(testbed, "echo 1 | costage put - $COSTAGE_OUTPUT_DIRECTORY/log.txt; exit 1", tmp_path)
    result = run_in_new_directory(testbed, mounts[0], job.id, "test -e 0/log.txt; echo found; rm -r *")
    assert result.stdout == "found\n", result.stderr
    check_promise(result.returncode == 0, result.stderr)


def test_lock_file_with_any_name_can_be_opened_after_its_creator_has_failed(testbed, mounts, tmp_path):
    script = "(flock 9; exit 5) 9>> appended; echo failed; (flock 9; echo locked) 9>> appended"
    result = run_in_new_directory(testbed, mounts[0], tmp_path.name, f"set +e; {script}")
    assert result.stdout.startswith("failed\n"), result.stderr
    check_promise(result.stdout == "failed\nlocked\n", result.stderr)
