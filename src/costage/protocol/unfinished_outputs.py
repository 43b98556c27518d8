"""The marker files through which a supervisor learns of outputs that a task wrote and never saved whole.

A marker exists from the first write, because a writer that is killed can report nothing.
"""

import contextlib
import hashlib
import os
from pathlib import Path

import msgspec

from costage.protocol.incidents import INCIDENT_FILE_VARIABLE

_DIRECTORY_NAME = "unfinished_outputs"


def _get_marker_path(path: str) -> Path:
    """Raise KeyError in a process that has no supervisor."""
    directory = Path(os.environ[INCIDENT_FILE_VARIABLE]).with_name(_DIRECTORY_NAME)
    return directory / hashlib.sha256(path.encode()).hexdigest()


def mark_output(path: str, task_index: int | None) -> None:
    with contextlib.suppress(KeyError, OSError):
        marker_path = _get_marker_path(path)
        marker_path.parent.mkdir(exist_ok=True)
        marker_path.write_bytes(msgspec.json.encode((task_index, path)))


def unmark_output(path: str) -> None:
    """Call it when `path` is saved whole, or its writer has chosen to discard it."""
    with contextlib.suppress(KeyError, OSError):
        _get_marker_path(path).unlink()


def find_unfinished_output(run_path: Path, task_index: int) -> str | None:
    for marker_path in run_path.glob(f"{_DIRECTORY_NAME}/*"):
        # Other tasks create and remove their markers meanwhile.
        with contextlib.suppress(OSError, msgspec.DecodeError):
            index, path = msgspec.json.decode(marker_path.read_bytes(), type=tuple[int | None, str])
            if index == task_index:
                return path
    return None
