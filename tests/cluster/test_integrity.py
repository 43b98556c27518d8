"""Promise 1 under load: a damaged cache disk causes failover, quarantine and repair, never an error or a wrong byte."""

import contextlib
import os
import random
import socket
from pathlib import Path

import pytest

import costage
from costage.blockserver.disk.piece import PieceFile
from costage.blockserver.disk.store import parse_piece_name
from costage.model.config import split_address
from costage.model.errors import AuthenticationError, ProtocolError
from costage.model.striping.geometry import BLOCK_SIZE, PAGE_SIZE, count_blocks
from costage.model.striping.tags import TAGS_SIZE
from costage.protocol.block import frames as block
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content

SIZES = [1, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 1, 2 * BLOCK_SIZE + 4, 4 * BLOCK_SIZE, 13 * BLOCK_SIZE + 5]
SERVERS = [f"server-east-{index}" for index in range(4)]


@pytest.fixture(scope="module")
def topology():
    sites = (Site("east", 2, (Server(len(SERVERS)),)), Site("west", 2, (Server(3),)))
    return Topology(sites, default_link=LinkConditions(round_trip=0.01), tape=Tape(mount_time=0.1, seek_time=0))


def archive_dataset(testbed, dataset):
    files = [ArchiveFile(f"{dataset}/{index}", size) for index, size in enumerate(SIZES)]
    testbed.archive_files(files)
    return files


def stage_dataset(testbed, dataset, site):
    testbed.run_command(site, ["costage", "stage", dataset, "--site", site, "--wait"], check=True, timeout=60)


