"""Makes each task count once: publishes its outputs as it finishes, and moves those of unfinished attempts aside."""

import itertools

from msgspec.structs import replace

from costage.broker.context import BrokerContext, Handlers
from costage.broker.names.outputs import OutputNames, has_equal_bytes
from costage.broker.storage.uploads import UploadManager
from costage.model.errors import AccessDeniedError, ConflictError, UsageError
from costage.model.identity import Identity
from costage.model.jobs import (
    STARVATION_CODE,
    Job,
    JobState,
    JobStatus,
    TaskCompletion,
    find_stop_notice,
    merge_usages,
    select_task_notices,
)
from costage.model.paths import get_job_output_directory
from costage.model.state import Change
from costage.model.tasks import (
    count_tasks,
    decode_task_set,
    encode_task_set,
    get_unfinished_tasks,
    subtract_task_set,
    unite_task_sets,
)
from costage.protocol.api.service_api import JobReport
from costage.protocol.api.upload_api import FinishTask
from costage.store.names.output_names import select_rerun_outputs

_SCAN_BATCH_SIZE = 1000
"""The output names that one tick examines."""


class TaskOutputs:
    def __init__(self, context: BrokerContext, names: OutputNames, uploads: UploadManager) -> None:
        self._context = context
        self._names = names
        self._uploads = uploads
        self.handlers: Handlers = {FinishTask: self._finish_task}
        for status in context.state.job_statuses.values():
            if status.attempt and status.state in (JobState.QUEUED, JobState.ADMITTED):
                context.output_scan_cursors[status.job_id] = ""
        context.state.observers.append(self._observe_change)

    def _observe_change(self, old: Change | None, new: Change | None) -> None:
        if isinstance(old, JobStatus) and isinstance(new, JobStatus) and new.attempt > old.attempt:
            self._context.output_scan_cursors[new.job_id] = ""

    def _finish_task(self, now: float, identity: Identity, request: FinishTask) -> None:
        """The core has checked that the caller's attempt is running. Every other check precedes the first change."""
        context, index = self._context, request.task_index
        if identity.job_id is None:
            raise AccessDeniedError(f"access denied: the token of {identity.user} is not a job's token")
        job, status = context.state.jobs[identity.job_id], context.state.job_statuses[identity.job_id]
        if index not in range(count_tasks(job)):
            raise UsageError(f"invalid task index {index}: job {job.job_id} has {count_tasks(job)} tasks")
        if subtract_task_set(encode_task_set([index]), get_unfinished_tasks(job, status)):
            if not request.commits and context.state.uploads.keys().isdisjoint(request.content_ids):
                return  # A repetition of the request that finished the task.
            raise ConflictError(f"task {index} of job {job.job_id} has already finished")
        directory = f"{get_job_output_directory(job.user, job.job_id)}/{index}"
        outputs = [self._uploads.get_staged_output(identity, content_id) for content_id in request.content_ids]
        inline_outputs, replicas = self._uploads.check_task_commits(now, identity, request.commits)
        outputs += inline_outputs
        paths = sorted({output.path for output in outputs if output.path.startswith(f"{directory}/")})
        if len(paths) < len(outputs):
            raise UsageError(f"the outputs of task {index} need distinct paths below {directory}")
        # Without other files in the directory, the check of one name covers the ancestors of all.
        checked_paths = paths if context.namespace.is_directory(directory) else paths[:1]
        replaced = [output for path in checked_paths if (output := self._names.check_name(identity, path, True))]
        outputs_by_path = {output.path: replace(output, task_index=index, renamed_at=now) for output in outputs}
        for output in replaced:
            if has_equal_bytes(output, new_output := outputs_by_path[output.path]):
                outputs_by_path[output.path] = self._names.share_equal_output(identity, new_output, output)
            else:
                self._names.check_task_overwrite(identity, index, output)
        for output in replaced:
            self._names.move_aside(now, output, job.job_id)
        for replica in replicas:
            context.apply(replica)
        for output in outputs_by_path.values():
            self._uploads.publish_output(output)
        context.apply(TaskCompletion(job.job_id, index))

    def handle_tick(self, now: float) -> None:
        """Clear the directories of requeued jobs. A job is not launched while it has a cursor."""
        context, cursors, remaining_count = self._context, self._context.output_scan_cursors, _SCAN_BATCH_SIZE
        for job_id, cursor in list(cursors.items()):
            if remaining_count <= 0 or context.namespace.get_stale_kinds():
                return
            job = context.state.jobs[job_id]
            directory = get_job_output_directory(job.user, job_id)
            outputs = list(itertools.islice(context.namespace.iterate_outputs(directory, cursor), remaining_count))
            status = context.state.job_statuses[job_id]
            earlier_outputs = [each for each in outputs if each.job_id != job_id or each.attempt < status.attempt]
            self._names.move_superseded_outputs(now, select_rerun_outputs(job, status, earlier_outputs), job_id)
            if len(outputs) < remaining_count:
                del cursors[job_id]
            else:
                cursors[job_id] = outputs[-1].path
            remaining_count -= len(outputs) + 1


def merge_task_results(job: Job, status: JobStatus, report: JobReport) -> JobStatus:
    """Return `status` with the finished and the failed tasks in the `report` of the agent that runs its attempt."""
    finished_tasks = report.finished_tasks or b""
    if not report.state.is_final:
        return replace(status, finished_tasks=unite_task_sets(status.finished_tasks, finished_tasks))
    status = replace(status, usages=merge_usages(status.usages, report.usages), backend_wait=None)
    status = replace(status, task_notices=select_task_notices((*status.task_notices, *report.task_notices)))
    if report.has_seen_exit:
        attempts = tuple(attempt for attempt in status.unreported_attempts if attempt != report.attempt)
        status = replace(status, unreported_attempts=attempts)
    merged, failed_tasks = status, encode_task_set(report.failed_worker_indexes)
    if report.finished_tasks is not None and not job.spec.all_output_globs:
        # Without `FinishTask`, the agent may learn of a failed read only after it has reported the task's success.
        merged = replace(merged, finished_tasks=subtract_task_set(merged.finished_tasks, failed_tasks))
    if status.state.is_final:
        # The job's token ended with that state, so a task that exited afterwards may have been refused anything.
        return merged
    notice = find_stop_notice(status.notices, job.spec.on_revoke)
    if notice and notice.reason_code == STARVATION_CODE and not failed_tasks:
        finished_tasks = b""  # A starved worker that no supervisor noticed may have skipped files, in any task.
    elif report.state is JobState.COMPLETED or (failed_tasks and not job.spec.files_per_task):
        finished_tasks = subtract_task_set(get_unfinished_tasks(job, merged), failed_tasks)
    finished_tasks = unite_task_sets(merged.finished_tasks, finished_tasks)
    failed_indexes = tuple(sorted(decode_task_set(subtract_task_set(failed_tasks, finished_tasks))))
    return replace(merged, finished_tasks=finished_tasks, failed_worker_indexes=failed_indexes)
