"""Paths of the cluster's namespace."""

import re
from collections.abc import Iterable

from costage.model.errors import UsageError

OUTPUT_ROOT = "/outputs"
EARLIER_ATTEMPTS_NAME = "earlier-attempts"
"""The directory in `/outputs/USER` to which a retry moves the files of unfinished tasks."""
SNAPSHOT_ROOT = f"{OUTPUT_ROOT}/.snapshots"
"""Has a directory for each user, with the copies of submit directories. No user's name starts with a dot."""
SNAPSHOT_VARIABLE = "COSTAGE_SUBMIT_DIRECTORY_CONTENT"
"""In a job's stored environment: its snapshot, or the path of that."""
SNAPSHOT_KEY_VARIABLE = "COSTAGE_SUBMIT_DIRECTORY_KEY"
STATE_PREFIX = ".costage-"
"""Of costage's own entries in a local directory."""
URL_PREFIX = "costage://"
MAX_PATH_LENGTH = 4096

# Control characters would split a line of a file list, and surrogates have no UTF-8 encoding.
_INVALID_CHARACTER = re.compile(r"[\x00-\x1f\x7f\ud800-\udfff]")
_JOB_OUTPUT_PATH = re.compile(OUTPUT_ROOT + r"/[^/]+/([1-9][0-9]{0,17})/(?:(0|[1-9][0-9]{0,8})/)?")


def normalize_path(path: str) -> str:
    """Return the canonical spelling of an absolute path or a `costage://` URL."""
    if len(path) > MAX_PATH_LENGTH:
        raise UsageError(f"invalid path {path[:40]!r}...: {len(path)} characters exceed the limit of {MAX_PATH_LENGTH}")
    if path.startswith("/") and path.isprintable() and not ("//" in path or "/." in path or path.endswith("/")):
        return path
    if not path.startswith(("/", URL_PREFIX)):
        raise UsageError(f"invalid path {path!r}: expected an absolute path, such as /data/run1")
    if match := _INVALID_CHARACTER.search(path):
        raise UsageError(f"invalid path {path!r}: it contains the character {match.group()!r}")
    components = [component for component in path.removeprefix(URL_PREFIX).split("/") if component not in ("", ".")]
    if ".." in components:
        raise UsageError(f"invalid path {path!r}: '..' is not allowed")
    return "/" + "/".join(components)


def check_glob_match(pattern: str, path: str) -> None:
    """Refuse a match of `[^1]`, which excludes 1 in a shell but selects it in `fnmatch` and fsspec."""
    if "[^" in pattern and "[^" not in path:
        raise UsageError(f"{pattern}: write [!...] instead of [^...] to exclude characters")


def escape_local_name(name: str) -> str:
    """Replace each byte that a path may not contain with `%XX`."""
    return _INVALID_CHARACTER.sub(lambda match: f"%{ord(match[0]) & 0xFF:02X}", name)


def is_within(path: str, directory: str) -> bool:
    """Return whether the normalized `path` is `directory` or lies below it."""
    return path == directory or path.startswith(directory.rstrip("/") + "/")


def list_ancestors(paths: Iterable[str]) -> set[str]:
    ancestors: set[str] = set()
    for path in paths:
        while (path := path.rpartition("/")[0]) and path not in ancestors:
            ancestors.add(path)
    return ancestors


def is_output_path(path: str) -> bool:
    return is_within(path, OUTPUT_ROOT)


def get_top_directory(path: str) -> str:
    """Return `/outputs/NAME` for a path below it."""
    return "/".join(path.split("/", 3)[:3])


def get_job_output_directory(user: str, job_id: int) -> str:
    return f"{OUTPUT_ROOT}/{user}/{job_id}"


def is_job_directory(path: str) -> bool:
    """Return whether `path` has the form `/outputs/USER/JOB`."""
    return path.count("/") == 3 and _JOB_OUTPUT_PATH.match(f"{path}/") is not None


def parse_job_output_path(path: str) -> tuple[int | None, int | None]:
    """Return the job id of a path below `/outputs/USER/JOB`, and the task index of one below `JOB/INDEX`."""
    match = _JOB_OUTPUT_PATH.match(path)
    return (int(match[1]), int(match[2]) if match[2] else None) if match else (None, None)


def get_task_state_directory(submit_directory: str, user: str, job_id: int, submitted_at: float) -> str:
    """Return the local directory with the running and failed tasks of a job without `--output`."""
    return f"{submit_directory.rstrip('/')}/{STATE_PREFIX}{user}/{job_id}-{submitted_at * 1000:.0f}"
