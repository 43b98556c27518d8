import os

import pytest

from costage.model.config import TapeConfig
from costage.tape.drive import DriveFailedError, FileUnavailableError, TapeFile, open_drive

FILES = [TapeFile(f"/a b;$é{index}", 1000, "", "", 0) for index in range(3)]
PATHS = [file.path for file in FILES]
SCRIPT = 'cd "$0"; . ./fault; if [ $1 = poll ]; then cat online; else sed "s/^/$1 /" >> log; fi'


@pytest.fixture
def drive(tmp_path):
    for name in ("fault", "online", "log"):
        (tmp_path / name).touch()
    options = {"command": ["head", "-c", "{size}", "/dev/zero"], "stage_command": ["sh", "-c", SCRIPT, str(tmp_path)]}
    return open_drive(
        TapeConfig("command", options | {"poll_interval": "0s", "buffer_size": "2kB", "timeout": "2s"}), "a"
    )


def read_log(tmp_path):
    return [line.replace(PATHS[0][:-1], "") for line in (tmp_path / "log").read_text().splitlines()]


def test_requests_fill_the_buffer_and_follow_releases_and_cancellations(drive, tmp_path):
    assert drive.prefetch_files(FILES) == set()
    (tmp_path / "online").write_text(f"a title\r\n{PATHS[1]}\r\n")
    assert drive.prefetch_files(FILES) == {PATHS[1]}
    drive.read_file(FILES[1], 0, lambda chunk: None)
    drive.prefetch_files(FILES[::2])
    drive.cancel_files(FILES[:1])
    drive.prefetch_files(FILES[2:])
    assert read_log(tmp_path) == ["stage 0", "stage 1", "release 1", "stage 2", "cancel 0"]


def test_one_eviction_stages_all_evicted_files_again(drive, tmp_path):
    (tmp_path / "online").write_text("\n".join(PATHS))
    drive.prefetch_files(FILES)
    assert drive.prefetch_files(FILES) == set(PATHS[:2])
    (tmp_path / "online").write_text("")
    with pytest.raises(FileUnavailableError, match="evicted"):
        drive.read_file(FILES[0], 0, pytest.fail)
    assert drive.prefetch_files(FILES) == set()
    assert read_log(tmp_path) == ["stage 0", "stage 1"] * 2


@pytest.mark.parametrize(("fault", "message"), [("echo down >&2; exit 3", "status 3: down"), ("sleep 99", "timeout")])
def test_outage_fails_the_drive_and_keeps_its_requests(drive, tmp_path, fault, message):
    drive.prefetch_files(FILES)
    (tmp_path / "fault").write_text(fault)
    for operation in (lambda: drive.prefetch_files(FILES), drive.check_health):
        with pytest.raises(DriveFailedError, match=message):
            operation()
    (tmp_path / "fault").write_text("")
    drive.prefetch_files([])
    drive.prefetch_files(FILES)
    assert read_log(tmp_path) == ["stage 0", "stage 1"]


def test_stage_command_may_leave_its_recalls_in_the_background(drive, tmp_path):
    os.mkfifo(tmp_path / "fifo")
    (tmp_path / "fault").write_text("if [ $1 = stage ]; then cat fifo > /dev/null & fi")
    drive.prefetch_files(FILES)
    (tmp_path / "fifo").write_text("")  # This blocks unless the background process is alive.


def test_file_that_comes_online_just_before_its_cancellation_is_read_before_its_release(drive, tmp_path):
    drive.prefetch_files(FILES[:2])
    (tmp_path / "fault").write_text(f"if [ $1 = cancel ]; then echo '{PATHS[1]}' | tee online; fi")
    drive.cancel_files(FILES)
    assert drive.prefetch_files([]) == {PATHS[1]}
    drive.read_file(FILES[1], 0, lambda chunk: None)
    drive.prefetch_files([])
    assert read_log(tmp_path) == ["stage 0", "stage 1", "cancel 0", "cancel 1", "release 1"]
