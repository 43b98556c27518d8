import sys
import time

import pytest
from hypothesis import given
from hypothesis import strategies as st

from costage.model.config import TapeConfig
from costage.model.errors import UsageError
from costage.mover.drive_runner import is_short_gap
from costage.tape.drive import (
    CHUNK_SIZE,
    CartridgeBusyError,
    DriveFailedError,
    FileUnavailableError,
    TapeFile,
    TapeReadError,
    open_drive,
)
from costage.tape.fault_history import UNCONFIRMED_STOP_COUNT
from costage.testbed.tape import ArchiveFile, TapeLibrary, build_tape_config
from costage.testbed.tape_content import generate_content, matches_content
from costage.testbed.tape_log import summarize_tape_log

SIZE = 2 * CHUNK_SIZE + 4


@pytest.fixture
def library(tmp_path):
    library = TapeLibrary(tmp_path / "tape")
    library.add_files(ArchiveFile(f"/data/{index}", SIZE, "A") for index in range(3))
    return library


def mount_drive(library, name="drive-0", rate=1e12, mount_time=0.0, seek_time=0.001):
    drive = open_drive(build_tape_config(library.directory, rate, mount_time, seek_time), name)
    drive.mount_cartridge("A")
    return drive


def read_file(drive, file, offset=0):
    chunks = []
    drive.read_file(file, offset, chunks.append)
    return b"".join(chunks)


@given(st.integers(0, 2**45), st.integers(16, 2**19), st.data())
def test_content_depends_on_path_and_offset(offset, length, data):
    content, index = generate_content("/a", offset, length), data.draw(st.integers(0, length - 1))
    assert content[index:] == generate_content("/a", offset + index, length - index)
    assert matches_content("/a", offset, content)
    assert not matches_content("/a", offset, content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :])


def test_blocks_of_different_files_and_offsets_differ():
    blocks = [generate_content(path, index * CHUNK_SIZE, 16) for path in ("/a", "/b") for index in range(100)]
    assert len(set(blocks)) == len(blocks)


def test_drive_takes_the_mount_seek_and_streaming_time(library):
    files, start_time = library.list_files(), time.monotonic()
    drive = mount_drive(library, rate=SIZE / 0.05, mount_time=0.2, seek_time=0.1)
    for file in (files[0], files[1], files[0]):
        assert read_file(drive, file) == generate_content(file.path, 0, SIZE)
    assert time.monotonic() - start_time >= 0.45
    summary = summarize_tape_log(library.read_log())
    assert (summary.mount_count, summary.seek_count, summary.amplification) == (1, 1, 1.5)
    assert summary.repeated_paths == [files[0].path]
    assert summarize_tape_log(library.read_log(), recall_window=0.01).repeated_paths == []


def test_cartridge_is_exclusive_until_released(library):
    first_drive = mount_drive(library)
    with pytest.raises(CartridgeBusyError):
        mount_drive(library, "drive-1")
    first_drive.release_cartridge()
    first_drive.mount_cartridge("A")
    first_drive.release_cartridge()
    mount_drive(library, "drive-1").release_cartridge()
    first_drive.mount_cartridge("A")
    assert [event["drive"] for event in library.read_log()] == ["drive-0", "drive-1", "drive-0"]


def test_drive_failure_interrupts_a_read_and_releases_the_cartridge(library):
    file = library.list_files()[0]
    with pytest.raises(DriveFailedError):
        mount_drive(library).read_file(file, 0, lambda _: library.set_drive_fault("drive-0", "failed"))
    read_file(mount_drive(library, "drive-1"), file)
    summary = summarize_tape_log(library.read_log())
    assert (summary.read_size, summary.restarted_paths, summary.repeated_paths) == (SIZE + CHUNK_SIZE, [file.path], [])


def test_transient_corruption_affects_the_given_number_of_reads(library):
    drive, file = mount_drive(library), library.list_files()[0]
    library.corrupt_file(file.path, 2)
    assert [matches_content(file.path, 0, read_file(drive, file)) for _ in range(3)] == [False, False, True]


def test_local_file_is_copied_and_duplicates_change_nothing(library, tmp_path):
    (tmp_path / "local").write_bytes(b"abc")
    [file] = library.add_files([ArchiveFile("/data/abc", cartridge="A", content=tmp_path / "local")])
    (tmp_path / "local").unlink()
    assert file == TapeFile("/data/abc", 3, "adler32:024d0127", "A", 3)
    assert read_file(mount_drive(library), file, 1) == b"bc"
    with pytest.raises(UsageError, match="/data/abc"):
        library.add_files([ArchiveFile("/data/new"), ArchiveFile("/data/abc")])
    assert len(library.list_files()) == 4


def open_command_drive(script, *arguments):
    return open_drive(TapeConfig("command", {"command": [sys.executable, "-c", script, *arguments]}), "drive-0")


