"""Makes deferred imports fork-safe."""

import os
import threading

deferred_import_lock = threading.RLock()
"""Hold it in an import inside a function. A child that was forked during that import could never complete it."""

os.register_at_fork(
    before=deferred_import_lock.acquire,
    after_in_parent=deferred_import_lock.release,
    after_in_child=deferred_import_lock.release,
)
