"""Deltas and pages that exceed the 4 MiB limit on replies of the JSON gateway of etcd 3.4.16."""

import asyncio
import os
import time

from costage.model.records import Dataset
from costage.store import log
from costage.store.etcd import connect_etcd
from costage.store.log_writer import LogWriter
from costage.testbed import Server, Site, Tape, Topology


async def commit_datasets(config, sizes, should_checkpoint):
    """Commit one delta for each of `sizes`, and return whether the state that etcd then has equals the writer's."""
    async with connect_etcd(config, "east") as etcd:
        status = await log.read_log_status(etcd, 30)
        logged = log.load_image(await log.read_image(etcd, status))
        writer = LogWriter(etcd, logged, status, config.brokers[0].name, 0)
        await writer.claim_leadership()
        for index, size in enumerate(sizes):
            dataset = Dataset(f"dataset-{index}", "demo", (f"/{os.urandom(size).hex()}",))
            logged.state.datasets[dataset.name] = dataset
            await writer.commit_changes([dataset], time.time())
        if should_checkpoint:
            await writer.write_checkpoint(*writer.prepare_checkpoint())
        image = await log.read_image(etcd, await log.read_log_status(etcd, 30))
        return log.load_image(image).state.datasets == logged.state.datasets


def test_large_deltas_and_pages_are_loaded(start_testbed):
    sites = tuple(Site(name, servers=(Server(),)) for name in ("archive", "east"))
    testbed = start_testbed(Topology(sites=sites, tape=Tape(drives=1)))
    for broker in testbed.config.brokers:
        testbed.faults.kill_process(broker.name)
    # The last round replaces a page of several fragments with a smaller one.
    for sizes, should_checkpoint in [([5 * 2**20, 2**21, 2**21], False), ([], True), ([1], True)]:
        arguments = testbed.config, sizes, should_checkpoint
        assert testbed.run_function("east", lambda *values: asyncio.run(commit_datasets(*values)), *arguments)
    for broker in testbed.config.brokers:
        testbed.faults.restart_process(broker.name)
    testbed.wait_until_ready()
    script = "echo saved | costage put - /outputs/demo/file && costage cat /outputs/demo/file"
    assert testbed.run_command("east", ["sh", "-c", script], check=True, timeout=120).stdout == "saved\n"
