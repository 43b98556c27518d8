"""Removes the snapshots of submit directories that no job can use any more."""

import asyncio

from costage.broker.leader.core_runner import CoreRunner
from costage.model.jobs import JobState
from costage.model.paths import SNAPSHOT_ROOT
from costage.model.records import Removal
from costage.model.segments import SegmentKind
from costage.store.log.environments import may_run_again

MIN_SNAPSHOT_AGE = 3 * 3600.0
"""A client gives a snapshot to new jobs for an hour."""
_RETRYABLE_STATES = [state for state in JobState if state.is_final and state is not JobState.COMPLETED]


async def remove_unused_snapshots(runner: CoreRunner) -> None:
    state, namespace, now = runner.follower.state, runner.follower.namespace, runner.get_time()
    outputs = [
        output for output in namespace.iterate_outputs(SNAPSHOT_ROOT) if now - output.saved_at > MIN_SNAPSHOT_AGE
    ]
    for owner in {output.owner for output in outputs}:
        namespace.require_segments(SegmentKind.JOBS)
        # In this order, a job that is archived or retried meanwhile is in one of the two lists.
        jobs = [(job, state.job_statuses[job.job_id]) for job in state.jobs.values() if job.snapshot_path]
        jobs += await asyncio.to_thread(namespace.catalog.list_jobs, owner, None, _RETRYABLE_STATES, 2**31)
        used_paths = {job.snapshot_path for job, status in jobs if may_run_again(now, status)}
        for output in outputs:
            if output.owner == owner and output.path not in used_paths and namespace.get_output(output.path) == output:
                runner.apply_changes([Removal("Output", output.path)])
                runner.core.context.record_output_deletion(output, "no job can use this snapshot again")
                runner.core.context.delete_replicas(output.file_id)
