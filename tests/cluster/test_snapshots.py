"""A command that works in the submit directory works as a job with `--output`, with the code of its submission."""

import os
import shutil
import sys
import zlib

import msgspec
import pytest

import costage
from costage.client.job_spec import build_job_spec
from costage.model.jobs import JobKind
from costage.model.paths import SNAPSHOT_VARIABLE
from costage.protocol.api.job_api import SubmitJob
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology

TIMEOUT = 90


@pytest.fixture(scope="module")
def topology():
    sites = Site("archive", 0, (Server(2),)), Site("east", 3, (Server(2),))
    return Topology(
        sites, default_link=LinkConditions(round_trip=0.004), tape=Tape(drives=1, mount_time=0.1, seek_time=0.01)
    )


@pytest.fixture(scope="module", autouse=True)
def archive_dataset(testbed):
    testbed.archive_files(ArchiveFile(f"/data/run/{index}", 1000) for index in range(2))


def submit_job(command, directory, **options):
    options = {"site": "east", "workers": 2, "rate": "1MB/s", "output": "*.txt", "directory": directory} | options
    return costage.Client().submit("/data/run", command, **options)


def read_outputs(job):
    assert job.wait(TIMEOUT).state == "completed", job.last_status.reason
    assert not job.last_status.notices
    entries = costage.Client().list_directory(root := f"/outputs/demo/{job.id}/", recursive=True)
    return {entry.path.removeprefix(root): costage.open(entry.path).read() for entry in entries}


@pytest.mark.parametrize("table_size", [0, 100_000])
def test_retry_runs_the_submitted_code_after_its_directory_is_gone(testbed, tmp_path, table_size):
    (source := tmp_path / "source/package").mkdir(parents=True)
    (source / "main.py").write_text("import sys; print(open(sys.argv[1].partition('=')[2]).read())")
    (source.parent / "cuts.txt").write_text("pt > 20")
    (source.parent / "table").write_bytes(os.urandom(table_size))
    script = f"#!/bin/sh -e\n{sys.executable} -m package.main --cuts=cuts.txt; wc -c < table; [ -e {tmp_path}/finish ]"
    (source.parent / "analysis").write_text(script)
    (source.parent / "analysis").chmod(0o755)

    def run_twice():
        jobs = [submit_job(["sh", "-c", "./analysis > result.txt"], source.parent) for _ in range(2)]
        assert [job.wait(TIMEOUT).state for job in jobs] == ["failed"] * 2
        shutil.rmtree(source.parent)
        (tmp_path / "finish").touch()
        outputs = read_outputs(jobs[1].retry())
        assert [entry.path for entry in costage.Client().list_directory("/outputs")] == ["/outputs/demo"]
        return outputs

    expected = dict.fromkeys(["0/result.txt", "1/result.txt"], b"pt > 20\n%d\n" % table_size)
    assert testbed.run_function("east", run_twice) == expected


def test_submission_names_the_files_that_are_used_in_place(testbed, tmp_path):
    (tmp_path / "large").write_bytes(bytes(6 * 10**6))
    options = ["--site", "east", "--rate", "1MB/s", "--workers", "1", "--output", "size"]
    command = ["costage", "run", "/data/run", *options, "--", "sh", "-c", "cat l* | wc -c | tee size"]
    result = testbed.run_command("east", command, cwd=tmp_path, check=True)
    assert result.stdout == "6000000\n" and "used in place" in result.stderr and "'large'" in result.stderr


def test_empty_share_needs_no_output_and_any_name_is_saved(testbed, tmp_path):
    script = r'''[ ! -s $COSTAGE_FILE_LIST ] || echo 1 > "$(printf 'caf\351\tx.txt')"'''
    outputs = testbed.run_function("east", lambda: read_outputs(submit_job(["sh", "-c", script], tmp_path, workers=3)))
    assert outputs == dict.fromkeys(["0/caf%E9%09x.txt", "1/caf%E9%09x.txt"], b"1\n")


def test_job_directories_below_the_submit_directory_are_not_taken_for_results(testbed):
    directory = testbed.get_process("agent-east").data_directory
    status = testbed.run_function("east", lambda: submit_job(["sleep", "0.5"], directory, output=()).wait(TIMEOUT))
    assert status.state == "completed", status.reason


