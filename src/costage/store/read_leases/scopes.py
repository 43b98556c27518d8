"""Which lookups a change can affect. A scope is `/`, `/outputs`, `/outputs/USER` or `ARCHIVE_SCOPE`."""

from collections.abc import Collection, Iterable

from costage.model.paths import OUTPUT_ROOT, get_job_output_directory, is_output_path, is_within
from costage.model.records import Removal
from costage.model.segments import Archival
from costage.model.state import Change, ClusterState, get_record_key

ARCHIVE_SCOPE = "/archive"
"""Stands for every path outside `/outputs`."""


def get_scope(path: str) -> str:
    return "/".join(path.split("/", 3)[:3]) if path == "/" or is_output_path(path) else ARCHIVE_SCOPE


def has_overlap(paths: Iterable[str], other_paths: Collection[str]) -> bool:
    return any(is_within(path, other) or is_within(other, path) for path in paths for other in other_paths)


def find_changed_path(state: ClusterState, change: Change) -> str | None:
    """Return the path at, above or below which `change` may alter an answer, apart from replica locations."""
    if isinstance(change, Removal | Archival):
        record_type, key = change.record_type, change.key
    else:
        record_type, key = type(change).__name__, get_record_key(change)
    match record_type:
        case "Output" | "OutputTombstone" | "GroupDirectory" | "ExpiryNotice":
            return str(key)
        case "Job" | "JobStatus" | "TaskCompletion" | "DiscardedResult":
            job = state.jobs.get(int(key))
            return get_job_output_directory(job.user, job.job_id) if job else OUTPUT_ROOT
        case "CatalogSegment" | "Dataset" | "SharedPaths":
            return "/"
    return None
