"""Write orders on the real tape backends, and their turns with recalls."""

import sys
import zlib
from pathlib import Path
from types import SimpleNamespace

import pytest

from costage.model.config import TapeConfig
from costage.model.errors import UnavailableError
from costage.model.records import ClusterMap, FileInfo
from costage.mover import messages
from costage.mover.scheduler import DriveScheduler
from costage.mover.tape_writer import execute_order, verify_chunks
from costage.protocol.api.mover_api import MoverOrders, WriteOrder, WriteResult
from costage.protocol.auth import pki
from costage.tape.drive import CHUNK_SIZE, open_drive
from costage.testbed.tape_content import generate_content
from tests.tape_rest_server import TapeRestServer
from tests.unit.test_drive_scheduler import CONFIG, EAST, create_order

PATH = "/data/W+jets,pt=20"
CONTENT = generate_content(PATH, 0, 2 * CHUNK_SIZE + 4)
WRITE_COMMAND = [sys.executable, "-S", str(Path(__file__).parent.parent / "tape_write_command.py")]


@pytest.fixture
def rest(tmp_path):
    pki.create_security_directory(tmp_path / "security", ["127.0.0.1"])
    (tmp_path / "token").write_text("first")
    with TapeRestServer(tmp_path / "security", {}) as server:
        files = {"token_file": str(tmp_path / "token"), "ca_path": str(tmp_path / "security/ca.pem")}
        yield SimpleNamespace(
            server=server,
            drive=open_drive(TapeConfig("rest", {"url": server.url, "path_prefix": "/eos", **files}), "stream-0"),
            list_files=lambda: {path.removeprefix("/eos"): data for path, data in server.contents.items()},
            flush_buffer=server.buffered_paths.clear,
        )


@pytest.fixture
def command(tmp_path):
    (directory := tmp_path / "data").mkdir()
    (directory / "buffering").touch()
    options = {"command": ["false"], "write_command": WRITE_COMMAND, "path_prefix": str(tmp_path)}
    return SimpleNamespace(
        drive=open_drive(TapeConfig("command", options), "drive-0"),
        list_files=lambda: {f"/data/{p.name}": p.read_bytes() for p in directory.iterdir() if p.name != "buffering"},
        flush_buffer=(directory / "buffering").unlink,
    )


@pytest.fixture(params=["rest", "command"])
def backend(request):
    return request.getfixturevalue(request.param)


def write_file(drive, content=CONTENT, chunks=None, sources=(EAST,), path=PATH):
    file = FileInfo(1, path, len(content), 7, f"adler32:{zlib.adler32(content):08x}")
    chunks = chunks or [content[:CHUNK_SIZE], content[CHUNK_SIZE:]]
    return execute_order(drive, "mover-0", WriteOrder(1, file, sources), verify_chunks(file, chunks))


@pytest.mark.parametrize("content", [CONTENT, b""], ids=["large", "empty"])
def test_file_gets_its_name_whole_and_is_on_tape_only_once_the_system_says_so(backend, content):
    assert write_file(backend.drive, content, sources=None) == WriteResult(1) and not backend.list_files()
    stored = write_file(backend.drive, content).stored
    assert (stored.size, stored.checksum) == (len(content), f"adler32:{zlib.adler32(content):08x}")
    assert not stored.is_on_tape
    backend.flush_buffer()
    assert write_file(backend.drive, content, sources=None).stored.is_on_tape
    assert write_file(backend.drive, b"another version").stored.size == len(content)
    assert backend.list_files() == {PATH: content}


def test_failed_source_leaves_no_file(backend):
    def iterate_chunks():
        yield CONTENT[:CHUNK_SIZE]
        raise UnavailableError("no block")

    assert write_file(backend.drive, chunks=iterate_chunks()) == WriteResult(1, error="no block")
    result = write_file(backend.drive, chunks=[CONTENT[::-1]])
    assert result.is_refused and "but was saved with" in result.error
    assert PATH not in backend.list_files()
    assert write_file(backend.drive).stored and backend.list_files()[PATH] == CONTENT


def test_corrupt_upload_is_removed_and_refused_credentials_only_defer_the_file(rest):
    rest.server.corrupt_upload_count = 1
    assert write_file(rest.drive).is_corrupt and not rest.list_files()
    assert write_file(rest.drive, path="/data/a b").is_refused and not rest.list_files()
    rest.server.token = "second"
    result = write_file(rest.drive)
    assert "401" in result.error and not result.is_refused


@pytest.mark.parametrize(
    ("script", "is_refused", "expected_text"),
    [
        (None, True, "no write_command"),
        ("echo denied >&2; exit 77", True, "denied"),
        ("exit 1", False, "status 1"),
        ("echo 3 00000001 online", False, "expected SIZE"),
        ("true", False, "expected SIZE"),
        ("sleep 60", False, "tape.options.timeout"),
        ("case $0 in put) exit 0;; *) exit 66;; esac", False, "lacks the upload"),
    ],
)
def test_faulty_write_command_never_confirms_a_file(script, is_refused, expected_text):
    options = {"command": ["false"], "write_command": ["sh", "-c", script] if script else []}
    options["timeout"] = "0.2s" if "sleep" in (script or "") else "60s"
    result = write_file(open_drive(TapeConfig("command", options), "drive-0"))
    assert (result.stored, result.is_refused) == (None, is_refused) and expected_text in result.error


def measure_drive_shares(file_time, has_recalls=True, duration=100_000.0):
    """Return the fractions of the time for which an endlessly loaded drive reads and writes."""
    tape, now, times, cartridge = CONFIG.tape, 0.0, {"read": 0.0, "write": 0.0}, None
    scheduler = DriveScheduler(CONFIG, SimpleNamespace(name="mover-0", spool_capacity=10**9))
    read_count, write_id, commands = 0, 0, []
    while now < duration:
        recalls = [create_order(f"a{read_count + index}", destination=None) for index in range(2 * has_recalls)]
        writes = [WriteOrder(write_id + index, FileInfo(1, PATH, 1, 1, ""), (EAST,)) for index in range(2)]
        report = scheduler.build_report(now)
        reply = MoverOrders(1, recalls, ClusterMap({}, {}), write_orders=writes)
        commands += scheduler.handle_orders(now, report, reply)
        if not commands:
            now += 1.0
            continue
        match command := commands.pop():
            case messages.MountCartridge() | messages.WriteFile():
                name = getattr(command, "cartridge", "write")
                now, cartridge = now + (name != cartridge) * (tape.mount_time + tape.seek_time), name
                event = messages.CartridgeMounted(name)
                if name == "write":
                    times["write"], now, write_id = times["write"] + file_time, now + file_time, write_id + 1
                    event = messages.WriteEnded(WriteResult(command.order.order_id))
            case messages.ReadFile(entry):
                times["read"], now, read_count = times["read"] + 10.0, now + 10.0, read_count + 1
                event = messages.ReadSucceeded(entry.file)
            case messages.CheckDrive():
                event = messages.DriveReady()
            case _:
                continue
        commands += scheduler.handle_event(now, event)
    return times["read"] / now, times["write"] / now


@pytest.mark.parametrize("file_time", [10.0, 2000.0])
def test_writes_and_recalls_get_equal_shares_of_a_contended_drive(file_time):
    read_share, write_share = measure_drive_shares(file_time)
    assert min(read_share, write_share) > 0.39 and abs(read_share - write_share) < 0.05


def test_writes_get_the_whole_drive_without_recalls():
    assert measure_drive_shares(10.0, has_recalls=False)[1] > 0.99
