"""Drains beside last replicas and running jobs."""

import pytest

from costage.model.identity import Identity
from costage.model.jobs import JobKind
from costage.protocol.api.admin_api import SetDraining
from costage.testbed.topology import Server, Site
from tests.unit.scheduler.conftest import SITES


def drain_servers(model, names=()):
    names = names or tuple(name for name, server in model.state.servers.items() if server.site == "west")

    def is_safe():
        model.state.sequence += 1  # The model commits no deltas.
        return not model.call(SetDraining(names, is_draining=True), Identity("admin", is_admin=True))

    model.advance_until(is_safe, 120)


def test_drain_copies_retained_replicas_to_another_site(create_model):
    model = create_model({"a": 50})
    model.run_job("/data/a", site="west", kind=JobKind.STAGE)
    drain_servers(model)
    assert model.count_sealed("archive") + model.count_sealed("east") == 50
    assert not model.summarize_tape().repeated_paths


def test_replica_is_not_surplus_while_the_other_is_on_drained_servers(create_model):
    model = create_model({"a": 50, "b": 50})
    for site in ("west", "east"):
        model.run_job("/data/a", site=site, kind=JobKind.STAGE)
    drain_servers(model)
    job_id = model.submit("/data/b", kind=JobKind.STAGE)
    model.advance(20)
    assert (model.get_job(job_id).reason_code, model.count_sealed("east")) == ("cache", 50)


@pytest.mark.parametrize(("rate", "is_blocked"), [(11e6, True), (1e6, False)])
def test_drain_moves_no_block_while_a_running_job_needs_the_bandwidth(create_model, rate, is_blocked):
    model = create_model({"a": 10}, sites=(SITES[0], Site("east", 20, (Server(12, 10**9, rate=12e6),))))
    job_id = model.submit("/data/a", rate=rate, runtime=100)
    model.wait_for_state(job_id, "running")
    layout_id = next(model.state.files.iterate_replicas("east")).layout_id
    layout, request = model.state.layouts[layout_id], SetDraining(("server-east-0", "server-east-1"), True)
    for _ in range(20):
        model.state.sequence += 1
        hazards = model.call(request, Identity("admin", is_admin=True))
        model.advance(1)
    assert hazards == [f"the booked rates of 1 jobs, such as job {job_id}, need the servers of east"] * is_blocked
    assert (model.state.layouts.get(layout_id) == layout) == is_blocked
    model.wait_for_state(job_id, "completed")
    drain_servers(model, request.servers)


@pytest.mark.parametrize(("is_drain", "has_other_space"), [(True, True), (True, False), (False, True), (False, False)])
def test_retained_files_make_space_for_moved_cells(create_model, is_drain, has_other_space):
    other_site = Site("archive", 0, (Server(3, 10**9 if has_other_space else 10**6),))
    sites = other_site, Site("east", 20, (Server(12, 2 * 10**8),))
    model = create_model({"a": 33}, sites=sites, server_lost_timeout=5.0, recall_window=86400)
    model.run_job("/data/a", kind=JobKind.STAGE)
    names = ("server-east-0", "server-east-1")
    if is_drain:
        model.call(SetDraining(names, True), Identity("admin", is_admin=True))
    else:
        model.sites["east"].stopped_servers = set(names)
    for _ in range(40):
        model.state.sequence += 1
        model.advance(1)
    stored_ids = {each.file_id for each in model.state.files.iterate_replicas() if each.is_readable}
    assert (len(stored_ids) == 33) == (is_drain or has_other_space)
    assert (model.count_sealed("east") < 33) == (has_other_space or not is_drain)
    if is_drain and not has_other_space:
        model.assert_space_is_within_capacity = lambda: None
