"""A worker's standard output or standard error on disk, with a size limit."""

from pathlib import Path

HEAD_SIZE_MAX = 64 << 20
TAIL_SIZE_MAX = 64 << 10


class BoundedLog:
    """Writes the first `head_size_max` bytes at once, and the last `TAIL_SIZE_MAX` on `close`, after a marker."""

    def __init__(self, path: Path, head_size_max: int = HEAD_SIZE_MAX) -> None:
        self._path = path
        self._head_size_max = head_size_max
        self._total_size = 0
        self._tail = b""

    def write(self, data: bytes) -> None:
        head_size = max(0, self._head_size_max - self._total_size)
        self._total_size += len(data)
        self._append_data(data[:head_size])
        self._tail = (self._tail + data[head_size:])[-TAIL_SIZE_MAX:]

    def close(self) -> None:
        omitted_size = self._total_size - self._head_size_max - len(self._tail)
        if omitted_size > 0:
            marker = f"\n[costage: {omitted_size} bytes omitted: a log is limited to {self._head_size_max} bytes]\n"
            self._append_data(marker.encode())
        self._append_data(self._tail)

    def _append_data(self, data: bytes) -> None:
        # Closing makes the data visible to the agent over NFS, and an idle log holds no descriptor.
        if data:
            with self._path.open("ab") as file:
                file.write(data)
