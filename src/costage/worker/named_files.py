"""The copied data files that a command with `--output` names by an absolute path.

The command may write to such a path, so it keeps naming the original unless that was edited outside the job.
"""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from costage.worker.errors import ShareError


class NamedFiles:
    """Those of one task."""

    def __init__(self, is_written_by_job: Callable[[str], bool], task_count: int) -> None:
        self._is_written_by_job = is_written_by_job
        self._task_count = task_count
        self._originals: dict[str, bytes] = {}
        self._copies: dict[str, tuple[Path, bytes]] = {}
        """Both by the original's real path, with the submitted content."""

    def _is_edited(self, original: str, data: bytes) -> bool:
        with contextlib.suppress(OSError), open(original, "rb") as file:
            return file.read(len(data) + 1) != data and not self._is_written_by_job(original)
        return False

    def choose_path(self, path: str, copy: Path, data: bytes) -> str:
        """Return `path`, or that of its `copy` if only the copy has the submitted `data`."""
        original = os.path.realpath(path)
        if original in self._copies or (original not in self._originals and self._is_edited(original, data)):
            self._copies[original] = copy, data
            return str(copy)
        self._originals[original] = data
        return path

    def finish_task(self) -> None:
        """Raise if the task may have read an edit. Apply its writes to a copy to the original."""
        for original, data in self._originals.items():
            if self._is_edited(original, data):
                raise ShareError(
                    "input_changed", f"{original!r} was edited while the task ran: a retry reads it as it was submitted"
                )
        for original, (copy, data) in self._copies.items():
            if not copy.is_file() or (new_data := copy.read_bytes()) == data:
                continue
            if not (is_append := new_data.startswith(data)) and self._task_count > 1:
                raise ShareError(
                    "output_overwritten", f"all tasks would overwrite {original!r}: put {{index}} in the file's name"
                )
            with open(original, "ab" if is_append else "wb") as file:
                file.write(new_data.removeprefix(data))
