"""Resolves a job's dataset and its secondary datasets, and checks the access to their files."""

import contextlib
import hashlib
import posixpath
from collections.abc import Iterable
from typing import NamedTuple

from costage.model.errors import AccessDeniedError, JobRefusedError, PathNotFoundError
from costage.model.identity import Identity
from costage.model.jobs import Job, JobKind, JobSpec
from costage.model.paths import OUTPUT_ROOT, is_output_path
from costage.model.patterns import may_select_path
from costage.model.shares import PLACEHOLDER, count_file_arguments, list_placeholder_forms
from costage.model.tasks import split_tasks
from costage.scheduler.cache.replica_index import ReplicaColumns
from costage.store.catalog.file_columns import FileColumns
from costage.store.names.namespace import Namespace

_MAX_STORED_PATH_COUNT = 100
_MAX_ARGUMENT_SIZE = 128 * 1024
_MAX_COMMAND_LINE_SIZE = 5_500_000
"""Linux allows 6 MiB with the environment, under the stack limit that the supervisor sets."""
_SAMPLED_PATH_COUNT = 32
_MIN_MOUNT_PATH_LENGTH = len("/tmp/costage-mount-12345678")


class JobFiles(NamedTuple):
    columns: FileColumns
    """In the order of `Job.file_ids`."""
    secondary_count: int = 0


def resolve_files(namespace: Namespace, identity: Identity, spec: JobSpec) -> JobFiles:
    """A file that both select is secondary, unless that would leave the tasks without any file."""
    if spec.task_count:
        return JobFiles(namespace.get_columns(()))
    columns = namespace.resolve_columns(spec.dataset, identity, allow_incomplete=spec.allow_incomplete)
    if not spec.secondary:
        return JobFiles(columns)
    secondary = namespace.resolve_columns(spec.secondary, identity, allow_incomplete=spec.allow_incomplete)
    file_ids, secondary_ids = columns.rows["file_id"].tolist(), dict.fromkeys(secondary.rows["file_id"].tolist())
    primary_ids = [file_id for file_id in file_ids if file_id not in secondary_ids] or file_ids
    file_ids = list(dict.fromkeys(primary_ids) | secondary_ids)
    return JobFiles(namespace.get_columns(file_ids), len(file_ids) - len(primary_ids))


def check_archive_paths(namespace: Namespace, identity: Identity, spec: JobSpec) -> str:
    """Return a warning about a missing archive path of a job that waits for others. It may be imported meanwhile."""
    for dataset in (spec.dataset, spec.secondary):
        roots = {path: path.split("/")[1] for path in dataset if path.startswith("/")}
        if paths := [path for path, root in roots.items() if not may_select_path(f"/{root}", OUTPUT_ROOT)]:
            try:
                namespace.resolve_columns(tuple(paths), identity)
            except PathNotFoundError as error:
                return f"{error}; the job fails unless that changes before its dependencies complete"
    return ""


def check_access(namespace: Namespace, index: ReplicaColumns, identity: Identity, job: Job) -> None:
    for file_ids in filter(None, (job.file_ids[: job.primary_count], job.file_ids[job.primary_count :])):
        index.extend_columns(max(file_ids))
        if not _covers_directory(namespace, identity, {file_ids[0], file_ids[-1]}):
            for file in namespace.get_files(file_ids).values():
                if job.spec.kind is not JobKind.STAGE:
                    identity.require_read(file.path)
                if job.spec.kind is JobKind.STAGE or not index.sealed[file.file_id]:
                    identity.require_stage(file.path)


def can_stage_files(namespace: Namespace, identity: Identity, job: Job) -> bool:
    """A job that waits for its dependencies, or whose inputs were removed, needs the scopes of its submitter."""
    if set(job.scopes) <= set(identity.scopes):
        return True
    files = namespace.get_files(job.file_ids).values()
    try:
        for file in files:
            identity.require_stage(file.path)
    except AccessDeniedError:
        return False
    return 0 < len(files) == len(job.file_ids)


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
    """Raise JobRefusedError if the kernel would refuse the `{files}` or `{urls}` of a task."""

    def list_path_sizes(file_ids: Iterable[int]) -> list[int]:
        return [_MIN_MOUNT_PATH_LENGTH + len(file.path.encode()) + 1 for file in namespace.get_files(file_ids).values()]

    def find_excess(total_path_size: int, file_count: int) -> tuple[int, int] | None:
        sizes = [(count_file_arguments(job.spec.command) * (total_path_size + 8 * file_count), _MAX_COMMAND_LINE_SIZE)]
        for argument in set(job.spec.command) - {"{files}", "{urls}"}:
            count = sum(match["name"] in ("files", "urls") for match in PLACEHOLDER.finditer(argument))
            sizes.append((len(argument.encode()) + count * total_path_size, _MAX_ARGUMENT_SIZE))
        return next(((size, limit) for size, limit in sizes if size > limit), None)

    if "files" not in list_placeholder_forms(job.spec.command):
        return
    # Loading all paths would dominate a submission's time.
    file_ids = job.file_ids[: job.primary_count]
    sampled_size = max(list_path_sizes(file_ids[:: len(file_ids) // _SAMPLED_PATH_COUNT + 1]))
    max_count = min(job.spec.files_per_task or len(file_ids), len(file_ids))
    if find_excess(2 * sampled_size * max_count, max_count):
        path_sizes = list_path_sizes(file_ids)
        for task in split_tasks(job, columns.rows["size"].tolist()):
            if excess := find_excess(sum(path_sizes[index] for index in task), len(task)):
                raise JobRefusedError(
                    f"job refused: {{files}} expands to {excess[0]} bytes for a task of {len(task)} files, above the "
                    f"system's limit of {excess[1]}: use {{file_list}}, {{url_list}} or fewer files for each task"
                )
