"""Several descriptors, processes and clients that use one output on a mount."""

import fcntl
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

import costage
from costage.testbed.interfaces import run_mount
from tests.programs import INTERFACE_TOPOLOGY, require_programs

pytestmark = require_programs("fusermount3")


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module")
def mounts(testbed):
    directories = [testbed.directory / name for name in ("first", "second")]
    with run_mount(testbed, "east", directories[0]), run_mount(testbed, "east", directories[1]):
        yield directories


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


def test_reader_does_not_unlock_a_failed_writers_output(run_scenario):
    @run_scenario
    def use_output(path, mounted):
        with mounted.open():
            run_shell('exec > "$0"; printf part; exit 1', mounted)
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
    ("command", "is_complete"),
    [
        ("sh -c 'seq 3; exit 1'", False),
        ("timeout 60 sh -c 'seq 3; exit 1'", False),
        ("{ sh -c 'exit 1'; echo handled; }", True),
        ("{ sh -c 'exit 1'; seq 3; }", True),
        ("sh -c 'exec 2>&1; yes | head -1'", True),
    ],
)
def test_redirection_follows_the_status_of_a_program_that_only_inherits_it(run_scenario, command, is_complete):
    @run_scenario
    def redirect_output(path, mounted):
        run_shell(f'{command} > "$0"; exit $?', mounted)
        assert read_version(path)[1] == is_complete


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
