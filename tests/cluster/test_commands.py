"""The commands for physicists, run as they would run them."""

import json
import os
import pty
import random
import shlex
import signal
import subprocess
import time

import pytest

from costage.testbed import wait_until
from tests.programs import INTERFACE_TOPOLOGY

CONTENTS = {"a.root": random.Random(0).randbytes(2 * 2**20 + 4), "b c.root": b"abc", "sub/empty.root": b""}


@pytest.fixture(scope="module")
def topology():
    return INTERFACE_TOPOLOGY


@pytest.fixture(scope="module", autouse=True)
def archive(testbed, tmp_path_factory):
    directory = tmp_path_factory.mktemp("archive")
    for name in ("run1", "never-read", "cat", "stage", "get"):
        write_tree(directory / name, CONTENTS)
    testbed.archive_directory(directory, "/data")


@pytest.fixture
def run_costage(testbed, tmp_path):
    def run_costage(command_line, exit_status=0, site="east", **options):
        command = ["costage", *shlex.split(command_line)]
        result = testbed.run_command(site, command, cwd=tmp_path, timeout=90, **options)
        assert result.returncode == exit_status, result.stderr
        assert "Traceback" not in str(result.stderr)
        return result

    return run_costage


@pytest.fixture
def read_json(run_costage):
    return lambda command_line: json.loads(run_costage(f"{command_line} --json").stdout)


def write_tree(directory, contents):
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def list_recalled_paths(testbed, directory):
    return [event["path"] for event in testbed.read_tape_log() if event.get("path", "").startswith(directory)]


def test_whoami(read_json):
    assert read_json("whoami").items() >= {"user": "demo", "site": "east", "role": "user"}.items()


def test_metadata_commands_never_recall(testbed, run_costage, read_json):
    assert run_costage("ls -1").stdout == "/data/\n/outputs/\n"
    assert run_costage("ls /data/never-read").stdout.split()[:4] == ["2.1", "MB", "tape", "/data/never-read/a.root"]
    assert [entry["size"] for entry in read_json("ls -r /data/never-read")] == list(map(len, CONTENTS.values()))
    assert run_costage("ls -1 '/data/never*/?.root'").stdout == "/data/never-read/a.root\n"
    assert "adler32:024d0127" in run_costage("stat 'costage:///data/never-read/b c.root'").stdout
    plan = run_costage("submit /data/never-read --label dry --dry-run -- true").stdout
    assert "recall from tape:  2.1 MB" in plan
    assert "estimated start:" in plan
    assert read_json("queue --all --label dry") == []
    assert list_recalled_paths(testbed, "/data/never-read") == []


@pytest.mark.parametrize(
    ("command_line", "exit_status", "cause"),
    [
        ("run /data/missing -- true", 1, "/data/missing: no such file"),
        ("run '/data/never-read/*.h5' -- true", 1, "no file matches"),
        ("run /data/never-read --site north -- true", 2, "unknown site 'north'"),
        ("run /data/never-read --rate 50 -- true", 2, "invalid rate '50'"),
        ("run /data/never-read --rate 0MB/s -- true", 2, "rate"),
        ("run /data/never-read --workers 0 -- true", 2, "invalid workers 0"),
        ("run /data/never-read --workers 500 --rate 1kB/s -- true", 1, "500"),
        ("run /data/never-read --output ../x -- true", 2, "invalid output"),
        ("run /data/never-read -- ./missing", 2, "./missing does not exist"),
        ("run /data/never-read true", 2, "missing COMMAND"),
        ("run --files-from missing.txt -- true", 2, "missing.txt"),
        ("status 99999", 1, "99999"),
        ("wait --label missing", 1, "no job with the label"),
        ("ls data", 2, "expected an absolute path"),
        ("cat /data/never-read", 1, "is a directory"),
        ("get /data/never-read .", 1, "--recursive"),
        ("put missing /outputs/demo/x", 1, "missing: No such file"),
        ("put - /data/x", 1, "/data/x"),
        ("rm /data/never-read/a.root", 1, "only paths under /outputs/demo/"),
        ("list", 2, "No such command"),
    ],
)
def test_bad_input_gets_one_line_with_the_cause(testbed, run_costage, command_line, exit_status, cause):
    result = run_costage(command_line, exit_status)
    assert cause in result.stderr
    assert (result.stdout, result.stderr.count("\n")) == ("", 1)
    assert list_recalled_paths(testbed, "/data/never-read") == []


def test_cold_cat_says_once_what_it_waits_for(run_costage):
    cold, cached = (run_costage("cat /data/cat/a.root", text=False) for _ in range(2))
    assert cold.stdout == cached.stdout == CONTENTS["a.root"]
    assert b"tape" in cold.stderr
    assert (cold.stderr.count(b"\n"), cached.stderr) == (1, b"")


