"""Fetches each run of a sparse reader in one request.

ROOT and uproot read the same branches from one cluster after another. The kernel splits each such run into requests of
128 KiB, which would each wait for a block server, and which are too few for the client's read-ahead.
"""

import threading
from collections import OrderedDict
from concurrent.futures import Future

from costage.client.reading import InputFile
from costage.model.layout import BLOCK_SIZE
from costage.model.tags import Buffer

_MAX_RUN_LENGTH = 2 * BLOCK_SIZE
_MAX_BUFFERED_RUN_COUNT = 32
_HISTORY_LENGTH = 3
_REORDER_DISTANCE = 1 << 17
"""Two threads may take consecutive requests of the kernel's read-ahead in either order."""


class RunReader:
    """Expects a run to be as long as the shortest recent one, so it rarely fetches a byte in vain. Thread-safe."""

    _lock = threading.Lock()
    _buffers: "OrderedDict[RunReader, tuple[range, Future[bytes]]]" = OrderedDict()  # noqa: RUF012

    def __init__(self, file: InputFile, run_lengths: list[int]) -> None:
        """`run_lengths` outlives the handle, because uproot reopens its file for each batch of ranges."""
        self._file = file
        self._run_lengths = run_lengths
        self._run = range(0)

    def read_chunks(self, offset: int, length: int) -> list[Buffer]:
        end = offset + length
        with self._lock:
            if should_fetch := (expected_length := self._record_read(offset, end)) > length:
                self._buffers[self] = range(offset, offset + expected_length), Future()
                if len(self._buffers) > _MAX_BUFFERED_RUN_COUNT:
                    self._buffers.popitem(last=False)
            extent, content = self._buffers.get(self, (range(0), None))
        if content is None or offset < extent.start or end > extent.stop:
            return self._file.pread_chunks(offset, length)
        if should_fetch:
            try:
                content.set_result(self._file.read_ranges([(offset, len(extent))])[0])
            except Exception as error:
                self._drop_buffer()
                content.set_exception(error)
        return [memoryview(content.result())[offset - extent.start : end - extent.start]]

    def _record_read(self, offset: int, end: int) -> int:
        """Return the expected length of the run that this read starts, or 0 if it continues one."""
        if self._run and self._run.start - _REORDER_DISTANCE <= offset <= self._run.stop + _REORDER_DISTANCE:
            # Only adjacent bytes lengthen the run, or the gaps between small reads would be fetched too.
            self._run = range(self._run.start, max(self._run.stop, min(end, self._run.stop + end - offset)))
            return 0
        if self._run:
            self._run_lengths[:] = [*self._run_lengths, len(self._run)][-_HISTORY_LENGTH:]
        self._run = range(offset, end)
        self._buffers.pop(self, None)
        return min(*self._run_lengths, _MAX_RUN_LENGTH)

    def _drop_buffer(self) -> None:
        with self._lock:
            self._buffers.pop(self, None)

    def close(self) -> None:
        self._drop_buffer()
        self._file.close()
