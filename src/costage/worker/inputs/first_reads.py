"""Has the block servers load the beginning of a task's first file while the task's program starts."""

import threading

_MIN_RATE = 5e6
"""A slower worker needs too little at once to wait for more than one seek."""


def load_first_blocks(paths: list[str], rate: float) -> None:
    """Return at once. `rate` is the worker's reserved rate."""

    def announce_first_file() -> None:
        # Deferred, so that no program's start waits for them.
        from costage.client.read.file import announce_files
        from costage.client.session import Session

        announce_files(Session(), paths[:1], [])

    if paths and rate >= _MIN_RATE:
        threading.Thread(target=announce_first_file, name="costage-first-reads", daemon=True).start()
