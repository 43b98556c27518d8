"""Saves a task's `--output` files at two sites, and then publishes them together."""

import importlib
import threading
from collections.abc import Sequence
from pathlib import Path

from costage.model.paths import escape_local_name
from costage.worker.errors import ShareError

_PARALLEL_SAVE_COUNT = 8
"""The save of a small output takes several round trips between sites."""
_PRELOAD_DELAY = 3.0


def preload_client() -> None:
    """Import the client once the workers have started, so that neither their start nor the job's end waits for it."""
    timer = threading.Timer(_PRELOAD_DELAY, importlib.import_module, ["costage.client.write.output"])
    timer.daemon = True
    timer.start()


def publish_outputs(directory: Path, names: Sequence[str], job_output_directory: str, task_index: int) -> None:
    """Make the files `names` of `directory` visible and finish the task, in one change. Waits out any outage."""
    from costage.client.session import Session
    from costage.client.write.output import upload_file
    from costage.model.errors import CostageError, UnavailableError
    from costage.protocol.upload_api import MAX_TASK_OUTPUT_COUNT, FinishTask

    if len(names) > MAX_TASK_OUTPUT_COUNT:
        raise ShareError("output_failed", f"{len(names)} files match --output: the limit is {MAX_TASK_OUTPUT_COUNT}")
    pending_names = iter(names)
    content_ids: list[int] = []
    failures: list[str] = []

    def stage_pending_files() -> None:
        while not failures and (name := next(pending_names, None)):
            try:
                path = f"{job_output_directory}/{task_index}/{escape_local_name(name)}"
                content_ids.append(
                    upload_file(Session(), directory / name, path, overwrite=True, is_staged=True).content_id
                )
            except Exception as error:
                failures.append(f"cannot save {directory / name}: {error}")

    # An executor's threads would keep the process alive after the grace period if a save never returns.
    threads = [threading.Thread(target=stage_pending_files, daemon=True) for _ in names[:_PARALLEL_SAVE_COUNT]]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if failures:
        raise ShareError("output_failed", failures[0])
    session, request = Session(), FinishTask(task_index, tuple(content_ids))
    while True:
        try:
            # Only this site's agent knows of the failures that were reported to it.
            return session.call(request, site=session.site)
        except UnavailableError:
            continue
        except CostageError as error:
            raise ShareError("output_failed", f"cannot publish {len(names)} outputs: {error}") from None
