"""Without `--output`, each task runs in its own copy of the submit directory, and its changes return."""

import contextlib
import itertools
import os
import subprocess
import sys

import pytest

from costage.client import snapshots
from costage.worker.directory import private_directory
from costage.worker.errors import ShareError
from costage.worker.process.reaper import CommandReply
from tests.unit.worker.local_job import LocalJob, read_tree, run_command

LARGE_TEXT = "".join(f"{number}\n" for number in range(1, 100))


@pytest.fixture(autouse=True)
def limit_file_size(monkeypatch):
    """The output of `seq 99` is linked, unless the command names its file."""
    monkeypatch.setattr(snapshots, "MAX_DATA_FILE_SIZE", 100)


def list_versions(name, *texts):
    return {f"costage-7/{index}/{name}": text for index, text in enumerate(texts)}


CASES = {
    "own names": ("", "mkdir out; echo {index} > out/{index}", {"out/0": "0\n", "out/1": "1\n"}),
    "one name": ("", "echo {index} > h", list_versions("h", "0\n", "1\n")),
    "equal bytes": ("", "echo 5 > h", list_versions("h", "5\n", "5\n")),
    "empty files": ("", "touch done", list_versions("done", "", "")),
    "older file": (
        "echo old > h",
        "echo {index} > h",
        list_versions("h", "0\n", "1\n") | {"costage-7.before/h": "old\n"},
    ),
    "older file with one task's bytes": (
        "echo 0 > h; touch -d yesterday h",
        "echo {index} > h",
        list_versions("h", "0\n", "1\n") | {"costage-7.before/h": "0\n"},
    ),
    "one writer of an older file": (
        "echo old > h",
        "test {index} = 1 || echo new >> h",
        {"h": "old\nnew\n", "costage-7.before/h": "old\n"},
    ),
    "scratch file": ("", "echo {index} > s; cat s > {index}; rm s", {"0": "0\n", "1": "1\n"}),
    "removal": ("mkdir d; echo 1 > d/a", "rm -r d", {"costage-7.before/d/a": "1\n"}),
    "rename": ("echo 1 > a", "mv a a{index}", {"a0": "1\n", "a1": "1\n", "costage-7.before/a": "1\n"}),
    "removal after a write": (
        "echo old > h",
        "if test {index} = 0; then echo new > h; else rm h; fi",
        {"h": "new\n", "costage-7.before/h": "old\n"},
    ),
    "write after a removal": (
        "echo old > h",
        "if test {index} = 1; then echo new > h; else rm h; fi",
        {"h": "new\n", "costage-7.before/h": "old\n"},
    ),
    "file to directory": (
        "echo old > d",
        "rm d; mkdir d; echo 1 > d/{index}",
        {"d/0": "1\n", "d/1": "1\n", "costage-7.before/d": "old\n"},
    ),
    "directory to file": (
        "mkdir d; echo old > d/a",
        "test {index} = 1 || { rm -r d; echo new > d; }",
        {"d": "new\n", "costage-7.before/d/a": "old\n"},
    ),
    "file and directory": (
        "",
        "if test {index} = 0; then echo 0 > d; else mkdir d; echo 1 > d/a; fi",
        {"d": "0\n", "costage-7/1/d/a": "1\n"},
    ),
    "directory and file": (
        "",
        "if test {index} = 1; then echo 1 > d; else mkdir d; echo 0 > d/a; fi",
        {"d/a": "0\n", "costage-7/1/d": "1\n"},
    ),
    "mode and links of a script": ("echo true > s", "chmod +x s; ./s; ln s t; rm t", {"s": "true\n"}),
    "read-only directory": ("", "mkdir {index}; echo 1 > {index}/a; chmod 500 {index}", {"0/a": "1\n", "1/a": "1\n"}),
    "named pipe": ("", "mkfifo pipe", {}),
    "absolute link": (
        "",
        "echo 1 > {index}; ln -s $PWD/{index} l{index}",
        dict.fromkeys(["0", "1", "l0", "l1"], "1\n"),
    ),
    "name that is not UTF-8": ("", r"echo 1 > $(printf '\351'){index}", {"\udce90": "1\n", "\udce91": "1\n"}),
    "large results of an earlier job": (
        "seq 99 | tee h0 > h1",
        "rm h{index}*; echo {index} > h{index}",
        {"h0": "0\n", "h1": "1\n", "costage-7.before/h0": LARGE_TEXT, "costage-7.before/h1": LARGE_TEXT},
    ),
    "renamed large file": (
        "seq 99 > large",
        "test {index} = 0 || mv l* moved",
        {"moved": LARGE_TEXT, "costage-7.before/large": LARGE_TEXT},
    ),
    "large file that each task extends": (
        "seq 99 > large",
        "name=$(ls -d l*); (cat $name; echo {index}) > new; mv new $name",
        list_versions("large", f"{LARGE_TEXT}0\n", f"{LARGE_TEXT}1\n") | {"costage-7.before/large": LARGE_TEXT},
    ),
    "large file that each task removes": (
        "seq 99 > large",
        "cat l* > {index}; rm l*",
        dict.fromkeys(["0", "1", "costage-7.before/large"], LARGE_TEXT),
    ),
    "copied link to a large file": (
        "seq 99 > large",
        "cp -P l* {index}",
        dict.fromkeys(["0", "1", "large"], LARGE_TEXT),
    ),
    "linked directory": ("mkdir .cache", "echo {index} >> .cache/rows", {".cache/rows": "0\n1\n"}),
    "results of another cluster's job": (
        "mkdir costage-7; echo old > costage-7/h",
        "echo {index} > h",
        {"costage-7/h": "old\n", "costage-7_2/0/h": "0\n", "costage-7_2/1/h": "1\n"},
    ),
    "bytecode": ("echo pass > m.py", f"{sys.executable} -c 'import m'", {"m.py": "pass\n"}),
}


