"""What the agents' reports change in a job's view."""

from costage.model.jobs import BackendWait, JobState
from costage.protocol.api.service_api import AgentReport, JobReport


def test_report_of_the_local_backend_keeps_the_start_time(create_model):
    model = create_model({"a": 20})
    view = model.wait_for_state(model.submit("/data/a", worker_count=20, runtime=1000), "running")
    model.advance(5)
    model.call(AgentReport("east", 0, jobs=(JobReport(view.id, 0, JobState.RUNNING, backend_wait=BackendWait()),)))
    assert model.get_job(view.id).started_at == view.started_at
