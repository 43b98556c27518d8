import hashlib
import ssl
import time
from collections import defaultdict

import pytest

from costage.model.config import TapeConfig
from costage.model.errors import UsageError
from costage.protocol.auth import pki
from costage.tape import staging
from costage.tape.drive import CHUNK_SIZE, DriveFailedError, FileUnavailableError, TapeFile, TapeReadError, open_drive
from costage.testbed import wait_until
from costage.testbed.tape_content import generate_content
from tests.tape_rest_server import TapeRestServer

FILE = TapeFile("/data/a b?#%é", 2 * CHUNK_SIZE + 4, "", "", 0)
REMOTE_PATH = f"/eos{FILE.path}"
CONTENT = generate_content(FILE.path, 0, FILE.size)
EOS_MISSING_ERROR = "USER ERROR: file does not exist or is not accessible to you"


@pytest.fixture(params=["eos", "dcache"])
def server(request, tmp_path):
    pki.create_security_directory(tmp_path / "security", ["127.0.0.1"])
    (tmp_path / "token").write_text("first\r\n")
    with TapeRestServer(tmp_path / "security", {REMOTE_PATH: CONTENT}, request.param) as server:
        yield server


@pytest.fixture
def options(server, tmp_path):
    files = {"token_file": str(tmp_path / "token"), "ca_path": str(tmp_path / "security/ca.pem")}
    return {"url": server.url, "path_prefix": "/eos/", "poll_interval": "0s", **files}


@pytest.fixture
def drive(options):
    return open_drive(TapeConfig("rest", options), "stream-0")


def read_file(drive, file=FILE, offset=0):
    wait_until(lambda: drive.prefetch_files([file]), interval=0)
    chunks = []
    drive.read_file(file, offset, chunks.append)
    return b"".join(chunks)


def test_files_are_requested_in_bulk_once_and_released_after_the_download(server, drive):
    files = [TapeFile(f"/data/{index}", 1, "", "", 0) for index in range(staging.MAX_REQUEST_FILE_COUNT + 1)]
    server.contents |= {f"/eos{file.path}": b"x" for file in files}
    assert drive.prefetch_files(files) == set()
    assert wait_until(lambda: drive.prefetch_files(files)) == {file.path for file in files}
    chunks = []
    for file in files:
        drive.read_file(file, 0, chunks.append)
    drive.prefetch_files([])
    assert chunks == [b"x"] * len(files)
    assert list(map(len, server.submissions)) == [staging.MAX_REQUEST_FILE_COUNT, 1]
    assert (server.requests, server.pins) == ({}, set())


@pytest.mark.parametrize("supports_ranges", [True, False])
def test_interrupted_download_resumes_without_a_second_request(server, drive, supports_ranges):
    server.supports_ranges = supports_ranges
    for paths in (server.unavailable_paths, server.truncated_paths):
        paths.add(REMOTE_PATH)
        with pytest.raises(FileUnavailableError):
            read_file(drive)
        paths.clear()
    assert read_file(drive, offset=CHUNK_SIZE + 1) == CONTENT[CHUNK_SIZE + 1 :]
    assert len(server.submissions) == 1


def test_failed_file_is_a_failed_read_and_is_requested_again(server, drive):
    for _ in range(2):
        with pytest.raises(TapeReadError, match="could not stage /eos/missing: no such file"):
            read_file(drive, TapeFile("/missing", 1, "", "", 0))
    assert len(server.submissions) == 2


@pytest.mark.parametrize(
    ("error", "status"),
    [
        ("failed to connect to the CTA frontend", 404),
        ("no pool is available", 404),
        (EOS_MISSING_ERROR, 403),
        (EOS_MISSING_ERROR, 500),
    ],
)
def test_error_of_the_service_in_a_successful_reply_is_no_failed_read(server, drive, error, status):
    server.stage_error, server.offline_status, server.contents = error, status, {}
    with pytest.raises(FileUnavailableError, match=error):
        read_file(drive)
    server.stage_error, server.contents = "", {REMOTE_PATH: CONTENT}
    assert read_file(drive) == CONTENT


def test_ambiguous_error_is_a_failed_read_if_the_door_confirms_it(server, drive):
    server.stage_error, server.contents = EOS_MISSING_ERROR, {}
    with pytest.raises(TapeReadError):
        read_file(drive)


def test_file_is_not_missing_while_one_that_was_read_is_missing_too(server, drive):
    read_file(drive)
    server.contents = {}
    with pytest.raises(FileUnavailableError):
        read_file(drive, TapeFile("/other", 1, "", "", 0))


@pytest.mark.parametrize("status", [403, 404, 500, 503])
def test_file_that_is_evicted_before_its_download_is_staged_again(server, drive, status):
    wait_until(lambda: drive.prefetch_files([FILE]))
    server.pins, server.offline_status = set(), status
    for _ in range(3 if status == 503 else 1):
        with pytest.raises(FileUnavailableError):
            read_file(drive)
    assert read_file(drive) == CONTENT
    drive.prefetch_files([])
    assert (len(server.submissions), server.requests, server.pins) == (2, {}, set())


