"""Writable files, which are spooled to local scratch space and saved at two sites."""

import contextlib
import functools
import io
import os
import shutil
import stat
import tempfile
import threading
import warnings
from collections.abc import Callable
from pathlib import Path
from types import TracebackType
from typing import Any, TypeVar, cast

from costage.client.session import Session
from costage.client.write.close_context import (
    find_calling_frame,
    find_unwinding_error,
    get_thread_key,
    is_called_by_native_destructor,
    refuse_call_during_save,
)
from costage.client.write.forked_saves import allocate_save_state, save_shared_spool
from costage.client.write.updates import UpdateUploader
from costage.client.write.upload import Uploader
from costage.model.errors import PathExistsError, PathNotFoundError, UsageError
from costage.model.paths import normalize_path
from costage.model.records import Output
from costage.protocol.api.user_api import ABSENT_CONTENT_ID
from costage.protocol.unfinished_outputs import mark_output, mark_until_saved, remove_own_flag

OUTPUT_MODES = ("wb", "w+b", "wb+", "xb", "x+b", "xb+", "ab", "a+b", "ab+", "r+b", "rb+")
_FINALIZER_NAME = ".__del__"
_Method = TypeVar("_Method", bound=Callable[..., Any])


def flush_wrapper(wrapper: Any) -> None:
    """Pass on what a wrapper that is being garbage collected has buffered, if it still can."""
    with contextlib.suppress(Exception):
        wrapper.flush()


def _serialize_calls(method: _Method) -> _Method:
    @functools.wraps(method)
    def call_method(file: "OutputFile", *arguments: Any, **options: Any) -> Any:
        locks, process_id = file._locks, os.getpid()
        with locks.get(process_id) or locks.setdefault(process_id, threading.RLock()):
            refuse_call_during_save(file.name, file._saving_thread_key)
            return method(file, *arguments, **options)

    return cast(_Method, call_method)


