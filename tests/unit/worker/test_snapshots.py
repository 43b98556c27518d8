"""The copy of the submit directory: what it holds, what matches `--output` in it, and when it is removed."""

import asyncio
import mmap
import os
import stat
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest.mock import Mock

import pytest

from costage.broker.snapshots import MIN_SNAPSHOT_AGE, remove_unused_snapshots
from costage.client import snapshots
from costage.model.identity import Identity
from costage.model.jobs import Job, JobSpec, JobState, JobStatus
from costage.model.records import Output
from costage.model.segments import CatalogSegment, Segment, SegmentKind
from costage.model.state import ClusterState
from costage.store.catalog.index import Catalog
from costage.store.names.namespace import Namespace
from costage.worker.directory.outputs import find_outputs
from costage.worker.directory.private_directory import PrivateDirectory
from costage.worker.errors import ShareError
from tests.unit.worker.local_job import LocalJob


@pytest.fixture
def run_task(tmp_path, monkeypatch):
    def run_task(setup_script, pattern, *scripts):
        job = LocalJob(tmp_path, setup_script)
        oversized_names = job.take_snapshot(scripts, [pattern])
        job.run_scripts(scripts, output_globs=(pattern,))
        return job.outputs[0], oversized_names

    for name, value in [("MAX_TOTAL_SIZE", 100), ("MAX_DATA_FILE_SIZE", 10), ("MAX_ENTRY_COUNT", 8)]:
        monkeypatch.setattr(snapshots, name, value)
    return run_task


@pytest.mark.parametrize("pattern", ["*", "**/*.txt", "."])
def test_only_written_files_match(run_task, pattern):
    setup_script = "echo 1 > cuts.txt; echo 2 > old.txt; mkdir many; cd many; touch $(seq -f %g.txt 20)"
    outputs, oversized_names = run_task(setup_script, pattern, "cp cuts.txt a.txt", "ls m*/ | wc -l > old.txt")
    assert (outputs, oversized_names) == ({"a.txt": "1\n", "old.txt": "20\n"}, ["many/"])


@pytest.mark.parametrize(
    ("setup_script", "pattern"),
    [
        ("echo 1 > out/a", "out/a"),
        ("echo 1 > out/a", "out"),
        ("seq 99 > out/a", "*/a"),
        ("cd out; echo 1 > a; touch $(seq 20)", "out/*"),
    ],
)
def test_earlier_result_is_neither_continued_nor_changed(run_task, tmp_path, setup_script, pattern):
    assert run_task(f"mkdir out; {setup_script}", pattern, "echo new >> out/a")[0] == {"out/a": "new\n"}
    assert "new" not in (tmp_path / "source/out/a").read_text()


def test_append_to_a_copied_file_fails_the_task(run_task):
    with pytest.raises(ShareError, match="remove that file"):
        run_task("echo old > sums.txt", "*.txt", "echo new >> sums.txt")


def test_named_files_and_code_come_first_and_the_rest_is_used_in_place(run_task):
    setup_script = "seq 15 | tee table lib.so data; seq 50 > big.py; ln -s table link"
    assert run_task(setup_script, "out", "cat table link d* b* | wc -l > out") == ({"out": "95\n"}, ["big.py", "data"])


def test_snapshots_are_private_and_not_listed():
    path = "/outputs/.snapshots/ada/1"
    Identity("ada", ("compute.create",)).require_write(path)
    assert Identity("ada").can_read(path) and not Identity("ada").can_stat("/outputs/.snapshots")
    assert not Identity("bob").can_read(path) and not Identity("ada", ("storage.read:/data",)).can_read(path)


def test_snapshot_is_removed_once_no_job_can_run_with_it(tmp_path):
    state, now = ClusterState(), MIN_SNAPSHOT_AGE + 10
    namespace = Namespace(Catalog(tmp_path / "catalog"), state)
    jobs = {}
    for index, name in enumerate(["queued", "failed", "completed", "unused", "new"]):
        state.apply(
            Output(path := f"/outputs/.snapshots/ada/{name}", index, 1, index, "", "ada", now * (name == "new"))
        )
        job = Job(index, "ada", JobSpec(()), "east", 1, 1.0, 1.0, (), 0, 0.0, snapshot_path=path)
        jobs[name] = job, JobStatus(index, JobState(name) if index < 3 else JobState.COMPLETED, ended_at=1.0)
    for record in (*jobs["queued"], *jobs["completed"], segment := CatalogSegment("id", 0, 0, kind=SegmentKind.JOBS)):
        state.apply(record)
    namespace.catalog.load_segment(segment, Segment(jobs=(jobs["failed"],)))
    runner = Mock(follower=Mock(state=state, namespace=namespace), get_time=lambda: now)
    runner.apply_changes = lambda changes: list(map(state.apply, changes))
    asyncio.run(remove_unused_snapshots(runner))
    assert {path.rpartition("/")[2] for path in state.outputs} == {"queued", "failed", "new"}
    assert sorted(call.args[0] for call in runner.core.context.delete_replicas.call_args_list) == [2, 3]


