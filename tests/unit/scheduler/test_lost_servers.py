"""`server_lost_timeout` across failovers."""

import pytest

from costage.model.records import ServerState

TIMEOUT = 100


def list_states(model):
    return {server.state for server in model.state.servers.values() if server.site == "east"}


def run_terms(model, count, downtime=0):
    for _ in range(count):
        model.restart_broker(downtime)
        model.advance(downtime + 0.35 * TIMEOUT)


@pytest.fixture
def model(create_model):
    model = create_model({"a": 1}, server_lost_timeout=TIMEOUT)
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
