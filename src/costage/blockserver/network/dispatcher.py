"""Sends replies in the scheduler's order, and keeps the queue in this process, where priorities apply to it."""

import asyncio
import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from typing import Protocol

from costage.blockserver.disk.driver import Disk
from costage.blockserver.network.read_counts import ReadCounts
from costage.blockserver.network.scheduler import Flow, Priority, ReadScheduler
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.auth.capabilities import Claims, RequestClass
from costage.protocol.block.frames import SLOW_RATE_FRACTION
from costage.transfer.channel import Channel

MIN_SEND_SIZE = 1 << 16
# The kernel may hold this much of the server's time in unreserved bytes, ahead of a new reserved read.
_WINDOW_TIME = 0.015
_MIN_FULL_WINDOW = 4 * MIN_SEND_SIZE
_MAX_SEND_SIZE = 2 * BLOCK_SIZE
_SENDS_PER_ITERATION = 4
_POLL_INTERVALS = (0.001, 0.02)
_MIN_BUSY_QUEUE_SIZE = 1 << 12
_RATE_SAMPLE_TIME = 0.04
_RATE_SAMPLE_COUNT = 3
_RATE_LIFETIME = 5.0
"""Clients avoid a slow server, so it is seldom busy enough for a new measurement."""


class ReplySender(Protocol):
    channel: Channel

    def send_reply(self, limit: int) -> int:
        """Send up to `limit` bytes and return their count. A sender that cannot continue removes itself."""


