"""The connection to the kernel: mounting, and the threads that answer its requests."""

import errno
import logging
import mmap
import os
import select
import shutil
import socket
import subprocess
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import NamedTuple

from costage.access.mount import abi
from costage.access.mount.abi import Opcode
from costage.access.mount.processes import get_exit_signal, has_termination_signal
from costage.client.session import current_caller_check
from costage.model import errors
from costage.model.striping.tags import Buffer

_MAX_IDLE_THREAD_COUNT = 64
_SOLE_CALLER_REQUEST_COUNT = 8
_TAKEOVER_DELAY = 0.005
_MAX_POLL_TIME = 0.0003
"""A sole caller whose last request came within this time is awaited without sleeping; see journal/mount.md."""
_MAX_DEFERRAL_TIME = 0.5
"""A thread that yields to a pending request blocks in `readv` if that request's caller is killed first."""
_SIGNAL_POLL_INTERVAL = 0.1
_CAUGHT_SIGNAL_DELAY = 2.0
"""A signal that its receiver handles interrupts only a read or an open that stays blocked for this long."""
_RESTARTABLE_OPCODES = (Opcode.LOOKUP, Opcode.OPEN, Opcode.READ, Opcode.READDIRPLUS)
_ERROR_NUMBERS: dict[type[Exception], int] = {
    errors.AuthenticationError: errno.EACCES,
    errors.AccessDeniedError: errno.EACCES,
    errors.UsageError: errno.EINVAL,
    errors.QuotaExceededError: errno.EDQUOT,
}

_logger = logging.getLogger(__name__)


class FuseRequest(NamedTuple):
    opcode: int
    id: int
    node_id: int
    thread_id: int
    """The caller; 0 if the kernel itself sends the request."""
    body: memoryview
    """Valid until the handler returns."""


Reply = Sequence[Buffer]
Handler = Callable[[FuseRequest], Reply | None]
"""Returns None for a request that takes no reply."""


