"""A request that was delayed, abandoned or based on an old version never undoes an acknowledged change."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest
from aiohttp.test_utils import make_mocked_request

import costage
from costage.access.gateway import context
from costage.access.gateway.webdav import handle_delete, handle_move_or_copy
from costage.model.errors import ConflictError, VersionConflictError
from costage.model.identity import Identity
from costage.testbed import wait_until
from costage.testbed.interfaces import GatewayConnection, run_mount
from tests.programs import INTERFACE_TOPOLOGY, require_programs

DELIVERY_TIME = 3.0
"""How long a test waits for a late request to take effect, which it must not."""


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


def save_file(path, data, mode="wb"):
    with costage.open(path, mode) as file:
        file.write(data)


def read_file(path):
    with costage.open(path) as file:
        return file.read()


@contextlib.contextmanager
def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def get_process_id(testbed, role):
    return next(process.pid for process in testbed.list_processes() if (process.role, process.site) == (role, "east"))


def test_requests_in_the_sockets_of_a_paused_agent_undo_nothing(testbed):
    def run_scenario(agent_id):
        client = costage.Client()
        first, second, removed, renamed = (f"/outputs/demo/paused/{index}" for index in range(4))
        save_file(first, b"1")
        save_file(second, b"2")
        # The job stays queued, so that its retry need not wait for workers to exit.
        blocker, job = (client.submit(first, ["sleep", "100"], workers=24, processes=1, site="west") for _ in range(2))

        def remove_then_save():
            with pytest.raises(FileNotFoundError):
                client.remove_output(removed)
            save_file(removed, b"kept")

        def rename_then_save():
            with pytest.raises(FileNotFoundError):
                client.rename_output(renamed, f"{renamed}.old")
            save_file(renamed, b"kept")

        def register_twice():
            client.register_dataset("selection", first)
            client.register_dataset("selection", second)

        def cancel_then_retry():
            job.cancel()
            job.retry()

        steps = [remove_then_save, rename_then_save, register_twice, cancel_then_retry]
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(client.stat, [first] * 64))  # Opens a connection for each step.
            with pause_process(agent_id):
                list(executor.map(lambda step: step(), steps))
        time.sleep(DELIVERY_TIME)
        assert [read_file(removed), read_file(renamed)] == [b"kept", b"kept"]
        assert [dataset.paths for dataset in client.list_datasets()] == [(second,)]
        assert not job.get_status().state.is_final
        job.cancel()
        blocker.cancel()

    testbed.run_function("east", run_scenario, get_process_id(testbed, "agent"))


def abandon_request(method, path, body=None, headers=None):
    os.environ["COSTAGE_SITE"] = "east"
    with contextlib.closing(GatewayConnection(timeout=1.5)) as connection, pytest.raises(TimeoutError):
        connection.fetch_reply(method, path, body, headers)


@require_programs("fusermount3")
def test_writers_that_gave_up_at_an_isolated_site_undo_nothing(testbed, tmp_path):
    paths = [f"/outputs/demo/isolated-{name}" for name in ("small", "large", "removed", "moved", "mounted")]
    script = 'import sys; f = open(sys.argv[1], "w"); f.write("1"); print(flush=True); input(); f.close()'
    with run_mount(testbed, "east", tmp_path / "mount"):
        command = [sys.executable, "-c", script, f"{tmp_path}/mount{paths[4]}"]
        with testbed.start_command("east", command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
            writer.stdout.readline()
            testbed.faults.partition_network("east")
            try:
                print(file=writer.stdin, flush=True)
                requests = [
                    ("PUT", paths[0], b"1"),
                    ("PUT", paths[1], bytes(3 << 20)),
                    ("DELETE", paths[2]),
                    ("MOVE", paths[3], None, {"Destination": f"{paths[3]}.old"}),
                ]
                for call in [testbed.start_function("east", abandon_request, *request) for request in requests]:
                    call.wait_for_result(60)
                writer.kill()
                writer.wait(30)
                testbed.run_function("west", lambda: [save_file(path, b"2") for path in paths])
            finally:
                testbed.faults.heal_network()
        testbed.run_function("east", save_file, "/outputs/demo/isolated/healed", b"")
        time.sleep(2 * DELIVERY_TIME)
        assert testbed.run_function("west", lambda: list(map(read_file, paths))) == [b"2"] * len(paths)


@require_programs("fusermount3")
def test_writer_that_is_killed_inside_its_open_saves_nothing(testbed, tmp_path):
    path = "/outputs/demo/interrupted"
    # The link in /proc needs no lookup, so the OPEN blocks. `sleep` releases the file's last handle afterwards.
    script = 'exec 3< "$0"; sleep 2 & echo; read line; exec 4> /proc/self/fd/3'
    testbed.run_function("east", save_file, path, b"1")
    with run_mount(testbed, "east", tmp_path / "mount"):
        command = ["sh", "-c", script, f"{tmp_path}/mount{path}"]
        with contextlib.ExitStack() as stack:
            writer = testbed.start_command("east", command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(writer).stdout.readline()
            for agent in testbed.list_processes("agent"):
                stack.enter_context(pause_process(agent.pid))
            print(file=writer.stdin, flush=True)
            with pytest.raises(subprocess.TimeoutExpired):
                writer.wait(0.5)
            writer.kill()
            writer.wait(30)
        time.sleep(2 + DELIVERY_TIME)
        assert testbed.run_function("west", read_file, path) == b"1"


@pytest.mark.parametrize("version", ["HTTP/1.1", "HTTP/1.0"])
def test_gateway_detects_a_client_that_closed_behind_a_partition(testbed, tmp_path, version):
    def send_and_close(gateway_id):
        os.environ["COSTAGE_SITE"] = "east"
        with contextlib.closing(GatewayConnection()) as connection:
            connection.fetch_reply("OPTIONS", "/")
            os.kill(gateway_id, signal.SIGSTOP)
            connection._http_vsn_str = version
            connection.request("PUT", path, b"1", {"Authorization": connection.authorization})
            time.sleep(0.2)
            (tmp_path / "sent").touch()
            wait_until((tmp_path / "partitioned").exists)
            # A reset is sent only once, so the gateway never receives it.
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    path, gateway_id = "/outputs/demo/unseen_close", get_process_id(testbed, "gateway")
    try:
        call = testbed.start_function("west", send_and_close, gateway_id)
        wait_until((tmp_path / "sent").exists)
        testbed.faults.partition_network("west", "east")
        (tmp_path / "partitioned").touch()
        call.wait_for_result(30)
        time.sleep(1.0)
        testbed.faults.heal_network()
        testbed.run_function("west", save_file, path, b"2")
    finally:
        os.kill(gateway_id, signal.SIGCONT)
    time.sleep(DELIVERY_TIME)
    assert testbed.run_function("west", read_file, path) == b"2"


def test_gateway_commits_for_a_silent_http_1_0_client(testbed):
    def send_slow_request(gateway_id):
        with contextlib.closing(GatewayConnection()) as connection:
            connection.fetch_reply("OPTIONS", "/")
            connection._http_vsn_str = "HTTP/1.0"
            with pause_process(gateway_id):
                connection.request("PUT", "/outputs/demo/silent", b"1", {"Authorization": connection.authorization})
                time.sleep(1.5)
            return connection.getresponse().status

    assert testbed.run_function("east", send_slow_request, get_process_id(testbed, "gateway")) == 201


def append_lines(open_file, name):
    for index in range(5):
        with open_file() as file:
            file.write(f"{name} {index}\n".encode())


@require_programs("fusermount3")
def test_concurrent_appends_keep_every_acknowledged_byte(testbed, tmp_path):
    path = "/outputs/demo/appended"
    openers = {
        "archive": lambda: costage.open(path, "ab"),
        "west": lambda: fsspec.open(f"costage://{path}", "ab"),
        "east": lambda: open(f"{tmp_path}/mount{path}", "ab"),  # noqa: SIM115
    }

    def interleave_appends():
        with openers["east"]() as mounted, openers["archive"]() as file:
            save_file(path, b"other\n", "ab")
            for line in (b"a\n", b"b\n"):
                file.write(b"python " + line)
                file.fsync()
                os.write(mounted.fileno(), b"mount " + line)
                os.fsync(mounted.fileno())
        return read_file(path)

    with run_mount(testbed, "east", tmp_path / "mount"):
        prefix = testbed.run_function("east", interleave_appends)
        assert prefix == b"other\npython a\nmount a\npython b\nmount b\n"
        for call in [testbed.start_function(site, append_lines, opener, site) for site, opener in openers.items()]:
            call.wait_for_result(60)
    lines = testbed.run_function("west", read_file, path).removeprefix(prefix).decode().splitlines()
    assert sorted(lines) == sorted(f"{site} {index}" for site in openers for index in range(5))


@require_programs("fusermount3")
def test_update_in_place_fails_instead_of_dropping_a_later_version(testbed, tmp_path):
    def update_file(path):
        mounted_path = f"{tmp_path}/mount{path}"
        for open_file, name, error_type in ((costage.open, path, ConflictError), (open, mounted_path, OSError)):
            save_file(path, b"base")
            with pytest.raises(error_type), open_file(name, "r+b") as file:
                file.write(b"B")
                save_file(path, b" appended", "ab")
            assert read_file(path) == b"base appended"

    with run_mount(testbed, "east", tmp_path / "mount"):
        testbed.run_function("east", update_file, "/outputs/demo/updated")


@require_programs("fusermount3")
def test_close_of_a_renamed_new_file_keeps_a_later_append(testbed, tmp_path):
    def append_after_rename(path, *, has_other_writer=True):
        mounted_path = f"{tmp_path}/mount{path}"
        with open(f"{mounted_path}.new", "ab", buffering=0) as file:
            file.write(b" mount")
            os.rename(file.name, mounted_path)
            if has_other_writer:
                save_file(path, b" library", "ab")

    def run_cases(path):
        with pytest.raises(OSError, match="Input/output error"):
            append_after_rename(path)
        assert read_file(path) == b" library"
        append_after_rename(path, has_other_writer=False)
        assert read_file(path) == b" mount"
        with pytest.raises(OSError, match="Input/output error"):
            append_after_rename(path)
        assert read_file(path) == b" mount library"

    with run_mount(testbed, "east", tmp_path / "mount"):
        testbed.run_function("east", run_cases, "/outputs/demo/renamed-log")


@require_programs("fusermount3")
def test_close_of_a_renamed_new_file_does_not_extend_another_replacement(testbed, tmp_path):
    def replace_twice(path):
        mounted_path = f"{tmp_path}/mount{path}"
        with contextlib.suppress(OSError), open(f"{mounted_path}.new", "ab", buffering=0) as file:
            file.write(b"mount")
            os.rename(file.name, mounted_path)
            save_file(path, b"library")
        return read_file(path)

    with run_mount(testbed, "east", tmp_path / "mount"):
        assert testbed.run_function("east", replace_twice, "/outputs/demo/replaced-twice") == b"library"


def test_date_precondition_of_a_directory_covers_its_files(testbed):
    def send_requests(directory):
        send = GatewayConnection().fetch_reply
        send("PUT", f"{directory}/a/b", b"1")
        headers = {"If-Unmodified-Since": "Sat, 01 Jan 2005 00:00:00 GMT", "Destination": f"{directory}.new"}
        assert [send(method, directory, headers=headers).status for method in ("COPY", "MOVE", "DELETE")] == [412] * 3
        headers["If-Unmodified-Since"] = send("HEAD", f"{directory}/a/b").headers["Last-Modified"]
        assert send("DELETE", directory, headers=headers).status == 204
        assert send("HEAD", f"{directory}/a/b").status == 404

    testbed.run_function("east", send_requests, "/outputs/demo/dated")


@pytest.mark.parametrize("method", ["DELETE", "MOVE", "COPY"])
def test_date_precondition_of_a_directory_protects_a_file_saved_after_the_listing(testbed, method):
    def handle_request(directory):
        def list_and_replace(*arguments, **options):
            entries = list(costage.Client().list_directory(*arguments, **options))
            save_file(f"{directory}/a", b"second")
            return entries

        save_file(f"{directory}/a", b"first")
        headers = {"If-Unmodified-Since": "Fri, 01 Jan 2100 00:00:00 GMT", "Destination": f"{directory}.new"}
        request = make_mocked_request(method, directory, headers | {"Host": "gateway"})
        request[context.CLIENT] = client = costage.Client()
        request[context.IDENTITY], client.list_directory = client.get_identity(), list_and_replace
        with pytest.raises(VersionConflictError):
            asyncio.run((handle_delete if method == "DELETE" else handle_move_or_copy)(request))
        assert read_file(f"{directory}/a") == b"second"

    testbed.run_function("east", handle_request, f"/outputs/demo/dated-{method}")


def test_date_precondition_notices_a_replacement_by_rename(testbed):
    def send_requests(path):
        send = GatewayConnection().fetch_reply
        save_file(f"{path}.tmp", b"second")
        save_file(path, b"first")
        headers = {"If-Unmodified-Since": send("HEAD", path).headers["Last-Modified"]}
        saved_at = costage.Client().stat(path).saved_at

        def has_next_second_begun():
            save_file(f"{path}.clock", b"")
            return int(costage.Client().stat(f"{path}.clock").saved_at) > saved_at

        wait_until(has_next_second_begun, timeout=60)
        costage.Client().rename_output(f"{path}.tmp", path, overwrite=True)
        assert [send(method, path, headers=headers).status for method in ("PUT", "DELETE")] == [412] * 2
        assert read_file(path) == b"second"
        headers = {"If-Unmodified-Since": send("HEAD", path).headers["Last-Modified"]}
        assert send("DELETE", path, headers=headers).status == 204

    testbed.run_function("east", send_requests, "/outputs/demo/dated-rename")


def test_webdav_if_header_is_refused_instead_of_ignored(testbed):
    def send_requests(path):
        send = GatewayConnection().fetch_reply
        send("PUT", path, b"first")
        headers = {"If": f"([{send('HEAD', path).headers['ETag']}])", "Destination": f"{path}.new"}
        send("PUT", path, b"second")
        assert send("PUT", path, b"stale", headers=headers).status == 400
        assert [send(method, path, headers=headers).status for method in ("GET", "COPY", "MOVE", "DELETE")] == [400] * 4
        assert send("HEAD", f"{path}.new").status == 404
        with costage.open(path) as file:
            assert file.read() == b"second"

    testbed.run_function("east", send_requests, "/outputs/demo/webdav-if")


def test_http_preconditions_and_fragments_protect_the_output(testbed):
    def send_requests(path):
        connection = GatewayConnection()
        send = connection.fetch_reply
        send("PUT", path, b"1")
        headers = send("HEAD", path).headers
        for method in ("GET", "PUT", "DELETE", "MOVE", "COPY"):
            stale_headers = {"If-Unmodified-Since": "Sat, 01 Jan 2005 00:00:00 GMT", "Destination": f"{path}.new"}
            assert send(method, path, headers=stale_headers).status == 412
        assert send("DELETE", path, headers={"If-None-Match": "*"}).status == 412
        assert send("MOVE", path, headers={"Destination": f"{path}.new#b"}).status == 400
        connection.request("DELETE", f"{path}#b", headers={"Authorization": connection.authorization})
        assert connection.getresponse().status == 400
        assert read_file(path) == b"1"
        current_headers = {"If-Unmodified-Since": headers["Last-Modified"]}
        assert GatewayConnection().fetch_reply("PUT", path, b"2", current_headers).status == 201

        def generate_body():
            yield b"stale"
            time.sleep(0.5)
            save_file(path, b"3")

        send = GatewayConnection().fetch_reply
        assert send("PUT", path, generate_body(), {"If-Match": send("HEAD", path).headers["ETag"]}).status == 412
        assert read_file(path) == b"3"

    testbed.run_function("east", send_requests, "/outputs/demo/conditional")


def test_create_scope_renames_and_poll_scope_sees_only_locality(testbed):
    def send_requests(path, creator, poller):
        send = GatewayConnection().fetch_reply
        for expected_status in (201, 403):
            assert send("PUT", f"{path}.upload", b"1", creator).status == 201
            assert send("MOVE", f"{path}.upload", headers=creator | {"Destination": path}).status == expected_status
        reply = send("POST", "/api/v1/archiveinfo", json.dumps({"paths": [path]}), poller)
        assert json.loads(reply.body) == [{"path": path, "locality": "DISK"}]
        assert send("HEAD", path, headers=poller).status == 403

    tokens = [testbed.issue_token(Identity("demo", (f"storage.{action}:/",))) for action in ("create", "poll")]
    headers = [{"Authorization": f"Bearer {token}"} for token in tokens]
    testbed.run_function("east", send_requests, "/outputs/demo/scoped", *headers)


def test_append_does_not_complete_the_unfinished_version_of_another_writer(testbed):
    def append_to_unfinished(path):
        with costage.open(path, "ab") as file:
            file.write(b" appended")
            unfinished = costage.open(path, "wb")
            unfinished.write(b"partial")
            unfinished.fsync()
            unfinished.abort()
        return costage.Client().stat(path)

    entry = testbed.run_function("east", append_to_unfinished, "/outputs/demo/unfinished")
    assert (entry.size, entry.is_complete) == (len(b"partial appended"), False)


def test_workers_that_append_to_one_output_complete_their_job(testbed):
    def run_job(path):
        save_file(f"{path}.input", b"1")
        script = f"import costage\nfor _ in range(4):\n with costage.open({path!r}, 'ab') as file: file.write(b'x')"
        status = costage.Client().submit(f"{path}.input", [sys.executable, "-c", script], workers=6).wait(90)
        return status.state, status.reason, read_file(path)

    assert testbed.run_function("east", run_job, "/outputs/demo/shared") == ("completed", "", b"x" * 24)
