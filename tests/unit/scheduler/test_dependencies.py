import pytest

from costage.model.records import ReplicaState


@pytest.mark.parametrize("file_count", [30, 300])
def test_tasks_are_granted_only_while_the_secondary_files_are_sealed(create_model, file_count):
    model = create_model({"a": file_count, "calibration": 4}, recall_window=30.0)
    job_id = model.submit("/data/a", secondary=("/data/calibration",), files_per_task=1, time_limit=3600)
    state = model.state

    def is_finished():
        if (grant := state.task_grants.get(job_id)) and grant.ready_tasks and grant.width:
            for file_id in state.jobs[job_id].file_ids[-4:]:
                site = state.job_plans[job_id].remote_sources.get(file_id, "east")
                assert state.files.get_replica(file_id, site).state is ReplicaState.SEALED
        return state.job_statuses[job_id].state.is_final

    model.advance_until(is_finished, 600)
    assert model.wait_for_state(job_id, "completed").task_count == file_count


def test_dependency_survives_a_change_of_leader(create_model):
    model = create_model({"a": 10, "b": 10})
    first_id = model.submit("/data/a")
    second_id, wide_id = (model.submit("/data/b", after=(str(first_id),), worker_count=count) for count in (5, 21))
    model.restart_broker()
    assert model.wait_for_state(second_id, "completed").started_at > model.get_job(first_id).ended_at
    assert "21 slots" in model.wait_for_state(wide_id, "refused").reason
