"""Catalog segments: immutable files that hold what is too large for etcd, and the records that refer to them."""

import enum
import re

import msgspec

from costage.model.checksums import DIGEST_SIZES
from costage.model.errors import UsageError
from costage.model.jobs import Job, JobStatus
from costage.model.paths import OUTPUT_ROOT, is_output_path, normalize_path
from costage.model.records import Output, Record

MAX_FILE_SIZE = 2**50
CANONICAL_CHECKSUM = re.compile("|".join(f"{name}:[0-9a-f]{{{2 * size}}}" for name, size in DIGEST_SIZES.items()))

JOB_HISTORY_RETENTION = 400 * 86400.0


class ArchiveFile(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A file on tape, as an operator registers it."""

    path: str
    size: int
    checksum: str
    """`algorithm:lowercase hex`"""
    cartridge: str | None = None
    position: int = 0
    has_zero_position: bool = False
    """`position` is 0 because the operator gave that value, not because it is unknown."""


def validate_archive_file(file: ArchiveFile) -> None:
    if file.path != normalize_path(file.path):
        raise UsageError(f"invalid path {file.path!r}: expected the spelling {normalize_path(file.path)!r}")
    if file.path == "/" or is_output_path(file.path):
        raise UsageError(f"invalid path {file.path!r}: an archive file needs a name outside {OUTPUT_ROOT}")
    if not (0 <= file.size <= MAX_FILE_SIZE and 0 <= file.position < 2**63):
        raise UsageError(f"{file.path}: size {file.size} or position {file.position} is out of range")
    if file.cartridge is not None and not (len(file.cartridge) <= 255 and file.cartridge.isprintable()):
        raise UsageError(
            f"{file.path}: invalid cartridge {file.cartridge[:40]!r}: expected up to 255 printable characters"
        )
    if not CANONICAL_CHECKSUM.fullmatch(file.checksum):
        raise UsageError(f"{file.path}: invalid checksum {file.checksum!r}: expected a form such as adler32:024d0127")


class Segment(msgspec.Struct, frozen=True, omit_defaults=True):
    """The content of a segment file."""

    files: tuple[ArchiveFile, ...] = ()
    content_ids: tuple[int, ...] = ()
    """One for each of `files`."""
    updated_files: tuple[ArchiveFile, ...] = ()
    """Files of earlier segments with a new cartridge or position. In a segment of release 0.1, also a new checksum."""
    outputs: tuple[Output, ...] = ()
    removed_output_paths: tuple[str, ...] = ()
    jobs: tuple[tuple[Job, JobStatus], ...] = ()
    pages: dict[str, bytes] = msgspec.field(default_factory=dict)
    """Checkpoint pages. A checkpoint names such a segment, and no `CatalogSegment` does."""
    nonce: bytes = b""
    """Gives two segments with the same content different ids."""
    removed_file_ids: tuple[int, ...] = ()
    """Files of earlier segments. A file whose content changed is removed, and added again with new ids."""
    file_ids: tuple[int, ...] = ()
    """If `files` were outputs, the ids that they keep."""


class SegmentKind(enum.StrEnum):
    FILES = "files"
    OUTPUTS = "outputs"
    JOBS = "jobs"


class CatalogSegment(Record, frozen=True):
    """Adds a segment, already on disk at two sites, to the catalog. Its files get consecutive ids."""

    segment_id: str
    """The SHA-256 of the segment file."""
    first_file_id: int
    file_count: int
    index: int = 0
    """Segments are loaded in the order of their indexes."""
    kind: SegmentKind = SegmentKind.FILES
    created_at: float = 0.0
    removed_id_range: tuple[int, int] = (0, 0)
    """Half-open, and covers the removed files. Until the segment is loaded, no file in it may be looked up."""


class OutputTombstone(Record, frozen=True):
    """Hides an output name that a segment may hold. Each `Removal` of an `Output` leaves one."""

    path: str


class Purge(Record, frozen=True):
    """Ends a migration that removed secrets. Each copy of the state takes a checkpoint, which drops earlier deltas."""

    name: str
    segment_ids: tuple[str, ...]
    """Replaced segments, whose files are deleted without the usual retention."""
    checkpoint_count: int = 0
    committed_at: float = 0.0
    """The time of the latest of those checkpoints."""


class Archival(Record, frozen=True):
    """Removes a record from the state because a segment now holds it."""

    record_type: str
    key: int | str
