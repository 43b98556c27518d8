"""The user or task on whose behalf a server of HTTPS or `root://` acts."""

import abc
import asyncio
import shutil
from contextlib import AbstractAsyncContextManager, AbstractContextManager, nullcontext
from pathlib import Path

from costage.client.client import Client
from costage.model import errors
from costage.model.units import format_size

MIN_CLIENT_TIMEOUT = 1.0
"""A client that disconnects after a shorter wait for data has cancelled its request."""
NON_FAILURES = errors.PathNotFoundError, errors.PathIsDirectoryError, errors.UsageError
"""A lookup that raises one of these names no file, so the program skips no data."""
SPOOL_RESERVE_SIZE = 2**28
"""The space that uploads leave free on the server's disk."""


class Caller(abc.ABC):
    """A failed read or save decides the state of its task, whose program may skip the file and exit with 0."""

    client: Client
    """Has the caller's own token, so the server can do nothing that the caller cannot."""

    @abc.abstractmethod
    def admit_request(
        self, transport: asyncio.Transport, reader_id: int | None, read_path: str | None
    ) -> AbstractAsyncContextManager[None]:
        """Wait for the request's turn, and attribute the block's reads to a worker. One thread uses a `reader_id`."""

    def measure_wait(self) -> AbstractContextManager[None]:
        """Count the block as a wait of the worker, beyond the waits that the client library counts."""
        return nullcontext()

    @abc.abstractmethod
    def record_failure(self, path: str, error: Exception) -> asyncio.Future[None]:
        """Fail the caller's task, since a read of `path` has failed."""

    @abc.abstractmethod
    def mark_output(self, path: str) -> None:
        """Fail the caller's task unless `unmark_output` follows. Both may block."""

    @abc.abstractmethod
    def unmark_output(self, path: str) -> None: ...


def check_spool_space(spool_directory: str | Path, path: str, size: int) -> None:
    if size > (free_size := max(0, shutil.disk_usage(spool_directory).free - SPOOL_RESERVE_SIZE)):
        raise errors.QuotaExceededError(f"{path}: the data exceeds the free spool space of {format_size(free_size)}")