def test_stage_caches_at_the_site(run_costage, read_json):
    run_costage("stage /data/stage --site west --wait")
    assert "west" in read_json("stat /data/stage/a.root")["sites"]


def test_trees_survive_get_put_and_rm(run_costage, tmp_path):
    start_time = time.monotonic()
    notice_count = run_costage("get -r /data/get first").stderr.count("is not available yet")
    assert notice_count <= 1 + (time.monotonic() - start_time) / 10
    run_costage("put -r first /outputs/demo/tree")
    (tmp_path / "second").mkdir()
    run_costage("get -r /outputs/demo/tree second", site="west")
    assert read_tree(tmp_path / "second/tree") == CONTENTS
    run_costage("rm /outputs/demo/tree/a.root /outputs/demo/tree/sub", 1)
    run_costage("stat /outputs/demo/tree/a.root")
    run_costage("rm -r /outputs/demo/tree")
    run_costage("ls /outputs/demo/tree", 1)


def test_several_sources_and_globs(run_costage, tmp_path):
    write_tree(tmp_path / "in", {"a1": b"1", "a2": b"2", "a[1]": b"3", "sub/a1": b"4"})
    assert "would both be copied" in run_costage("put in/a1 in/sub/a1 /outputs/demo/globs", 2).stderr
    run_costage("put -r in/a1 in/a2 in/a[1] in/sub /outputs/demo/globs")
    assert run_costage("cat /outputs/demo/globs/a? /outputs/demo/globs/a[1]").stdout == "123"
    assert "would both be copied" in run_costage("get /outputs/demo/globs/**/a1 out", 2).stderr
    run_costage("get /outputs/demo/globs/a? /data/run1/b* out")
    assert read_tree(tmp_path / "out") == {"a1": b"1", "a2": b"2", "b c.root": b"abc"}
    run_costage("rm /outputs/demo/globs/a[1] /outputs/demo/globs/*/a1")
    assert run_costage("ls -1h /outputs/demo/globs").stdout == "/outputs/demo/globs/a1\n/outputs/demo/globs/a2\n"


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        (b"#!/bin/sh\r\n", "Windows line endings"),
        (b"\xef\xbb\xbf#!/bin/sh\n", "expected a first line"),
        (b"#! /missing/python -u\n", "interpreter /missing/python in"),
    ],
)
def test_script_that_cannot_start_is_refused_at_submission(run_costage, tmp_path, script, cause):
    (tmp_path / "script").write_bytes(script)
    (tmp_path / "script").chmod(0o755)
    assert cause in run_costage("run /data/never-read -- ./script", 2).stderr


def test_misspelled_placeholder_is_refused_at_submission(run_costage):
    assert "unknown placeholder {filelist}" in run_costage("run /data/never-read -- cat {filelist}", 2).stderr


def test_put_replaces_only_with_overwrite(run_costage, read_json, tmp_path):
    (tmp_path / "result").write_text("first")
    run_costage("put result /outputs/demo/")
    assert len(read_json("stat /outputs/demo/result")["sites"]) == 2
    assert "--overwrite" in run_costage("put result /outputs/demo/result", 1).stderr
    run_costage("put - /outputs/demo/result", 1, input="second")
    assert run_costage("cat /outputs/demo/result").stdout == "first"
    run_costage("put - /outputs/demo/result --overwrite", input="second")
    run_costage("get --no-clobber /outputs/demo/result")
    assert read_tree(tmp_path) == {"result": b"first"}
    run_costage("get /outputs/demo/result")
    assert read_tree(tmp_path) == {"result": b"second"}


def test_terminal_gets_a_progress_bar(run_costage):
    controller, terminal = pty.openpty()
    with open(controller, "rb", buffering=0) as screen, open(terminal, "wb"):
        run_costage("get -r /data/run1 .", stderr=terminal, env={"TERM": "xterm", "COLUMNS": "100"})
        assert b"/2.1 MB" in screen.read(65536)


def test_run_relays_whole_lines_from_the_submitters_directory(run_costage, tmp_path):
    (tmp_path / "name").write_text("world\n")
    script = 'printf "{index} $GREETING "; sleep 0.2; cat name; printf warning >&2'
    result = run_costage(f"run /data/run1 --workers 3 -- sh -c '{script}'", env={"GREETING": "hello"})
    assert sorted(result.stdout.splitlines()) == [f"{index} hello world" for index in range(3)]
    assert result.stderr.splitlines().count("warning") == 3
    assert "defaults: --site east --rate" in result.stderr
    assert "completed" in result.stderr.splitlines()[-1]


