"""Compares an etcd member's keys with those of the other members.

etcd's backend has no checksum, and each member evaluates transactions on its own copy, so one damaged record makes it
diverge. etcd's own checks skip members that are absent at the start, or stop the whole cluster with an alarm.

As a program, this module repeats the comparison while etcd runs, and reports a slow disk.
"""

import asyncio
import contextlib
import signal
import sys
import time
from collections.abc import Sequence

import aiohttp
import msgspec

from costage.model.disk_monitor import DiskMonitor
from costage.model.linux import open_pidfd, send_pidfd_signal
from costage.protocol.auth.tls import create_client_context
from costage.store.etcd.client import EtcdClient
from costage.store.etcd.slow_members import report_member_disk

_MIN_CHECK_INTERVAL, _MAX_CHECK_INTERVAL = 5.0, 120.0
_MAX_HASH_TIME_FRACTION = 0.02
_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=120, connect=3)
_REVISION_TIMEOUT = 10.0
"""A peer that does not reach the member's revision within this time is compared at its own."""
_POLL_INTERVAL = 0.1
_REQUEST_ERRORS = (aiohttp.ClientError, OSError, msgspec.DecodeError)


class _Member(msgspec.Struct, frozen=True):
    peer_urls: tuple[str, ...] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class _Header(msgspec.Struct, frozen=True):
    revision: int


class _HashReply(msgspec.Struct, frozen=True):
    header: _Header
    hash: int = 0
    compact_revision: int = 0


class MemberCheck:
    """Uses the peer ports, which also answer while a member's client port is still closed."""

    def __init__(self, peer_url: str, security_directory: str) -> None:
        self._peer_url = peer_url
        self._security_directory = security_directory
        self.hash_duration = 0.0

    async def compare_keys(self) -> bool | None:
        """Return whether a majority of the voters has the member's keys, or None if too few of them answer."""
        context = create_client_context(self._security_directory, with_certificate=True)
        connector = aiohttp.TCPConnector(ssl=context)
        async with aiohttp.ClientSession(connector=connector, timeout=_REQUEST_TIMEOUT) as session:
            with contextlib.suppress(*_REQUEST_ERRORS):
                return await self._compare_with_voters(session)
        return None

    async def _compare_with_voters(self, session: aiohttp.ClientSession) -> bool | None:
        async with session.get(f"{self._peer_url}/members") as response:
            members = msgspec.json.decode(await response.read(), type=list[_Member])
        urls = [each.peer_urls[0] for each in members if not each.is_learner and self._peer_url not in each.peer_urls]
        started_at = time.monotonic()
        own = msgspec.json.decode(await _fetch_hash(session, self._peer_url, 0), type=_HashReply)
        self.hash_duration = time.monotonic() - started_at
        if own.compact_revision > own.header.revision:
            return False
        results: list[bool | None] = [True]
        pending = {asyncio.create_task(_compare_hash(session, self._peer_url, url, own)) for url in urls}
        try:
            while True:
                for is_equal in (True, False):
                    if 2 * results.count(is_equal) > len(urls) + 1:
                        return is_equal
                if not pending:
                    return None
                finished, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                results += [task.result() for task in finished]
        finally:
            for task in pending:
                task.cancel()


async def _fetch_hash(session: aiohttp.ClientSession, peer_url: str, revision: int) -> bytes:
    """Request the hash of the history up to `revision`, or for 0 up to the latest."""
    async with session.get(f"{peer_url}/members/hashkv", json={"revision": revision}) as response:
        return await response.read()


def _compare_replies(first: _HashReply, second: _HashReply) -> bool | None:
    return first.hash == second.hash if first.compact_revision == second.compact_revision else None


async def _compare_hash(
    session: aiohttp.ClientSession, own_url: str, peer_url: str, expected: _HashReply
) -> bool | None:
    deadline = time.monotonic() + _REVISION_TIMEOUT
    with contextlib.suppress(*_REQUEST_ERRORS):
        while b"future revision" in (body := await _fetch_hash(session, peer_url, expected.header.revision)):
            if time.monotonic() > deadline:
                # The peer may only be slow, and an equal prefix of the history confirms none of the later keys.
                reply = msgspec.json.decode(await _fetch_hash(session, peer_url, 0), type=_HashReply)
                own = msgspec.json.decode(await _fetch_hash(session, own_url, reply.header.revision), type=_HashReply)
                return False if _compare_replies(own, reply) is False else None
            await asyncio.sleep(_POLL_INTERVAL)
        return _compare_replies(msgspec.json.decode(body, type=_HashReply), expected)
    return None


def build_monitor_command(
    process_id: int, peer_url: str, security_directory: str, data_directory: str, addresses: Sequence[str]
) -> list[str]:
    """Return a command that runs the monitor of the etcd process `process_id`, and restarts it after a failure.

    `addresses` are the client addresses of all members, that of this one first.
    """
    monitor = [sys.executable, "-P", "-m", __name__, str(process_id), peer_url, security_directory]
    monitor += [data_directory, *addresses]
    return ["/bin/sh", "-c", 'until "$@"; do sleep 1; done', "etcd-monitor", *monitor]


async def monitor_member(process_descriptor: int, check: MemberCheck) -> None:
    """Return once the etcd process of the pidfd `process_descriptor` has exited. Kill it if its keys diverge."""
    comparison = asyncio.create_task(_wait_for_divergence(check))
    asyncio.get_running_loop().add_reader(process_descriptor, comparison.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await comparison
        print("killing etcd, whose keys differ from those of the majority: start it again", file=sys.stderr, flush=True)
        send_pidfd_signal(process_descriptor, signal.SIGKILL)


async def _wait_for_divergence(check: MemberCheck) -> None:
    while True:
        interval = min(check.hash_duration / _MAX_HASH_TIME_FRACTION, _MAX_CHECK_INTERVAL)
        await asyncio.sleep(max(interval, _MIN_CHECK_INTERVAL))
        if await check.compare_keys() is False:
            return


async def run_monitor(
    process_id: str, peer_url: str, security_directory: str, data_directory: str, address: str, *other_addresses: str
) -> None:
    process_descriptor = open_pidfd(int(process_id))
    with DiskMonitor(data_directory) as disk:
        async with EtcdClient([*other_addresses, address], security_directory) as etcd, asyncio.TaskGroup() as tasks:
            reports = tasks.create_task(report_member_disk(etcd, address, other_addresses, disk.check_is_slow))
            await monitor_member(process_descriptor, MemberCheck(peer_url, security_directory))
            reports.cancel()


if __name__ == "__main__":
    asyncio.run(run_monitor(*sys.argv[1:]))
