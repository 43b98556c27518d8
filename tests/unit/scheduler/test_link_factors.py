"""What servers reserve for a job that transfers more than it reads."""

from costage.testbed.topology import LinkConditions, Server, Site


def test_reserved_traffic_follows_the_measurement_within_the_free_link_capacity(create_model):
    sites = (
        Site("archive", 0, (Server(20, capacity=10**9),)),
        Site("east", 20),
        Site("west", 0, (Server(capacity=10**6),)),
    )
    model = create_model({"a": 60}, sites=sites, default_link=LinkConditions(rate=1e9))
    model.sites["archive"].disk_rate = 175e6
    sparse_id, dense_id = (model.submit("/data/a", runtime=100) for _ in range(2))
    for job_id in (sparse_id, dense_id):
        model.wait_for_state(job_id, "running")
    model.advance(1)
    run, plans = model.runs[sparse_id], model.state.job_plans
    for link_factor, min_expected, max_expected in ((6, 5.5, 7), (9, 6, 8)):
        run.profile = run.profile._replace(link_factor=link_factor)
        model.advance(30)
        assert min_expected <= plans[sparse_id].link_factor <= max_expected
        assert plans[dense_id].link_factor <= 1.2
