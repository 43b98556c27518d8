"""A worker saves its outputs in parallel."""

import threading

import pytest

from costage.model.errors import QuotaExceededError
from costage.worker.errors import ShareError
from costage.worker.outputs import detect_overwrites, save_outputs

NAMES = [f"{index:02d}.root" for index in range(24)]


@pytest.fixture
def save_with_upload(tmp_path, monkeypatch):
    def save_with_upload(upload):
        for name in NAMES:
            (tmp_path / name).touch()
        monkeypatch.setattr("costage.client.output.upload_file", lambda session, source, path, overwrite: upload(path))
        monkeypatch.setattr("costage.client.session.Session", object)
        save_outputs(tmp_path, ["*.root"], "/outputs/demo/1/0")

    return save_with_upload


def test_saves_overlap_and_cover_each_match_once(save_with_upload):
    barrier, paths = threading.Barrier(2, timeout=30), []

    def upload(path):
        barrier.wait()
        paths.append(path)

    save_with_upload(upload)
    assert sorted(paths) == [f"/outputs/demo/1/0/{name}" for name in NAMES]


@pytest.mark.parametrize("error_type", [QuotaExceededError, OSError, RuntimeError])
def test_one_failed_save_fails_the_share(save_with_upload, error_type):
    def upload(path):
        if path.endswith("/17.root"):
            raise error_type("injected")

    with pytest.raises(ShareError, match=r"17\.root: injected"):
        save_with_upload(upload)


def test_a_later_run_may_append_to_an_output_but_not_replace_it(tmp_path):
    runs = detect_overwrites([["analysis", name] for name in "abcd"], tmp_path, ["*.txt"])
    for content in ("first", "first, second", "third, with more bytes"):
        next(runs)
        (tmp_path / "sums.txt").write_text(content)
    with pytest.raises(ShareError, match=r"overwrote sums\.txt"):
        next(runs)
