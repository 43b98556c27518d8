"""A client outside every site, which reaches only the agents and one gateway."""

import asyncio
import contextlib
import socket
import sys
import time

import fsspec
import pytest
from msgspec.structs import replace

import costage
from costage.model.config import split_address
from costage.model.errors import AccessDeniedError, AuthenticationError, CostageTimeoutError, UnavailableError
from costage.model.records import Capability
from costage.protocol.auth.capabilities import Claims, load_authority
from costage.protocol.block.frames import RELAY_MARKER, Operation, PieceKey, encode_hello
from costage.testbed import ArchiveFile, LinkConditions, Server, Site, Tape, Topology
from costage.testbed.tape_content import generate_content
from costage.transfer.pool import ConnectionPool

LAPTOP = "etcd-east"
"""No service on this host needs the block servers."""
NO_SITE = {"COSTAGE_SITE": ""}
PATH, SIZE = "/data/run/a", 9 * 2**20 + 5
TLS_ALERT = b"\x15"
PORTABLE_CLIENT = """
import os, select, socket, sys, time
sys.modules["pyeclib"] = None
for module, names in {
    os: "O_DIRECT O_PATH fdatasync getxattr posix_fadvise posix_fallocate sched_getaffinity",
    select: "POLLRDHUP",
    socket: "TCP_CONGESTION TCP_CORK TCP_INFO TCP_KEEPIDLE TCP_QUICKACK TCP_USER_TIMEOUT TCP_WINDOW_CLAMP",
    time: "CLOCK_BOOTTIME",
}.items():
    for name in names.split():
        delattr(module, name)
import costage.model.linux
costage.model.linux.IS_LINUX = False
from costage.cli.main import main
main()
"""


@pytest.fixture(scope="module")
def topology():
    sites = tuple(Site(name, 2, (Server(count=3),), gateway=True) for name in ("east", "west"))
    return Topology(sites, tape=Tape(mount_time=0.1, seek_time=0.01), default_link=LinkConditions(round_trip=0.004))


@pytest.fixture(scope="module", autouse=True)
def archive_file(testbed):
    testbed.archive_files([ArchiveFile(PATH, SIZE)])


@pytest.fixture
def firewall(testbed, check_shared_testbed):
    testbed.faults.partition_network(LAPTOP, [*testbed.list_hosts(), "gateway-west"])


def read_file(timeout=60):
    with costage.open(PATH, timeout=timeout) as file:
        return file.read()


def test_reads_saves_and_jobs_work_behind_a_firewall(testbed, firewall, tmp_path):
    def use_library():
        with fsspec.open("costage:///outputs/demo/library", "wb") as file:
            file.write(read_file())
        with costage.open("/outputs/demo/library") as file:
            assert file.read_ranges([(5, 10), (SIZE - 3, 3)]) == [content[5:15], content[-3:]]
        return fsspec.filesystem("costage").cat_file("/outputs/demo/library")

    content = generate_content(PATH, 0, SIZE)
    assert testbed.run_function(LAPTOP, use_library, env=NO_SITE) == content
    script = f"""
        costage get {PATH} input && costage put input /outputs/demo/copy
        costage run /outputs/demo/copy --name join --output joined -- sh -c 'cat input $0 > joined' {{file}}
        costage get '/outputs/demo/*/0/joined' .
    """
    testbed.run_command(LAPTOP, ["bash", "-ec", script], env=NO_SITE, cwd=tmp_path, check=True, timeout=120)
    assert (tmp_path / "joined").read_bytes() == 2 * content


def test_client_needs_neither_pyeclib_nor_the_constants_of_linux(testbed, firewall, tmp_path):
    """This imitates macOS. Linux decodes what that client has encoded, and the reverse."""

    def run_portable_client(*arguments):
        command = [sys.executable, "-c", PORTABLE_CLIENT, *arguments]
        testbed.run_command(LAPTOP, command, env=NO_SITE, cwd=tmp_path, check=True, timeout=120)

    run_portable_client("get", PATH, "input")
    run_portable_client("put", "input", "/outputs/demo/portable")
    run_portable_client("run", PATH, "--output", "copy", "--", "cp", "input", "copy")
    for site in ("east", "west"):
        testbed.faults.kill_process(testbed.list_processes("blockserver", site)[0].name)
    run_portable_client("get", PATH, "decoded")
    testbed.run_command("east", ["costage", "get", "/outputs/demo/portable", tmp_path], check=True, timeout=120)
    assert (
        (tmp_path / "decoded").read_bytes() == (tmp_path / "portable").read_bytes() == generate_content(PATH, 0, SIZE)
    )


def test_read_outlasts_a_dead_server_and_a_restart_of_the_gateway(testbed, firewall):
    def read_across_faults():
        with costage.open(PATH, timeout=60) as file:
            start = file.read(100)
            testbed.faults.kill_process(testbed.list_processes("blockserver", "east")[0].name)
            testbed.faults.kill_process("gateway-east")
            testbed.faults.restart_process("gateway-east")
            return start + file.read()

    assert testbed.run_function(LAPTOP, read_across_faults, env=NO_SITE) == generate_content(PATH, 0, SIZE)


def test_client_at_a_site_or_of_a_job_never_uses_the_gateway(testbed, firewall):
    def read_with_reservation():
        with costage.Client().reserve(PATH, workers=1, rate="1MB/s", time="10m", site="east") as reservation:
            client = costage.Client(token=reservation.storage_options["token"])
            assert client.session.site is None
            return client.session.list_relay_gateways()

    assert testbed.run_function(LAPTOP, read_file, env=NO_SITE)
    with pytest.raises(CostageTimeoutError):
        testbed.run_function(LAPTOP, read_file, timeout=2)
    assert testbed.run_function(LAPTOP, read_with_reservation, env=NO_SITE) == ()


def test_relay_needs_tls_a_users_capability_and_a_configured_server(testbed, firewall):
    async def send_request(capability, server, operation=Operation.PING):
        pool = ConnectionPool("", capability, costage.Client().session.get_ssl_context(), gateways=config.gateways)
        return await pool.get_connection(server).send_request(operation, [], PieceKey(1, 1))

    def check_requests():
        authority, server, expires_at = load_authority(config.security_directory), config.servers[0], time.time() + 600
        capability = authority.issue_capability(Claims("demo", expires_at))
        assert asyncio.run(send_request(capability, server)) == b""
        # The gateway takes the address from its own configuration.
        assert asyncio.run(send_request(capability, replace(server, address=config.servers[1].address))) == b""
        for arguments, error_type, message in [
            ((Capability(capability.claims, bytes(32), expires_at), server), AuthenticationError, "gateway-east"),
            ((authority.issue_capability(Claims("demo", 1.0)), server), AuthenticationError, "expired"),
            ((authority.issue_capability(Claims("demo", expires_at, job_id=1)), server), AccessDeniedError, "job 1"),
            ((capability, replace(server, name=config.agents[0].name)), UnavailableError, "not a block server"),
            ((capability, server, Operation.READ_BLOCK), AccessDeniedError, "no read grant"),
        ]:
            with pytest.raises(error_type, match=message):
                asyncio.run(send_request(*arguments))
        with socket.create_connection(split_address(config.gateways[0].address), timeout=30) as connection:
            connection.sendall(RELAY_MARKER + encode_hello("east"))
            with contextlib.suppress(ConnectionResetError):
                assert connection.recv(1) in (b"", TLS_ALERT)

    config = testbed.config
    testbed.run_function(LAPTOP, check_requests)
