"""Passes to the recovery search what the state before a restore knew, and the block servers may not."""

import bisect
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from costage.model.jobs import JobState
from costage.model.records import MissingNames, PendingOutput, RecallCompletion, ReplicaState, UploadState
from costage.model.segments import SegmentKind
from costage.model.state import ClusterState, get_layout_shape


def keep_present_outputs(
    restored: ClusterState, present: ClusterState, archived_lost_ids: Iterable[int] = ()
) -> MissingNames:
    """The servers of a label or a removal marker may be late, and a marker expires. Return what remains unknown."""
    is_continuation = present.emptied_at == restored.emptied_at and present.time >= restored.time
    # Without its layout, each later or moved replica would have to be copied.
    for layout in present.layouts.values():
        known = restored.layouts.get(layout.layout_id)
        has_moved_cells = known and is_continuation and get_layout_shape(known) == get_layout_shape(layout)
        if (known is None or has_moved_cells) and restored.servers.keys() >= set(layout.servers):
            restored.apply(layout)
    for removed in present.removed_contents.values():
        restored.apply(removed)
    _keep_names(restored, present)
    _mark_uncommitted_uploads(restored, present)
    if not is_continuation:
        return MissingNames.ANY
    lost_ids = {*archived_lost_ids, *(output.content_id for output in present.outputs.values() if output.is_lost)}
    _mark_absent_outputs(restored, present, lost_ids)
    _keep_later_jobs(restored, present)
    _keep_recall_windows(restored, present)
    _keep_damage(restored, present)
    # The search takes every generation from this one on for lost.
    next_generation = restored.next_generation
    _keep_replicas_under_maintenance(restored, present)
    _keep_nameless_outputs(restored, present)
    restored.next_generation = next_generation
    later_segments = [each for key, each in present.segments.items() if key not in restored.segments]
    if any(segment.kind is SegmentKind.OUTPUTS for segment in later_segments) or any(
        not output.renamed_at and output != restored.outputs.get(path) for path, output in present.outputs.items()
    ):
        return MissingNames.ANY
    return max((recovery.missing_names for recovery in present.recoveries.values()), default=MissingNames.NONE)


def _keep_names(restored: ClusterState, present: ClusterState) -> None:
    # The present state may have an open search of its own.
    records = {key: each for key, each in present.pending_outputs.items() if each.label}
    for output in present.outputs.values():
        pending = present.pending_outputs.get(output.content_id) or PendingOutput(output.content_id, -1)
        label = pending.label if pending.label and pending.label.renamed_at >= output.renamed_at else output
        records[output.content_id] = replace(pending, label=label, was_listed=not pending.is_absent)
    for content_id, record in records.items():
        if record.label and record.label.renamed_at and record.label != restored.outputs.get(record.label.path):
            pending = restored.pending_outputs.get(content_id) or PendingOutput(content_id, -1)
            if not (pending.label and pending.label.renamed_at > record.label.renamed_at):
                restored.apply(replace(pending, label=record.label, was_listed=record.was_listed))


def _mark_uncommitted_uploads(restored: ClusterState, present: ClusterState) -> None:
    """Their writers start again, so the search must not list their pieces as further outputs."""
    content_ids = [key for key, each in present.uploads.items() if each.state in (UploadState.OPEN, UploadState.STAGED)]
    content_ids += [key for key, pending in present.pending_outputs.items() if pending.was_uncommitted]
    for content_id in content_ids:
        if content_id not in restored.pending_outputs:
            restored.apply(PendingOutput(content_id, -1, was_uncommitted=True))


def _list_common_id_bounds(restored: ClusterState, present: ClusterState) -> list[int]:
    """Return the sorted starts and ends of the ranges of file ids that name the same archive files in both states."""
    segments = [
        each for key, each in restored.segments.items() if each.file_count and present.segments.get(key) == each
    ]
    return sorted(each.first_file_id + offset for each in segments for offset in (0, each.file_count))


def _keep_later_jobs(restored: ClusterState, present: ClusterState) -> None:
    """Without its unfinished jobs, the result of a group of jobs would look whole."""
    bounds = np.array(_list_common_id_bounds(restored, present), np.int64)

    def is_common_output(file_id: int) -> bool:
        pairs = zip(restored.files.list_replicas(file_id), present.files.list_replicas(file_id), strict=False)
        return any(first.content_id == second.content_id for first, second in pairs)

    for job in [job for job in present.jobs.values() if job.job_id >= restored.next_job_id]:
        status, file_ids = present.job_statuses[job.job_id], np.array(job.file_ids, np.int64)
        other_ids = file_ids[bounds.searchsorted(file_ids, "right") % 2 == 0].tolist()
        if not status.state.is_final:
            reason = f"the cluster was restored from a backup while the job was {status.state}"
            status = replace(
                status, state=JobState.FAILED, reason_code="restored", reason=reason, ended_at=present.time
            )
        restored.apply(job)
        restored.apply(status if all(map(is_common_output, other_ids)) else replace(status, has_lost_inputs=True))


