"""Catalog segments: immutable files that hold what is too large for etcd, and the records that refer to them."""

import enum

import msgspec

from costage.model.jobs import Job, JobStatus
from costage.model.records import Output, Record


class ArchiveFile(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A file on tape, as an operator registers it."""

    path: str
    size: int
    checksum: str
    """`algorithm:lowercase hex`"""
    cartridge: str | None = None
    position: int = 0


class Segment(msgspec.Struct, frozen=True, omit_defaults=True):
    """The content of a segment file."""

    files: tuple[ArchiveFile, ...] = ()
    content_ids: tuple[int, ...] = ()
    """One for each of `files`."""
    moved_files: tuple[ArchiveFile, ...] = ()
    """Files of earlier segments with a new cartridge or position."""
    outputs: tuple[Output, ...] = ()
    removed_output_paths: tuple[str, ...] = ()
    jobs: tuple[tuple[Job, JobStatus], ...] = ()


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


class OutputTombstone(Record, frozen=True):
    """Hides an output name that a segment may hold. Each `Removal` of an `Output` leaves one."""

    path: str


class Archival(Record, frozen=True):
    """Removes a record from the state because a segment now holds it."""

    record_type: str
    key: int | str