@contextmanager
def open_device(directory: str) -> Iterator[int]:
    """Mount `directory`, and yield its /dev/fuse descriptor. fusermount3 also unmounts if this process is killed."""
    if (executable := shutil.which("fusermount3")) is None:
        raise errors.CostageError("cannot mount: fusermount3 is not in PATH: install the package fuse3")
    own_socket, helper_socket = socket.socketpair()
    with helper_socket:
        helper = subprocess.Popen(
            [executable, "-o", "fsname=costage,subtype=costage,default_permissions,auto_unmount", "--", directory],
            env={"_FUSE_COMMFD": str(helper_socket.fileno())},
            pass_fds=[helper_socket.fileno()],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
    with own_socket:
        _, descriptors, _, _ = socket.recv_fds(own_socket, 1, 1)
        if not descriptors:
            raise errors.CostageError(f"cannot mount {directory}: {helper.communicate()[1].strip()}")
        try:
            yield descriptors[0]
        finally:
            subprocess.run([executable, "-u", "-q", "-z", "--", directory], stderr=subprocess.DEVNULL)


class FuseChannel:
    """The thread that receives a request answers it. Another listens meanwhile, so a blocked request delays no other.

    The requests of a sole caller stay on one thread, whose core has their data cached. Another then starts to listen
    only when one of them is slow.
    """

    def __init__(
        self,
        descriptor: int,
        handlers: Mapping[int, Handler],
        on_lost_reply: Callable[[FuseRequest], None],
        requester_id: int,
        is_revoked: Callable[[], bool] = lambda: False,
    ) -> None:
        """The process `requester_id` fills the page cache, so its reads yield to all other requests."""
        self._requester_id = requester_id
        self._descriptor = descriptor
        self._is_revoked = is_revoked
        self._handlers = {**handlers, Opcode.INTERRUPT: self._handle_interrupt}
        self._on_lost_reply = on_lost_reply
        self._active_requests: dict[int, FuseRequest] = {}
        self._abandoned_request_ids: dict[int, int] = {}
        """By thread, like `_active_requests`: its latest request whose caller was interrupted."""
        self._interrupt_times: dict[int, float] = {}
        """By thread: when the caller of its active request got the first signal."""
        self._deferred_requests: deque[FuseRequest] = deque()
        self._lock = threading.Lock()
        self._thread_count = 0
        self._is_unmounted = False
        self._needs_attention = threading.Event()
        """Set at the unmount, and when no thread may be free for a request."""
        self._last_caller = self._last_request_id = self._caller_request_count = 0

    def serve_requests(self) -> None:
        """Return when the directory is unmounted."""
        self._start_thread()
        while not self._is_unmounted:
            while not self._needs_attention.wait(_MAX_DEFERRAL_TIME):
                while self._deferred_requests:
                    self._answer_deferred_request()
            self._needs_attention.clear()
            request_id = self._last_request_id
            time.sleep(_TAKEOVER_DELAY)
            with self._lock:
                if request_id == self._last_request_id and not self._count_listeners():
                    self._start_thread()
            while self._deferred_requests and self._active_requests:
                self._answer_deferred_request()

    def _answer_deferred_request(self) -> None:
        with suppress(IndexError):
            self._answer_request(self._deferred_requests.popleft())

    def _count_listeners(self) -> int:
        return self._thread_count - len(self._active_requests)

    def _start_thread(self) -> None:
        self._thread_count += 1
        threading.Thread(target=self._run_thread, name="costage-mount", daemon=True).start()

    def _require_waiting_caller(self, is_final: bool) -> None:
        thread = threading.get_ident()
        if not (request := self._active_requests.get(thread)):
            return
        # Read-ahead gets no interrupt. If it fails, the kernel repeats it for any other process that needs the pages.
        if request.opcode == Opcode.READ and request.thread_id and not os.path.exists(f"/proc/{request.thread_id}"):
            raise ProcessLookupError(errno.ESRCH, f"thread {request.thread_id}, which requested the read, has exited")
        if request.id == self._abandoned_request_ids.get(thread):
            number = errno.EINTR if request.opcode in (Opcode.SETLKW, Opcode.OPEN, Opcode.READ) else errno.EIO
            raise OSError(number, f"a signal interrupted thread {request.thread_id}, which requested the change")

    def _run_thread(self) -> None:
        current_caller_check.set(self._require_waiting_caller)
        buffer = memoryview(mmap.mmap(-1, abi.MAX_TRANSFER_SIZE + mmap.PAGESIZE))
        poller, should_poll = select.poll(), False
        poller.register(self._descriptor, select.POLLIN)
        while True:
            while self._deferred_requests and not poller.poll(0):
                self._answer_deferred_request()
            poll_deadline = time.monotonic() + _MAX_POLL_TIME
            while should_poll and not poller.poll(0) and time.monotonic() < poll_deadline:
                pass
            try:
                size = os.readv(self._descriptor, [buffer])
            except FileNotFoundError:
                continue  # The caller was killed while the kernel was delivering its request.
            except OSError:
                self._is_unmounted = True
                return self._needs_attention.set()
            request = FuseRequest._make((*abi.IN_HEADER.unpack_from(buffer), buffer[abi.IN_HEADER.size : size]))
            if request.thread_id == self._requester_id and request.opcode == Opcode.READ:
                self._deferred_requests.append(request._replace(body=memoryview(bytes(request.body))))
                should_poll = False
                continue
            has_sole_caller = self._begin_request(request)
            should_poll = (
                has_sole_caller and request.thread_id != self._requester_id and time.monotonic() < poll_deadline
            )
            self._answer_request(request)
            with self._lock:
                del self._active_requests[threading.get_ident()]
                self._interrupt_times.pop(threading.get_ident(), None)
                max_count = 1 if has_sole_caller else _MAX_IDLE_THREAD_COUNT
                if self._count_listeners() > max_count and not self._deferred_requests:
                    self._thread_count -= 1
                    return

    def _begin_request(self, request: FuseRequest) -> bool:
        """Make sure that the next request is received, and return whether the recent ones had a sole caller."""
        with self._lock:
            self._active_requests[threading.get_ident()], self._last_request_id = request, request.id
            if request.thread_id not in (0, self._requester_id, self._last_caller):
                self._last_caller, self._caller_request_count = request.thread_id, 0
            self._caller_request_count += 1
            has_sole_caller = self._caller_request_count > _SOLE_CALLER_REQUEST_COUNT
            if not self._count_listeners() and not has_sole_caller:
                self._start_thread()
            # The thread that deferred a request may be blocked in the read of this one.
            if (self._deferred_requests or not self._count_listeners()) and not self._needs_attention.is_set():
                self._needs_attention.set()
            return has_sole_caller

    def _answer_request(self, request: FuseRequest) -> None:
        if (handler := self._handlers.get(request.opcode)) is None:
            # The kernel then implements the operation itself, as it does for locks, or refuses it.
            self._send_reply(request.id, errno.ENOSYS)
            return
        try:
            reply = handler(request)
        except Exception as error:
            self._send_reply(request.id, _report_error(error))
        else:
            if reply is not None and not self._send_reply(request.id, 0, reply):
                self._on_lost_reply(request)

    def _send_reply(self, request_id: int, error_number: int, reply: Reply = ()) -> bool:
        """Return False if the request was interrupted, or the directory unmounted."""
        header = abi.OUT_HEADER.pack(abi.OUT_HEADER.size + sum(map(len, reply)), -error_number, request_id)
        try:
            os.writev(self._descriptor, [header, *reply])
        except OSError:
            return False
        return True

    def _handle_interrupt(self, interrupt: FuseRequest) -> None:
        """Free a caller that is told to stop. Other signals wait, because programs expect no EINTR from a file."""
        (request_id,) = abi.UINT64_IN.unpack_from(interrupt.body)
        for thread, request in list(self._active_requests.items()):
            if request.id == request_id and request.opcode == Opcode.SETLKW:
                # Any signal ends the wait for a lock. Only its handler knows whether it was acquired first.
                self._abandoned_request_ids[thread] = request_id
                return
            if request.id == request_id and self._should_free_caller(thread, request):
                self._abandoned_request_ids[thread] = request_id
                # Python takes EINTR from `close` for success, which would be an acknowledgement.
                self._send_reply(request_id, errno.EINTR if request.opcode in _RESTARTABLE_OPCODES else errno.EIO)
                return
        # The kernel reports only a request's first signal, but EAGAIN makes it send the interrupt again.
        time.sleep(_SIGNAL_POLL_INTERVAL)
        self._send_reply(interrupt.id, errno.EAGAIN)

    def _should_free_caller(self, thread: int, request: FuseRequest) -> bool:
        """A caller that survives its signal would take a failed lookup for a missing file, and would lose its save."""
        with self._lock:
            if self._active_requests.get(thread) is not request:
                return False
            delay = time.monotonic() - self._interrupt_times.setdefault(thread, time.monotonic())
        is_blocked_read = request.opcode in (Opcode.OPEN, Opcode.READ) and delay > _CAUGHT_SIGNAL_DELAY
        include_caught = is_blocked_read or (request.opcode in _RESTARTABLE_OPCODES and self._is_revoked())
        # An exiting caller stays blocked, or /proc would lose its exit status before its FLUSH is handled.
        caller = request.thread_id
        return has_termination_signal(caller, include_caught=include_caught) and get_exit_signal(caller) is None


def _report_error(error: Exception) -> int:
    """Return the error number for the caller, and log the cause that it cannot convey."""
    if isinstance(error, OSError):
        return error.errno or errno.EIO
    _logger.error("costage: %s", error, exc_info=None if isinstance(error, errors.CostageError) else error)
    return _ERROR_NUMBERS.get(type(error), errno.EIO)
