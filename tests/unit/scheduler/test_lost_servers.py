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
