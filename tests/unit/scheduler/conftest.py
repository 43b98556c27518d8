"""A cluster model that checks the scheduler's invariants after every step."""

import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from benchmarks.goodput.workload import File
from benchmarks.simulation.cluster_model import ClusterModel, build_model_config
from costage.model.jobs import JobSpec
from costage.model.records import ReplicaState
from costage.protocol.api.job_api import GetJob
from costage.testbed.tape_log import summarize_tape_log
from costage.testbed.topology import Server, Site, Topology

FILE_SIZE = 50 * 10**6
SERVERS = (Server(count=5, capacity=10**9),)
"""With parity they hold about 3.9 GB."""
SITES = (Site("archive", 0, SERVERS), Site("east", 20, SERVERS), Site("west", 20, SERVERS))


class CheckedModel(ClusterModel):
    def step(self):
        super().step()
        for site in self.sites.values():
            worker_count = sum(run.count_workers() for run in site.runs.values())
            assert worker_count <= self.config.get_site(site.name).slots

    def submit(self, dataset, *, runtime=5.0, user="demo", command=("true",), **fields):
        fields = {"site": "east", "worker_count": 10, "rate": 10e6, "time_limit": 2 * runtime} | fields
        datasets = (dataset,) if isinstance(dataset, str) else dataset
        return self.submit_job(JobSpec(datasets, command, **fields), runtime, user).id

    def get_job(self, job_id):
        return self.call(GetJob(str(job_id)))

    def wait_for_state(self, job_id, state, timeout=600):
        statuses = self.state.job_statuses
        self.advance_until(lambda: statuses[job_id].state == state or statuses[job_id].state.is_final, timeout)
        view = self.get_job(job_id)
        assert view.state == state, view
        return view

    def run_job(self, dataset, **fields):
        return self.wait_for_state(self.submit(dataset, **fields), "completed")

    def summarize_tape(self):
        return summarize_tape_log(sorted(self.tape_log, key=lambda event: event["time"]), self.config.recall_window)

    def count_sealed(self, site):
        return sum(replica.state is ReplicaState.SEALED for replica in self.state.files.iterate_replicas(site))

    def stop_servers(self, site):
        self.sites[site].stopped_servers = {server.name for server in self.config.servers if server.site == site}

    def remove_site(self, name):
        """Stop the site, and restart the broker with a configuration that lacks it."""
        config = self.config
        self.config = replace(
            config,
            sites=tuple(site for site in config.sites if site.name != name),
            agents=tuple(agent for agent in config.agents if agent.site != name),
            servers=tuple(server for server in config.servers if server.site != name),
            links=tuple(link for link in config.links if name not in link.sites),
        )
        self.sites["archive"].stopped_servers |= {server.name for server in config.servers if server.site == name}
        self.unreachable.add(self.sites.pop(name).name)
        self.restart_broker()

    def assert_space_is_within_capacity(self):
        sizes = Counter()
        for replica in self.state.files.iterate_replicas():
            sizes.update(self.state.layouts[replica.layout_id].compute_stored_bytes(replica.content_id, replica.size))
        assert all(size <= self.state.servers[name].capacity for name, size in sizes.items())


@pytest.fixture
def create_model(caplog):
    """Return a factory. `file_counts` gives the number of 50 MB files of each `/data/NAME`, on its own cartridge.

    `cartridges` maps a name to another cartridge.
    """
    models = []

    def create(file_counts, mount_policy=None, cartridges=None, **topology_fields):
        positions = itertools.count()
        files = [
            File(
                f"/data/{name}/{index:04d}",
                FILE_SIZE,
                (cartridges or {}).get(name, name),
                next(positions) if cartridges else index,
            )
            for name, file_count in file_counts.items()
            for index in range(file_count)
        ]
        models.append(
            CheckedModel(build_model_config(Topology(**{"sites": SITES} | topology_fields)), files, mount_policy)
        )
        return models[-1]

    yield create
    assert not [record.exc_info for record in caplog.get_records("call") if record.exc_info]
    for model in models:
        model.assert_space_is_within_capacity()
