"""A damaged copy of a job's environment is discarded, and copied from etcd again."""

import contextlib
from unittest.mock import AsyncMock, Mock

from costage.store.etcd.client import KeyValue
from costage.store.log.environment_mirror import EnvironmentMirror
from costage.store.log.environments import ENVIRONMENT_PREFIX


async def test_no_bit_flip_changes_an_environment(tmp_path):
    entry = KeyValue(ENVIRONMENT_PREFIX + b"1-2.0", b"ciphertext", 7)
    expected, etcd = {entry.key: entry.value}, Mock(scan=AsyncMock(return_value=[entry]))
    with contextlib.closing(EnvironmentMirror(tmp_path)) as mirror:
        mirror.save_entries(expected, entry.mod_revision)
    (path,) = tmp_path.iterdir()
    content = path.read_bytes()
    for bit_index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        with contextlib.closing(EnvironmentMirror(tmp_path)) as mirror:
            assert await mirror.read_entries(b"") in ({}, expected), bit_index
            await mirror.reconcile_entries(etcd, entry.mod_revision)
            assert await mirror.read_entries(b"") == expected, bit_index
