"""Passes to the recovery search what the state before a restore knew, and the block servers may not."""

import numpy as np

from costage.model.records import PendingOutput, ReplicaState
from costage.model.state import ClusterState


def keep_present_outputs(restored: ClusterState, present: ClusterState) -> None:
    """A label or a removal marker may still await its server, and a marker expires."""
    # Without its layout, each later replica would have to be copied.
    for layout in present.layouts.values():
        if layout.layout_id not in restored.layouts and restored.servers.keys() >= set(layout.servers):
            restored.apply(layout)
    for removed in present.removed_contents.values():
        restored.apply(removed)
    for output in present.outputs.values():
        is_decided = output.content_id not in present.pending_outputs
        is_known = output == restored.outputs.get(output.path) or output.content_id in restored.pending_outputs
        if output.renamed_at and is_decided and not is_known:
            restored.apply(PendingOutput(output.content_id, -1, label=output))
    if present.emptied_at == restored.emptied_at and present.time > restored.time:
        _mark_absent_outputs(restored, present)


def _mark_absent_outputs(restored: ClusterState, present: ClusterState) -> None:
    """The search removes such an output only if no server has its data."""
    live_ids = [
        columns["content_id"][columns["is_durable"] & (columns["state"] != ReplicaState.DELETING.value)]
        for columns in present.files.iterate_columns()
    ]
    present_ids = np.concatenate([np.zeros(1, np.uint64), *live_ids], dtype=np.uint64, casting="unsafe")
    present_ids.sort()
    for columns in restored.files.iterate_columns():
        content_ids = columns["content_id"].astype(np.uint64)
        is_absent = present_ids.take(present_ids.searchsorted(content_ids), mode="clip") != content_ids
        is_absent &= columns["is_durable"] & (columns["state"] == ReplicaState.SEALED.value)
        for content_id, file_id in zip(
            content_ids[is_absent].tolist(), columns["file_id"][is_absent].tolist(), strict=True
        ):
            pending = restored.pending_outputs.get(content_id)
            restored.apply(PendingOutput(content_id, file_id, True, pending.label if pending else None))