def test_file_that_never_comes_online_is_requested_again(server, options):
    drive = open_drive(TapeConfig("rest", options | {"stage_timeout": "0.3s"}), "stream-0")
    drive.prefetch_files([FILE])
    server.poll_counts[next(iter(server.requests))] = -(10**9)
    assert read_file(drive) == CONTENT


def test_rucio_name_is_requested_by_its_hashed_path(server, options):
    digest = hashlib.md5(b"user.ada:a.root").hexdigest()
    server.contents = {f"/eos/rucio/user/ada/{digest[:2]}/{digest[2:4]}/a.root": b"x"}
    drive = open_drive(TapeConfig("rest", options | {"rucio_root": "/rucio"}), "stream-0")
    assert read_file(drive, TapeFile("/rucio/user.ada/a.root", 1, "", "", 0)) == b"x"


def test_request_that_the_service_forgot_is_submitted_again(server, drive):
    drive.prefetch_files([FILE])
    server.requests.clear()
    assert read_file(drive) == CONTENT


def test_withdrawn_file_stays_pinned_for_another_mover_and_is_then_released(server, drive, monkeypatch):
    wait_until(lambda: drive.prefetch_files([FILE]))
    drive.prefetch_files([])
    assert len(server.pins) == 1
    monkeypatch.setattr(staging, "WITHDRAWAL_DELAY", 0)
    drive.prefetch_files([])
    assert (server.requests, server.pins) == ({}, set())


def test_expired_token_fails_the_drive_until_its_file_is_renewed(server, drive, tmp_path):
    server.token = "second"
    with pytest.raises(DriveFailedError, match="401: the token has expired"):
        drive.check_health()
    (tmp_path / "token").write_text("second")
    drive.check_health()
    assert read_file(drive) == CONTENT


def test_client_certificate_replaces_the_token(server, options, tmp_path):
    server.socket.context.load_verify_locations(options["ca_path"])
    server.socket.context.verify_mode = ssl.CERT_REQUIRED
    proxy = tmp_path / "proxy"
    proxy.write_text("".join((tmp_path / "security" / name).read_text() for name in ("service.pem", "service.key")))
    del options["token_file"]
    assert read_file(open_drive(TapeConfig("rest", options | {"certificate_file": str(proxy)}), "stream-0")) == CONTENT


def test_token_is_sent_neither_to_an_untrusted_server_nor_in_cleartext(server, drive, options):
    server.endpoint = server.endpoint.replace("https:", "http:")
    with pytest.raises(DriveFailedError, match="lists no https:// endpoint"):
        drive.check_health()
    with pytest.raises(UsageError, match="needs an https url"):
        open_drive(TapeConfig("rest", options | {"url": server.url.replace("https:", "http:")}), "stream-0")
    del options["ca_path"]
    with pytest.raises(DriveFailedError, match="CERTIFICATE_VERIFY_FAILED"):
        open_drive(TapeConfig("rest", options), "stream-0").check_health()


def test_invalid_option_is_named(options, tmp_path):
    for name, value in {"url": "host", "timeout": 5, "token_file": str(tmp_path / "missing"), "tokn": ""}.items():
        with pytest.raises(UsageError, match=name):
            open_drive(TapeConfig("rest", options | {name: value}), "stream-0")


def test_cancelled_file_leaves_the_queue_of_a_request_that_continues(server, drive):
    server.contents["/eos/other"] = b"x"
    drive.prefetch_files([FILE, other := TapeFile("/other", 1, "", "", 0)])
    drive.cancel_files([other])
    drive.prefetch_files([FILE])
    assert [path for _, path in server.pending | server.pins] == [REMOTE_PATH]


def test_long_outage_cancels_no_request(server, drive, monkeypatch):
    monkeypatch.setattr(staging, "WITHDRAWAL_DELAY", 0.05)
    drive.prefetch_files([FILE])
    time.sleep(0.1)
    drive.prefetch_files([])  # The mover has returned its orders, and receives them again.
    assert (read_file(drive), len(server.submissions)) == (CONTENT, 1)


@pytest.mark.parametrize("error", ["cannot run restore.sh: No such file", f"restore.sh {REMOTE_PATH}: No such file"])
def test_file_that_the_namespace_lists_is_not_missing(server, drive, error):
    server.stage_error = error
    for _ in range(4):
        with pytest.raises(FileUnavailableError):
            read_file(drive)


