"""Sends an idempotent request to whichever of several equivalent servers answers."""

import asyncio
import itertools
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from costage.model.errors import UnavailableError

_RETRY_DELAY = 0.1
_PREFERENCE_DURATION = 3.0

Reply = TypeVar("Reply")


class Failover:
    """Prefers the first address, or for `_PREFERENCE_DURATION` the one that answered instead."""

    def __init__(self, addresses: Sequence[str]) -> None:
        self.addresses = tuple(addresses)
        self._preferred_index = 0
        self._preferred_until = 0.0

    def get_preferred_index(self) -> int:
        return self._preferred_index if time.monotonic() < self._preferred_until else 0

    def prefer_index(self, index: int) -> None:
        if (index := index % len(self.addresses)) != self.get_preferred_index():
            self._preferred_index, self._preferred_until = index, time.monotonic() + _PREFERENCE_DURATION

    async def call(
        self, name: str, send: Callable[[str, float], Coroutine[Any, Any, Reply]], timeout: float, hedge_delay: float
    ) -> Reply:
        """Return the first result of `send(address, timeout)`.

        The next attempt starts after an UnavailableError or after `hedge_delay`; a slow attempt stays open.
        """
        deadline = time.monotonic() + timeout
        first_index = self.get_preferred_index()
        attempts: dict[asyncio.Task[Reply], int] = {}
        cause = f"no reply from {', '.join(self.addresses)}"
        try:
            for index in itertools.count(first_index):
                if (remaining := deadline - time.monotonic()) <= 0:
                    break
                attempts[asyncio.create_task(send(self.addresses[index % len(self.addresses)], remaining))] = index
                finished, _ = await asyncio.wait(
                    attempts, timeout=min(hedge_delay, remaining), return_when=asyncio.FIRST_COMPLETED
                )
                for task in finished:
                    task_index = attempts.pop(task)
                    if not isinstance(task.exception(), UnavailableError):
                        self.prefer_index(task_index)
                        return task.result()
                    cause = str(task.exception())
                if finished and index - first_index >= len(self.addresses) - 1:
                    await asyncio.sleep(_RETRY_DELAY)
            raise UnavailableError(f"{name} did not complete in {timeout:.3g} s: {cause}")
        finally:
            for task in attempts:
                task.cancel()
            await asyncio.gather(*attempts, return_exceptions=True)
