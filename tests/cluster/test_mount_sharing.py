"""Several descriptors, processes and clients that use one output on a mount."""

import contextlib
import errno
import fcntl
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

import costage
from costage.access.mount.files import OpenFiles
from costage.access.mount.operations import serve_mount
from costage.access.mount.writers import Writers
from costage.model.segments import ArchiveFile
from costage.protocol.api.tape_api import ARCHIVE_LOOKUP_LIFETIME
from costage.testbed import wait_until
from costage.testbed.archiving import register_entries
from costage.testbed.interfaces import GatewayConnection
from tests.programs import INTERFACE_TOPOLOGY, pause_processes, require_programs, run_mount_pair

pytestmark = require_programs("fusermount3")


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module")
def mounts(testbed):
    with run_mount_pair(testbed) as process_ids:
        yield list(process_ids)


@pytest.fixture
def run_scenario(testbed, mounts, tmp_path):
    """Call a function with the path of an output that holds b"old", and with its path on the first mount."""
    path = f"/outputs/demo/{tmp_path.name}/output"
    testbed.run_function("east", save_output, path, b"old")
    return lambda function: testbed.run_function("east", function, path, Path(f"{mounts[0]}{path}"))


def save_output(path, data, mode="wb"):
    with costage.open(path, mode) as file:
        file.write(data)


def read_version(path):
    with costage.open(path, allow_incomplete=True) as file:
        return file.read(), file.is_complete


def run_shell(script, *arguments):
    return subprocess.run(["sh", "-c", script, *arguments], capture_output=True, timeout=60)


@pytest.mark.parametrize("seed", range(3))
def test_random_operations_match_a_model(run_scenario, mounts, seed):
    @run_scenario
    def run_operations(path, _):
        generator, content, readers, appenders = random.Random(seed), b"old", [], []
        actions = ["open reader", "read", "open appender", "close appender", "append", "replace", "update", "client"]
        for step in range(60):
            name, data = f"{generator.choice(mounts)}{path}", f"[{step}]".encode()
            match generator.choice(actions):
                case "open reader" if all(each.name != name for each in appenders):
                    readers.append((open(name, "rb"), content))  # noqa: SIM115
                case "read" if readers:
                    reader, expected = readers.pop(generator.randrange(len(readers)))
                    with reader:
                        assert reader.read() == expected, step
                case "open appender" if all(each.name != name for each in appenders):
                    appenders.append(open(name, "ab"))  # noqa: SIM115
                case "close appender" if appenders:
                    with appenders.pop() as appender:
                        appender.write(data)
                    content += data
                case "client":
                    save_output(path, data, "ab")
                    content += data
                case "append" | "replace" | "update" as action if all(each.name != name for each in appenders):
                    operator, content = {
                        "append": (">>", content + data),
                        "replace": (">", data),
                        "update": ("1<>", data + content[len(data) :]),
                    }[action]
                    assert run_shell(f'printf "$1" {operator} "$0"', name, data).returncode == 0, step
            assert read_version(path) == (content, True), step
            assert (run_shell('cat "$0"', name).stdout, os.path.getsize(name)) == (content, len(content)), step


def test_tail_follows_a_later_appender_and_erases_no_other_append(run_scenario):
    @run_scenario
    def follow_output(path, mounted):
        with subprocess.Popen(["timeout", "60", "tail", "-f", mounted], stdout=subprocess.PIPE) as tail:
            assert tail.stdout.read(3) == b"old"
            for data in "12":
                run_shell('printf $1 >> "$0"', mounted, data)
                assert tail.stdout.read(1) == data.encode()
            save_output(path, b"3", "ab")
            run_shell('printf 4 >> "$0"', mounted)
            tail.terminate()
        assert read_version(path) == (b"old1234", True)


