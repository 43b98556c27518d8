"""Long polls that wake only when their own key changes."""

import asyncio
from collections.abc import Iterable

MAX_WAIT_SECONDS = 60.0


def compute_poll_deadline(wait_seconds: float) -> float:
    """Return the event loop time at which a long poll ends. A negative or NaN `wait_seconds` counts as 0."""
    return asyncio.get_running_loop().time() + (min(wait_seconds, MAX_WAIT_SECONDS) if wait_seconds > 0 else 0.0)


class Wakeups:
    def __init__(self) -> None:
        self._waiters: dict[int, set[asyncio.Event]] = {}

    def notify_key(self, key: int) -> None:
        for event in self._waiters.get(key, ()):
            event.set()

    def notify_all(self) -> None:
        for key in self._waiters:
            self.notify_key(key)

    async def wait_for_keys(self, keys: Iterable[int], deadline: float) -> bool:
        """Return whether one of `keys` was notified before the event loop time `deadline`."""
        event, keys = asyncio.Event(), set(keys)
        for key in keys:
            self._waiters.setdefault(key, set()).add(event)
        try:
            return await wait_for_event(event, deadline - asyncio.get_running_loop().time())
        finally:
            for key in keys:
                self._waiters[key].remove(event)
                if not self._waiters[key]:
                    del self._waiters[key]


async def wait_for_event(event: asyncio.Event, timeout: float) -> bool:
    """Return whether `event` was set within `timeout` seconds, and clear it."""
    try:
        async with asyncio.timeout(timeout):
            return await event.wait()
    except TimeoutError:
        return event.is_set()
    finally:
        event.clear()
