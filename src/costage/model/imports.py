"""Makes deferred imports safe across a fork, and across an upgrade of the package."""

# These take locks before a fork. Handlers run in the reverse order of their registration, so the one below
# waits first, while the importing thread can still take those locks.
import concurrent.futures.thread  # noqa: F401
import logging  # noqa: F401
import os
import sys
import threading

LINKED_PYTHON = sys.executable
"""The interpreter as it was started. Unlike `sys.executable`, this path may lead to a later release."""

deferred_import_lock = threading.RLock()
"""Hold it in an import inside a function. A child that was forked during that import could never complete it."""

os.register_at_fork(
    before=deferred_import_lock.acquire,
    after_in_parent=deferred_import_lock.release,
    after_in_child=deferred_import_lock.release,
)


def pin_installation() -> None:
    """Keep later imports and helper processes in this release's directory when a symbolic link to it is replaced."""
    sys.path[:] = map(os.path.realpath, sys.path)
    for module in list(sys.modules.values()):
        if isinstance(directories := getattr(module, "__dict__", {}).get("__path__"), list):
            directories[:] = map(os.path.realpath, directories)
    # The interpreter itself is a link out of its virtual environment.
    directory, name = os.path.split(sys.executable)
    sys.executable = os.path.join(os.path.realpath(directory), name)