def test_reader_does_not_unlock_a_killed_writers_output(run_scenario):
    @run_scenario
    def use_output(path, mounted):
        with mounted.open():
            run_shell('exec > "$0"; printf part; sync "$0"; kill -9 $$', mounted)
            assert run_shell('cat "$0"', mounted).returncode and run_shell('echo >> "$0"', mounted).returncode
        assert read_version(path) == (b"part", False)


def test_finished_changes_are_saved_while_an_appender_has_the_output_open(run_scenario):
    @run_scenario
    def change_output(path, mounted):
        with mounted.open("ab") as appender:
            run_shell(': > "$0"', mounted)
            save_output(path, b"1", "ab")
            run_shell('exec >> "$0"; printf 2', mounted)
            assert read_version(path) == (b"12", False)
            appender.write(b"3")
        assert read_version(path) == (b"123", True)


def test_appender_does_not_complete_what_another_has_abandoned(run_scenario):
    @run_scenario
    def append_twice(path, _):
        files = [costage.open(path, "ab") for _ in range(2)]
        for file in files:
            file.write(b"+")
            file.fsync()
        files[1].abort()
        files[0].close()
        assert read_version(path) == (b"old++", False)


def test_rename_of_a_rewritten_file_does_not_publish_its_previous_content(run_scenario):
    @run_scenario
    def rename_output(path, mounted):
        save_output(f"{path}.tmp", b"stale")
        with open(f"{mounted}.tmp", "wb", buffering=0) as file:
            file.write(b"new")
            os.rename(file.name, mounted)
            assert read_version(path) == (b"old", True)
        assert (read_version(path), os.listdir(mounted.parent)) == ((b"new", True), [mounted.name])


def test_lock_outlasts_versions_and_gives_the_latest_content(run_scenario):
    @run_scenario
    def lock_output(path, mounted):
        with mounted.open("rb") as waiter:
            with mounted.open() as holder:
                fcntl.flock(holder, fcntl.LOCK_EX)
                save_output(path, b"other")
                assert run_shell('flock -n "$0" true', mounted).returncode == 1
                mounted.write_bytes(b"updated")
            fcntl.flock(waiter, fcntl.LOCK_EX)
            assert waiter.read() == b"updated"


@pytest.mark.parametrize(
    "command",
    [
        "sh -c 'echo row; exit 1'",
        "timeout 60 sh -c 'echo row; exit 1'",
        "{ sh -c 'exit 1'; echo row; }",
        "{ /bin/echo row; if /bin/false; then echo equal; fi; }",
        "{ echo row; sh -c 'kill -PIPE $$'; }",
        "sh -c 'exec 2>&1; yes row | head -1'",
    ],
)
@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_last_close_completes_a_redirection_whatever_the_exit_status(run_scenario, shell, command):
    @run_scenario
    def redirect_output(path, mounted):
        subprocess.run([shell, "-c", f'{command} > "$0"; exit $?', mounted], timeout=60)
        assert read_version(path) == (b"row\n", True)


@pytest.mark.parametrize("mode", ["w", "a"])
@pytest.mark.parametrize("ending", ["1 / 0", "sys.exit(3)", "os._exit(3)", "pass"])
def test_exit_of_python_completes_its_unclosed_output(run_scenario, ending, mode):
    program = f"import os, sys; file = open(sys.argv[1], {mode!r}); print('row', file=file, flush=True); {ending}"

    @run_scenario
    def run_program(path, mounted):
        subprocess.run([sys.executable, "-c", program, mounted], capture_output=True)
        assert read_version(path) == (b"old" * (mode == "a") + b"row\n", True)


def test_child_does_not_complete_the_output_of_its_killed_opener(run_scenario):
    @run_scenario
    def run_script(path, mounted):
        script = 'exec > "$0"; (while kill -0 $$; do sleep 0.05; done; printf half) & kill -9 $$'
        run_shell(f"sh -c '{script}' \"$0\"", mounted)
        assert read_version(path) == (b"half", False)


