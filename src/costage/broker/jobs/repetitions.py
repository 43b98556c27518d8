"""Decides whether a submission repeats the one that created the job of the same name."""

import contextlib
import glob
import re

from costage.broker.context import BrokerContext
from costage.broker.jobs.datasets import resolve_files, summarize_dataset
from costage.model.errors import ConflictError, PathNotFoundError
from costage.model.identity import Identity
from costage.model.jobs import Job, JobSpec, JobStatus
from costage.model.paths import URL_PREFIX, is_output_path, normalize_path

_SESSION_VARIABLE = re.compile(
    r"_|SHLVL|(OLD)?PWD|DISPLAY|XAUTHORITY|WINDOW(ID)?|STY|COLUMNS|LINES|GPG_TTY|KRB5CCNAME|COSTAGE_(CONFIG|SITE)"
    r"|(TERM|TMUX|SSH_|XDG_|DBUS_|VSCODE_|SLURM_|BEARER_TOKEN).*"
)
"""These differ between two logins of one user."""
_MAX_LISTED_VARIABLE_COUNT = 10


def _resolve_remaining_files(context: BrokerContext, identity: Identity, spec: JobSpec) -> set[int]:
    """Return the file ids of each of the job's paths that still matches a file."""
    namespace, paths = context.namespace, list[str]()
    for name in (*spec.dataset, *spec.secondary):
        if name.startswith(("/", URL_PREFIX)):
            paths.append(normalize_path(name))
        elif (dataset := context.state.datasets.get(name)) and all(map(identity.can_stat, dataset.paths)):
            paths.extend(map(normalize_path, dataset.paths))
    # One lookup for each path of a long list would stall the broker.
    paths.sort()
    file_ids = set(namespace.catalog.find_file_ids(paths))
    other_paths = {path for path in paths if path == "/" or is_output_path(path) or glob.has_magic(path)}
    for path in sorted(other_paths | namespace.catalog.find_directories(paths)):
        with contextlib.suppress(PathNotFoundError):
            file_ids.update(file.file_id for file in namespace.resolve_dataset([path], identity, allow_incomplete=True))
    return file_ids


def check_repetition(context: BrokerContext, identity: Identity, spec: JobSpec, job: Job, status: JobStatus) -> str:
    """Raise ConflictError if `spec` asks for other work than `job` does. Return the note for the submitter."""
    conflict = f"the name {spec.name!r} already belongs to job {job.job_id}, which has"
    for field in JobSpec.__struct_fields__:
        old, new = job.submitted_options.get(field, getattr(job.spec, field)), getattr(spec, field)
        is_same = summarize_dataset(job.spec.dataset) == summarize_dataset(new) if field == "dataset" else old == new
        if field not in ("environment", "script_digests") and not is_same:
            raise ConflictError(f"{conflict} a different {field.replace('_', ' ')}")
    for name, digest in sorted(job.spec.script_digests.items()):
        if spec.script_digests.get(name, digest) != digest:
            raise ConflictError(f"{conflict} a different version of {name}")
    if old_ids := {*job.file_ids, *(file.file_id for file in job.excluded_files)}:
        try:
            file_ids = set(resolve_files(context.namespace, identity, spec).columns.rows["file_id"].tolist())
            lost_ids = old_ids - file_ids
        except PathNotFoundError:
            # A script may have removed the inputs of a finished step before it is run again.
            file_ids, lost_ids = _resolve_remaining_files(context, identity, spec), set()
        # A restore may have given the same ids to other files.
        if status.has_lost_inputs and file_ids:
            raise ConflictError(f"{conflict} input files that the restored backup lacks: use another name")
        if lost_ids or file_ids - old_ids:
            new_count, lost_count = len(file_ids - old_ids), len(old_ids - file_ids)
            raise ConflictError(
                f"{conflict} different input files: the dataset has since gained {new_count} and lost {lost_count}"
            )
    cipher = context.environment_cipher
    old_digests = job.environment_digests or cipher.compute_digests(job.spec.environment)
    changed_digests = {digest for digest, _ in old_digests.items() ^ cipher.compute_digests(spec.environment).items()}
    command_words = set(re.findall(r"\w+", " ".join(spec.command)))
    changed_names = [
        name
        for name in sorted(command_words.union(spec.environment))
        if not _SESSION_VARIABLE.fullmatch(name) and cipher.compute_digest(name) in changed_digests
    ]
    # Two shells never have the same environment, so only a variable that the command names counts as an argument.
    if used_names := command_words.intersection(changed_names):
        raise ConflictError(f"{conflict} a different value of the environment variable {min(used_names)}")
    note = f"job {job.job_id} already has the name {spec.name!r} and is {status.state}: no new job was created"
    if changed_names:
        note += f"; its earlier environment differs in {', '.join(changed_names[:_MAX_LISTED_VARIABLE_COUNT])}"
    return note
