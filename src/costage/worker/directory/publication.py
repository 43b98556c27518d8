"""Saves a task's `--output` files at two sites, and then publishes them together."""

import importlib
import threading
from collections.abc import Sequence
from pathlib import Path

from costage.model.paths import escape_local_name
from costage.worker.errors import ShareError

_PRELOAD_DELAY = 3.0


def preload_client() -> None:
    """Import the client once the workers have started, so that neither their start nor the job's end waits for it."""
    timer = threading.Timer(_PRELOAD_DELAY, importlib.import_module, ["costage.client.write.output"])
    timer.daemon = True
    timer.start()


def publish_outputs(directory: Path, names: Sequence[str], job_output_directory: str, task_index: int) -> None:
    """Make the files `names` of `directory` visible and finish the task, in one change. Waits out any outage."""
    from costage.client.session import Session
    from costage.client.write.batches import finish_task
    from costage.model.errors import CostageError
    from costage.protocol.api.upload_api import MAX_TASK_OUTPUT_COUNT

    if len(names) > MAX_TASK_OUTPUT_COUNT:
        raise ShareError("output_failed", f"{len(names)} files match --output: the limit is {MAX_TASK_OUTPUT_COUNT}")
    try:
        files = {f"{job_output_directory}/{task_index}/{escape_local_name(name)}": directory / name for name in names}
        finish_task(Session(), task_index, files)
    except CostageError as error:
        raise ShareError("output_failed", f"cannot publish {len(names)} outputs: {error}") from None