@pytest.mark.parametrize("case", CASES)
def test_submit_directory_gets_each_tasks_changes(tmp_path, case):
    setup_script, script, expected_files = CASES[case]
    job = LocalJob(tmp_path, setup_script)
    assert job.run_tasks(script) == expected_files
    has_versions = any(name.startswith(("costage-7/1", "costage-7_2/")) for name in expected_files)
    assert list(job.notices) == ["versions_kept"] * has_versions
    assert {path.name for path in job.state_directory.glob("*")} <= {"ledger"}


def test_job_without_changes_leaves_nothing(tmp_path):
    job = LocalJob(tmp_path, "echo 1 > a")
    job.run_tasks("cat a")
    assert os.listdir(job.source) == ["a"]


def test_each_task_has_an_empty_temporary_directory(tmp_path):
    job = LocalJob(tmp_path)
    job.environment["TMP"] = "/tmp"
    files = job.run_tasks("ls -A $TMPDIR > list{index}; test $TMP = $TMPDIR; touch $TMP/a; printf $TMP > path{index}")
    assert files["list0"] == files["list1"] == "" and files["path0"] != files["path1"]
    assert not os.path.exists(files["path0"]) and not os.path.exists(files["path1"])


def test_neighbors_of_the_submit_directory_are_read_and_written(tmp_path):
    job = LocalJob(tmp_path, "echo 5 > ../scale")
    program = "import pathlib; print((pathlib.Path.cwd().parent / 'scale').read_text(), end='')"
    files = job.run_tasks(f'mkdir -p ../out; {sys.executable} -c "{program}" > ../out/{{index}}; echo {{index}} > ../h')
    assert read_tree(tmp_path / "out") == {"0": "5\n", "1": "5\n"} and not (tmp_path / "h").exists()
    assert files == list_versions("_parent/h", "0\n", "1\n")


@pytest.mark.parametrize("name", ["source", "my analysis"])
@pytest.mark.parametrize(
    "command",
    [
        ["sh", "-c", 'echo {index} > "$0"', "{source}/h"],
        ["sh", "-c", 'echo {index} > "${0#*=}h"', "--directory={source}/"],
        ["sh", "-c", 'echo {index} > "${0#*,}"', "{source}/a,{source}/h"],
        ["sh", "-c", "cd '{source}'; echo {index} > h"],
        ["sh", "-c", 'echo {index} >"{source}/h"'],
        ["sh", "-c", 'echo {index} > "$0"', "../{name}/h"],
    ],
)
def test_argument_that_names_the_submit_directory_points_at_the_copy(tmp_path, command, name):
    job = LocalJob(tmp_path, name=name)
    command = [argument.replace("{source}", str(job.source)).replace("{name}", name) for argument in command]
    assert job.run_tasks(command) == list_versions("h", "0\n", "1\n")


