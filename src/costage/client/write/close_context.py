"""Tells a deliberate `close` of an output from one that a library makes after an exception or at garbage collection."""

import dis
import sys
from traceback import walk_stack, walk_tb
from types import FrameType

_MODULES_CLOSING_IN_FINALLY = ("awkward.operations.ak_to_parquet",)
"""They close their output in a `finally` clause, before the exception reaches their `with` block."""


def find_unwinding_error() -> BaseException | None:
    """Return the exception that is leaving a `with` block, if the caller runs below that block's `__exit__`.

    `fsspec.open`, `uproot.recreate` and `io.TextIOWrapper` call a plain `close` from `__exit__`. Only the instruction
    that handles the exception distinguishes that from a deliberate `close` in an `except` clause.
    """
    error = sys.exception()
    if error is None or error.__traceback__ is None:
        return None
    # The first frame of a traceback is the one that is handling the exception.
    if error.__traceback__.tb_frame.f_globals.get("__name__") in _MODULES_CLOSING_IN_FINALLY:
        return error
    for frame, _ in walk_tb(error.__traceback__):
        if frame.f_lasti >= 0 and dis.opname[frame.f_code.co_code[frame.f_lasti]] == "WITH_EXCEPT_START":
            return error
    return None


def find_calling_frame(*qualified_names: str) -> FrameType | None:
    """Return the innermost frame of a function whose qualified name ends with one of `qualified_names`."""
    frames = (frame for frame, _ in walk_stack(sys._getframe()))
    return next((frame for frame in frames if frame.f_code.co_qualname.endswith(qualified_names)), None)
