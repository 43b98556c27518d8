"""The one thread of a client process that performs all block I/O."""

import asyncio
import atexit
import os
import threading
from collections.abc import Coroutine
from typing import Any, TypeVar

from costage.client.interrupts import Event
from costage.model.imports import deferred_import_lock
from costage.protocol.event_loop import create_event_loop

_ResultT = TypeVar("_ResultT")
_SUSPENSION_TIMEOUT = 2.0

# A forked child keeps its parent's loop referenced and unused. Both processes share the loop's epoll instance, so
# finalizing the loop in the child would unregister the parent's sockets.
_loops: dict[int, asyncio.AbstractEventLoop] = {}


class _ExitGuard:
    """Suspends the I/O thread at exit: a uvloop callback after the interpreter's finalization crashes the process."""

    def __del__(self) -> None:
        if (loop := _loops.get(os.getpid())) is not None:
            is_suspended = threading.Event()
            loop.call_soon_threadsafe(_suspend_thread, is_suspended)
            if not is_suspended.wait(_SUSPENSION_TIMEOUT):
                # Finalization aborts the process if a thread is initializing cryptography's Rust extension.
                with deferred_import_lock:
                    pass
                is_suspended.wait(_SUSPENSION_TIMEOUT)


def _suspend_thread(is_suspended: threading.Event) -> None:
    is_suspended.set()
    threading.Event().wait()


# `atexit` releases the arguments after it has run all handlers, so each of them can still read and write files.
atexit.register(id, _ExitGuard())


def get_io_loop() -> asyncio.AbstractEventLoop:
    """Return this process's I/O loop. It runs in a daemon thread, so it never delays the interpreter's exit."""
    process_id = os.getpid()
    if process_id not in _loops:
        loop = create_event_loop()
        if _loops.setdefault(process_id, loop) is loop:
            threading.Thread(target=loop.run_forever, name="costage-io", daemon=True).start()
        else:
            loop.close()
    return _loops[process_id]


def run_coroutine(coroutine: Coroutine[Any, Any, _ResultT]) -> _ResultT:
    """Run `coroutine` on the I/O loop and return its result. An interrupt of the caller cancels it."""
    loop, is_done = get_io_loop(), Event()
    tasks: list[asyncio.Task[_ResultT]] = []

    def start_task() -> None:
        tasks.append(loop.create_task(coroutine))
        tasks[0].add_done_callback(lambda _: is_done.set())

    loop.call_soon_threadsafe(start_task)
    try:
        is_done.wait()
    except BaseException:
        loop.call_soon_threadsafe(lambda: tasks[0].cancel())
        raise
    return tasks[0].result()
