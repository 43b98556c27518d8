"""Decides what the closing of one descriptor means for an output.

The kernel sends FLUSH for every descriptor that is closed: the spare one of a shell redirection, a child's inherited
copy, and those of a killed process. The last close completes the output, unless a signal has killed its process or
one that opened the output.
"""

import enum
import os
import threading

from costage.access.mount.processes import (
    find_write_descriptors,
    get_exit_signal,
    get_process_id,
    has_termination_signal,
    list_ancestors,
)


class CloseAction(enum.Enum):
    IGNORE = enum.auto()
    CHECKPOINT = enum.auto()
    """A writer waits for its acknowledgement, but other descriptors are open: save an incomplete version."""
    SHARED_CHECKPOINT = enum.auto()
    """The other descriptors only append, so other clients may append to the incomplete version too."""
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
        self._truncator_ids: set[int] = set()
        self._killed_ids: set[int] = set()
        self._is_redirection = False

    def record_open(self, thread_id: int, flags: int) -> None:
        with self._lock:
            if not self._holder_ids:
                self._reset_history()
            self._opener_ids.add(process_id := get_process_id(thread_id))
            self._holder_ids.add(process_id)
            if flags & os.O_TRUNC:
                self._truncator_ids.add(process_id)

    def has_written(self, thread_id: int) -> bool:
        return thread_id in self._writer_ids

    def is_author(self, thread_id: int) -> bool:
        with self._lock:
            return get_process_id(thread_id) in {*self._opener_ids, *self._writer_ids.values()}

    def record_write(self, thread_id: int) -> None:
        with self._lock:
            if thread_id not in self._writer_ids:
                self._writer_ids[thread_id] = get_process_id(thread_id)
            self._holder_ids.add(self._writer_ids[thread_id])

    def classify_close(self, thread_id: int, file_identity: tuple[int, int], *, is_shared: bool) -> CloseAction:
        """`is_shared` tells that the output has been opened for writing more than once."""
        with self._lock:
            closer_id, exit_signal = get_process_id(thread_id), get_exit_signal(thread_id)
            descriptors = self._update_holders(closer_id, exit_signal, file_identity)
            writer_ids, has_killed_opener = set(self._writer_ids.values()), bool(self._killed_ids & self._opener_ids)
            # Otherwise a process that merely inherited the file, such as a pool's worker, does not keep it open.
            counts_children = self._is_redirection or has_killed_opener or self._opener_ids.isdisjoint(writer_ids)
            surviving_writer_ids = writer_ids - self._killed_ids
            if not (self._holder_ids if counts_children else self._holder_ids & (writer_ids | self._opener_ids)):
                if not exit_signal:
                    return CloseAction.LEAVE_INCOMPLETE if has_killed_opener else CloseAction.COMPLETE
                # A killed process must not wait for a save, so the RELEASE keeps what the others wrote.
                return CloseAction.IGNORE if surviving_writer_ids and not has_killed_opener else CloseAction.DISCARD
            only_appends = all(flags & os.O_APPEND for each in descriptors.values() for flags in each.values())
            # Another opener may be killed, or close much later, so a finished change cannot wait for it.
            has_finished = is_shared and not exit_signal and (only_appends or closer_id not in descriptors)
            has_opener_exited = exit_signal == 0 and closer_id in self._opener_ids
            if (
                (has_finished and closer_id in writer_ids | self._truncator_ids)
                or (has_opener_exited and surviving_writer_ids - self._holder_ids)
                or (exit_signal is None and closer_id in writer_ids)
            ):
                return (
                    CloseAction.SHARED_CHECKPOINT if only_appends and not has_killed_opener else CloseAction.CHECKPOINT
                )
            return CloseAction.IGNORE

    def _update_holders(
        self, closer_id: int, exit_signal: int | None, file_identity: tuple[int, int]
    ) -> dict[int, dict[int, int]]:
        """Return the flags of the remaining descriptors, by process id and number."""
        # The kernel has removed the closed descriptor from its table already.
        descriptors = find_write_descriptors({closer_id, *self._holder_ids}, file_identity)
        self._is_redirection |= any({1, 2} & set(numbers) for numbers in descriptors.values())
        # Another holder may be exiting now, with its FLUSH still to come.
        self._killed_ids.update(filter(get_exit_signal, self._holder_ids - descriptors.keys()))
        if exit_signal:
            self._killed_ids.add(closer_id)
        # `kill $!; exit` must give one result, whichever process ends first.
        for process_id in descriptors.keys() - self._opener_ids if exit_signal == 0 else ():
            if has_termination_signal(process_id, include_caught=False) and closer_id in list_ancestors(process_id):
                del descriptors[process_id]
        self._holder_ids = set(descriptors)
        return descriptors
