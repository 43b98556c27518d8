"""The operator commands on a running cluster."""

import json
import shlex
import subprocess
from pathlib import Path

import pytest

import costage
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology, User, wait_until
from costage.testbed.tape_content import generate_content

FILE_SIZE = 5 * 10**6
TIMEOUT = 90


@pytest.fixture(scope="module")
def topology():
    return Topology(
        (Site("west", 0, (Server(2),)), Site("east", 1, (Server(6),))),
        default_link=LinkConditions(round_trip=0.004),
        tape=Tape(drives=1, mount_time=0.1, seek_time=0.01),
        users=(User("demo"), User("limited")),
        config_overrides={"output_quota": "100MB", "recall_quota": "200MB"},
    )


@pytest.fixture
def run_costage(testbed, tmp_path):
    def run_costage(command_line, exit_status=0, site="east", **options):
        """Return standard output, or standard error if the command is expected to fail."""
        command = ["costage", *shlex.split(command_line)]
        result = testbed.run_command(site, command, cwd=tmp_path, timeout=TIMEOUT, **options)
        assert result.returncode == exit_status and "Traceback" not in result.stderr, result.stderr
        return result.stderr if exit_status else result.stdout

    return run_costage


def read_status(testbed, **options):
    result = testbed.run_command("east", ["costage", "admin", "status"], timeout=TIMEOUT, **options)
    assert "broker epoch" in result.stdout and result.returncode == ("warning: " in result.stdout), result.stderr
    return result.stdout


def archive_dataset(testbed, name, file_count):
    paths = [f"/data/{name}/{index}" for index in range(file_count)]
    testbed.archive_files(ArchiveFile(path, FILE_SIZE, name) for path in paths)
    return paths


def write_outputs(paths):
    for path in paths:
        with costage.open(path, "wb") as file:
            file.write(generate_content(path, 0, FILE_SIZE))


def verify_files(paths):
    for path in paths:
        with costage.open(path, timeout=30) as file:
            assert file.read() == generate_content(path, 0, FILE_SIZE), path


def test_status_reports_a_dead_server_until_serve_starts_it_without_a_name(testbed, run_costage):
    def list_warnings():
        result = testbed.run_command("east", ["costage", "admin", "status", "--json"], timeout=TIMEOUT)
        warnings = json.loads(result.stdout)["warnings"]
        assert result.returncode == bool(warnings)
        return warnings

    assert "6/6" in read_status(testbed)
    testbed.faults.kill_process("server-east-5")
    wait_until(lambda: list_warnings() == ["server-east-5 is unreachable"])
    assert "no mover" in run_costage("serve mover", 2)
    command = ["costage", "serve", "blockserver", "--config", testbed.config_path]
    with testbed.start_command("server-east-5", command, stderr=subprocess.DEVNULL) as server:
        try:
            wait_until(lambda: not list_warnings(), TIMEOUT)
        finally:
            server.terminate()
    testbed.faults.restart_process("server-east-5")
    assert server.returncode == 0
    testbed.wait_until_ready()


def test_tokens_decide_on_a_host_without_keys(testbed, run_costage, tmp_path):
    security_directory = testbed.directory / "security"
    (tmp_path / "ca.pem").write_bytes((security_directory / "ca.pem").read_bytes())
    (tmp_path / "user.toml").write_text(testbed.config_path.read_text().replace(str(security_directory), str(tmp_path)))

    def build_environment(arguments):
        token = run_costage(f"admin token {arguments}").strip()
        return {"BEARER_TOKEN": token, "COSTAGE_CONFIG": str(tmp_path / "user.toml")}

    assert "broker epoch" in read_status(testbed, env=build_environment("operator --admin"))
    user = build_environment("carol")
    assert "carol" in run_costage("whoami", env=user)
    for command in (
        "status",
        "drain server-east-0",
        "resume server-east-0",
        "quota carol --share 9",
        "priority 1 9",
        "ban demo",
    ):
        assert "administrator" in run_costage(f"admin {command}", 1, env=user)
    assert "token.key" in run_costage("admin token carol --admin", 2, env=user)
    run_costage("put ca.pem /outputs/carol/a", 1, env=build_environment("carol --scope storage.read:/"))
    run_costage("put ca.pem /outputs/carol/a", env=user)
    (row,) = json.loads(run_costage("admin quota carol --json"))
    assert row["output_size"] == (tmp_path / "ca.pem").stat().st_size