@pytest.mark.parametrize("appender_mode", ["ab", "a+b"])
@pytest.mark.parametrize("other_mode", ["wb", "ab"])
def test_unsaved_append_hides_no_later_save(run_scenario, appender_mode, other_mode):
    @run_scenario
    def append_rows(path, mounted):
        expected = b"old" * (other_mode == "ab") + b"new"
        with mounted.open(appender_mode, buffering=0) as appender:
            appender.write(b"1")
            save_output(path, b"new", other_mode)
            assert mounted.stat().st_size == len(expected) + 1
            with mounted.open("r+b") as file:
                assert file.read() == expected + b"1"
            with mounted.open("a+b") as file:
                file.write(b"2")
            appender.write(b"3")
        assert read_version(path) == (expected + b"123", True)


def test_appends_keep_their_order_while_another_mount_is_appending(run_scenario, mounts):
    @run_scenario
    def append_rows(path, mounted):
        with mounted.open("ab", buffering=0) as appender, open(f"{mounts[1]}{path}", "ab"):
            appender.write(b"1")
            run_shell('printf a >> "$0"', f"{mounts[1]}{path}")
            with mounted.open("a+b") as file:
                file.write(b"2")
        assert read_version(path) == (b"olda12", True)


def test_update_from_a_read_before_another_save_is_refused_after_a_lookup(run_scenario):
    @run_scenario
    def update_output(path, mounted):
        with pytest.raises(OSError), mounted.open("a+b", buffering=0) as file:
            file.write(b"1")
            assert os.pread(file.fileno(), 9, 0) == b"old1"
            save_output(path, b"new", "ab")
            mounted.stat()
            file.truncate(0)
            file.write(b"derived")
        assert read_version(path) == (b"oldnew", True)


def test_refused_update_of_an_empty_output_leaves_the_other_version_complete(run_scenario):
    @run_scenario
    def update_output(path, mounted):
        save_output(path, b"")
        with pytest.raises(OSError), mounted.open("r+b") as file:
            save_output(path, b"other", "ab")
            file.write(b"own")
        assert read_version(path) == (b"other", True)


def test_empty_incomplete_output_can_be_locked_but_not_read(run_scenario):
    @run_scenario
    def use_output(path, mounted):
        with costage.open(path, "wb") as file:
            file.fsync()
            with mounted.open("rb") as reader:
                fcntl.flock(reader, fcntl.LOCK_EX)
            assert run_shell('cat "$0"', mounted).returncode and run_shell('cp "$0" "$0.copy"', mounted).returncode


@pytest.mark.parametrize(
    "script", ['exec > "$0"; sleep 60 2>&- & echo row', '{ sleep 60 2>&- & sh -c "echo row"; } > "$0"']
)
def test_killed_background_process_does_not_discard_what_a_script_wrote(run_scenario, script):
    @run_scenario
    def run_script(path, mounted):
        os.kill(int(run_shell(f"exec > /dev/null; {script}; echo $! >&2", mounted).stderr), signal.SIGKILL)
        wait_until(lambda: read_version(path) == (b"row\n", False), 30)


def test_script_that_kills_its_background_process_completes_its_output(run_scenario):
    @run_scenario
    def run_script(path, mounted):
        for row in "123":
            run_shell('exec > "$0"; sleep 60 & printf $1; kill -9 $!', mounted, row)
            assert read_version(path) == (row.encode(), True)


def test_killed_sole_writer_in_the_background_keeps_the_saved_version(run_scenario, tmp_path):
    script = """
        exec > "$0"; { printf half; touch "$1"; exec sleep 60; } &
        until test -e "$1"; do sleep 0.05; done; echo $! >&2
    """

    @run_scenario
    def run_script(path, mounted):
        with subprocess.Popen(["sh", "-c", script, mounted, tmp_path / "written"], stderr=subprocess.PIPE) as shell:
            assert shell.wait(60) == 0
            os.kill(int(shell.stderr.readline()), signal.SIGKILL)
            shell.stderr.read()
        assert read_version(path) == (b"old", True)


