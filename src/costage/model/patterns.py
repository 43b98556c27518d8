"""Matching a dataset's patterns against a path that need not exist."""

from fnmatch import fnmatchcase

from costage.model.paths import is_within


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
