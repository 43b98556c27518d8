"""`server_lost_timeout` across failovers."""

import pytest

from costage.model.records import ServerState

TIMEOUT = 100


def list_states(model):
    return {server.state for server in model.state.servers.values() if server.site == "east"}


def run_terms(model, count, downtime=0):
    """Run the brokers for 0.35 timeouts `count` times."""
    for _ in range(count):
        model.restart_broker(downtime)
        model.advance(downtime)
        model.advance(model.term_duration)
        for _ in range(round(0.35 * TIMEOUT / model.term_duration) - 1):
            model.restart_broker()
            model.advance(model.term_duration)


@pytest.fixture(params=[0.35, 0.07])
def model(create_model, request):
    model = create_model({"a": 1}, server_lost_timeout=TIMEOUT)
    model.term_duration = request.param * TIMEOUT
    model.advance(5)
    return model


def set_stopped_servers(model, names):
    for site in model.sites.values():
        site.stopped_servers = names


@pytest.mark.parametrize("downtime", [0, 2 * TIMEOUT])
def test_failovers_do_not_restart_the_timeout_and_time_without_a_broker_does_not_count(model, downtime):
    set_stopped_servers(model, {server.name for server in model.config.servers if server.site == "east"})
    run_terms(model, 2, downtime)
    assert list_states(model) == {ServerState.UNREACHABLE}
    run_terms(model, 2, downtime)
    assert list_states(model) == {ServerState.LOST}


def test_contact_restarts_the_timeout(model):
    for _ in range(2):
        set_stopped_servers(model, {server.name for server in model.config.servers if server.site == "east"})
        run_terms(model, 2)
        assert list_states(model) == {ServerState.UNREACHABLE}
        set_stopped_servers(model, set())
        model.advance(5)


@pytest.mark.parametrize("has_returned", [False, True])
def test_failovers_do_not_restart_the_timeout_of_a_silent_site(model, has_returned):
    job_id = model.submit("/data/a", runtime=10 * TIMEOUT, files_per_task=1)
    model.advance_until(lambda: model.state.job_statuses[job_id].is_launched)
    model.unreachable.add(model.get_job(job_id).site)
    run_terms(model, 2)
    assert model.get_job(job_id).attempt == 0
    if has_returned:
        model.unreachable.clear()
    run_terms(model, 2)
    assert model.get_job(job_id).attempt == (0 if has_returned else 1)


def test_failovers_do_not_restart_the_timeout_of_a_silent_mover(model):
    def list_movers():
        return {recall.mover for recall in model.state.recalls.values() if recall.mover}

    model.submit("/data/a")
    model.advance_until(list_movers)
    (mover,) = list_movers()
    del model.drives[mover]
    run_terms(model, 2)
    assert list_movers() == {mover}
    run_terms(model, 2)
    assert mover not in list_movers()


@pytest.mark.parametrize("files_per_task", [None, 1])
def test_failovers_do_not_restart_the_time_limit(model, files_per_task):
    fields = {"worker_count": 1, "files_per_task": files_per_task} if files_per_task else {"worker_count": 20}
    job_id = model.submit("/data/a", runtime=10 * TIMEOUT, time_limit=TIMEOUT, **fields)
    model.advance_until(lambda: model.state.job_statuses[job_id].is_launched)
    model.submit("/data/a", worker_count=20)
    run_terms(model, 2)
    assert model.get_job(job_id).state == "running"
    run_terms(model, 2)
    assert model.get_job(job_id).state == "revoked"


def test_timers_are_removed_when_their_conditions_end(model):
    model.unreachable.add("east")
    run_terms(model, 1)
    assert model.state.timers
    model.unreachable.clear()
    model.advance(5)
    assert not model.state.timers
