"""Adds to a caller's identity what the control state grants: shared outputs, and the directories of its groups."""

import posixpath

from msgspec.structs import replace

from costage.model.identity import Identity
from costage.model.paths import get_top_directory
from costage.model.state import ClusterState
from costage.store.names.namespace import Namespace


def add_granted_paths(namespace: Namespace, state: ClusterState, identity: Identity) -> Identity:
    """A job has the groups of its submitter. No group gets the directory of a user who has outputs."""
    if not (state.shared_paths or identity.groups):
        return identity
    if (job := state.jobs.get(identity.job_id or 0)) and job.user == identity.user:
        identity = replace(identity, groups=job.groups)
    records = filter(None, map(state.shared_paths.get, identity.list_grantees()))
    paths = identity.list_group_directories()
    directories = tuple(path for path in paths if _is_open_to_group(namespace, state, get_top_directory(path)))
    shared_paths = (*(path for record in records for path in record.paths), *directories)
    return replace(identity, shared_paths=shared_paths, group_directories=directories)


def _is_open_to_group(namespace: Namespace, state: ClusterState, directory: str) -> bool:
    """A user's directory may also have outputs that an administrator owns."""
    if directory in state.group_directories:
        return True
    return not (namespace.count_outputs(posixpath.basename(directory)) or namespace.is_directory(directory))