def test_outputs_of_one_job_are_the_input_of_the_next(run_costage):
    job_id = int(run_costage("submit /data/run1 --workers 2 --output '*.txt' -- sh -c 'echo {index} > a.txt'").stdout)
    run_costage(f"wait {job_id}")
    script = "xargs costage cat < $COSTAGE_FILE_LIST"
    assert run_costage(f"run /outputs/demo/{job_id} --site west --workers 1 -- sh -c '{script}'").stdout == "0\n1\n"


def test_file_lists_and_dataset_names(run_costage, read_json, tmp_path):
    (tmp_path / "list").write_bytes(b"\xef\xbb\xbf# selection\r\n/data/run1/b c.root\r\n\r\n/data/run1/a.root\r\n")
    run_costage("dataset register muons --files-from list")
    assert [dataset["name"] for dataset in read_json("dataset list")] == ["muons"]
    for dataset in ("muons", "--files-from list"):
        result = run_costage(f"run {dataset} --workers 1 -- sh -c 'cat $COSTAGE_FILE_LIST'")
        assert result.stdout == "/data/run1/a.root\n/data/run1/b c.root\n"
    run_costage("dataset remove muons")
    assert "muons" in run_costage("run muons -- true", 1).stderr


def test_name_makes_submission_idempotent_across_shells(run_costage):
    outputs = {run_costage("submit /data/run1 --name once -- true", env={"SHLVL": level}).stdout for level in "12"}
    assert len(outputs) == 1
    assert "once" in run_costage("submit /data/run1 --name once -- false", 1).stderr
    run_costage("wait once")


def test_retry_reruns_only_failed_shares(run_costage, read_json, tmp_path):
    script = "echo {index} | tee -a $COSTAGE_SUBMIT_DIRECTORY/runs; test {index} = 0 -o -e fixed"
    run_costage(f"run /data/run1 --workers 2 --name flaky --label batch -- sh -c '{script}'", 1)
    assert [job["name"] for job in read_json("queue --all --state failed --label batch")] == ["flaky"]
    assert "exit status 1" in run_costage("why flaky").stdout
    assert run_costage("logs flaky --worker 1 --prefix", site="west").stdout == "[1] 1\n"
    (tmp_path / "fixed").touch()
    run_costage("retry --label batch")
    run_costage("wait --label batch")
    assert sorted((tmp_path / "runs").read_text().split()) == ["0", "1", "1"]


def test_waiting_job_has_a_reason_and_can_be_cancelled(run_costage, read_json):
    for name in ("first", "second"):
        run_costage(f"submit /data/run1 --workers 24 --processes 1 --time 1h --name {name} --label long -- sleep 600")
    wait_until(lambda: "slots" in read_json("status second")["reason"])
    explanation = run_costage("why second").stdout
    assert "24" in explanation.splitlines()[0]
    assert "estimated start" in explanation
    assert [line.split()[1] for line in run_costage("queue --label long").stdout.splitlines()[1:]] == [
        "first",
        "second",
    ]
    assert "timeout" in run_costage("wait second --timeout 0.2s", 1).stderr
    run_costage("cancel --label long")
    assert "cancelled" in run_costage("status first").stdout
    run_costage("wait second", 1)


def test_interrupting_run_cancels_the_job_and_removes_its_copies(testbed, read_json, tmp_path):
    (tmp_path / "analysis.py").touch()
    command = shlex.split("costage run /data/run1 --workers 1 --name interrupted -- sh -c 'echo started; sleep 600'")
    with testbed.start_command("east", command, cwd=tmp_path, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == "started\n"
        os.kill(process.pid, signal.SIGTERM)
        assert process.wait(30) == 1
    assert read_json("status interrupted")["state"] == "cancelled"
    wait_until(lambda: os.listdir(tmp_path) == ["analysis.py"])


def test_bash_completes_remote_paths(testbed):
    script = """
        eval "$(costage completion bash)"
        COMP_WORDS=(costage cat /data/run1/a) COMP_CWORD=2
        _costage_completion costage
        echo "${COMPREPLY[@]}"
    """
    assert testbed.run_command("east", ["bash", "-c", script], check=True).stdout == "/data/run1/a.root\n"


def test_ls_imports_no_slow_library(run_costage):
    report = run_costage("ls /data", env={"PYTHONPROFILEIMPORTTIME": "1"}).stderr
    modules = {line.rpartition("|")[2].strip() for line in report.splitlines()}
    assert modules & {"click", "aiohttp", "asyncio", "cryptography", "numpy", "rich"} == {"click"}


def test_removal_of_a_directory_spares_a_file_with_its_name(run_costage, tmp_path):
    (tmp_path / "result").write_text("1")
    run_costage("put result /outputs/demo/no-directory")
    assert "not a directory" in run_costage("rm -r /outputs/demo/no-directory/", 1).stderr
    assert run_costage("cat /outputs/demo/no-directory").stdout == "1"
