"""A task whose attempt's lease has expired changes no local file."""

import itertools
import threading
from unittest.mock import Mock

import pytest

from costage.agent.compute.tracker import Attempt, _decide_outcome, _decide_task_outcome
from costage.model.jobs import RevokePolicy
from costage.worker import lease
from costage.worker.job_directory import ShareResult
from tests.unit.test_local_writes import job  # noqa: F401


@pytest.mark.parametrize("policy", RevokePolicy)
def test_kill_for_an_expired_lease_revokes_a_job_without_tasks(policy):
    failures = [ShareResult(0, "terminated", "SIGTERM"), ShareResult(1, "site_unreachable", "no broker")]
    outcome = _decide_outcome(Attempt(1, 0, 0.0, policy, share_indexes=(0, 1, 2)), failures, None)
    assert (outcome.state, outcome.reason_code) == ("revoked", "site_unreachable")
    assert outcome.failed_worker_indexes == (0, 1)
    assert outcome.reason.endswith("worker 1: no broker")


def test_kill_for_an_expired_lease_queues_the_tasks_of_a_job_again():
    attempt = Attempt(1, 0, 0.0, RevokePolicy.STOP, share_indexes=(0, 1), max_width=1)
    outcome = _decide_task_outcome(attempt, [ShareResult(1, "site_unreachable", "no broker")], None, {0, 1})
    assert outcome.reason_code == "tasks_lost"


def test_expiry_is_noticed_within_300_milliseconds(tmp_path, monkeypatch):
    monkeypatch.setattr(lease, "time", clock := Mock(time=lambda: 100.0))
    (lease_path := tmp_path / "lease").write_text("inf")
    assert not (attempt_lease := lease.AttemptLease(lease_path)).is_expired()
    lease_path.write_text("0")
    clock.time = lambda: 100.3
    assert attempt_lease.is_expired()


@pytest.mark.parametrize(
    ("setup", "expected_code"),
    [("true", ""), ("exec 3> log", "site_unreachable"), ("exec 3< .; flock 3", "site_unreachable")],
)
def test_expired_lease_delays_a_write_and_kills_a_task_with_an_open_file(job, monkeypatch, setup, expected_code):  # noqa: F811
    def check_expiry(attempt_lease):
        """Run in the forked reaper, and renew the lease once the tracer has delayed the write for three polls."""
        with lock:
            is_expired = check_original_expiry(attempt_lease)
            is_delaying = is_expired and threading.current_thread() is not threading.main_thread()
            if is_delaying and next(poll_indexes) == 3 and not (expected_code or result_path.exists()):
                lease_path.write_text("inf\n")
            return is_expired

    check_original_expiry, lock, poll_indexes = lease.AttemptLease.is_expired, threading.Lock(), itertools.count()
    monkeypatch.setattr(lease.AttemptLease, "is_expired", check_expiry)
    monkeypatch.setattr(lease, "POLL_INTERVAL", 0)
    lease_path, result_path = job.job_root / "lease", job.directory / "result"
    lease_path.write_text("inf")
    assert job.run_attempt(f"{setup}; echo 0 > {lease_path}; echo 1 > result", [0]) == [expected_code]
    assert result_path.exists() == (lease_path.read_text() == "inf\n") == (not expected_code)
