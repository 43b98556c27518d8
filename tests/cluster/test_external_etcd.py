"""An etcd cluster that the operator runs, and the defects of older etcd releases."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from costage.model.config import ProcessConfig, format_toml
from costage.protocol.auth import tls
from costage.store.etcd.client import EtcdClient
from costage.store.log.deltas import HEAD_KEY
from costage.store.log.follower import StateFollower
from costage.testbed import Server, Site, Tape, Topology
from tests.output_load import check_outputs, save_outputs


@pytest.fixture(scope="module")
def topology():
    return Topology(tuple(Site(name, servers=(Server(count=1),)) for name in ("east", "west")), tape=Tape(drives=1))


def follow_defective_etcd(config, directory):
    """Each read-only request repeats its first reply, and the watch is slow and loses every second delta."""
    send_request, watch_keys, cached_replies = EtcdClient.call, EtcdClient.watch, {}

    async def send_stale_request(client, method, request, *arguments, **options):
        reply = await send_request(client, method, request, *arguments, **options)
        is_read_only = all("request_range" in operation for operation in request.get("success", ()))
        return cached_replies.setdefault(repr(request), reply) if is_read_only else reply

    async def watch_with_losses(*arguments):
        is_lost = True
        async for puts in watch_keys(*arguments):
            await asyncio.sleep(0.1)
            if not any(put.key == HEAD_KEY for put in puts) or not (is_lost := not is_lost):
                yield puts

    async def check_follower():
        async with StateFollower(config, ProcessConfig("observer", "east", "", str(directory))) as follower:
            for path in (f"/outputs/demo/defects/{number}" for number in range(3)):
                await asyncio.to_thread(save_outputs, [path])
                await follower.synchronize(5)
                assert path in follower.state.outputs

    EtcdClient.call, EtcdClient.watch = send_stale_request, watch_with_losses
    asyncio.run(check_follower())


def test_follower_is_current_despite_stale_reads_and_lost_watch_events(testbed, tmp_path):
    testbed.run_function("east", follow_defective_etcd, testbed.config, tmp_path)


def test_services_use_members_that_they_do_not_run(testbed, tmp_path):
    config, paths = testbed.config, ["/outputs/demo/external/1"]
    for name in (tls.CA_CERTIFICATE_FILE, tls.SERVICE_CERTIFICATE_FILE, tls.SERVICE_KEY_FILE):
        shutil.copy(f"{config.security_directory}/{name}", tmp_path)
    members = tuple(replace(member, data_directory="", peer_address="") for member in config.etcd)
    testbed.config_path.write_text(format_toml(replace(config, etcd=members, etcd_security_directory=str(tmp_path))))
    for action in (testbed.faults.kill_process, testbed.faults.restart_process):
        for process in (*config.brokers, *config.agents):
            action(process.name)
    testbed.run_function("east", save_outputs, paths)
    testbed.run_function("west", check_outputs, paths)
    assert testbed.run_command("east", ["costage", "serve", "etcd", members[0].name]).returncode == 2
    (tmp_path / tls.CA_CERTIFICATE_FILE).unlink()
    result = testbed.run_command("east", ["costage", "admin", "backup", tmp_path / "backup"])
    assert f"cannot load the CA certificate {tmp_path}" in result.stderr
