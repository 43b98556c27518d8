"""A worker saves its outputs in parallel."""

import contextlib
import itertools
import os
import subprocess
import sys
import threading
from pathlib import Path
from unittest.mock import Mock

import pytest

from costage.client.write import output
from costage.model.errors import QuotaExceededError
from costage.protocol.api.upload_api import MAX_INLINE_SIZE
from costage.worker.directory.outputs import find_outputs
from costage.worker.directory.publication import publish_outputs
from costage.worker.directory.run_versions import RunVersions
from costage.worker.errors import ShareError
from costage.worker.inotify import IN_ACCESS, IN_MODIFY, Inotify
from tests.unit.worker.local_job import LocalJob

NAMES = [f"{index:02d}.root" for index in range(24)]


@pytest.fixture
def session(monkeypatch):
    session = Mock()
    monkeypatch.setattr("costage.client.session.Session", lambda: session)
    return session


@pytest.fixture
def save_with_upload(tmp_path, monkeypatch, session):
    def save_with_upload(upload):
        def upload_file(session, source, path, overwrite, is_staged):
            upload(path)
            return Mock(content_id=NAMES.index(source.name))

        for name in NAMES:
            (tmp_path / name).touch()
            os.truncate(tmp_path / name, MAX_INLINE_SIZE + 1)
        monkeypatch.setattr(output, "upload_file", upload_file)
        publish_outputs(tmp_path, find_outputs(tmp_path, ["*.root"]), "/outputs/demo/1", 0)

    return save_with_upload


def test_saves_overlap_and_cover_each_match_once(save_with_upload, session):
    barrier, paths = threading.Barrier(2, timeout=30), []

    def upload(path):
        barrier.wait()
        paths.append(path)

    save_with_upload(upload)
    assert sorted(paths) == [f"/outputs/demo/1/0/{name}" for name in NAMES]
    assert [sorted(call.args[0].content_ids) for call in session.call.call_args_list] == [list(range(len(NAMES)))]


def test_task_is_published_only_through_its_own_site(save_with_upload, session):
    save_with_upload(lambda path: None)
    assert session.call.call_args.kwargs["site"] is session.site


@pytest.mark.parametrize("error_type", [QuotaExceededError, OSError, RuntimeError])
def test_one_failed_save_fails_the_share(save_with_upload, session, error_type):
    def upload(path):
        if path.endswith("/17.root"):
            raise error_type("injected")

    with pytest.raises(ShareError, match=r"17\.root: injected"):
        save_with_upload(upload)
    session.call.assert_not_called()


def test_a_later_run_may_append_to_an_output_but_not_replace_it(tmp_path):
    job, scripts = LocalJob(tmp_path), ["printf first > sums.txt", "printf ', second' >> sums.txt"]
    job.run_scripts(scripts, output_globs=("*.txt",))
    assert job.outputs == {0: {"sums.txt": "first, second"}}
    with pytest.raises(ShareError, match=r"overwrote sums\.txt"):
        job.run_scripts([*scripts, "printf 'third, with more bytes' > sums.txt"], output_globs=("*.txt",))


@pytest.mark.parametrize("has_inotify", [True, False])
@pytest.mark.parametrize(
    ("pattern", "scripts", "is_overwritten"),
    [
        ("out", ["mkdir out", "mkdir out/a; echo 1 > out/a/b", "true", "echo 22 > out/a/b"], True),
        ("out/*.txt", ["true", "mkdir real; ln -s real out", "echo 1 > real/a.txt", "echo 22 > real/a.txt"], True),
        ("*.txt", ["true", "echo 1 > data; ln -s data a.txt", "echo 22 > data"], True),
        ("**/*.txt", ["true", "echo 1 > a.txt", "echo 22 > new; mv new a.txt"], True),
        ("**/*.txt", ["echo 1 | tee scratch b.txt > .a.txt", "echo 22 > scratch; echo 22 > .a.txt"], False),
    ],
)
def test_overwrites_are_found_through_links_and_renames(
    tmp_path, monkeypatch, has_inotify, pattern, scripts, is_overwritten
):
    if not has_inotify:
        monkeypatch.setattr("costage.worker.directory.run_versions.Inotify", Mock(side_effect=OSError))
    with pytest.raises(ShareError, match="overwrote") if is_overwritten else contextlib.nullcontext():
        LocalJob(tmp_path).run_scripts(scripts, output_globs=(pattern,))


