"""The agent's access to job directories, which trusts nothing that the submitter can write."""

import contextlib
import os
import stat
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from costage.agent.compute.accounts import Account
from costage.model.config import encode_snapshot
from costage.model.durable import create_directory, write_file
from costage.model.errors import UsageError
from costage.protocol.user_api import Locations
from costage.worker.directory_trees import measure_directory_size, remove_tree
from costage.worker.job_directory import Assignments, JobDirectory, Launch, ShareResult
from costage.worker.report import Progress, SupervisorReport, decode_report

RETENTION_TIME = 7 * 86400.0
RETENTION_SIZE = 20 * 10**9
"""The directories of ended jobs are removed, oldest first, past this age or this total size."""

_RESULTS_SIZE_MAX = 32 << 20
_PROGRESS_SIZE_MAX = 1 << 16
_SUPERVISOR_LOG_SIZE_MAX = 1 << 16


def create_job_directory(
    directory: JobDirectory, launch: Launch, locations: Locations, token: str, account: Account
) -> None:
    create_directory(directory.path)
    directory.run_path.mkdir(mode=0o700, exist_ok=True)
    directory.path.chmod(0o711)
    os.chown(directory.run_path, account.user_id, -1)
    _write_private_file(directory, directory.launch_path, msgspec.json.encode(launch))
    write_locations(directory, locations)
    write_token(directory, token)


def write_retry_id(directory: JobDirectory, retry_id: str) -> None:
    if retry_id:
        write_file(directory.retry_id_path, retry_id.encode())
        directory.retry_id_path.chmod(0o600)


def is_of_other_retry(directory: JobDirectory, retry_id: str | None) -> bool:
    """Return whether `directory` is that of an attempt whose number a restore has freed."""
    if retry_id is None or not directory.handle_path.exists():
        return False
    if directory.retry_id_path.exists():
        return directory.retry_id_path.read_text() != retry_id
    # An older release wrote no id, and its attempt may still be running.
    return bool(retry_id) and not directory.launch_path.exists()


def write_locations(directory: JobDirectory, locations: Locations) -> None:
    _write_private_file(directory, directory.locations_path, msgspec.msgpack.encode(locations))


def write_assignments(directory: JobDirectory, assignments: Assignments) -> None:
    _write_private_file(directory, directory.assignments_path, msgspec.msgpack.encode(assignments))


def write_config_snapshot(directory: JobDirectory, config_path: Path) -> None:
    # The agent keeps launching jobs while an operator's edit is invalid.
    with contextlib.suppress(UsageError, FileNotFoundError):
        snapshot = encode_snapshot(config_path, config_path.read_bytes())
        _write_private_file(directory, directory.config_snapshot_path, snapshot)


def write_token(directory: JobDirectory, token: str) -> None:
    _write_private_file(directory, directory.token_path, token.encode())


def _write_private_file(directory: JobDirectory, path: Path, content: bytes) -> None:
    """Atomically replace `path` with a file that only the submitter can read."""
    temporary_path = path.with_suffix(".new")
    temporary_path.unlink(missing_ok=True)
    temporary_path.touch(mode=0o600)
    temporary_path.write_bytes(content)
    os.chown(temporary_path, directory.run_path.stat().st_uid, -1)
    temporary_path.replace(path)


def add_gateway_names(directory: JobDirectory, names: set[str]) -> None:
    """Append in place: over NFS, a supervisor could still see a file that was replaced."""
    if not directory.gateways_path.exists():
        _write_private_file(directory, directory.gateways_path, b"")
    with directory.gateways_path.open("a") as file:
        if new_names := names - directory.read_gateway_names():
            print(*new_names, file=file, flush=True)
            os.fsync(file.fileno())


def commit_handle(directory: JobDirectory, handle: str) -> None:
    write_file(directory.handle_path, f"{handle}\n".encode())
    directory.handle_path.chmod(0o644)


def read_worker_file(path: Path, offset: int, size_max: int) -> bytes:
    """Read from a file in `run/`. A link, a FIFO or another account's file reads as empty, like a missing one."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    except OSError:
        return b""
    try:
        status = os.fstat(descriptor)
        if not stat.S_ISREG(status.st_mode) or status.st_uid != path.parent.stat().st_uid or offset >= status.st_size:
            return b""
        return os.pread(descriptor, min(size_max, status.st_size - offset), offset)
    finally:
        os.close(descriptor)


def _iterate_lines(path: Path) -> Iterator[bytes]:
    offset = 0
    while lines := read_worker_file(path, offset, _RESULTS_SIZE_MAX).rpartition(b"\n")[0]:
        offset += len(lines) + 1
        yield from lines.splitlines()


def read_outcome(directory: JobDirectory) -> tuple[list[ShareResult], str]:
    """Return the results of the shares, and the last line that a supervisor printed."""
    results = []
    for path in directory.list_results_paths():
        for line in _iterate_lines(path):
            # A share whose line was cut short has no result, and so fails.
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                results.append(msgspec.json.decode(line, type=ShareResult))
    return results, read_supervisor_error(directory)


def read_supervisor_error(directory: JobDirectory) -> str:
    log = read_worker_file(directory.supervisor_log_path, 0, _SUPERVISOR_LOG_SIZE_MAX)
    return log.decode(errors="replace").strip().rpartition("\n")[2]


def read_reports(directory: JobDirectory) -> dict[str, SupervisorReport]:
    """Return the readable reports, by the rank of their supervisor."""
    reports = {}
    with contextlib.suppress(OSError):
        for path in directory.list_report_paths():
            if report := decode_report(read_worker_file(path, 0, _RESULTS_SIZE_MAX), SupervisorReport):
                reports[path.stem] = report
    return reports


def read_progress(directory: JobDirectory, ranks: Iterable[int]) -> dict[int, Progress]:
    """Return the readable progress of each of `ranks`."""
    progresses = {}
    for rank in ranks:
        with contextlib.suppress(OSError):
            data = read_worker_file(directory.get_progress_path(rank), 0, _PROGRESS_SIZE_MAX)
            if progress := decode_report(data, Progress):
                progresses[rank] = progress
    return progresses


def remove_secrets(directory: JobDirectory) -> None:
    """Remove the environment of an attempt that has ended."""
    with contextlib.suppress(OSError):
        directory.launch_path.with_suffix(".new").unlink(missing_ok=True)
        directory.launch_path.unlink()


def remove_expired_directories(paths: Iterable[Path]) -> None:
    now, total_size = time.time(), 0
    for modified_at, path in sorted(((path.stat().st_mtime, path) for path in paths), reverse=True):
        total_size += measure_directory_size(path)
        if now - modified_at > RETENTION_TIME or total_size > RETENTION_SIZE:
            remove_tree(path)
