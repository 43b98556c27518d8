"""A delta never commits after its deadline, and no size of a delta or page stops the log."""

import asyncio
import os
import time

import pytest
from msgspec.structs import replace

from costage.model.errors import CostageError, NotLeaderError
from costage.model.records import Dataset
from costage.store.catalog.segment_store import SegmentStore
from costage.store.etcd.client import MAX_REQUEST_SIZE, LeaseNotFoundError, StatusReply, connect_etcd, get_prefix_end
from costage.store.log import deltas as log
from costage.store.log import writer as log_writer
from costage.store.log.follower import StateFollower
from costage.store.peers import connect_peers
from costage.testbed import Server, Site, Tape, Topology


async def claim_leadership(config, etcd, segments=None):
    status = await log.read_log_status(etcd, 30)
    logged = log.load_image(await log.read_image(etcd, status))
    writer = log_writer.LogWriter(etcd, logged, status, config.brokers[0].name, 0, segments)
    await writer.claim_leadership()
    return writer, logged


async def deliver_transaction_late(config):
    async with connect_etcd(config, "east") as etcd:
        (writer, _), held_transactions = await claim_leadership(config, etcd), []

        async def hold_transaction(*arguments):
            held_transactions.append(arguments)
            await asyncio.Future()

        etcd.transact = hold_transaction
        with pytest.raises(NotLeaderError, match="expired"):
            await writer.commit_changes([Dataset("late", "demo", ())], time.time(), deadline=time.monotonic() + 7)
        del etcd.transact
        lease = {"ID": next(each["request_put"]["lease"] for each in held_transactions[0][1][-2:])}
        while (await etcd.call("lease/timetolive", lease, dict)).get("TTL") != "-1" or lease in (
            await etcd.call("lease/leases", {}, dict)
        ).get("leases", ()):
            await asyncio.sleep(0.2)
        with pytest.raises(LeaseNotFoundError):
            await etcd.transact(*held_transactions[0], timeout=2)
        assert (await log.read_log_status(etcd, 30)).head == writer.head


async def force_etcd_election(config, etcd):
    statuses = {
        member.address: await etcd.call_endpoint(member.address, "maintenance/status", {}, StatusReply)
        for member in config.etcd
    }
    *followers, leader = sorted(statuses, key=lambda key: statuses[key].leader == statuses[key].header.member_id)
    request = {"targetID": statuses[followers[0]].header.member_id}
    await etcd.call_endpoint(leader, "maintenance/transfer-leadership", request, dict, 30)


async def deliver_transaction_after_lookup(config, directory):
    """The election restarts the commit lease, and the heartbeats continue. The leader commits with a new lease."""
    process = replace(config.brokers[0], data_directory=str(directory))
    async with connect_etcd(config, "east") as etcd, StateFollower(config, process) as follower:
        (writer, _), transact, transactions = await claim_leadership(config, etcd), etcd.transact, asyncio.Queue()

        async def hold_transaction(*arguments):
            etcd.transact = transact
            transactions.put_nowait(arguments)
            await transactions.join()
            return await transact(*arguments)

        for name in ("first-lookup", "later-lookup"):
            changes, head = [Dataset(name, "demo", ())], writer.head
            etcd.transact = hold_transaction
            commit = asyncio.create_task(writer.commit_changes(changes, time.time(), deadline=time.monotonic() + 60))
            arguments = await transactions.get()
            await force_etcd_election(config, etcd)
            await writer.renew_lease(1)
            await follower.synchronize(30)
            with pytest.raises(CostageError, match="lease not found"):
                await transact(*arguments)
            transactions.task_done()
            await commit
            assert writer.head.sequence == head.sequence + 1


async def commit_oversized_delta(config, directory):
    log_writer.MAX_DELTA_SIZE = log_writer._DELTA_PART_SIZE = 10_000
    process = replace(config.brokers[0], data_directory=str(directory))
    async with connect_etcd(config, "east") as etcd, StateFollower(config, process) as follower:
        writer, logged = await claim_leadership(config, etcd)
        logged.state.apply(dataset := Dataset("oversized", "demo", (os.urandom(30_000).hex(),)))
        await writer.commit_changes([dataset], time.time())
        await follower.synchronize(30)
        assert follower.state.datasets["oversized"] == dataset
        for expected_count in (4, 0):
            await writer.write_checkpoint(*writer.prepare_checkpoint())
            assert len(await etcd.scan(log.DELTA_PART_PREFIX, get_prefix_end(log.DELTA_PART_PREFIX))) == expected_count


async def checkpoint_large_page(config, directory):
    log_writer._MAX_ETCD_PAGE_SIZE = max_size = MAX_REQUEST_SIZE // 1000
    async with connect_etcd(config, "east") as etcd, connect_peers(config) as peers:
        segments = SegmentStore(directory, "east", peers)
        writer, logged = await claim_leadership(config, etcd, segments)
        for size in (1, 2 * max_size, 3 * max_size, 2):
            logged.state.apply(dataset := Dataset("large", "demo", (os.urandom(size).hex(),)))
            await writer.commit_changes([dataset], time.time())
            await writer.write_checkpoint(*writer.prepare_checkpoint())
            status = await log.read_log_status(etcd, 30)
            assert all(len(page) <= max_size for page in (await log.read_image(etcd, status)).pages.values())
            assert len(status.checkpoint.page_segments) == (size > max_size)
            image = await log.read_image(etcd, status, segments.ensure_segment)
            assert not image.entries and log.load_image(image).state.datasets == logged.state.datasets


def test_late_delta_is_refused_and_large_page_leaves_etcd(start_testbed, tmp_path):
    sites = tuple(Site(name, servers=(Server(),)) for name in ("archive", "east"))
    testbed = start_testbed(Topology(sites=sites, tape=Tape(drives=1)))
    for broker in (config := testbed.config).brokers:
        testbed.faults.kill_process(broker.name)
    testbed.run_function("east", lambda: asyncio.run(deliver_transaction_late(config)))
    testbed.run_function("east", lambda: asyncio.run(deliver_transaction_after_lookup(config, tmp_path / "follower")))
    testbed.run_function("east", lambda: asyncio.run(commit_oversized_delta(config, tmp_path / "follower")))
    testbed.run_function("east", lambda: asyncio.run(checkpoint_large_page(config, tmp_path)))
