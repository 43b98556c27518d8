"""Each mechanism that reorders or anticipates work, against the same scenario without it."""

import pytest

from benchmarks.sizing.scenarios import SCENARIOS, resize_cluster
from benchmarks.sizing.simulation import simulate_load
from costage.broker.scheduler import eviction
from costage.broker.scheduler.policy import Policy
from costage.model.jobs import JobKind
from costage.testbed.topology import Server, Site, Tape

ONE_CACHE_SITES = (Site("archive", 0, (Server(capacity=10**6),)), Site("east", 20, (Server(count=5, capacity=10**9),)))


def test_queued_job_shares_the_mount_of_an_earlier_one(create_model):
    model = create_model(dict.fromkeys("abc", 40), cartridges={"c": "a"}, tape=Tape(drives=1))
    job_ids = []
    for name, site in zip("abc", ("east", "west", "east"), strict=True):
        job_ids.append(model.submit(f"/data/{name}", site=site, user=name))
        model.advance(0.5)
    for job_id in job_ids:
        model.wait_for_state(job_id, "completed")
    assert model.summarize_tape().mount_count == 2


def test_search_recalls_first_for_the_job_that_runs_longest(create_model):
    def measure_makespan(policy):
        model = create_model(dict.fromkeys("abcd", 15), policy=policy, tape=Tape(drives=1, rate=100e6))
        start_time = model.now
        job_ids = [
            model.submit(f"/data/{name}", user=name, worker_count=5, rate=150e6 / runtime, runtime=runtime)
            for name, runtime in zip("abcd", (2, 2, 2, 30), strict=True)
        ]
        return max(model.wait_for_state(job_id, "completed").ended_at for job_id in job_ids) - start_time

    assert measure_makespan(Policy()) < measure_makespan(Policy(search_moves=0)) - 15


@pytest.mark.parametrize("chunk_length", [eviction.SCAN_CHUNK_LENGTH, 64])
@pytest.mark.parametrize("has_look_ahead", [True, False])
def test_eviction_spares_the_oldest_dataset_for_a_queued_job(create_model, monkeypatch, has_look_ahead, chunk_length):
    monkeypatch.setattr(eviction, "SCAN_CHUNK_LENGTH", chunk_length)
    file_counts = {"oldest": 30, "newer": 30, "cold": 30, "small": 1}
    policy = Policy(has_look_ahead=has_look_ahead)
    model = create_model(file_counts, policy=policy, sites=ONE_CACHE_SITES, recall_window=1)
    for name in ("oldest", "newer"):
        model.run_job(f"/data/{name}")
    fields = {"kind": JobKind.RESERVE, "worker_count": 30, "rate": 50e6, "time_limit": 100}
    model.wait_for_state(model.submit("/data/small", **fields), "running")
    model.submit("/data/small", **fields)
    job_id = model.submit("/data/oldest", **fields)
    model.run_job("/data/cold", kind=JobKind.STAGE)
    view = model.get_job(job_id)
    assert view.state == "queued" and (view.staged_size == view.total_size) == has_look_ahead


def test_sizing_shows_that_more_drives_shorten_the_turnaround():
    config, load = SCENARIOS["first-user"]
    load = load._replace(day_count=0.05)
    few, many = (simulate_load(resize_cluster(config, count, 10**14, None), load, 1) for count in (2, 8))
    assert len(many.turnarounds) == 20 and 0 < many.hit_fraction < 1
    assert 1000 < max(many.turnarounds) < max(few.turnarounds) < 86400
