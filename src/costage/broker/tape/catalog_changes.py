"""Applies the removal, replacement and repack of archive files to jobs, recalls and replicas."""

from collections.abc import Callable

from msgspec.structs import replace

from costage.broker.context import BrokerContext
from costage.model.jobs import Job, JobStatus
from costage.model.records import FileFailure, Recall, StaleCatalog
from costage.model.segments import SegmentKind
from costage.model.tasks import count_tasks, encode_task_set, update_excluded_tasks
from costage.protocol.api.service_api import AgentReport
from costage.scheduler.tape.queue import TapeQueue
from costage.store.names.namespace import Namespace

_BATCH_SIZE = 2000
"""The files that one tick handles, which bounds its time and the size of its delta."""


class CatalogChanges:
    def __init__(
        self,
        context: BrokerContext,
        tape: TapeQueue,
        abandon_inputs: Callable[[float, dict[int, str], set[int]], None],
    ) -> None:
        """`abandon_inputs` fails jobs, given by id with their reasons, and stops the staging of some file ids."""
        self._context = context
        self._tape = tape
        self._abandon_inputs = abandon_inputs
        self._handled_segments: object = None
        self._removal_count = 0

    def withdraw_files(self, now: float, file_ids: set[int]) -> None:
        """Call this in the delta that removes the files, so that no job can complete with a mixture of versions."""
        context, state, reasons = self._context, self._context.state, {}
        for job_id, status in state.job_statuses.items():
            if not status.state.is_final and (used_ids := file_ids.intersection(state.jobs[job_id].file_ids)):
                (file,) = context.namespace.get_files([min(used_ids)]).values()
                others = f", like {len(used_ids) - 1} other input files" * (len(used_ids) > 1)
                reasons[job_id] = f"{file.path} was replaced or removed in the catalog{others}"
        self._abandon_inputs(now, reasons, file_ids)
        for file_id in sorted(file_ids & state.recalls.keys()):
            context.remove_record(Recall, file_id)

    def require_confirmations(self, segment_id: str) -> None:
        """Call this in the delta that adds `segment_id`. An agent that is cut off answers from its old catalog."""
        for agent in self._context.config.agents:
            self._context.apply(StaleCatalog(agent.site, segment_id))

    def handle_agent_report(self, report: AgentReport) -> None:
        if self._context.state.stale_catalogs.get(report.site) == StaleCatalog(report.site, report.saved_segment_id):
            self._context.remove_record(StaleCatalog, report.site)

    def handle_tick(self) -> None:
        """A new leader examines all removals again, since its predecessor may not have finished them."""
        context, catalog = self._context, self._context.namespace.catalog
        if catalog.segments is self._handled_segments or context.namespace.get_stale_kinds() - {SegmentKind.JOBS}:
            return
        removed_ids = catalog.list_removed_ids(self._removal_count, _BATCH_SIZE)
        self._removal_count += len(removed_ids)
        for file_id in removed_ids:
            context.delete_replicas(file_id)
        for file_id in self._tape.update_moved_files():
            if (recall := context.state.recalls[file_id]).failed_read_count:
                context.apply(replace(recall, failed_read_count=0))
        failures = context.state.file_failures
        positions = {file.file_id: file.tape_position for file in catalog.get_files(failures)}
        obsolete_ids = [key for key, failure in failures.items() if failure.tape_position != positions.get(key, ())]
        for file_id in obsolete_ids[:_BATCH_SIZE]:
            context.remove_record(FileFailure, file_id)
        if max(len(removed_ids), len(obsolete_ids)) < _BATCH_SIZE:
            self._handled_segments = catalog.segments


def get_file_sizes(namespace: Namespace, file_ids: tuple[int, ...]) -> dict[int, int]:
    """Return the sizes of the files that still exist, by id."""
    rows = namespace.get_columns(file_ids).rows
    return dict(zip(rows["file_id"].tolist(), rows["size"].tolist(), strict=True))


def update_replaced_inputs(namespace: Namespace, job: Job, status: JobStatus) -> tuple[Job, JobStatus]:
    """Give a retried job the present version of each archive file. If one differs, all tasks must run again."""
    namespace.require_segments(SegmentKind.FILES)
    namespace.require_segments(SegmentKind.OUTPUTS)
    # Tasks also open inputs by path, and another output may have the former path of a renamed one.
    # A move that fails the job has the time of its end.
    rename_times = filter(None, (output.renamed_at for output in namespace.find_outputs(job.file_ids)))
    is_renamed = any(renamed_at >= (status.ended_at or 0.0) for renamed_at in rename_times)
    if not ((new_ids := namespace.catalog.find_replacement_ids(job.file_ids)) or is_renamed):
        return job, status
    file_ids = tuple(new_ids.get(file_id, file_id) for file_id in job.file_ids)
    size_table = get_file_sizes(namespace, file_ids)
    sizes = [size_table.get(file_id, 0) for file_id in file_ids]
    job = update_excluded_tasks(replace(job, file_ids=file_ids, total_size=sum(sizes)), sizes)
    status = replace(status, reopened_tasks=encode_task_set(range(count_tasks(job))))
    return job, replace(
        status, finished_tasks=encode_task_set(job.excluded_tasks), worker_indexes=None, failed_worker_indexes=()
    )