def test_command_backend_resumes_with_and_without_an_offset_argument():
    file = TapeFile("/a b;$c", 7, "", "A", 0)
    script = "import sys; sys.stdout.write(sys.argv[1][int(sys.argv[2]):])"
    assert read_file(open_command_drive(script, "{path}", "0"), file, 2) == b" b;$c"
    assert read_file(open_command_drive(script, "{path}", "{offset}"), file, 2) == b" b;$c"


@pytest.mark.parametrize(
    ("status", "error_type"),
    [
        *((status, FileUnavailableError) for status in (1, 69, 127, 255)),
        (65, TapeReadError),
        (66, TapeReadError),
        (75, DriveFailedError),
    ],
)
def test_command_backend_reports_the_exit_status_and_message(status, error_type):
    drive = open_command_drive(f"import sys; print('no medium', file=sys.stderr); sys.exit({status})")
    with pytest.raises(error_type, match=f"status {status}: no medium"):
        read_file(drive, TapeFile("/a", 1, "", "A", 0))


@pytest.mark.parametrize(
    ("script", "error_type"),
    [
        ("exit('cannot open /tape/data/a: no such file or directory')", TapeReadError),
        ("exit('/data/a: checksum mismatch')", TapeReadError),
        ("exit('cannot open /etc/token: no such file or directory')", FileUnavailableError),
        ("exit('cannot recall /data/a: host not found')", FileUnavailableError),
        ("print('the service is down'); exit(1)", FileUnavailableError),
        ("pass", FileUnavailableError),
    ],
)
def test_command_fails_a_read_only_with_evidence_about_the_file(script, error_type):
    chunks = []
    with pytest.raises(error_type):
        open_command_drive(script).read_file(TapeFile("/data/a", 1, "", "A", 0), 0, chunks.append)
    assert chunks == []


@pytest.mark.parametrize("has_mount_point", [True, False])
def test_files_of_an_unmounted_archive_are_not_missing(tmp_path, has_mount_point):
    (root := tmp_path / "archive").mkdir()
    (root / "a").write_text("x")
    drive = open_drive(TapeConfig("command", {"command": ["cat", f"{root}{{path}}"]}), "drive-0")
    with pytest.raises(TapeReadError):
        read_file(drive, TapeFile("/b", 1, "", "", 0))
    root.rename(tmp_path / "unmounted")
    if has_mount_point:
        root.mkdir()
    with pytest.raises(FileUnavailableError):
        read_file(drive, TapeFile("/a", 1, "", "", 0))


def classify_read(drive, path, offset=0, size=SIZE):
    try:
        read_file(drive, TapeFile(path, size, "", "A", 0), offset)
    except (TapeReadError, FileUnavailableError) as error:
        return "failed" if isinstance(error, TapeReadError) else "deferred"
    return "delivered"


@pytest.mark.parametrize(
    ("command", "prefix"),
    [(["cat", "ROOT{path}"], ""), (["cat", "{path}"], "ROOT"), (["dd", "if=ROOT{path}"], "")],
)
@pytest.mark.parametrize("has_mount_point", [True, False])
def test_archive_that_is_unmounted_at_the_start_fails_no_file(tmp_path, command, prefix, has_mount_point):
    root = tmp_path / "archive"
    if has_mount_point:
        root.mkdir()
    options = {"command": [each.replace("ROOT", str(root)) for each in command], "path_prefix": prefix and str(root)}
    drive = open_drive(TapeConfig("command", options), "drive-0")
    assert [classify_read(drive, "/run/a") for _ in range(4)] == ["deferred"] * 4
    (root / "run").mkdir(parents=True)
    (root / "run/b").touch()
    assert [classify_read(drive, path) for path in ("/run/a", "/run/c")] == ["failed"] * 2


def open_script_drive(directory, script, *arguments):
    """The script has the file's path as $1."""
    command = ["sh", "-c", f'cd "$0"; {script}', str(directory), "{path}", *arguments]
    return open_drive(TapeConfig("command", {"command": command}), "drive-0")


def test_files_that_a_remote_archive_all_calls_missing_wait_until_it_delivers_another(tmp_path):
    drive = open_script_drive(tmp_path, 'cat ".$1"')
    paths = ["/absent-a", "/absent-b", "/absent-c"]
    assert [classify_read(drive, path) for path in paths * 3][1:] == ["deferred"] * 8
    (tmp_path / "d").write_text("x")
    assert classify_read(drive, "/d", size=1) == "delivered"
    assert [classify_read(drive, path) for path in paths] == ["failed"] * 3


UNKNOWN_ERROR_SCRIPT = 'cat ".$1" 2> /dev/null || (echo "request $$ for $1 gave up" >&2; exit 1)'


def test_unknown_error_of_one_file_is_deferred_although_another_is_delivered(tmp_path):
    drive = open_script_drive(tmp_path, UNKNOWN_ERROR_SCRIPT)
    (tmp_path / "b").write_text("x")
    outcomes = [classify_read(drive, f"/{name}", size=1) for name in "aaaabaaa"]
    assert outcomes == ["deferred"] * 4 + ["delivered"] + ["deferred"] * 3
    (tmp_path / "a").write_text("x")
    assert classify_read(drive, "/a", size=1) == "delivered"


