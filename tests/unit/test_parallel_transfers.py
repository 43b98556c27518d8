"""The parallel `get` and `put` of the fsspec file system."""

import threading
import time
from unittest.mock import Mock

import pytest

from costage.access import filesystem
from costage.model.errors import QuotaExceededError

UPLOAD_DURATION = 0.2


def test_failed_put_leaves_no_upload_running(monkeypatch, tmp_path):
    """A late upload would replace the version that the caller saves after the error."""
    has_started, saved_paths = threading.Event(), []

    def upload_file(session, local_path, path, **options):
        if path == "/outputs/demo/refused":
            has_started.wait()
            raise QuotaExceededError(path)
        has_started.set()
        time.sleep(UPLOAD_DURATION)
        saved_paths.append(path)

    monkeypatch.setattr(filesystem, "Client", Mock())
    monkeypatch.setattr(filesystem, "upload_file", upload_file)
    (source := tmp_path / "source").touch()
    with pytest.raises(QuotaExceededError):
        filesystem.CostageFileSystem().put([str(source)] * 2, ["/outputs/demo/refused", "/outputs/demo/slow"])
    assert saved_paths == ["/outputs/demo/slow"]
