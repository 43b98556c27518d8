"""Tells a deliberate `close` of an output from one that a library makes after an exception or at garbage collection."""

import dis
import os
import sys
import threading
from traceback import walk_stack, walk_tb
from types import FrameType

_MODULES_CLOSING_IN_FINALLY = ("awkward.operations.ak_to_parquet",)
"""They close their output in a `finally` clause, before the exception reaches their `with` block."""


def get_thread_key() -> tuple[int, int]:
    return os.getpid(), threading.get_ident()


def refuse_call_during_save(path: str, saving_thread_key: tuple[int, int] | None) -> None:
    """Raise if the calling thread is saving `path`. Only a signal handler can use the file then."""
    if saving_thread_key and saving_thread_key == get_thread_key():
        raise RuntimeError(f"{path} is being saved, so a signal handler cannot use it: let the handler set a flag")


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


def is_called_by_native_destructor() -> bool:
    """Return whether the caller of costage is exiting, or releasing an exception and the frames of its traceback.

    Only a destructor runs then. One in C++, such as that of an Arrow stream, has no `__del__` frame.
    """
    if sys.is_finalizing():
        return True
    frames = (frame for frame, _ in walk_stack(sys._getframe()))
    caller = next((each for each in frames if not str(each.f_globals.get("__name__")).startswith("costage.")), None)
    if caller is None:
        return False
    names = [dis.opname[code] for code in caller.f_code.co_code[max(caller.f_lasti - 4, 0) : caller.f_lasti + 2 : 2]]
    # `except ... as name` ends by storing None in `name`.
    is_name_cleared = names[:2] == ["POP_EXCEPT", "LOAD_CONST"] and names[-1].startswith("STORE_")
    return names[-1:] == ["POP_EXCEPT"] or is_name_cleared
