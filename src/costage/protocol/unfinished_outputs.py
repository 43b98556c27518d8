"""The flag files through which a supervisor learns of outputs that a task wrote and never saved whole.

A flag file exists from the first write, because a writer that is killed can report nothing.
"""

import contextlib
import errno
import functools
import hashlib
import os
from collections.abc import Iterator
from pathlib import Path

from costage.model.errors import PathExistsError
from costage.protocol.incidents import INCIDENT_FILE_VARIABLE

_DIRECTORY_NAME = "unfinished_outputs"


@functools.cache
def _get_writer_id(process_id: int) -> str:
    """Process ids repeat, above all in containers."""
    return f"{process_id}-{os.urandom(8).hex()}"


def _get_flag_path(path: str, task_index: int | None, flag_id: str = "") -> Path:
    """Raise KeyError in a process that has no supervisor."""
    directory = Path(os.environ[INCIDENT_FILE_VARIABLE]).with_name(_DIRECTORY_NAME)
    name = f"{task_index}-{hashlib.sha256(path.encode()).hexdigest()}.{_get_writer_id(os.getpid())}-{flag_id}"
    return directory / name


def mark_output(path: str, task_index: int | None, flag_id: str = "") -> None:
    """`flag_id` tells apart the writers of one process."""
    if INCIDENT_FILE_VARIABLE not in os.environ:
        return
    try:
        flag_path = _get_flag_path(path, task_index, flag_id)
        flag_path.parent.mkdir(exist_ok=True)
        flag_path.write_text(path, encoding="utf-8")
    except OSError as error:
        # A container may inherit the variable without write access to the job directory.
        if error.errno not in (errno.ENOENT, errno.EACCES, errno.EROFS):
            raise


def _list_flag_paths(path: str, task_index: int | None) -> list[Path]:
    """Return the flags of all processes of the task."""
    with contextlib.suppress(KeyError, OSError):
        own_path = _get_flag_path(path, task_index)
        return list(own_path.parent.glob(f"{own_path.stem}.*"))
    return []


@contextlib.contextmanager
def mark_until_saved(path: str, task_index: int | None) -> Iterator[None]:
    """Leave a flag unless the block saves `path`, or another writer wins its exclusive creation."""
    mark_output(path, task_index)
    try:
        yield
    except PathExistsError:
        remove_own_flag(path, task_index)
        raise
    unmark_output(path, task_index)


def remove_own_flag(path: str, task_index: int | None, flag_id: str = "") -> None:
    """Call it when a writer has saved or discarded its changes, which makes up for no other writer's."""
    with contextlib.suppress(KeyError, OSError):
        _get_flag_path(path, task_index, flag_id).unlink()


def unmark_output(path: str, task_index: int | None) -> None:
    """Call it when `path` is replaced as a whole, or removed."""
    for flag_path in _list_flag_paths(path, task_index):
        with contextlib.suppress(OSError):
            flag_path.unlink()


def is_output_marked(path: str, task_index: int | None) -> bool:
    return bool(_list_flag_paths(path, task_index))


def find_unfinished_output(run_path: Path, task_index: int) -> str | None:
    flag_path = next(run_path.glob(f"{_DIRECTORY_NAME}/{task_index}-*"), None)
    # A writer that was killed while it created the flag leaves it empty.
    return (flag_path.read_text(encoding="utf-8") or "an output") if flag_path else None