def send_unframed_half(handler):
    handler.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + CONTENT[: FILE.size // 2])
    handler.close_connection = True


DOOR_FAULTS = {
    "empty": lambda handler: handler.send_body(200),
    "page": lambda handler: handler.send_body(200, b"<html>", **{"Content-Type": "text/html"}),
    "redirect": lambda handler: handler.send_body(302, Location="/.well-known/wlcg-tape-rest-api"),
    "invalid redirect": lambda handler: handler.send_body(307, Location="https://[127.0.0.1]:1/"),
    "unframed": send_unframed_half,
    "range": lambda handler: handler.send_body(206, CONTENT[9:], **{"Content-Range": f"bytes 9-{FILE.size - 1}/*"}),
}


@pytest.mark.parametrize("fault", DOOR_FAULTS)
def test_fault_of_the_door_defers_the_file_and_writes_no_wrong_byte(server, drive, fault):
    server.intercept = lambda handler: handler.path.endswith("?transfer") and not DOOR_FAULTS[fault](handler)
    wait_until(lambda: drive.prefetch_files([FILE]), interval=0)
    chunks = []
    with pytest.raises(FileUnavailableError):
        drive.read_file(FILE, 0, chunks.append)
    server.intercept, data = lambda handler: False, b"".join(chunks)
    assert data + read_file(drive, offset=len(data)) == CONTENT


@pytest.mark.parametrize("content", [CONTENT[:-1], CONTENT + b"x"], ids=["shorter", "longer"])
def test_file_of_another_size_is_a_failed_read(server, drive, content):
    server.contents[REMOTE_PATH] = content
    for _ in range(3):
        with pytest.raises(TapeReadError, match=f"expected {FILE.size} bytes"):
            read_file(drive)


def test_moved_endpoint_is_discovered_again(server, drive):
    server.endpoint, endpoint = f"{server.url}/old/v1", server.endpoint
    server.intercept = lambda handler: handler.path.startswith("/old") and not handler.send_body(404)
    with pytest.raises(DriveFailedError):
        drive.prefetch_files([FILE])
    server.endpoint = endpoint
    assert read_file(drive) == CONTENT


def test_renewed_certificate_gets_a_new_connection(server, options, tmp_path):
    proxy, connections = tmp_path / "proxy", set()
    text = "".join((tmp_path / "security" / name).read_text() for name in ("service.pem", "service.key"))
    proxy.write_text(text)
    server.intercept = lambda handler: connections.add(handler)
    drive = open_drive(TapeConfig("rest", options | {"certificate_file": str(proxy)}), "stream-0")
    for suffix, connection_count in (("", 1), ("", 1), ("\n", 2)):
        proxy.write_text(text + suffix)
        drive.check_health()
        assert len(connections) == connection_count


def test_restarted_mover_cancels_the_requests_of_its_predecessor(server, options, tmp_path):
    server.poll_counts = defaultdict(lambda: -(10**9))
    for _ in range(2):
        drive = open_drive(TapeConfig("rest", options), "stream-0")
        drive.load_state(tmp_path)
        drive.prefetch_files([FILE])
    assert len(server.pending) == 2
    drive.cancel_files([FILE])
    drive.prefetch_files([])
    assert (server.requests, server.pending) == ({}, set())


def test_text_page_of_the_door_fails_no_lone_file(server, drive):
    server.intercept = lambda handler: handler.path.endswith("?transfer") and not handler.send_body(200, b"Back soon")
    for _ in range(4):
        with pytest.raises(FileUnavailableError):
            read_file(drive)


def test_lost_namespace_fails_no_lone_file_after_a_restart(server, options, tmp_path):
    first, second = (open_drive(TapeConfig("rest", options), "stream-0") for _ in range(2))
    first.load_state(tmp_path)
    read_file(first)
    second.load_state(tmp_path)
    server.contents = {}
    with pytest.raises(FileUnavailableError):
        read_file(second, TapeFile("/other", 1, "", "", 0))


@pytest.mark.parametrize("is_staged_earlier", [False, True])
def test_unknown_error_is_deferred_although_the_library_has_staged_another_file(server, drive, is_staged_earlier):
    def read_bad_file():
        wait_until(lambda: bad_file.path in drive.prefetch_files([FILE, bad_file]), interval=0)
        drive.read_file(bad_file, 0, pytest.fail)

    server.missing_error, bad_file = "pool 7 is offline", TapeFile("/bad", 1, "", "", 0)
    if is_staged_earlier:
        wait_until(lambda: drive.prefetch_files([FILE]), interval=0)
    with pytest.raises(FileUnavailableError):
        read_bad_file()
    assert read_file(drive) == CONTENT
    for _ in range(3):
        with pytest.raises(FileUnavailableError):
            read_bad_file()


def test_file_that_comes_online_just_before_its_cancellation_is_downloaded(server, drive):
    server.poll_counts = defaultdict(lambda: -(10**9))
    server.intercept = lambda handler: handler.path.endswith("/cancel") and server.complete_recalls(server.pending)
    drive.prefetch_files([FILE])
    drive.cancel_files([FILE])
    assert drive.prefetch_files([]) == {FILE.path}
    assert (read_file(drive), len(server.submissions)) == (CONTENT, 1)
    drive.prefetch_files([])
    assert (server.requests, server.pins) == ({}, set())