@pytest.mark.parametrize("root_name", ["source", "alias"])
@pytest.mark.parametrize("output_globs", [(), ("*",)])
def test_script_that_begins_with_a_path_keeps_its_other_words(tmp_path, capfd, root_name, output_globs):
    job = LocalJob(tmp_path, "printf '#!/bin/sh\\necho $@' > run; chmod +x run; ln -s source ../alias")
    job.run_tasks(f"{tmp_path}/{root_name}/run https://host ../../x", [0], optional_output_globs=output_globs)
    assert capfd.readouterr().out == "https://host ../../x\n"


def test_directory_whose_name_extends_that_of_the_submit_directory_is_left_alone(tmp_path):
    job = LocalJob(tmp_path, "mkdir ../source2")
    assert job.run_tasks(f"echo {{index}} >> {job.source}2/rows") == {}
    assert (tmp_path / "source2/rows").read_text() == "0\n1\n"


def test_all_supervisors_and_attempts_of_a_launch_use_one_copy_and_a_retry_takes_another(tmp_path):
    job = LocalJob(tmp_path, "echo 1 > version")
    job.run_tasks("cp version {index}", [0], task_count=4)
    (job.source / "version").write_text("2\n")
    job.run_tasks("cp version {index}", [1], task_count=4)
    job.run_tasks("cp version {index}", [2], task_count=4, attempt=1)
    files = job.run_tasks("cp version {index}", [3], task_count=4, attempt=2, retry_id="retry")
    assert [files[str(index)] for index in range(4)] == ["1\n", "1\n", "1\n", "2\n"]


def test_copy_of_a_retry_lacks_the_jobs_own_changes(tmp_path):
    job = LocalJob(tmp_path, "echo old > rows; mkdir d; echo 1 > d/a")
    script = "names=$(find . | sort); echo $names > list{index}; mkdir out; rm -r d; echo {index} | tee -a rows >> new"
    job.run_tasks(script, [0])
    files = job.run_tasks(script, [1], attempt=1, retry_id="retry")
    assert files.pop("list0") == files.pop("list1")
    expected_files = list_versions("rows", "old\n0\n", "old\n1\n") | list_versions("new", "0\n", "1\n")
    assert files == expected_files | {"costage-7.before/rows": "old\n", "costage-7.before/d/a": "1\n"}


def test_retry_uses_a_file_that_the_user_has_put_under_a_vacated_name(tmp_path):
    job, script = LocalJob(tmp_path, "echo old > cuts"), "mv cuts {index}"
    job.run_tasks(script, [0])
    (job.source / "cuts").write_text("corrected\n")
    assert job.run_tasks(script, [1], attempt=1, retry_id="retry")["1"] == "corrected\n"


def test_write_that_changes_no_timestamp_returns(tmp_path, monkeypatch):
    monkeypatch.setattr(private_directory, "_get_version", lambda status: (status.st_ino, status.st_size))
    job = LocalJob(tmp_path, "echo 5 > count")
    assert job.run_tasks("echo 6 > count", [0])["count"] == "6\n"


def test_removed_neighbor_moves_away_and_the_next_task_gets_its_link_again(tmp_path):
    job = LocalJob(tmp_path, "echo old > ../flag")
    assert job.run_tasks("test -L ../flag; rm ../flag") == {"costage-7.before/_parent/flag": "old\n"}


def test_failed_run_stays_aside_and_a_running_one_can_be_watched(tmp_path):
    job = LocalJob(tmp_path, "echo old > rows")
    with pytest.raises(ShareError, match=f"exit status 3; its files are in {job.state_directory}/0.0$"):
        job.run_tasks(f"echo new >> rows; cp $(echo {tmp_path}/s*ce)/.costage-*/*/0.0/rows seen; exit 3")
    assert read_tree(job.source) == {"rows": "old\n"}
    assert read_tree(job.state_directory / "0.0") == dict.fromkeys(["rows", "seen"], "old\nnew\n")


