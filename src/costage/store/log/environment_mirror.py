"""A follower's copy on disk of the encrypted environments, for the rewrite of an etcd that has lost them."""

import asyncio
import contextlib
import logging
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from costage.model.errors import IntegrityError, ProtocolError, UnavailableError
from costage.store.codec import decode_value, encode_value
from costage.store.etcd.client import CompactedError, EtcdClient, KeyValue, get_prefix_end
from costage.store.log.environments import ENVIRONMENT_PREFIX

_MAX_PART_SIZE = 4 * 2**20
_RETRY_INTERVAL = 1.0

_logger = logging.getLogger(__name__)


class EnvironmentMirror:
    """One file for each key, written in order by one thread. A full or failed disk does not stop the caller."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._executor = ThreadPoolExecutor(1, "environments")
        self._revisions: dict[bytes, int] = {}
        """Of the intact files. Only the thread uses it."""
        self._updated_keys: set[bytes] | None = None
        """Those saved since the start of the running `reconcile_entries`."""
        self._executor.submit(self._load_revisions)

    def close(self) -> None:
        self._executor.shutdown()

    def save_entries(self, entries: Mapping[bytes, bytes], revision: int) -> None:
        """An empty value deletes its key."""
        if self._updated_keys is not None:
            self._updated_keys.update(entries)
        for key, value in entries.items():
            if key.startswith(ENVIRONMENT_PREFIX):
                self._executor.submit(self._write_entry, KeyValue(key, value, revision))

    async def reconcile_entries(self, etcd: EtcdClient, revision: int) -> None:
        """Copy etcd's content at `revision`. The caller passes each later change to `save_entries`."""
        updated_keys = self._updated_keys = set()
        try:
            while True:
                with contextlib.suppress(UnavailableError):
                    for entry in await self._fetch_differences(etcd, revision):
                        if entry.key not in updated_keys:
                            self._executor.submit(self._write_entry, entry)
                    return
                await asyncio.sleep(_RETRY_INTERVAL)
        except CompactedError as error:
            _logger.warning("cannot update the environments in %s: %s", self._directory, error)
        finally:
            self._updated_keys = None

    async def _fetch_differences(self, etcd: EtcdClient, revision: int) -> list[KeyValue]:
        stored = await asyncio.wrap_future(self._executor.submit(self._revisions.copy))
        entries = await etcd.scan(ENVIRONMENT_PREFIX, get_prefix_end(ENVIRONMENT_PREFIX), revision, keys_only=True)
        keys = {entry.key for entry in entries if stored.pop(entry.key, None) != entry.mod_revision}
        entries = await etcd.scan(min(keys), max(keys) + b"\1", revision) if keys else []
        return [*map(KeyValue, stored), *(entry for entry in entries if entry.key in keys)]

    async def read_entries(self, after_key: bytes) -> dict[bytes, bytes]:
        """Return the first entries whose keys follow `after_key`."""
        return await asyncio.wrap_future(self._executor.submit(self._read_part, after_key))

    def _get_path(self, key: bytes) -> Path:
        return self._directory / key.removeprefix(ENVIRONMENT_PREFIX).hex()

    def _load_revisions(self) -> None:
        self._directory.mkdir(exist_ok=True)
        for entry in filter(None, map(_read_entry, self._directory.iterdir())):
            self._revisions[entry.key] = entry.mod_revision

    def _read_part(self, after_key: bytes) -> dict[bytes, bytes]:
        entries, size = {}, 0
        for key in sorted(self._revisions):
            if key > after_key and size < _MAX_PART_SIZE and (entry := _read_entry(self._get_path(key))):
                entries[key], size = entry.value, size + len(entry.value)
        return entries

    def _write_entry(self, entry: KeyValue) -> None:
        self._revisions.pop(entry.key, None)
        try:
            if entry.value:
                self._get_path(entry.key).write_bytes(encode_value(entry))
                self._revisions[entry.key] = entry.mod_revision
            else:
                self._get_path(entry.key).unlink(missing_ok=True)
        except OSError as error:
            _logger.error("cannot update the copy of %r: %s", entry.key, error)


def _read_entry(path: Path) -> KeyValue | None:
    try:
        entry: KeyValue = decode_value(path.read_bytes(), KeyValue)
        return entry
    except (OSError, IntegrityError, ProtocolError) as error:
        _logger.error("discarding the environment in %s: %s", path, error)
        with contextlib.suppress(OSError):
            path.unlink()
        return None
