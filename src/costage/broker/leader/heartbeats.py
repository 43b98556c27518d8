"""Sends the active broker's heartbeats from a thread, so that a long request or tick causes no failover."""

import asyncio
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from costage.store.etcd.client import EtcdClient
from costage.store.log.deltas import HEARTBEAT_INTERVAL
from costage.store.log.writer import LogWriter

MAX_BUSY_TIME = 30.0
"""An event loop that computes for longer without a pause counts as hung."""
_POLL_INTERVAL = 0.05


class HeartbeatSender:
    """Heartbeats continue while the event loop computes, but not while it is blocked, such as by a disk."""

    def __init__(
        self,
        writer: LogWriter,
        connect_etcd: Callable[[], EtcdClient],
        count_agents: Callable[[], int],
        handle_result: Callable[[str | None], None],
    ) -> None:
        """`handle_result` runs in the event loop, with the challenger."""
        self._writer, self._connect_etcd = writer, connect_etcd
        self._count_agents, self._handle_result = count_agents, handle_result
        self._loop = asyncio.get_running_loop()
        self._cpu_clock = time.pthread_getcpuclockid(threading.get_ident())
        self._loop_seen_at = time.monotonic()
        self._is_stopped = False

    async def run_forever(self) -> None:
        """Raise NotLeaderError once the term has ended."""
        executor = ThreadPoolExecutor(1, "heartbeats")
        try:
            await self._loop.run_in_executor(executor, lambda: asyncio.run(self._send_heartbeats()))
        finally:
            self._is_stopped = True
            executor.shutdown(wait=False)

    async def _send_heartbeats(self) -> None:
        cpu_time = posted_at = 0.0
        async with self._connect_etcd() as etcd:
            while not self._is_stopped:
                is_blocked = self._loop_seen_at < posted_at and time.clock_gettime(self._cpu_clock) == cpu_time
                if is_blocked or time.monotonic() > self._loop_seen_at + MAX_BUSY_TIME:
                    await asyncio.sleep(_POLL_INTERVAL)
                    continue
                challenger = await self._writer.renew_lease(self._count_agents(), etcd)
                cpu_time, posted_at = time.clock_gettime(self._cpu_clock), time.monotonic()
                self._loop.call_soon_threadsafe(self._deliver_result, challenger)
                await asyncio.sleep(HEARTBEAT_INTERVAL if self._writer.has_lease() else 0)

    def _deliver_result(self, challenger: str | None) -> None:
        self._loop_seen_at = time.monotonic()
        if not self._is_stopped:
            self._handle_result(challenger)
