"""Behaviour that only a large state reaches."""

from types import SimpleNamespace

from costage.broker.indexes import StateIndexes
from costage.model.config import TapeConfig
from costage.model.records import FileInfo, Recall, Replica, ReplicaState
from costage.model.segments import Archival, CatalogSegment
from costage.model.state import ClusterState
from costage.scheduler.cache import eviction


def test_overfull_servers_are_relieved_although_one_pool_of_candidates_is_too_small(create_model, monkeypatch):
    monkeypatch.setattr(eviction, "SCAN_CHUNK_LENGTH", 512)
    monkeypatch.setattr(eviction, "_MIN_POOL_LENGTH", 2)
    model = create_model({"a": 60}, recall_window=1.0)
    model.run_job("/data/a")
    model.advance(5)
    context = model.core.context
    for site in ("east", "west"):
        layout_id, generation = context.servers.list_active_layouts(site)[0].layout_id, model.state.next_generation
        context.apply(Replica(100, site, ReplicaState.SEALED, generation, layout_id, 2 * 10**9, 1, is_durable=True))
    model.advance(60)
    model.assert_space_is_within_capacity()
    assert 30 < model.count_sealed("east") < 42


def test_standby_looks_pending_recalls_up_again_after_its_catalog_is_replaced():
    state, files = ClusterState(), {0: FileInfo(0, "/data/a", 1, 1, "", "T1")}
    state.apply(CatalogSegment("old", 0, 1))
    state.apply(Recall(0, "east", 0.0))
    config, namespace = SimpleNamespace(sites=[], tape=TapeConfig("")), SimpleNamespace(get_files=lambda ids: files)
    indexes = StateIndexes(config, state, namespace, 0.0)
    indexes.run_deferred_step()
    files[0] = FileInfo(0, "/data/b", 1, 2, "", "T2")
    assert [queue.name for queue in indexes.tape.list_queues()] == ["T1"]
    state.apply(Archival("CatalogSegment", "old"))
    assert [queue.files for queue in indexes.tape.list_queues()] == [files]
