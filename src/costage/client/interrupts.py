"""Thread primitives that an exception from a signal handler, such as KeyboardInterrupt, leaves usable.

`threading.Condition` takes and releases its lock in Python code, where such an exception leaks the lock.
`threading.Event` and `Thread.start` use it.
"""

import _thread
import contextlib
import queue
from collections.abc import Callable


class Event:
    """Like `threading.Event`, without a lock."""

    def __init__(self) -> None:
        self._is_set = False
        self._waiters: set[queue.SimpleQueue[None]] = set()

    def is_set(self) -> bool:
        return self._is_set

    def set(self) -> None:
        self._is_set = True
        for waiter in self._waiters.copy():
            waiter.put(None)

    def clear(self) -> None:
        self._is_set = False

    def wait(self, timeout: float | None = None) -> bool:
        waiter: queue.SimpleQueue[None] = queue.SimpleQueue()
        try:
            self._waiters.add(waiter)
            if not self._is_set:
                with contextlib.suppress(queue.Empty):
                    waiter.get(timeout=timeout)
        finally:
            self._waiters.discard(waiter)
        return self._is_set


def start_daemon_thread(function: Callable[..., object], *arguments: object) -> None:
    _thread.start_new_thread(function, arguments)