def test_unknown_error_that_another_file_has_or_had_fails_no_file(tmp_path):
    drive = open_script_drive(tmp_path, UNKNOWN_ERROR_SCRIPT)
    for intact_name in "cb":
        (tmp_path / intact_name).write_text("x")
        assert "failed" not in [classify_read(drive, f"/{name}", size=1) for name in "abc" * 4]


STOPPING_SCRIPT = f'if [ -e "stop-$(basename $1)" ]; then head -c $(({CHUNK_SIZE} + 9 - $2)) /dev/zero; exit 1; fi; '
STOPPING_SCRIPT += f"head -c $(({SIZE} - $2)) /dev/zero"


@pytest.mark.parametrize("offset_argument", ["0", "{offset}", "{offset:d}"])
def test_file_that_stops_at_one_byte_fails_while_others_are_delivered(tmp_path, offset_argument):
    drive = open_script_drive(tmp_path, STOPPING_SCRIPT, offset_argument)
    (tmp_path / "stop-a").touch()
    assert [classify_read(drive, path) for path in ("/a", "/b")] == ["deferred", "delivered"]
    assert [classify_read(drive, "/a", offset) for offset in (CHUNK_SIZE, 0, 0)] == ["failed"] * 3


def test_lone_file_that_stops_at_one_byte_fails_later(tmp_path):
    drive = open_script_drive(tmp_path, STOPPING_SCRIPT, "0")
    (tmp_path / "stop-a").touch()
    outcomes = [classify_read(drive, "/a") for _ in range(UNCONFIRMED_STOP_COUNT)]
    assert outcomes.index("failed") == UNCONFIRMED_STOP_COUNT - 1


def test_service_that_stops_every_file_at_one_byte_fails_none(tmp_path):
    drive = open_script_drive(tmp_path, STOPPING_SCRIPT, "0")
    for name in "ab":
        (tmp_path / f"stop-{name}").touch()
    assert {classify_read(drive, path) for path in ["/a", "/b"] * (UNCONFIRMED_STOP_COUNT + 1)} == {"deferred"}
    (tmp_path / "stop-b").unlink()
    assert [classify_read(drive, path) for path in ["/b", "/a", "/b", "/a"]] == ["delivered", "deferred"] * 2


@pytest.mark.timeout(30)
@pytest.mark.parametrize("size", [3, CHUNK_SIZE])
def test_daemon_that_inherits_the_output_of_a_recall_command_does_not_block_it(tmp_path, size):
    drive = open_script_drive(tmp_path, f"mkfifo fifo; head -c {size} /dev/zero; cat fifo &")
    assert classify_read(drive, "/a", size=size) == "delivered"
    (tmp_path / "fifo").write_text("")


def test_aborted_command_ends_with_its_children_and_takes_the_drive_out_of_service():
    script = f"head -c {CHUNK_SIZE} /dev/zero; sleep 1000 & wait"
    drive = open_drive(TapeConfig("command", {"command": ["sh", "-c", script]}), "drive-0")
    with pytest.raises(DriveFailedError):
        drive.read_file(TapeFile("/a", SIZE, "", "", 0), 0, lambda _: drive.abort_operation())
    with pytest.raises(DriveFailedError):
        drive.check_health()


@pytest.mark.parametrize(
    "config", [TapeConfig("lto"), TapeConfig("command"), TapeConfig("command", {"command": ["cat", "{unknown}"]})]
)
def test_invalid_backend_is_a_usage_error(config):
    with pytest.raises(UsageError):
        open_drive(config, "drive-0")


@pytest.mark.parametrize(("seek_time", "expected_time"), [(0.2, 0.05), (0.02, 0.04)])
def test_streaming_past_a_gap_transfers_nothing_and_ends_after_a_seek_time(library, seek_time, expected_time):
    first, _, last = library.list_files()
    drive = mount_drive(library, rate=SIZE / 0.05, seek_time=seek_time)
    assert is_short_gap(drive.config, first, last) == (expected_time < seek_time)
    assert not is_short_gap(drive.config, last, first)
    read_file(drive, first)
    drive.stream_to_position(last.position)
    assert read_file(drive, last) == generate_content(last.path, 0, SIZE)
    reads = [event for event in library.read_log() if event["event"] == "read"]
    assert {read["path"] for read in reads} == {first.path, last.path}
    assert sum(read["seek_time"] for read in reads) == pytest.approx(expected_time)


@pytest.mark.timeout(20)
@pytest.mark.parametrize("size", [1, CHUNK_SIZE - 1, CHUNK_SIZE, CHUNK_SIZE + 1])
def test_output_beyond_the_size_of_the_file_reaches_the_caller(tmp_path, size):
    drive = open_script_drive(tmp_path, f"head -c {3 * CHUNK_SIZE} /dev/zero")
    assert len(read_file(drive, TapeFile("/a", size, "", "A", 0))) == 3 * CHUNK_SIZE
