"""`costage serve etcd`: brings a member's disk into a state in which it may vote, then becomes etcd."""

import asyncio
import contextlib
import ctypes
import logging
import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any, cast

import aiohttp
import msgspec
from aiohttp import web

from costage.model.config import ClusterConfig, EtcdConfig, ProcessConfig, load_config, split_address
from costage.model.durable import sync_directory, write_file
from costage.model.errors import UnavailableError, UsageError
from costage.protocol.api.store_api import POSITION_PATH, Position
from costage.protocol.auth import tls
from costage.store.codec import decode_value
from costage.store.etcd import member_check
from costage.store.etcd.client import (
    BACKEND_QUOTA,
    BARRIER,
    MAX_REQUEST_SIZE,
    EtcdClient,
    Operation,
    RangeReply,
    TransactionReply,
    build_put,
)
from costage.store.etcd.disk_guard import ROLLBACK_FLAG, DiskGuard
from costage.store.etcd.install import find_etcd, read_version
from costage.store.etcd.voting import MemberStatus, explain_unsafe_vote, read_disk_position
from costage.store.log.deltas import HEAD_KEY

_BARRIER_KEY = b"/costage/barrier"
_LEARNER_FLAG = "costage-learner"
"""Exists until a replaced member has caught up. A learner has no vote, so the other launchers must not count on one."""
_STATUS_PATH = "/v1/member-status"
_QUORUM_TIMEOUT = 20.0
_VOTE_RETRY_INTERVAL = 0.25
_POLL_INTERVAL = 0.05
_DISK_READ_INTERVAL = 5.0
_COMPARISON_INTERVAL = 5.0
_RESTART_DELAY = 8.0
"""Covers two checks by each other launcher, with the timeouts of their requests."""
_PR_SET_PDEATHSIG = 1
_MIN_FREE_SIZE = 128 * 1024 * 1024
"""etcd preallocates two write-ahead log files of 64 MB."""

