"""Decides what the closing of one descriptor means for an output.

The kernel sends FLUSH for every descriptor that is closed: the spare one of a shell redirection, a child's inherited
copy, and those of a killed process. Only the last close of processes that all succeeded completes the output.
"""

import enum
import os
import threading

from costage.access.mount.exit_status import is_python_with_default_sigint, is_python_with_sigint_handler
from costage.access.mount.processes import (
    find_write_descriptors,
    get_exit_status,
    get_process_id,
    has_termination_signal,
    list_ancestors,
)
from costage.model.processes import get_program_name

_PREDICATE_PROGRAMS = ("[", "expr", "cmp", "diff", "grep", "zgrep", "which", "pgrep", "pidof")
"""Their exit status 1 means "false", and an error has a higher one. Users name their own programs `test`."""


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
        self._python_ids: set[int] = set()
        self._is_redirection = False
        self._failed_author_ids: set[int] = set()
        self._truncator_ids: set[int] = set()
        self._unhandled_failures: list[list[int]] = []
        """The ancestors of each failed process that only inherited the file. One of them may go on, and succeed."""

    def _dismiss_failures(self, ancestor_id: int) -> None:
        self._unhandled_failures = [ids for ids in self._unhandled_failures if ancestor_id not in ids]

    def record_open(self, thread_id: int, flags: int) -> None:
        with self._lock:
            if not self._holder_ids:
                self._reset_history()
            self._opener_ids.add(process_id := get_process_id(thread_id))
            self._holder_ids.add(process_id)
            if is_python_with_sigint_handler(process_id):
                self._python_ids.add(process_id)
            if flags & os.O_TRUNC:
                self._truncator_ids.add(process_id)

    def find_finalizing_interpreter(self, thread_id: int) -> int | None:
        """Return the thread's process id if it is a Python opener that closes its files on its way to an exit."""
        if not self._python_ids or (process_id := get_process_id(thread_id)) not in self._python_ids:
            return None
        return process_id if is_python_with_default_sigint(process_id) and get_exit_status(thread_id) is None else None

    @property
    def is_redirection(self) -> bool:
        return self._is_redirection

    def has_written(self, thread_id: int) -> bool:
        return thread_id in self._writer_ids

    def is_author(self, thread_id: int) -> bool:
        with self._lock:
            return get_process_id(thread_id) in {*self._opener_ids, *self._writer_ids.values()}

    def record_write(self, thread_id: int) -> None:
        with self._lock:
            if thread_id not in self._writer_ids:
                self._writer_ids[thread_id] = get_process_id(thread_id)
                if self._unhandled_failures:  # The parent of a failed process may have started the next command.
                    ancestor_ids = list_ancestors(thread_id)
                    self._unhandled_failures = [ids for ids in self._unhandled_failures if ids[0] not in ancestor_ids]
            self._holder_ids.add(self._writer_ids[thread_id])
            self._dismiss_failures(self._writer_ids[thread_id])

    def _is_false_condition(self, process_id: int, exit_status: int | None) -> bool:
        if exit_status != 1:
            return False
        name = get_program_name(process_id)
        # `false > output` is a failed program.
        return name in _PREDICATE_PROGRAMS or (name == "false" and bool(self._writer_ids))

    def classify_close(self, thread_id: int, file_identity: tuple[int, int], *, is_shared: bool) -> CloseAction:
        """`is_shared` tells that the output has been opened for writing more than once."""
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
                if status and process_id in author_ids:
                    self._failed_author_ids.add(process_id)
                elif self._is_false_condition(process_id, status):
                    continue
                elif status and (self._is_redirection or (status < 0 and is_for_children)):
                    ancestor_ids = list_ancestors(process_id)
                    self._unhandled_failures += [ancestor_ids] if ancestor_ids else []
            if exit_status == 0:
                self._dismiss_failures(closer_id)
                # `kill $!; exit` must give one result, whichever process ends first.
                for process_id in descriptors.keys() - author_ids:
                    is_killed = has_termination_signal(process_id, include_caught=False)
                    if is_killed and closer_id in list_ancestors(process_id):
                        del descriptors[process_id]
            self._holder_ids = set(descriptors)
            if self._holder_ids if is_for_children or self._failed_author_ids else self._holder_ids & author_ids:
                only_appends = all(flags & os.O_APPEND for each in descriptors.values() for flags in each.values())
                # Another opener may be killed, or close much later, so a finished change cannot wait for it.
                has_finished = is_shared and not exit_status and (only_appends or closer_id not in descriptors)
                has_changed = closer_id in writer_ids or closer_id in self._truncator_ids
                finished_ids = writer_ids - self._holder_ids - self._failed_author_ids
                has_script_ended = exit_status == 0 and closer_id in self._opener_ids and bool(finished_ids)
                if (
                    (has_finished and has_changed)
                    or has_script_ended
                    or (exit_status is None and closer_id in writer_ids)
                ):
                    is_appendable = only_appends and not self._failed_author_ids
                    return CloseAction.SHARED_CHECKPOINT if is_appendable else CloseAction.CHECKPOINT
                return CloseAction.IGNORE
            if not (self._failed_author_ids or self._unhandled_failures):
                return CloseAction.COMPLETE
            if not exit_status or exit_status > 0:
                return CloseAction.LEAVE_INCOMPLETE
            # A killed process must not wait for a save, so the RELEASE keeps what the successful ones wrote.
            has_result = self._failed_author_ids.isdisjoint(self._opener_ids) and writer_ids - self._failed_author_ids
            return CloseAction.IGNORE if has_result else CloseAction.DISCARD
