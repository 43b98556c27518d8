"""A job's environment reaches its workers, decides what a repeated name means, and stays on no disk."""

import asyncio
import contextlib
import os
import re
import shlex
import zipfile
import zlib
from pathlib import Path

import pytest

from costage.model.identity import DEFAULT_SCOPES
from costage.model.jobs import Job, JobSpec, JobState, JobStatus
from costage.model.segments import CatalogSegment, Segment, SegmentKind
from costage.store.backup import load_backup
from costage.store.catalog.segment_store import compute_segment_id
from costage.store.codec import encode_value
from costage.store.etcd.client import connect_etcd
from costage.store.log.deltas import Image
from costage.testbed import ArchiveFile, wait_until
from tests.control_loss import restore_without_archive
from tests.programs import INTERFACE_TOPOLOGY

PASSWORD = "password-0f6c1d7e"


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module", autouse=True)
def archive_input(testbed):
    testbed.archive_files([ArchiveFile("/data/input", 10, "tape")])


@pytest.fixture
def run_costage(testbed, tmp_path):
    def run_costage(command_line, exit_status=0, **variables):
        command = ["costage", *shlex.split(command_line)]
        result = testbed.run_command("east", command, cwd=tmp_path, env=variables, timeout=90)
        assert result.returncode == exit_status and "Traceback" not in result.stderr, result.stderr
        return result

    return run_costage


def contains_password(data):
    """Search `data` and every zlib stream in it."""
    for match in re.finditer(rb"(?=\x78[\x01\x5e\x9c\xda])", data):
        with contextlib.suppress(zlib.error):
            if contains_password(zlib.decompressobj().decompress(memoryview(data)[match.start() :][: 1 << 20])):
                return True
    return PASSWORD.encode() in data


def list_leaking_files(testbed):
    directories = [each.data_directory for each in testbed.list_processes() if each.role in ("agent", "broker")]
    paths = []
    # Unlike Path.rglob, os.walk tolerates the concurrent removal of a job's directory.
    candidates = (Path(parent, name) for each in directories for parent, _, names in os.walk(each) for name in names)
    for path in filter(Path.is_file, candidates):
        with contextlib.suppress(FileNotFoundError):
            paths += [path] * contains_password(path.read_bytes())
    return paths


def read_etcd(testbed):
    async def scan_entries(config):
        async with connect_etcd(config, "east") as etcd:
            return {entry.key.decode(): entry.value for entry in await etcd.scan(b"/", b"0")}

    return testbed.run_function("east", lambda config: asyncio.run(scan_entries(config)), testbed.config)


def count_stored_environments(testbed):
    return sum(key.startswith("/costage/environment/") for key in read_etcd(testbed))


def test_repeated_name_never_presents_an_old_result_as_new(testbed, run_costage):
    testbed.archive_files([ArchiveFile("/data/growing/0", 10, "tape")])
    command = "run /data/growing --name scan -- printenv CUT"
    assert "submitted" in run_costage(command, CUT="1", MODE="fast").stderr
    repeated = run_costage(command, CUT="1", MODE="exact", SHLVL="9")
    assert repeated.stdout == "1\n" and "submitted" not in repeated.stderr
    assert "no new job was created; its earlier environment differs in MODE\n" in repeated.stderr
    for variables in ({"CUT": "2"}, {}):
        assert "environment variable CUT" in run_costage(command, 1, **variables).stderr
    testbed.archive_files([ArchiveFile("/data/growing/1", 10, "tape")])
    assert "gained 1 and lost 0" in run_costage(command, 1, CUT="1", MODE="fast").stderr


def test_environment_survives_a_restore_for_a_retry_and_is_deleted_at_completion(testbed, run_costage, tmp_path):
    run_costage("run /data/input --name secret -- sh -c 'test -e fixed && echo ${#PASSWORD}'", 1, PASSWORD=PASSWORD)
    run_costage("admin backup backup.zip")
    assert list_leaking_files(testbed) == []
    assert not any(map(contains_password, [(tmp_path / "backup.zip").read_bytes(), *read_etcd(testbed).values()]))
    (tmp_path / "fixed").touch()
    for has_backup in (False, True):
        if has_backup:
            restore_without_archive(testbed, tmp_path / "backup.zip")
        assert count_stored_environments(testbed) == 1
        run_costage("retry secret")
        run_costage("wait secret")
        assert run_costage("logs secret").stdout == f"{len(PASSWORD)}\n"
        wait_until(lambda: count_stored_environments(testbed) == 0)


