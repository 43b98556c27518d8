"""Turns a state that may lack committed deltas into one that is safe to continue from."""

from msgspec.structs import replace

from costage.model.jobs import JobState
from costage.model.records import (
    PROVISIONAL_GENERATION_BASE,
    ClusterVersion,
    HistoryGap,
    Recovery,
    Removal,
    ReplicaRemoval,
    ReplicaState,
    StateSource,
    UploadState,
)
from costage.model.state import ClusterState
from costage.model.versions import LATEST_VERSION

_GENERATIONS_PER_SECOND = 1 << 24
"""More than a cluster can use, so a generation derived from the clock exceeds every earlier one."""
_SKIPPED_JOB_COUNT = 1_000_000
_SKIPPED_LAYOUT_COUNT = 10_000


def begin_recovery(state: ClusterState, epoch: int, now: float, source: StateSource = StateSource.UNCONFIRMED) -> None:
    now = max(now, state.time)
    first_lost_generation, lost_since = state.next_generation, state.time
    # Whatever is in progress may have been committed, so its abort must not delete its pieces.
    for restripe in [each for each in state.restripes.values() if each.replica.state is ReplicaState.FILLING]:
        first_lost_generation = min(first_lost_generation, restripe.generation)
        state.apply(Removal("Restripe", restripe.generation))
    for upload in [each for each in state.uploads.values() if each.state in (UploadState.OPEN, UploadState.STAGED)]:
        for replica in state.files.list_replicas(upload.file_id):
            first_lost_generation = min(first_lost_generation, replica.generation)
            if replica.generation >= PROVISIONAL_GENERATION_BASE:
                lost_since = min(lost_since, replica.generation - PROVISIONAL_GENERATION_BASE)
            state.apply(ReplicaRemoval(replica.file_id, replica.site))
        state.apply(Removal("Upload", upload.content_id))
    has_history = state.sequence > 0
    recovery = Recovery(
        epoch,
        started_at=now,
        lost_since=lost_since,
        first_lost_generation=first_lost_generation,
        next_generation=max(state.next_generation, int(now * _GENERATIONS_PER_SECOND)),
        next_job_id=state.next_job_id + has_history * _SKIPPED_JOB_COUNT,
        next_layout_id=state.next_layout_id + has_history * _SKIPPED_LAYOUT_COUNT,
        needs_salvage=source is StateSource.BACKUP,
    )
    state.apply(recovery)
    if not has_history:
        state.apply(ClusterVersion(version=LATEST_VERSION))
    if source is StateSource.CONFIRMED:
        state.apply(Removal("Recovery", epoch))
    elif has_history:
        state.apply(HistoryGap(epoch, state.time, now, lacks_recalls=source is not StateSource.ARCHIVE))
    state.time = now


def fail_unfinished_jobs(state: ClusterState, source_name: str) -> None:
    """They may have run since, and a job must not run twice unless its user asks for that."""
    for job_id in list(state.job_plans):
        state.apply(Removal("JobPlan", job_id))
        state.apply(Removal("TaskGrant", job_id))
    for status in list(state.job_statuses.values()):
        if not status.state.is_final:
            reason = f"the cluster was restored from {source_name} in which the job was {status.state}"
            state.apply(
                replace(status, state=JobState.FAILED, reason_code="restored", reason=reason, ended_at=state.time)
            )


def includes_state(state: ClusterState, earlier: ClusterState) -> bool:
    """Return whether `state` has resulted from `earlier`."""
    return (
        state.sequence > 0
        and state.emptied_at == earlier.emptied_at
        and state.time >= earlier.time
        and not any(gap.started_at < earlier.time < gap.ended_at for gap in state.history_gaps.values())
    )
