"""Directories of several pages on the mount, and more files than the mount keeps nodes for."""

import os
import subprocess
from pathlib import Path

import pytest

import costage
from costage.access.mount import nodes
from costage.access.mount.operations import serve_mount
from costage.model.segments import ArchiveFile
from costage.protocol.api.user_api import MAX_LISTING_ENTRY_COUNT
from costage.testbed import Server, Site, Topology, wait_until
from costage.testbed.archiving import register_entries
from tests.programs import require_programs

pytestmark = require_programs("fusermount3")

NAMES = [f"{index:05}" for index in range(MAX_LISTING_ENTRY_COUNT + 500)]
MAX_NODE_COUNT = 50


@pytest.fixture(scope="module")
def topology():
    return Topology(sites=tuple(Site(name, servers=(Server(count=2),)) for name in ("east", "west")))


def serve_small_mount(directory):
    nodes.MAX_FILE_NODE_COUNT = MAX_NODE_COUNT
    serve_mount(costage.Client(), str(directory))


@pytest.fixture(scope="module")
def mount(testbed):
    entries = [ArchiveFile(f"/data/large/{name}", 0, "adler32:00000001") for name in NAMES]
    testbed.run_function("east", register_entries, testbed.config, entries, user="admin")
    (directory := testbed.directory / "mount").mkdir()
    server = testbed.start_function("east", serve_small_mount, directory)
    wait_until(lambda: testbed.run_function("east", os.path.ismount, directory))
    yield directory
    testbed.run_command("east", ["fusermount3", "-u", "-z", directory], check=True)
    server.wait_for_result(60)


def test_files_whose_nodes_were_discarded_open_again_and_open_files_stay_usable(testbed, mount):
    def use_files():
        with open(mount / "outputs/demo/open", "w+b", buffering=0) as output:
            output.write(b"result")
            assert sorted(os.listdir(mount / "data/large"))[1:] == NAMES[1:]
            assert Path(mount, "data/large", NAMES[1]).read_bytes() == b""
            assert os.fstat(output.fileno()).st_size == len(b"result")
            assert os.listdir(mount / "outputs/demo") == ["open"]
        assert costage.open("/outputs/demo/open").read() == b"result"

    testbed.run_function("east", use_files)


def test_name_of_a_large_listing_is_gone_as_soon_as_its_removal_from_the_catalog_has_ended(testbed, mount):
    def remove_listed_name():
        descriptor = os.open(mount / "data/large", os.O_DIRECTORY)
        assert sorted(os.listdir(descriptor)) == NAMES
        subprocess.run(["costage", "admin", "catalog", "remove", f"/data/large/{NAMES[0]}"], check=True)
        with pytest.raises(FileNotFoundError):
            os.stat(NAMES[0], dir_fd=descriptor)
        assert os.stat(NAMES[1], dir_fd=descriptor).st_size == 0

    testbed.run_function("east", remove_listed_name, user="admin")