_logger = logging.getLogger(__name__)
_set_process_option = ctypes.CDLL(None).prctl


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
        self._other_members = [other for other in config.etcd if other != member]
        self._executable = executable
        self._directory = Path(member.data_directory)
        self._member_directory = self._directory / "member"
        self.guard = DiskGuard(self._directory)
        self._peer_url = f"https://{member.peer_address}"
        self._initial_cluster = {other.name: f"https://{other.peer_address}" for other in config.etcd}
        self._cluster_state = "existing"
        self._disk_position = Position()
        self._is_voting = False
        self._has_etcd_failed = False
        self._condition = "it waits for the other members, or catches up with them"
        """What `admin status` shows."""

    def build_command(self, client_address: str) -> list[str]:
        security_directory = Path(self._config.security_directory)
        experimental_prefix = "experimental-" if read_version(self._executable) < (3, 6) else ""
        options: dict[str, object] = {
            "name": self._member.name,
            "data-dir": self._directory,
            "listen-client-urls": _resolve_url(client_address),
            "advertise-client-urls": f"https://{self._member.address}",
            "listen-peer-urls": _resolve_url(self._member.peer_address),
            "initial-advertise-peer-urls": self._peer_url,
            "initial-cluster": ",".join(f"{name}={url}" for name, url in self._initial_cluster.items()),
            "initial-cluster-state": self._cluster_state,
            "pre-vote": "true",
            # The check would refuse to add a learner, which has no vote, while any member is down.
            "strict-reconfig-check": "false",
            "max-request-bytes": MAX_REQUEST_SIZE,
            "quota-backend-bytes": BACKEND_QUOTA,
            # etcd holds up to this many entries in memory, plus 5,000 for slow followers, and a delta can be large.
            "snapshot-count": 1000,
            # The write-ahead log makes entries durable. Each commit of the backend costs two more fsyncs.
            "backend-batch-interval": "1s",
            "logger": "zap",
            "log-level": "warn",
            # Behind NAT, a peer's source address is not one that its certificate names.
            f"{experimental_prefix}peer-skip-client-san-verification": "true",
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
        # A second launcher must stop before it mistakes the exit of its etcd for a damaged disk.
        _bind_address(self._member.address)
        _bind_address(self._member.peer_address)
        self.guard.wait_for_predecessor()
        if was_rolled_back := (self._directory / ROLLBACK_FLAG).exists():
            _logger.warning("%s was rolled back while etcd ran, so it counts as empty", self._directory)
        must_rejoin = was_rolled_back or (self._directory / _LEARNER_FLAG).exists()
        if not must_rejoin and any(self._directory.glob("member/wal/*.wal")):
            self.guard.confirm_disk()
            async with self._serve_status():
                if await self._restore_quorum() or await self._catch_up():
                    return
            # etcd also exits on a full or read-only disk, whose data is intact and must stay in use.
            self._require_free_space()
            _logger.warning("the data in %s is old or damaged", self._directory)
            await self._replace_member()
        elif not must_rejoin and await self._is_cluster_new():
            self._cluster_state = "new"
        else:
            # The others need not wait for a member that has nothing.
            status = MemberStatus(self._member.name, None)
            async with self._serve_document(self._member.address, _STATUS_PATH, lambda: status):
                await self._replace_member()

    async def _replace_member(self) -> None:
        retry_delay = 0.25
        while True:
            # Each failed attempt leaves a directory.
            self._require_free_space()
            try:
                await self._rejoin_as_learner()
                if await self._catch_up():
                    (self._directory / _LEARNER_FLAG).unlink(missing_ok=True)
                    sync_directory(self._directory)
                    return
                await asyncio.sleep(retry_delay := 2 * retry_delay)
            except UnavailableError as error:
                _logger.warning("cannot rejoin yet: %s", error)
            await asyncio.sleep(0.5)

    def _require_free_space(self) -> None:
        try:
            with tempfile.TemporaryFile(dir=self._directory) as probe_file:
                os.posix_fallocate(probe_file.fileno(), 0, _MIN_FREE_SIZE)
        except OSError as error:
            raise UnavailableError(f"cannot allocate {_MIN_FREE_SIZE} bytes in {self._directory}: {error}") from error

    async def wait_for_free_space(self) -> None:
        """Answer with the cause meanwhile, which a process that exits could only log."""
        self._is_voting = False
        async with self._serve_document(self._member.address, _STATUS_PATH, lambda: None):
            while True:
                try:
                    return self._require_free_space()
                except UnavailableError as error:
                    self._condition = str(error)
                await asyncio.sleep(_VOTE_RETRY_INTERVAL)

    async def _fetch_document(self, url: str, document_type: Any, request: object = None) -> Any:
        """Return None if `url` does not answer with a `document_type`. etcd sends null for an empty list."""
        context = tls.create_client_context(self._config.security_directory, with_certificate=True)
        method, body = ("POST", msgspec.json.encode(request)) if request else ("GET", None)
        with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
            async with (
                aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=1.5), raise_for_status=True) as session,
                session.request(method, url, data=body, ssl=context) as response,
            ):
                return msgspec.json.decode(await response.read(), type=document_type | None, strict=False) or []

    async def _fetch_member_list(self, member: EtcdConfig) -> list[_Member] | None:
        """The peer port answers even without a quorum."""
        view: list[_Member] | None = await self._fetch_document(f"https://{member.peer_address}/members", list[_Member])
        return view

    async def _fetch_member_lists(self) -> list[list[_Member]]:
        """Return the view of each other member that answers."""
        views = await asyncio.gather(*map(self._fetch_member_list, self._other_members))
        return [view for view in views if view is not None]

    async def _fetch_status(self, member: EtcdConfig) -> MemberStatus | None:
        """Ask the member's launcher, or else its etcd."""
        read = {"key": HEAD_KEY, "serializable": True}
        status, reply, view = await asyncio.gather(
            self._fetch_document(f"https://{member.address}{_STATUS_PATH}", MemberStatus),
            self._fetch_document(f"https://{member.address}/v3/kv/range", RangeReply, read),
            self._fetch_member_list(member),
        )
        if reply:
            position = decode_value(reply.kvs[0].value, Position) if reply.kvs else Position()
            return MemberStatus(member.name, position, is_voting=True, is_serving=True, is_confirmed=True)
        if view is not None and not any(each.client_urls for each in view):
            return MemberStatus(member.name, None)
        if view and status is None:
            return MemberStatus(member.name, None, is_voting=True, is_confirmed=True, has_unknown_position=True)
        return cast(MemberStatus | None, status)

    async def _fetch_follower_positions(self) -> dict[ProcessConfig, Position]:
        followers = (*self._config.agents, *self._config.brokers)
        positions = await asyncio.gather(
            *(self._fetch_document(f"https://{follower.address}{POSITION_PATH}", Position) for follower in followers)
        )
        return {follower: position for follower, position in zip(followers, positions, strict=True) if position}

    def _get_status(self) -> MemberStatus:
        is_confirmed = self.guard.confirm_disk()
        return MemberStatus(self._member.name, self._disk_position, self._is_voting, is_confirmed=is_confirmed)

    @contextlib.asynccontextmanager
    async def _serve_status(self) -> AsyncIterator[None]:
        """Hold the member's client address, and tell the other launchers there what its disk has."""

        async def update_position() -> None:
            # etcd may acknowledge entries and then lose its quorum before it has caught up.
            while True:
                await asyncio.sleep(_DISK_READ_INTERVAL)
                if self._is_voting:
                    self._disk_position = await asyncio.to_thread(read_disk_position, self._directory)

        self._disk_position = read_disk_position(self._directory)
        async with self._serve_document(
            self._member.address, _STATUS_PATH, lambda: None if self._has_etcd_failed else self._get_status()
        ):
            updating = asyncio.create_task(update_position())
            try:
                yield
            finally:
                updating.cancel()

    async def _restore_quorum(self) -> bool:
        """Wait until there is a quorum, and return whether it took this member's vote."""
        logged_reason = ""
        while not await self._commit_barrier():
            positions, others = await asyncio.gather(
                self._fetch_follower_positions(), asyncio.gather(*map(self._fetch_status, self._other_members))
            )
            reason = explain_unsafe_vote(self._config, self._get_status(), list(filter(None, others)), positions)
            # A launcher announces its vote and then checks again, so that two cannot miss each other's.
            if self._is_voting and not reason:
                if await self._catch_up():
                    return True
                self._require_free_space()
                # As an absent member, so that the others do not wait for an uncommitted delta on a damaged disk.
                self._has_etcd_failed = True
                await asyncio.sleep(_RESTART_DELAY)
                self._has_etcd_failed, reason = False, "etcd has exited"
            self._is_voting = not reason
            if reason and reason != logged_reason:
                _logger.warning("not voting yet: %s", logged_reason := reason)
            self._condition = f"not voting yet: {reason}" if reason else "it waits for a quorum"
            await asyncio.sleep(_VOTE_RETRY_INTERVAL if reason else 0)
        self._is_voting = True
        return False

    async def _commit_barrier(self) -> bool:
        """Return whether the others can commit by themselves.

        If so, a majority without this member holds every entry that it ever acknowledged, so an old disk is no worse
        than a slow one.
        """
        # A confirmed disk may as well vote, and the others may be unable to reach each other.
        deadline = time.monotonic() + (0 if self.guard.confirm_disk() else _QUORUM_TIMEOUT)
        # A majority that runs may still be electing a leader.
        while 2 * sum(map(bool, await self._fetch_member_lists())) > len(self._config.etcd):
            with contextlib.suppress(UnavailableError):
                await self._others.transact([], [BARRIER], timeout=2)
                return True
            if time.monotonic() > deadline:
                break
        return False

    async def _is_cluster_new(self) -> bool:
        """Wait until all others confirm that this member has never run, or one shows that it has."""
        _logger.info("the disk is empty: waiting for the other members")
        async with self._serve_document(self._member.peer_address, "/members", list):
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
    async def _serve_document(self, address: str, path: str, get_document: Callable[[], object]) -> AsyncIterator[None]:
        async def handle_request(request: web.BaseRequest) -> web.Response:
            if request.path != path:
                return web.json_response({"message": self._condition}, status=503)
            return web.Response(body=msgspec.json.encode(get_document()))

        runner = web.ServerRunner(web.Server(handle_request, access_log=None), shutdown_timeout=0.1)
        await runner.setup()
        try:
            context = tls.create_server_context(self._config.security_directory)
            await web.TCPSite(runner, *split_address(address), ssl_context=context).start()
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
        if self._member_directory.exists():
            path = self._member_directory.rename(self._directory / f"replaced-{time.time_ns()}")
            _logger.warning("the former data is in %s, which can be deleted once the member has rejoined", path)
        write_file(self._directory / _LEARNER_FLAG, b"")
        request = {"peerURLs": [self._peer_url], "isLearner": True}
        reply = await self._others.call("cluster/member/add", request, _MemberList)
        self._initial_cluster = {
            self._member.name if self._peer_url in member.peer_urls else member.member_id: member.peer_urls[0]
            for member in reply.members
        }

    async def _catch_up(self) -> bool:
        """Run etcd on a private client port until it is a voter that has caught up, and has the majority's keys.

        Return False if its keys differ, or if it exits. Raft exits when the leader remembers an acknowledgement that
        the disk has lost.
        """
        host = self._member.address.rpartition(":")[0]
        client_address = f"{host}:{_bind_address(f'{host}:0')}"
        check = member_check.MemberCheck(self._peer_url, self._config.security_directory)
        process = await asyncio.create_subprocess_exec(
            *self.build_command(client_address),
            pass_fds=self.guard.writer_descriptors,
            preexec_fn=_exit_with_parent,
        )
        compared_at = time.monotonic()
        try:
            while process.returncode is None:
                # Raft never catches up if it has committed entries that the others, with a reverted member, have lost.
                if time.monotonic() > compared_at + _COMPARISON_INTERVAL:
                    if await check.compare_keys() is False:
                        return False
                    compared_at = time.monotonic()
                with contextlib.suppress(UnavailableError):
                    # A learner refuses this write, and a voter answers once it has applied every earlier entry.
                    await self._run_operation(client_address, BARRIER)
                    # The revision of a put shows a skipped entry. etcd refuses the put while its quota is exceeded.
                    with contextlib.suppress(UnavailableError):
                        await self._run_operation(client_address, build_put(_BARRIER_KEY, b""))
                    if (is_intact := await check.compare_keys()) is not None:
                        return is_intact
                    self._condition = "it waits until a majority of the members confirms the hash of its keys"
                    await asyncio.sleep(_VOTE_RETRY_INTERVAL)
                with contextlib.suppress(UnavailableError):
                    await self._promote_learner()
                await asyncio.sleep(_POLL_INTERVAL)
            return False
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def _run_operation(self, address: str, operation: Operation) -> None:
        await self._others.call_endpoint(address, "kv/txn", {"success": [operation]}, TransactionReply, timeout=1)

    async def _promote_learner(self) -> None:
        """The leader refuses the promotion until the learner has caught up."""
        if (member := await self._find_own_member()) and member.is_learner and member.client_urls:
            await self._others.call("cluster/member/promote", {"ID": member.member_id}, _MemberList, timeout=1)


