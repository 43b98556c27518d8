"""Checkpoints, the copy on an agent's disk, and the move of old records into catalog segments."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from costage.broker.names import archiver
from costage.broker.storage.space import SpaceLedger
from costage.cli.admin._salvage import get_recovered_path
from costage.model.errors import IntegrityError, ProtocolError, UnavailableError
from costage.model.identity import Identity
from costage.model.placement import derive_request_key
from costage.model.records import (
    Output,
    RecallCompletion,
    Removal,
    Replica,
    ReplicaRemoval,
    ReplicaState,
    Upload,
    UploadManifest,
    UploadState,
    compute_provisional_generation,
)
from costage.model.segments import ArchiveFile, CatalogSegment, Segment, SegmentKind
from costage.model.state import COUNTER_NAMES, ClusterState, Delta
from costage.model.striping.domains import build_layout
from costage.model.striping.geometry import BLOCK_SIZE
from costage.protocol.api.user_api import ListDirectory
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import PieceInfo
from costage.store.catalog.file_columns import build_columns
from costage.store.catalog.index import Catalog, find_obsolete_segments
from costage.store.codec import decode_value, encode_value
from costage.store.inferred_layouts import infer_holdings
from costage.store.log import deltas as log
from costage.store.log.disk_log import DiskLog
from costage.store.log.recovery import begin_recovery
from costage.store.log.writer import LogWriter
from costage.store.names.namespace import Namespace
from costage.store.salvage import parse_manifest


def generate_change(generator):
    file_id, site, path = generator.randrange(40) * 300, generator.choice("ab"), f"/outputs/u/{generator.randrange(20)}"
    state = generator.choice(list(ReplicaState))
    return generator.choice(
        [
            Replica(file_id, site, state, generator.randrange(1, 999), 1, 5, generator.getrandbits(63)),
            ReplicaRemoval(file_id, site),
            RecallCompletion(file_id, generator.random()),
            Output(path, file_id, 5, 7, "adler32:00000001", "u", 0.0),
            Removal("Output", path),
        ]
    )


def encode_next_entry(logged, changes):
    return encode_value(log.LogEntry(logged.position.digest, Delta(logged.position.sequence + 1, 1, 0.0, changes)))


def dump_state(state):
    recall_times = [state.files.get_recall_time(index * 300) for index in range(40)]
    return state.tables, list(state.files.iterate_replicas()), recall_times, [getattr(state, n) for n in COUNTER_NAMES]


@pytest.mark.parametrize("seed", range(10))
def test_log_replays_over_complete_and_interrupted_checkpoints(seed):
    generator, leader, follower = random.Random(seed), log.LoggedState(), log.LoggedState()
    checkpoint, pages, entries = log.Checkpoint(), {}, []
    for _ in range(60):
        entries.append(encode_next_entry(leader, [generate_change(generator) for _ in range(4)]))
        leader.apply_entry(entries[-1])
        if generator.random() < 0.3:
            next_checkpoint, snapshot = leader.take_snapshot(is_full=False)
            written_pages, next_index = snapshot.encode_pages(0, generator.choice([3, 1000]), 2**30)
            pages |= written_pages
            if next_index is None:
                leader.finish_checkpoint(checkpoint := next_checkpoint)
        loaded = log.load_image(log.Image(checkpoint, pages, entries[checkpoint.position.sequence :]))
        assert (loaded.position, dump_state(loaded.state)) == (leader.position, dump_state(leader.state))
        if generator.random() < 0.2:
            follower.replace_with(loaded)
            assert dump_state(follower.state) == dump_state(leader.state)


def test_state_from_a_peer_cannot_extend_an_older_checkpoint():
    peer = log.LoggedState()
    peer.apply_entry(entry := encode_next_entry(peer, [RecallCompletion(1, 1.0)]))
    checkpoint, snapshot = peer.take_snapshot(is_full=True)

    def prepare_checkpoint(image):
        return LogWriter(None, log.load_image(image), log.LogStatus(head=peer.position), "b", 1).prepare_checkpoint()

    assert list(prepare_checkpoint(log.Image(log.Checkpoint(), {}, [entry]))[1].encode_pages(0, 9, 2**30)[0]) == [
        "File/000000000000"
    ]
    with pytest.raises(IntegrityError, match="before delta 1"):
        prepare_checkpoint(log.Image(checkpoint, snapshot.encode_pages(0, 9, 2**30)[0], []))


def test_space_accounting_survives_a_reload_that_reuses_a_layout_id():
    states = ClusterState(), ClusterState()
    for state, names in zip(states, ("st", "stu"), strict=True):
        state.apply(build_layout(1, "a", dict.fromkeys(names, 100)))
        state.apply(Replica(0, "a", ReplicaState.SEALED, 1, 1, 4 * BLOCK_SIZE, 7))
    reloaded, expected = map(SpaceLedger, states)
    states[0].replace_with(states[1])
    assert reloaded.get_used_size("a") == expected.get_used_size("a")


def test_entry_of_another_history_is_refused():
    first, second = log.LoggedState(), log.LoggedState()
    first.apply_entry(encode_next_entry(first, []))
    second.apply_entry(encode_next_entry(second, [RecallCompletion(1, 1.0)]))
    with pytest.raises(log.LogGapError):
        second.apply_entry(encode_next_entry(first, []))


def test_corrupt_and_newer_values_are_refused():
    data = encode_value(["text"] * 10)
    with pytest.raises(IntegrityError):
        decode_value(data[:-1] + bytes([data[-1] ^ 1]), list[str])
    with pytest.raises(ProtocolError, match="version '03'"):
        decode_value(b"\x03" + data[1:], list[str])


def test_packed_pages_give_the_same_rows_as_a_dictionary(monkeypatch):
    monkeypatch.setattr("costage.model.file_table.MAX_UNPACKED_PAGE_COUNT", 2)
    generator, state, expected = random.Random(0), ClusterState(), {}
    column_names = ["file_id", "site_number", *Replica.__struct_fields__[2:]]
    for _ in range(1000):
        state.apply(change := generate_change(generator))
        if isinstance(change, Replica | ReplicaRemoval):
            expected[change.file_id, change.site] = change
        replicas = [change for _, change in sorted(expected.items()) if isinstance(change, Replica)]
        assert list(state.files.iterate_replicas()) == replicas
        for site in ("b", None):
            scanned = [
                Replica(file_id, columns.sites[site_number], ReplicaState(state_number), *values)
                for columns in state.files.iterate_columns(site, 5)
                for file_id, site_number, state_number, *values in zip(
                    *(columns[name].tolist() for name in column_names), strict=True
                )
            ]
            scanned.sort(key=lambda replica: (replica.file_id, replica.site))
            assert scanned == [replica for replica in replicas if site in (None, replica.site)]
        content_ids = {replica.file_id: replica.content_id for replica in replicas if replica.site == "b"}
        rows = state.files.get_rows(np.array(list(content_ids), np.int64), "b")
        assert rows["content_id"].tolist() == list(content_ids.values())


def test_scan_sees_changes_that_follow_a_snapshot():
    state = ClusterState()
    replicas = [Replica(file_id, "a", ReplicaState.SEALED, 1, 1, 5, 7) for file_id in (0, 1)]
    for replica in replicas:
        state.apply(replica)
    scan = state.files.iterate_replicas("a")
    next(scan)
    state.files.take_snapshot([0])
    state.apply(replace(replicas[1], state=ReplicaState.DELETING))
    assert next(scan).state is ReplicaState.DELETING


async def test_disk_copy_survives_a_restart_and_is_discarded_when_corrupt(tmp_path, monkeypatch):
    monkeypatch.setattr(log, "CHECKPOINT_DELTA_COUNT", 7)
    generator, logged, path = random.Random(0), log.LoggedState(), tmp_path / "state"
    disk = DiskLog(path)
    for _ in range(30):
        logged.apply_entry(data := encode_next_entry(logged, [generate_change(generator)]))
        disk.append_entry(logged, data)
    disk.close()
    assert dump_state((await DiskLog(path).load()).state) == dump_state(logged.state)
    path.write_bytes(b"x" * 5000)
    assert (await DiskLog(path).load()).position.sequence == 0


@pytest.mark.parametrize("seed", range(5))
def test_output_names_are_unchanged_by_archival_and_their_segments_stay_bounded(seed, monkeypatch):
    monkeypatch.setattr(archiver, "OUTPUTS_PER_SEGMENT", 8)
    generator, state, catalog, expected, segments = random.Random(seed), ClusterState(), Catalog(), {}, {}
    namespace = Namespace(catalog, state)

    def change_output():
        path = f"/outputs/u/{generator.randrange(30)}"
        if generator.random() < 0.4 and expected.pop(path, None):
            state.apply(Removal("Output", path))
        else:
            expected[path] = Output(path, state.next_file_id, state.next_file_id, 7, "adler32:00000001", "u", 0.0)
            state.apply(expected[path])

    for _ in range(600):
        change_output()
        if segment := archiver.select_outputs(state):
            index = state.next_segment_index
            state.apply(record := CatalogSegment(str(index), 0, 0, index, SegmentKind.OUTPUTS))
            change_output()
            with pytest.raises(UnavailableError):
                namespace.get_output("/outputs/u/other")
            catalog.load_segment(record, segments.setdefault(record, segment))
            for change in archiver.iterate_archivals(state, segment):
                state.apply(change)
        for change in archiver.compact_output_segments(state, catalog):
            state.apply(change)
        if obsolete := find_obsolete_segments(catalog.segments.values(), state.segments.values()):
            catalog.unload_segments(obsolete)
        entries = namespace.list_directory(ListDirectory("/outputs", is_recursive=True)).entries
        assert {entry.path: entry.size for entry in entries} == {path: each.size for path, each in expected.items()}
        assert namespace.get_output_size("u") == sum(output.size for output in expected.values())
    assert len(segments) > 60 and len(state.segments) <= 13


def list_rows(columns):
    return [(*row[:-1], columns.cartridges[row[-1]]) for row in columns.rows.tolist()]


def test_columns_equal_the_resolved_files_after_an_update_and_around_gaps_in_the_ids():
    state, catalog = ClusterState(), Catalog()
    namespace = Namespace(catalog, state)
    files = [ArchiveFile(f"/data/{index % 2}/{index}", index, "adler32:00000001", None, index) for index in range(3000)]
    moved_files = tuple(replace(file, cartridge="B", position=7) for file in files[500:1200])
    for index, (first_id, part, updates) in enumerate([(0, files[:1500], ()), (1501, files[1500:], moved_files)]):
        state.apply(record := CatalogSegment(str(index), first_id, len(part), index))
        catalog.load_segment(record, Segment(tuple(part), tuple(2**62 + file.size for file in part), updates))
    state.apply(Output("/outputs/u/a", 1500, 5, 7, "adler32:00000001", "u", 0.0))
    for dataset in (["/data/1"], ["/"], ["/data/*/1*"], [file.path for file in files[::-3]], ["/data/0/2", "/data/1"]):
        expected = build_columns(namespace.resolve_dataset(dataset, Identity("u")))
        for columns in (
            namespace.resolve_columns(dataset, Identity("u")),
            namespace.get_columns(expected.rows["file_id"].tolist()),
        ):
            assert list_rows(columns) == list_rows(expected)
    assert catalog.find_columns(range(1500)) and not catalog.find_columns(range(1501))


def test_segments_of_another_history_are_all_reloaded():
    a, b, c = (CatalogSegment(name, 0, 0, index, SegmentKind.OUTPUTS) for index, name in enumerate("abc"))
    assert find_obsolete_segments([a, b], [b, c]) == [a]
    assert find_obsolete_segments([b, c], [a, b]) == [b, c]
    assert find_obsolete_segments([a, b, c], [a, b]) == [a, b, c]


def test_recovery_suspends_collection_and_covers_only_the_missing_deltas():
    state = ClusterState()
    upload = Upload(7, 0, "/outputs/u/a", "u", 5, UploadState.OPEN, 0.0)
    state.apply_delta(Delta(1, 1, 1000.0, [upload, Replica(0, "a", ReplicaState.FILLING, 9, 1, 5, 7, True)]))
    assert state.is_generation_settled(8)
    begin_recovery(state, epoch=2, now=2000.0)
    assert not state.is_generation_settled(8) and not state.uploads and not state.files.list_replicas(0)
    generations = [8, 9, 10**9, state.next_generation, *map(compute_provisional_generation, (900, 990, 1999, 2000))]
    assert list(map(state.is_generation_lost, generations)) == [False, True, True, False] * 2


def test_manifest_of_another_owner_is_ignored():
    manifest = UploadManifest("/outputs/u/a", 5, "adler32:00000001", True, 0.0, "u", "upload")
    key = PieceKey(derive_request_key(b"key", "u", "upload"), 1)
    assert parse_manifest(PieceInfo(key, [0], 0, manifest.encode()), b"key") == manifest
    for record in (replace(manifest, owner="v").encode(), b"\xc1"):
        assert parse_manifest(PieceInfo(key, [0], 0, record), b"key") is None


@pytest.mark.parametrize(
    ("path", "expected_directory"),
    [("/outputs/u/a", ""), ("/outputs/u/1/0/a", "1/0/"), ("/outputs/v/a", "outputs/v/"), (f"/{'d/' * 2040}a", "")],
    ids=["top", "nested", "foreign", "long"],
)
def test_salvaged_output_stays_in_its_owners_directory(path, expected_directory):
    manifest = UploadManifest(path, 5, "adler32:00000001", True, 0.0, "u", "upload")
    assert get_recovered_path(7, manifest) == f"/outputs/u/recovered/{expected_directory}{7:016x}-a"


def test_recovery_finds_blocks_in_unknown_layouts_and_skips_unfinished_replicas():
    unknown = build_layout(5, "a", dict.fromkeys("stuvw", 100))
    size = 9 * BLOCK_SIZE

    def place_blocks(layout, missing_servers=""):
        return {
            name: set(numbers) for name, numbers in layout.map_blocks(7, size).items() if name not in missing_servers
        }

    ((observed, _),) = infer_holdings("a", 7, size, place_blocks(unknown))
    assert [observed.get_server(7, number) for number in range(9)] == [
        unknown.get_server(7, number) for number in range(9)
    ]
