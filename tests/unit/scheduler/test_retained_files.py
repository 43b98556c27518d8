"""No job loses a last copy that it needs and cannot recall."""

import random

import pytest
from msgspec.structs import replace

from benchmarks.goodput.workload import File
from benchmarks.simulation.cluster_model import ClusterModel, build_model_config
from costage.model.identity import Identity
from costage.model.jobs import JobKind, JobSpec
from costage.protocol.api.mover_api import MoverReport
from costage.protocol.api.stage_api import StageFiles
from costage.scheduler.admission import rounds
from costage.scheduler.admission.space import MAX_OVERTAKE_COUNT
from costage.testbed.topology import Server, Site, Tape, Topology

SITES = (
    Site("archive", 0, (Server(capacity=10**6),)),
    Site("east", 20, (Server(capacity=55 * 10**7),)),
    Site("west", 1),
)


@pytest.fixture
def model(create_model):
    """The only cache holds /data/a, and has no space for /data/b."""
    model = create_model({"a": 8, "b": 8, "c": 1}, sites=SITES, recall_window=86400, server_lost_timeout=60)
    model.run_job("/data/a", runtime=1)
    return model


def complete_jobs(model, job_ids):
    for job_id in job_ids:
        model.wait_for_state(job_id, "completed", timeout=60)


def test_jobs_that_arrive_after_a_claim_keep_their_files(model):
    model.wait_for_state(model.submit("/data/a", worker_count=20), "running")
    job_ids = [model.submit("/data/b", user="first", worker_count=20)]
    model.advance(2)
    job_ids += [model.submit("/data/a", worker_count=20, runtime=1) for _ in range(MAX_OVERTAKE_COUNT + 3)]
    complete_jobs(model, job_ids)


def test_job_keeps_its_files_during_an_outage_of_its_site(model):
    model.unreachable.add("west")
    model.advance(5)
    job_ids = [model.submit("/data/a", site="west", worker_count=1), model.submit("/data/b")]
    model.advance(30)
    model.unreachable.clear()
    complete_jobs(model, job_ids)


@pytest.mark.parametrize("cause", ["submission", "long queue"])
def test_cold_read_spares_a_job_that_the_eviction_order_lacks(model, cause, monkeypatch):
    model.wait_for_state(model.submit("/data/c", worker_count=20, runtime=8), "running")
    job_id = model.submit("/data/a")
    if cause == "long queue":
        monkeypatch.setattr(rounds, "_LOOK_AHEAD_JOB_COUNT", 0)
        model.advance(1)
    file_ids = tuple(file.file_id for file in model.core.context.namespace.resolve_dataset(["/data/b"]))
    model.call(StageFiles(file_ids, "east"), Identity("demo"))
    complete_jobs(model, [job_id])


def test_output_moves_the_files_of_a_waiting_job_to_another_site(create_model):
    sites = [Site(name, 20, (Server(capacity=size),)) for name, size in (("archive", 10**9), ("east", 55 * 10**7))]
    model, saved_times = create_model({"a": 9, "c": 1}, sites=tuple(sites), recall_window=86400), []
    model.run_job(("/data/a", "/data/c"), kind=JobKind.STAGE)
    first_id = model.wait_for_state(model.submit("/data/c", worker_count=20, runtime=30), "running").id
    job_id = model.submit("/data/a")
    model.outputs.save_output(model.state.job_plans[first_id], 13 * 10**7, lambda: saved_times.append(model.now))
    model.advance_until(lambda: saved_times, timeout=20)
    complete_jobs(model, [job_id])


@pytest.mark.parametrize("seed", [3, 14])
def test_caches_do_not_fill_with_parts_of_datasets_that_need_nearly_all_of_them(seed):
    generator, servers = random.Random(seed), (Server(capacity=200 * 10**6),)
    dataset_count, max_file_count = generator.choice([6, 10]), generator.choice([20, 35, 60])
    files = [
        File(f"/data/{job_index}/{index}", generator.randint(6 * 10**6, 14 * 10**6), f"T{generator.choice(tapes)}", 0)
        for job_index in range(dataset_count)
        for tapes in [generator.sample(range(8), generator.randint(1, 5))]
        for index in range(generator.randint(8, max_file_count))
    ]
    sites = Site("archive", 0, servers), Site("east", 4, servers), Site("west", 4, servers)
    tape = Tape(mount_time=generator.choice([1, 4]), seek_time=0.05, rate=100e6)
    model = ClusterModel(build_model_config(Topology(sites=sites, tape=tape)), files)
    for index in range(dataset_count + generator.choice([0, 4])):
        files_per_task = generator.choice([None, None, 1, 3]) if seed % 2 else None
        fields = {"site": generator.choice(["east", "west"]), "worker_count": generator.choice([2, 4]), "rate": 5e6}
        spec = JobSpec(
            (f"/data/{index % dataset_count}",), ("true",), time_limit=60, files_per_task=files_per_task, **fields
        )
        model.submit_job(spec, generator.randint(2, 10) / (6 if files_per_task else 1), generator.choice("ab"))
    statuses = model.state.job_statuses
    model.advance_until(lambda: all(status.state == "completed" for status in statuses.values()), 300)


@pytest.mark.parametrize("has_deferred_recall", [False, True])
def test_first_job_wins_a_deadlock_despite_recalls_that_cannot_finish(create_model, has_deferred_recall, monkeypatch):
    file_counts = {"a": 4, "a-cold": 4, "b": 4, "b-cold": 4, "offline": 1}
    model = create_model(file_counts, sites=SITES, recall_window=86400)
    model.run_job(("/data/a", "/data/b"), runtime=1)
    if has_deferred_recall:
        [file], handle_request = (
            model.core.context.namespace.resolve_dataset(["/data/offline"]),
            model.core.handle_request,
        )

        def defer_recall(now, identity, request):
            if not isinstance(request, MoverReport):
                return handle_request(now, identity, request)
            reply = handle_request(now, identity, replace(request, deferral_messages={file.file_id: "offline"}))
            return replace(reply, orders=tuple(order for order in reply.orders if order.file.file_id != file.file_id))

        monkeypatch.setattr(model.core, "handle_request", defer_recall)
        model.call(StageFiles((file.file_id,), "east"), Identity("demo"))
    job_id, _ = (model.submit((f"/data/{name}", f"/data/{name}-cold")) for name in "ab")
    complete_jobs(model, [job_id])
    assert not has_deferred_recall or file.file_id in model.state.recalls