def test_killed_child_does_not_fail_a_parent_that_writes_afterwards(run_scenario):
    program = """if True:
        import os, sys
        with open(sys.argv[1], "w") as file:
            os.fork() or os.kill(os.getpid(), 9)
            os.wait()
            file.write("whole")
    """

    @run_scenario
    def run_program(path, mounted):
        subprocess.run([sys.executable, "-c", program, mounted], check=True)
        assert read_version(path) == (b"whole", True)


def test_reader_keeps_its_version_when_an_appenders_output_is_replaced(run_scenario):
    @run_scenario
    def replace_output(path, mounted):
        with mounted.open("ab") as appender, mounted.open("rb") as reader:
            mounted.write_bytes(b"replaced")
            assert reader.read() == b"old"
            appender.write(b"+")
        assert read_version(path) == (b"replaced+", True)


@pytest.mark.parametrize("lock_suffix", ["", ".lock"])
@pytest.mark.parametrize("change", ['printf new > "$0"', 'printf new >> "$0"', 'printf new > "$0~"; mv "$0~" "$0"'])
def test_update_under_a_lock_is_refused_after_another_mount_has_saved(run_scenario, mounts, change, lock_suffix):
    @run_scenario
    def update_output(path, mounted):
        def run_locked(script):
            command = ["flock", f"{mounted}{lock_suffix}", "sh", "-ec", script, mounted, f"{mounts[1]}{path}"]
            return subprocess.run(command, capture_output=True, timeout=60).returncode

        assert run_locked(f'cat "$0"; printf other > "$1"; {change}')
        assert read_version(path) == (b"other", True)
        assert not run_locked(f'cat "$0"; {change}; {change}; printf other > "$1"; cat "$0"; {change}')
        assert read_version(path)[0].endswith(b"new")


def test_append_under_a_lock_without_a_read_is_merged(run_scenario, mounts):
    @run_scenario
    def append_line(path, mounted):
        script = 'printf 1 >> "$1"; printf 2 >> "$0"'
        subprocess.run(["flock", mounted, "sh", "-ec", script, mounted, f"{mounts[1]}{path}"], check=True)
        assert read_version(path) == (b"old12", True)


@pytest.mark.parametrize("is_new", [True, False], ids=["creation", "update"])
def test_lock_excludes_another_mount_between_an_open_and_its_close(run_scenario, mounts, is_new):
    @run_scenario
    def update_output(path, mounted):
        if is_new:
            mounted.rename(f"{mounted}.old")
        script = '{ flock -n -E 7 "$1.lock" true || printf $?; } > "$0"'
        subprocess.run(["flock", f"{mounted}.lock", "sh", "-ec", script, mounted, f"{mounts[1]}{path}"], check=True)
        assert read_version(path) == (b"7", True)
        assert run_shell('flock -w 30 "$0.lock" true', f"{mounts[1]}{path}").returncode == 0


INCREMENT_PROGRAM = """if True:
    import fcntl, os, sys
    lock_file = getattr(fcntl, sys.argv[1])
    with open(os.open(sys.argv[2], os.O_RDWR | os.O_CREAT), "r+b", buffering=0) as file:
        lock_file(file, fcntl.LOCK_EX)
        os.pwrite(file.fileno(), b"%d" % (int(file.read() or 0) + 1), 0)
        lock_file(file, fcntl.LOCK_UN)
"""
INCREMENT_SCRIPT = 'count=$(test ! -e "$0" || cat "$0"); printf $((count + 1)) > "$0"'


