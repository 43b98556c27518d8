"""`root://` with XRootD's and ROOT's own clients, through the gateway and through a job's supervisor."""

import json
import os
import random
import re
import signal
import socket
import sys
import zlib

import pytest

import costage
from benchmarks.root_analysis import MACRO_PATH
from costage.access.xroot.requests import HANDSHAKE
from costage.access.xroot.urls import format_url
from costage.model.identity import Identity
from costage.model.processes import list_descendants, read_process_file
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, User, wait_until
from costage.testbed.interfaces import get_gateway_address
from costage.testbed.tape_content import generate_content, matches_content
from tests.programs import pause_processes, require_programs

TIMEOUT = 90
LARGE_PATH, LARGE_SIZE = "/data/plain/large", 40_000_000
SPECIAL_PATH = "/data/special/a b?c#d*[e]~%41é;'$(f)"
SHORT_TIMEOUTS = {"XRD_STREAMTIMEOUT": "5", "XRD_TIMEOUTRESOLUTION": "1", "XRD_READRECOVERY": "false"}
UPROOT_ANALYSIS = """
import sys, uproot
arrays = uproot.concatenate(dict.fromkeys(sys.argv[1:], "Events"), ["branch_0", "branch_1"], library="np")
print("sum=%d" % sum(int(values.sum()) for values in arrays.values()))
"""
SKIPPING_READER = """
import pathlib, sys, time
from XRootD import client

url, directory, timeout = sys.argv[1], pathlib.Path(sys.argv[2]), int(sys.argv[3])
with client.File() as file:
    file.open(url)
    (directory / "url").write_text(url)
    while not (directory / "continue").exists():
        time.sleep(0.02)
    print(file.read(0, 10, timeout)[0].ok)
"""


@pytest.fixture(scope="module")
def topology():
    return Topology(
        (Site("archive", servers=(Server(count=2),)), Site("east", 8, (Server(count=3),), gateway=True)),
        users=(User("demo"), User("other")),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        default_link=LinkConditions(round_trip=0.004),
    )


@pytest.fixture(scope="module")
def url(testbed):
    testbed.archive_files([ArchiveFile(LARGE_PATH, LARGE_SIZE), ArchiveFile(SPECIAL_PATH, 1000)])
    testbed.run_command("east", ["costage", "stage", "/data", "--wait"], check=True)
    return json.loads(testbed.run_command("east", ["costage", "whoami", "--json"], check=True).stdout)["xroot_url"]


@pytest.fixture
def run_script(testbed, url, tmp_path):
    def run(script, user=None, **variables):
        command, environment = ["bash", "-euc", script], {"URL": url, **variables}
        return testbed.run_command("east", command, user=user, env=environment, cwd=tmp_path, timeout=TIMEOUT)

    return run


@pytest.fixture
def submit_job(testbed, url, tmp_path):
    def submit(dataset, command, **options):
        (directory := tmp_path / "submit").mkdir(exist_ok=True)
        options = {"rate": "1MB/s", "workers": 1, "directory": directory, "shared_directory": True} | options
        return testbed.run_function("east", lambda: costage.Client().submit(dataset, command, **options).id)

    return submit


def wait_for_job(testbed, job_id):
    testbed.run_command("east", ["costage", "wait", str(job_id)], timeout=TIMEOUT)
    status = json.loads(testbed.run_command("east", ["costage", "status", str(job_id), "--json"]).stdout)
    print((logs := testbed.run_command("east", ["costage", "logs", str(job_id)])).stderr)
    return status, logs.stdout


def check_success(result):
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def open_file(url, *flags):
    from XRootD import client

    status, _ = (file := client.File()).open(url, sum(getattr(client.flags.OpenFlags, flag) for flag in flags))
    assert status.ok, status
    return file


def save_output(path, content):
    with costage.open(path, "wb") as file:
        file.write(content)


