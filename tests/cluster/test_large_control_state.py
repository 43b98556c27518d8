"""Deltas and pages that exceed the 4 MiB limit on replies of the JSON gateway of etcd 3.4.16, and page segments."""

import asyncio
import os
import random
import time
from unittest.mock import Mock, patch

from costage.model.records import Dataset, RecallCompletion, Replica, ReplicaRemoval, ReplicaState
from costage.store.backup import create_backup, restore_backup
from costage.store.catalog.segment_store import SegmentStore
from costage.store.etcd.client import connect_etcd
from costage.store.log import deltas as log
from costage.store.log import pages
from costage.store.log.writer import LogWriter
from costage.store.peers import connect_peers
from costage.testbed import Server, Site, Tape, Topology, wait_until
from tests.control_loss import recover_from_archive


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


FILE_IDS = range(1000, 40_000, 700)


def dump_files(state):
    return [(state.files.list_replicas(file_id), state.files.get_recall_time(file_id)) for file_id in FILE_IDS]


async def commit_file_changes(config, directory):
    """Checkpoint random changes of 40 file pages while etcd may hold 6, and return the resulting file table."""
    pages.MAX_ETCD_FILE_PAGE_COUNT, pages.PAGES_PER_GROUP, generator = 6, 4, random.Random(0)
    async with connect_etcd(config, "east") as etcd, connect_peers(config) as peers:
        segments, status = SegmentStore(directory, "east", peers), await log.read_log_status(etcd, 30)
        logged = log.load_image(await log.read_image(etcd, status))
        writer = LogWriter(etcd, logged, status, config.brokers[0].name, 0, segments)
        await writer.claim_leadership()
        candidates = [
            change
            for file_id in FILE_IDS
            for change in (Replica(file_id, "other", ReplicaState.SEALED, 1, 1, 5, 7), ReplicaRemoval(file_id, "other"))
        ]
        last_changes = [*candidates[1::2], *(RecallCompletion(file_id, 1.0) for file_id in FILE_IDS[::3])]
        for changes in [*(generator.sample(candidates, count) for count in (60, 5, 5, 30, 5)), last_changes]:
            for change in changes:
                logged.state.apply(change)
            await writer.commit_changes(changes, time.time())
            await writer.write_checkpoint(*writer.prepare_checkpoint())
            status = await log.read_log_status(etcd, 30)
            image = await log.read_image(etcd, status, segments.ensure_segment)
            assert not image.entries and dump_files(log.load_image(image).state) == dump_files(logged.state)
        assert sum(name.startswith("File/") for name in (await log.read_image(etcd, status)).pages) <= 6
        return dump_files(logged.state)


async def count_restored_file_pages(config, path):
    pages.MAX_ETCD_FILE_PAGE_COUNT, pages.PAGES_PER_GROUP = 6, 4
    await create_backup(config, path, Mock())
    with patch("costage.store.backup.includes_state", return_value=False):
        await restore_backup(config, path, Mock(), may_replace=True)
    async with connect_etcd(config, "east") as etcd:
        image = await log.read_image(etcd, await log.read_log_status(etcd, 30))
    return sum(name.startswith("File/") for name in image.pages)


async def fetch_broker_files(config):
    async with connect_peers(config) as peers:
        while not await peers.get_status(config.brokers[1]):
            await asyncio.sleep(0.1)
        return dump_files(log.load_image(await peers.fetch_image(config.brokers[1])).state)


def test_large_deltas_and_pages_are_loaded(start_testbed, tmp_path):
    sites = tuple(Site(name, servers=(Server(),)) for name in ("archive", "east"))
    testbed = start_testbed(Topology(sites=sites, tape=Tape(drives=1)))
    for broker in testbed.config.brokers:
        testbed.faults.kill_process(broker.name)
    # The last round replaces a page of several fragments with a smaller one.
    for sizes, should_checkpoint in [([5 * 2**20, 2**21, 2**21], False), ([], True), ([1], True)]:
        arguments = testbed.config, sizes, should_checkpoint
        assert testbed.run_function("east", lambda *values: asyncio.run(commit_datasets(*values)), *arguments)
    config = testbed.config
    expected_files = testbed.run_function("east", lambda: asyncio.run(commit_file_changes(config, tmp_path)))
    assert (
        testbed.run_function("east", lambda: asyncio.run(count_restored_file_pages(config, tmp_path / "backup"))) <= 6
    )
    for broker in testbed.config.brokers:
        testbed.faults.restart_process(broker.name)
    testbed.wait_until_ready()
    assert (
        testbed.run_function("east", lambda: asyncio.run(asyncio.wait_for(fetch_broker_files(config), 60)))
        == expected_files
    )
    testbed.run_command("east", ["costage", "put", "-", "/outputs/demo/file"], input="saved", check=True, timeout=120)
    recover_from_archive(testbed)
    testbed.run_function("east", wait_until, lambda: asyncio.run(fetch_broker_files(config)) == expected_files, 60)
    assert testbed.run_command("east", ["costage", "cat", "/outputs/demo/file"], timeout=120).stdout == "saved"
