"""Attributes the waits and the failures of requests on the way to a read to the calling worker."""

import contextlib
import errno
import functools
import os
import time
from collections.abc import Iterable, Mapping

from costage.access.mount.abi import Opcode
from costage.access.mount.channel import FuseRequest, Handler, Reply
from costage.client.counters import CallerState
from costage.client.reservation_monitor import ReservationMonitor
from costage.client.starvation import Cause
from costage.client.wait_recorder import Wait
from costage.client.worker_share import UNKNOWN_CALLER_ID, WorkerId, current_worker
from costage.model.errors import CostageError, ReservationRevokedError
from costage.model.processes import read_stat_fields

REVOKED_READ_DELAY = 60.0
"""After a revocation a read blocks until the job's SIGTERM. It fails after this long, in case no signal comes."""
_READ_OPCODES = Opcode.LOOKUP, Opcode.READDIRPLUS, Opcode.OPEN, Opcode.READ
_NAMING_OPCODES = Opcode.CREATE, Opcode.SETATTR, Opcode.RENAME, Opcode.RENAME2, Opcode.UNLINK, Opcode.RMDIR
"""Like an open, they may begin or remove an output, which belongs to the caller's task."""
_WRITE_OPCODES = Opcode.WRITE, Opcode.FSYNC, Opcode.FLUSH
_RESOURCE_ERRORS = errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOSPC, errno.EIO
_MAX_CACHED_THREAD_COUNT = 1024
_MAX_UNSUPERVISED_WORKER_COUNT = 256


class Callers:
    def __init__(self, shares: Iterable[tuple[int, int, int]], monitor: ReservationMonitor, requester_id: int) -> None:
        """`shares` has the id of the common ancestor of a share's processes, its index, and its worker count.

        No worker waits for the requests of the process `requester_id`.
        """
        self._requester_id = requester_id
        self._shares = {ancestor_id: (index, worker_count) for ancestor_id, index, worker_count in shares}
        self._monitor = monitor
        self._find_share = functools.lru_cache(_MAX_CACHED_THREAD_COUNT)(self._search_ancestors)

    def wrap_handlers(self, handlers: Mapping[int, Handler]) -> dict[int, Handler]:
        wrappers = dict.fromkeys(_READ_OPCODES + _NAMING_OPCODES, self._run_handler)
        wrappers |= dict.fromkeys(_WRITE_OPCODES, self._run_write_handler)
        wrappers |= dict.fromkeys((Opcode.SETLK, Opcode.SETLKW), self._run_lock_handler)
        return {**handlers, **{opcode: functools.partial(wrappers[opcode], handlers[opcode]) for opcode in wrappers}}

    def _run_write_handler(self, handler: Handler, request: FuseRequest) -> Reply | None:
        self._set_current_worker(request)
        self._monitor.record_caller(request.thread_id, CallerState.WRITING)
        return handler(request)

    def _run_lock_handler(self, handler: Handler, request: FuseRequest) -> Reply | None:
        self._set_current_worker(request)
        return handler(request)

    def _set_current_worker(self, request: FuseRequest) -> None:
        # The kernel's read-ahead may outlive its caller.
        with contextlib.suppress(ProcessLookupError):
            current_worker.set(self._identify_worker(request.thread_id))

    def _run_handler(self, handler: Handler, request: FuseRequest) -> Reply | None:
        if request.thread_id == self._requester_id:
            return handler(request)
        self._set_current_worker(request)
        self._monitor.record_caller(request.thread_id, CallerState.IN_HANDLER)
        try:
            # The caller also waits while the mount computes. A wait for the cluster inside it has its own cause.
            with self._monitor.measure_wait(Wait(Cause.ROUND_TRIP, time.monotonic(), 0.0, str)):
                return handler(request)
        except ReservationRevokedError:
            time.sleep(REVOKED_READ_DELAY)
            raise
        except CostageError:
            raise  # The client library has recorded it.
        except Exception as error:
            if not isinstance(error, OSError) or error.errno in _RESOURCE_ERRORS:
                self._monitor.record_read_failure(f"{Opcode(request.opcode).name} on the mount", error)
            raise
        finally:
            self._monitor.record_caller(request.thread_id, CallerState.READING)

    def _identify_worker(self, thread_id: int) -> WorkerId:
        if not self._shares:
            return WorkerId(0, _MAX_UNSUPERVISED_WORKER_COUNT, os.getpgid(thread_id))
        share = self._find_share(thread_id, os.getpgid(thread_id))
        index, worker_count = share or next(iter(self._shares.values()))
        if share is None and len(self._shares) > 1:
            return WorkerId(index, worker_count, UNKNOWN_CALLER_ID)
        return WorkerId(index, worker_count, thread_id if worker_count > 1 else 0)

    def _search_ancestors(self, process_id: int, group_id: int) -> tuple[int, int] | None:
        """`group_id` is part of the cache key, since thread ids are reused."""
        try:
            while process_id not in self._shares:
                process_id = int(read_stat_fields(process_id)[4])
        except KeyError:
            return None
        return self._shares[process_id]