@pytest.mark.parametrize("redirection", [">", ">>"])
def test_tasks_that_change_a_file_used_in_place_fail(testbed, tmp_path, redirection):
    (tmp_path / "skim").write_bytes(bytes(6 * 10**6))
    # A file that the command itself names would be copied.
    (tmp_path / "run.sh").write_text(f"cat $COSTAGE_FILE_LIST {redirection} skim; tail -c 9 skim > result.txt")
    command = ["sh", "run.sh"]
    status = testbed.run_function("east", lambda: submit_job(command, tmp_path).wait(TIMEOUT))
    assert (status.state, status.reason_code) == ("failed", "input_changed") and "'skim' has changed" in status.reason


def test_output_glob_with_a_placeholder_is_refused(testbed, tmp_path):
    with pytest.raises(costage.UsageError, match=r"h_\*\.txt"):
        testbed.run_function("east", lambda: submit_job(["true"], tmp_path, output="h_{index}.txt").id)


def test_argument_with_a_null_character_is_refused(testbed, tmp_path):
    with pytest.raises(costage.UsageError, match="null character"):
        testbed.run_function("east", lambda: submit_job(["cat", "/a\0b"], tmp_path).id)


def test_snapshot_above_the_quota_is_refused_with_its_cause(testbed, tmp_path):
    (tmp_path / "table").write_bytes(os.urandom(100_000))
    quota_command = ["costage", "admin", "quota", "demo", "--outputs"]
    testbed.run_command("east", [*quota_command, "50kB"], user="admin", check=True)
    result = testbed.run_command("east", ["costage", "run", "/data/run", "--output", "a", "--", "true"], cwd=tmp_path)
    testbed.run_command("east", [*quota_command, "default"], user="admin", check=True)
    [message] = result.stderr.splitlines()
    assert result.returncode == 1 and f"copy of {tmp_path}" in message and "quota" in message


def test_match_below_a_linked_directory_fails_the_task(testbed, tmp_path):
    (source := tmp_path / "source").mkdir()
    (tmp_path / "scratch").mkdir()
    (source / "plots").symlink_to(tmp_path / "scratch")
    command = ["sh", "-c", "sleep 0.1; echo 1 | tee plots/mass.txt > sum.txt"]
    status = testbed.run_function("east", lambda: submit_job(command, source, output="**/*.txt").wait(TIMEOUT))
    assert status.state == "failed" and "'plots/mass.txt'" in status.reason


def test_data_file_with_an_absolute_path_is_read_as_submitted(testbed, tmp_path):
    (tmp_path / "cuts").write_text("submitted")

    def run_jobs():
        script = "until test -e $COSTAGE_SUBMIT_DIRECTORY/queued; do sleep 0.1; done; echo edited > cuts"
        editor = submit_job(["sh", "-c", script], tmp_path, workers=1, output=())
        commands = (
            ["sh", "-c", "tee $0.result < $0 > result.txt", f"{tmp_path}/cuts"],
            ["sh", "-c", f"cat {tmp_path}/cuts | tee {tmp_path}/copy > result.txt"],
        )
        jobs = [submit_job(command, tmp_path, workers=1, after=editor) for command in commands]
        successor = submit_job(["cp", "cuts", "seen"], tmp_path, workers=1, output=(), after=editor)
        (tmp_path / "queued").touch()
        assert jobs[0].wait(TIMEOUT).state == successor.wait(TIMEOUT).state == "completed"
        assert [notice.reason_code for notice in jobs[0].last_status.notices] == ["files_dropped"]
        return costage.open(f"/outputs/demo/{jobs[0].id}/0/result.txt").read(), read_outputs(jobs[1])

    assert testbed.run_function("east", run_jobs) == (b"submitted", {"0/result.txt": b"submitted"})
    assert [(tmp_path / name).read_text() for name in ("copy", "seen")] == ["submitted", "edited\n"]


def test_script_reads_a_neighbor_of_the_submit_directory_but_cannot_create_one(testbed, tmp_path):
    (source := tmp_path / "my analysis/source").mkdir(parents=True)
    (tmp_path / "cuts").write_text("1")
    (source.parent / "scale").write_text("2")
    (source / "run.sh").write_text("cat ../../cuts ../scale > ../source/result.txt")

    def run_jobs():
        status = submit_job(["sh", "-c", "echo 1 | tee result.txt > ../lost"], source).wait(TIMEOUT)
        assert status.reason_code == "output_failed" and "'../lost'" in status.reason
        return read_outputs(submit_job(["sh", "run.sh"], source, workers=1, files_per_task=1))

    assert testbed.run_function("east", run_jobs) == dict.fromkeys(["0/result.txt", "1/result.txt"], b"12")


