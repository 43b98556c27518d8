"""A worker's standard output and standard error on disk."""

from pathlib import Path

from costage.model.units import format_size
from costage.worker.errors import ShareError

OUTPUT_SIZE_MAX = 4 * 10**9
ERROR_HEAD_SIZE_MAX = 64 << 20
ERROR_TAIL_SIZE_MAX = 64 << 10


def _append_data(path: Path, data: bytes) -> int:
    """Return the file's new size."""
    # Closing makes the data visible to the agent over NFS.
    with path.open("ab") as file:
        file.write(data)
        return file.tell()


class OutputLog:
    """Standard output is a result, so it is kept whole or the share fails."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def write(self, data: bytes) -> None:
        if _append_data(self._path, data) > OUTPUT_SIZE_MAX:
            raise ShareError(
                "output_failed",
                f"standard output exceeds {format_size(OUTPUT_SIZE_MAX)}: write a file, and save it with --output",
            )


class ErrorLog:
    """Writes up to `ERROR_HEAD_SIZE_MAX` at once, and a command's last `ERROR_TAIL_SIZE_MAX` bytes on `close`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._remaining_size = max(ERROR_HEAD_SIZE_MAX - (path.stat().st_size if path.exists() else 0), 0)
        self._tail = b""

    def write(self, data: bytes) -> None:
        if head_size := max(self._remaining_size, 0):
            _append_data(self._path, data[:head_size])
        self._remaining_size -= len(data)
        self._tail = (self._tail + data[head_size:])[-ERROR_TAIL_SIZE_MAX:]

    def close(self) -> None:
        if (omitted_size := -self._remaining_size - len(self._tail)) > 0:
            notice = f"\n[costage: {omitted_size} bytes omitted: the limit is {ERROR_HEAD_SIZE_MAX} bytes]\n"
            _append_data(self._path, notice.encode())
        if self._tail:
            _append_data(self._path, self._tail)
