"""Tells a rewrite of a file from an append, which its content cannot if the new bytes begin with the old ones."""

import mmap
import os
from pathlib import Path


class TruncationProbe:
    """A truncation discards even the privately modified pages of a mapping. The file must not be empty."""

    def __init__(self, path: Path) -> None:
        self._path, self._status = path, path.stat()
        with path.open("rb") as file:
            self._mapping = mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_COPY)
        self._mapping[0] = self._private_byte = self._mapping[0] ^ 1

    def is_rewritten(self) -> bool:
        """Return whether the file was truncated, replaced or removed."""
        if not (self._path.exists() and os.path.samestat(self._status, self._path.stat())):
            return True
        # An access beyond the end of the file would raise SIGBUS.
        return not self._mapping.size() or self._mapping[0] != self._private_byte

    def close(self) -> None:
        self._mapping.close()
