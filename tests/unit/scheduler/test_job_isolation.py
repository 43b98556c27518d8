"""No job stops the broker."""

import msgspec
import pytest

from costage.model.records import RecallCompletion
from costage.testbed.topology import Tape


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