@require_programs("xrdcp", "xrdfs")
def test_xrdcp_and_xrdfs(run_script, tmp_path):
    special_url = format_url("$URL", SPECIAL_PATH)
    output = check_success(
        run_script(f"""
            xrdcp -s --cksum adler32 $URL/{LARGE_PATH} large
            xrdcp -s {special_url} special
            xrdfs $URL mkdir -p /outputs/demo/copies/inner
            xrdcp -s --cksum adler32 --posc large $URL//outputs/demo/copies/first
            xrdcp -s special $URL//outputs/demo/copies/first && exit 9
            xrdcp -s special $URL//outputs/demo/copies/inner/second
            xrdfs $URL mv /outputs/demo/copies/first /outputs/demo/copies/moved
            xrdfs $URL truncate /outputs/demo/copies/inner/second 10
            mkdir copies && xrdcp -s -r $URL//outputs/demo/copies copies
            xrdfs $URL ls -l /outputs/demo/copies
            xrdfs $URL stat {LARGE_PATH}
            xrdfs $URL query checksum /outputs/demo/copies/moved
            xrdfs $URL rmdir /outputs/demo/copies/inner && exit 9
            xrdfs $URL rm /outputs/demo/copies/inner/second >&2
            xrdfs $URL rmdir /outputs/demo/copies/inner
            xrdfs $URL stat /outputs/demo/copies/inner || echo removed
        """)
    )
    content = generate_content(LARGE_PATH, 0, LARGE_SIZE)
    copies = {path.name: path.read_bytes() for path in (tmp_path / "copies").rglob("*") if path.is_file()}
    assert copies == {"moved": content, "second": generate_content(SPECIAL_PATH, 0, 10)}
    assert re.search(rf"^d.* /outputs/demo/copies/inner\n-.* {LARGE_SIZE} /outputs/demo/copies/moved$", output, re.M)
    assert f"Size:   {LARGE_SIZE}" in output
    assert output.split()[-3:] == ["adler32", f"{zlib.adler32(content):08x}", "removed"]


@require_programs("xrdcp", "xrdfs")
def test_gateway_acts_only_with_a_valid_token_over_tls(testbed, run_script):
    testbed.run_function("east", save_output, "/outputs/demo/private", b"secret")
    read = "xrdcp -s $URL//outputs/demo/private -"
    assert check_success(run_script(read)) == "secret"
    forged_token = testbed.issue_token(Identity("demo"))[:-8] + "A" * 8
    refusals = [
        run_script(read, user="other"),
        run_script("xrdcp -s /etc/hostname $URL//outputs/demo/foreign", user="other"),
        run_script("xrdfs $URL rm /outputs/demo/private >&2", user="other"),
        run_script(read, BEARER_TOKEN=forged_token),
        run_script(read, BEARER_TOKEN_FILE="missing"),
        run_script(read, XRD_NOTLSOK="1", XRD_CONNECTIONRETRY="1", XRD_CONNECTIONWINDOW="1"),
    ]
    assert [(bool(result.returncode), result.stdout) for result in refusals] == [(True, "")] * len(refusals)
    assert "permission denied" in refusals[2].stderr
    assert forged_token[-30:] not in (testbed.directory / "logs/gateway-east.log").read_text() + refusals[3].stderr


def test_vector_read_transfers_only_its_ranges(testbed, url):
    def read_vectors():
        file = open_file(f"{url}/{LARGE_PATH}", "READ")
        for start in range(0, len(ranges), 100):
            status, reply = file.vector_read(batch := ranges[start : start + 100])
            assert [(chunk.offset, len(chunk.buffer)) for chunk in reply] == batch, status
            assert all(matches_content(LARGE_PATH, chunk.offset, chunk.buffer) for chunk in reply)
        assert "end of the file" in file.vector_read([(LARGE_SIZE - 1, 2)])[0].message

    def count_sent_bytes():
        return sum(traffic.sent_byte_count for traffic in testbed.get_host_traffic().values())

    ranges, totals = [(offset, 16384) for offset in range(0, LARGE_SIZE, 10 * 16384)], []
    if not testbed.get_status().shaped:  # It has no counters.
        return testbed.run_function("east", read_vectors)
    # A pass on a busy machine also has hedged reads.
    for _ in range(3):
        sent_size = count_sent_bytes()
        testbed.run_function("east", read_vectors)
        totals.append(count_sent_bytes() - sent_size)
    assert 0.1 * LARGE_SIZE < min(totals) < 0.125 * LARGE_SIZE


def test_large_vector_read_and_write_are_split_correctly(testbed, url):
    def transfer_data():
        ranges = [(random.randrange(LARGE_SIZE - 2_000_000), 2_000_000) for _ in range(12)]
        _, reply = open_file(f"{url}/{LARGE_PATH}", "READ").vector_read(ranges)
        assert [chunk.buffer for chunk in reply] == [generate_content(LARGE_PATH, *each) for each in ranges]
        file, content = open_file(f"{url}//outputs/demo/large", "NEW"), random.randbytes(20_000_001)
        assert file.write(content, 5)[0].ok
        assert file.read(4, 30_000_000)[1] == b"\0" + content
        assert file.close()[0].ok
        assert costage.open("/outputs/demo/large").read() == bytes(5) + content

    testbed.run_function("east", transfer_data)