@pytest.mark.parametrize(
    "script",
    [
        "echo 9 > a; echo 9 >> d/b; mkdir -p new/d; touch new/d/c d/c",
        "rm -r a d link",
        "mv a c; mv d/b a; mv c d/b",
        "chmod +x a; chmod 700 d; touch d/b",
        "rm -r d a; ln -s $SOURCE/d d; mkdir a; ln -sf kept link",
        "mv d e; ln a d",
    ],
)
def test_next_task_gets_the_snapshot_again_without_a_copy_of_unchanged_files(tmp_path, script):
    def describe_tree(path):
        command = "find . -printf '%p %M %l\\n' -type f -printf '%p %T@ %n\\n' -exec md5sum {} + | sort"
        return subprocess.check_output(["sh", "-c", command], cwd=path)

    (source := tmp_path / "source").mkdir()
    setup_script = "mkdir d; echo 1 > a; echo 2 > d/b; echo 3 > kept; ln -s a link; touch -d yesterday a d/b"
    subprocess.run(["sh", "-ec", setup_script], cwd=source, check=True)
    snapshot = snapshots.SnapshotBuilder(str(source), [], ["out"]).build_snapshot()
    directory = PrivateDirectory(tmp_path / "work", snapshot, str(source))
    expected_tree, kept_status = describe_tree(source), (directory.path / "kept").stat()
    subprocess.run(["sh", "-ec", f"SOURCE={source}; {script}"], cwd=directory.path, check=True)
    directory.restore_snapshot()
    assert describe_tree(directory.path) == describe_tree(source) == expected_tree
    assert (directory.path / "kept").stat().st_ctime_ns == kept_status.st_ctime_ns
    assert find_outputs(directory.path, ["*"], directory.is_unchanged, may_be_empty=True) == []


def test_update_through_a_mapping_counts_on_tmpfs(tmp_path):
    (source := tmp_path / "source").mkdir()
    (source / "counts").write_bytes(b"0")
    os.utime(source / "counts", (0, 0))
    snapshot = snapshots.SnapshotBuilder(str(source), [], []).build_snapshot()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as root:
        directory = PrivateDirectory(Path(root, "work"), snapshot, str(source))
        with open(directory.path / "counts", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] += 1
        assert directory.list_changes().written_names == ["counts"]
        directory.restore_snapshot()
        assert (directory.path / "counts").read_bytes() == b"0"


def test_linked_input_that_matches_the_output_glob_is_copied_or_reported(run_task):
    setup_script = "echo 9 > ../small; seq 99 > ../large; ln -s ../small scale.txt; ln -s ../large table.txt"
    assert run_task(setup_script, "*.txt", "cat scale.txt > sum.txt") == ({"sum.txt": "9\n"}, ["table.txt"])


def test_output_directory_keeps_its_subdirectories_without_their_files(run_task):
    setup_script = "mkdir -p out/plots/pdf out/.logs; echo old | tee out/plots/pdf/a > out/.logs/a"
    outputs, _ = run_task(setup_script, "out", "echo new | tee -a out/plots/pdf/a >> out/.logs/a")
    assert outputs == {"out/plots/pdf/a": "new\n", "out/.logs/a": "new\n"}


@pytest.mark.parametrize(
    "command",
    [
        ["env", "{root}/source/analysis", "1"],
        ["sh", "-c", "{root}/source/analysis 1"],
        ["{root}/alias/analysis", "1"],
        ["../source/analysis", "1"],
        ["analysis", "1"],
        ["sh", "-c", 'cut -c 6-14 "$0" | tail -1 | sed "s/$/ 1/"', "{root}/source/analysis"],
        ["sh", "-c", 'echo submitted $(cat "${0#*=}")', "--cuts=../cuts"],
    ],
)
def test_every_path_to_a_script_runs_its_submitted_version(tmp_path, capfd, command):
    (source := tmp_path / "source").mkdir()
    (tmp_path / "alias").symlink_to(source)
    (tmp_path / "cuts").write_text("1")
    (script := source / "analysis").write_text("#!/bin/sh\necho submitted $1")
    script.chmod(0o755)
    command = [argument.replace("{root}", str(tmp_path)) for argument in command]
    job = LocalJob(tmp_path)
    job.take_snapshot(command, ["out"])
    script.write_text("#!/bin/sh\necho edited $1")
    job.environment["PATH"] = f"{tmp_path}/alias:/usr/bin:/bin"
    job.run_tasks(command, [0], optional_output_globs=("out",))
    assert capfd.readouterr().out == "submitted 1\n"


@pytest.mark.parametrize(
    "script",
    [
        "read sum < sum.txt; echo $((sum + 1)) > sum.txt",
        "read sum < sum.txt; echo $((sum + 1)) 1<> sum.txt",
        "(echo header; cat sum.txt) > new; mv new sum.txt",
    ],
)
def test_update_of_a_copied_match_fails_the_task(run_task, script):
    with pytest.raises(ShareError, match="remove that file"):
        run_task("echo 5 > sum.txt", "*.txt", script)


