"""Makes a state safe to continue from although committed deltas may be missing at its end."""

from costage.model.records import (
    PROVISIONAL_GENERATION_BASE,
    MissingNames,
    Recovery,
    Removal,
    ReplicaRemoval,
    ReplicaState,
    UploadState,
)
from costage.model.state import ClusterState

_GENERATIONS_PER_SECOND = 1 << 24
"""More than a cluster can use, so a generation derived from the clock exceeds every earlier one."""
_SKIPPED_JOB_COUNT = 1_000_000
_SKIPPED_LAYOUT_COUNT = 10_000


def begin_recovery(
    state: ClusterState, epoch: int, now: float, missing_names: MissingNames = MissingNames.LATEST
) -> None:
    now = max(now, state.time)
    first_lost_generation, lost_since = state.next_generation, state.time
    # Whatever is in progress may have been committed, so its abort must not tombstone its pieces.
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
        missing_names=missing_names,
    )
    state.apply(recovery)
    state.settings_lost_since = max(state.settings_lost_since, state.time)
    state.time = now