def _exit_with_parent() -> None:
    _set_process_option(_PR_SET_PDEATHSIG, signal.SIGKILL)


def _resolve_url(address: str) -> str:
    """etcd listens only on IP addresses."""
    host, port = split_address(address)
    ip_address = str(socket.getaddrinfo(host, port)[0][4][0])
    return f"https://[{ip_address}]:{port}" if ":" in ip_address else f"https://{ip_address}:{port}"


def _bind_address(address: str) -> int:
    """Check that `address` is free, and return its port, which the kernel chooses if it is 0."""
    try:
        family = socket.getaddrinfo(*split_address(address))[0][0]
        with socket.create_server(split_address(address), family=family) as server:
            return int(server.getsockname()[1])
    except OSError as error:
        raise UsageError(f"cannot listen on {address}: {error}") from None


async def run_service(config_path: Path, name: str) -> None:
    config = load_config(config_path)
    member = next((member for member in config.etcd if member.name == name), None)
    if member is None or member.is_external:
        raise UsageError(f"{config_path} has no etcd member named {name!r} that costage runs")
    executable = await asyncio.to_thread(find_etcd)
    # One writer and a dozen watchers need no parallelism, and Go's idle threads spin: see journal/control-plane-cpu.md.
    os.environ.setdefault("GOMAXPROCS", "1")
    endpoints = [other.address for other in config.etcd if other != member]
    async with EtcdClient(endpoints, config.security_directory) as others:
        launcher = MemberLauncher(config, member, others, executable)
        while True:
            try:
                await launcher.prepare_disk()
                break
            except UnavailableError as error:
                _logger.error("%s", error)
                await launcher.wait_for_free_space()
    launcher.guard.start()
    peer_url, addresses = f"https://{member.peer_address}", [member.address, *endpoints]
    command = member_check.build_monitor_command(
        os.getpid(), peer_url, config.security_directory, member.data_directory, addresses
    )
    subprocess.Popen(command, preexec_fn=_exit_with_parent)
    os.execv(executable, launcher.build_command(member.address))