def read_log_entries(testbed, role, action):
    texts = (Path(process.log).read_text() for process in testbed.list_processes(role))
    return [json.loads(line) for text in texts for line in text.splitlines() if f'"action": "{action}"' in line]


def test_ban_cancels_jobs_and_refuses_tokens_until_it_is_lifted(testbed, run_costage):
    archive_dataset(testbed, "ban", 1)
    job_ids = [run_costage("submit /data/ban --rate 1MB/s --time 1h -- sleep 600").strip() for _ in range(2)]
    assert "cancelled 2 jobs" in run_costage("admin ban demo --reason 'leaked token'")
    run_costage("admin quota demo --share 1")
    assert "leaked token" in run_costage("admin ban")
    for command in ("cat /data/ban/0", "submit /data/ban -- true"):
        assert "demo is banned: leaked token" in run_costage(command, 1, site="west")
    run_costage("ls /data/ban", user="limited")
    assert "cannot be banned" in run_costage("admin ban admin", 2)
    run_costage("admin ban demo --lift")
    assert all(json.loads(run_costage(f"status {job_id} --json"))["state"] == "cancelled" for job_id in job_ids)
    reasons = {entry["parameters"]["reason"] for entry in read_log_entries(testbed, "broker", "SetBan")}
    assert reasons == {"leaked token", ""}


def test_each_deletion_is_logged(testbed, run_costage):
    path = "/outputs/demo/logged"
    testbed.run_function("east", write_outputs, [path, path])
    run_costage(f"rm {path}")
    entries = [entry for entry in read_log_entries(testbed, "broker", "delete_output") if entry["path"] == path]
    assert [entry["message"].partition(": ")[2] for entry in entries] == ["demo has replaced it", "demo has removed it"]
    content_ids = {entry["content_id"] for entry in entries}
    replicas = read_log_entries(testbed, "broker", "delete_replicas")
    assert sum(len(content_ids.intersection(entry["content_ids"])) for entry in replicas) == 4
    wait_until(
        lambda: all(each in str(read_log_entries(testbed, "blockserver", "delete_pieces")) for each in content_ids)
    )


def test_priority_orders_the_queue(testbed, run_costage, tmp_path):
    archive_dataset(testbed, "priority", 1)
    script = "cd $COSTAGE_SUBMIT_DIRECTORY; echo $COSTAGE_JOB_ID >> order; until [ -e finish ]; do sleep 0.1; done"
    job_ids = []
    for _ in range(4):
        job_ids.append(run_costage(f"submit /data/priority --rate 1MB/s --time 1h -- sh -c '{script}'").strip())
        wait_until((tmp_path / "order").exists, TIMEOUT)
    run_costage(f"admin priority {job_ids[1]} -5")
    run_costage(f"admin priority {job_ids[3]} 5")
    assert "999" in run_costage("admin priority 999 5", 1)
    (tmp_path / "finish").touch()
    run_costage(f"wait {' '.join(job_ids)}")
    assert (tmp_path / "order").read_text().split() == [job_ids[index] for index in (0, 3, 2, 1)]


def test_output_quota(run_costage, tmp_path):
    (tmp_path / "small").write_bytes(bytes(600_000))
    (tmp_path / "large").write_bytes(bytes(2_000_000))
    run_costage("admin quota limited --outputs 2.5MB")
    assert "2.5 MB" in run_costage("admin quota limited --share 2")
    run_costage("put large /outputs/limited/first", user="limited")
    for name in ("small", "large"):
        assert "2 MB of 2.5 MB" in run_costage(f"put {name} /outputs/limited/second", 1, user="limited")
    assert "second" not in run_costage("ls /outputs/limited", user="limited")
    run_costage("rm /outputs/limited/first", user="limited")
    run_costage("put large /outputs/limited/second", user="limited")
    assert "100 MB (default)" in run_costage("admin quota limited --outputs default")
    run_costage("put large /outputs/limited/third", user="limited")


