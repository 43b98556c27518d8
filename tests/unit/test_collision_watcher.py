"""Which files of the submit directory count as overwritten by several tasks."""

import os

import msgspec
import pytest

from costage.agent.compute.directories import _fail_colliding_shares, read_outcome
from costage.testbed import wait_until
from costage.worker import collisions
from costage.worker.job_directory import JobDirectory, ShareResult
from costage.worker.mount import MOUNT_PREFIX


@pytest.mark.parametrize(
    ("task_count", "names", "command", "expected_code"),
    [
        (3, ["sums_2017.txt", "sums_2018.txt"], "./analysis", "output_overwritten"),
        (2, ["h0.root", "h1.root"], "./analysis ./h0.root --second=h1.root", "output_overwritten"),
        (3, ["state-{index}"] * 3, "./analysis state-{index}", ""),
    ],
)
def test_numbered_files_belong_to_single_tasks_only_if_each_task_has_one(
    tmp_path, task_count, names, command, expected_code
):
    (directory := JobDirectory(tmp_path / "jobs/1")).run_path.mkdir(parents=True)
    watcher, results = collisions.CollisionWatcher(tmp_path, tmp_path / "jobs"), []
    for index in range(task_count):
        for write_index, name in enumerate(names):
            (tmp_path / name.format(index=index)).write_text(f"{index} {write_index}")
            watcher._handle_events()
        replaced_names = tuple(watcher.list_replaced_files(task_count, task_count))
        numbered_names = tuple(watcher.take_numbered_files([command]))
        results.append(ShareResult(index, replaced_files=replaced_names, numbered_files=numbered_names))
    assert any(result.replaced_files for result in results)
    directory.get_results_path(0).write_bytes(msgspec.json.Encoder().encode_lines(results))
    assert [result.reason_code for result in read_outcome(directory)[0]] == [expected_code] * task_count


@pytest.mark.parametrize(
    ("names", "expected_code"),
    [(["mu-0", "mu-1", "el-0", "el-1"], ""), (["own-0", "own-1", "own-2", "own-3", "h0", "h1"], "output_overwritten")],
)
def test_tasks_may_name_their_own_files_after_several_patterns(names, expected_code):
    results = [ShareResult(index, replaced_files=tuple(names), numbered_files=tuple(names)) for index in range(4)]
    assert {result.reason_code for result in _fail_colliding_shares(results)} == {expected_code}


def test_no_mount_below_the_submit_directory_is_listed(tmp_path, monkeypatch):
    for name in (f"{MOUNT_PREFIX}0", "mounted", "plain/a/b"):
        (tmp_path / "tmp" / name).mkdir(parents=True)
    listed_names, scan_directory = set(), os.scandir
    monkeypatch.setattr(os.path, "ismount", lambda path: os.path.basename(path) == "mounted")
    monkeypatch.setattr(os, "scandir", lambda path: listed_names.add(os.path.basename(path)) or scan_directory(path))
    watcher = collisions.CollisionWatcher(tmp_path, tmp_path / "jobs")
    wait_until(lambda: "b" in listed_names)
    assert watcher._inotify.count_watches() == 5
    assert listed_names.isdisjoint([f"{MOUNT_PREFIX}0", "mounted"])
