"""Tells an agent which outputs this process has open, so that they outlast their removal or replacement."""

import contextlib
import secrets
import threading
import time

from costage.client.read.locations import RemoteFile
from costage.client.session import Session
from costage.model.errors import CostageError
from costage.protocol.user_api import LEASE_RENEWAL_INTERVAL, MAX_LEASE_COUNT, OutputLease, RenewLeases


class LeaseRenewer:
    """Thread-safe. Its thread runs only while an output is open."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._holder_id = secrets.randbits(63)
        self._lock = threading.Lock()
        self._files: dict[int, RemoteFile] = {}
        self._has_thread = False

    def add_lease(self, handle_id: int, file: RemoteFile) -> None:
        with self._lock:
            self._files[handle_id] = file
            if not self._has_thread:
                threading.Thread(target=self._renew_leases, name="costage-leases", daemon=True).start()
                self._has_thread = True

    def remove_lease(self, handle_id: int) -> None:
        """It takes no lock, because the garbage collector can call it in a thread that holds one."""
        self._files.pop(handle_id, None)

    def _renew_leases(self) -> None:
        leases: list[OutputLease] = []
        while True:
            time.sleep(LEASE_RENEWAL_INTERVAL)
            with self._lock:
                if not (leases or self._files):
                    self._has_thread = False
                    return
            files = self._files.copy().values()
            leases = list(dict.fromkeys(file.lease for file in files if file.lease))[:MAX_LEASE_COUNT]
            with contextlib.suppress(CostageError):
                renewed = {each.content_id: each for each in self._session.call(RenewLeases(self._holder_id, leases))}
                for file in files:
                    file.lease = renewed.get(file.source.content_id, file.lease)
