"""Tells a restart of a process from a reboot or a restored directory, after which the data may be old.

Old data looks valid by itself. The marker therefore names what no copy reproduces: the kernel's boot id, and the inode
number and status change time of a file.
"""

import contextlib
from pathlib import Path

_ANCHOR_NAME = "costage-marker"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_MAX_RENAME_DELAY = 1.0
"""From the last write of a file to its rename, which also updates its status change time."""


def _get_marker_path(directory: Path) -> Path:
    anchor = (directory / _ANCHOR_NAME).stat()
    return directory / f"{_ANCHOR_NAME}-{_BOOT_ID_PATH.read_text().strip()}-{anchor.st_ino}-{anchor.st_ctime_ns}"


def _remove_marker(directory: Path) -> None:
    for path in directory.glob(f"{_ANCHOR_NAME}*"):
        path.unlink()


def write_marker(directory: Path) -> None:
    """Record that `directory` has everything that its process has acknowledged. Empty files need no disk space."""
    directory.mkdir(0o700, exist_ok=True)
    _remove_marker(directory)
    (directory / _ANCHOR_NAME).touch()
    _get_marker_path(directory).touch()


def has_marker(directory: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return _get_marker_path(directory).exists()
    return False


def remove_marker_if_restored(directory: Path) -> None:
    """Call before any write. A tool such as rsync leaves the unchanged marker, and backdates the files it replaces."""
    statuses = [path.stat() for path in directory.rglob("*") if path.is_file()]
    modified_at = max((status.st_mtime for status in statuses), default=0.0)
    if any(status.st_ctime > modified_at + _MAX_RENAME_DELAY for status in statuses):
        _remove_marker(directory)
