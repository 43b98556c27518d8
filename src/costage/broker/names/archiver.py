"""Moves finished jobs and output names from the state into catalog segments, which bounds etcd and memory."""

import asyncio
import itertools
import logging
from collections import Counter
from collections.abc import Iterator

from msgspec.structs import replace

from costage.broker.leader.core_runner import CoreRunner
from costage.model.errors import UnavailableError
from costage.model.jobs import JobState
from costage.model.paths import get_job_output_directory
from costage.model.segments import JOB_HISTORY_RETENTION, Archival, Segment, SegmentKind
from costage.model.state import Change, ClusterState
from costage.store.catalog.index import Catalog
from costage.store.names.namespace import Namespace

JOBS_PER_SEGMENT = 500
OUTPUTS_PER_SEGMENT = 10_000
JOB_ARCHIVAL_DELAY = 3600.0
"""A finished job stays in the state for at least this long."""
_MAX_OUTPUT_AMPLIFICATION = 3
_CHECK_INTERVAL = 2.0

_logger = logging.getLogger(__name__)


def select_jobs(state: ClusterState) -> Segment | None:
    finished_jobs = (
        (state.jobs[job_id], status)
        for job_id, status in state.job_statuses.items()
        if status.state.is_final
        and job_id not in state.job_plans
        and not status.pinned_until
        and not state.jobs[job_id].spec.environment  # A job of format 1 waits for its migration.
        and state.time - (status.ended_at or 0.0) >= JOB_ARCHIVAL_DELAY
    )
    jobs = tuple(itertools.islice(finished_jobs, JOBS_PER_SEGMENT))
    return Segment(jobs=jobs) if len(jobs) == JOBS_PER_SEGMENT else None


def select_outputs(state: ClusterState) -> Segment | None:
    if len(state.outputs) + len(state.output_tombstones) < OUTPUTS_PER_SEGMENT:
        return None
    paths = sorted(set(itertools.islice(itertools.chain(state.output_tombstones, state.outputs), OUTPUTS_PER_SEGMENT)))
    return Segment(
        outputs=tuple(state.outputs[path] for path in paths if path in state.outputs),
        removed_output_paths=tuple(path for path in paths if path not in state.outputs),
    )


def iterate_archivals(state: ClusterState, segment: Segment) -> Iterator[Change]:
    """Yield a change for each record of the committed `segment` that has not changed since it was selected."""
    for job, status in segment.jobs:
        if (state.jobs.get(job.job_id), state.job_statuses.get(job.job_id)) == (job, status):
            yield Archival("JobStatus", job.job_id)
            yield Archival("Job", job.job_id)
    outputs = dict.fromkeys(segment.removed_output_paths) | {output.path: output for output in segment.outputs}
    job_sizes: Counter[int] = Counter()
    for path, output in outputs.items():
        if state.outputs.get(path) == output:
            if path in state.output_tombstones:
                yield Archival("OutputTombstone", path)
            if output is not None:
                job_sizes[output.job_id or 0] += output.size
                yield Archival("Output", path)
    for job_id, size in job_sizes.items():
        if size and job_id in state.jobs and state.jobs[job_id].spec.output_size:
            status = state.job_statuses[job_id]
            yield replace(status, archived_output_size=status.archived_output_size + size)


def list_expired_segments(state: ClusterState) -> list[Archival]:
    return [
        Archival("CatalogSegment", record.segment_id)
        for record in state.segments.values()
        if record.kind is SegmentKind.JOBS and state.time - record.created_at > JOB_HISTORY_RETENTION
    ]


def expire_job_segments(state: ClusterState, namespace: Namespace) -> list[Change]:
    """Drop old job records. An unfinished job with files returns to the state, or they would pass for its result."""
    changes: list[Change] = []
    for archival in list_expired_segments(state):
        for job, status in namespace.catalog.list_segment_jobs(state.segments[str(archival.key)]):
            is_unfinished = status.state is not JobState.COMPLETED and job.job_id not in state.jobs
            if is_unfinished and namespace.is_directory(get_job_output_directory(job.user, job.job_id)):
                changes += [job, status]
        changes.append(archival)
    return changes


def compact_output_segments(state: ClusterState, catalog: Catalog) -> list[Change]:
    """Once most archived names are removed or replaced, return the oldest segment's remaining names to the state."""
    records = [record for record in state.segments.values() if record.kind is SegmentKind.OUTPUTS]
    if (len(records) - 1) * OUTPUTS_PER_SEGMENT <= _MAX_OUTPUT_AMPLIFICATION * catalog.outputs.count_outputs():
        return []
    oldest = min(records, key=lambda record: record.index)
    outputs = catalog.outputs.list_segment_outputs(oldest.index)
    outputs = [each for each in outputs if each.path not in state.outputs and each.path not in state.output_tombstones]
    return [*outputs, Archival("CatalogSegment", oldest.segment_id)]


async def _archive_segment(runner: CoreRunner, kind: SegmentKind, segment: Segment) -> None:
    follower = runner.follower
    runner.add_segment(await follower.segments.save_segment(segment), kind)
    await follower.wait_until(lambda: kind not in follower.namespace.get_stale_kinds())
    runner.apply_changes(iterate_archivals(follower.state, segment))
    if not follower.namespace.get_stale_kinds():
        runner.apply_changes(expire_job_segments(follower.state, follower.namespace))


async def _publish_tape_files(runner: CoreRunner) -> None:
    follower, requests = runner.follower, runner.core.write_requests
    while publication := requests.select_publication(runner.get_time()):
        segment_id = await follower.segments.save_segment(publication.segment)
        runner.require_leadership()
        requests.publish_files(runner.get_time(), publication, segment_id)
        await follower.wait_until(lambda: SegmentKind.FILES not in follower.namespace.get_stale_kinds())


async def run_archiver(runner: CoreRunner) -> None:
    while True:
        await asyncio.sleep(_CHECK_INTERVAL)
        try:
            if segment := select_jobs(runner.follower.state):
                await _archive_segment(runner, SegmentKind.JOBS, segment)
            if segment := select_outputs(runner.follower.state):
                await _archive_segment(runner, SegmentKind.OUTPUTS, segment)
            if not runner.follower.namespace.get_stale_kinds():
                runner.apply_changes(compact_output_segments(runner.follower.state, runner.follower.catalog))
            await _publish_tape_files(runner)
        except UnavailableError as error:
            _logger.warning("cannot save a segment: %s", error)
