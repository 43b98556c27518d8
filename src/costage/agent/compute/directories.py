"""The directory in which the agent keeps an attempt. Only the local backend's pilots use any of it."""

import contextlib
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from costage.agent.compute.backends.base import Allocation
from costage.agent.compute.journal import encode_records, read_opening
from costage.agent.compute.records import AttemptOpened
from costage.model.durable import create_directory, write_file
from costage.protocol.api.pilot_api import Launch, Share
from costage.worker.directory_trees import measure_directory_size, remove_tree

RETENTION_TIME = 7 * 86400.0
RETENTION_SIZE = 20 * 10**9
"""The directories of ended jobs are removed, oldest first, past this age or this total size."""


class LaunchRecord(msgspec.Struct, frozen=True):
    """What the agent needs to start pilots and to serve them."""

    version: Literal[1]
    user: str
    secret: str
    allocation: Allocation
    launch: Launch
    tasks: dict[int, Share]


class AttemptDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.journal_path = path / "journal"
        """Its creation commits the launch."""
        self.launch_path = path / "launch"
        """Has the job's environment, and is removed once no pilot is left."""
        self.gateways_path = path / "gateways"
        self.scratch_path = path / "run"
        """Belongs to the submitter."""
        self.pilot_log_path = path / "pilot.log"

    def __eq__(self, other: object) -> bool:
        return isinstance(other, AttemptDirectory) and other.path == self.path

    def __hash__(self) -> int:
        return hash(self.path)

    def commit_launch(self, record: LaunchRecord, opening: AttemptOpened, gateway_names: tuple[str, ...]) -> None:
        create_directory(self.path)
        self.path.chmod(0o711)
        if gateway_names:
            self.write_gateway_names(gateway_names)
        write_file(self.launch_path, msgspec.msgpack.encode(record))
        write_file(self.journal_path, encode_records([opening]))

    def is_launched(self, retry_id: str | None) -> bool:
        """A restore frees attempt numbers, so the directory may be that of another retry."""
        opening = read_opening(self.journal_path)
        return opening is not None and (retry_id is None or opening.retry_id in (None, retry_id))

    def read_launch(self) -> LaunchRecord | None:
        with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            return msgspec.msgpack.decode(self.launch_path.read_bytes(), type=LaunchRecord)
        return None

    def remove_launch(self) -> None:
        with contextlib.suppress(OSError):
            self.launch_path.unlink()

    def read_gateway_names(self) -> tuple[str, ...]:
        """Return the gateways that the job has used."""
        with contextlib.suppress(FileNotFoundError):
            return tuple(self.gateways_path.read_text(errors="replace").split())
        return ()

    def write_gateway_names(self, names: Iterable[str]) -> None:
        write_file(self.gateways_path, " ".join(names).encode())


def get_attempt_directory(root: Path, job_id: int, submitted_at: float, attempt: int) -> AttemptDirectory:
    return AttemptDirectory(root / f"{job_id}-{attempt}-{submitted_at * 1000:.0f}")


def remove_expired_directories(paths: Iterable[Path]) -> None:
    now, total_size = time.time(), 0
    for modified_at, path in sorted(((path.stat().st_mtime, path) for path in paths), reverse=True):
        total_size += measure_directory_size(path)
        if now - modified_at > RETENTION_TIME or total_size > RETENTION_SIZE:
            remove_tree(path)
