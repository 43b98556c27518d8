"""Writable files, which are spooled to local scratch space and saved at two sites."""

import dis
import io
import os
import shutil
import stat
import sys
import tempfile
import warnings
from collections.abc import Callable
from pathlib import Path
from traceback import walk_tb
from types import TracebackType
from typing import Any

from costage.client.session import Session
from costage.client.write.updates import UpdateUploader
from costage.client.write.upload import Uploader
from costage.model.errors import PathExistsError, PathNotFoundError, UsageError
from costage.model.paths import normalize_path
from costage.model.records import Output
from costage.protocol.unfinished_outputs import mark_output, mark_until_saved, unmark_output
from costage.protocol.user_api import ABSENT_CONTENT_ID

OUTPUT_MODES = ("wb", "w+b", "wb+", "xb", "x+b", "xb+", "ab", "a+b", "ab+", "r+b", "rb+")


def _find_unwinding_error() -> BaseException | None:
    """Return the exception that is leaving a `with` block, if the caller runs below that block's `__exit__`.

    `fsspec.open`, `uproot.recreate` and `io.TextIOWrapper` call a plain `close` from `__exit__`. Only the instruction
    that handles the exception distinguishes that from a deliberate `close` in an `except` clause.
    """
    error = sys.exception()
    for frame, _ in walk_tb(None if error is None else error.__traceback__):
        if frame.f_lasti >= 0 and dis.opname[frame.f_code.co_code[frame.f_lasti]] == "WITH_EXCEPT_START":
            return error
    return None


class OutputFile(io.BufferedIOBase):
    """A seekable, readable and writable file. Only `close` and `fsync` save it; `flush` does not.

    If `close` raises, the file stays open with its content, and `close` may be called again.
    """

    def __init__(self, uploader: UpdateUploader, mode: str) -> None:
        self._spool = tempfile.TemporaryFile(prefix="costage-")  # noqa: SIM115
        self._uploader = uploader
        self.name = uploader.path
        self.mode = mode
        self._is_marked = False
        self._write_error: OSError | None = None
        self._error_at_open = _find_unwinding_error()

    def readable(self) -> bool:
        return True

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def read(self, size: int | None = -1) -> bytes:
        self._uploader.was_read = True
        return self._spool.read(size)

    def read1(self, size: int = -1) -> bytes:
        self._uploader.was_read = True
        return self._spool.read1(size)

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._spool.seek(offset, whence)

    def write(self, data: Any) -> int:
        if "a" in self.mode:
            self._modify_spool(lambda offset: self.seek(offset, os.SEEK_END), 0)
        length = self._modify_spool(self._spool.write, data)
        self._uploader.record_write(self._spool.tell() - length, length)
        return length

    def truncate(self, size: int | None = None) -> int:
        self._uploader.is_append_only = False
        size = self._modify_spool(self._spool.truncate, size)
        self._uploader.record_truncation(size)
        return size

    def _modify_spool(self, operation: Callable[[Any], int], argument: Any) -> int:
        if not self._is_marked and not self.closed:
            self._is_marked = True
            mark_output(self.name, self._uploader.marker_index)
        self._uploader.record_change()
        try:
            return operation(argument)
        except OSError as error:
            self._write_error = error
            # After a partial write, such as on a full scratch disk, a `close` in a `finally` must save nothing.
            self._discard_spool()
            raise

    def fsync(self) -> None:
        """Save the present content at two sites, as a version that `stat` marks incomplete."""
        self._save_version(is_complete=False)

    def close(self) -> None:
        """Save the file at two sites. The return is the acknowledgement."""
        error = _find_unwinding_error()
        if error is not None and error is not self._error_at_open and not self.closed:
            self.abort()
            raise error
        self._complete_output()

    def _complete_output(self) -> None:
        if error := self._write_error:
            raise OSError(error.errno, f"{self.name} was not saved, because a write to its spool failed: {error}")
        if not self.closed:
            self._save_version(is_complete=True)
            self._discard_spool()

    def _save_version(self, *, is_complete: bool) -> None:
        self._spool.flush()
        try:
            self._uploader.save_file(self._spool.fileno(), is_complete=is_complete)
        except PathExistsError:
            unmark_output(self.name, self._uploader.marker_index)  # Another writer has won an exclusive creation.
            raise

    def abort(self) -> None:
        """Close the file, and discard what was written since the latest `fsync`."""
        if self._is_marked and not self.closed:
            unmark_output(self.name, self._uploader.marker_index)
        self._discard_spool()

    def _discard_spool(self) -> None:
        super().close()
        # Closing the raw file first drops the buffered bytes, whose write may fail again.
        self._spool.raw.close()

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error_type is None:
            self._complete_output()
        else:
            self.abort()

    def _dealloc_warn(self, source: object) -> None:
        # The io module's wrappers call this when they are garbage collected, just before they call `close`.
        if hasattr(self, "_spool") and not self.closed:
            self._discard_spool()
            warnings.warn(f"{self.name} was not closed, so it was not saved", RuntimeWarning, stacklevel=1)

    def __del__(self) -> None:
        self._dealloc_warn(self)


def open_output(session: Session, path: str, mode: str = "wb", timeout: float | None = None) -> OutputFile:
    if mode not in OUTPUT_MODES:
        raise UsageError(f"invalid output mode {mode!r}: expected one of {', '.join(OUTPUT_MODES)}")
    uploader = UpdateUploader(session, normalize_path(path), overwrite="x" not in mode, timeout=timeout)
    uploader.prepare_upload()
    file = OutputFile(uploader, mode)
    if mode[0] in "ra":
        try:
            _load_content(uploader, file)
        except BaseException:
            file.abort()
            raise
    return file


def _load_content(uploader: UpdateUploader, file: OutputFile) -> None:
    uploader.load_base(file, is_append="a" in file.mode)
    if "r" in file.mode:
        size = file.tell()
        if uploader.expected_content_id == ABSENT_CONTENT_ID:
            raise PathNotFoundError(f"{file.name}: no such file")
        uploader.is_append_only = False
        file.seek(0)
        # uproot saves an empty file before it opens it for update, which must not stay complete if the writer dies.
        if size == 0:
            file.fsync()


def upload_file(
    session: Session,
    local_path: str | Path,
    path: str,
    *,
    overwrite: bool = False,
    timeout: float | None = None,
    on_progress: Callable[[int], object] | None = None,
    is_staged: bool = False,
) -> Output:
    """Save a local file at two sites. `on_progress` receives each further byte count.

    A file with the sticky bit, which marks an incomplete output on the mount and after a download, stays incomplete.
    """
    uploader = Uploader(
        session,
        normalize_path(path),
        overwrite=overwrite,
        timeout=timeout,
        on_progress=on_progress,
        is_staged=is_staged,
    )
    with open(local_path, "rb") as source, mark_until_saved(uploader.path, uploader.marker_index):
        status = os.fstat(source.fileno())
        is_complete = not status.st_mode & stat.S_ISVTX
        # A pipe has no size, and a file in /proc reports 0.
        if source.seekable() and status.st_size:
            return uploader.save_file(source.fileno(), is_complete=is_complete)
        uploader.prepare_upload()
        with tempfile.TemporaryFile(prefix="costage-") as spool:
            shutil.copyfileobj(source, spool)
            spool.flush()
            return uploader.save_file(spool.fileno(), is_complete=is_complete)