@pytest.mark.parametrize("is_returned_first", [False, True])
def test_run_of_a_superseded_attempt_does_not_count(tmp_path, is_returned_first):
    job, script = LocalJob(tmp_path), "echo row >> rows; echo > $$.log"
    old_runner = job.create_runner(script)
    old_task = job.start_task(old_runner, 0)
    if is_returned_first:
        job.commit_task(old_task)
    files = job.run_tasks(script, [0], attempt=1)
    with pytest.raises(ShareError, match="started the task"):
        job.start_task(old_runner, 0) if is_returned_first else job.commit_task(old_task)
    assert read_tree(job.source) == files and files["rows"] == "row\n" and len(files) == 2
    assert (job.state_directory / "0.0/rows").read_text() == "row\n"


def test_returned_files_of_an_excluded_task_are_withdrawn(tmp_path):
    job, script = LocalJob(tmp_path, "echo old > 0"), "echo new > {index}"
    job.run_tasks(script, [0])
    assert job.run_tasks(script, [1], attempt=1, retry_id="retry", excluded_tasks=(0,)) == {"0": "old\n", "1": "new\n"}


@pytest.mark.parametrize("order", sorted(set(itertools.permutations([7, 7, 8, 8, 9, 9])))[:30])
def test_jobs_of_one_directory_keep_their_own_versions(tmp_path, monkeypatch, order):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    jobs, tasks = {job_id: LocalJob(tmp_path, job_id=job_id) for job_id in set(order)}, []
    for position, job_id in enumerate(order):
        runner = jobs[job_id].create_runner(f"echo {job_id} {{index}} > h")
        tasks.append(jobs[job_id].start_task(runner, order[:position].count(job_id)))
    for job_id, task in zip(order, tasks, strict=True):
        jobs[job_id].commit_task(task)
    expected_files = {f"costage-{job_id}/{index}/h": f"{job_id} {index}\n" for job_id in jobs for index in (0, 1)}
    assert read_tree(jobs[7].source) == expected_files


def test_rerun_withdraws_no_file_of_another_job(tmp_path):
    job = LocalJob(tmp_path)
    job.run_tasks("echo withdrawn > h", [0])
    LocalJob(tmp_path, job_id=8).run_tasks("echo other > h", [0], task_count=1)
    assert job.run_tasks("true", [0], attempt=1) == {"h": "other\n"}


@pytest.mark.parametrize("change", ["echo trial > h", "rm h; echo trial > h"])
def test_file_that_replaces_a_returned_one_does_not_become_its_version(tmp_path, change):
    job, script = LocalJob(tmp_path), "echo {index} > h; touch -d yesterday h"
    job.run_tasks(script, [0])
    subprocess.run(["sh", "-ec", change], cwd=job.source, check=True)
    assert job.run_tasks(script, [1]) == {"costage-7.before/h": "trial\n", "costage-7/1/h": "1\n"}
    assert "'h' changed while the job ran" in job.notices["files_replaced"]


@pytest.mark.parametrize(("change", "is_missing"), [("rm h", True), ("echo trial > h", True), ("chmod 600 h", False)])
def test_notice_names_a_version_that_the_user_has_removed(tmp_path, change, is_missing):
    job, script = LocalJob(tmp_path), "echo {index} > h; touch -d yesterday h"
    job.run_tasks(script, [0])
    subprocess.run(["sh", "-ec", change], cwd=job.source, check=True)
    job.run_tasks(script, [1], attempt=1, retry_id="retry")
    assert ("'costage-7/0/h'" in job.notices.get("versions_missing", "")) == is_missing


def test_running_task_reads_the_original_of_a_large_file_that_another_task_has_replaced(tmp_path):
    def commit_other_task_first(request, run_index):
        job.run_tasks("name=$(ls -d l*); rm $name; echo new > $name", [0])
        return run_command(request, run_index)

    job = LocalJob(tmp_path, "seq 99 > large")
    job.commit_task(job.start_task(job.create_runner("cat l* > seen"), 1, run_command=commit_other_task_first))
    assert read_tree(job.source) == {"large": "new\n", "seen": LARGE_TEXT, "costage-7.before/large": LARGE_TEXT}


