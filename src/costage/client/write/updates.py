"""Saves an output whose content derives from a saved version, without dropping what another writer saved meanwhile."""

import contextlib
import copy
import functools
import heapq
import io
import os
import secrets
import shutil
import tempfile
import time

from costage.client.write.upload import Uploader
from costage.model.errors import PathNotFoundError, VersionConflictError
from costage.model.imports import deferred_import_lock
from costage.model.records import OpenWriters, Output
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.api.upload_api import CheckOutputName
from costage.protocol.api.user_api import ABSENT_CONTENT_ID, StatPath
from costage.protocol.unfinished_outputs import is_output_marked, remove_own_flag

_UNKNOWN_WRITERS = OpenWriters((0,))


class UpdateUploader(Uploader):
    """After `set_base`, a save needs the version that the local file extends.

    If another writer has replaced that version, appended bytes go to the end of the new one. Any other update raises
    VersionConflictError.
    """

    is_append_only = True
    _saved_size = _unconfirmed_size = 0
    """How much of the local file is saved, and how much is if the pending commit succeeds."""
    accepts_appends = False
    """Whether other writers may append to the incomplete versions that this one saves."""
    has_diverged = False
    """The output has bytes that the local file lacks."""
    rebased_id: int | None = None
    """The version that `rebase_appends` has loaded."""
    has_outdated_readers = False
    """The program may have read the base before `rebase_appends`, so only its appends are saved."""
    was_read = False
    _base_size = _replaced_size = 0
    """The size of the base version, and that of its prefix which writes have replaced."""

    @functools.cached_property
    def _own_ids(self) -> set[int]:
        """The id of this writer, and those of the writers whose incomplete version it continues."""
        return {secrets.randbits(63)}

    def set_base(self, content_id: int | None, size: int = 0) -> None:
        """Declare the local file to be a copy of that version. None makes the saves unconditional again."""
        self.expected_content_id, self._saved_size = content_id, size
        self.is_append_only, self.has_diverged, self.discards_unread_bytes = True, False, False
        self._base_size, self._replaced_size, self.has_outdated_readers = size, 0, False
        self._written_extents: list[tuple[int, int]] = []

    def record_read(self) -> None:
        self.was_read = True

    def record_write(self, offset: int, length: int) -> None:
        """A task that replaces every byte of an unread base overwrites it, which the broker must check as such."""
        if self._task_index is None or self.was_read or self.discards_unread_bytes or offset >= self._base_size:
            return
        heapq.heappush(self._written_extents, (offset, offset + length))
        while self._written_extents and self._written_extents[0][0] <= self._replaced_size:
            self._replaced_size = max(self._replaced_size, heapq.heappop(self._written_extents)[1])
        if self._replaced_size >= self._base_size:
            self.discards_unread_bytes = True

    def record_truncation(self, size: int) -> None:
        """A task that cuts bytes off an unread base overwrites it too."""
        if size < self._base_size:
            self.record_write(0, self._base_size)

    def load_base(self, target: io.BufferedIOBase, *, is_append: bool) -> None:
        """Make the local file `target` a copy of the latest version.

        A task may append to an output that another task of its attempt has open: that task fails unless it closes it.
        """
        self._started_at = time.monotonic()
        may_share = is_append and not is_output_marked(self.path, self.flag_index)
        content_id, writers = self._copy_saved_version(target, allow_incomplete=may_share)
        target.flush()
        self.set_base(content_id, target.tell())
        if writers and self._session.allow_incomplete:
            self._own_ids.update(writers.ids)
        elif writers:
            if not (writers.accepts_appends or self._was_saved_by_own_attempt()):
                return self.load_base(target, is_append=False)  # Raises, unless the output is complete by now.
            self.has_diverged = True

    def rebase_appends(self, descriptor: int, target: io.BufferedIOBase) -> bool:
        """Make `target` the local file: the latest version, followed by the unsaved appends in `descriptor`.

        Return False, and change nothing, if that version does not accept appends.
        """
        self._started_at = time.monotonic()
        content_id, writers = self._copy_saved_version(target, allow_incomplete=True)
        has_other_writers = bool(writers and set(writers.ids) - self._own_ids)
        if self._pending_commit or (writers and has_other_writers and not writers.accepts_appends):
            return False
        base_size = target.tell()
        self._copy_appends(descriptor, os.fstat(descriptor).st_size, target)
        self.set_base(content_id, base_size)
        self.rebased_id, self.has_diverged = content_id, has_other_writers
        return True

    def _copy_appends(self, descriptor: int, end_offset: int, target: io.BufferedIOBase) -> None:
        for offset in range(self._saved_size, end_offset, BLOCK_SIZE):
            target.write(os.pread(descriptor, min(BLOCK_SIZE, end_offset - offset), offset))
        target.flush()

    def _was_saved_by_own_attempt(self) -> bool:
        return self._send_request(CheckOutputName(self.path, overwrite=True)) and self._task_index is not None

    def _copy_saved_version(
        self, target: io.BufferedIOBase, *, allow_incomplete: bool
    ) -> tuple[int | None, OpenWriters | None]:
        """Fill `target` with the latest version. Return its id or `ABSENT_CONTENT_ID`, and its unfinished writers."""
        # Deferred: the read path would double the CPU time of a job's supervisor, which only saves.
        with deferred_import_lock:
            from costage.client.read.context import expects_replacement
            from costage.client.read.file import open_input

        session = copy.copy(self._session)
        session.allow_incomplete |= allow_incomplete
        with contextlib.ExitStack() as stack:
            stack.callback(expects_replacement.reset, expects_replacement.set(True))
            while True:
                target.truncate(target.seek(0))
                try:
                    source = open_input(session, self.path, timeout=self.timeout)
                except PathNotFoundError:
                    return ABSENT_CONTENT_ID, None
                with source, contextlib.suppress(VersionConflictError, PathNotFoundError):
                    shutil.copyfileobj(source, target, BLOCK_SIZE)
                    if source.is_complete:
                        return source.content_id, None
                    if (entry := self._send_request(StatPath(self.path))).content_id == source.content_id:
                        return source.content_id, entry.open_writers or _UNKNOWN_WRITERS

    def _resolve_earlier_commit(self) -> None:
        # The save that follows meets the same conflict, and merges an append.
        with contextlib.suppress(VersionConflictError):
            self._resolve_commit()

    def _save_content(self, descriptor: int, is_complete: bool) -> Output:
        if (self.has_diverged or self.has_outdated_readers) and not self.is_append_only:
            raise VersionConflictError(f"{self.path}: another writer has changed the output, so only appends are saved")
        self._unconfirmed_size = os.fstat(descriptor).st_size
        while True:
            try:
                if not self.has_diverged:
                    return self._save_with_writers(descriptor, is_complete, None)
                return self._append_to_saved_version(descriptor, is_complete)
            except VersionConflictError as error:
                if not self.is_append_only:
                    raise
                self.has_diverged = True
                self._check_deadline(error)

    def _save_with_writers(self, descriptor: int, is_complete: bool, writers: OpenWriters | None) -> Output:
        """Save content that extends a version with the unfinished `writers`, which only they can complete."""
        other_ids = set(writers.ids if writers else ()) - self._own_ids
        is_accepted_by_others = not (writers and other_ids) or writers.accepts_appends
        ids = other_ids if is_complete else other_ids | self._own_ids
        accepts_appends = is_accepted_by_others and (is_complete or self.accepts_appends)
        self._open_writers = OpenWriters(tuple(ids), accepts_appends)
        return super()._save_content(descriptor, not ids)

    def _record_commit(self, output: Output) -> None:
        super()._record_commit(output)
        # A forked process may have extended the local file since its size was taken.
        self._saved_size = self._unconfirmed_size if self.has_diverged else output.size
        if self._requested_completeness:
            remove_own_flag(self.path, self.flag_index, self.flag_id)

    def _append_to_saved_version(self, descriptor: int, is_complete: bool) -> Output:
        with tempfile.TemporaryFile(prefix="costage-") as merged:
            self.expected_content_id, writers = self._copy_saved_version(merged, allow_incomplete=True)
            self._copy_appends(descriptor, self._unconfirmed_size, merged)
            return self._save_with_writers(merged.fileno(), is_complete, writers)
