"""The recall quota counts only what is read from tape."""

import pytest

from costage.model.records import UserPolicy
from costage.protocol.admin_api import SetUserPolicy
from costage.protocol.job_api import CancelJob
from costage.testbed.topology import Tape


@pytest.mark.parametrize("has_failover", [False, True])
def test_cancellation_refunds_the_files_that_were_not_read(create_model, has_failover):
    model = create_model({"a": 4, "b": 4}, tape=Tape(drives=1, mount_time=20))
    model.call(SetUserPolicy(UserPolicy("demo", recall_quota=450 * 10**6)))
    model.submit("/data/a")
    model.advance(2)
    job_id = model.wait_for_state(model.submit("/data/b"), "admitted").id
    if has_failover:
        model.restart_broker()
    model.call(CancelJob(str(job_id)))
    model.wait_for_state(1, "completed")
    assert sum(charge.size for charge in model.state.recall_charges.values()) == model.summarize_tape().distinct_size
    model.wait_for_state(model.submit("/data/b"), "completed", timeout=100)
    assert sum(charge.size for charge in model.state.recall_charges.values()) == 400 * 10**6