@pytest.mark.parametrize("setup_script", ["touch $(seq 8)", "mkdir logs; cd logs; touch $(seq 6)"])
def test_small_directory_is_private_however_many_other_files_there_are(tmp_path, monkeypatch, setup_script):
    monkeypatch.setattr(snapshots, "MAX_ENTRY_COUNT", 8)
    job = LocalJob(tmp_path, f"mkdir results; touch results/old; {setup_script}")
    files = job.run_tasks("cd r*; echo {index} > h")
    assert {name: text for name, text in files.items() if text} == list_versions("results/h", "0\n", "1\n")


@pytest.mark.parametrize(("name", "method_name"), [("out/h", "_add_file"), ("out", "_list_children")])
def test_path_that_vanishes_during_the_copy_becomes_no_link(tmp_path, monkeypatch, name, method_name):
    def remove_path_first(builder, path, *arguments):
        if str(path) == name:
            subprocess.run(["rm", "-r", job.source / name], check=True)
        return method(builder, path, *arguments)

    job, method = LocalJob(tmp_path, "mkdir out; touch out/h"), getattr(snapshots.SnapshotBuilder, method_name)
    monkeypatch.setattr(snapshots.SnapshotBuilder, method_name, remove_path_first)
    assert job.run_tasks("mkdir -p out; echo {index} > out/h") == list_versions("out/h", "0\n", "1\n")


def test_edit_during_the_job_is_kept_with_a_notice(tmp_path):
    job = LocalJob(tmp_path, "echo old > notes; touch -d yesterday notes")
    task = job.start_task(job.create_runner("echo task >> notes"), 0)
    (job.source / "notes").write_text("edited\n")
    job.commit_task(task)
    assert read_tree(job.source) == {"notes": "old\ntask\n", "costage-7.before/notes": "edited\n"}
    assert "'notes' changed while the job ran" in job.notices["files_replaced"]


@pytest.mark.parametrize("output_globs", [(), ("h",)])
@pytest.mark.parametrize(
    "change", ["echo 1 >> $(ls l*)", "seq 99 | tr 1 2 > new; mv new $(readlink l*)", "echo 1 > $(ls l*)"]
)
def test_task_fails_if_a_linked_file_changes(tmp_path, change, output_globs):
    job = LocalJob(tmp_path, "seq 99 > large; touch -d yesterday large")
    job.take_snapshot([], output_globs)
    with pytest.raises(ShareError, match="'large' has changed") as caught:
        job.run_tasks(f"echo 1 > h; {change}", output_globs=output_globs)
    assert caught.value.reason_code == "input_changed" and not job.outputs and not (job.source / "h").exists()


@pytest.mark.parametrize("records_accesses", [True, False])
@pytest.mark.parametrize(
    ("script", "uses_link"),
    [
        ("ls", False),
        ("cat large", True),
        ("cat {source}/large", True),
        ("mv large l; cat l", True),
        ("cp -P l* c", True),
    ],
)
def test_edit_of_a_linked_file_fails_each_task_that_may_have_used_it(
    tmp_path, monkeypatch, script, uses_link, records_accesses
):
    job = LocalJob(
        tmp_path, "seq 99 > large; touch -d yesterday large; cd ..; ln -s . link; touch -had @0 link; ls link/"
    )
    if not records_accesses:
        monkeypatch.setattr(private_directory, "_records_link_accesses", lambda _: False)
    is_unused = not uses_link and records_accesses and (tmp_path / "link").lstat().st_atime > 0
    job.take_snapshot([], ["h"])
    # The second task reuses the directory in which the first has followed the link.
    script = f"if test {{index}} = 0; then cat large; else {script.replace('{source}', str(job.source))}; fi > h"
    runner = job.create_runner(script, output_globs=("h",))
    job.commit_task(job.start_task(runner, 0))
    (job.source / "large").write_text(LARGE_TEXT.replace("1", "2"))
    with contextlib.nullcontext() if is_unused else pytest.raises(ShareError, match="'large' has changed"):
        job.commit_task(job.start_task(runner, 1))
    assert (1 in job.outputs) == is_unused