@pytest.fixture(scope="module")
def files(testbed):
    files = archive_dataset(testbed, "/data")
    stage_dataset(testbed, "/data", "east")
    # Staging ends at the seal, when one piece of a file may still be in transit.
    expected_count = sum(count + -(-count // 3) for count in map(count_blocks, SIZES))
    wait_until(lambda: len(list_intact_blocks(testbed)) == expected_count)
    return files


def open_pieces(testbed, server):
    for path in Path(testbed.get_process(server).data_directory).glob("pieces/*"):
        with contextlib.suppress(FileNotFoundError):
            if (piece := PieceFile(path, parse_piece_name(path.name))).load_index():
                yield piece


def list_intact_blocks(testbed):
    pieces = [piece for server in SERVERS for piece in open_pieces(testbed, server)]
    return {(piece.key.content_id, number) for piece in pieces for number in piece.blocks if piece.read_block(number)}


def read_until_stopped(files, seed, directory):
    generator = random.Random(seed)
    is_last_pass = False
    while not is_last_pass:
        is_last_pass = (directory / "stop").exists()
        for file in generator.sample(files, len(files)):
            expected = generate_content(file.path, 0, file.size)
            ranges = [(generator.randrange(file.size), generator.choice([10, 30000, 300000])) for _ in range(20)]
            with costage.open(file.path) as reader:
                assert reader.read_ranges(ranges) == [expected[offset : offset + length] for offset, length in ranges]
                assert reader.read() == expected
        (directory / f"started-{seed}").touch()


@pytest.fixture
def check_repair(testbed, files, tmp_path):
    """A context manager: readers check every byte while its block damages disks, and until all is repaired."""

    @contextlib.contextmanager
    def run_readers(allows_recalls=False):
        expected_blocks, tape_log = list_intact_blocks(testbed), testbed.read_tape_log()
        sites = ["east", "east", "west"]
        calls = [
            testbed.start_function(site, read_until_stopped, files, seed, tmp_path) for seed, site in enumerate(sites)
        ]
        try:
            wait_until(lambda: len(list(tmp_path.glob("started-*"))) == len(calls))
            yield
            wait_until(lambda: list_intact_blocks(testbed) >= expected_blocks, timeout=60, interval=0.2)
        finally:
            (tmp_path / "stop").touch()
            for call in calls:
                call.wait_for_result(60)
        assert allows_recalls or testbed.read_tape_log() == tape_log

    return run_readers


def test_corruption_of_every_disk_copy_is_repaired_from_tape(testbed, check_repair):
    with check_repair(allows_recalls=True):
        for server in SERVERS:
            testbed.faults.corrupt_disk(server)


@pytest.mark.parametrize("mode", ["flip", "swap", "truncate"])
def test_corruption_of_one_disk_is_repaired_from_parity(testbed, check_repair, mode):
    with check_repair():
        testbed.faults.corrupt_disk(SERVERS[0], mode)


def test_shifted_blocks_are_repaired(testbed, check_repair):
    with check_repair():
        for piece in open_pieces(testbed, SERVERS[1]):
            for offset, length in piece.blocks.values():
                start = offset - TAGS_SIZE
                os.pwrite(piece.descriptor, os.pread(piece.descriptor, TAGS_SIZE + length, start), start + PAGE_SIZE)


def test_scrubber_causes_repair_without_a_reader(testbed, files):
    expected_blocks, tape_log = list_intact_blocks(testbed), testbed.read_tape_log()
    testbed.faults.pause_process(SERVERS[1])
    testbed.faults.corrupt_disk(SERVERS[1])
    assert list_intact_blocks(testbed) < expected_blocks
    testbed.faults.resume_process(SERVERS[1])
    wait_until(lambda: list_intact_blocks(testbed) >= expected_blocks, timeout=60, interval=0.2)
    assert testbed.read_tape_log() == tape_log


def list_reply_errors(address, message):
    """Send `message`, and return the error type of each reply until the server closes the connection."""
    error_types = []
    with socket.create_connection(split_address(address), timeout=5) as connection, connection.makefile("rb") as stream:
        connection.sendall(message)
        while header := stream.read(block.REPLY_HEADER.size):
            status, metadata_length, _, data_length, *_ = block.REPLY_HEADER.unpack(header)
            assert data_length == 0
            stream.read(metadata_length)
            error_types.append(block.STATUS_ERRORS.get(status))
    return error_types


def test_block_port_refuses_unauthenticated_and_malformed_requests_under_load(testbed, check_repair):
    process, piece = testbed.get_process(SERVERS[0]), next(open_pieces(testbed, SERVERS[0]))
    hello = block.HELLO.pack(block.MAGIC, block.VERSION, b"east")
    expected = {bytes(100): [ProtocolError]}
    for operation, lengths in block.BODY_LENGTHS.items():
        for length, error_type in ((lengths.start, AuthenticationError), (2**32 - 1, ProtocolError)):
            header = block.encode_request_header(operation, length, 1, piece.key, next(iter(piece.blocks)))
            expected[hello + header + bytes(lengths.start)] = [None, error_type]
    with check_repair():
        replies = testbed.run_function("east", lambda: [list_reply_errors(process.address, each) for each in expected])
    assert replies == list(expected.values())
    assert testbed.get_process(SERVERS[0]).pid == process.pid


def test_client_outside_all_sites_reads_verified_bytes(testbed, files):
    path, size = files[4].path, files[4].size
    content = testbed.run_function("west", lambda: costage.open(path, timeout=30).read(), env={"COSTAGE_SITE": ""})
    assert content == generate_content(path, 0, size)


def test_empty_disk_is_refilled(testbed, check_repair):
    with check_repair():
        testbed.faults.erase_disk(SERVERS[2])
        testbed.faults.restart_process(SERVERS[2])


def test_corruption_beyond_parity_is_repaired_from_another_site(testbed, check_repair):
    stage_dataset(testbed, "/data", "west")
    with check_repair():
        for server in SERVERS[:3]:
            testbed.faults.corrupt_disk(server)


def test_staging_survives_a_full_disk_and_an_old_disk_catches_up(testbed, check_repair):
    expected_count = 2 * len(list_intact_blocks(testbed))
    pid = testbed.get_process(SERVERS[3]).pid
    with check_repair(allows_recalls=True):
        testbed.faults.snapshot_disk(SERVERS[3])
        testbed.faults.fill_disk(SERVERS[3], 3 * BLOCK_SIZE // 2)
        archive_dataset(testbed, "/new")
        stage_dataset(testbed, "/new", "east")
        tape_log = testbed.read_tape_log()
        testbed.faults.free_disk(SERVERS[3])
        wait_until(lambda: len(list_intact_blocks(testbed)) >= expected_count, timeout=60, interval=0.2)
        assert testbed.get_process(SERVERS[3]).pid == pid

        expected_blocks = list_intact_blocks(testbed)
        testbed.faults.roll_back_disk(SERVERS[3])
        assert list_intact_blocks(testbed) < expected_blocks
        testbed.faults.restart_process(SERVERS[3])
        wait_until(lambda: list_intact_blocks(testbed) >= expected_blocks, timeout=60, interval=0.2)
        assert testbed.read_tape_log() == tape_log
