"""Each `costage testbed fault` command and its undo has the effect that the history checker's fault log assumes."""

import socket
import time
from pathlib import Path

import psutil
import pytest

from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from tests.history.interfaces import run_costage

SERVER = "server-east-0"
FILE_SIZE = 2**21


@pytest.fixture(scope="module")
def topology():
    sites = (Site("east", slots=1, servers=(Server(rate=100e6),)), Site("west", servers=(Server(),)))
    return Topology(sites=sites, tape=Tape(drives=1, mount_time=0.1, seek_time=0))


@pytest.fixture
def run_fault(testbed):
    return lambda *arguments: run_costage("testbed", "--directory", testbed.directory, "fault", *arguments).decode()


@pytest.fixture
def path(testbed):
    """A new file that is only on tape."""
    return testbed.archive_files([ArchiveFile(f"/data/{time.monotonic_ns()}", FILE_SIZE)])[0].path


def can_read(testbed, path, timeout="60s"):
    return testbed.run_command("east", ["costage", "cat", path, f"--timeout={timeout}"], text=False).returncode == 0


def count_tape_passes(testbed, path):
    return sum(event.get("path") == path and event["offset"] == 0 for event in testbed.read_tape_log())


def measure_connect_time(testbed):
    """Return the time of a TCP handshake from west to east, or None after 2 s."""
    host, _, port = testbed.get_process(SERVER).address.rpartition(":")

    def connect():
        start = time.monotonic()
        try:
            socket.create_connection((host, int(port)), 2).close()
        except TimeoutError:
            return None
        return time.monotonic() - start

    return testbed.run_function("west", connect)


def test_slow_server(testbed, run_fault, path):
    assert can_read(testbed, path)
    run_fault("slow", SERVER, "--fraction=0.001")
    assert not can_read(testbed, path, "2s")
    run_fault("slow", SERVER, "--undo")
    assert can_read(testbed, path, "8s")  # At the slow rate, one block takes 10 s.


@pytest.mark.parametrize(
    "fault", [("fail-drive", "drive-0"), ("fail-drive", "drive-0", "--stalled"), ("full-disk", "mover-0")]
)
def test_fault_stops_recalls_until_its_undo(testbed, run_fault, path, fault):
    run_fault(*fault)
    assert not can_read(testbed, path, "2s")
    assert count_tape_passes(testbed, path) == 0
    run_fault(*fault, "--undo")
    assert can_read(testbed, path)


@pytest.mark.parametrize(
    ("option", "is_readable", "pass_count"), [("--", False, 3), ("--reads=1", True, 2), ("--undo", True, 1)]
)
def test_tape_corruption(testbed, run_fault, path, option, is_readable, pass_count):
    run_fault("corrupt-tape", path)
    run_fault("corrupt-tape", option, path)
    assert (can_read(testbed, path), count_tape_passes(testbed, path)) == (is_readable, pass_count)


def test_disk_corruption_of_a_paused_server(testbed, run_fault, path):
    assert can_read(testbed, path)
    server = testbed.get_process(SERVER)

    def read_pieces():
        return [piece.read_bytes() for piece in sorted(Path(server.data_directory).glob("pieces/*"))]

    run_fault("pause", SERVER)
    assert psutil.Process(server.pid).status() == psutil.STATUS_STOPPED
    intact_pieces = read_pieces()
    for mode in ("flip", "swap", "truncate"):
        assert len(run_fault("corrupt-disk", SERVER, f"--mode={mode}").split()) == len(intact_pieces) > 0
        assert set(read_pieces()).isdisjoint(intact_pieces)
        run_fault("corrupt-disk", SERVER, "--undo")
        assert read_pieces() == intact_pieces
    run_fault("pause", SERVER, "--undo")
    assert can_read(testbed, path)


def test_link_faults(testbed, run_fault):
    for options in ((), ("--one-way",)):
        run_fault("partition", "east", *options)
        assert measure_connect_time(testbed) is None
        run_fault("partition", "east", *options, "--undo")
        assert measure_connect_time(testbed)
    run_fault("degrade", "east", "west", "--round-trip=3s")
    assert measure_connect_time(testbed) is None
    run_fault("degrade", "east", "west", "--undo")
    wait_until(lambda: measure_connect_time(testbed))


def test_added_server(testbed, run_fault):
    process = testbed.get_process(run_fault("add-server", "west").strip())
    testbed.wait_until_ready()
    run_fault("add-server", "west", "--undo")
    assert not Path(process.data_directory).exists()
    wait_until(lambda: not psutil.pid_exists(process.pid))


@pytest.mark.parametrize(
    ("fault", "expected_text"),
    [(("kill", SERVER), "new"), (("rollback", SERVER), "old"), (("erase", SERVER), None), (("destroy", "east"), None)],
)
def test_process_and_disk_loss(testbed, run_fault, fault, expected_text):
    server = testbed.get_process(SERVER)
    marker = Path(server.data_directory, "marker")
    marker.write_text("old")
    run_fault("snapshot", SERVER)
    marker.write_text("new")
    run_fault(*fault)
    assert not psutil.pid_exists(server.pid)
    assert (marker.read_text() if marker.exists() else None) == expected_text
    run_fault(*fault, "--undo")
    assert {process.state for process in testbed.list_processes()} == {"running"}
