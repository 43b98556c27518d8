"""The threads that wait for the disk."""

import asyncio
import queue
import resource
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

_SECTOR_SIZE = 512


class Outcome(NamedTuple):
    result: Any
    error: Exception | None
    duration: float
    device_size: int
    """The bytes that the call made the kernel read from a device, or write to one later."""
    cpu_time: float


_Handler = Callable[[Outcome], None]


def _get_device_size() -> int:
    usage = resource.getrusage(resource.RUSAGE_THREAD)
    return _SECTOR_SIZE * (usage.ru_inblock + usage.ru_oublock)


class ThreadPool:
    """Takes less CPU time than `ThreadPoolExecutor` (journal/staging-rate.md)."""

    def __init__(self, max_thread_count: int, name: str) -> None:
        self.start_times: dict[_Handler, float] = {}
        """Of the unfinished calls, the oldest first."""
        self._max_thread_count = max_thread_count
        self._name = name
        self._loop = asyncio.get_running_loop()
        self._threads: list[threading.Thread] = []
        self._calls: queue.SimpleQueue[tuple[Callable[[], Any], _Handler] | None] = queue.SimpleQueue()

    def submit_call(self, function: Callable[[], Any], handler: _Handler) -> None:
        """Run `function` in a thread, and then `handler`, which no other call may share, in the event loop."""
        self.start_times[handler] = time.monotonic()
        if len(self._threads) < min(len(self.start_times), self._max_thread_count):
            self._threads.append(threading.Thread(target=self._run_calls, name=self._name, daemon=True))
            self._threads[-1].start()
        self._calls.put((function, handler))

    def close(self) -> None:
        """Wait for the submitted calls."""
        for _ in self._threads:
            self._calls.put(None)
        while self._threads:
            self._threads.pop().join()

    def _run_calls(self) -> None:
        while call := self._calls.get():
            self._run_call(*call)
            del call  # An idle thread must not keep a deleted piece open.

    def _run_call(self, function: Callable[[], Any], handler: _Handler) -> None:
        result = failure = None
        start_time, start_size, start_cpu_time = time.monotonic(), _get_device_size(), time.thread_time()
        try:
            result = function()
        except Exception as error:
            failure = error
        duration, cpu_time = time.monotonic() - start_time, time.thread_time() - start_cpu_time
        outcome = Outcome(result, failure, duration, _get_device_size() - start_size, cpu_time)
        self._loop.call_soon_threadsafe(self._finish_call, handler, outcome)

    def _finish_call(self, handler: _Handler, outcome: Outcome) -> None:
        del self.start_times[handler]
        handler(outcome)