@pytest.mark.parametrize(
    "command",
    [
        ["sh", "-c", 'flock "$1.lock" sh -ec "$0" "$1"', INCREMENT_SCRIPT],
        ["sh", "-ec", f'exec 9> "$0.lock"; flock 9; {INCREMENT_SCRIPT}'],
        [sys.executable, "-c", INCREMENT_PROGRAM, "flock"],
        [sys.executable, "-c", INCREMENT_PROGRAM, "lockf"],
    ],
    ids=["command", "descriptor", "flock", "lockf"],
)
def test_concurrent_increments_under_a_lock_on_two_mounts_are_all_kept(run_scenario, mounts, command):
    @run_scenario
    def increment_counter(path, _):
        loop = ["sh", "-ec", 'for _ in 1 2 3; do "$@"; done', "sh", *command]
        processes = [subprocess.Popen([*loop, f"{mount}{path}.count"]) for mount in mounts * 2]
        assert [process.wait(90) for process in processes] == [0] * 4
        assert read_version(f"{path}.count") == (b"12", True)


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_output_is_complete_after_its_writer_has_added_mode_bits(run_scenario, has_checkpoint):
    @run_scenario
    def change_mode(path, mounted):
        with mounted.open("wb", buffering=0) as file:
            file.write(b"1")
            if has_checkpoint:
                os.fsync(file)
            mounted.chmod(mounted.stat().st_mode | 0o060)
        assert read_version(path) == (b"1", True)


@pytest.mark.parametrize("second_mount_index", [0, 1])
def test_one_of_two_deadlocking_lock_requests_fails(run_scenario, mounts, second_mount_index):
    program = """if True:
        import fcntl, sys
        file, offset = open(sys.argv[1], "r+b"), int(sys.argv[2])
        fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)
        print(flush=True), input()
        try:
            fcntl.lockf(file, fcntl.LOCK_EX, 1, 1 - offset)
        except OSError as error:
            sys.exit(error.errno)
    """

    @run_scenario
    def run_lockers(path, mounted):
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        arguments = [mounted, "0"], [f"{mounts[second_mount_index]}{path}", "1"]
        lockers = [subprocess.Popen([sys.executable, "-c", program, *each], **options) for each in arguments]
        assert [locker.stdout.readline() for locker in lockers] == [b"\n"] * 2
        for locker in lockers:
            locker.stdin.write(b"\n")
        assert sorted(locker.wait(30) for locker in lockers) == [0, errno.EDEADLK]


@pytest.mark.parametrize(
    ("command", "is_complete"),
    [
        ('cp partial "$0"', False),
        ('cat partial > "$0"', False),
        ('mv partial "$0"', False),
        ('mv partial output; tar c output | tar xpC "$(dirname "$0")"', False),
        ('chmod --reference=partial "$0"', False),
        ('costage put --overwrite - "$1" < partial', False),
        ('exec > "$0"; echo script; chmod +x "$0"; chmod g+w "$0"', True),
    ],
)
def test_copy_of_a_local_file_with_the_sticky_bit_is_incomplete(run_scenario, tmp_path, command, is_complete):
    (tmp_path / "partial").write_bytes(b"part")
    (tmp_path / "partial").chmod(0o1644)

    @run_scenario
    def copy_file(path, mounted):
        subprocess.run(["sh", "-ec", command, mounted, path], cwd=tmp_path, check=True)
        assert read_version(path)[1] == is_complete


def test_copy_of_a_jobs_incomplete_input_is_incomplete(run_scenario, tmp_path):
    @run_scenario
    def run_job(path, mounted):
        mounted.chmod(0o1644)
        command = ["sh", "-c", f"cp {{file}} $COSTAGE_MOUNT{path}.copy"]
        job = costage.Client().submit(path, command, site="east", directory=tmp_path, allow_incomplete=True)
        assert (job.wait(90).state, read_version(f"{path}.copy")) == ("completed", (b"old", False))