@require_programs("xrdcp", "xrdfs")
def test_cold_file_outlasts_the_stream_timeout(testbed, run_script, tmp_path):
    testbed.archive_files([ArchiveFile("/data/cold/read", 5_000_000), ArchiveFile("/data/cold/staged", 10)])
    assert "Offline" in check_success(run_script("xrdfs $URL stat /data/cold/read"))
    (mover,) = testbed.list_processes("mover")
    with pause_processes(testbed, [mover]):
        script = f"(sleep 8; kill -CONT {mover.pid}) & xrdcp -s $URL//data/cold/read cold"
        check_success(run_script(script, **SHORT_TIMEOUTS))
    assert (tmp_path / "cold").read_bytes() == generate_content("/data/cold/read", 0, 5_000_000)
    check_success(run_script("costage wait $(xrdfs $URL prepare -s /data/cold/staged)"))
    assert "Offline" not in check_success(run_script("xrdfs $URL stat /data/cold/staged"))


def test_reconnection_mixes_no_versions_and_saves_no_partial_output(testbed, url, tmp_path):
    def continue_after_restart():
        paths = [f"/outputs/demo/restart/{name}" for name in ("kept", "replaced", "written")]
        for path in paths:
            save_output(path, b"old" * 5000)
        kept, replaced, written = (
            open_file(f"{url}/{path}", flag) for path, flag in zip(paths, ("READ", "READ", "DELETE"), strict=True)
        )
        assert written.write(b"first", 0)[0].ok
        save_output(paths[1], b"new" * 5000)
        assert replaced.read(0, 3)[1] == b"old"
        (tmp_path / "opened").touch()
        wait_until((tmp_path / "restarted").exists, TIMEOUT)
        assert kept.read(9000, 3)[1] == b"old"
        assert "replaced" in replaced.read(9000, 3)[0].message
        assert "lost connection" in written.write(b"second", 5)[0].message
        assert not written.close()[0].ok
        assert costage.open(paths[2]).read() == b"old" * 5000

    def is_listening():
        with socket.socket() as connection:
            return not connection.connect_ex((host, int(port)))

    host, port = get_gateway_address(testbed.config, "east").split(":")
    call = testbed.start_function("east", continue_after_restart)
    wait_until(lambda: (tmp_path / "opened").exists() or not call.is_running(), TIMEOUT)
    testbed.faults.kill_process("gateway-east")
    testbed.faults.restart_process("gateway-east")
    testbed.run_function("east", wait_until, is_listening)
    (tmp_path / "restarted").touch()
    call.wait_for_result(TIMEOUT)


@require_programs("root", "hadd")
def test_root_and_uproot_get_the_local_result(testbed, run_script, submit_job, tmp_path):
    def format_call(function, *arguments):
        return f"""root -l -b -q -e '.L {MACRO_PATH}' -e '{function}({", ".join(map(json.dumps, arguments))});'"""

    def list_sums(output):
        return re.findall(r"sum=(\d+)", output)

    (tmp_path / "count.py").write_text(UPROOT_ANALYSIS)
    (tmp_path / "events").mkdir()
    check_success(run_script(format_call("write_events", "events/a.root events/b.root", 100_000)))
    (tmp_path / "events/b.root").rename(tmp_path / "events/b ?#1.root")
    testbed.archive_directory(tmp_path / "events", "/data/events")
    (tmp_path / "events/b ?#1.root").rename(tmp_path / "events/b.root")
    (expected,) = list_sums(check_success(run_script(f"{sys.executable} count.py events/*")))

    script = f"""set -e
        {format_call("sum_chain", "{urls}", 2)}
        {format_call("sum_frame", "{urls}", 2)}
        hadd -f $COSTAGE_XROOT_URL/$COSTAGE_OUTPUT_DIRECTORY/all.root @{{url_list}}
        {sys.executable} {tmp_path}/count.py {{urls}}
    """
    status, output = wait_for_job(testbed, job_id := submit_job("/data/events", ["sh", "-c", script]))
    assert (status["state"], list_sums(output)) == ("completed", [expected] * 3), output

    merged_url = f"root://{get_gateway_address(testbed.config, 'east')}//outputs/demo/{job_id}/0/all.root"
    script = f"""
        {format_call("sum_chain", merged_url.replace("all.root", "*.root"), 2)}
        {format_call("sum_frame", merged_url, 2)}
        hadd -f $URL//outputs/demo/merged.root {merged_url}
        {sys.executable} count.py $URL//outputs/demo/merged.root
    """
    assert list_sums(check_success(run_script(script))) == [expected] * 3


