"""Converts the job directories of releases up to 0.3, in which each task's logs were files under `run/`."""

import contextlib
import os
import re
import stat
import threading
from collections.abc import Iterator
from pathlib import Path

import msgspec

from costage.agent.compute.directories import AttemptDirectory
from costage.agent.compute.journal import encode_records
from costage.agent.compute.records import EventReceived
from costage.model.durable import open_atomically
from costage.protocol.api.pilot_api import STREAMS, Event, LogWritten, ShareResult, TaskStarted, TaskSucceeded

OLD_LAUNCH_NAME = "launch.json"
_CHUNK_SIZE = 1 << 20
_lock = threading.Lock()


def is_old_directory(directory: AttemptDirectory) -> bool:
    """Return whether an earlier release has launched the attempt."""
    return (directory.path / "handle").exists()


def _iterate_chunks(path: Path) -> Iterator[bytes]:
    """The submitter owns the directory, so a link, a FIFO or another account's file reads as empty."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    except OSError:
        return
    try:
        status = os.fstat(descriptor)
        if stat.S_ISREG(status.st_mode) and status.st_uid == path.parent.stat().st_uid:
            yield from iter(lambda: os.read(descriptor, _CHUNK_SIZE), b"")
    finally:
        os.close(descriptor)


def _iterate_events(run_path: Path, names: set[str]) -> Iterator[Event]:
    def list_tasks(suffix: str) -> set[int]:
        return {int(name.partition(".")[0]) for name in names if re.fullmatch(rf"[0-9]{{1,9}}\.{suffix}", name)}

    succeeded_indexes = list_tasks("succeeded")
    for rank in list_tasks("results"):
        for line in b"".join(_iterate_chunks(run_path / f"{rank}.results")).splitlines():
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                if not (result := msgspec.json.decode(line, type=ShareResult)).reason_code:
                    succeeded_indexes.add(result.index)
    for index in sorted(list_tasks("files") | list_tasks("stdout") | list_tasks("succeeded")):
        yield TaskStarted(index)
        for stream in STREAMS:
            yield from (LogWritten(index, stream, data) for data in _iterate_chunks(run_path / f"{index}.{stream}"))
        if index in succeeded_indexes:
            yield TaskSucceeded(index)


def migrate_directory(directory: AttemptDirectory) -> None:
    """Move the logs into a journal without an opening, which only serves them.

    A supervisor of the earlier release that still runs stops once its results file is gone.
    """
    with _lock:
        if not is_old_directory(directory):
            return
        status, run_path = directory.path.stat(), directory.scratch_path
        names = set(os.listdir(run_path)) if run_path.is_dir() else set()
        if names and not directory.journal_path.exists():
            with open_atomically(directory.journal_path) as file:
                file.writelines(encode_records([EventReceived(0, event)]) for event in _iterate_events(run_path, names))
        for name in names:
            if name.endswith((".results", *STREAMS)):
                with contextlib.suppress(OSError):
                    (run_path / name).unlink()
        (directory.path / OLD_LAUNCH_NAME).unlink(missing_ok=True)
        os.utime(directory.path, ns=(status.st_atime_ns, status.st_mtime_ns))  # The retention counts from it.
