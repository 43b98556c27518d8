import pytest
from msgspec.structs import replace

from costage.model.records import FileInfo
from costage.model.striping.geometry import BLOCK_SIZE
from tests.simulation.scenarios import FILE_SIZE, LOST_TIMEOUT, RECALL_WINDOW
from tests.simulation.simulator import cluster as cluster_module
from tests.simulation.simulator.topology import build_server_config, draw_config


@pytest.fixture
def create_cluster(monkeypatch):
    def create_cluster(
        capacity=20 * BLOCK_SIZE, disks_per_host=1, recall_window=RECALL_WINDOW, spool_capacity=None, **server_counts
    ):
        servers = tuple(
            build_server_config(site, index, capacity, disks_per_host)
            for site, count in server_counts.items()
            for index in range(count)
        )
        files = [
            FileInfo(index, f"/data/{index}", FILE_SIZE, 7 + index, "adler32:00000001", "t", index)
            for index in range(80)
        ]
        options = {"server_lost_timeout": LOST_TIMEOUT, "recall_window": recall_window, "best_effort_fraction": 1.0}
        options["output_quota"] = 10**15  # One user fills the output space.

        def build_config(generator):
            config = draw_config(generator)
            movers = tuple(
                replace(each, spool_capacity=spool_capacity or each.spool_capacity) for each in config.movers
            )
            return replace(config, servers=servers, movers=movers, **options)

        monkeypatch.setattr(cluster_module, "draw_config", build_config)
        monkeypatch.setattr(cluster_module, "draw_files", lambda _: files)
        cluster = cluster_module.Cluster(0, is_idle=True)
        cluster.tape_error_counts.clear()
        cluster.wait_for_convergence()
        return cluster

    return create_cluster
