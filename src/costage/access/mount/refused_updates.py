"""Reports the refusal of an update under a lock to programs that cannot see the result of `close`."""

import contextlib
import contextvars
import logging
import os
import signal
import tempfile

from costage.access.mount.critical_sections import CriticalSections
from costage.access.mount.locks import LockTable
from costage.access.mount.nodes import Node
from costage.access.mount.processes import get_exit_status, is_in_signal_mask, is_shell
from costage.access.mount.spool import OutputSpool
from costage.client.session import Session
from costage.client.write.updates import UpdateUploader
from costage.model.errors import CostageError

_logger = logging.getLogger(__name__)


class RefusedUpdates:
    def __init__(self, session: Session, locks: LockTable, sections: CriticalSections) -> None:
        self._session = session
        self._locks = locks
        self._sections = sections

    def report_conflict(self, node: Node, spool: OutputSpool, closer_id: int | None = None) -> None:
        """Handle a save that found another version. `closer_id` is the thread whose `close` or `fsync` fails."""
        if spool.is_supervised or spool.is_conflict_reported or not spool.is_guarded_by_lock:
            return
        spool.is_conflict_reported = True
        # A program that has unlocked the file may have announced its success, as SQLite's commit does.
        if closer_id and not spool.has_unlocked_changes and self._fail_command(closer_id, node.path, spool):
            return
        if self._locks.lease.has_lapsed_since(spool.created_at):
            _logger.error("costage: %s lacks an update under an expired lock, and is marked incomplete", node.path)
            # An empty context has no caller check, so a signal to the closer cancels nothing.
            contextvars.Context().run(self._mark_incomplete, node.path)

    def _fail_command(self, thread_id: int, path: str, spool: OutputSpool) -> bool:
        """Return whether a process under the lock is certain to fail. Any program may drop the error of `close`."""
        process_ids, exit_status = self._sections.list_lineage(thread_id), get_exit_status(thread_id)
        if exit_status:
            return True
        if exit_status == 0:
            del process_ids[0]
        elif not (is_shell(thread_id) or spool.writers.find_finalizing_interpreter(thread_id)):
            return False
        for process_id in process_ids[:1]:
            is_fatal = not any(is_in_signal_mask(process_id, mask, signal.SIGTERM) for mask in (b"SigIgn", b"SigCgt"))
            with contextlib.suppress(OSError):
                os.kill(process_id, signal.SIGTERM)
                _logger.error("costage: sent SIGTERM to process %d, whose update of %s failed", process_id, path)
                return is_fatal
        return False

    def _mark_incomplete(self, path: str) -> None:
        uploader = UpdateUploader(self._session, path, overwrite=True)
        try:
            with tempfile.TemporaryFile(prefix="costage-") as file:
                uploader.load_base(file, is_append=True)
                uploader.save_file(file.fileno(), is_complete=False)
        except CostageError as error:
            _logger.error("costage: %s", error)
