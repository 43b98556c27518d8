"""Output names and dataset names."""

import posixpath
import re
import shlex
from collections.abc import Callable

from msgspec.structs import replace

from costage.broker.context import BrokerContext, Handlers
from costage.broker.names.group_directories import GroupDirectories
from costage.broker.storage.task_runs import derive_task_runs, record_removed_results
from costage.broker.tape.write_table import WriteTable
from costage.model.errors import (
    AccessDeniedError,
    ConflictError,
    QuotaExceededError,
    TaskOverwriteError,
    UsageError,
    VersionConflictError,
)
from costage.model.identity import ADMIN_USER, Identity
from costage.model.jobs import Job, JobState
from costage.model.paths import (
    EARLIER_ATTEMPTS_NAME,
    OUTPUT_ROOT,
    get_top_directory,
    is_within,
    normalize_path,
    parse_job_output_path,
)
from costage.model.patterns import may_select_path
from costage.model.records import Dataset, DiscardedResult, Output, Upload
from costage.model.segments import JOB_HISTORY_RETENTION, SegmentKind
from costage.model.tasks import count_tasks, encode_task_set, subtract_task_set
from costage.protocol.api.upload_api import UploadSpec
from costage.protocol.api.user_api import (
    ABSENT_CONTENT_ID,
    DiscardResult,
    ListDatasets,
    RegisterDataset,
    RemoveOutput,
    RemoveOutputs,
    RenameOutput,
)
from costage.store.names.job_outputs import find_writer_tasks
from costage.store.names.output_names import check_output_name, is_superseded

MAX_DATASET_SPEC_SIZE = 500_000
"""The total length of the paths of one user's named datasets, which live in etcd."""

_DATASET_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.:@+-]{0,254}")


def survives_replacement(output: Output, writer: Identity | Upload) -> bool:
    """A retry never deletes what an earlier attempt has saved."""
    return writer.job_id is not None and output.job_id == writer.job_id and output.attempt < writer.attempt


def has_equal_bytes(output: Output, other: Output | UploadSpec) -> bool:
    return bool(output.size and output.content_hash) and (output.size, output.content_hash) == (
        other.size,
        other.content_hash,
    )


def find_first_run(identity: Identity, task_index: int | None, run_index: int, output: Output | None) -> int:
    """Return the first run of the caller's task whose data `output` has, or `run_index` if there is no earlier one."""
    writer = identity.job_id, identity.attempt, task_index
    if (
        output
        and output.size
        and task_index is not None
        and (output.job_id, output.attempt, output.task_index) == writer
    ):
        return min(output.first_run_index, run_index)
    return run_index


