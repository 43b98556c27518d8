"""An etcd member with a slow disk says so in a key, and gives up the leadership."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Sequence

from costage.model.errors import UnavailableError
from costage.store.etcd.client import (
    EtcdClient,
    RangeReply,
    StatusReply,
    build_delete,
    build_put,
    compare_revision,
    get_prefix_end,
)

CHECK_INTERVAL = 0.25
_KEY_PREFIX = b"/costage/slow/"
_CLEANUP_INTERVAL = 60.0
"""A rollback of etcd may bring a key back."""
_MAX_RAFT_LAG = 100

_logger = logging.getLogger(__name__)


async def list_slow_members(etcd: EtcdClient, timeout: float) -> set[str]:
    """Return their client addresses."""
    request = {"key": _KEY_PREFIX, "range_end": get_prefix_end(_KEY_PREFIX)}
    reply = await etcd.call("kv/range", request, RangeReply, timeout)
    return {entry.key.removeprefix(_KEY_PREFIX).decode(errors="replace") for entry in reply.kvs}


async def move_leader(etcd: EtcdClient, source_address: str, target_address: str) -> None:
    """Do nothing unless the source leads, and the target is current and not slow."""
    target = await etcd.call_endpoint(target_address, "maintenance/status", {}, StatusReply, timeout=1)
    if target.is_learner or target.leader == target.header.member_id:
        return
    source = await etcd.call_endpoint(source_address, "maintenance/status", {}, StatusReply, timeout=1)
    # etcd drops every proposal until the target has caught up.
    if source.leader != source.header.member_id or source.raft_index - target.raft_index >= _MAX_RAFT_LAG:
        return
    if target_address not in await list_slow_members(etcd, timeout=3):
        _logger.info("moving the etcd leader from %s to %s", source_address, target_address)
        request = {"targetID": target.header.member_id}
        await etcd.call_endpoint(source_address, "maintenance/transfer-leadership", request, dict)


async def report_member_disk(
    etcd: EtcdClient, address: str, other_addresses: Sequence[str], check_is_slow: Callable[[], bool]
) -> None:
    """Run beside the member at `address` until cancellation."""
    key, cleanup_time = _KEY_PREFIX + address.encode(), -math.inf

    async def put_key() -> None:
        with contextlib.suppress(UnavailableError):
            if cleanup_time > -math.inf or address not in await list_slow_members(etcd, timeout=3):
                await etcd.transact([compare_revision(key, 0)], [build_put(key, b"")])

    async def give_up_leadership() -> None:
        for other_address in other_addresses:
            with contextlib.suppress(UnavailableError):
                await move_leader(etcd, address, other_address)

    while True:
        await asyncio.sleep(CHECK_INTERVAL)
        if check_is_slow():
            # The put takes seconds until the move, and without the key the broker would undo the move.
            await asyncio.gather(put_key(), give_up_leadership())
            cleanup_time = -math.inf
        elif time.monotonic() >= cleanup_time:
            with contextlib.suppress(UnavailableError):
                await etcd.transact([], [build_delete(key)], timeout=2)
                cleanup_time = time.monotonic() + _CLEANUP_INTERVAL