@pytest.mark.parametrize(
    ("scripts", "expected_files"),
    [
        (["echo 1 >> h", "echo 2 >> h", "true", "echo 3 >> h"], {"h": "1\n2\n3\n"}),
        (["echo 1 > h", "touch h; : >> h; chmod 600 h"], {"h": "1\n"}),
        (["touch h", "echo 1 > h"], {"h": "1\n"}),
        (["echo 1 > s; rm s", "echo 2 > s; rm s"], {}),
        (["echo 1 > h", "echo 2 > h"], {"costage-7/0.0/h": "1\n", "costage-7/0/h": "2\n"}),
        (["echo 1 > h", "echo 1 > h"], {"costage-7/0.0/h": "1\n", "costage-7/0/h": "1\n"}),
        (["printf 1 > h", "printf 12 > h"], {"costage-7/0.0/h": "1", "costage-7/0/h": "12"}),
        (["echo 1 > h", "echo 2 1<> h"], {"costage-7/0.0/h": "1\n", "costage-7/0/h": "2\n"}),
        (["echo 1 > h", "rm h", "echo 3 > h"], {"costage-7/0.0/h": "1\n", "costage-7/0/h": "3\n"}),
        (["mkdir d; echo 1 > d/h", "rm -r d"], {"costage-7/0.0/d/h": "1\n"}),
        (["echo 1 > h", "echo 2 >> h", "echo 3 > n; mv n h"], {"costage-7/0.1/h": "1\n2\n", "costage-7/0/h": "3\n"}),
        (["echo 1 > ../h", "echo 2 > ../h"], {"costage-7/0.0/_parent/h": "1\n", "costage-7/0/_parent/h": "2\n"}),
    ],
)
def test_each_run_of_a_file_command_keeps_its_version(tmp_path, scripts, expected_files):
    assert LocalJob(tmp_path).run_scripts(scripts) == expected_files


def test_earlier_version_of_an_incomplete_file_is_marked_too(tmp_path):
    def leave_file_open(request, run_index):
        run_command(request, run_index)
        return CommandReply(killed_names=["sh"], incomplete_paths=[os.fsencode(f"{request.directory}/h")])

    job = LocalJob(tmp_path)
    job.commit_task(job.start_task(job.create_runner(": {file}; echo $RUN > h"), 0, 2, leave_file_open))
    assert read_tree(job.source) == {"costage-7/0.0/h.incomplete": "0\n", "costage-7/0/h.incomplete": "1\n"}


def test_shared_directory_is_the_submit_directory(tmp_path):
    job = LocalJob(tmp_path)
    assert job.run_tasks("echo {index} >> rows", uses_shared_directory=True) == {"rows": "0\n1\n"}
    assert os.listdir(job.source) == ["rows"]


def run_without_privileges(tmp_path, statement):
    program = "import pathlib; from tests.unit.worker.local_job import LocalJob; "
    program += f"LocalJob(pathlib.Path({str(tmp_path)!r})).{statement}"
    prefix = [] if os.geteuid() else ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    return subprocess.run([*prefix, sys.executable, "-c", program], capture_output=True, text=True).stderr


def test_read_only_submit_directory_fails_only_a_task_with_changes(tmp_path):
    LocalJob(tmp_path, "echo 1 > a; chmod 555 .")
    assert run_without_privileges(tmp_path, "run_tasks('cp a b; rm b')") == ""
    assert "is read-only; its files are in" in run_without_privileges(tmp_path, "run_tasks('cp a b')")


def test_return_that_fails_halfway_is_undone(tmp_path):
    job = LocalJob(tmp_path, "echo old > a; mkdir z; chmod 555 z")
    error = run_without_privileges(tmp_path, "run_tasks('echo new | tee a b > z/c')")
    assert "cannot return its files" in error and read_tree(job.source) == {"a": "old\n"}
    assert read_tree(job.state_directory / "0.0") == dict.fromkeys(["a", "b", "z/c"], "new\n")