class OutputFile(io.BufferedIOBase):
    """A seekable, readable and writable file. Only `close` and `fsync` save it; `flush` does not.

    If `close` raises, the file stays open with its content, and `close` may be called again.
    A save makes the calls of other threads wait. A signal handler's call during it raises RuntimeError.
    """

    def __init__(self, uploader: UpdateUploader, mode: str) -> None:
        self._spool_directory = tempfile.gettempdir()
        self._spool = tempfile.TemporaryFile(prefix="costage-")  # noqa: SIM115
        self._uploader = uploader
        self._save_state = allocate_save_state()
        self._locks: dict[int, threading.RLock] = {}
        """By process id, so that a fork inherits no held lock."""
        self._saving_thread_key: tuple[int, int] | None = None
        self._changing_process_id: int | None = None
        self._has_called_close = False
        """The program has got the result of a `close`, and has not changed the file since."""
        self.name = uploader.path
        self.mode = mode
        self._is_marked = False
        self._write_error: OSError | None = None
        self._error_at_open = find_unwinding_error()
        self._finalizer_at_open = find_calling_frame(_FINALIZER_NAME)

    @property
    @_serialize_calls
    def closed(self) -> bool:
        """The io module's wrappers ask before each write. They would never flush what they buffer during a `close`."""
        return super().closed

    def readable(self) -> bool:
        return True

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    @_serialize_calls
    def read(self, size: int | None = -1) -> bytes:
        self._uploader.record_read()
        return self._spool.read(size)

    @_serialize_calls
    def read1(self, size: int = -1) -> bytes:
        self._uploader.record_read()
        return self._spool.read1(size)

    @_serialize_calls
    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._spool.seek(offset, whence)

    @_serialize_calls
    def write(self, data: Any) -> int:
        if "a" in self.mode:
            self._modify_spool(lambda offset: self.seek(offset, os.SEEK_END), 0)
        length = self._modify_spool(self._spool.write, data)
        self._uploader.record_write(self._spool.tell() - length, length)
        return length

    @_serialize_calls
    def truncate(self, size: int | None = None) -> int:
        self._uploader.is_append_only = False
        size = self._modify_spool(self._spool.truncate, size)
        self._uploader.record_truncation(size)
        return size

    @_serialize_calls
    def flush(self) -> None:
        """Write the buffer to the spool, which a forked process shares."""
        if not self._spool.closed:
            self._spool.flush()

    def _mark_unsaved(self) -> None:
        if not self._is_marked and not self.closed:
            self._is_marked = True
            mark_output(self.name, self._uploader.flag_index, self._uploader.flag_id)

    def _modify_spool(self, operation: Callable[[Any], int], argument: Any) -> int:
        self._mark_unsaved()
        self._uploader.record_change()
        self._changing_process_id, self._has_called_close = os.getpid(), False
        try:
            return operation(argument)
        except OSError as error:
            self._write_error = error
            # After a partial write, such as on a full scratch disk, a `close` in a `finally` must save nothing.
            self._discard_spool()
            raise

    @_serialize_calls
    def fsync(self) -> None:
        """Save the present content at two sites, as a version that `stat` marks incomplete."""
        self._save_version(is_complete=False)

    def close(self) -> None:
        """Save the file at two sites. The return is the acknowledgement."""
        if self.check_close_context():
            self._complete_output()

    def check_close_context(self) -> bool:
        """Return whether the caller is a deliberate `close`. Otherwise discard the file, and re-raise any exception."""
        error = find_unwinding_error()
        if error is not None and error is not self._error_at_open and not self.closed:
            self._handle_exception(error)
            raise error
        is_deliberate = find_calling_frame(_FINALIZER_NAME) in (None, self._finalizer_at_open)
        if is_deliberate and not is_called_by_native_destructor():
            return True
        self._discard_with_warning("was closed only by garbage collection")
        return False

    def _handle_exception(self, error: BaseException) -> None:
        if isinstance(error, Exception):
            self.abort()
        # These are no errors that the program handles, so the flag stays, and fails a task that exits with 0.
        elif isinstance(error, GeneratorExit) or (isinstance(error, SystemExit) and not error.code):
            self._discard_with_warning(f"had its `with` block ended by {type(error).__name__}")
        else:
            self._discard_spool()

    @_serialize_calls
    def _complete_output(self) -> None:
        if error := self._write_error:
            raise OSError(error.errno, f"{self.name} was not saved, because a write to its spool failed: {error}")
        if not self._spool.closed:
            self._has_called_close = True
            self._save_version(is_complete=True)
        self._discard_spool()

    def _save_version(self, *, is_complete: bool) -> None:
        try:
            self._saving_thread_key = get_thread_key()
            self._spool.flush()
            save_shared_spool(self._uploader, self._save_state, self._spool.fileno(), is_complete=is_complete)
            if is_complete:
                self._spool.raw.close()  # At once, so that a handler's later write raises instead of being lost.
        except PathExistsError:  # Another writer has won an exclusive creation.
            remove_own_flag(self.name, self._uploader.flag_index, self._uploader.flag_id)
            raise
        finally:
            self._saving_thread_key = None
        self._uploader.record_change()  # A forked process may write to the spool unnoticed.

    @_serialize_calls
    def abort(self) -> None:
        """Close the file, and discard what was written since the latest `fsync`."""
        if self._is_marked and not self.closed:
            remove_own_flag(self.name, self._uploader.flag_index, self._uploader.flag_id)
        self._discard_spool()

    @_serialize_calls
    def _discard_spool(self) -> None:
        # Closing the raw file first drops the buffered bytes, whose write may fail again.
        self._spool.raw.close()
        super().close()

    def _discard_with_warning(self, cause: str, content_path: str | None = None) -> None:
        """Keep the unsaved content in a local file. It is at `content_path` if that is given, and else in the spool."""
        if self.closed or self._has_called_close or self._spool.closed:
            return self._discard_spool()
        message = f"{self.name} {cause}, so it was not saved"
        try:
            # A forked process that has only inherited the file leaves it to its parent.
            if content_path or self._changing_process_id == os.getpid():
                message += f"; its content is in {self._keep_content(content_path)}"
        except OSError as error:
            message += f", and its content could not be kept: {error}"
        self._discard_spool()
        warnings.warn(message, RuntimeWarning, stacklevel=1)

    def _keep_content(self, content_path: str | None) -> str:
        """The spool has no name, so that a killed writer leaves no file. This may run while the interpreter exits."""
        self._spool.flush()
        kept_path = (
            f"{self._spool_directory}/costage-unsaved-{os.urandom(4).hex()}-{self.name.rpartition('/')[2][-50:]}"
        )
        with (
            io.FileIO(content_path or self._spool.fileno(), closefd=bool(content_path)) as source,
            io.FileIO(os.open(kept_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as target,
        ):
            while os.sendfile(target.fileno(), source.fileno(), target.tell(), 1 << 30):
                pass
        return kept_path

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error_type is None:
            self._complete_output()
        else:
            self._handle_exception(error or error_type())

    def _dealloc_warn(self, source: object) -> None:
        # The io module's wrappers call this when they are garbage collected, just before they call `close`.
        if hasattr(self, "_spool"):
            flush_wrapper(source)
            self._discard_with_warning("was not closed")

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
    else:
        file._mark_unsaved()  # A wrapper may buffer all of the content.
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
    with open(local_path, "rb") as source, mark_until_saved(uploader.path, uploader.flag_index):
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
