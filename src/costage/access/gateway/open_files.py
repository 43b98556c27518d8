"""Lets many small reads share their lookups and their open files."""

import asyncio
import functools
import time
from collections.abc import Hashable
from dataclasses import dataclass, field

from costage.access.gateway.context import run_query
from costage.client.client import Client
from costage.client.read.file import InputFile
from costage.model.identity import Identity
from costage.model.paths import is_output_path
from costage.protocol.api.tape_api import ARCHIVE_LOOKUP_LIFETIME
from costage.protocol.api.user_api import MAX_QUICK_STAT_PATH_COUNT, Entry, StatPaths, StatResult

_FILE_LIFETIME = 10.0
"""It delays the release of a removed output's space."""
_MAX_FILE_COUNT = 1024
_MAX_LOOKUP_DELAY = 0.05
"""A lookup that waits for a recent change of its path must not delay the token's later requests."""


@dataclass(slots=True)
class _Lookup:
    paths: set[str] = field(default_factory=set)
    task: asyncio.Task[dict[str, StatResult]] | None = None
    has_started: bool = False
    waiter_count: int = 0


async def _run_lookup(lookup: _Lookup, previous: _Lookup | None, client: Client) -> dict[str, StatResult]:
    """The paths accumulate while `previous` runs, so the batches grow with the load."""
    if previous and previous.task:
        await asyncio.wait([previous.task], timeout=_MAX_LOOKUP_DELAY)
    lookup.has_started, request = True, StatPaths(list(lookup.paths))
    return dict(zip(request.paths, await run_query(functools.partial(client.session.call, request)), strict=True))


class OpenFiles:
    """A job's requests share nothing but archive entries, so that each wait counts for its worker."""

    def __init__(self) -> None:
        self._archive_entries: dict[str, tuple[Entry, float]] = {}
        """By path, with the expiry time."""
        self._lookups: dict[Hashable, _Lookup] = {}
        """The latest of each token, for outputs and for archive files."""
        self._files: dict[Hashable, InputFile] = {}
        """By token, path and content id. A file closes when its last reference is dropped."""

    async def stat_path(self, client: Client, identity: Identity, path: str) -> Entry:
        """An output's entry comes from a lookup that is sent after this call, so it has every earlier change."""
        entry, expiry_time = self._archive_entries.get(path, (None, 0.0))
        if entry and time.monotonic() < expiry_time and identity.can_stat(path):
            return entry
        sent_at = time.monotonic()
        if identity.job_id is None:
            entry = await self._join_lookup(client, path)
        else:
            entry = await run_query(functools.partial(client.stat, path))
        if entry.is_on_tape and entry.sites:
            self._archive_entries[path] = entry, sent_at + ARCHIVE_LOOKUP_LIFETIME
            asyncio.get_running_loop().call_later(ARCHIVE_LOOKUP_LIFETIME, self._archive_entries.pop, path, None)
        return entry

    async def _join_lookup(self, client: Client, path: str) -> Entry:
        # Archive files have their own lookups, which also succeed during an outage of etcd.
        lookup = self._lookups.get(key := (client.session.token, is_output_path(path)))
        if lookup is None or lookup.has_started or len(lookup.paths) == MAX_QUICK_STAT_PATH_COUNT:
            previous, lookup = lookup, _Lookup()
            lookup.task = asyncio.create_task(_run_lookup(lookup, previous, client))
            self._lookups[key] = lookup
        assert lookup.task
        lookup.paths.add(path)
        lookup.waiter_count += 1
        try:
            return (await asyncio.shield(lookup.task))[path].get_entry()
        finally:
            lookup.waiter_count -= 1
            if not lookup.waiter_count:
                lookup.task.cancel()
                if self._lookups.get(key) is lookup:
                    del self._lookups[key]

    async def read_ranges(
        self, client: Client, identity: Identity, entry: Entry, ranges: list[tuple[int, int]]
    ) -> list[bytes] | None:
        """Return None if `entry`, which `stat_path` has just returned, has been replaced."""

        def read_file() -> tuple[InputFile, list[bytes] | None]:
            file = shared_file or client.open(entry.path)
            return file, file.read_ranges(ranges) if file.content_id == entry.content_id else None

        # Only an open checks these: a share can end, and a partial result needs the request's consent.
        is_shareable = identity.job_id is None and identity.can_read(entry.path)
        is_shareable &= entry.is_complete and not entry.partial_result
        key = client.session.token, entry.path, entry.content_id
        shared_file = self._files.get(key) if is_shareable else None
        try:
            file, parts = await run_query(read_file)
        except Exception:
            self._files.pop(key, None)
            raise
        if is_shareable and parts is not None and key not in self._files and len(self._files) < _MAX_FILE_COUNT:
            self._files[key] = file
            asyncio.get_running_loop().call_later(_FILE_LIFETIME, self._files.pop, key, None)
        return parts
