"""Decides what the closing of one descriptor means for an output.

The kernel sends FLUSH for every descriptor that is closed: the spare one of a shell redirection, a child's inherited
copy, and those of a killed process. Only the last close of processes that all succeeded completes the output.
"""

import enum
import threading

from costage.access.mount.processes import find_write_descriptors, get_exit_status, get_process_id


class CloseAction(enum.Enum):
    IGNORE = enum.auto()
    CHECKPOINT = enum.auto()
    """A writer waits for its acknowledgement, but other descriptors are open: save an incomplete version."""
    COMPLETE = enum.auto()
    LEAVE_INCOMPLETE = enum.auto()
    DISCARD = enum.auto()


class Writers:
    """The processes that have one output open for writing. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._holder_ids: set[int] = set()
        self._reset_history()

    def _reset_history(self) -> None:
        self._opener_ids: set[int] = set()
        self._writer_ids: dict[int, int] = {}
        """The process id of each thread that has written."""
        self._is_redirection = False
        self._has_failed = False

    def record_open(self, thread_id: int) -> None:
        with self._lock:
            if not self._holder_ids:
                self._reset_history()
            self._opener_ids.add(process_id := get_process_id(thread_id))
            self._holder_ids.add(process_id)

    def record_write(self, thread_id: int) -> None:
        with self._lock:
            if thread_id not in self._writer_ids:
                self._writer_ids[thread_id] = get_process_id(thread_id)
            self._holder_ids.add(self._writer_ids[thread_id])

    def classify_close(self, thread_id: int, file_identity: tuple[int, int]) -> CloseAction:
        with self._lock:
            closer_id, exit_status = get_process_id(thread_id), get_exit_status(thread_id)
            writer_ids = set(self._writer_ids.values())
            author_ids = writer_ids | self._opener_ids
            # The kernel has removed the closed descriptor from its table already.
            descriptors = find_write_descriptors({closer_id, *self._holder_ids}, file_identity)
            self._is_redirection |= any({1, 2} & set(numbers) for numbers in descriptors.values())
            # Otherwise a process that merely inherited the file, such as a pool's worker, has no effect on it.
            is_for_children = self._is_redirection or self._opener_ids.isdisjoint(writer_ids)
            # Another holder may be exiting now, with its FLUSH still to come.
            statuses = {holder_id: get_exit_status(holder_id) for holder_id in self._holder_ids - descriptors.keys()}
            for process_id, status in (statuses | {closer_id: exit_status}).items():
                if status and (process_id in author_ids or (status < 0 and is_for_children)):
                    self._has_failed = True
            self._holder_ids = set(descriptors)
            if self._holder_ids if is_for_children or self._has_failed else self._holder_ids & author_ids:
                return CloseAction.CHECKPOINT if exit_status is None and closer_id in writer_ids else CloseAction.IGNORE
            if not self._has_failed:
                return CloseAction.COMPLETE
            return CloseAction.DISCARD if exit_status and exit_status < 0 else CloseAction.LEAVE_INCOMPLETE
