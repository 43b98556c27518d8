"""Resolves a job's dataset and its secondary datasets, and checks the access to their files."""

import contextlib
import hashlib
import posixpath
from collections.abc import Iterable
from typing import NamedTuple

from costage.broker.cache.replica_index import ReplicaIndex
from costage.model.errors import AccessDeniedError, JobRefusedError
from costage.model.identity import Identity
from costage.model.jobs import Job, JobKind, JobSpec
from costage.model.paths import is_output_path
from costage.model.shares import list_placeholders
from costage.model.tasks import split_tasks
from costage.store.file_columns import FileColumns
from costage.store.namespace import Namespace

_MAX_STORED_PATH_COUNT = 100
_MAX_ARGUMENT_SIZE = 128 * 1024
_MAX_COMMAND_LINE_SIZE = 6 * 2**20
"""Linux allows this with an unlimited stack, and a third of it with the usual one."""
_MIN_MOUNT_PATH_LENGTH = len("/tmp/costage-mount-12345678")


class JobFiles(NamedTuple):
    columns: FileColumns
    """In the order of `Job.file_ids`."""
    secondary_count: int = 0


def resolve_files(namespace: Namespace, identity: Identity, spec: JobSpec) -> JobFiles:
    """A file that both select is secondary, unless that would leave the tasks without any file."""
    columns = namespace.resolve_columns(spec.dataset, identity, allow_incomplete=spec.allow_incomplete)
    if not spec.secondary:
        return JobFiles(columns)
    secondary = namespace.resolve_columns(spec.secondary, identity, allow_incomplete=spec.allow_incomplete)
    file_ids, secondary_ids = columns.rows["file_id"].tolist(), dict.fromkeys(secondary.rows["file_id"].tolist())
    primary_ids = [file_id for file_id in file_ids if file_id not in secondary_ids] or file_ids
    file_ids = list(dict.fromkeys(primary_ids) | secondary_ids)
    return JobFiles(namespace.get_columns(file_ids), len(file_ids) - len(primary_ids))


def check_access(namespace: Namespace, index: ReplicaIndex, identity: Identity, job: Job) -> None:
    for file_ids in filter(None, (job.file_ids[: job.primary_count], job.file_ids[job.primary_count :])):
        index.extend_columns(max(file_ids))
        if not _covers_directory(namespace, identity, {file_ids[0], file_ids[-1]}):
            for file in namespace.get_files(file_ids).values():
                if job.spec.kind is not JobKind.STAGE:
                    identity.require_read(file.path)
                if job.spec.kind is JobKind.STAGE or not index.sealed[file.file_id]:
                    identity.require_stage(file.path)


def _covers_directory(namespace: Namespace, identity: Identity, end_ids: set[int]) -> bool:
    """A scope that covers the directory of all files covers each. Outputs may have been renamed or removed."""
    end_paths = [file.path for file in namespace.get_files(end_ids).values()]
    directory = posixpath.commonpath(end_paths) if len(end_paths) == len(end_ids) else "/"
    if directory != "/" and not is_output_path(directory):
        with contextlib.suppress(AccessDeniedError):
            identity.require_read(directory)
            identity.require_stage(directory)
            return True
    return False


def summarize_dataset(dataset: tuple[str, ...]) -> tuple[str, ...]:
    """Return what a job keeps of `dataset` once it has the file ids: enough to show it and to compare it."""
    if len(dataset) <= _MAX_STORED_PATH_COUNT:
        return dataset
    digest = hashlib.sha256("\n".join(dataset).encode()).hexdigest()[:16]
    return (f"{dataset[0]} and {len(dataset) - 1} more, with digest {digest}",)


def check_argument_size(namespace: Namespace, job: Job, columns: FileColumns) -> None:
    """Raise JobRefusedError if the kernel would refuse the `{files}` of the task with the most files."""
    arguments = {argument for argument in job.spec.command if "files" in list_placeholders([argument])}
    limit = _MAX_COMMAND_LINE_SIZE if arguments == {"{files}"} else _MAX_ARGUMENT_SIZE

    def sum_path_sizes(file_ids: Iterable[int]) -> int:
        return sum(_MIN_MOUNT_PATH_LENGTH + len(file.path) + 1 for file in namespace.get_files(file_ids).values())

    # Loading all paths would dominate a submission's time.
    if arguments and 2 * job.primary_count * sum_path_sizes(job.file_ids[:1]) > limit:
        task = max(split_tasks(job, columns.rows["size"].tolist()), key=len)
        if (size := sum_path_sizes(job.file_ids[index] for index in task)) > limit:
            raise JobRefusedError(
                f"job refused: {{files}} expands to {size} bytes for a task of {len(task)} files, above the "
                f"system's limit of {limit}: use {{file_list}}, or fewer files for each task"
            )
