"""Reading the workers' logs."""

import os
import re
from collections.abc import Iterator, Mapping
from pathlib import Path

from costage.agent.compute.directories import read_worker_file
from costage.protocol.job_api import LogChunk
from costage.worker.job_directory import STREAMS, JobDirectory

MAX_REPLY_SIZE = 4 << 20

_SHARE_FILE_NAME = re.compile(r"(\d{1,9})\.files", re.ASCII)


def _iterate_logs(directories: list[JobDirectory]) -> Iterator[tuple[int, str, Path]]:
    """Yield the share index, stream and path of each log, from the last of `directories` that ran the share."""
    shares: dict[int, tuple[JobDirectory, set[str]]] = {}
    for directory in directories:
        try:
            names = set(os.listdir(directory.run_path))
        except FileNotFoundError:
            continue
        shares |= {int(match[1]): (directory, names) for match in map(_SHARE_FILE_NAME.fullmatch, names) if match}
    for index, (directory, names) in sorted(shares.items()):
        for stream in STREAMS:
            if (path := directory.get_log_path(index, stream)).name in names:
                yield index, stream, path


def read_log_chunks(directories: list[JobDirectory], offsets: Mapping[str, int]) -> tuple[list[LogChunk], bool]:
    """Return the data after `offsets` in the directories of a job's attempts, and whether that is all of it."""
    chunks, remaining_size = [], MAX_REPLY_SIZE
    for index, stream, path in _iterate_logs(directories):
        log_name = f"{path.parents[1].name}/{path.name}"
        offset = max(offsets.get(log_name, 0), 0)
        if data := read_worker_file(path, offset, remaining_size):
            chunks.append(LogChunk(log_name, index, stream, data, offset + len(data)))
            remaining_size -= len(data)
    return chunks, remaining_size > 0
