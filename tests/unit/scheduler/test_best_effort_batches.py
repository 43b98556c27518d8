"""One lookup may request the recalls of thousands of files."""

from unittest import mock

from benchmarks.goodput.workload import File
from benchmarks.simulation.cluster_model import ClusterModel, build_model_config
from costage.broker.cache.space import CacheSpace
from costage.model.identity import Identity
from costage.protocol.stage_api import StageFiles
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
