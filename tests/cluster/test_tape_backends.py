"""Jobs on real tape backends, chosen in the configuration."""

import random
import shlex
import socket
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import costage
from costage.model import segments
from costage.model.checksums import Hasher
from costage.model.errors import IntegrityError
from costage.mover.scheduler import MAX_READ_COUNT
from costage.protocol.auth import pki
from costage.tape.drive import TapeFile
from costage.testbed import Server, Site, Tape, Topology, wait_until
from costage.testbed.archiving import register_entries
from costage.testbed.tape import ArchiveFile, TapeLibrary
from costage.testbed.tape_content import generate_content
from tests.cold_dataset import FILE_SIZE, JOB_TIMEOUT, WORKER_SCRIPT, read_mover_logs
from tests.cta_library import CtaLibrary
from tests.tape_rest_server import TapeRestServer
from tests.unit.test_tape_random_faults import REST_FAULTS
from tests.unit.test_tape_writes import WRITE_COMMAND

ALGORITHMS = {"/data/a": "adler32", "/data/b": "md5", "/data/c": "sha256", "/data/missing": "adler32"}
*PATHS, MISSING_PATH = ALGORITHMS


def start_cluster(start_testbed, backend, options, files=None):
    tape = {"backend": backend, "options": options | {"retry_delay": "0.2s"}}
    sites = (Site("archive", servers=(Server(),)), Site("east", 4, (Server(2),)))
    testbed = start_testbed(Topology(sites=sites, tape=Tape(drives=1), config_overrides={"tape": tape}))
    entries = []
    for file in files or [TapeFile(path, FILE_SIZE, "", "", 0) for path in ALGORITHMS]:
        hasher = Hasher(ALGORITHMS.get(file.path, "adler32"))
        hasher.update(generate_content(file.path, 0, file.size))
        entries.append(
            segments.ArchiveFile(file.path, file.size, hasher.get_checksum(), file.cartridge or None, file.position)
        )
    testbed.run_function("east", register_entries, testbed.config, entries, user="admin")
    return testbed


def submit_jobs():
    command = [sys.executable, "-c", WORKER_SCRIPT]
    return [costage.Client().submit(paths, command, workers=1, rate="1MB/s") for paths in (PATHS, MISSING_PATH)]


def check_jobs(jobs, expected_cause):
    complete, incomplete = (job.wait(JOB_TIMEOUT) for job in jobs)
    assert (complete.state, incomplete.state) == ("completed", "failed"), (complete, incomplete)
    assert MISSING_PATH in incomplete.reason and expected_cause in incomplete.reason


def test_command_backend_survives_an_outage(start_testbed, tmp_path):
    (tmp_path / "data").mkdir()
    for path in PATHS:
        (tmp_path / path[1:]).write_bytes(generate_content(path, 0, FILE_SIZE))
    script = f'if ! test -e {tmp_path}/online; then echo "$0: connection refused" >&2; exit 1; fi; cat "$0"'
    write_script = f"action=$1 path=$2; shift 2; [ $action = rename ] && set -- {tmp_path}$1; "
    write_script += f'exec {shlex.join(WRITE_COMMAND)} $action {tmp_path}$path "$@"'
    options = {"command": ["sh", "-c", script, f"{tmp_path}{{path}}"], "write_command": ["sh", "-c", write_script, ""]}
    testbed = start_cluster(start_testbed, "command", options)
    jobs = testbed.start_function("east", lambda: check_jobs(submit_jobs(), "No such file"))
    wait_until(lambda: read_mover_logs(testbed).count(f"{PATHS[0]}: connection refused") >= MAX_READ_COUNT)
    listing = testbed.run_command("archive", ["costage", "admin", "recalls"], user="admin").stdout
    (tmp_path / "online").touch()
    jobs.wait_for_result(JOB_TIMEOUT)
    assert f"{PATHS[0]}: connection refused" in listing and "0 failed files" in listing
    (tmp_path / "data/demo").mkdir()
    (marker := tmp_path / "data/demo/buffering").touch()
    assert testbed.run_function("east", archive_output, marker.unlink) == marker.with_name("skim").read_bytes()


