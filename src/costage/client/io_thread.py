"""The one thread of a client process that performs all block I/O."""

import asyncio
import concurrent.futures
import os
import threading
from collections.abc import Coroutine
from typing import Any, TypeVar

import uvloop

_ResultT = TypeVar("_ResultT")

# A forked child keeps its parent's loop referenced and unused. Both processes share the loop's epoll instance, so
# finalizing the loop in the child would unregister the parent's sockets.
_loops: dict[int, asyncio.AbstractEventLoop] = {}


def get_io_loop() -> asyncio.AbstractEventLoop:
    """Return this process's I/O loop. It runs in a daemon thread, so it never delays the interpreter's exit."""
    process_id = os.getpid()
    if process_id not in _loops:
        loop = uvloop.new_event_loop()
        if _loops.setdefault(process_id, loop) is loop:
            threading.Thread(target=loop.run_forever, name="costage-io", daemon=True).start()
        else:
            loop.close()
    return _loops[process_id]


def submit_coroutine(coroutine: Coroutine[Any, Any, _ResultT]) -> concurrent.futures.Future[_ResultT]:
    return asyncio.run_coroutine_threadsafe(coroutine, get_io_loop())


def run_coroutine(coroutine: Coroutine[Any, Any, _ResultT]) -> _ResultT:
    """Run `coroutine` on the I/O loop and return its result. An interrupt of the caller cancels it."""
    future = submit_coroutine(coroutine)
    try:
        return future.result()
    finally:
        future.cancel()
