"""No job stops the broker."""

import logging

import msgspec
import pytest
from msgspec.structs import replace

from costage.broker.jobs.bookings import BookingTable
from costage.model.errors import UsageError
from costage.model.records import RecallCompletion
from costage.protocol.api.job_api import CancelJob, ResourceChanges, RetryJob
from costage.scheduler.admission.booker import Booker
from costage.scheduler.admission.revalidation import Replanner
from costage.scheduler.admission.rounds import PlanningRound
from costage.testbed.topology import Server, Site, Tape


def test_secondary_files_alone_give_a_task_job_no_width(create_model):
    model = create_model({"cached": 4, "cold": 3, "calibration": 1}, tape=Tape(mount_time=25))
    model.run_job(("/data/cached", "/data/calibration"))
    fields = {"secondary": ("/data/calibration",), "files_per_task": 1, "worker_count": 4}
    job_id = model.submit(("/data/cached", "/data/cold"), runtime=1, time_limit=60, **fields)
    model.advance_until(lambda: model.get_job(job_id).completed_task_count == 4)
    model.advance(2)
    assert repr(model.state.task_grants[job_id].width) == "0"
    model.wait_for_state(job_id, "completed")


def test_undecodable_change_never_enters_the_state(create_model):
    model = create_model({"a": 2})
    with pytest.raises(msgspec.ValidationError):
        model.core.context.apply(RecallCompletion(True, 1.0))
    assert model.state.files.get_recall_time(1) is None and not model.core.take_changes()


def test_stopping_job_whose_inputs_were_removed_does_not_stop_the_read_plan(create_model):
    model = create_model(dict.fromkeys("abcd", 20))
    job_id = model.submit("/data/a/0000", site="west", runtime=1000)
    model.advance_until(lambda: model.state.job_statuses[job_id].is_launched)
    model.unreachable.add("west")
    model.call(CancelJob(str(job_id)))
    model.state.apply(replace(model.state.jobs[job_id], file_ids=(999,)))
    model.restart_broker()
    model.run_job("/data/[bcd]/*")


@pytest.mark.parametrize("fields", [{}, {"files_per_task": 1}])
@pytest.mark.parametrize(
    ("owner", "method_name"),
    [
        (PlanningRound, "_plan_job"),
        (Booker, "enter_booking"),
        (Booker, "launch_job"),
        (Replanner, "supervise_booking"),
        (BookingTable, "_load_plan"),
    ],
)
def test_exception_in_the_planning_of_a_job_fails_only_that_job(create_model, monkeypatch, owner, method_name, fields):
    model, method = create_model({"a": 10}), getattr(owner, method_name)

    def fail_for_first_job(self, *arguments):
        if any(getattr(getattr(each, "job", each), "job_id", None) == 1 for each in arguments):
            raise KeyError("defect")
        return method(self, *arguments)

    monkeypatch.setattr(owner, method_name, fail_for_first_job)
    monkeypatch.setattr(logging.getLogger("costage.broker.jobs.isolation"), "disabled", True)
    job_ids = [model.submit("/data/a", runtime=30, **fields) for _ in range(2)]
    model.wait_for_state(job_ids[1], "running")
    model.restart_broker()
    model.wait_for_state(job_ids[1], "completed")
    assert model.wait_for_state(job_ids[0], "failed").reason_code == "internal_error"
    assert not model.state.job_plans


@pytest.mark.parametrize("fields", [{}, {"files_per_task": 1}])
def test_removal_of_a_site_ends_or_moves_its_jobs(create_model, fields):
    model, fields = create_model({"a": 10, "b": 10}), fields | {"worker_count": 5, "runtime": 40, "time_limit": 999}
    model.run_job("/data/a", site="west")
    moved_id = model.submit("/data/a", site="any", **fields)
    running_id, cancelled_id = (model.submit("/data/a", site="west", **fields) for _ in range(2))
    queued_id = model.submit("/data/a", site="west", worker_count=20)
    blocked_id = model.submit("/data/a", site="west", after=(str(moved_id),))
    model.advance(2)
    assert model.get_job(moved_id).site == "west"
    model.call(CancelJob(str(cancelled_id)))
    model.remove_site("west")
    for job_id, state in ((running_id, "revoked"), (queued_id, "refused"), (blocked_id, "refused")):
        assert model.wait_for_state(job_id, state).reason_code == "site_removed"
    model.run_job("/data/b")
    model.wait_for_state(moved_id, "completed" if "files_per_task" in fields else "revoked")
    assert not model.state.job_plans and not model.state.task_grants


@pytest.mark.parametrize("fields", [{}, {"files_per_task": 1}])
def test_removal_of_a_source_site_leaves_the_job_running(create_model, fields):
    servers = (Server(count=5, capacity=10**9),)
    model = create_model({"a": 10}, sites=(Site("archive", 0, servers), Site("east", 20), Site("west", 20, servers)))
    model.run_job("/data/a", site="west")
    job_id = model.submit("/data/a", runtime=60, **fields)
    model.advance(2)
    assert set(model.state.job_plans[job_id].remote_sources.values()) == {"west"}
    model.remove_site("west")
    model.wait_for_state(job_id, "completed")


def test_retry_of_a_job_at_a_removed_site_needs_another_site(create_model):
    model = create_model({"a": 10})
    job_id = model.submit("/data/a", site="west")
    model.call(CancelJob(str(job_id)))
    model.remove_site("west")
    with pytest.raises(UsageError, match="retry it with --site"):
        model.call(RetryJob(str(job_id)))
    model.call(RetryJob(str(job_id), ResourceChanges(site="east")))
    model.wait_for_state(job_id, "completed")
