"""Makes the loss of an update under an expired lock visible, because programs ignore the result of `close`."""

import contextvars
import logging
import tempfile

from costage.access.mount.lock_lease import LockLease
from costage.access.mount.spool import OutputSpool
from costage.client.session import Session
from costage.client.write.updates import UpdateUploader
from costage.model.errors import CostageError

_logger = logging.getLogger(__name__)


def report_refused_update(session: Session, lease: LockLease, path: str, spool: OutputSpool) -> None:
    """Handle a save that found another version. In a job, it fails its task instead."""
    if spool.is_supervised or spool.is_conflict_reported or not spool.is_guarded_by_lock:
        return
    spool.is_conflict_reported = True
    if lease.has_lapsed_since(spool.created_at):
        _logger.error("costage: %s lacks an update under an expired lock, and is marked incomplete", path)
        # An empty context has no caller check, so a signal to the closer cancels nothing.
        contextvars.Context().run(_mark_incomplete, session, path)


def _mark_incomplete(session: Session, path: str) -> None:
    uploader = UpdateUploader(session, path, overwrite=True)
    try:
        with tempfile.TemporaryFile(prefix="costage-") as file:
            uploader.load_base(file, is_append=True)
            uploader.save_file(file.fileno(), is_complete=False)
    except CostageError as error:
        _logger.error("costage: %s", error)
