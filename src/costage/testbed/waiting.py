"""Polling, for tests and benchmarks."""

import time
from collections.abc import Callable
from typing import TypeVar

ResultT = TypeVar("ResultT")


def wait_until(predicate: Callable[[], ResultT], timeout: float = 30.0, interval: float = 0.05) -> ResultT:
    """Return the first true result of `predicate`, or raise TimeoutError."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the predicate still returns {result!r} after {timeout:g} s")
        time.sleep(interval)
    return result
