"""Writable files, which are spooled to local scratch space and saved at two sites."""

import io
import os
import shutil
import tempfile
import warnings
from collections.abc import Callable
from pathlib import Path
from types import TracebackType
from typing import Any

from costage.client.session import Session
from costage.client.upload import Uploader
from costage.model.errors import UsageError
from costage.model.paths import normalize_path
from costage.model.records import Output

OUTPUT_MODES = ("wb", "w+b", "wb+", "xb", "x+b", "xb+")


class OutputFile(io.BufferedIOBase):
    """A seekable, readable and writable file. Only `close` and `fsync` save it; `flush` does not.

    If `close` raises, the file stays open with its content, and `close` may be called again.
    """

    def __init__(self, uploader: Uploader, mode: str) -> None:
        self._spool = tempfile.TemporaryFile(prefix="costage-")  # noqa: SIM115
        self._uploader = uploader
        self.name = uploader.path
        self.mode = mode

    def readable(self) -> bool:
        return True

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def read(self, size: int | None = -1) -> bytes:
        return self._spool.read(size)

    def read1(self, size: int = -1) -> bytes:
        return self._spool.read1(size)

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        return self._spool.seek(offset, whence)

    def write(self, data: Any) -> int:
        return self._modify_spool(self._spool.write, data)

    def truncate(self, size: int | None = None) -> int:
        return self._modify_spool(self._spool.truncate, size)

    def _modify_spool(self, operation: Callable[[Any], int], argument: Any) -> int:
        try:
            return operation(argument)
        except OSError:
            # After a partial write, such as on a full scratch disk, a `close` in a `finally` must save nothing.
            self.abort()
            raise

    def fsync(self) -> None:
        """Save the present content at two sites, as a version that `stat` marks incomplete."""
        self._save(is_complete=False)

    def close(self) -> None:
        """Save the file at two sites. The return is the acknowledgement."""
        if not self.closed:
            self._save(is_complete=True)
            self.abort()

    def _save(self, *, is_complete: bool) -> None:
        self._spool.flush()
        self._uploader.save_file(self._spool.fileno(), is_complete=is_complete)

    def abort(self) -> None:
        """Close the file, and discard what was written since the latest `fsync`."""
        super().close()
        # Closing the raw file first drops the buffered bytes, whose write may fail again.
        self._spool.raw.close()

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error_type is None:
            self.close()
        else:
            self.abort()

    def _dealloc_warn(self, source: object) -> None:
        # The io module's wrappers call this when they are garbage collected, just before they call `close`.
        if hasattr(self, "_spool") and not self.closed:
            self.abort()
            warnings.warn(f"{self.name} was not closed, so it was not saved", RuntimeWarning, stacklevel=1)

    def __del__(self) -> None:
        self._dealloc_warn(self)


def open_output(session: Session, path: str, mode: str = "wb", timeout: float | None = None) -> OutputFile:
    if mode not in OUTPUT_MODES:
        raise UsageError(f"invalid output mode {mode!r}: expected one of {', '.join(OUTPUT_MODES)}")
    uploader = Uploader(session, normalize_path(path), overwrite="w" in mode, timeout=timeout)
    uploader.prepare_upload()
    return OutputFile(uploader, mode)


def upload_file(
    session: Session,
    local_path: str | Path,
    path: str,
    *,
    overwrite: bool = False,
    timeout: float | None = None,
    on_progress: Callable[[int], object] | None = None,
) -> Output:
    """Save a local file at two sites. `on_progress` receives each further byte count."""
    uploader = Uploader(session, normalize_path(path), overwrite=overwrite, timeout=timeout, on_progress=on_progress)
    with open(local_path, "rb") as source:
        # A pipe has no size, and a file in /proc reports 0.
        if source.seekable() and os.fstat(source.fileno()).st_size:
            return uploader.save_file(source.fileno())
        uploader.prepare_upload()
        with tempfile.TemporaryFile(prefix="costage-") as spool:
            shutil.copyfileobj(source, spool)
            spool.flush()
            return uploader.save_file(spool.fileno())
