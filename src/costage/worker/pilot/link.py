"""The threaded shell of a pilot's session: its connection to the agent, which it restores after any break."""

import contextlib
import os
import random
import select
import socket
import ssl
import threading
import time
from collections.abc import Callable
from http import HTTPStatus

import msgspec
import websocket

from costage.model.config import split_address
from costage.model.jobs import Notice, WorkerUsage
from costage.protocol.api import pilot_api as api
from costage.protocol.auth.tls import create_authority_context
from costage.protocol.rpc.base import CONNECT_TIMEOUT, set_acknowledgement_timeout
from costage.worker.pilot.session import PilotSession

JOIN_TIMEOUT = 120.0
"""The agent replaces a pilot that has not joined, with a new ticket."""
_KEEPALIVE_INTERVAL = 5
"""A closed pilot sends no heartbeat that would reveal a dead connection."""
_SOCKET_TIMEOUT = 30.0
_MIN_RETRY_DELAY, _MAX_RETRY_DELAY = 0.02, 1.0


FrameHandler = Callable[[api.AgentFrame], None]


class JoinError(Exception):
    def __init__(self, exit_status: int, message: str) -> None:
        super().__init__(message)
        self.exit_status = exit_status


class AgentLink:
    """Thread-safe. Only one thread uses the socket, as TLS requires."""

    def __init__(self, ticket: api.Ticket, rank: int) -> None:
        self._ticket = ticket
        self._context = create_authority_context(ticket.authority)
        self._session = PilotSession(ticket.attempt_name, rank, os.urandom(8).hex())
        self._lock = threading.Lock()
        self._waiters: list[tuple[Callable[[], object], threading.Event]] = []
        self._wakeup_reader, self._wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._channel: websocket.WebSocket | None = None
        self._is_abandoned = False
        self._thread: threading.Thread | None = None
        self._frame_handlers: tuple[FrameHandler, ...] = ()

    def join_attempt(self) -> api.AgentFrame:
        """Return the frame with the launch record. It starts no thread, so the caller can still fork."""
        while True:
            channel = self._connect_channel(JOIN_TIMEOUT)
            with contextlib.suppress(OSError, websocket.WebSocketException):
                self._handle_frame(frame := _receive_frame(channel))
                return frame

    def start(
        self,
        prepare_frame: FrameHandler = lambda _: None,
        observe_frame: FrameHandler = lambda _: None,
        has_lost_files: Callable[[], bool] = lambda: False,
    ) -> None:
        """The handlers run before and after the session gets each frame. A second call does nothing."""
        if not self._thread:
            self._frame_handlers = prepare_frame, self._handle_frame, observe_frame
            self._thread = threading.Thread(target=self._run, args=[has_lost_files], name="costage-link", daemon=True)
            self._thread.start()

    def _connect_channel(
        self, timeout: float, should_give_up: Callable[[], bool] = lambda: False
    ) -> websocket.WebSocket:
        delay, deadline = _MIN_RETRY_DELAY, time.monotonic() + timeout
        while True:
            if self._channel:
                self._channel.shutdown()  # type: ignore[no-untyped-call]
            try:
                self._channel = self._open_channel()
                return self._channel
            except (OSError, websocket.WebSocketException) as error:
                status = getattr(error, "status_code", HTTPStatus.SERVICE_UNAVAILABLE)
                if status < HTTPStatus.INTERNAL_SERVER_ERROR:
                    message = (getattr(error, "resp_body", None) or b"").decode(errors="replace")
                    raise JoinError(api.REFUSED_EXIT_STATUS, f"the agent refused the supervisor: {message}") from None
                if time.monotonic() > deadline or should_give_up():
                    message = f"cannot connect to the agent at {self._ticket.address}: {error}"
                    raise JoinError(api.UNREACHABLE_EXIT_STATUS, message) from None
            time.sleep(random.uniform(delay / 2, delay))
            delay = min(2 * delay, _MAX_RETRY_DELAY)

    def _open_channel(self) -> websocket.WebSocket:
        with self._lock:
            hello = msgspec.json.encode(self._session.build_hello()).decode()
        with contextlib.ExitStack() as cleanup:
            plain = cleanup.enter_context(
                socket.create_connection(split_address(self._ticket.address), CONNECT_TIMEOUT)
            )
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_INTERVAL)
            set_acknowledgement_timeout(plain)
            plain.settimeout(_SOCKET_TIMEOUT)
            secured = cleanup.enter_context(self._context.wrap_socket(plain))
            channel = websocket.create_connection(
                f"wss://{self._ticket.address}{api.PILOT_PATH}",
                _SOCKET_TIMEOUT,
                socket=secured,
                header={"Authorization": f"Bearer {self._ticket.secret}", api.HELLO_HEADER: hello},
                redirect_limit=0,
            )
            cleanup.pop_all()
        return channel

    def _run(self, has_lost_files: Callable[[], bool]) -> None:
        try:
            with contextlib.suppress(JoinError):
                while True:
                    with contextlib.suppress(OSError, websocket.WebSocketException):
                        self._exchange_frames()
                    self._connect_channel(self._ticket.outage_timeout, has_lost_files)
        finally:
            # No agent will count the results of further work.
            self._is_abandoned = True
            self._change_session(PilotSession.stop_tasks)

    def _exchange_frames(self) -> None:
        channel = self._channel
        assert channel and isinstance(channel.sock, ssl.SSLSocket)
        poller = select.poll()
        poller.register(channel.sock, select.POLLIN)
        poller.register(self._wakeup_reader, select.POLLIN)
        while True:
            while frame := self._take_frame():
                channel.send_binary(msgspec.msgpack.encode(frame))
            descriptors = {channel.sock.fileno()} if channel.sock.pending() else dict(poller.poll()).keys()
            if self._wakeup_reader in descriptors:
                os.read(self._wakeup_reader, 1 << 16)
            if channel.sock.fileno() in descriptors:
                received = _receive_frame(channel)
                for handle_frame in self._frame_handlers:
                    handle_frame(received)

    def _take_frame(self) -> api.PilotFrame | None:
        with self._lock:
            return self._session.take_frame()

    def _handle_frame(self, frame: api.AgentFrame) -> None:
        if frame.client_files:
            self._context = create_authority_context(frame.client_files.authority)
        with self._lock:
            self._session.handle_frame(frame)
            self._wake_waiters()

    def _wake_waiters(self) -> None:
        for is_ready, event in self._waiters:
            if self._is_abandoned or is_ready():
                event.set()
        self._waiters = [waiter for waiter in self._waiters if not waiter[1].is_set()]

    def _wait_until(self, is_ready: Callable[[], object]) -> bool:
        """Return False if the agent is gone for good. Unlike a shared condition, it wakes no other thread."""
        event = threading.Event()
        with self._lock:
            if self._is_abandoned or is_ready():
                event.set()
            else:
                self._waiters.append((is_ready, event))
        event.wait()
        with self._lock:
            return bool(is_ready()) or not self._is_abandoned

    def _request_send(self) -> None:
        with contextlib.suppress(BlockingIOError):
            os.write(self._wakeup_writer, b"\0")

    def _change_session(self, change: Callable[[PilotSession], None]) -> None:
        with self._lock:
            change(self._session)
            self._wake_waiters()
        self._request_send()

    @property
    def is_stopping(self) -> bool:
        return self._session.is_stopping

    @property
    def has_job_ended(self) -> bool:
        return self._session.has_job_ended

    def drain_tasks(self) -> None:
        self._change_session(PilotSession.drain_tasks)

    def report_usages(self, usages: list[WorkerUsage]) -> None:
        with self._lock:
            self._session.record_usages(usages)
        self._request_send()

    def report_notice(self, notice: Notice) -> None:
        self.send_event(api.NoticeIssued(notice))

    def send_event(self, event: api.Event) -> int:
        with self._lock:
            count = self._session.add_event(event)
        self._request_send()
        return count

    def save_event(self, event: api.Event) -> bool:
        """Return whether the agent has made the event and all earlier ones durable. Waits out an outage."""
        count = self.send_event(event)
        return self._wait_until(lambda: self._session.acknowledged_count >= count)

    def has_log_room(self) -> bool:
        return self._session.has_log_room()

    def wait_for_log_room(self) -> bool:
        return self._wait_until(self._session.has_log_room)

    def wait_for_task(self, worker_index: int) -> api.Share | None:
        """Return the worker's next task without starting it, or None if it will get none."""
        session = self._session
        while self._wait_until(lambda: session.get_next_task(worker_index) or not session.expects_tasks()):
            with self._lock:
                if (task := session.get_next_task(worker_index)) or not session.expects_tasks():
                    return task
        return None

    def find_task_after(self, worker_index: int, task: api.Share) -> api.Share | None:
        with self._lock:
            return self._session.find_task_after(worker_index, task)

    def start_task(self, worker_index: int) -> api.Share | None:
        """Return None if the agent has withdrawn the task meanwhile."""
        with self._lock:
            task = self._session.start_task(worker_index)
        self._request_send()
        return task


def _receive_frame(channel: websocket.WebSocket) -> api.AgentFrame:
    if not isinstance(data := channel.recv(), bytes) or not data:
        raise ConnectionResetError("the agent has closed the connection")
    return msgspec.msgpack.decode(data, type=api.AgentFrame)
