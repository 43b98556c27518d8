"""Makes the processes that share an output's spool after a fork, and their signal handlers, act as one writer."""

import contextlib
import fcntl
import mmap
import os
import pickle
from typing import BinaryIO

from costage.client.write.updates import UpdateUploader
from costage.model.errors import ConflictError

_MEMORY_SIZE = 1 << 16
_NO_SAVE, _SAVE_IN_PROGRESS, _SAVE_ENDED = range(3)
_SHARED_ATTRIBUTES = (
    "expected_content_id",
    "has_diverged",
    "_overwrite",
    "_own_ids",
    "_pending_commit",
    "_saved_size",
    "_unconfirmed_size",
)


def allocate_save_state() -> mmap.mmap:
    """Return shared memory for the uploader's state after the latest save of any process: a status and a pickle."""
    return mmap.mmap(-1, _MEMORY_SIZE)


class SaveAttempt:
    """One `save_file` call of `uploader`, under a lock on the spool. A signal handler may cancel it at any point.

    CPython runs handlers only at calls and backward jumps, so never between a flag's check and the state's write.
    """

    def __init__(self, uploader: UpdateUploader, save_state: mmap.mmap) -> None:
        self.uploader = uploader
        self.is_cancelled = False
        self._state = save_state
        self._owns_state = False
        self._lock_file: BinaryIO | None = None

    def save_file(self, descriptor: int, *, is_complete: bool, started_at: float) -> None:
        uploader, state = self.uploader, self._state
        descriptor = os.dup(descriptor)  # A signal handler may close the original.
        try:
            self._lock_spool(descriptor)
            if state[0] == _SAVE_ENDED:
                attributes, is_append_only = pickle.loads(state[1:])
                vars(uploader).update(attributes)
                uploader.is_append_only &= is_append_only
            elif state[0] == _SAVE_IN_PROGRESS and uploader.expected_content_id is not None:
                raise ConflictError(f"{uploader.path}: a process that shared the file ended during a save of it")
            if not self.is_cancelled:
                state[0], self._owns_state = _SAVE_IN_PROGRESS, True
                uploader.save_file(descriptor, is_complete=is_complete, started_at=started_at)
        finally:
            self._release_state()
            if self._lock_file:
                self._lock_file.close()
            os.close(descriptor)

    def cancel_save(self) -> None:
        """Leave the state that an exception at this point would. The next save first resolves a pending commit."""
        self.is_cancelled = self.uploader.is_fenced = True
        self._release_state()

    def _lock_spool(self, descriptor: int) -> None:
        """Reopen the spool, because forked processes share the lock of an inherited `descriptor`."""
        with contextlib.suppress(OSError):  # Some scratch file systems have no locks.
            if not self.is_cancelled:
                self._lock_file = open(f"/proc/self/fd/{descriptor}", "r+b", buffering=0)  # noqa: SIM115
                fcntl.flock(self._lock_file, fcntl.LOCK_EX)

    def _release_state(self) -> None:
        try:
            attributes = {name: getattr(self.uploader, name) for name in _SHARED_ATTRIBUTES}
            data = bytes([_SAVE_ENDED]) + pickle.dumps((attributes, self.uploader.is_append_only))
            size = len(data)
            if self._owns_state:
                self._state[:size], self._owns_state = data, False
        finally:
            if self._lock_file:
                with contextlib.suppress(OSError, ValueError):  # The attempt may have closed the file.
                    fcntl.flock(self._lock_file, fcntl.LOCK_UN)