def test_handled_signal_does_not_fail_a_lookup(testbed, mounts):
    program = """if True:
        import ctypes, signal, sys
        signal.signal(signal.SIGTERM, lambda *_: None)
        print(flush=True), input()
        sys.exit(ctypes.CDLL(None).access(sys.argv[1].encode(), 0))
    """
    testbed.run_function("east", save_output, "/outputs/demo/signalled", b"")
    command = [sys.executable, "-c", program, f"{mounts[0]}/outputs/demo/signalled"]
    process = testbed.start_command("east", command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    process.stdout.readline()
    with pause_processes(testbed, testbed.list_processes("agent")):
        print(file=process.stdin, flush=True)
        for _ in range(5):
            process.send_signal(signal.SIGTERM)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(0.1)
    assert process.wait(60) == 0


def test_archive_entries_are_verified_and_follow_the_catalog(testbed, mounts):
    def read_entry():
        with pytest.raises(OSError, match="Input/output"):
            Path(mounts[0], "data/wrong").read_bytes()
        with contextlib.closing(GatewayConnection()) as connection:
            assert b"size 0" in connection.fetch_reply("GET", "/data/wrong").body

    def check_entry():
        return testbed.run_function("east", os.path.exists, mounts[0] / "data/wrong")

    entries = [ArchiveFile("/data/wrong", 0, "adler32:024d0127")]
    testbed.run_function("east", register_entries, testbed.config, entries, user="admin")
    testbed.run_function("east", read_entry)
    with pause_processes(testbed, testbed.list_processes("agent")):
        time.sleep(ARCHIVE_LOOKUP_LIFETIME)
        assert testbed.run_function("east", os.path.isdir, mounts[0] / "data")
        lookup = testbed.start_function("east", os.path.exists, mounts[0] / "data/wrong")
    assert lookup.wait_for_result(60)
    testbed.run_command("east", ["costage", "admin", "catalog", "remove", "/data/wrong"], user="admin", check=True)
    wait_until(lambda: not check_entry(), 30)


def test_directory_disappears_as_soon_as_another_client_has_removed_its_last_file(run_scenario):
    @run_scenario
    def remove_output(path, mounted):
        client = costage.Client()
        client.stat(path)
        assert mounted.parent.is_dir()
        client.remove_output(path)
        assert not mounted.parent.exists()


def test_replacement_of_an_archive_file_has_a_later_modification_time(testbed, mounts):
    def import_file(checksum):
        entries = [ArchiveFile("/data/dated", 3, checksum)]
        testbed.run_function("east", register_entries, testbed.config, entries, user="admin")
        return testbed.run_function("east", os.path.getmtime, mounts[0] / "data/dated")

    first_time = import_file("adler32:024d0127")
    import_file("adler32:024d0128")
    wait_until(lambda: testbed.run_function("east", os.path.getmtime, mounts[0] / "data/dated") > first_time, 30)


def serve_mount_whose_flush_waits_for_the_release(directory):
    classify_close, close_handle, is_released = Writers.classify_close, OpenFiles.close_handle, threading.Event()

    def classify_late(*arguments, **options):
        Path(f"{directory}.flushing").touch()
        is_released.wait()
        return classify_close(*arguments, **options)

    def close_and_tell(*arguments):
        close_handle(*arguments)
        is_released.set()
        Path(f"{directory}.released").touch()

    Writers.classify_close, OpenFiles.close_handle = classify_late, close_and_tell
    serve_mount(costage.Client(), str(directory))


def test_writer_that_is_killed_as_its_close_begins_replaces_nothing(testbed, tmp_path):
    path, directory = "/outputs/demo/killed-in-close", tmp_path / "mount"

    def kill_writer():
        save_output(path, b"old")
        wait_until(lambda: os.path.ismount(directory))
        code = "import sys; file = open(sys.argv[1], 'wb'); file.write(b'new'); file.close()"
        with subprocess.Popen([sys.executable, "-c", code, f"{directory}{path}"]) as writer:
            wait_until(Path(f"{directory}.flushing").exists)
            writer.kill()
        wait_until(Path(f"{directory}.released").exists)
        return read_version(path)

    directory.mkdir()
    server = testbed.start_function("east", serve_mount_whose_flush_waits_for_the_release, directory)
    try:
        assert testbed.run_function("east", kill_writer) == (b"old", True)
    finally:
        testbed.run_command("east", ["fusermount3", "-u", "-z", directory])
        server.wait_for_result(60)
