"""Last replicas at a site whose servers all drain."""

from costage.model.identity import Identity
from costage.model.jobs import JobKind
from costage.protocol.admin_api import SetDraining


def drain_servers(model):
    names = tuple(name for name, server in model.state.servers.items() if server.site == "west")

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
