"""`costage serve etcd`: brings a member's disk into a state in which it may vote, then becomes etcd."""

import asyncio
import contextlib
import ctypes
import logging
import os
import shutil
import signal
import socket
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from costage.model.config import ClusterConfig, EtcdConfig, load_config, split_address
from costage.model.errors import UnavailableError, UsageError
from costage.protocol import tls
from costage.store.etcd import MAX_REQUEST_SIZE, EtcdClient, RangeReply, build_put
from costage.store.etcd_install import find_etcd

_BARRIER_KEY = b"/costage/barrier"
_QUORUM_TIMEOUT = 20.0
_POLL_INTERVAL = 0.05
_PR_SET_PDEATHSIG = 1
_MIN_FREE_SIZE = 128 * 1024 * 1024
"""etcd preallocates two write-ahead log files of 64 MB."""

_logger = logging.getLogger(__name__)


class _Member(msgspec.Struct, frozen=True):
    member_id: str = msgspec.field(name="ID", default="")
    name: str = ""
    peer_urls: tuple[str, ...] = msgspec.field(name="peerURLs", default=())
    is_learner: bool = msgspec.field(name="isLearner", default=False)
    client_urls: tuple[str, ...] = msgspec.field(name="clientURLs", default=())
    """Empty until the member has run in a cluster with a quorum."""


class _MemberList(msgspec.Struct, frozen=True):
    members: tuple[_Member, ...] = ()