@require_programs("xrdcp")
def test_job_reads_each_url_without_a_mount_and_is_metered(testbed, submit_job):
    script = 'test -z "$COSTAGE_MOUNT" && xrdcp -s {url} - | wc -c'
    status, output = wait_for_job(testbed, submit_job([LARGE_PATH, "/data/special"], ["sh", "-c", script]))
    assert (status["state"], sorted(output.split())) == ("completed", ["1000", str(LARGE_SIZE)])
    (worker,) = status["workers"]
    assert LARGE_SIZE <= worker["read_size"] < 1.1 * LARGE_SIZE
    assert worker["wait_time"] > 0


@pytest.mark.parametrize("server", ["supervisor", "gateway"])
@pytest.mark.parametrize("cause", ["corruption", "timeout"])
def test_skipped_file_fails_the_task(testbed, url, submit_job, tmp_path, server, cause):
    testbed.archive_files([ArchiveFile(path := f"/data/skipped/{server}-{cause}", 1000)])
    if cause == "corruption":
        testbed.faults.corrupt_tape(path)
    command = [sys.executable, "-c", SKIPPING_READER]
    server_url, timeout = url if server == "gateway" else "$COSTAGE_XROOT_URL", 4 * (cause == "timeout")
    script = f'exec "$@" {server_url}/{path} {tmp_path} {timeout} # {{url}}'
    (tmp_path / "continue").touch()
    with pause_processes(testbed, testbed.list_processes("mover") * (cause == "timeout")):
        environment = testbed.get_environment("east") | SHORT_TIMEOUTS
        job_id = submit_job(LARGE_PATH, ["sh", "-c", script, "sh", *command], environment=environment)
        status, output = wait_for_job(testbed, job_id)
    assert (status["state"], status["reason_code"], output) == ("failed", "read_error", "False\n")
    assert path in status["reason"]


@pytest.mark.parametrize("server", ["supervisor", "gateway"])
def test_unclosed_output_is_discarded_and_fails_the_task(testbed, url, submit_job, server):
    source = f"""
import os
from XRootD import client
file = client.File()
file.open(({url!r} if {server == "gateway"} else os.environ["COSTAGE_XROOT_URL"]) + "//outputs/demo/unclosed", 2)
os._exit(not file.write(b"partial")[0].ok)"""
    status, _ = wait_for_job(testbed, submit_job(LARGE_PATH, [sys.executable, "-c", source, "{urls}"]))
    assert (status["state"], status["reason_code"]) == ("failed", "output_failed")
    assert testbed.run_command("east", ["costage", "stat", "/outputs/demo/unclosed"]).returncode


def test_port_refuses_other_accounts_and_hosts_and_its_loss_ends_the_run(testbed, submit_job, tmp_path):
    def receive_handshake(address, user_id=None):
        if user_id is not None:
            os.seteuid(user_id)
        with socket.socket() as connection:
            connection.settimeout(5)
            try:
                connection.connect(address)
                connection.sendall(HANDSHAKE)
                return connection.recv(16)
            except OSError:
                return b""

    job_id = submit_job(LARGE_PATH, [sys.executable, "-c", SKIPPING_READER, "{url}", tmp_path, "0"])
    job_url = wait_until(lambda: (tmp_path / "url").exists() and (tmp_path / "url").read_text(), TIMEOUT)
    host, port = re.fullmatch(rf"root://task@([\d.]+):(\d+)/{LARGE_PATH}", job_url).groups()
    assert len(testbed.run_function("east", receive_handshake, (host, int(port)))) == 16
    if os.geteuid() == 0:
        assert not testbed.run_function("east", receive_handshake, (host, int(port)), 65534)
    if testbed.get_status().shaped:
        assert not testbed.run_function("archive", receive_handshake, (host, int(port)))

    (server_id,) = (
        process_id
        for process_id in list_descendants(testbed.get_status().supervisor_pid)
        if b"costage.worker.inputs.xroot_server" in read_process_file(process_id, "cmdline")
        and f"COSTAGE_JOB_ID={job_id}\0".encode() in read_process_file(process_id, "environ")
    )
    os.kill(server_id, signal.SIGKILL)
    status, _ = wait_for_job(testbed, job_id)
    assert "the root:// server exited" in status["reason"]