def _keep_recall_windows(restored: ClusterState, present: ClusterState) -> None:
    """No block server records the recall of a file that has failed, or has since been evicted."""
    bounds = np.array(_list_common_id_bounds(restored, present), np.int64)
    for first_id, recall_times in present.files.iterate_recall_times():
        file_ids = first_id + np.arange(len(recall_times))
        is_later = (recall_times > restored.files.get_recall_times(file_ids)) & (
            bounds.searchsorted(file_ids, "right") % 2 == 1
        )
        for file_id, recalled_at in zip(file_ids[is_later].tolist(), recall_times[is_later].tolist(), strict=True):
            restored.apply(RecallCompletion(file_id, recalled_at))
    for name in ("RecallDeferral", "FailedRecall", "FileFailure"):
        for file_id, record in present.tables[name].items():
            if bounds.searchsorted(file_id, "right") % 2:
                restored.apply(record)
    for charge in present.recall_charges.values():
        restored.apply(charge)


def _keep_damage(restored: ClusterState, present: ClusterState) -> None:
    """A damaged output would otherwise look whole until its agents have inspected it again."""
    damaged_states = ReplicaState.DAMAGED.value, ReplicaState.UNRECOVERABLE.value
    for columns in present.files.iterate_columns():
        for file_id in columns["file_id"][columns["is_durable"] & np.isin(columns["state"], damaged_states)].tolist():
            for replica in present.files.list_replicas(file_id):
                if (
                    restored.files.get_replica(file_id, replica.site) == replace(replica, state=ReplicaState.SEALED)
                    and replica.is_damaged
                ):
                    restored.apply(replica)


def _keep_replicas_under_maintenance(restored: ClusterState, present: ClusterState) -> None:
    """Recalls then need not wait until the search has listed those servers' cached files."""
    bounds = _list_common_id_bounds(restored, present)
    for site in sorted({server.site for name, server in present.servers.items() if name in present.maintenances}):
        for replica in present.files.iterate_replicas(site):
            is_archive_file = bisect.bisect_right(bounds, replica.file_id) % 2
            if is_archive_file and replica.is_readable and replica.layout_id in restored.layouts:
                restored.apply(replica)


def _keep_nameless_outputs(restored: ClusterState, present: ClusterState) -> None:
    """A reader may have a later, replaced output open. Without its tombstones, its pieces would be orphans."""
    groups = {}
    for columns in () if present.recoveries else present.files.iterate_columns():
        is_deleting = columns["is_durable"] & (columns["state"] == ReplicaState.DELETING.value)
        for replicas in map(present.files.list_replicas, columns["file_id"][is_deleting].tolist()):
            if all(each.state is ReplicaState.DELETING and each.layout_id in restored.layouts for each in replicas):
                groups[replicas[0].content_id] = replicas
    for columns in restored.files.iterate_columns() if groups else ():
        content_ids = columns["content_id"].astype(np.uint64)
        for content_id in content_ids[np.isin(content_ids, np.fromiter(groups, np.uint64))].tolist():
            groups.pop(content_id, None)
    for replicas in groups.values():
        for replica in replicas:
            restored.apply(replace(replica, file_id=restored.next_file_id))
        restored.next_file_id += 1


def _mark_absent_outputs(restored: ClusterState, present: ClusterState, lost_ids: set[int]) -> None:
    """The search removes such an output only if no server has its data. One of `lost_ids` still has its name."""
    live_ids = [
        columns["content_id"][columns["is_durable"] & (columns["state"] != ReplicaState.DELETING.value)]
        for columns in present.files.iterate_columns()
    ]
    present_ids = np.concatenate([np.zeros(1, np.uint64), *live_ids], dtype=np.uint64, casting="unsafe")
    absent_ids = {key for key, pending in present.pending_outputs.items() if pending.is_absent}
    present_ids = np.setdiff1d(present_ids, np.fromiter(absent_ids, np.uint64))
    for columns in restored.files.iterate_columns():
        content_ids = columns["content_id"].astype(np.uint64)
        is_absent = present_ids.take(present_ids.searchsorted(content_ids), mode="clip") != content_ids
        is_absent &= columns["is_durable"] & (columns["state"] == ReplicaState.SEALED.value)
        for content_id, file_id in zip(
            content_ids[is_absent].tolist(), columns["file_id"][is_absent].tolist(), strict=True
        ):
            pending = restored.pending_outputs.get(content_id)
            may_be_removed = content_id not in absent_ids or present.pending_outputs[content_id].may_be_removed
            may_be_removed = may_be_removed and content_id not in lost_ids
            label = pending.label if pending else None
            restored.apply(PendingOutput(content_id, file_id, may_be_removed, label, is_absent=True))
