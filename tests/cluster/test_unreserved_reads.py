"""What reads outside jobs cost the links and the drives."""

import json
import sys
import time

import fsspec
import pytest

import costage
from benchmarks.hot_file import FILE_SIZE, count_copies, read_at_once, stage_remotely
from costage.agent.best_effort import BURST_TIME
from costage.testbed import ArchiveFile, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content

READER_COUNT = 20


@pytest.fixture(scope="module")
def topology():
    sites = Site("archive", 0, (Server(3),)), Site("east", 1, (Server(3),))
    return Topology(sites, tape=Tape(drives=2, mount_time=0.5, seek_time=0.0))


def test_many_remote_readers_of_one_file_share_one_copy(testbed):
    stage_remotely(testbed, "/data/hot/a")
    assert count_copies(testbed, "/data/hot/a", READER_COUNT) < 3


def test_second_open_fills_the_file_and_a_running_reader_moves_to_the_copy(testbed):
    def read_until_local(path):
        with costage.open(path) as file:
            file.read(100)
            time.sleep(BURST_TIME)
            assert costage.Client().stat(path).sites == ("archive",)
            read_at_once(path, 1)

            def has_local_source():
                file.seek(0)
                assert file.read() == generate_content(path, 0, FILE_SIZE)
                return file._file.source.replicas[0].layout.site == "east"

            wait_until(has_local_source, 30)

    stage_remotely(testbed, "/data/hot/b")
    testbed.run_function("east", read_until_local, "/data/hot/b")


def test_remote_readers_neither_need_the_fill_nor_print_their_wait(testbed):
    stage_remotely(testbed, "/data/hot/c")
    for server in testbed.list_processes("blockserver", "east"):
        testbed.faults.pause_process(server.name)
    script = """
import os, sys, costage
pid = os.fork()
assert len(costage.open("/data/hot/c").read()) == int(sys.argv[1])
assert not pid or os.wait()[1] == 0
"""
    assert testbed.run_command("east", [sys.executable, "-c", script, str(FILE_SIZE)], check=True).stderr == ""
    testbed.run_function("east", read_at_once, "/data/hot/c", 3)


def test_serial_opens_mount_each_cartridge_a_few_times(testbed):
    def read_headers():
        for item in fsspec.open_files("costage:///data/run/*.root"):
            with item as file:
                assert file.read(100) == generate_content(item.path, 0, 100)

    testbed.archive_files(ArchiveFile(f"/data/run/{index:02}.root", 10**5, f"T{index % 4}") for index in range(24))
    testbed.run_function("east", read_headers)
    assert sum(event["event"] == "mount" and event["cartridge"] != "hot" for event in testbed.read_tape_log()) <= 12


def test_pin_commands(testbed):
    def run_costage(*arguments, **options):
        return testbed.run_command("east", ["costage", *arguments], **{"check": True} | options)

    testbed.archive_files([ArchiveFile("/data/pinned/a", FILE_SIZE, "hot")])
    job_id = run_costage("stage", "/data/pinned", "--pin", "30d", "--wait").stdout.strip()
    [pin] = json.loads(run_costage("pins", "--json").stdout)
    assert (str(pin["id"]), pin["site"], pin["pinned_until"]) == (job_id, "east", pin["ended_at"] + 30 * 86400)
    assert "/data/pinned" in run_costage("pins").stdout
    assert "5 MB of" in run_costage("quota").stdout.splitlines()[-1]
    run_costage("unpin", job_id)
    assert json.loads(run_costage("pins", "--json").stdout) == []
    assert run_costage("stage", "/data/pinned", "--pin", "30", check=False).returncode == 2
