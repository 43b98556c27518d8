"""`costage archive` on a running testbed."""

import json

import pytest

import costage
from costage.model.identity import Identity
from costage.testbed import Server, Site, Tape, Topology, User, wait_until
from costage.testbed.tape_content import generate_content
from tests.control_loss import restore_without_archive, run_admin_command

SIZES = {"0/a.root": 5 * 2**20 + 1, "1/a.root": 1000, "empty": 0}
DRIVE_RATE = 20e6
LARGE_SIZES = {"large": int(2 * DRIVE_RATE)}


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, slots=1, servers=(Server(count=2),)) for name in ("east", "west"))
    tape = Tape(drives=2, rate=DRIVE_RATE, mount_time=0.1, seek_time=0.01)
    return Topology(sites=sites, tape=tape, users=(User("demo"), User("other")), server_lost_timeout=5.0)


def run_costage(testbed, *arguments, **options):
    return testbed.run_command("east", ["costage", *arguments], timeout=90, **options)


def save_outputs(name, sizes=SIZES):
    for path, size in sizes.items():
        with costage.open(f"/outputs/demo/{name}/{path}", "wb") as file:
            file.write(generate_content(path, 0, size))


def check_files(directory, sizes=SIZES):
    entries = list(costage.Client().list_directory(directory, recursive=True))
    assert [entry.path for entry in entries] == [f"{directory}/{path}" for path in sizes]
    for path, size in sizes.items():
        assert costage.open(f"{directory}/{path}", timeout=60).read() == generate_content(path, 0, size)
    return entries


def list_events(testbed, kind, directory):
    return [each for each in testbed.read_tape_log() if each["event"] == kind and each["path"].startswith(directory)]


def check_tape(testbed, directory, sizes=SIZES):
    files = [file for file in testbed.tape.list_files() if file.path.startswith(f"{directory}/")]
    contents = {file.path: b"".join(testbed.tape.iterate_chunks(file.cartridge, file.path, 0)) for file in files}
    assert contents == {f"{directory}/{path}": generate_content(path, 0, size) for path, size in sizes.items()}


def test_outputs_become_cached_archive_files_that_are_recalled_after_a_loss(testbed):
    testbed.run_function("east", save_outputs, "skim")
    token = {"BEARER_TOKEN": testbed.issue_token(Identity("demo", groups=("/higgs",)))}
    command = ["archive", "/outputs/demo/skim", "/data/higgs/skim"]
    for options in ({}, {"user": "other"}):
        result = run_costage(testbed, *command, **options)
        assert result.returncode == 1 and "access denied" in result.stderr
    testbed.tape.corrupt_writes("/data/higgs/skim/0/a.root", 1)
    status = json.loads(run_costage(testbed, *command, "--wait", "--json", env=token, check=True).stdout)
    assert (status["state"], status["tape_file_count"], status["tape_size"]) == ("completed", 3, sum(SIZES.values()))
    entries = testbed.run_function("west", check_files, "/data/higgs/skim", user="other")
    assert {(entry.is_on_tape, entry.sites) for entry in entries} == {(True, ("east", "west"))}
    assert not list_events(testbed, "read", "/data/higgs/")
    check_tape(testbed, "/data/higgs/skim")
    written_size = sum(event["length"] for event in list_events(testbed, "write", "/data/higgs/"))
    assert written_size == sum(SIZES.values()) + SIZES["0/a.root"]
    assert "completed" in run_costage(testbed, *command, env=token, check=True).stderr
    assert "/data/higgs/skim  completed" in run_costage(testbed, "archive", check=True).stdout
    assert json.loads(run_costage(testbed, "archive", "--json", user="other").stdout) == []
    assert json.loads(run_costage(testbed, "quota", "--json").stdout)["output_size"] == 0
    testbed.run_function("east", save_outputs, "skim", {"empty": 1})
    result = run_costage(testbed, *command, env=token)
    assert result.returncode == 1 and "the archive has a file of this name" in result.stderr
    for server in testbed.list_processes("blockserver"):
        testbed.faults.kill_process(server.name)
        testbed.faults.erase_disk(server.name)
    for server in testbed.list_processes("blockserver"):
        testbed.faults.restart_process(server.name)
    testbed.run_function("west", check_files, "/data/higgs/skim")
    assert list_events(testbed, "read", "/data/higgs/")


