"""Records outside a data directory what its process last wrote there, because old data looks valid by itself.

A marker is in shared memory, which no rollback of a disk changes, and which a reboot clears. It is a symbolic link,
which is replaced atomically and needs no file space.
"""

import contextlib
import hashlib
import os
from pathlib import Path

_MARKER_DIRECTORY = Path("/dev/shm")


def _get_marker_path(directory: Path) -> Path:
    return _MARKER_DIRECTORY / f"costage-marker-{hashlib.sha256(bytes(directory.resolve())).hexdigest()}"


def write_marker(directory: Path, value: str) -> None:
    path = _get_marker_path(directory)
    temporary_path = path.with_suffix(f".{os.urandom(8).hex()}")
    temporary_path.symlink_to(value)
    try:
        if os.geteuid() == 0:
            os.lchown(temporary_path, directory.stat().st_uid, -1)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


def read_marker(directory: Path) -> str | None:
    """Any account can create files in shared memory, so only a marker of the directory's owner counts."""
    path = _get_marker_path(directory)
    with contextlib.suppress(OSError):
        if path.lstat().st_uid == directory.stat().st_uid:
            return os.readlink(path)
    return None


def remove_marker(directory: Path) -> None:
    with contextlib.suppress(FileNotFoundError, PermissionError):
        _get_marker_path(directory).unlink()


def remove_markers(data_directory: Path) -> None:
    """Remove every marker of a stopped service, as a reboot does."""
    for directory in (data_directory, data_directory / "store", data_directory / "log-archive"):
        remove_marker(directory)
