"""Recalls and fills for readers without a job. One lookup may request thousands of files."""

from unittest import mock

from benchmarks.goodput.workload import File
from benchmarks.simulation.cluster_model import ClusterModel, build_model_config
from costage.model.identity import Identity
from costage.model.jobs import JobKind
from costage.protocol.api.stage_api import StageFiles
from costage.scheduler.cache.space import CacheSpace
from costage.scheduler.tape.best_effort import MAX_FILL_COUNT
from costage.scheduler.tape.quotas import RESERVE_FRACTION
from costage.testbed.topology import Topology


def create_request(file_count, size):
    files = [File(f"/data/{index:04d}", size, "T1", index) for index in range(file_count)]
    model = ClusterModel(build_model_config(Topology()), files, None)
    model.step()
    namespace = model.core.context.namespace
    return model, StageFiles(tuple(namespace.get_file(file.path).file_id for file in files), "east")


def test_space_checks_are_linear_in_the_file_count():
    model, request = create_request(3000, 2000)
    with mock.patch.object(CacheSpace, "compute_demand", autospec=True, side_effect=CacheSpace.compute_demand) as spy:
        model.call(request, Identity("demo"))
    assert 3000 <= sum(len(call.args[2].sizes) for call in spy.call_args_list) <= 2 * 3000


def test_a_batch_fills_each_site_up_to_its_limit():
    model, request = create_request(1000, 10**8)
    estimates = model.call(request, Identity("demo"))
    sizes = {charge.best_effort_site: charge.size for charge in model.state.recall_charges.values()}
    assert sizes.keys() == {"archive", "east", "west"}
    space = model.core.scheduler.cache
    for site, size in sizes.items():
        assert 0 <= model.config.best_effort_fraction * space.estimate_capacity(site) - size < 10**8
    assert sum("cache space" in estimate.wait_reason for estimate in estimates) == 1000 - sum(sizes.values()) // 10**8


def test_scan_of_one_user_leaves_cold_reads_to_others():
    model, request = create_request(3000, 10**7)
    model.call(StageFiles(request.file_ids[:2900], "east"), Identity("scanner"))
    assert "cache space" in model.call(StageFiles(request.file_ids[-1:], "east"), Identity("scanner"))[0].wait_reason
    for index, file_id in enumerate(request.file_ids[2900:2920]):
        [estimate] = model.call(StageFiles((file_id,), "east"), Identity(f"user{index}"))
        assert "from tape" in estimate.wait_reason and "cache space" not in estimate.wait_reason
    for index in range(5):
        model.call(request, Identity(f"scanner{index}"))
    model.advance(10)
    for site in model.sites:
        size = sum(each.size for each in model.state.recall_charges.values() if each.best_effort_site == site)
        limit = model.config.best_effort_fraction * model.core.scheduler.cache.estimate_capacity(site)
        assert limit < size <= (1 + RESERVE_FRACTION) * limit


def test_fills_for_readers_are_few_at_once_and_recall_nothing(create_model):
    model = create_model({"a": 20, "cold": 1})
    model.run_job("/data/a", kind=JobKind.STAGE, site="west")
    estimates = model.call(StageFiles(tuple(range(20, -1, -1)), "east", should_copy=True), Identity("demo"))
    assert [bool(each.wait_reason) for each in estimates[: MAX_FILL_COUNT + 2]] == [
        False,
        *[True] * MAX_FILL_COUNT,
        False,
    ]
    model.advance(20)
    assert (model.count_sealed("east"), model.summarize_tape().amplification) == (MAX_FILL_COUNT, 1)
    assert not model.state.files.list_replicas(20)
    assert model.call(StageFiles((0,), "east", should_copy=True), Identity("demo"))[0].wait_reason


def test_fill_for_readers_evicts_no_retained_file(create_model):
    model = create_model({"a": 10, "b": 72})
    model.run_job("/data/a", kind=JobKind.STAGE, site="west")
    model.run_job("/data/b", kind=JobKind.STAGE)
    for _ in range(3):
        model.call(StageFiles(tuple(range(10)), "east", should_copy=True), Identity("demo"))
        model.advance(10)
    assert 72 <= model.count_sealed("east") < 82
    assert all(model.state.files.get_replica(file_id, "east") for file_id in range(10, 82))