def test_reader_of_an_archived_output_continues_after_a_recall(testbed):
    def read_across_archiving():
        save_outputs("open", {"file": size})
        with costage.open("/outputs/demo/open/file", timeout=60) as file:
            start = file.read(100)
            assert costage.Client().archive("/outputs/demo/open", "/data/demo/open").wait(60).state == "completed"
            for server in servers:
                testbed.faults.erase_disk(server)
            for server in servers:
                testbed.faults.restart_process(server)
            wait_until(lambda: not costage.Client().stat("/data/demo/open/file").sites, timeout=60)
            return start + file.read()

    size, servers = SIZES["0/a.root"], [server.name for server in testbed.list_processes("blockserver")]
    assert testbed.run_function("east", read_across_archiving) == generate_content("file", 0, size)
    assert list_events(testbed, "read", "/data/demo/open/")


def test_request_fails_after_corrupt_writes_and_resumes(testbed):
    def archive_outputs():
        return costage.Client().archive("/outputs/demo/corrupt", "/data/demo/corrupt").wait(60)

    testbed.run_function("east", save_outputs, "corrupt")
    testbed.tape.corrupt_writes("/data/demo/corrupt/1/a.root")
    result = run_costage(testbed, "archive", "/outputs/demo/corrupt", "/data/demo/corrupt", "--wait")
    assert result.returncode == 1 and "in each of 3 attempts" in result.stderr
    testbed.run_function("east", check_files, "/outputs/demo/corrupt")
    assert run_costage(testbed, "ls", "/data/demo/corrupt").returncode == 1
    testbed.tape.corrupt_writes("/data/demo/corrupt/1/a.root", 0)
    assert testbed.run_function("east", archive_outputs).state == "completed"
    check_tape(testbed, "/data/demo/corrupt")
    assert sum(each["length"] for each in list_events(testbed, "write", "/data/demo/corrupt/0")) == SIZES["0/a.root"]


def test_write_survives_a_killed_mover_a_failed_drive_and_a_failover(testbed):
    def wait_for_upload(count):
        def find_drive():
            starts = [each for each in list_events(testbed, "write", "/data/demo/faults") if not each["offset"]]
            return len(starts) >= count and starts[-1]["drive"]

        return wait_until(find_drive, timeout=60, interval=0.02)

    testbed.run_function("east", save_outputs, "faults", LARGE_SIZES)
    command = ["costage", "archive", "/outputs/demo/faults", "/data/demo/faults", "--wait"]
    movers = {mover.drive: mover.name for mover in testbed.config.movers}
    with testbed.start_command("east", command) as process:
        testbed.faults.kill_process(killed_mover := movers[wait_for_upload(1)])
        testbed.faults.fail_drive(failed_drive := wait_for_upload(2))
        for arguments in (["rm"], ["put", "--overwrite", "-"]):
            result = run_costage(testbed, *arguments, "/outputs/demo/faults/large", input="other")
            assert result.returncode == 1 and "is being archived" in result.stderr
        testbed.faults.restart_process(killed_mover)
        wait_for_upload(3)
        for broker in testbed.list_processes("broker"):
            testbed.faults.kill_process(broker.name)
            testbed.faults.restart_process(broker.name)
        testbed.faults.repair_drive(failed_drive)
        assert process.wait(90) == 0
    testbed.run_function("east", check_files, "/data/demo/faults", LARGE_SIZES)
    check_tape(testbed, "/data/demo/faults", LARGE_SIZES)


def test_restored_request_completes_without_a_second_write(testbed, tmp_path):
    command = ["archive", "/outputs/demo/restored", "/data/demo/restored"]
    testbed.run_function("east", save_outputs, "restored", LARGE_SIZES)
    run_costage(testbed, *command, check=True)
    wait_until(lambda: list_events(testbed, "write", "/data/demo/restored"), interval=0.02)
    for mover in testbed.config.movers:
        testbed.faults.fail_drive(mover.name)
    run_admin_command(testbed, "backup", tmp_path / "backup")
    assert "no drive is in service" in run_costage(testbed, *command, check=True).stderr
    for mover in testbed.config.movers:
        testbed.faults.repair_drive(mover.name)
    run_costage(testbed, *command, "--wait", check=True)
    events = list_events(testbed, "write", "/data/demo/restored")
    restore_without_archive(testbed, tmp_path / "backup")
    run_costage(testbed, *command, "--wait", check=True)
    testbed.run_function("east", check_files, "/data/demo/restored", LARGE_SIZES)
    assert list_events(testbed, "write", "/data/demo/restored") == events
