"""An open output stays readable after its replacement, removal or rename, as on a local disk."""

import os
import random
import time

import pytest

import costage
from costage.testbed import wait_until
from costage.testbed.interfaces import run_mount
from tests.control_loss import recover_from_archive
from tests.programs import INTERFACE_TOPOLOGY, require_programs

CONTENT = random.Random(0).randbytes(3_000_000)
DELETION_TIME = 2.0
"""Ample for the deletion of an output that nobody has open."""


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


def save_file(path, data):
    with costage.open(path, "wb") as file:
        file.write(data)
    return costage.Client().stat(path).content_id


def list_pieces(directory, content_id):
    return list(directory.glob(f"data/server-*/pieces/{content_id:016x}*"))


@require_programs("fusermount3")
def test_open_output_survives_changes_of_its_name(testbed, tmp_path):
    directory, mount_point = testbed.directory, tmp_path / "mount"

    def read_after_changes():
        client, paths = costage.Client(), [f"/outputs/demo/{name}" for name in ("replaced", "removed", "renamed")]
        for path in paths:
            save_file(path, CONTENT)
        files = [costage.open(path, timeout=30) for path in paths]
        descriptors = [os.open(f"{mount_point}{path}", os.O_RDONLY) for path in paths]
        unopened_id = save_file("/outputs/demo/unopened", CONTENT)
        assert list_pieces(directory, unopened_id)
        save_file(paths[0], b"new")
        client.remove_output(paths[1])
        client.rename_output(paths[2], "/outputs/demo/target")
        client.remove_output("/outputs/demo/unopened")
        wait_until(lambda: not list_pieces(directory, unopened_id))
        if not (child_id := os.fork()):
            try:
                os._exit(files[0].read() != CONTENT)
            finally:
                os._exit(2)
        assert os.waitpid(child_id, 0)[1] == 0
        for file in (*files, *(os.fdopen(descriptor, "rb") for descriptor in descriptors)):
            with file:
                assert file.read() == CONTENT
        assert costage.open(paths[0]).read() == b"new"

    with run_mount(testbed, "east", mount_point):
        testbed.run_function("east", read_after_changes)


def test_lease_outlasts_the_readers_agent_and_ends_with_the_file(testbed):
    directory, faults = testbed.directory, testbed.faults

    def read_after_restart():
        content_id = save_file("/outputs/demo/leased", CONTENT)
        unopened_id = save_file("/outputs/demo/unleased", CONTENT)
        with costage.open("/outputs/demo/leased", timeout=30) as file:
            faults.kill_process("agent-east")
            for name in ("leased", "unleased"):
                costage.Client().remove_output(f"/outputs/demo/{name}")
            faults.restart_process("agent-east")
            wait_until(lambda: not list_pieces(directory, unopened_id), timeout=60)
            time.sleep(DELETION_TIME)
            assert file.read() == CONTENT
        wait_until(lambda: not list_pieces(directory, content_id), timeout=60)

    testbed.run_function("east", read_after_restart)


def test_replaced_open_output_is_repaired_and_survives_a_restore(testbed, tmp_path):
    directory, faults, path = testbed.directory, testbed.faults, "/outputs/demo/repaired"

    def read_after_losses():
        content_id = save_file(path, CONTENT)
        with costage.open(path, timeout=30) as file:
            save_file(path, b"new")
            (tmp_path / "replaced").touch()
            wait_until((tmp_path / "restored").exists, timeout=90)
            for piece_path in list_pieces(directory, content_id)[:2]:
                server_name = piece_path.parents[1].name
                faults.kill_process(server_name)
                piece_path.unlink()
                faults.restart_process(server_name)
                wait_until(piece_path.exists, timeout=60)
            assert file.read() == CONTENT
        wait_until(lambda: not list_pieces(directory, content_id), timeout=60)

    reader = testbed.start_function("east", read_after_losses)
    wait_until((tmp_path / "replaced").exists, timeout=60)
    recover_from_archive(testbed)
    (tmp_path / "restored").touch()
    reader.wait_for_result()
