"""The recall quota counts only what is read from tape."""

import pytest

from costage.model.records import UserPolicy
from costage.protocol.api.admin_api import SetUserPolicy
from costage.protocol.api.job_api import CancelJob
from costage.testbed.topology import Tape
from tests.unit.scheduler.test_full_cache import ONE_CACHE_SITES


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


def test_request_that_waits_for_cache_space_during_a_failover_is_charged_once(create_model):
    model = create_model({"a": 74, "b": 10}, sites=ONE_CACHE_SITES, recall_window=86400)
    model.run_job("/data/a")
    model.network.latency = 2
    job_id = model.submit("/data/b")
    model.advance_until(model.core.scheduler.stager.count_pending_replicas)
    model.restart_broker()
    model.wait_for_state(job_id, "completed")
    assert sum(charge.size for charge in model.state.recall_charges.values()) == model.summarize_tape().distinct_size
