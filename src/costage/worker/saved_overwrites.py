"""Notices when one run of a `{file}` command replaces or removes what an earlier run saved in the job's directory."""

import contextlib
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from costage.model.paths import is_within
from costage.protocol.output_changes import CHANGE_LOG_SUFFIX, OutputChange
from costage.worker.job_directory import JobDirectory
from costage.worker.overwrites import build_overwrite_error


def _take_changes(log_path: Path) -> list[OutputChange]:
    data = b""
    with contextlib.suppress(FileNotFoundError):
        data = log_path.read_bytes()
        log_path.unlink()
    return msgspec.json.Decoder(OutputChange).decode_lines(data)


def detect_saved_overwrites(
    commands: Iterable[list[str]], directory: JobDirectory, task_index: int, output_directory: str
) -> Iterator[list[str]]:
    """Yield each command to be run. It may append to an earlier one's output, update it or rename it."""
    versions: dict[str, tuple[int, str]] = {}
    """By path, the first run whose data the output holds, and its version."""
    for run_index, command in enumerate(commands):
        yield command
        replaced_versions = {}
        for change in _take_changes(directory.get_task_path(task_index, CHANGE_LOG_SUFFIX)):
            first_run_index, version = versions.pop(change.source_path, (run_index, change.version))
            old_run_index, old_version = versions.pop(change.path, (run_index, ""))
            if change.is_update:
                first_run_index = old_run_index
            elif old_run_index < run_index and is_within(change.path, output_directory):
                replaced_versions[change.path] = old_version
            if version:
                versions[change.path] = first_run_index, version
        for path, version in replaced_versions.items():
            if path not in versions or versions[path][1] != version:
                raise build_overwrite_error("overwrote" if path in versions else "removed", Path(path))
