"""Tells a deliberate `close` of an output from one that a library makes after an exception or at garbage collection."""

import dis
import sys
from traceback import walk_stack, walk_tb
from types import FrameType


def find_unwinding_error() -> BaseException | None:
    """Return the exception that is leaving a `with` block, if the caller runs below that block's `__exit__`.

    `fsspec.open`, `uproot.recreate` and `io.TextIOWrapper` call a plain `close` from `__exit__`. Only the instruction
    that handles the exception distinguishes that from a deliberate `close` in an `except` clause.
    """
    error = sys.exception()
    for frame, _ in walk_tb(None if error is None else error.__traceback__):
        if frame.f_lasti >= 0 and dis.opname[frame.f_code.co_code[frame.f_lasti]] == "WITH_EXCEPT_START":
            return error
    return None


def find_calling_frame(*qualified_names: str) -> FrameType | None:
    """Return the innermost frame of a function whose qualified name ends with one of `qualified_names`."""
    frames = (frame for frame, _ in walk_stack(sys._getframe()))
    return next((frame for frame in frames if frame.f_code.co_qualname.endswith(qualified_names)), None)