def test_a_run_does_not_examine_the_unchanged_outputs_of_earlier_runs(tmp_path, monkeypatch):
    examined_names, stat_path = [], Path.stat
    monkeypatch.setattr(
        Path, "stat", lambda path, **options: examined_names.append(path.name) or stat_path(path, **options)
    )
    with contextlib.closing(RunVersions(tmp_path, lambda _: False)) as versions:
        for index, name in enumerate(NAMES):
            (tmp_path / name).write_text(name)
            examined_names.clear()
            versions.record_run(index, is_last=False)
    assert set(examined_names) == {NAMES[-1]}


@pytest.mark.parametrize(
    ("scripts", "message"),
    [
        (["echo 1 > a.out", "rm *.out; echo 2 > b.out"], r"removed a\.out"),
        (["mkdir d.out; echo 1 > d.out/a", "mv d.out backup", "echo 3 > c.out"], r"removed d\.out/a"),
        (["echo 1 > a.out", "echo 1 > a.out"], r"overwrote a\.out"),
        (["echo 1 > a.out", "echo 1 > new; mv new a.out"], r"overwrote a\.out"),
        (["echo 1 > scratch; touch empty.out", "rm scratch empty.out; echo 2 > b.out"], None),
        (["echo 1 > a.out", "touch a.out; true >> a.out"], None),
        (["echo 1 | tee cuts.out > a.out", "echo 1 | tee cuts.out > b.out"], None),
    ],
)
def test_each_run_keeps_its_result(tmp_path, scripts, message):
    with pytest.raises(ShareError, match=message) if message else contextlib.nullcontext():
        LocalJob(tmp_path).run_scripts(scripts, output_globs=("*.out",))


@pytest.mark.parametrize("pattern", ["*/result", "*/r*", "**/result"])
@pytest.mark.parametrize("mode", [0o644, 0])
def test_inaccessible_directory_hides_no_match(tmp_path, pattern, mode):
    subprocess.run(["sh", "-ec", "mkdir a b; touch a/result b/result"], cwd=tmp_path, check=True)
    (tmp_path / "b").chmod(mode)
    program = f"from costage.worker.directory.outputs import *; find_outputs(Path.cwd(), [{pattern!r}])"
    prefix = [] if os.geteuid() else ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    result = subprocess.run([*prefix, sys.executable, "-c", program], cwd=tmp_path, capture_output=True, text=True)
    (tmp_path / "b").chmod(0o700)
    assert "cannot search the directory 'b'" in result.stderr


def test_optional_output_may_match_nothing_and_other_files_are_named(tmp_path):
    job, script = LocalJob(tmp_path), "echo 1 | tee h > log; test {index} = 0 || echo 2 > skim"
    assert job.run_tasks(script, output_globs=("h",), optional_output_globs=("skim",)) == {}
    assert job.outputs == {0: {"h": "1\n"}, 1: {"h": "1\n", "skim": "2\n"}}
    assert job.notices == {"files_dropped": "these files match no --output, and were not saved: 'log'"}
    with pytest.raises(ShareError, match="no file matches --output 'skim'"):
        job.run_tasks(script, output_globs=("h", "skim"))


def test_reading_events_ends_although_the_queue_refills(tmp_path):
    with contextlib.closing(Inotify(IN_ACCESS | IN_MODIFY)) as inotify, open(tmp_path / "scratch", "w+b") as file:

        def add_events():
            os.pwrite(file.fileno(), b"x", 0)
            os.pread(file.fileno(), 1, 0)

        inotify.add_watch(tmp_path / "scratch")
        for _ in range(2000):
            add_events()
        assert len([add_events() for _ in itertools.islice(inotify.iterate_events(), 5000)]) == 4000
