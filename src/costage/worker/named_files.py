"""The copied data files that a command with `--output` names by an absolute path.

The command may write to such a path, or beside it, so it keeps naming the original.
"""

import contextlib
import os
from collections.abc import Callable

from costage.worker.errors import ShareError


class NamedFiles:
    """Those of one task."""

    def __init__(self, is_written_by_job: Callable[[str], bool]) -> None:
        self._is_written_by_job = is_written_by_job
        self._originals: dict[str, bytes] = {}
        """By real path, the submitted content."""

    def _is_edited(self, original: str, data: bytes) -> bool:
        with contextlib.suppress(OSError), open(original, "rb") as file:
            return file.read(len(data) + 1) != data and not self._is_written_by_job(original)
        return False

    def add_file(self, path: str, data: bytes) -> None:
        self._originals[os.path.realpath(path)] = data

    def finish_task(self) -> None:
        """Raise if the task may have read an edit."""
        for original, data in self._originals.items():
            if self._is_edited(original, data):
                raise ShareError(
                    "input_changed",
                    f"{original!r} was edited after the submission: undo the edit and retry, or submit the job again "
                    "with the file's relative path, which names a copy",
                )
