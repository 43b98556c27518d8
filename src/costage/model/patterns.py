"""Matching a dataset's patterns against a path that need not exist."""

import glob
from collections.abc import Iterable
from fnmatch import fnmatchcase

from costage.model.paths import is_within, parse_job_output_path


def list_job_searches(pattern: str, matched_paths: Iterable[str]) -> list[tuple[str, str]]:
    """Return each `/outputs/USER` of which `pattern` has selected jobs' files by a glob for the id, with that glob."""
    components = pattern.split("/")[:4]
    id_pattern = "*" if "**" in components else "".join(components[3:])
    job_paths = (path for path in matched_paths if parse_job_output_path(path)[0]) if glob.has_magic(id_pattern) else ()
    return sorted({("/".join(path.split("/")[:3]), id_pattern) for path in job_paths})


def may_select_path(pattern: str, path: str) -> bool:
    """Return whether the directory, file or glob `pattern` of a dataset selects a file at `path`, if there is one."""
    names = path.split("/")
    matched_counts = {0}
    for component in pattern.rstrip("/").split("/"):
        if component == "**":
            matched_counts = set(range(min(matched_counts, default=len(names) + 1), len(names) + 1))
        else:
            matched_counts = {
                count + 1 for count in matched_counts - {len(names)} if fnmatchcase(names[count], component)
            }
    return bool(matched_counts) or is_within(path, pattern)
