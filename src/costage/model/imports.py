"""Makes deferred imports fork-safe."""

# These take locks before a fork. Handlers run in the reverse order of their registration, so the one below
# waits first, while the importing thread can still take those locks.
import concurrent.futures.thread  # noqa: F401
import logging  # noqa: F401
import os
import threading

deferred_import_lock = threading.RLock()
"""Hold it in an import inside a function. A child that was forked during that import could never complete it."""

os.register_at_fork(
    before=deferred_import_lock.acquire,
    after_in_parent=deferred_import_lock.release,
    after_in_child=deferred_import_lock.release,
)