def test_mistyped_submission_is_refused_and_leaves_no_copy(testbed, tmp_path):
    (tmp_path / "table").write_bytes(os.urandom(100_000))

    def submit_jobs():
        dependency = submit_job(["sleep", str(TIMEOUT)], tmp_path)
        expected_paths = {entry.path for entry in costage.Client().list_directory("/outputs/.snapshots/demo")}
        (tmp_path / "table").write_bytes(os.urandom(100_000))
        with pytest.raises(costage.UsageError, match="the script missing"):
            submit_job([sys.executable, "missing.py"], tmp_path)
        with pytest.raises(FileNotFoundError, match="/data/rum"):
            costage.Client().submit("/data/rum", ["true"], output="a", directory=tmp_path)
        waiting = costage.Client().submit("/data/rum", ["true"], directory=tmp_path, after=dependency)
        assert "/data/rum: no such file" in waiting.last_status.warning
        dependency.cancel()
        assert {entry.path for entry in costage.Client().list_directory("/outputs/.snapshots/demo")} == expected_paths

    testbed.run_function("east", submit_jobs)


def test_stored_snapshot_is_encrypted_and_its_key_is_hidden_from_tasks(testbed, tmp_path):
    (tmp_path / ".env").write_text(secret := os.urandom(50_000).hex())

    def run_job():
        client, root = costage.Client(), "/outputs/.snapshots/demo"
        outputs = read_outputs(submit_job(["sh", "-c", "cat .env > a.txt; env > b.txt"], tmp_path, workers=1))
        assert outputs["0/a.txt"] == secret.encode() and b"COSTAGE_SUBMIT_DIRECTORY_" not in outputs["0/b.txt"]
        return [client.open(entry.path).read() for entry in client.list_directory(root)]

    snapshots = testbed.run_function("east", run_job)
    assert snapshots
    for data in snapshots:
        assert secret[:40].encode() not in data
        with pytest.raises(zlib.error):
            zlib.decompress(data)


def test_unencrypted_snapshot_of_release_0_3_is_used(testbed, tmp_path):
    def run_job():
        client, path = costage.Client(), "/outputs/.snapshots/demo/release-0.3"
        entries = [[b"cuts", 0o100644, 0, b"stored", False], [b"link", 0o120000, 0, bytes(tmp_path / "cuts"), True]]
        with client.open(path, "wb") as file:
            file.write(zlib.compress(msgspec.msgpack.encode({"entries": entries, "version": 1})))
        options = {"site": "east", "workers": 1, "rate": "1MB/s", "output": "*.txt", "directory": tmp_path}
        environment = os.environ | {SNAPSHOT_VARIABLE: path}
        spec = build_job_spec(
            JobKind.COMPUTE, "/data/run", ["sh", "-c", "cat cuts link > a.txt"], environment=environment, **options
        )
        return read_outputs(client.get_job(client.session.call(SubmitJob(spec, "east")).id))

    (tmp_path / "cuts").write_text(" linked")
    assert testbed.run_function("east", run_job) == {"0/a.txt": b"stored linked"}


@pytest.mark.parametrize("output", [(), "*.txt"])
def test_name_is_refused_after_an_edit_of_the_script(testbed, tmp_path, output):
    def submit_twice():
        options = {"name": f"edited{len(output)}", "output": output, "workers": 1}
        job = submit_job(["sh", "run.sh", "result.txt"], tmp_path, **options)
        assert job.wait(TIMEOUT).state == "completed"
        assert submit_job(["sh", "run.sh", "result.txt"], tmp_path, **options).id == job.id
        (tmp_path / "run.sh").write_text("echo 2 > $1")
        with pytest.raises(costage.ConflictError, match=r"different version of run\.sh"):
            submit_job(["sh", "run.sh", "result.txt"], tmp_path, **options)

    (tmp_path / "run.sh").write_text("echo 1 > $1")
    (tmp_path / "result.txt").write_text("trial")
    testbed.run_function("east", submit_twice)