def test_recall_quota(testbed, run_costage):
    paths = archive_dataset(testbed, "quota", 2)
    run_costage("admin quota limited --recalls 7MB")
    assert "recall quota of 7 MB" in run_costage("run /data/quota -- true", 1, user="limited")
    run_costage(f"get {paths[0]} first", user="limited")
    assert "2 MB is left" in run_costage(f"get {paths[1]} second", 1, user="limited")
    job_id = run_costage("submit /data/quota -- true", user="limited").strip()
    wait_until(lambda: "recall quota" in run_costage(f"why {job_id}", user="limited"))
    assert not any(event.get("path") == paths[1] for event in testbed.read_tape_log())
    run_costage("admin quota limited --recalls 10MB")
    run_costage(f"wait {job_id}", user="limited")


def test_default_quotas_apply_to_every_user(testbed, run_costage):
    paths = archive_dataset(testbed, "default", 41)
    assert "recall quota of 200 MB" in run_costage("stage /data/default", 1)
    assert "output quota of demo, 100 MB" in run_costage(f"submit {paths[0]} --output-size 101MB -- true", 1)


def read_across_drain(paths, directory):
    """Open `paths` in their first layout, and read them once the file `drained` exists in `directory`."""
    files = [costage.open(path, timeout=TIMEOUT) for path in paths]
    (directory / "opened").touch()
    wait_until((directory / "drained").exists, 3 * TIMEOUT)
    for path, file in zip(paths, files, strict=True):
        assert file.read() == generate_content(path, 0, FILE_SIZE), path


def test_drained_servers_can_be_erased(testbed, run_costage, tmp_path):
    pieces_directory = Path(testbed.get_process("server-east-0").data_directory, "pieces")
    earlier_pieces = set(pieces_directory.iterdir())
    inputs, outputs = archive_dataset(testbed, "drain", 6), [f"/outputs/demo/{index}" for index in range(3)]
    run_costage("stage /data/drain --site east --wait")
    testbed.run_function("east", write_outputs, outputs)
    assert "unknown block server" in run_costage("admin drain server-east-0 server-east-9", 2)
    assert "draining" not in read_status(testbed)

    # No third site can take the outputs of west.
    assert "outputs have blocks on the draining" in run_costage(
        "admin drain server-west-0 server-west-1 --timeout 12s", 1
    )
    run_costage("admin resume server-west-0 server-west-1")
    assert "draining" not in read_status(testbed)

    reader = testbed.start_function("east", read_across_drain, inputs + outputs, tmp_path)
    wait_until((tmp_path / "opened").exists, TIMEOUT)
    # Each stripe spans all six servers. A new server takes the cells of one; two more leave only by restriping.
    testbed.faults.add_server("east")
    testbed.wait_until_ready()
    assert not earlier_pieces.issuperset(pieces_directory.iterdir())
    assert "safe to stop" in run_costage("admin drain server-east-0")
    wait_until(lambda: earlier_pieces.issuperset(pieces_directory.iterdir()), TIMEOUT)
    assert "safe to stop" in run_costage("admin drain server-east-1 server-east-2")
    for name in ("server-east-0", "server-east-1", "server-east-2"):
        testbed.faults.erase_disk(name)
    # The loss of a further server shows that the drain has restored the parity too.
    for name in ("server-east-3", "server-west-0", "server-west-1"):
        testbed.faults.kill_process(name)
    (tmp_path / "drained").touch()
    reader.wait_for_result(TIMEOUT)
    testbed.run_function("east", verify_files, inputs + outputs)
    read_sizes = [event["length"] for event in testbed.read_tape_log() if event.get("path") in inputs]
    assert sum(read_sizes) == len(inputs) * FILE_SIZE