def test_environment_of_a_waiting_job_survives_the_loss_of_all_etcd_and_broker_disks(testbed, run_costage, tmp_path):
    script = "until test -e $COSTAGE_SUBMIT_DIRECTORY/released; do sleep 0.2; done"
    run_costage(f"submit /data/input --name blocker -- sh -c '{script}'")
    run_costage("submit /data/input --name waiting --after blocker -- printenv CUT", CUT="7")
    member_names, broker_names = ([each.name for each in testbed.list_processes(role)] for role in ("etcd", "broker"))
    for name in (*broker_names, *member_names):
        testbed.faults.kill_process(name)
    agent_names = [process.name for process in testbed.list_processes("agent")]
    for name in agent_names:
        testbed.faults.kill_process(name)
    for name in (*broker_names, *member_names):
        testbed.faults.erase_disk(name)
    for name in (*agent_names, *member_names, *broker_names):
        testbed.faults.restart_process(name)
    testbed.wait_until_ready()
    (tmp_path / "released").touch()
    run_costage("wait waiting")
    assert run_costage("logs waiting").stdout == "7\n"
    wait_until(lambda: count_stored_environments(testbed) == 0)
    directories = [Path(testbed.get_process(name).data_directory) for name in (*agent_names, *broker_names)]
    wait_until(lambda: not any(any((directory / "store/environments").iterdir()) for directory in directories))


def convert_to_format_1(path, command):
    """Add failed jobs with the environment in their records: `archived` to a segment, and `recent` to the state."""
    logged = load_backup(path)
    state, jobs = logged.state, {}
    for job_id, name in enumerate(("archived", "recent"), state.next_job_id):
        spec = JobSpec(("/data",), command, name=name, environment={"PASSWORD": PASSWORD})
        job = Job(job_id, "demo", spec, "east", 1, 1e6, 60.0, (0,), 10, state.time, DEFAULT_SCOPES)
        jobs[name] = job, JobStatus(job_id, JobState.FAILED, ended_at=state.time)
    data = encode_value(Segment(jobs=(jobs["archived"],)))
    segment_id = compute_segment_id(data)
    for record in (
        CatalogSegment(segment_id, 0, 0, state.next_segment_index, SegmentKind.JOBS, state.time),
        *jobs["recent"],
    ):
        state.apply(record)
    checkpoint, snapshot = logged.take_snapshot(is_full=True)
    pages, _ = snapshot.encode_pages(0, 10**6, 10**9)
    with zipfile.ZipFile(path) as archive:
        members = {name: archive.read(name) for name in archive.namelist() if name.startswith("segments/")}
    members |= {"state": encode_value(Image(checkpoint, pages, [])), f"segments/{segment_id}": data}
    with zipfile.ZipFile(path, "w") as archive:
        for name, content in members.items():
            archive.writestr(name, content)


def test_environments_of_format_1_leave_every_disk_but_still_serve_retries(testbed, run_costage, tmp_path):
    run_costage("admin backup old.zip")
    convert_to_format_1(tmp_path / "old.zip", ("/bin/sh", "-c", "echo ${#PASSWORD}"))
    assert contains_password((tmp_path / "old.zip").read_bytes())
    restore_without_archive(testbed, tmp_path / "old.zip")
    wait_until(lambda: not list_leaking_files(testbed) and not any(map(contains_password, read_etcd(testbed).values())))
    run_costage("admin backup new.zip")
    assert not contains_password((tmp_path / "new.zip").read_bytes())
    run_costage("retry archived recent")
    run_costage("wait archived recent")
    assert {run_costage(f"logs {name}").stdout for name in ("archived", "recent")} == {f"{len(PASSWORD)}\n"}
