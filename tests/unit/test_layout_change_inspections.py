from unittest.mock import MagicMock

from costage.agent.storage import reconciler
from costage.model.records import Replica, ReplicaState, Server
from costage.model.state import ClusterState
from costage.model.striping.domains import build_layout, replace_server


def test_every_replica_of_a_changed_layout_is_inspected_through_a_bounded_queue(monkeypatch):
    monkeypatch.setattr(reconciler, "SCAN_BATCH_SIZE", 20)
    monkeypatch.setattr("costage.agent.storage.inspections.MAX_PIECES_PER_REQUEST", 10)
    monkeypatch.setattr(reconciler, "LinkController", MagicMock())
    state, capacities, inspected_ids = ClusterState(), {f"server-{index}": 2**40 for index in range(12)}, []
    for name, capacity in capacities.items():
        state.apply(Server(name, "east", "127.0.0.1:1", capacity, 1e9, name))
    state.apply(layout := build_layout(1, "east", capacities))
    file_ids = list(range(0, 500_000, 1000))
    for file_id in file_ids:
        state.apply(Replica(file_id, "east", ReplicaState.SEALED, file_id + 1, 1, 1000, file_id))
    storage = reconciler.StorageReconciler(MagicMock(server_lost_timeout=600.0), "east", state)
    storage._inspector._judge_replica = lambda replica, *arguments: inspected_ids.append(replica.file_id)
    # No server answers in this test, and an unaudited server counts as a pending repair.
    storage._auditor.has_completed_audit = lambda name: True
    assert storage.build_report().pending_repair_count == 0
    state.apply(replace_server(layout, "server-0", capacities))
    step_count = 0
    while pending_count := storage.build_report().pending_repair_count:
        assert pending_count < 60
        assert (step_count := step_count + 1) <= len(file_ids)
        storage.take_commands(0.0)
    assert sorted(inspected_ids) == file_ids
