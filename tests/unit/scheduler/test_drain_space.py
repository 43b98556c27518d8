"""The space that drains and other users' saves must leave."""

import pytest

from costage.model.identity import Identity
from costage.model.jobs import JobKind
from costage.model.records import UserPolicy
from costage.protocol.api.admin_api import SetDraining, SetUserPolicy
from costage.protocol.api.user_api import GetQuota
from costage.testbed import Server, Site
from tests.unit.scheduler.test_draining import drain_servers
from tests.unit.scheduler.test_output_quotas import assert_waits_for_output_space


@pytest.mark.parametrize("is_retained", [False, True])
def test_drain_without_space_overfills_no_server(create_model, is_retained):
    sites = Site("archive", 0, (Server(3, 10**6),)), Site("east", 20, (Server(12, 2 * 10**8),))
    model = create_model({"a": 33}, sites=sites, recall_window=86400 if is_retained else 1)
    model.run_job("/data/a", kind=JobKind.STAGE)
    model.assert_space_is_within_capacity = lambda: None  # Evictions follow the move of the cells.
    for _ in range(40):
        hazards = model.call(SetDraining(("server-east-0", "server-east-1"), True), Identity("admin", is_admin=True))
        model.state.sequence += 1
        model.advance(1)
    for layout in model.state.layouts.values():
        assert min(model.core.context.space.get_free_sizes(layout, for_output=True).values()) >= 0
    assert bool(hazards) == is_retained


@pytest.mark.parametrize(("output_size", "is_blocked"), [(9 * 10**8, True), (10**8, False)])
def test_drain_waits_for_a_job_whose_output_size_needs_the_server(create_model, output_size, is_blocked):
    model = create_model(
        {"a": 1}, sites=(Site("archive", 0, (Server(3, 10**9),)), Site("east", 20, (Server(3, 10**9),)))
    )
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=10**10)))
    job_id = model.submit("/data/a", runtime=100, output_size=output_size)
    model.wait_for_state(job_id, "running")
    for _ in range(20):
        hazards = model.call(SetDraining(("server-archive-0",), True), Identity("admin", is_admin=True))
        model.state.sequence += 1
        model.advance(1)
    assert hazards == [f"the --output-size of 1 jobs, such as job {job_id}, needs the draining servers"] * is_blocked
    model.wait_for_state(job_id, "completed")
    drain_servers(model, ("server-archive-0",))


def test_default_quota_excludes_what_jobs_of_other_users_reserve(create_model):
    model = create_model(
        {"a": 1}, sites=(Site("archive", 0, (Server(3, 10**9),)), Site("east", 20, (Server(3, 10**9),)))
    )
    for user in ("ada", "bob"):
        model.wait_for_state(model.submit("/data/a", user=user, runtime=100, output_size=4 * 10**8), "running")
    quota = model.call(GetQuota(), Identity("carol"))
    assert 0 < quota.output_quota <= quota.free_output_size - 8 * 10**8


def test_submission_reserves_no_space_of_a_drained_server(create_model):
    model = create_model(
        {"a": 1}, sites=(Site("archive", 0, (Server(3, 10**9),)), Site("east", 20, (Server(3, 10**9),)))
    )
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=10**10)))
    drain_servers(model, ("server-archive-0",))
    assert_waits_for_output_space(model, model.submit("/data/a", output_size=9 * 10**8), "draining")
    model.run_job("/data/a", output_size=4 * 10**8)


def test_jobs_that_are_submitted_during_a_drain_do_not_block_it(create_model):
    model = create_model(
        {"a": 1}, sites=(Site("archive", 0, (Server(3, 10**9),)), Site("east", 20, (Server(3, 10**9),)))
    )
    model.call(SetUserPolicy(UserPolicy("demo", output_quota=10**10)))
    model.call(SetDraining(("server-archive-0",), True), Identity("admin", is_admin=True))
    model.wait_for_state(model.submit("/data/a", runtime=1000, output_size=4 * 10**8), "running")
    assert_waits_for_output_space(model, model.submit("/data/a", runtime=1000, output_size=4 * 10**8), "draining")
    drain_servers(model, ("server-archive-0",))
