"""Makes the processes that share an output's spool after a fork act as one writer."""

import contextlib
import fcntl
import mmap
import pickle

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


def save_shared_spool(uploader: UpdateUploader, state: mmap.mmap, descriptor: int, *, is_complete: bool) -> None:
    """Call `uploader.save_file` under a lock on the spool, with the state that the previous save has left."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # Some scratch file systems have no locks.
            # Forked processes share the lock of an inherited `descriptor`.
            lock_file = stack.enter_context(open(f"/proc/self/fd/{descriptor}", "r+b", buffering=0))
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            stack.callback(fcntl.flock, lock_file, fcntl.LOCK_UN)  # Another thread's fork may inherit the file.
        if state[0] == _SAVE_ENDED:
            attributes, is_append_only = pickle.loads(state[1:])
            vars(uploader).update(attributes)
            uploader.is_append_only &= is_append_only
        elif state[0] == _SAVE_IN_PROGRESS and uploader.expected_content_id is not None:
            raise ConflictError(f"{uploader.path}: a process that shared the file ended during a save of it")
        try:
            state[0] = _SAVE_IN_PROGRESS
            uploader.save_file(descriptor, is_complete=is_complete)
        finally:
            attributes = {name: getattr(uploader, name) for name in _SHARED_ATTRIBUTES}
            data = bytes([_SAVE_ENDED]) + pickle.dumps((attributes, uploader.is_append_only))
            state[: len(data)] = data
