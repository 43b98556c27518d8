"""Makes the processes that share an output's spool after a fork act as one writer."""

import contextlib
import fcntl
import mmap
import pickle
from collections.abc import Iterator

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


class SharedSaveState:
    """The uploader's state after the latest save of any process: a status byte and a pickle, in shared memory."""

    def __init__(self, uploader: UpdateUploader) -> None:
        self._uploader = uploader
        self._memory = mmap.mmap(-1, _MEMORY_SIZE)

    def save_file(self, descriptor: int, *, is_complete: bool) -> None:
        uploader, memory = self._uploader, self._memory
        with _lock_spool(descriptor):
            if memory[0] == _SAVE_ENDED:
                attributes, is_append_only = pickle.loads(memory[1:])
                vars(uploader).update(attributes)
                uploader.is_append_only &= is_append_only
            elif memory[0] == _SAVE_IN_PROGRESS and uploader.expected_content_id is not None:
                raise ConflictError(f"{uploader.path}: a process that shared the file ended during a save of it")
            try:
                memory[0] = _SAVE_IN_PROGRESS
                uploader.save_file(descriptor, is_complete=is_complete)
            finally:
                attributes = {name: getattr(uploader, name) for name in _SHARED_ATTRIBUTES}
                data = pickle.dumps((attributes, uploader.is_append_only))
                memory[1 : 1 + len(data)] = data
                memory[0] = _SAVE_ENDED


@contextlib.contextmanager
def _lock_spool(descriptor: int) -> Iterator[None]:
    """Reopen the spool, because forked processes share the lock of an inherited `descriptor`."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # Some scratch file systems have no locks.
            file = stack.enter_context(open(f"/proc/self/fd/{descriptor}", "r+b"))
            fcntl.flock(file, fcntl.LOCK_EX)
            stack.callback(fcntl.flock, file, fcntl.LOCK_UN)
        yield
