"""The mechanisms that reorder or anticipate work."""

import random

import pytest
from msgspec.structs import replace

from benchmarks.goodput.generator import generate_workload
from benchmarks.goodput.report import build_report
from benchmarks.goodput.scales import SCALES
from benchmarks.goodput.workload import Parameters
from benchmarks.recalls import thrash
from benchmarks.simulation.runner import Simulation
from costage.model.jobs import JobKind
from costage.protocol.api.admin_api import SetJobPriority
from costage.scheduler.cache import eviction, staging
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


def test_interleaved_files_of_queued_jobs_are_read_in_one_pass(create_model):
    model = create_model({"first": 40, "a": 60}, tape=Tape(drives=1))
    model.submit("/data/first", site="west")
    model.advance(0.5)
    job_ids = [model.submit(f"/data/a/*[{digits}]") for digits in ("02468", "13579")]
    for job_id in job_ids:
        model.wait_for_state(job_id, "completed")
    tape = model.summarize_tape()
    assert (tape.mount_count, tape.seek_count) == (2, 0)


def test_priority_overrides_the_planned_read_order(create_model):
    model = create_model(dict.fromkeys("abcd", 10) | {"large": 30}, tape=Tape(drives=1, rate=100e6))
    job_ids = [model.submit(f"/data/{name}") for name in (*"abcd", "large")]
    model.call(SetJobPriority(str(job_ids[-1]), 5))
    model.wait_for_state(job_ids[-1], "running")
    assert not any(model.get_job(job_id).started_at for job_id in job_ids[:-1])


def test_stream_of_short_recalls_does_not_starve_a_long_one(create_model):
    names = [f"small{index}" for index in range(70)]
    model = create_model(dict.fromkeys(names, 1) | {"large": 30}, tape=Tape(drives=1, rate=100e6))
    for index, name in enumerate(names):
        model.submit(f"/data/{name}", user=name, site="west", worker_count=1)
        if index == 5:
            large_id = model.submit("/data/large")
        model.advance(2)
    assert model.get_job(large_id).state == "completed"


def test_mixed_plan_keeps_the_first_file_of_each_worker_local(create_model):
    model = create_model({"a": 110})
    view = model.wait_for_state(model.submit("/data/a", worker_count=20), "running")
    assert min(model.state.job_plans[view.id].remote_sources) >= 20


def test_job_starts_without_a_stalled_fill_and_books_the_link_instead(create_model):
    model = create_model({"a": 20})
    model.run_job("/data/a", kind=JobKind.STAGE, site="west")
    job_id = model.submit("/data/a", rate=1e6, runtime=100)
    model.advance_until(lambda: model.network.fills["west", "east"])
    assert not model.state.job_plans[job_id].remote_sources
    model.network.fills["west", "east"].pop()
    model.wait_for_state(job_id, "running", timeout=30)
    plan = model.state.job_plans[job_id]
    assert (list(plan.remote_sources.values()), plan.source_rates["west"]) == (["west"], 1e6)


def test_deferred_eviction_spares_a_replica_that_has_become_the_last(create_model, monkeypatch):
    def list_candidates():
        return [each for each in model.state.files.iterate_replicas("east") if each.is_readable and each.file_id < 70]

    monkeypatch.setattr(staging, "_MAX_EVICTIONS_PER_TICK", 1)
    model = create_model({"a": 70, "b": 70}, server_lost_timeout=600)
    for site in ("west", "east"):
        model.run_job("/data/a", site=site, kind=JobKind.STAGE)
    model.slices_per_step = 1
    model.wait_for_state(model.submit("/data/b", kind=JobKind.STAGE), "admitted")
    model.stop_servers("west")
    model.advance_until(lambda: model.core.context.servers.unavailable)
    candidates = list_candidates()
    assert model.core.scheduler.stager.get_pending_size("east")
    model.advance(20)
    assert 20 < len(candidates) < 70 and list_candidates() == candidates
    assert not model.core.scheduler.stager.is_busy


@pytest.mark.parametrize("job_count", [10, 24])
def test_prefetch_does_not_fill_a_small_cache_with_parts_of_datasets(job_count):
    report = build_report(Simulation(thrash.generate_workload(2.0, 8, job_count, random.Random(1))).run_workload())
    assert (report.state_counts, report.tape.amplification) == ({"completed": job_count}, 1)


def test_main_workload_completes_without_a_violation():
    report = build_report(Simulation(generate_workload(Parameters())).run_workload())
    assert (report.state_counts, report.violations) == ({"completed": 60}, [])


@pytest.mark.parametrize("chunk_length", [eviction.SCAN_CHUNK_LENGTH, 64])
def test_eviction_spares_the_oldest_dataset_for_a_queued_job(create_model, monkeypatch, chunk_length):
    monkeypatch.setattr(eviction, "SCAN_CHUNK_LENGTH", chunk_length)
    file_counts = {"oldest": 30, "newer": 30, "cold": 30, "small": 1}
    model = create_model(file_counts, sites=ONE_CACHE_SITES, recall_window=1)
    for name in ("oldest", "newer"):
        model.run_job(f"/data/{name}")
    fields = {"kind": JobKind.RESERVE, "worker_count": 30, "rate": 50e6, "time_limit": 100}
    model.wait_for_state(model.submit("/data/small", **fields), "running")
    model.submit("/data/small", **fields)
    job_id = model.submit("/data/oldest", **fields)
    model.run_job("/data/cold", kind=JobKind.STAGE)
    view = model.get_job(job_id)
    assert view.state == "queued" and view.staged_size == view.total_size


def test_sizing_shows_that_more_drives_shorten_the_turnaround():
    def simulate_load(drive_count):
        sizes = {"job_count": 20, "arrival_period": 4320, "dataset_count": 100, "median_file_size": 20e9}
        sizes["nominal_duration"] = 4 * SCALES["week"].nominal_duration  # Lengthens the time step.
        workload = generate_workload(replace(SCALES["week"], drive_count=drive_count, has_warm_caches=False, **sizes))
        return build_report(Simulation(workload).run_workload()), sum(map(workload.get_span_size, workload.jobs))

    (few, _), (many, input_size) = simulate_load(2), simulate_load(8)
    assert few.state_counts == many.state_counts == {"completed": 20}
    hit_fraction = 1 - many.tape.amplification * many.tape.distinct_size / input_size
    assert 0 < hit_fraction < 1
    assert 1000 < max(many.turnarounds) < max(few.turnarounds) < 86400