def test_entry_of_size_zero_is_read_only_with_the_checksum_of_an_empty_file(start_testbed):
    testbed = start_cluster(start_testbed, "command", {"command": ["false"]}, [TapeFile("/data/b", 0, "", "", 0)])
    entries = [segments.ArchiveFile("/data/wrong", 0, "adler32:024d0127")]
    testbed.run_function("east", register_entries, testbed.config, entries, user="admin")
    testbed.faults.kill_process("mover-0")
    assert testbed.run_function("east", lambda: costage.open("/data/b").read()) == b""
    with pytest.raises(IntegrityError, match=r"/data/wrong.*size 0"):
        testbed.run_function("east", lambda: costage.open("/data/wrong").read())


def test_rest_backend_survives_an_expired_token_and_an_interrupted_download(start_testbed, tmp_path):
    pki.create_security_directory(tmp_path / "security", ["127.0.0.1"])
    (tmp_path / "token").write_text("first")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    files = {"token_file": str(tmp_path / "token"), "ca_path": str(tmp_path / "security/ca.pem")}
    testbed = start_cluster(start_testbed, "rest", {"url": f"https://127.0.0.1:{port}", **files})

    def run_jobs_beside_the_mover():
        contents = {path: generate_content(path, 0, FILE_SIZE) for path in PATHS}
        with TapeRestServer(tmp_path / "security", contents, port=port) as server:
            server.truncated_paths.add(PATHS[0])
            jobs = submit_jobs()
            wait_until(lambda: server.submissions, interval=0.01)
            server.token = "second"
            wait_until(lambda: "401: the token has expired" in read_mover_logs(testbed))
            (tmp_path / "token").write_text("second")
            check_jobs(jobs, "no such file")
            wait_until(lambda: not server.requests and not server.pins)
            assert archive_output(server.buffered_paths.clear) == server.contents["/data/demo/skim"]
            return sorted(path for paths in server.submissions for path in paths), list(filter(None, server.ranges))

    staged_paths, ranges = testbed.run_function("mover-0", run_jobs_beside_the_mover)
    assert staged_paths == PATHS + [MISSING_PATH] * MAX_READ_COUNT
    assert ranges == [f"bytes={19 * 2**19}-"]  # The end of the last whole block that the spool had.


def archive_output(flush_buffer):
    client, content = costage.Client(), generate_content("output", 0, FILE_SIZE)
    with client.open("/outputs/demo/skim", "wb") as file:
        file.write(content)
    request = client.archive("/outputs/demo/skim", "/data/demo/skim")
    wait_until(lambda: "has not yet written" in request.get_status().reason, timeout=JOB_TIMEOUT)
    assert len(client.stat("/outputs/demo/skim").sites) == 2
    flush_buffer()
    assert request.wait(JOB_TIMEOUT).state == "completed"
    assert client.stat("/data/demo/skim").is_on_tape and client.open("/data/demo/skim").read() == content
    return content


def prepare_service(tmp_path, backend):
    """Return the port for a `TapeRestServer`, and the options with which `backend` uses it."""
    pki.create_security_directory(tmp_path / "security", ["127.0.0.1"])
    (tmp_path / "token").write_text("first")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    url, ca_path = f"https://127.0.0.1:{port}", str(tmp_path / "security/ca.pem")
    script = [sys.executable, "-IS", str(Path(__file__).parents[1] / "tape_rest_command.py"), url, ca_path]
    options = {
        "rest": {"url": url, "token_file": str(tmp_path / "token"), "ca_path": ca_path},
        "command": {"command": [*script, "read", "{path}"], "stage_command": script},
    }[backend] | {"poll_interval": "0.5s"}
    return port, options


