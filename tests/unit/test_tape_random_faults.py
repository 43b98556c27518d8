"""With either backend, a service that fails at random fails no intact file and repeats no tape read."""

import contextlib
import random
import zlib
from collections import Counter

import pytest

from costage.model.config import TapeConfig
from costage.model.records import FileInfo
from costage.mover.spool import RecallSpool, convert_to_tape_file
from costage.protocol.auth import pki
from costage.tape.drive import (
    CHUNK_SIZE,
    MAX_READ_COUNT,
    DriveFailedError,
    FileUnavailableError,
    TapeReadError,
    open_drive,
)
from costage.testbed import wait_until
from costage.testbed.tape_content import generate_content
from tests.tape_rest_server import TapeRestServer

SIZE = 2 * CHUNK_SIZE + 4
CONTENTS = {path: generate_content(path, 0, SIZE) for path in (f"/data/{index}" for index in range(10))}
FILES = [
    FileInfo(index, path, SIZE, index + 1, f"adler32:{zlib.adler32(data):08x}", "A", index)
    for index, (path, data) in enumerate(CONTENTS.items())
]
FAULT_PROBABILITY = 0.3


def recall_files(directory, drive, prepare_read=lambda: None):
    """Act as a mover, whose spool verifies the checksums. Return the failed reads by path."""
    spool, unread, failure_counts = RecallSpool(directory / "spool", 2**30), list(FILES), Counter()

    def read_ready_files():
        ready_paths = drive.prefetch_files(list(map(convert_to_tape_file, unread)))
        for file in [file for file in unread if file.path in ready_paths]:
            prepare_read()
            try:
                spool.recall_file(file, drive, lambda: None)
                unread.remove(file)
            except FileUnavailableError:
                continue
            except TapeReadError:
                failure_counts[file.path] += 1
                spool.delete_file(file.content_id)

    def is_finished():
        with contextlib.suppress(DriveFailedError):
            read_ready_files()
        return not unread

    wait_until(is_finished, timeout=120, interval=0)
    return failure_counts


def send_unframed_data(handler, data):
    handler.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + data)
    handler.close_connection = True


REST_FAULTS = [
    lambda handler: handler.send_body(500),
    lambda handler: handler.send_body(503),
    lambda handler: handler.send_body(401),
    lambda handler: handler.send_body(307, Location="https://[127.0.0.1]:1/"),
    lambda handler: setattr(handler, "close_connection", True),
    lambda handler: handler.send_body(200, b"<html>\xff", **{"Content-Type": "text/html"}),
    lambda handler: handler.send_body(200),
    lambda handler: send_unframed_data(handler, b"Back in a minute"),
]


@pytest.mark.parametrize(("seed", "dialect"), [(0, "eos"), (1, "dcache")])
def test_rest_backend(tmp_path, seed, dialect):
    generator, read_counts = random.Random(seed), Counter()
    pki.create_security_directory(tmp_path / "security", ["127.0.0.1"])
    (tmp_path / "token").write_text("first")
    with TapeRestServer(tmp_path / "security", CONTENTS, dialect) as server:
        complete_recalls = server.complete_recalls

        def count_tape_reads(keys):
            read_counts.update({path for _, path in keys} - {path for _, path in server.pins})
            complete_recalls(keys)

        server.complete_recalls = count_tape_reads
        server.intercept = lambda handler: (
            generator.random() < FAULT_PROBABILITY and not generator.choice(REST_FAULTS)(handler)
        )
        files = {"token_file": str(tmp_path / "token"), "ca_path": str(tmp_path / "security/ca.pem")}
        drive = open_drive(TapeConfig("rest", {"url": server.url, "poll_interval": "0.05s", **files}), "stream-0")
        assert recall_files(tmp_path, drive) == {}
    assert read_counts == Counter(CONTENTS.keys())


COMMAND_FAULTS = [
    "echo the service is down; exit 1",
    "exit 0",
    "exit 69",
    "exit 75",
    'echo "$1: No such file or directory" >&2; exit 1',
    f'head -c {CHUNK_SIZE + 9} "$1" | tail -c +$(($2 + 1)); exit 1',
]


@pytest.mark.parametrize("seed", range(3))
def test_command_backend(tmp_path, seed):
    generator = random.Random(seed)
    (tmp_path / "data").mkdir()
    for path, data in CONTENTS.items():
        (tmp_path / path[1:]).write_bytes(data)

    def choose_fault():
        (tmp_path / "fault").write_text(generator.choice(COMMAND_FAULTS) * (generator.random() < 2 * FAULT_PROBABILITY))

    script = '. "$0"; tail -c +$(($2 + 1)) "$1"'
    options = {"command": ["sh", "-c", script, str(tmp_path / "fault"), f"{tmp_path}{{path}}", "{offset}"]}
    drive = open_drive(TapeConfig("command", options), "drive-0")
    drive.prefetch_files = lambda files: set(CONTENTS)
    assert max(recall_files(tmp_path, drive, choose_fault).values(), default=0) < MAX_READ_COUNT
