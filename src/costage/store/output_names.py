"""The rules for naming an output. The broker enforces them; agents apply them early, when a file is opened."""

import posixpath

from costage.model.errors import PathExistsError, PathIsDirectoryError
from costage.model.identity import Identity
from costage.model.records import Output
from costage.model.state import ClusterState
from costage.store.namespace import Namespace

_MIN_DEPTH = 3
"""`/outputs/USER/NAME`"""


def get_attempt(state: ClusterState, identity: Identity) -> int:
    status = state.job_statuses.get(identity.job_id or 0)
    return status.attempt if status else 0


def check_output_name(
    namespace: Namespace, state: ClusterState, identity: Identity, path: str, overwrite: bool
) -> Output | None:
    """Raise unless the caller may save an output as `path`; return the output that it would replace."""
    identity.require_write(path)
    if path.count("/") < _MIN_DEPTH or namespace.is_directory(path):
        raise PathIsDirectoryError(f"{path}: is a directory")
    ancestor = path
    while (ancestor := posixpath.dirname(ancestor)).count("/") >= _MIN_DEPTH:
        if namespace.get_output(ancestor):
            raise PathExistsError(f"{path}: {ancestor} is a file, not a directory")
    if existing := namespace.get_output(path):
        is_earlier_attempt = existing.job_id == identity.job_id and existing.attempt < get_attempt(state, identity)
        if not (overwrite or is_earlier_attempt):
            raise PathExistsError(f"{path}: the output exists")
        identity.require_write(path, modify=True)
    return existing
