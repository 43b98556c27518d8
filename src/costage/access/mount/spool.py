"""The local copy of an output that is open for writing on the mount."""

import copy
import errno
import os
import shutil
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from costage.access.mount.writers import CloseAction, Writers
from costage.client.queries import run_query
from costage.client.read.file import InputFile
from costage.client.session import Session
from costage.client.worker_share import current_worker
from costage.client.write.updates import UpdateUploader
from costage.model.errors import VersionConflictError
from costage.model.records import Output
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.api.user_api import ABSENT_CONTENT_ID, RenameOutput, StatPath
from costage.protocol.incidents import INCIDENT_FILE_VARIABLE
from costage.protocol.unfinished_outputs import mark_output, remove_own_flag, unmark_output

_RECENT_SAVE_COUNT = 16


class OutputSpool:
    """Shared by all descriptors that one task has for the output. Thread-safe."""

    def __init__(
        self,
        session: Session,
        path: str,
        overwrite: bool,
        on_save: Callable[[Output], None],
        may_only_read: bool = False,
    ) -> None:
        self.writers = Writers()
        self.writer_count = 0
        """The number of writable handles."""
        self.is_replacement = False
        """No saved version is an earlier stage of this content."""
        self.is_unfinished = False
        """The content has changed, and the last writer has not closed the file yet."""
        self.is_discarded = False
        """Some content is lost, so nothing more is saved."""
        self.is_unlinked = self.was_locked = False
        self.has_checkpoint = False
        """The version that this spool last saved is incomplete."""
        self.has_author_seen_sticky_bit = self.is_conflict_reported = False
        self.created_at = time.time()
        self.incomplete_source_sizes: set[int] = set()
        """The sizes of the incomplete files that a writer was reading. Content of such a size counts as a copy."""
        self._is_marked_incomplete = False
        self._is_locked_update = False
        """The changes may derive from the base version, which the holder of a lock has seen."""
        self._session = session
        self._worker_id = current_worker.get()
        self._was_read = self._was_written = False
        self._may_overwrite = overwrite
        self._on_save = on_save
        self._uploader = UpdateUploader(session, path, overwrite=overwrite)
        self._uploader.accepts_equal_output = True  # `cp` creates its target with O_EXCL.
        self._uploader.prepare_upload(may_only_read=may_only_read)
        self._file = tempfile.TemporaryFile(prefix="costage-")  # noqa: SIM115
        self._lock = threading.Lock()
        self._saved_content_ids: deque[int] = deque(maxlen=_RECENT_SAVE_COUNT)
        self._has_unsaved_changes = False
        self._looks_complete = False
        """The saved version is marked complete, but is only an earlier stage of this content if writing goes on."""

    def load_content(self, source: InputFile) -> None:
        shutil.copyfileobj(source, self._file, BLOCK_SIZE)
        self._file.flush()
        self._uploader.set_base(source.content_id, source.size)

    def load_latest_content(self, *, is_append: bool = True) -> None:
        """Load the latest version, whichever the kernel has looked up."""
        self._uploader.load_base(self._file, is_append=is_append)

    @property
    def has_diverged(self) -> bool:
        """Whether the version that was last saved has another writer's bytes."""
        return self._uploader.has_diverged

    @property
    def is_update(self) -> bool:
        """Whether another writer's save would make that of this content fail."""
        return self.get_base_id() is not None and not self._uploader.is_append_only

    @property
    def is_guarded_by_lock(self) -> bool:
        return self._is_locked_update or self.was_locked

    @property
    def is_supervised(self) -> bool:
        """Whether a failed save or a failed writer fails a job."""
        return self._session.job_id is not None or INCIDENT_FILE_VARIABLE in os.environ

    def is_base_replaced(self, fetch_content_id: Callable[[str], int | None]) -> bool:
        """Return whether the saved version has changes that this content lacks. Waits for a running save."""
        with self._lock:
            base_id = self.get_base_id()
            return base_id is not None and (self.has_diverged or base_id != fetch_content_id(self._uploader.path))

    def get_base_id(self) -> int | None:
        return self._uploader.expected_content_id

    def require_base(self, content_id: int, latest_id: int) -> None:
        """Make the coming changes conditional on `content_id`. `latest_id` is from the lookup of the output."""
        with self._lock:
            base_id = self.get_base_id()
            if base_id is None and self.is_unfinished:
                return  # Another descriptor is replacing the output.
            if content_id not in (latest_id if base_id is None else base_id, *self._saved_content_ids):
                message = "another client has saved it since it was read under a lock"
                self._session.fail_task(message := f"cannot change {self._uploader.path}: {message}")
                raise VersionConflictError(message)
            if base_id is None:
                self._uploader.set_base(content_id)
            self._is_locked_update = self._uploader.was_read = True

    def mark_incomplete(self) -> None:
        with self._lock:
            self._record_change()
            self._is_marked_incomplete = True

    def get_append_base(self) -> int | None:
        """Return the content id of the version that this spool only appends to, if there is one."""
        return self._uploader.expected_content_id if self._uploader.is_append_only else None

    def has_saved_version(self, content_id: int | None) -> bool:
        """Return whether this spool has all bytes of that version because it saved them. Waits for a running save."""
        with self._lock:
            return content_id in self._saved_content_ids and not self.has_diverged

    def reload_unchanged_content(self, *, is_pinned: bool) -> bool:
        """Load the version that a lock's previous holder has saved, and return whether that was possible.

        `is_pinned` tells that a reader without a lock depends on the present content.
        """
        with self._lock:
            has_changes = self.is_unfinished and (self._was_written or not self._may_overwrite)
            if has_changes or is_pinned or self.is_unlinked:
                return False
            self._check_intact()
            # A failed load must leave the content and its base as they are.
            with tempfile.TemporaryFile(prefix="costage-") as file:
                (uploader := copy.copy(self._uploader)).load_base(file, is_append=True)
                os.dup2(file.fileno(), self._file.fileno(), inheritable=False)
                self._uploader = uploader
            return True

    def is_append_outdated(self, latest_id: int | None) -> bool:
        """Return whether the content extends a version that another writer has since replaced by `latest_id`."""
        uploader = self._uploader
        if self.get_append_base() is None or latest_id == uploader.rebased_id:
            return False
        return (uploader.has_diverged or latest_id != self.get_base_id()) and not self.has_saved_version(latest_id)

    def rebase_appends(self, *, only_appends: bool) -> bool:
        """Move the unsaved appends to the end of the latest version, as their save would. Return whether that worked.

        `only_appends` tells that no descriptor can read the content or write in place.
        """
        with self._lock, tempfile.TemporaryFile(prefix="costage-") as file:
            if self.get_append_base() is None or not self._uploader.rebase_appends(self._file.fileno(), file):
                return False
            os.dup2(file.fileno(), self._file.fileno(), inheritable=False)
            self._uploader.has_outdated_readers = self._was_read or not only_appends
            return True

    @property
    def was_written(self) -> bool:
        return self._was_written

    def create_content(self) -> None:
        """Start an output that did not exist at its lookup. An exclusive creation has a check of its own."""
        if self._may_overwrite:
            self._uploader.set_base(ABSENT_CONTENT_ID)
        self._record_change()

    def _record_change(self) -> None:
        if not (self.is_unfinished or self.is_unlinked):
            mark_output(self._uploader.path, self._uploader.flag_index, self._uploader.flag_id)
        self._uploader.record_change()
        self.is_unfinished = self._has_unsaved_changes = True

    def replace_content(self) -> None:
        """Start content that replaces whichever version is saved."""
        with self._lock:
            if not self._is_locked_update:
                self._uploader.set_base(None)
        self.truncate_data(0)

    def adopt_placeholder(self) -> None:
        """Libraries create an empty file and then reopen it. It must not stay complete if the writer dies."""
        self._looks_complete = True

    def get_size(self) -> int:
        return os.fstat(self._file.fileno()).st_size

    def read_data(self, offset: int, length: int) -> bytes:
        self._was_read = True
        self._uploader.record_read()
        return os.pread(self._file.fileno(), length, offset)

    def write_data(self, offset: int, data: memoryview, flags: int) -> None:
        is_append = bool(flags & os.O_APPEND)
        with self._change_content(is_append=is_append):
            # An append under a lock may derive from what was read, so it must not move to the end of a newer version.
            is_update = self._is_locked_update or (self.was_locked and (self._was_read or flags & os.O_RDWR))
            self._uploader.is_append_only &= is_append and not is_update
            # The kernel's offset may count bytes that another writer appended.
            offset = self.get_size() if is_append else offset
            self._uploader.record_write(offset, len(data))
            while data:
                length = os.pwrite(self._file.fileno(), data, offset)
                offset, data = offset + length, data[length:]

    def truncate_data(self, size: int) -> None:
        with self._change_content():
            # The kernel answers a read of an empty file itself.
            if self.get_size() and not (size or self._was_read or self._is_locked_update):
                self._uploader.set_base(None)  # The new content does not derive from the saved version.
            self._uploader.record_truncation(size)
            self._uploader.is_append_only = False
            self.is_replacement |= size == 0
            os.ftruncate(self._file.fileno(), size)

    @contextmanager
    def _change_content(self, *, is_append: bool = False) -> Iterator[None]:
        with self._lock, self._discard_on_error():
            if self._looks_complete:
                # Only an append may be merged with another writer's version, which this save would mark incomplete.
                self._uploader.is_append_only &= is_append
                self._save_version(is_complete=False, accepts_appends=is_append)
            self._record_change()
            self._was_written = True
            yield

    @contextmanager
    def _discard_on_error(self) -> Iterator[None]:
        self._check_intact()
        try:
            yield
        except Exception:
            self.is_discarded = True
            raise

    def _check_intact(self) -> None:
        if self.is_discarded:
            raise OSError(errno.EIO, f"{self._uploader.path}: an earlier write failed, or its writer was killed")

    def _save_version(self, *, is_complete: bool, accepts_appends: bool = False) -> None:
        if not self.is_unlinked:
            current_worker.set(self._worker_id)  # A refused save fails that worker's task.
            self._uploader.accepts_appends = accepts_appends
            if not (self.was_locked and self.get_base_id() == ABSENT_CONTENT_ID):
                output = self._uploader.save_file(self._file.fileno(), is_complete=is_complete)
            elif created_output := self._create_locked_output(is_complete=is_complete):
                output = created_output
            else:
                return remove_own_flag(self._uploader.path, self._uploader.flag_index, self._uploader.flag_id)
            self._on_save(output)
            self._saved_content_ids.append(output.content_id)
            # A replacement or an update has ended, so later changes derive from its result.
            if (is_complete or accepts_appends) and not self.has_diverged:
                self._uploader.set_base(output.content_id, output.size)
        self._has_unsaved_changes, self._looks_complete, self.is_replacement = False, is_complete, False
        self.has_checkpoint = not is_complete
        self.has_author_seen_sticky_bit &= self.has_checkpoint

    def _create_locked_output(self, *, is_complete: bool) -> Output | None:
        """Each contender creates a lock file before it has the lock, so an empty creation conflicts with nothing.

        Return None if the content is empty and the output exists.
        """
        uploader, was_append_only = self._uploader, self._uploader.is_append_only
        uploader.is_append_only &= self.get_size() > 0  # A merge would replace the holder's base version.
        try:
            return uploader.save_file(self._file.fileno(), is_complete=is_complete)
        except VersionConflictError:
            if not self.get_size():
                return None
            if (entry := run_query(self._session, StatPath(uploader.path), uploader.path)).size:
                raise
            uploader.expected_content_id = entry.content_id
            return uploader.save_file(self._file.fileno(), is_complete=is_complete)
        finally:
            uploader.is_append_only = was_append_only

    def save_checkpoint(self, *, accepts_appends: bool = False) -> None:
        with self._lock:
            self._check_intact()
            if self._has_unsaved_changes:
                self._save_version(is_complete=False, accepts_appends=accepts_appends)

    def handle_close(self, thread_id: int, file_identity: tuple[int, int]) -> None:
        # A killed process must not wait for the lock, which a save holds for as long as the site is isolated.
        action = self.writers.classify_close(thread_id, file_identity, is_shared=self.writer_count > 1)
        match action:
            case CloseAction.DISCARD:
                self.is_discarded |= self.is_unfinished
            case CloseAction.CHECKPOINT | CloseAction.SHARED_CHECKPOINT:
                self.save_checkpoint(accepts_appends=action is CloseAction.SHARED_CHECKPOINT)
            case CloseAction.COMPLETE | CloseAction.LEAVE_INCOMPLETE:
                with self._lock, self._discard_on_error():
                    if self.is_unfinished:
                        is_copy = self._is_marked_incomplete or self.get_size() in self.incomplete_source_sizes
                        self._save_version(is_complete=action is CloseAction.COMPLETE and not is_copy)
                        self.is_unfinished = self._is_locked_update = self._is_marked_incomplete = False
                        if action is CloseAction.COMPLETE and is_copy:
                            unmark_output(self._uploader.path, self._uploader.flag_index)

    @contextmanager
    def change_name(self, new_path: str | None) -> Iterator[None]:
        """Rename or, without `new_path`, unlink the spool. The block does so for the saved version."""
        with self._lock:
            path = self._uploader.path
            yield
            if self.is_unfinished:
                unmark_output(path, self._uploader.flag_index)
                if new_path:
                    mark_output(new_path, self._uploader.flag_index, self._uploader.flag_id)
            self._uploader.path, self.is_unlinked = new_path or path, new_path is None

    @contextmanager
    def replace_target(self, request: RenameOutput, fetch_content_id: Callable[[str], int | None]) -> Iterator[None]:
        """Within `change_name`, make the content a replacement of the target, since no saved version moves there."""
        uploader = UpdateUploader(self._session, request.new_path, overwrite=request.overwrite)
        uploader.set_base(request.expected_target_id)
        uploader.is_append_only = False
        if self.get_append_base() == ABSENT_CONTENT_ID and request.overwrite and request.expected_target_id is None:
            # A new file that is only appended to must not replace what another client saves after the rename.
            uploader.set_base(fetch_content_id(request.new_path))
            uploader.is_append_only, uploader.discards_unread_bytes = False, True
        uploader.prepare_upload()
        yield
        self._uploader, self.is_replacement, self._has_unsaved_changes = uploader, True, True