@pytest.mark.parametrize(
    "script", ["echo 7 > sum.txt; cat sum.txt", "rm sum.txt; echo 7 > sum.txt", "echo 7 1<> sum.txt"]
)
def test_copied_match_may_be_replaced_unread(run_task, script):
    assert run_task("echo 5 > sum.txt", "*.txt", script)[0] == {"sum.txt": "7\n"}


@pytest.mark.parametrize(
    ("pattern", "expected_name"),
    [("latest/*.txt", "latest/a.txt"), ("l*", "latest/a.txt"), ("*", "run/a.txt"), ("*/*.txt", "run/a.txt")],
)
def test_match_below_an_internal_link_is_saved_once(run_task, pattern, expected_name):
    setup_script = "mkdir run; echo old > run/old.txt; ln -s run latest; ln -s . self"
    assert run_task(setup_script, pattern, "echo new > latest/a.txt")[0] == {expected_name: "new\n"}


@pytest.mark.parametrize("pattern", ["*", "p*", "*/pdf"])
def test_file_below_a_matching_linked_directory_fails_the_task(run_task, pattern):
    script = "sleep 0.05; echo 1 > page; echo 1 > plots/pdf/a"
    with pytest.raises(ShareError, match="'plots/pdf/a' cannot be saved"):
        run_task("mkdir -p ../shared/pdf; ln -s ../shared plots", pattern, script)


@pytest.mark.parametrize(
    ("argument", "original_name"),
    [
        ("../new", "new"),
        ("d/../../new", "new"),
        ("{source}/new", "source/new"),
        ("{source}/log", "source/log"),
        ("d/../out", None),
        ("{source}/out", None),
    ],
)
def test_argument_names_the_original_unless_it_is_an_output_or_has_copied_data(tmp_path, argument, original_name):
    job = LocalJob(tmp_path, "mkdir d; touch log")
    command = ["sh", "-c", "printf text > $0", argument.format(source=job.source)]
    job.run_tasks(command, [0], optional_output_globs=("out",))
    assert job.outputs[0] == ({} if original_name else {"out": "text"})
    assert not original_name or (tmp_path / original_name).read_text() == "text"


@pytest.mark.parametrize("script", ["seq 2 > sum.txt", "seq 2 > new; mv new sum.txt", "rm sum.txt; seq 2 >> sum.txt"])
def test_rewritten_output_may_begin_with_the_copied_content(run_task, script):
    assert run_task("seq 1 > sum.txt", "*.txt", script)[0] == {"sum.txt": "1\n2\n"}


@pytest.mark.parametrize("script", ["chmod g+w *", "touch *", "cat *; ln trial.txt link"])
def test_change_of_only_metadata_makes_no_output(run_task, script):
    assert run_task("seq 1 > trial.txt", "*.txt", f"echo 2 > own.txt; {script}")[0] == {"own.txt": "2\n"}


@pytest.mark.parametrize(
    "script",
    [
        f"""{sys.executable} -c 'import numpy; numpy.memmap("trial.txt")[0] += 1'""",
        "sed -i s/absent// trial.txt",
        "touch -m trial.txt",
        "seq 1 1<> trial.txt",
    ],
    ids=["mapping", "equal bytes", "modification time", "equal bytes in place"],
)
def test_inconspicuous_update_of_a_copied_match_fails_the_task(run_task, script):
    with pytest.raises(ShareError, match="every task would repeat"):
        run_task("seq 1 > trial.txt", "*.txt", script)


@pytest.mark.parametrize("setup_script", ["seq 1 > trial.txt", "seq 99 > trial.txt"], ids=["copied", "linked"])
@pytest.mark.parametrize("program", ["mv", "ln"])
def test_renamed_trial_result_is_no_output(run_task, setup_script, program):
    script = f"echo 2 > own.txt; mkdir out; {program} *.txt out"
    assert run_task(f"{setup_script}; echo 2 > own.txt; touch -d yesterday *", "out/*", script)[0] == {
        "out/own.txt": "2\n"
    }


def test_copied_file_may_be_moved_into_an_output_and_extended(run_task):
    script = "mv parameters report; echo sum=1 >> report"
    assert run_task("echo cut=1 > parameters", "report", script)[0] == {"report": "cut=1\nsum=1\n"}


def test_rewritten_trial_result_may_be_renamed(run_task):
    assert run_task("seq 1 > sum", "out/*", "seq 2 > sum; mkdir out; mv sum out")[0] == {"out/sum": "1\n2\n"}


def test_mount_point_is_linked_and_not_listed(tmp_path, monkeypatch):
    job = LocalJob(tmp_path, "mkdir mounted plain; touch mounted/a plain/b")
    monkeypatch.setattr("os.path.ismount", lambda path: str(path).endswith("/mounted"))
    entries = snapshots.SnapshotBuilder(str(job.source), [], ["out"]).build_snapshot().entries
    file_types = {entry.name: stat.S_IFMT(entry.mode) for entry in entries}
    assert file_types == {b"mounted": stat.S_IFLNK, b"plain": stat.S_IFDIR, b"plain/b": stat.S_IFREG}
