"""The mount's requests for the lease that covers its file locks."""

import contextlib
import itertools
import logging
import secrets
import threading
import time
from collections.abc import Callable, Iterator

from costage.client.session import BROKER_ATTEMPT_TIMEOUT, Session, current_caller_check
from costage.model.errors import CostageError, UnavailableError
from costage.protocol.api.locks import LOCK_LEASE_DURATION, LOCK_RENEWAL_INTERVAL, LockReply, PathLock
from costage.protocol.api.user_api import UpdateLocks

INTERRUPT_POLL_INTERVAL = 0.05
_CALL_TIMEOUT = BROKER_ATTEMPT_TIMEOUT + 2
"""Leaves time for a second agent."""

_logger = logging.getLogger(__name__)


class LockLease:
    def __init__(self, session: Session, list_locks: Callable[[], tuple[list[PathLock], list[PathLock]]]) -> None:
        """`list_locks` returns the held locks and the blocked requests."""
        self._session = session
        self._list_locks = list_locks
        self._mount_id = secrets.randbits(63)
        self._sequences = itertools.count()
        self._request_lock = threading.Lock()
        self._needs_renewal = threading.Event()
        self._may_have_locks = False
        self._lost_paths: tuple[str, ...] = ()
        self._expires_at = self._lapse_ended_at = 0.0
        """Wall-clock times, because the monotonic clock stops while the machine is suspended."""
        threading.Thread(target=self._renew_forever, name="costage-locks", daemon=True).start()

    @contextlib.contextmanager
    def serialize_requests(self) -> Iterator[None]:
        """The block must record a granted lock, or the next request would release it."""
        while not self._request_lock.acquire(timeout=INTERRUPT_POLL_INTERVAL):
            current_caller_check.get()(False)
        try:
            yield
        finally:
            self._request_lock.release()

    def send_update(self, requested_lock: PathLock | None = None, *, is_query: bool = False) -> LockReply:
        """Call it within `serialize_requests`. An outage gives an undecided reply."""
        held_locks, blocked_locks = self._list_locks()
        request = UpdateLocks(
            self._mount_id, next(self._sequences), held_locks, blocked_locks, requested_lock, is_query
        )
        had_locks, self._may_have_locks, sent_at = self._may_have_locks, True, time.time()
        try:
            reply = self._session.call(request, timeout=_CALL_TIMEOUT)
        except UnavailableError as error:
            if requested_lock:
                _logger.warning("costage: waiting to lock %s: %s", requested_lock.path, error)
            return LockReply()
        for path in set(reply.lost_paths).difference(self._lost_paths):
            _logger.error("costage: the lease of the lock on %s has expired, and another mount has acquired it", path)
        if reply.lost_paths or (had_locks and time.time() > self._expires_at):
            self._lapse_ended_at = time.time()
        self._expires_at = sent_at + LOCK_LEASE_DURATION
        self._may_have_locks = bool(held_locks or blocked_locks or reply.is_granted)
        self._lost_paths = reply.lost_paths
        return reply

    def has_lapsed_since(self, start_time: float) -> bool:
        """Return whether another mount may have held one of this mount's locks after the wall-clock `start_time`."""
        return (self._may_have_locks and time.time() > self._expires_at) or self._lapse_ended_at > start_time

    def request_renewal(self) -> None:
        if self._may_have_locks:
            self._needs_renewal.set()

    def _renew_forever(self) -> None:
        while True:
            self._needs_renewal.wait(LOCK_RENEWAL_INTERVAL)
            self._needs_renewal.clear()
            if self._may_have_locks:
                # The next lock or save reports a lasting error, such as an expired token.
                with self.serialize_requests(), contextlib.suppress(CostageError):
                    self.send_update()
