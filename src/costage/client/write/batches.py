"""Saves many small local files with one request, and a task's outputs with the request that finishes it."""

import contextlib
import contextvars
import functools
import os
import secrets
import stat
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from costage.client.session import Session
from costage.client.transfers import ProgressCallback, run_transfers
from costage.client.worker_share import get_task_index, get_worker_id
from costage.client.write.source import FileSource
from costage.model.errors import CostageError, CostageTimeoutError, UnavailableError, UploadExpiredError
from costage.model.imports import deferred_import_lock
from costage.model.paths import normalize_path
from costage.protocol.api.upload_api import (
    INLINE_TIMEOUT,
    MAX_BATCH_COUNT,
    MAX_BATCH_SIZE,
    MAX_INLINE_SIZE,
    AbortUpload,
    CommitBatch,
    CommitUpload,
    CommitUploads,
    FinishTask,
    UploadSpec,
)
from costage.protocol.unfinished_outputs import mark_output, remove_own_flag, unmark_output

PARALLEL_BATCH_COUNT = 4
PARALLEL_UPLOAD_COUNT = 8

LocalFiles = Mapping[str, Path]
"""By the path of its output, each local file."""
_ReplyT = TypeVar("_ReplyT")


def abort_upload(session: Session, spec: UploadSpec) -> None:
    """Try to free the upload's space, and to supersede its commit if that is still on its way."""
    with contextlib.suppress(CostageError):
        # An empty context has no caller check: the abort is also for a caller that has gone.
        contextvars.Context().run(session.call, AbortUpload(spec.upload_id), timeout=0.5)


def _split_batches(files: LocalFiles) -> Iterator[dict[str, Path]]:
    """Leave out the files that are not small and regular."""
    batch: dict[str, Path] = {}
    batch_size = 0
    for path, local_path in files.items():
        with contextlib.suppress(OSError):
            if stat.S_ISREG((status := local_path.stat()).st_mode) and status.st_size <= MAX_INLINE_SIZE:
                if len(batch) == MAX_BATCH_COUNT or batch_size + status.st_size > MAX_BATCH_SIZE:
                    yield batch
                    batch, batch_size = {}, 0
                batch[path], batch_size = local_path, batch_size + status.st_size
    if batch:
        yield batch


def _load_commits(session: Session, files: LocalFiles, *, overwrite: bool, is_staged: bool) -> dict[str, CommitUpload]:
    """Leave out each file that has grown, or that cannot be read. Its own upload raises the error."""
    commits, remaining_size = {}, MAX_BATCH_SIZE
    task_index, run_index = session.get_task_index(), session.get_run_index()
    for path, local_path in files.items():
        with contextlib.suppress(OSError, CostageError), open(local_path, "rb", buffering=0) as file:
            source = FileSource(file.fileno(), path)
            # A file in /proc reports a size of 0.
            if source.size > min(MAX_INLINE_SIZE, remaining_size) or (not source.size and file.read(1)):
                continue
            spec = UploadSpec(secrets.token_hex(16), normalize_path(path), source.size, overwrite, session.site)
            content_hash = 0 if task_index is None else source.content_hash
            spec = replace(spec, task_index=task_index, run_index=run_index, content_hash=content_hash)
            is_complete = not os.fstat(file.fileno()).st_mode & stat.S_ISVTX
            commits[path] = CommitUpload(
                replace(spec, is_staged=is_staged), source.checksum, is_complete, (), data=source.read_content()
            )
            remaining_size -= source.size
    return commits


def _send_batch(
    session: Session,
    request: CommitBatch[_ReplyT],
    on_attempt: Callable[[], object] = lambda: None,
    timeout: float | None = None,
    site: str | None = None,
) -> _ReplyT:
    """Wait out any outage. Only the first call carries the data; later ones ask for the outcome."""
    deadline = time.monotonic() + (float("inf") if timeout is None else timeout)
    while True:
        on_attempt()
        try:
            return session.call(request, timeout=min(INLINE_TIMEOUT, deadline - time.monotonic()), site=site)
        except UnavailableError as error:
            if time.monotonic() >= deadline:
                path = request.commits[0].spec.path
                raise CostageTimeoutError(f"{path}: the save was not acknowledged in {timeout:g} s: {error}") from None
            request = replace(request, commits=tuple(replace(commit, data=None) for commit in request.commits))


def upload_small_files(
    session: Session,
    files: LocalFiles,
    *,
    overwrite: bool,
    is_staged: bool = False,
    timeout: float | None = None,
    on_progress: Callable[[int, int], None] = lambda file_count, size: None,
    cancel_timeout: float = 0.0,
) -> dict[str, int]:
    """Return the content id of each saved output, by path. `upload_file` saves the others, or raises their error.

    `on_progress` takes the number of saved outputs and their total size.
    """
    content_ids: dict[str, int] = {}

    def upload_batch(batch: LocalFiles, report_progress: ProgressCallback) -> None:
        if not (commits := _load_commits(session, batch, overwrite=overwrite, is_staged=is_staged)):
            return
        request, flag_index = CommitUploads(commits=tuple(commits.values())), get_task_index(get_worker_id())
        mark_output(*(flag := (request.commits[0].spec.path, flag_index, "batch")))
        try:
            with contextlib.nullcontext() if is_staged else session.record_refusal():
                reply = _send_batch(session, request, lambda: report_progress(0), timeout)
        except BaseException:
            abort_upload(session, request.commits[0].spec)
            raise
        saved_ids = {path: each for path, each in zip(commits, reply, strict=True) if each is not None}
        remove_own_flag(*flag)
        for path in saved_ids:
            unmark_output(commits[path].spec.path, flag_index)
        content_ids.update(saved_ids)
        report_progress(sum(commits[path].spec.size for path in saved_ids))

    transfers = [functools.partial(upload_batch, batch) for batch in _split_batches(files)]
    run_transfers(transfers, PARALLEL_BATCH_COUNT, lambda _, size: on_progress(len(content_ids), size), cancel_timeout)
    return content_ids


def _stage_files(session: Session, files: LocalFiles) -> list[int]:
    def stage_file(path: str, _: ProgressCallback) -> None:
        # Deferred: the block protocol would double the CPU time of a supervisor whose outputs are all small.
        with deferred_import_lock:
            from costage.client.write.output import upload_file

        try:
            content_ids[path] = upload_file(session, files[path], path, overwrite=True, is_staged=True).content_id
        except Exception as error:
            raise CostageError(f"cannot save {files[path]}: {error}") from error

    content_ids = upload_small_files(session, files, overwrite=True, is_staged=True)
    transfers = [functools.partial(stage_file, path) for path in files if path not in content_ids]
    run_transfers(transfers, PARALLEL_UPLOAD_COUNT, lambda *_: None, 0.0)
    return list(content_ids.values())


def finish_task(session: Session, task_index: int, files: LocalFiles) -> None:
    """Save `files` at two sites, name them and finish the task, in one change. Waits out any outage."""
    commits = _load_commits(session, next(_split_batches(files), {}), overwrite=True, is_staged=True)
    content_ids = _stage_files(session, {path: files[path] for path in files if path not in commits})
    # Only this site's agent knows of the failures that were reported to it.
    request = FinishTask(task_index, tuple(content_ids), commits=tuple(commits.values()))
    try:
        _send_batch(session, request, site=session.site)
    except UploadExpiredError:
        content_ids += _stage_files(session, {path: files[path] for path in commits})
        _send_batch(session, FinishTask(task_index, tuple(content_ids)), site=session.site)