class OutputNames:
    def __init__(self, context: BrokerContext, fail_job: Callable[[int, str], None], writes: WriteTable) -> None:
        """`fail_job` takes the id of a job whose input is about to be removed, and the reason."""
        self._context, self._fail_job, self._writes = context, fail_job, writes
        self.groups = GroupDirectories(context)
        self.handlers: Handlers = {
            DiscardResult: self._discard_result,
            RemoveOutput: self._remove_output,
            RemoveOutputs: self._remove_outputs,
            RenameOutput: self._rename_output,
            RegisterDataset: self._register_dataset,
            ListDatasets: self._list_datasets,
        }

    def check_name(self, identity: Identity, path: str, overwrite: bool) -> Output | None:
        if existing := check_output_name(self._context.namespace, self._context.state, identity, path, overwrite):
            self._require_unused([existing])
        self.groups.claim_directory(identity, path)
        return existing

    def has_other_tasks_data(self, identity: Identity, task_index: int | None, output: Output) -> bool:
        """Return whether `output` holds a part of the job's result that a task other than `task_index` has saved."""
        state = self._context.state
        # An empty file, such as a lock or a flag, holds no result.
        if task_index is None or not (job := state.jobs.get(identity.job_id or 0)) or not output.size:
            return False
        if output.task_runs:
            tasks = find_writer_tasks(output, job.job_id, count_tasks(job)) or b""
            has_other_writer = bool(
                subtract_task_set(tasks, encode_task_set([task_index] * (task_index in range(count_tasks(job)))))
            )
        else:
            is_other_task = output.has_several_writers or output.task_index not in (None, task_index)
            has_other_writer = output.job_id == job.job_id and is_other_task
        return has_other_writer and not is_superseded(state, job.job_id, output)

    def share_equal_output(self, identity: Identity, output: Output, replaced: Output) -> Output:
        """Return `output` as the result of the writers of `replaced` too, which has the same bytes."""
        first_run_index = find_first_run(identity, output.task_index, output.first_run_index, replaced)
        output = replace(output, first_run_index=first_run_index)
        if not self.has_other_tasks_data(identity, output.task_index, replaced):
            return output
        task_runs = derive_task_runs(self._context, output, replaced, has_own_data=True)
        return replace(output, has_several_writers=True, task_runs=task_runs)

    def check_run_overwrite(self, identity: Identity, task_index: int | None, run_index: int, replaced: Output) -> None:
        """Raise if the caller would destroy the data of another task, or of an earlier run in the job's directory."""
        self.check_task_overwrite(identity, task_index, replaced)
        is_earlier = find_first_run(identity, task_index, run_index, replaced) < run_index
        if is_earlier and parse_job_output_path(replaced.path)[0] == identity.job_id:
            raise TaskOverwriteError(
                f"{replaced.path}: the command runs once a file, and would overwrite or remove the output of an "
                "earlier run; name each output after its input, or use {files} or --files-per-task 1"
            )

    def check_task_overwrite(self, identity: Identity, task_index: int | None, replaced: Output) -> None:
        if self.has_other_tasks_data(identity, task_index, replaced):
            writers = (
                "several writers"
                if replaced.has_several_writers or replaced.task_runs
                else f"task {replaced.task_index}"
            )
            raise TaskOverwriteError(
                f"{replaced.path}: task {task_index} would overwrite, rename or remove the output of {writers}; "
                "use {index} in the name"
            )

    def move_superseded_outputs(self, now: float, outputs: list[Output], job_id: int) -> None:
        """Move `outputs` aside, and fail the started jobs that read one. Their workers have paths, not file ids."""
        state, paths = self._context.state, {output.file_id: output.path for output in outputs}
        for status in list(state.job_statuses.values()) if outputs else ():
            has_started = status.state is JobState.RUNNING or (status.attempt and not status.state.is_final)
            if has_started and (file_ids := paths.keys() & state.jobs[status.job_id].file_ids):
                self._fail_job(status.job_id, f"job {job_id} runs the task again that saved {paths[min(file_ids)]}")
        for output in outputs:
            self.move_aside(now, output, job_id)

    def move_aside(self, now: float, output: Output, job_id: int) -> None:
        """Give `output` a free name outside the directory of job `job_id`, which has superseded it."""
        context, user = self._context, self._context.state.jobs[job_id].user
        user_directory = f"{OUTPUT_ROOT}/{user}"
        name = output.path.removeprefix(f"{user_directory}/").removeprefix(f"{job_id}/").lstrip("/")
        path = f"{user_directory}/{EARLIER_ATTEMPTS_NAME}/{job_id}/{output.attempt}/{name}"
        try:
            check_output_name(context.namespace, context.state, Identity(user), normalize_path(path), False)
        except (OSError, UsageError):
            path = f"{user_directory}/earlier-attempt-{output.content_id:016x}-{posixpath.basename(path)[:200]}"
        self._move_output(now, output, path)

    def _move_output(self, now: float, output: Output, new_path: str) -> None:
        self._context.apply(replace(output, path=new_path, renamed_at=now))
        self._context.remove_record(Output, output.path)

    def _delete_output(self, now: float, output: Output, cause: str) -> None:
        self._context.remove_record(Output, output.path)
        self._context.record_output_deletion(output, cause)
        self._context.delete_replicas(output.file_id)

    def retire_output(self, now: float, identity: Identity, output: Output) -> None:
        """Prepare the replacement of `output`."""
        if identity.job_id is not None and survives_replacement(output, identity):
            self.move_aside(now, output, identity.job_id)
        else:
            self._context.record_output_deletion(output, f"{identity.user} has replaced it")
            self._context.delete_replicas(output.file_id)

    def remove_archived_names(self, now: float, user: str, outputs: list[Output]) -> None:
        record_removed_results(self._context, now, Identity(user), outputs)
        for output in outputs:
            self._context.remove_record(Output, output.path)
        self._record_discards(now, Identity(user), [output.path for output in outputs])

    def expire_outputs(self, now: float, outputs: list[Output]) -> None:
        record_removed_results(self._context, now, Identity(ADMIN_USER), outputs)
        for output in outputs:
            self._delete_output(now, output, "it is older than output_lifetime")
        self._record_discards(now, Identity(ADMIN_USER), [output.path for output in outputs])

    def require_unarchived(self, outputs: list[Output]) -> None:
        for output in outputs:
            if request := self._writes.find_request(output.file_id):
                command = shlex.join(["costage", "archive", "--cancel", request.source, request.destination])
                raise ConflictError(f"{output.path} is being archived; to change it, first run: {command}")

    def require_no_reader(self, outputs: list[Output]) -> None:
        self._require_unawaited(Identity(ADMIN_USER), outputs)
        self._require_no_job(outputs)

    def _require_unused(self, outputs: list[Output]) -> None:
        self.require_unarchived(outputs)
        self._require_no_job(outputs)

    def _require_no_job(self, outputs: list[Output]) -> None:
        """A job whose user may no longer read one of `outputs` does not block their owner, and fails instead."""
        state, outputs_by_id, reasons = self._context.state, {each.file_id: each for each in outputs}, {}
        for job_id, status in state.job_statuses.items():
            job = state.jobs[job_id]
            for file_id in () if status.state.is_final else outputs_by_id.keys() & job.file_ids:
                output = outputs_by_id[file_id]
                reader = self._context.add_granted_paths(Identity(job.user, job.scopes, groups=job.groups))
                if job.user in (ADMIN_USER, output.owner) or reader.can_stat(output.path):
                    raise ConflictError(f"{output.path} is an input of job {job_id}, which is {status.state}")
                reasons[job_id] = f"its input {output.path} is no longer shared with {job.user}"
        for job_id, reason in reasons.items():
            self._fail_job(job_id, reason)

    def _require_unawaited(self, identity: Identity, outputs: list[Output]) -> None:
        """A job that waits for its dependencies has no files yet, and would take the rest for their whole result."""
        state = self._context.state
        results = [(parse_job_output_path(each.path)[0] or each.job_id, each.path) for each in outputs]
        results = [(job_id, path) for job_id, path in results if job_id and job_id != identity.job_id]
        for job in state.jobs.values() if results else ():
            if job.is_resolved or state.job_statuses[job.job_id].state.is_final:
                continue
            names = (*job.spec.dataset, *job.spec.secondary)
            patterns = [
                path for name in names for path in (state.datasets[name].paths if name in state.datasets else [name])
            ]
            selected = {
                job_id: path for job_id, path in results if any(may_select_path(each, path) for each in patterns)
            }
            for job_id in sorted(self._list_dependencies(job).intersection(selected)) if selected else ():
                raise ConflictError(
                    f"{selected[job_id]} is an input of job {job.job_id}, which runs after job {job_id}"
                )

    def _list_dependencies(self, job: Job) -> set[int]:
        """Return the ids of the jobs that `job` runs after, directly or through others."""
        job_ids, pending_ids = set(), set(job.after_ids)
        while pending_ids:
            job_ids.add(job_id := pending_ids.pop())
            if found := self._context.namespace.find_job(job_id):
                pending_ids |= set(found[0].after_ids) - job_ids
        return job_ids

    def check_version(self, path: str, expected_content_id: int | None) -> None:
        if expected_content_id is not None:
            output = self._context.namespace.get_output(path)
            if expected_content_id != (output.content_id if output else ABSENT_CONTENT_ID):
                raise VersionConflictError(f"{path}: another writer has changed the output since it was read")

    def _get_own_output(self, identity: Identity, request: RemoveOutput | RenameOutput) -> Output:
        path = normalize_path(request.path)
        # The WLCG profile lets `storage.create` rename, so that an upload can use a temporary name.
        identity.require_write(path, modify=isinstance(request, RemoveOutput))
        self._context.namespace.get_file(path)
        self.check_version(path, request.expected_content_id)
        output = self._context.namespace.get_output(path)
        assert output is not None
        return output

    def _remove_output(self, now: float, identity: Identity, request: RemoveOutput) -> None:
        self._delete_outputs(now, identity, [self._get_own_output(identity, request)], request)

    def _remove_outputs(self, now: float, identity: Identity, request: RemoveOutputs) -> None:
        paths = dict.fromkeys(map(normalize_path, request.paths))
        outputs = [self._get_own_output(identity, RemoveOutput(path)) for path in paths]
        self._delete_outputs(now, identity, outputs, request)

    def _delete_outputs(
        self, now: float, identity: Identity, outputs: list[Output], request: RemoveOutput | RemoveOutputs
    ) -> None:
        self._require_unawaited(identity, outputs)
        self._require_unused(outputs)
        for output in outputs:
            self.check_run_overwrite(identity, request.task_index, request.run_index, output)
        record_removed_results(self._context, now, identity, outputs)
        for output in outputs:
            self._delete_output(now, output, f"{identity.user} has removed it")
        self._record_discards(now, identity, [output.path for output in outputs])

    def _discard_result(self, now: float, identity: Identity, request: DiscardResult) -> None:
        identity.require_write(path := normalize_path(request.path), modify=True)
        self._record_discards(now, identity, [f"{path}/"])

    def _record_discards(self, now: float, identity: Identity, paths: list[str]) -> None:
        """Note the unfinished jobs whose files `paths` were, unless the job itself has removed them."""
        context, records = self._context, self._context.state.discarded_results
        for user, job_id in sorted({(path.split("/")[2], parse_job_output_path(path)[0] or 0) for path in paths}):
            if not job_id or job_id == identity.job_id or SegmentKind.JOBS in context.namespace.get_stale_kinds():
                continue
            found = context.namespace.find_job(job_id)
            if found and found[0].user == user and found[1].state is not JobState.COMPLETED:
                context.apply(DiscardedResult(job_id, found[1].attempt, now))
                if (oldest := next(iter(records.values()))).discarded_at < now - JOB_HISTORY_RETENTION:
                    context.remove_record(DiscardedResult, oldest.job_id)

    def _rename_output(self, now: float, identity: Identity, request: RenameOutput) -> None:
        self._require_unused([output := self._get_own_output(identity, request)])
        new_path = normalize_path(request.new_path)
        if new_path == output.path:
            return
        identity.require_rename(output.path, new_path)
        is_leaving = get_top_directory(new_path) != get_top_directory(output.path)
        is_in_group = get_top_directory(output.path) in self._context.state.group_directories
        if is_leaving and is_in_group and output.owner != identity.user and not identity.is_privileged:
            raise AccessDeniedError(f"{output.path} counts against the quota of {output.owner}: copy it instead")
        self._require_unawaited(identity, [output])
        # Like `costage share`, a move into a shared directory needs the right to read the content.
        is_shared = is_leaving or self._list_grantees(new_path) - self._list_grantees(output.path)
        if is_shared and not identity.can_read(output.path):
            identity.require_read(output.path)
        self.check_task_overwrite(identity, request.task_index, output)
        replaced = self.check_name(identity, new_path, request.overwrite)
        self.check_version(new_path, request.expected_target_id)
        if replaced and identity.job_id and has_equal_bytes(replaced, output):
            output = self.share_equal_output(identity, output, replaced)
        elif replaced:
            task_index = output.task_index if request.task_index is None else request.task_index
            self.check_run_overwrite(identity, task_index, request.run_index, replaced)
        if (parse_job_output_path(new_path)[0] or 0) != output.job_id:
            record_removed_results(self._context, now, identity, [output])
        if replaced:
            self.retire_output(now, identity, replaced)
        self._move_output(now, output, new_path)
        self._record_discards(now, identity, [output.path])

    def _list_grantees(self, path: str) -> set[str]:
        records = self._context.state.shared_paths.items()
        return {grantee for grantee, record in records if any(is_within(path, each) for each in record.paths)}

    def _register_dataset(self, now: float, identity: Identity, request: RegisterDataset) -> None:
        datasets = self._context.state.datasets
        identity.require_jobs("create")
        if not _DATASET_NAME.fullmatch(request.name):
            raise UsageError(f"invalid dataset name {request.name!r}: expected up to 255 letters, digits and _.:@+-")
        existing = datasets.get(request.name)
        if existing and existing.owner != identity.user and not identity.is_privileged:
            raise AccessDeniedError(f"access denied: the dataset {request.name} belongs to {existing.owner}")
        if not request.paths:
            if existing:
                self._context.remove_record(Dataset, request.name)
            return
        dataset = Dataset(request.name, identity.user, tuple(map(normalize_path, request.paths)))
        owned = [other for other in (datasets | {request.name: dataset}).values() if other.owner == identity.user]
        if (size := sum(len(other.name) + sum(map(len, other.paths)) for other in owned)) > MAX_DATASET_SPEC_SIZE:
            raise QuotaExceededError(
                f"the named datasets of {identity.user} would list {size} characters of paths; "
                f"the limit is {MAX_DATASET_SPEC_SIZE}"
            )
        for path in dataset.paths:
            identity.require_stat(path)
        # Each submission resolves the name again, and checks then that its outputs are complete.
        for file in self._context.namespace.resolve_dataset(
            dataset.paths, identity, allow_incomplete=True, may_pause=True
        ):
            identity.require_read(file.path)
        self._context.apply(dataset)

    def _list_datasets(self, now: float, identity: Identity, request: ListDatasets) -> list[Dataset]:
        datasets = sorted(self._context.state.datasets.items())
        return [dataset for _, dataset in datasets if all(map(identity.can_stat, dataset.paths))]
