"""The interface between a mover and a tape system."""

import pkgutil
import re
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from costage.model.config import Section, TapeConfig, convert_section
from costage.model.errors import CostageError, UsageError
from costage.model.tape_writes import StoredFile

OptionsT = TypeVar("OptionsT", bound=Section)

CHUNK_SIZE = 2**20
"""The unit of transfer from a drive."""
_BUILT_IN_BACKENDS = {"command": "costage.tape.command:CommandDrive", "rest": "costage.tape.rest:RestDrive"}

MAX_READ_COUNT = 3
"""A file fails after this many failed reads."""

MISSING_FILE_PATTERN = re.compile(r"no such file|(file|path) (\S+ )?(does not exist|not found)", re.IGNORECASE)
CORRUPT_FILE_PATTERN = re.compile(r"checksum mismatch|medi(a|um) error", re.IGNORECASE)
"""A fault of the service can have the same words, so a backend confirms a match by other evidence."""


class TapeFile(msgspec.Struct, frozen=True):
    path: str
    size: int
    checksum: str
    cartridge: str
    """Empty if the tape system does not disclose it."""
    position: int
    """The file's sequence number on the cartridge."""


class DriveFailedError(CostageError):
    """The drive is out of service; the file is not at fault."""


class CartridgeBusyError(CostageError):
    """Another drive is using the cartridge."""


class TapeReadError(CostageError):
    """The tape system works, and the file itself is missing or corrupt. A backend needs evidence of both."""


class FileUnavailableError(CostageError):
    """The file cannot be read at present. This does not count as a failed read."""


class WriteRefusedError(CostageError):
    """The tape system will never accept the file."""


class TapeDrive(ABC):
    """One drive. Methods block, are never called concurrently, and may raise `DriveFailedError`.

    The defaults suit a tape system that mounts cartridges by itself.
    """

    queue_depth = 0
    """If positive, the tape system schedules its own reads, and `prefetch_files` gets about this many files."""
    retry_delay = 0.0
    """The seconds from a failed or deferred read to the next attempt at that file."""
    recall_window = 0.0
    """The cluster's, which the mover sets."""

    def __init__(self, config: TapeConfig, name: str) -> None:
        self.config = config
        self.name = name

    def load_state(self, directory: Path) -> None:  # noqa: B027
        """Continue from the state that an earlier process has saved in `directory`. This is the first call."""

    def check_health(self) -> None:  # noqa: B027
        """Raise `DriveFailedError` if the drive is out of service."""

    def mount_cartridge(self, cartridge: str) -> None:  # noqa: B027
        """Load `cartridge` unless it is loaded, and hold it exclusively, or raise `CartridgeBusyError`."""

    def release_cartridge(self) -> None:  # noqa: B027
        """Allow another drive to take the loaded cartridge."""

    def prefetch_files(self, files: Sequence[TapeFile]) -> set[str]:
        """Start to stage `files`, all the unread ones, and return the paths that `read_file` need not wait for."""
        return {file.path for file in files}

    def cancel_files(self, files: Sequence[TapeFile]) -> None:  # noqa: B027
        """Stop staging `files`, which nobody needs any more. A call of `prefetch_files` follows.

        That call also returns the paths of those that the library has read, so that the mover saves their bytes.
        """

    def stream_to_position(self, position: int) -> None:  # noqa: B027
        """Pass the few files before `position` at reading speed, and transfer none. Give up after `seek_time`."""

    def abort_operation(self) -> None:  # noqa: B027
        """Make a stalled method raise `DriveFailedError`. Another thread calls this, and it must not block."""

    @abstractmethod
    def read_file(self, file: TapeFile, offset: int, write: Callable[[bytes], None]) -> None:
        """Pass the bytes of `file` from `offset` to its end to `write`, in order, or raise `TapeReadError`."""

    # The remaining methods are for writes. Their paths are the tape system's, and they may raise `WriteRefusedError`,
    # or `FileUnavailableError` for a later attempt.

    def translate_path(self, path: str) -> str:
        """Return the tape system's path for a catalog path."""
        return path

    def stat_file(self, path: str, algorithm: str) -> StoredFile | None:
        """Return None only if `path` certainly does not exist. The checksum is that of the stored bytes."""
        raise WriteRefusedError(f"the tape backend {self.config.backend} accepts no writes")

    def upload_file(self, file: TapeFile, path: str, chunks: Iterable[bytes]) -> None:
        """Store the content of `file` under the temporary `path`, and create its directory."""
        raise NotImplementedError

    def rename_file(self, path: str, new_path: str) -> None:
        """Do not replace `new_path`, which is in the same directory."""
        raise NotImplementedError

    def remove_file(self, path: str) -> None:
        """Remove a temporary file, if it exists."""
        raise NotImplementedError


def parse_options(config: TapeConfig, options_type: type[OptionsT]) -> OptionsT:
    try:
        options: OptionsT = convert_section(config.options, options_type)
    except (UsageError, msgspec.ValidationError) as error:
        raise UsageError(f"invalid tape.options for the {config.backend} backend: {error}") from None
    return options


def open_drive(config: TapeConfig, name: str) -> TapeDrive:
    """Instantiate `config.backend`: a built-in name or `module:Class`."""
    try:
        drive_type: type[TapeDrive] = pkgutil.resolve_name(_BUILT_IN_BACKENDS.get(config.backend, config.backend))
    except (ImportError, AttributeError, ValueError) as error:
        raise UsageError(
            f"invalid tape backend {config.backend!r} ({error}): "
            f"expected {', '.join(_BUILT_IN_BACKENDS)} or module:Class"
        ) from None
    return drive_type(config, name)
