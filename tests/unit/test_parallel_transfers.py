"""The parallel `cat`, `get` and `put` of the fsspec file system."""

import threading
import time
from functools import partial
from unittest.mock import MagicMock

import pytest
from fsspec.callbacks import Callback

from costage.access import filesystem
from costage.model.errors import PathNotFoundError, QuotaExceededError, UnavailableError
from costage.protocol.api.user_api import Entry

UPLOAD_DURATION = 0.2


class InterruptingCallback(Callback):
    """Raises KeyboardInterrupt in the calling thread, as Ctrl-C does, once all transfers have reached `barrier`."""

    def __init__(self, barrier):
        super().__init__()
        self.barrier = barrier

    def absolute_update(self, value):
        self.barrier.wait()
        raise KeyboardInterrupt


@pytest.fixture
def client(monkeypatch):
    monkeypatch.setattr(filesystem, "Client", MagicMock())
    client = filesystem.Client()
    # Uploads format the job id in parallel, and MagicMock's lazy creation of __str__ is not thread-safe.
    client.session.job_id = None
    return client


def test_failed_put_leaves_no_upload_running(client, monkeypatch, tmp_path):
    """A late upload would replace the version that the caller saves after the error."""
    has_started, saved_paths = threading.Event(), []

    def upload_file(session, local_path, path, **options):
        if path == "/outputs/demo/refused":
            has_started.wait()
            raise QuotaExceededError(path)
        has_started.set()
        time.sleep(UPLOAD_DURATION)
        saved_paths.append(path)

    monkeypatch.setattr(filesystem, "upload_file", upload_file)
    (source := tmp_path / "source").touch()
    with pytest.raises(QuotaExceededError):
        filesystem.CostageFileSystem().put([str(source)] * 2, ["/outputs/demo/refused", "/outputs/demo/slow"])
    assert saved_paths == ["/outputs/demo/slow"]


def test_interrupted_put_aborts_the_uploads_that_wait_for_an_outage(client, monkeypatch, tmp_path):
    barrier, last_requests = threading.Barrier(3), {}

    def refuse_request(request, timeout):
        if threading.get_ident() not in last_requests:
            barrier.wait()
        last_requests[threading.get_ident()] = type(request).__name__
        raise UnavailableError("no agent is reachable")

    client.session.call = refuse_request
    (source := tmp_path / "source").write_text("content")
    with pytest.raises(KeyboardInterrupt):
        filesystem.CostageFileSystem().put(
            [str(source)] * 2, ["/outputs/demo/a", "/outputs/demo/b"], callback=InterruptingCallback(barrier)
        )
    assert list(last_requests.values()) == ["AbortUpload"] * 2


@pytest.mark.parametrize("content", [b"", b"content"])
def test_interrupted_get_writes_nothing_when_its_recalls_finish(client, tmp_path, content):
    barrier, is_recalled, threads = threading.Barrier(3), threading.Event(), []

    def wait_for_recall(ranges):
        threads.append(threading.current_thread())
        barrier.wait()
        is_recalled.wait()

    def open_file(path, timeout):
        file = MagicMock(size=len(content), read_ranges=wait_for_recall, read=MagicMock(side_effect=[content, b""]))
        file.content_id = 1
        file.__enter__.return_value = file
        return file

    client.stat, client.open = lambda path: Entry(path, size=len(content), content_id=1), open_file
    with pytest.raises(KeyboardInterrupt):
        filesystem.CostageFileSystem().get(
            ["/data/a", "/data/b"], [f"{tmp_path}/a", f"{tmp_path}/b"], callback=InterruptingCallback(barrier)
        )
    is_recalled.set()
    for thread in threads:
        thread.join()
    assert [thread.daemon for thread in threads] == [True, True]
    assert not list(tmp_path.iterdir())


def test_cat_recalls_its_cold_files_together_and_reports_each_error(client):
    def stat_path(path):
        if path == "/data/missing":
            raise PathNotFoundError(path)
        return Entry(path, sites=("east",) * (path == "/data/cached"), is_on_tape=True)

    def open_file(path, mode, timeout):
        file = MagicMock(size=1, read_ranges=lambda ranges: [stat_path(path).path.encode()])
        file.__enter__.return_value, file.name = file, path
        return file

    client.stat, client.open = stat_path, open_file
    expected = {path: path.encode() for path in ("/data/a", "/data/b", "/data/cached")}
    read_files = partial(filesystem.CostageFileSystem().cat, [*expected, "/data/missing"])
    assert read_files(on_error="omit") == expected
    assert [call.args[0].paths for call in client.session.call.call_args_list] == [["/data/a", "/data/b"]]
    assert isinstance(read_files(on_error="return")["/data/missing"], PathNotFoundError)
    with pytest.raises(PathNotFoundError):
        read_files()
