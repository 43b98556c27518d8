"""Skews `time.time` in one service. Linux has no namespace for the Unix time."""

import os
import signal
import time
from pathlib import Path

_SIGNAL = signal.SIGWINCH
"""A service that has yet to install the handler ignores it."""


def follow_offset(path: Path) -> None:
    """Call in the service's process. It applies the offset in `path` now, and after each `set_offset`."""
    get_true_time = time.time

    def apply_offset(*_: object) -> None:
        if path.exists():
            offset = float(path.read_text())
            time.time = lambda: get_true_time() + offset

    signal.signal(_SIGNAL, apply_offset)
    apply_offset()


def set_offset(path: Path, offset: float, pid: int | None) -> None:
    path.parent.mkdir(exist_ok=True)
    (temporary_path := path.with_suffix(".partial")).write_text(repr(offset))
    temporary_path.replace(path)
    if pid:
        os.kill(pid, _SIGNAL)
