"""The asyncio shell of the `ReadLeaseHolder`."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Collection

from costage.agent.wakeups import wait_for_event
from costage.model.errors import CostageError, UnavailableError
from costage.model.state import Change
from costage.protocol.api.read_lease_api import READ_LEASE_DURATION, RenewReadLease
from costage.protocol.rpc.async_client import BrokerClient
from costage.protocol.rpc.sync_client import get_boot_time
from costage.store.log.follower import StateFollower
from costage.store.read_leases.holder import RENEWAL_INTERVAL, ReadLeaseHolder
from costage.store.read_leases.scopes import ARCHIVE_SCOPE, find_changed_path, get_scope

_POLL_INTERVAL = 0.005
"""Between a reply and the next request, while a lookup waits for a change to become visible."""


class ReadLeases:
    def __init__(self, follower: StateFollower, broker: BrokerClient) -> None:
        self._follower = follower
        self._broker = broker
        self._holder = ReadLeaseHolder(secrets.randbits(63), get_boot_time(), follower.logged.position)
        self._changed_paths: set[str] = set()
        self._has_work, self._has_reply = asyncio.Event(), asyncio.Event()
        self._request_count = self._waiter_count = 0
        follower.state.observers.append(self._observe_change)
        follower.listeners.append(self._record_changes)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if (record := new or old) and (path := find_changed_path(self._follower.state, record)):
            self._changed_paths.add(path)

    def _record_changes(self) -> None:
        now = get_boot_time()
        self._holder.record_changes(now, self._follower.logged.position, self._changed_paths)
        self._changed_paths = set()
        if self._holder.get_renewal_time(now) <= now:
            self._has_work.set()

    async def confirm_state(self, paths: Collection[str], timeout: float) -> None:
        """Return once the state has every change of `paths` that anybody could know of before the call."""
        scopes = set(map(get_scope, paths))
        self._holder.watch_scopes(get_boot_time(), scopes)
        self._record_changes()
        # `LeaseKeeper` counts on an agent without etcd to open no further output.
        is_usable = self._follower.is_etcd_reachable and not self._follower.namespace.get_stale_kinds()
        if is_usable and self._holder.has_lease(get_boot_time(), scopes):
            return
        if scopes == {ARCHIVE_SCOPE}:
            return await self._follower.synchronize_archive_catalog(timeout)
        await self._follower.synchronize(timeout)

    @contextlib.asynccontextmanager
    async def hold_answer(self, paths: Collection[str]) -> AsyncIterator[None]:
        """Delay the block's result or error until no other agent can give an older answer about `paths`."""
        try:
            yield
        except CostageError as error:
            if not isinstance(error, UnavailableError):
                await self._wait_until_visible(paths)
            raise
        await self._wait_until_visible(paths)

    async def _wait_until_visible(self, paths: Collection[str]) -> None:
        self._record_changes()
        # The command that changes the archive's catalog waits for every site by itself.
        output_paths = [path for path in paths if get_scope(path) != ARCHIVE_SCOPE]
        if (changes := self._holder.find_invisible_changes(output_paths)) is None:
            return
        self._waiter_count += 1
        try:
            self._has_work.set()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(changes.visible_time - get_boot_time()):
                    while not self._holder.is_visible(get_boot_time(), changes):
                        await self._has_reply.wait()
        finally:
            self._waiter_count -= 1

    async def run_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                now = get_boot_time()
                if self._holder.get_renewal_time(now) <= now or (self._waiter_count and not self._request_count):
                    self._request_count += 1
                    tasks.create_task(self._renew_lease(now, self._holder.take_request(now)))
                await wait_for_event(self._has_work, min(self._holder.get_renewal_time(now) - now, 60.0))

    async def _renew_lease(self, sent_at: float, request: RenewReadLease) -> None:
        try:
            reply = await self._broker.call(request, timeout=READ_LEASE_DURATION)
        except CostageError:
            await asyncio.sleep(RENEWAL_INTERVAL)
        else:
            self._holder.handle_reply(get_boot_time(), sent_at, request, reply)
            self._has_reply.set()
            self._has_reply.clear()
            await asyncio.sleep(_POLL_INTERVAL)
        self._request_count -= 1
        if self._waiter_count:
            self._has_work.set()
