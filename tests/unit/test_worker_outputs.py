"""A worker saves its outputs in parallel."""

import threading
from unittest.mock import Mock

import pytest

from costage.client import output
from costage.model.errors import QuotaExceededError
from costage.worker.errors import ShareError
from costage.worker.outputs import detect_overwrites, find_outputs
from costage.worker.publication import publish_outputs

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


@pytest.mark.parametrize("error_type", [QuotaExceededError, OSError, RuntimeError])
def test_one_failed_save_fails_the_share(save_with_upload, session, error_type):
    def upload(path):
        if path.endswith("/17.root"):
            raise error_type("injected")

    with pytest.raises(ShareError, match=r"17\.root: injected"):
        save_with_upload(upload)
    session.call.assert_not_called()


def test_a_later_run_may_append_to_an_output_but_not_replace_it(tmp_path):
    runs = detect_overwrites([["analysis", name] for name in "abcd"], tmp_path, ["*.txt"])
    for content in ("first", "first, second", "third, with more bytes"):
        next(runs)
        (tmp_path / "sums.txt").write_text(content)
    with pytest.raises(ShareError, match=r"overwrote sums\.txt"):
        next(runs)
