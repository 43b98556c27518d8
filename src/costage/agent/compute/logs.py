"""Reading the workers' logs."""

import math
import os
import re

from costage.agent.compute.directories import read_outcome, read_worker_file
from costage.protocol.job_api import LogChunk, Logs, ReadLogs
from costage.worker.job_directory import STREAMS, JobDirectory

MAX_REPLY_SIZE = 4 << 20

_SHARE_FILE_NAME = re.compile(r"(\d{1,9})\.files", re.ASCII)
_SUCCESS_FILE_NAME = re.compile(r"(\d{1,9})\.succeeded", re.ASCII)


def _find_shares(
    directories: dict[int, JobDirectory], counted_attempts: dict[int, int] | None
) -> dict[int, tuple[JobDirectory, set[str]]]:
    """Return, by share index, the last of `directories` that ran the share, and the names of its files."""
    shares: dict[int, tuple[JobDirectory, set[str]]] = {}
    for attempt, directory in directories.items():
        try:
            names = set(os.listdir(directory.run_path))
        except FileNotFoundError:
            continue
        if counted_attempts is not None:
            # A share that failed here has succeeded at another site.
            indexes = [result.index for result in read_outcome(directory)[0] if not result.reason_code]
            indexes += [int(match[1]) for match in map(_SUCCESS_FILE_NAME.fullmatch, names) if match]
            indexes = [index for index in indexes if counted_attempts.get(index, math.inf) <= attempt]
        else:
            indexes = [int(match[1]) for match in map(_SHARE_FILE_NAME.fullmatch, names) if match]
        shares |= dict.fromkeys(indexes, (directory, names))
    return shares


def read_logs(
    directories: dict[int, JobDirectory], request: ReadLogs, has_ended: bool, counted_attempts: dict[int, int] | None
) -> Logs:
    """Return the data after the request's offsets in `directories`, which are by attempt.

    `counted_attempts` selects the runs that make up a completed job's result.
    """
    chunks, remaining_size = [], MAX_REPLY_SIZE
    shares = _find_shares(directories, counted_attempts)
    for index in sorted(shares.keys() - request.excluded_indexes):
        directory, names = shares[index]
        for stream in STREAMS:
            path = directory.get_log_path(index, stream)
            log_name = f"{directory.path.name}/{path.name}"
            offset = max(request.offsets.get(log_name, 0), 0)
            if path.name in names and (data := read_worker_file(path, offset, remaining_size)):
                chunks.append(LogChunk(log_name, index, stream, data, offset + len(data)))
                remaining_size -= len(data)
    is_finished = has_ended and remaining_size > 0
    attempts = frozenset(attempt for attempt, directory in directories.items() if directory.run_path.is_dir())
    return Logs(
        chunks, is_finished, frozenset(shares if is_finished and counted_attempts is not None else ()), attempts
    )
