"""Virtual time, and processes that can crash and pause. All randomness comes from the kernel's generator.

A crash drops a process's coroutines without resuming them, so simulated code must not rely on `finally`.
"""

import heapq
import itertools
import math
import random

from costage.model.errors import CostageError

START_TIME = 1_800_000_000.0


class Kernel:
    def __init__(self, seed, is_tracing=False):
        self.random = random.Random(seed)
        self.now = 0.0
        self.is_tracing = is_tracing
        self._events = []
        self._sequence = itertools.count()

    def trace(self, *fields):
        if self.is_tracing:
            print(f"{self.now:8.3f}", *(str(field)[:400] for field in fields))

    def schedule_event(self, delay, process, callback, arguments):
        event = (self.now + delay, next(self._sequence), process, process.incarnation, callback, arguments)
        heapq.heappush(self._events, event)

    def advance_time(self, duration):
        deadline, events = self.now + duration, self._events
        while events and events[0][0] <= deadline:
            self.now, _, process, incarnation, callback, arguments = heapq.heappop(events)
            if incarnation != process.incarnation:
                continue
            if process.is_paused:
                process.deferred_events.append((callback, arguments))
            else:
                callback(*arguments)
        self.now = deadline


class Future:
    """The first result counts. Awaiting raises a result that is an exception."""

    __slots__ = ("callback", "is_done", "result")

    def __init__(self, callback=None):
        self.callback, self.is_done, self.result = callback, False, None

    def set_result(self, result=None):
        if not self.is_done:
            self.is_done, self.result = True, result
            if self.callback:
                self.callback(result)

    def __await__(self):
        if not self.is_done:
            yield self
        if isinstance(self.result, Exception):
            raise self.result.with_traceback(None)
        return self.result


class Task:
    def __init__(self, coroutine, callback=None):
        """`callback` receives the result or the CostageError. Any other exception ends the simulation."""
        self._coroutine, self._callback = coroutine, callback
        self.is_done = False
        self._resume_coroutine(None)

    def _resume_coroutine(self, _):
        if not self.is_done:
            try:
                self._coroutine.send(None).callback = self._resume_coroutine
            except (StopIteration, CostageError) as outcome:
                self.is_done = True
                if self._callback:
                    self._callback(outcome if isinstance(outcome, CostageError) else outcome.value)
                elif isinstance(outcome, CostageError):
                    raise

    def cancel(self):
        self.is_done = True


class Process:
    def __init__(self, cluster, name, site):
        self.cluster, self.name, self.site = cluster, name, site
        self.kernel, self.random = cluster.kernel, cluster.kernel.random
        self.incarnation = 0
        self.is_running = self.is_paused = self.is_mute = self.is_removed = self.is_disk_slow = False
        self.clock_offset = 0.0
        self.crashed_at = math.inf
        self.deferred_events = []

    @property
    def is_responsive(self):
        return self.is_running and not (self.is_paused or self.is_mute)

    @property
    def is_retired(self):
        return self.is_removed

    def get_time(self):
        return START_TIME + self.clock_offset + self.kernel.now

    def start(self):
        if not (self.is_running or self.is_removed):
            self.incarnation += 1
            self.is_running = True
            self.handle_start()
        return self

    def crash(self):
        self.incarnation += 1
        self.is_running = self.is_paused = False
        self.crashed_at = self.kernel.now
        self.deferred_events.clear()

    def resume(self):
        self.is_paused = False
        self.random.shuffle(self.deferred_events)
        while self.deferred_events:
            self.kernel.schedule_event(0.0, self, *self.deferred_events.pop())

    def handle_start(self):
        """Build the state that a crash loses."""

    def call_later(self, delay, callback, *arguments):
        self.kernel.schedule_event(delay, self, callback, arguments)

    def call_periodically(self, interval, callback):
        def run_callback():
            self.call_later(interval, run_callback)
            callback()

        self.call_later(self.random.uniform(0, interval), run_callback)

    def sleep(self, duration):
        future = Future()
        self.call_later(duration, future.set_result)
        return future
