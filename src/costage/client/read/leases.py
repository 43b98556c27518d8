"""Tells an agent which outputs this process has open, so that they outlast their removal or replacement."""

import contextlib
import os
import secrets
import threading
import time
import weakref
from collections.abc import Callable

from costage.client.interrupts import start_daemon_thread
from costage.client.read.locations import RemoteFile
from costage.client.session import Session
from costage.model.errors import CostageError
from costage.protocol.api.user_api import LEASE_RENEWAL_INTERVAL, MAX_LEASE_COUNT, OutputLease, RenewLeases

_FORK_HANDOVER_TIME = 5 * LEASE_RENEWAL_INTERVAL
"""A parent keeps its leases for this long after a fork, so that the child's first renewal precedes their end."""


class LeaseRenewer:
    """Thread-safe. Its thread runs only while an output is open. A forked child continues the leases as its own."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._files: dict[int, RemoteFile] = {}
        self.start_holder()
        _renewers.add(weakref.ref(self, _renewers.discard))

    def start_holder(self) -> None:
        self._holder_id = secrets.randbits(63)
        self._lock = threading.Lock()
        self._handover_deadlines: dict[RemoteFile, float] = {}
        self._has_thread = bool(self._files)
        if self._has_thread:
            start_daemon_thread(self._renew_leases)

    def extend_leases(self) -> None:
        with self._lock:
            deadline = time.monotonic() + _FORK_HANDOVER_TIME
            self._handover_deadlines |= dict.fromkeys(self._files.copy().values(), deadline)

    def add_lease(self, handle_id: int, file: RemoteFile) -> None:
        with self._lock:
            self._files[handle_id] = file
            if not self._has_thread:
                self._has_thread = True
                start_daemon_thread(self._renew_leases)

    def remove_lease(self, handle_id: int) -> None:
        """It takes no lock, because the garbage collector can call it in a thread that holds one."""
        self._files.pop(handle_id, None)

    def _renew_leases(self) -> None:
        leases: list[OutputLease] = []
        while True:
            time.sleep(LEASE_RENEWAL_INTERVAL)
            with self._lock:
                now = time.monotonic()
                self._handover_deadlines = {file: end for file, end in self._handover_deadlines.items() if end > now}
                files = [*self._files.copy().values(), *self._handover_deadlines]
                if not (leases or files):
                    self._has_thread = False
                    return
            leases = list(dict.fromkeys(file.lease for file in files if file.lease))[:MAX_LEASE_COUNT]
            with contextlib.suppress(CostageError):
                renewed = {each.content_id: each for each in self._session.call(RenewLeases(self._holder_id, leases))}
                for file in files:
                    file.lease = renewed.get(file.source.content_id, file.lease)


_renewers: set[weakref.ref[LeaseRenewer]] = set()


def _call_renewers(method: Callable[[LeaseRenewer], None]) -> None:
    for reference in _renewers.copy():
        if renewer := reference():
            method(renewer)


os.register_at_fork(
    after_in_parent=lambda: _call_renewers(LeaseRenewer.extend_leases),
    after_in_child=lambda: _call_renewers(LeaseRenewer.start_holder),
)