@pytest.mark.parametrize("backend", ["rest", "command"])
def test_cta_gets_all_files_before_its_first_mount_and_no_cancelled_ones(start_testbed, tmp_path, backend):
    port, options = prepare_service(tmp_path, backend)
    files = [
        TapeFile(f"/data/{name}/{index}", 100_000, "", f"{name}{index // 2}", index % 2)
        for name in "abcd"
        for index in range(16)
    ]
    testbed = start_cluster(start_testbed, backend, options, files)

    def run_jobs_beside_the_mover():
        library = CtaLibrary(files, mount_time=0.05)
        contents = {file.path: generate_content(file.path, 0, file.size) for file in files}
        with TapeRestServer(tmp_path / "security", contents, port=port, library=library) as server:
            command = ["sh", "-c", "test $(xargs costage cat < $COSTAGE_FILE_LIST | wc -c) = 400000"]
            *jobs, cancelled_job = (
                costage.Client().submit(f"/data/{name}", command, workers=4, rate="1MB/s", files_per_task=task_size)
                for name, task_size in zip("abcd", (None, None, 4, None), strict=True)
            )
            wait_until(lambda: len(server.pending) == len(files))
            cancelled_job.cancel()
            wait_until(lambda: len(server.pending) == 48)
            assert library.mounts == []
            library.min_age = 0
            assert [job.wait(JOB_TIMEOUT).state for job in jobs] == ["completed"] * 3
            wait_until(lambda: not server.pins)
            return len(library.mounts), sorted(library.read_paths)

    assert testbed.run_function("mover-0", run_jobs_beside_the_mover) == (24, sorted(file.path for file in files[:48]))


@pytest.mark.parametrize(("backend", "seed"), [("rest", 1), ("command", 2)])
def test_service_that_fails_at_random_under_load_fails_no_read_and_repeats_none(start_testbed, tmp_path, backend, seed):
    port, options = prepare_service(tmp_path, backend)
    generator = random.Random(seed)
    files = [
        TapeFile(f"/data/{index}", generator.randrange(1, 3 * 2**20), "", f"V{index % 3}", index) for index in range(24)
    ]
    testbed = start_cluster(start_testbed, backend, options, files)

    def run_load_beside_the_mover():
        def inject_fault(handler):
            if is_faulty := generator.random() < 0.2:
                faults.append(fault := generator.choice(REST_FAULTS))
                fault(handler)
            return is_faulty

        def read_files(paths):
            return [path for path in paths if costage.open(path, timeout=2 * JOB_TIMEOUT).read() != contents[path]]

        library, faults = CtaLibrary(files, drive_count=2, min_age=0, mount_time=0.2, rate=10e6), []
        contents = {file.path: generate_content(file.path, 0, file.size) for file in files}
        datasets = [list(contents), *(generator.sample(list(contents), 8) for _ in range(5))]
        script = """if True:
            import os, costage
            from costage.testbed.tape_content import generate_content
            for file in map(costage.open, open(os.environ["COSTAGE_FILE_LIST"]).read().split()):
                assert file.read() == generate_content(file.name, 0, file.size)
        """
        command = [sys.executable, "-c", script]
        with TapeRestServer(tmp_path / "security", contents, port=port, library=library) as server:
            server.intercept = inject_fault
            cancelled_job = costage.Client().stage(datasets[0], site="east")
            wait_until(lambda: library.read_paths, JOB_TIMEOUT)
            cancelled_job.cancel()
            jobs = [costage.Client().submit(paths, command, workers=1, rate="1MB/s") for paths in datasets[:4]]
            with ThreadPoolExecutor(len(datasets)) as executor:
                assert not any(executor.map(read_files, datasets))
            assert [job.wait(JOB_TIMEOUT).state for job in jobs] == ["completed"] * len(jobs)
        return Counter(library.read_paths), len(faults)

    read_counts, fault_count = testbed.run_function("mover-0", run_load_beside_the_mover)
    assert read_counts == Counter(file.path for file in files)
    assert fault_count >= 5


def test_drive_streams_past_short_gaps(start_testbed):
    sites = (Site("archive", servers=(Server(),)), Site("east", 4, (Server(2),)))
    testbed = start_testbed(Topology(sites=sites, tape=Tape(drives=1, mount_time=1.0, seek_time=30.0)))
    files = [ArchiveFile(f"/data/{index % 2}/{index}", 1_000_000) for index in range(60)]
    testbed.archive_files(files)
    testbed.run_command("east", ["timeout", "25", "costage", "stage", "/data/0", "--wait"])
    reads = [event for event in TapeLibrary(Path(testbed.directory, "tape")).read_log() if event["event"] == "read"]
    assert [read["path"] for read in reads] == [file.path for file in files[::2]]
    assert sum(read["seek_time"] for read in reads) == pytest.approx(29e6 / 400e6)
