"""Spreads the connections over one process for each core, and lets those processes call each other."""

import asyncio
import contextlib
import gc
import itertools
import logging
import mmap
import multiprocessing
import os
import pickle
import signal
import socket
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from costage.model.errors import InternalError
from costage.model.linux import set_parent_death_signal
from costage.protocol.event_loop import create_event_loop

_MAX_MESSAGE_SIZE = 1 << 17
_ACCEPT_RETRY_DELAY = 1.0

_logger = logging.getLogger(__name__)


class _CountedSocket(socket.socket):
    on_close: Callable[[], None]

    def close(self) -> None:
        if self.fileno() >= 0 and hasattr(self, "on_close"):
            self.on_close()
        super().close()


class ProcessGroup:
    """The first process also accepts the connections. All end together, so a restart loses the state of all."""

    def __init__(self, process_count: int) -> None:
        self.handle_call: Callable[[Any], Any] = lambda message: None
        """Runs in the event loop for each `call_all`."""
        self._index = 0
        self._inboxes = [socket.socketpair(type=socket.SOCK_DGRAM) for _ in range(process_count)]
        """The receiving and the sending end for each process."""
        self._closed_counts = memoryview(mmap.mmap(-1, 8 * process_count)).cast("q")
        """Of connections. Each process writes only its own."""
        self._call_ids = itertools.count()
        self._replies: dict[int, Future[Any]] = {}
        self._tasks: set[asyncio.Future[None]] = set()
        self._sender = ThreadPoolExecutor(1)
        """An event loop must not block on a full inbox, whose owner may be sending too."""

    def call_all(self, message: object) -> list[Any]:
        """Return each process's result of `handle_call`. It blocks."""
        replies = []
        for index in range(len(self._inboxes)):
            replies.append(self._replies.setdefault(call_id := next(self._call_ids), Future()))
            self._send_message(index, (call_id, self._index, message))
        return [reply.result() for reply in replies]

    def _send_message(self, index: int, message: tuple[int, int | None, object]) -> None:
        """`message` has the call's id, the caller's index or None in a reply, and the value."""
        self._inboxes[index][1].send(pickle.dumps(message))

    def receive_connections(self, serve_connection: Callable[[socket.socket], Awaitable[None]]) -> None:
        """Each process calls this once it is ready."""

        def count_close() -> None:
            self._closed_counts[self._index] += 1

        def receive_message() -> None:
            data, descriptors, flags, _ = socket.recv_fds(inbox, _MAX_MESSAGE_SIZE, 1)
            if descriptors:
                (connection := _CountedSocket(fileno=descriptors[0])).on_close = count_close
                self._tasks.add(task := asyncio.ensure_future(serve_connection(connection)))
                task.add_done_callback(self._tasks.remove)
            elif flags & socket.MSG_CTRUNC:
                _logger.warning("dropped a connection: this process has too many open files")
                count_close()
            else:
                call_id, caller_index, value = pickle.loads(data)
                if caller_index is None:
                    self._replies.pop(call_id).set_result(value)
                else:
                    self._sender.submit(self._send_message, caller_index, (call_id, None, self.handle_call(value)))

        (inbox := self._inboxes[self._index][0]).setblocking(False)
        asyncio.get_running_loop().add_reader(inbox.fileno(), receive_message)

    async def run_processes(self, listener: socket.socket, serve: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Run `serve` in each process until cancelled, or until one exits. This process must have one thread."""

        def run_child(index: int) -> None:
            set_parent_death_signal(signal.SIGKILL)
            if os.getppid() == parent_id:
                self._index = index
                listener.close()
                signal.set_wakeup_fd(-1)
                signal.signal(signal.SIGTERM, signal.SIG_IGN)
                signal.signal(signal.SIGINT, signal.SIG_IGN)
                # The parent's event loop is still running in this thread.
                ThreadPoolExecutor(1).submit(asyncio.Runner(loop_factory=create_event_loop).run, serve()).result()

        gc.freeze()  # A collection would copy the pages that the processes share.
        context, parent_id, loop = multiprocessing.get_context("fork"), os.getpid(), asyncio.get_running_loop()
        children = [context.Process(target=run_child, args=[index]) for index in range(1, len(self._inboxes))]
        has_exited = asyncio.Event()
        with contextlib.ExitStack() as stack:
            for child in children:
                child.start()
                stack.callback(child.join)
                stack.callback(child.kill)
            for child in children:
                loop.add_reader(child.sentinel, has_exited.set)
                stack.callback(loop.remove_reader, child.sentinel)
            async with asyncio.TaskGroup() as group:
                group.create_task(serve())
                group.create_task(self._accept_connections(listener))
                await has_exited.wait()
                raise InternalError("a process of the gateway has exited")

    async def _accept_connections(self, listener: socket.socket) -> None:
        """A tie goes to the first process, so that one client's successive connections find its caches."""
        loop, sent_counts = asyncio.get_running_loop(), [0] * len(self._inboxes)
        listener.setblocking(False)
        while True:
            try:
                with (await loop.sock_accept(listener))[0] as connection:
                    counts = [sent - closed for sent, closed in zip(sent_counts, self._closed_counts, strict=True)]
                    inbox = self._inboxes[index := counts.index(min(counts))][1]
                    await asyncio.to_thread(socket.send_fds, inbox, [b"\0"], [connection.fileno()])
                    sent_counts[index] += 1
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(_ACCEPT_RETRY_DELAY)