class MemberLauncher:
    def __init__(self, config: ClusterConfig, member: EtcdConfig, others: EtcdClient, executable: Path) -> None:
        self._config = config
        self._member = member
        self._others = others
        self._executable = executable
        self._directory = Path(member.data_directory)
        self._peer_url = f"https://{member.peer_address}"
        self._initial_cluster = {other.name: f"https://{other.peer_address}" for other in config.etcd}
        self._cluster_state = "existing"

    def build_command(self) -> list[str]:
        security_directory = Path(self._config.security_directory)
        options: dict[str, object] = {
            "name": self._member.name,
            "data-dir": self._directory,
            "listen-client-urls": _resolve_url(self._member.address),
            "advertise-client-urls": f"https://{self._member.address}",
            "listen-peer-urls": _resolve_url(self._member.peer_address),
            "initial-advertise-peer-urls": self._peer_url,
            "initial-cluster": ",".join(f"{name}={url}" for name, url in self._initial_cluster.items()),
            "initial-cluster-state": self._cluster_state,
            "pre-vote": "true",
            # The check would refuse to add a learner, which has no vote, while any member is down.
            "strict-reconfig-check": "false",
            "max-request-bytes": MAX_REQUEST_SIZE,
            "quota-backend-bytes": 8 * 2**30,
            # etcd holds up to this many entries in memory, plus 5,000 for slow followers, and a delta can be large.
            "snapshot-count": 1000,
            "logger": "zap",
            "log-level": "warn",
            # Behind NAT, a peer's source address is not one that its certificate names.
            "experimental-peer-skip-client-san-verification": "true",
        }
        for prefix in ("", "peer-"):
            options |= {
                f"{prefix}client-cert-auth": "true",
                f"{prefix}trusted-ca-file": security_directory / tls.CA_CERTIFICATE_FILE,
                f"{prefix}cert-file": security_directory / tls.SERVICE_CERTIFICATE_FILE,
                f"{prefix}key-file": security_directory / tls.SERVICE_KEY_FILE,
            }
        return [str(self._executable), *(f"--{name}={value}" for name, value in options.items())]

    async def prepare_disk(self) -> None:
        self._directory.mkdir(parents=True, exist_ok=True)
        self._directory.chmod(0o700)
        _require_free_address(self._member.address)
        _require_free_address(self._member.peer_address)
        if any(self._directory.glob("member/wal/*.wal")):
            # Without a quorum of the others, this member's vote is needed, whatever the age of its disk.
            if not await self._commit_barrier() or await self._catch_up():
                return
            # etcd also exits on a full or read-only disk, whose data is intact and must not be deleted.
            self._require_free_space()
            _logger.warning("the data in %s is old or damaged", self._directory)
        elif await self._is_cluster_new():
            self._cluster_state = "new"
            return
        while True:
            try:
                await self._rejoin_as_learner()
                if await self._catch_up():
                    return
            except UnavailableError as error:
                _logger.warning("cannot rejoin yet: %s", error)
            await asyncio.sleep(0.5)

    def _require_free_space(self) -> None:
        try:
            with tempfile.TemporaryFile(dir=self._directory) as probe_file:
                os.posix_fallocate(probe_file.fileno(), 0, _MIN_FREE_SIZE)
        except OSError as error:
            raise UnavailableError(f"cannot allocate {_MIN_FREE_SIZE} bytes in {self._directory}: {error}") from error

    async def _fetch_member_lists(self) -> list[list[_Member]]:
        """Return the view of each other member that answers. The peer port answers even without a quorum."""

        async def fetch_member_list(address: str) -> list[_Member] | None:
            try:
                async with session.get(f"https://{address}/members", ssl=context) as response:
                    return msgspec.json.decode(await response.read(), type=list[_Member] | None) or []
            except (aiohttp.ClientError, OSError, msgspec.DecodeError):
                return None

        context = tls.create_client_context(self._config.security_directory, with_certificate=True)
        addresses = [other.peer_address for other in self._config.etcd if other != self._member]
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=1.5)) as session:
            return [view for view in await asyncio.gather(*map(fetch_member_list, addresses)) if view is not None]

    async def _commit_barrier(self) -> bool:
        """Return whether the others can commit by themselves.

        If so, a majority without this member holds every entry that it ever acknowledged, so an old disk is no worse
        than a slow one.
        """
        deadline = time.monotonic() + _QUORUM_TIMEOUT
        # A majority that runs may still be electing a leader.
        while 2 * sum(map(bool, await self._fetch_member_lists())) > len(self._config.etcd):
            with contextlib.suppress(UnavailableError):
                await self._others.transact([], [build_put(_BARRIER_KEY, b"")], timeout=2)
                return True
            if time.monotonic() > deadline:
                break
        return False

    async def _is_cluster_new(self) -> bool:
        """Wait until all others confirm that this member has never run, or one shows that it has."""
        _logger.info("the disk is empty: waiting for the other members")
        async with self._serve_empty_member_list():
            while True:
                views = await self._fetch_member_lists()
                for view in views:
                    own = next((member for member in view if self._peer_url in member.peer_urls), None)
                    if any(member.client_urls for member in view) and (
                        own is None or own.client_urls or own.is_learner
                    ):
                        return False
                if len(views) == len(self._config.etcd) - 1:
                    return True
                await asyncio.sleep(_POLL_INTERVAL)

    @contextlib.asynccontextmanager
    async def _serve_empty_member_list(self) -> AsyncIterator[None]:
        async def handle_request(request: web.BaseRequest) -> web.Response:
            return web.json_response([], status=200 if request.path == "/members" else 503)

        runner = web.ServerRunner(web.Server(handle_request, access_log=None), shutdown_timeout=0.1)
        await runner.setup()
        try:
            context = tls.create_server_context(self._config.security_directory)
            await web.TCPSite(runner, *split_address(self._member.peer_address), ssl_context=context).start()
            yield
        finally:
            await runner.cleanup()

    async def _find_own_member(self) -> _Member | None:
        reply = await self._others.call("cluster/member/list", {}, _MemberList)
        return next((member for member in reply.members if self._peer_url in member.peer_urls), None)

    async def _rejoin_as_learner(self) -> None:
        _logger.info("rejoining as a learner")
        for member in (await self._others.call("cluster/member/list", {}, _MemberList)).members:
            # A predecessor at another address would remain as a voter that never answers.
            if self._peer_url in member.peer_urls or member.name == self._member.name:
                await self._others.call("cluster/member/remove", {"ID": member.member_id}, _MemberList)
        # The removal committed, so a majority of the others has everything that is on this disk.
        shutil.rmtree(self._directory / "member", ignore_errors=True)
        request = {"peerURLs": [self._peer_url], "isLearner": True}
        reply = await self._others.call("cluster/member/add", request, _MemberList)
        self._initial_cluster = {
            self._member.name if self._peer_url in member.peer_urls else member.member_id: member.peer_urls[0]
            for member in reply.members
        }

    async def _catch_up(self) -> bool:
        """Run etcd until it is a voter that has caught up, or until it exits.

        Raft exits when the leader remembers an acknowledgement that the disk has lost.
        """
        set_process_option = ctypes.CDLL(None).prctl
        process = await asyncio.create_subprocess_exec(
            *self.build_command(), preexec_fn=lambda: set_process_option(_PR_SET_PDEATHSIG, signal.SIGKILL)
        )
        try:
            while process.returncode is None:
                with contextlib.suppress(UnavailableError):
                    # A learner refuses this linearizable read.
                    read = {"key": _BARRIER_KEY}
                    await self._others.call_endpoint(self._member.address, "kv/range", read, RangeReply, timeout=1)
                    return True
                with contextlib.suppress(UnavailableError):
                    await self._promote_learner()
                await asyncio.sleep(_POLL_INTERVAL)
            return False
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def _promote_learner(self) -> None:
        """The leader refuses the promotion until the learner has caught up."""
        if (member := await self._find_own_member()) and member.is_learner and member.client_urls:
            await self._others.call("cluster/member/promote", {"ID": member.member_id}, _MemberList, timeout=1)


def _resolve_url(address: str) -> str:
    """etcd listens only on IP addresses."""
    host, port = split_address(address)
    ip_address = str(socket.getaddrinfo(host, port)[0][4][0])
    return f"https://[{ip_address}]:{port}" if ":" in ip_address else f"https://{ip_address}:{port}"


def _require_free_address(address: str) -> None:
    """Stop a second launcher before it mistakes the exit of its etcd for a damaged disk."""
    try:
        family = socket.getaddrinfo(*split_address(address))[0][0]
        socket.create_server(split_address(address), family=family).close()
    except OSError as error:
        raise UsageError(f"cannot listen on {address}: {error}") from None


async def run_service(config_path: Path, name: str) -> None:
    config = load_config(config_path)
    member = next((member for member in config.etcd if member.name == name), None)
    if member is None:
        raise UsageError(f"{config_path} has no etcd member named {name!r}")
    executable = await asyncio.to_thread(find_etcd)
    endpoints = [other.address for other in config.etcd if other != member]
    async with EtcdClient(endpoints, config.security_directory) as others:
        launcher = MemberLauncher(config, member, others, executable)
        await launcher.prepare_disk()
    os.execv(executable, launcher.build_command())