class Dispatcher:
    """Bounds the bytes that the kernel holds for the network interface, whatever its real rate is."""

    def __init__(self, site: str, rate: float, site_share: float, disk: Disk) -> None:
        self.slowdown_callbacks: set[Callable[[], None]] = set()
        self.scheduler: ReadScheduler[ReplySender] = ReadScheduler(site, rate, site_share)
        self.queued_bytes = [0] * len(RequestClass)
        """The requested bytes of unfinished replies, by request class."""
        self.queued_extent_count = 0
        self.read_counts = ReadCounts()
        self.received_bytes: Counter[str] = Counter()
        """The bodies of requests other than reads, by the client's site."""
        self._configured_rate = self._measured_rate = self._service_rate = rate
        self._slow_rate = SLOW_RATE_FRACTION * rate
        self._loop = asyncio.get_running_loop()
        self._disk = disk
        self._is_scheduled = self.is_slow = False
        self._timer: asyncio.TimerHandle | None = None
        # An upper bound: the last measurement plus all later sends.
        self._backlog = self._kernel_size = 0
        self._backlog_channels: set[Channel] = set()
        self._is_saturated = False
        self._measure_time = self._rate_time = -math.inf
        self._sample_bytes, self._sample_time = 0, 0.0
        self._rate_samples = deque([rate], _RATE_SAMPLE_COUNT)
        self._blocked_counts: Counter[str] = Counter()
        # The sum of the finished intervals, minus the start of the current one.
        self._blocked_times: defaultdict[str, float] = defaultdict(float)

    def count_blocked_sender(self, site: str, change: int) -> None:
        """Record that a socket to `site` has become full (`change` is 1), or is no longer full (-1)."""
        was_blocked = bool(self._blocked_counts[site])
        self._blocked_counts[site] += change
        self._blocked_times[site] += (was_blocked - bool(self._blocked_counts[site])) * self._loop.time()

    def measure_blocked_times(self) -> dict[str, float]:
        now = self._loop.time()
        return {site: time + now * bool(self._blocked_counts[site]) for site, time in self._blocked_times.items()}

    def add_sender(self, sender: ReplySender, claims: Claims, site: str, deadline: float) -> None:
        self.scheduler.add_connection(sender, claims, site, deadline)
        self._schedule_dispatch()

    def send_if_idle(self, sender: ReplySender, claims: Claims, site: str) -> bool:
        """Give `sender` a turn at once and return True, unless it has to queue. This saves an event loop iteration."""
        now = self._loop.time()
        if (flow := self.scheduler.find_uncontended_flow(now, claims, site)) is None:
            return False
        self._is_saturated = False
        return not self._serve_sender(now, flow, sender)

    def get_service_rate(self) -> float:
        """Return the configured rate, reduced as far as the interface or the disk is slow."""
        return min(self._get_interface_rate(), self._disk.get_service_rate(self._configured_rate))

    def update_service_rate(self) -> None:
        """Set the rate that replies report, and call `slowdown_callbacks` if the server has become slow."""
        self._service_rate = self.get_service_rate()
        was_slow, self.is_slow = self.is_slow, self._service_rate < self._slow_rate
        if self.is_slow and not was_slow:
            for callback in self.slowdown_callbacks:
                self._loop.call_soon(callback)

    def estimate_load(self, request_class: RequestClass, excluded_bytes: int = 0) -> tuple[float, float]:
        """Return the queue delay of a new request, and the service rate."""
        byte_count = sum(self.queued_bytes[: request_class + 1]) - excluded_bytes + self._backlog * self._is_saturated
        delay = byte_count / self._get_interface_rate() + self._disk.estimate_backlog(request_class)
        return delay, self._service_rate

    def _get_interface_rate(self) -> float:
        is_current = self._loop.time() - self._rate_time < _RATE_LIFETIME
        return self._measured_rate if is_current else self._configured_rate

    def _schedule_dispatch(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._dispatch_replies)

    def _dispatch_replies(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        delay = 0.0
        try:
            # Returning to the event loop after a few sends lets new requests of higher priority in.
            for _ in range(_SENDS_PER_ITERATION):
                if delay := self._send_next(self._loop.time()):
                    break
        finally:
            self._is_scheduled = False
            if not delay:
                self._schedule_dispatch()
            elif delay < math.inf:
                self._timer = self._loop.call_later(max(delay, _POLL_INTERVALS[0]), self._schedule_dispatch)

    def _send_next(self, now: float) -> float:
        """Send to one connection and return 0, or return how long to wait."""
        flow, release_time = self.scheduler.choose_flow(now)
        if flow is None:
            self._is_saturated = False
            return release_time - now
        return self._serve_sender(now, flow, min(flow.connections, key=flow.connections.__getitem__))

    def _serve_sender(self, now: float, flow: Flow[ReplySender], sender: ReplySender) -> float:
        window, limit = self._choose_window(now, flow)
        if self._backlog >= window:
            self._measure_backlog(now, window)
            if self._is_saturated:
                return min((self._backlog - window // 2) / self._get_interface_rate(), _POLL_INTERVALS[1])
        if count := sender.send_reply(limit):
            self.scheduler.charge_flow(now, flow, count)
            self._backlog += count
            self._kernel_size += count
            self._backlog_channels.add(sender.channel)
        return 0

    def _choose_window(self, now: float, flow: Flow[ReplySender]) -> tuple[int, int]:
        """Return the backlog at which `flow` waits, and the most that it sends in one turn."""
        limit = _MAX_SEND_SIZE
        if flow.priority != Priority.RESERVED:
            limit = int(min(max(self.scheduler.get_link_rate(flow.site) * _WINDOW_TIME, 2 * MIN_SEND_SIZE), limit))
        window = max(2 * MIN_SEND_SIZE, int(self._get_interface_rate() * _WINDOW_TIME))
        # What the kernel holds cannot be cancelled, and delays the keepalives that report a slowdown.
        seems_slow = self._rate_samples[-1] < self._slow_rate and now - self._rate_time < _RATE_LIFETIME
        if not seems_slow and (flow.priority <= Priority.MARGIN or not self.scheduler.has_reserved_traffic(now)):
            return max(window, _MIN_FULL_WINDOW), limit
        return window, min(limit, window // 2)

    def _measure_backlog(self, now: float, window: int) -> None:
        sizes = {channel: pair for channel in self._backlog_channels if any(pair := channel.measure_backlog())}
        kernel_size = sum(map(sum, sizes.values()))
        sent_size = self._kernel_size - kernel_size
        # A connection with nothing in the interface's queue waits for its client.
        is_busy = sum(queued_size for queued_size, _ in sizes.values()) > _MIN_BUSY_QUEUE_SIZE
        # An interface that has sent its whole backlog may have waited for a link, so a low rate then means nothing.
        is_conclusive = sent_size < self._backlog or sent_size >= self._slow_rate * (now - self._measure_time)
        if self._is_saturated and is_busy and is_conclusive:
            self._record_progress(now, sent_size)
        # Between sites, unsent bytes wait for the link and not for the interface.
        backlogs = [(queued, queued + unsent * (not each.is_encrypted)) for each, (queued, unsent) in sizes.items()]
        self._backlog, self._kernel_size = sum(backlog for _, backlog in backlogs), kernel_size
        self._backlog_channels, self._measure_time = set(sizes), now
        self._is_saturated = is_busy and sum(backlog for queued, backlog in backlogs if queued) >= window

    def _record_progress(self, now: float, byte_count: int) -> None:
        self._sample_bytes += byte_count
        self._sample_time += now - self._measure_time
        if self._sample_time >= _RATE_SAMPLE_TIME and self._sample_bytes > 0:
            # A sample is too low if the interface was idle between two measurements, so the highest one counts.
            self._rate_samples.append(self._sample_bytes / self._sample_time)
            self._measured_rate, self._rate_time = max(self._rate_samples), now
            self.update_service_rate()
            self._sample_bytes, self._sample_time = 0, 0.0
