"""Globs over the directories of several jobs, of which one is unfinished."""

import subprocess
import sys

import fsspec
import pytest

import costage
from costage.testbed import ArchiveFile
from costage.testbed.interfaces import run_mount
from tests.programs import INTERFACE_TOPOLOGY, require_programs

pytestmark = require_programs("fusermount3")


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


def run_job(script, directory, dataset="/data/input"):
    return costage.Client().submit(dataset, ["sh", "-ec", script], site="east", workers=1, directory=directory).wait(90)


def run_shell(script):
    return subprocess.run(["sh", "-c", script], capture_output=True, timeout=90)


@pytest.fixture(scope="module")
def mounted_root(testbed, tmp_path_factory):
    """The user's directory on a mount, in which job 1 has completed with `0/count.txt`."""
    testbed.archive_files([ArchiveFile("/data/input", 1000)])
    script = "echo 1 | costage put - $COSTAGE_OUTPUT_DIRECTORY/count.txt"
    assert testbed.run_function("east", run_job, script, tmp_path_factory.mktemp("job")).id == 1
    with run_mount(testbed, "east", testbed.directory / "mount"):
        yield testbed.directory / "mount/outputs/demo"


@pytest.mark.parametrize(
    "script", ["true", "echo 1 | costage put - $COSTAGE_OUTPUT_DIRECTORY/log.txt"], ids=["no files", "other files"]
)
def test_glob_is_refused_until_the_failed_jobs_directory_is_removed(testbed, mounted_root, tmp_path, script):
    def expand_globs():
        job = run_job(f"{script}; exit 1", tmp_path)
        id_pattern, filesystem = f"[1{job.id}]", fsspec.filesystem("costage")
        pattern = f"/outputs/demo/{id_pattern}/*/count.txt"
        commands = [f"costage cat '{pattern}'"]
        assert [command for command in commands if not run_shell(command).returncode] == []
        for expand in (filesystem.glob, costage.Client().stage):
            with pytest.raises(costage.ConflictError, match=f"job {job.id} is failed"):
                expand(pattern)
        with pytest.raises(costage.ConflictError):
            filesystem.expand_path(f"/outputs/demo/{id_pattern}", recursive=True)
        assert run_shell(f"costage get -r '/outputs/demo/{id_pattern}' {tmp_path}").returncode
        assert run_shell(f"costage rm -r /outputs/demo/{job.id}").returncode == 0
        assert [(each.returncode, each.stdout) for each in map(run_shell, commands)] == [(0, b"1\n")] * len(commands)

    testbed.run_function("east", expand_globs)


def test_job_without_files_refuses_neither_its_own_dataset_nor_an_unrelated_glob(testbed, mounted_root, tmp_path):
    def expand_globs():
        filesystem, pattern = fsspec.filesystem("costage"), "/outputs/demo/*/*/count.txt"
        assert run_job("exit 1", tmp_path, pattern).state == "failed"
        assert filesystem.glob(pattern) == ["/outputs/demo/1/0/count.txt"]
        job = run_job("exit 1", tmp_path)
        filesystem.pipe_file("/outputs/demo/plots/summary", b"text")
        assert filesystem.glob("/outputs/demo/*/summary") == ["/outputs/demo/plots/summary"]
        assert run_shell(f"cat {mounted_root}/*/summary && costage rm -r /outputs/demo/{job.id}").returncode == 0
        assert filesystem.glob(pattern) == ["/outputs/demo/1/0/count.txt"]

    testbed.run_function("east", expand_globs)


@pytest.mark.parametrize(
    "command",
    [
        "cat */0/count.txt",
        "cat $(ls [0-9]*/?/count*.txt)",
        "echo */*/count.txt | xargs cat",
        "find . -name count.txt -exec cat {} +",
        "cp -r $job $TMPDIR/copy",
        "mv $job/*/count.txt plots",
        "mv $job moved",
        f'{sys.executable} -c \'import glob; [open(path, "r+") for path in glob.glob("*/0/count.txt")]\'',
    ],
)
def test_mount_lists_the_files_of_a_failed_job_and_refuses_to_use_them(testbed, mounted_root, tmp_path, command):
    def use_files():
        job = run_job("echo 2 | costage put - $COSTAGE_OUTPUT_DIRECTORY/count.txt; exit 1", tmp_path)
        prefix = f"cd {mounted_root}; job={job.id} TMPDIR={tmp_path}"
        assert run_shell(f"{prefix}; {command}").returncode
        assert run_shell(f"{prefix}; echo $job*/*/*").stdout == f"{job.id}/0/count.txt\n".encode()
        assert run_shell(f"{prefix}; rm -r $job/* && cat */0/count.txt").stdout == b"1\n"

    testbed.run_function("east", use_files)
