"""Keeps a text wrapper from buffering the writes of signal handlers and threads while it closes an output."""

import gc
import io
from typing import Any


def disable_text_buffering(file: Any) -> None:
    """Make each later write to a `TextIOWrapper` of `file` reach `file`, which saves it or raises.

    A wrapper flushes before it calls `file.close`, and never afterwards. Only the garbage collector knows the wrappers,
    at the cost of a scan of the heap. Each has called `file.writable`, so other files need no scan.
    """
    for wrapper in gc.get_referrers(file):
        is_wrapper = issubclass(type(wrapper), io.TextIOWrapper) and wrapper.buffer is file
        if is_wrapper and not (wrapper.write_through or file.closed):
            wrapper.reconfigure(write_through=True)
            if not file.closed:
                wrapper.flush()  # A handler may have written during the flush in `reconfigure`.
