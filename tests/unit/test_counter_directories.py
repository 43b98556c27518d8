import os
import time
from unittest.mock import MagicMock

import pytest

from costage.client import counters
from costage.client.jobs import Reservation
from costage.client.reservation_monitor import ReservationMonitor
from costage.model.errors import ReservationRevokedError
from costage.model.jobs import JobState
from costage.testbed import wait_until


@pytest.fixture
def root(tmp_path, monkeypatch):
    monkeypatch.setattr(counters, "_ROOT", tmp_path)
    return tmp_path


def test_worker_removes_its_directory_when_the_reservation_ends(root):
    monitor = ReservationMonitor(
        MagicMock(
            job_id=1,
            token="e30.e30.",
            penalty_deadlines={},
            **{"call.side_effect": ReservationRevokedError("ended")},
        )
    )
    wait_until(lambda: monitor.is_stopped and not os.listdir(root))


def test_release_removes_the_directory(root, monkeypatch):
    monkeypatch.setattr(Reservation, "watch_status", lambda *_: iter([MagicMock(state=JobState.RUNNING)]))
    reservation = Reservation(MagicMock(**{"call.side_effect": ["token", MagicMock()]}), MagicMock(), None)
    counters.create_counter_directory("token")
    reservation.release()
    assert not os.listdir(root)


def test_only_directories_without_a_recent_user_are_collected(root):
    open_directory = counters.create_counter_directory("open")
    old_path = counters.create_counter_directory("old").path
    recent_path = counters.create_counter_directory("recent").path
    for path in (open_directory.path, old_path):
        os.utime(path / "notices", (time.time() - 121,) * 2)
    new_path = counters.create_counter_directory("new").path
    assert set(root.iterdir()) == {open_directory.path, recent_path, new_path}
