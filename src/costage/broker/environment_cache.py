"""Keeps the encrypted environments of unfinished jobs in memory, for the rewrite of an etcd that has lost them."""

import asyncio
import contextlib

from costage.model.errors import UnavailableError
from costage.store.environments import get_environment_key
from costage.store.etcd import EtcdClient
from costage.store.follower import StateFollower

_REFRESH_INTERVAL = 0.5


class EnvironmentCache:
    def __init__(self, follower: StateFollower, etcd: EtcdClient) -> None:
        self._state = follower.state
        self._etcd = etcd
        self.entries: dict[bytes, bytes] = {}
        """By etcd key."""
        self._refreshed_sequence = -1

    async def run_forever(self) -> None:
        while True:
            if (sequence := self._state.sequence) != self._refreshed_sequence:
                with contextlib.suppress(UnavailableError):
                    await self._refresh_entries()
                    self._refreshed_sequence = sequence
            await asyncio.sleep(_REFRESH_INTERVAL)

    async def _refresh_entries(self) -> None:
        state = self._state
        jobs = (state.jobs[key] for key, status in state.job_statuses.items() if not status.state.is_final)
        keys = {get_environment_key(job) for job in jobs if job.has_environment}
        self.entries = {key: value for key, value in self.entries.items() if key in keys}
        for key in sorted(keys - self.entries.keys()):
            for entry in await self._etcd.scan(key, key + b"\0"):
                self.entries[key] = entry.value
