"""Restores with the real `BrokerCore`, `LabelWriter` and `PieceSearch`, on disks in memory."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from costage.agent.lookups import LookupService
from costage.broker import archiver
from costage.broker.recovery import labels, search
from costage.model.errors import (
    IntegrityError,
    OutcomeUnknownError,
    PathExistsError,
    UnavailableError,
    UploadExpiredError,
)
from costage.model.jobs import Job, JobKind, JobSpec, JobState, JobStatus
from costage.model.placement import derive_request_key
from costage.model.records import (
    Maintenance,
    MissingNames,
    RecallCompletion,
    Replica,
    ReplicaState,
    ServerState,
    UploadManifest,
)
from costage.model.segments import CatalogSegment
from costage.model.state import ClusterState
from costage.model.tasks import encode_task_set
from costage.protocol.admin_api import SetDraining
from costage.protocol.block import PieceKey
from costage.protocol.block_admin import TOMBSTONE_LIFETIME, InventoryPage, PieceInfo
from costage.protocol.upload_api import ReserveUpload
from costage.protocol.user_api import ListDirectory, RemoveOutput, RenameOutput
from costage.store.backup import keep_present_reruns
from costage.store.recovery import begin_recovery
from costage.store.restored_outputs import keep_present_outputs
from costage.store.restored_settings import keep_present_settings
from tests.unit.test_broker_storage import CHECKSUM, LOST_TIMEOUT, PATH, SERVICE, USER, Cluster


class MockServerAdmin:
    def __init__(self, cluster, server):
        self._cluster, self._name = cluster, server.name

    @property
    def _disk(self):
        if self._name in self._cluster.stopped:
            raise UnavailableError(f"{self._name} does not answer")
        return self._cluster.disks[self._name]

    async def describe_pieces(self, keys):
        disk = self._disk
        return [replace(disk.pieces[key], label=disk.labels.get(key, b"")) for key in keys if key in disk.pieces]

    async def list_expired_markers(self, start_index):
        return self._disk.expired_ids[start_index : start_index + 1]

    async def list_inventory(self, after_key):
        return InventoryPage("", await self.describe_pieces(sorted(self._disk.pieces)), None)

    async def list_tombstones(self, after_key, min_generation=0):
        return [] if after_key else sorted(key for key in self._disk.tombstones if key.generation >= min_generation)

    async def record_tombstones(self, keys):
        self._disk.tombstones.update(keys)

    async def write_labels(self, values):
        await asyncio.sleep(0.001)
        self._disk.labels.update({label.key: label.value for label in values})
        return [label.key for label in values if label.key not in self._disk.pieces]


class RestorableCluster(Cluster):
    """It also stands in for the broker's `CoreRunner` and its connection pool. No agent deletes pieces."""

    def __init__(self):
        self.disks = defaultdict(lambda: SimpleNamespace(pieces={}, labels={}, tombstones=set(), expired_ids=[]))
        super().__init__()

    @property
    def follower(self):
        namespace = self.core.context.namespace
        return SimpleNamespace(state=self.state, namespace=namespace, catalog=namespace.catalog)

    def get_time(self):
        return self.now

    def apply_changes(self, changes):
        for change in changes:
            self.core.context.apply(change)

    async def wait_for_commit(self):
        self.state.time = self.now

    def write_upload(self, upload_id, *, overwrite=True, needs_label=True, path=PATH):
        self.advance_time(1)
        commit = self.reserve_upload(upload_id, path, 5000, overwrite)
        manifest = UploadManifest(path, 5000, CHECKSUM, True, self.now, USER.user, upload_id, needs_label=needs_label)
        content_id = derive_request_key(b"key", USER.user, upload_id)
        for replica in commit.replicas:
            key = PieceKey(content_id, replica.generation)
            for name, numbers in self.state.layouts[replica.layout_id].map_pieces(content_id, 5000).items():
                self.disks[name].pieces[key] = PieceInfo(key, sorted(numbers), 0, manifest.encode())
        return commit

    def acknowledge_request(self, request, *, is_repeated=False):
        """Handle `request`, and leave on the disks only what they have at the moment of its reply."""

        async def handle_request():
            writer = labels.LabelWriter(self, self)
            task = asyncio.create_task(writer.run_forever())
            reply = None if is_repeated else self.call(request)
            await writer.wait_for_labels(request)
            stopped, self.stopped = self.stopped, set(self.state.servers)
            task.cancel()
            await asyncio.wait([task])
            self.stopped = stopped
            return reply

        self.advance_time(1)
        return asyncio.run(handle_request())

    def save_output(self, upload_id, path=PATH):
        return self.acknowledge_request(self.write_upload(upload_id, path=path))

    def create_backup(self):
        self.state.time, backup = self.now, ClusterState()
        backup.replace_with(self.state)
        return backup

    def restore_backup(self, backup, *, has_present_state=False):
        present, self.state = self.state, ClusterState()
        self.state.replace_with(backup)
        missing_names = MissingNames.ANY if backup.sequence else MissingNames.LATEST
        present.time = self.now
        keep_present_settings(self.state, present if has_present_state else ClusterState())
        if has_present_state:
            keep_present_reruns(self.state, present)
            missing_names = keep_present_outputs(self.state, present)
        begin_recovery(self.state, 2, self.now, missing_names)
        self.restart_broker()
        self.run_search()

    def run_search(self):
        piece_search = search.PieceSearch(self, b"key", self)
        for _ in range(2):
            asyncio.run(piece_search.run_pass())

    def stop_servers(self, site):
        self.stopped.update(server.name for server in self.config.servers if server.site == site)

    def get_content_ids(self):
        return {path: output.content_id for path, output in self.state.outputs.items()}


@pytest.fixture
def cluster(monkeypatch):
    for module in (labels, search):
        monkeypatch.setattr(module, "ServerAdmin", MockServerAdmin)
    return RestorableCluster()


def test_upload_that_was_never_committed_is_kept_aside_as_incomplete(cluster):
    backup = cluster.create_backup()
    cluster.write_upload("abandoned")
    cluster.restore_backup(backup)
    (output,) = cluster.state.outputs.values()
    assert "/recovered-" in output.path and not output.is_complete


@pytest.mark.parametrize("is_search_open", [False, True])
@pytest.mark.parametrize("is_renewal", [False, True])
def test_upload_across_a_restore_starts_again_under_another_content_id(cluster, is_renewal, is_search_open):
    cluster.save_output("old")
    backup, commit = cluster.create_backup(), cluster.write_upload("first try")
    cluster.stopped.update(["west-0"] * is_search_open)
    cluster.restore_backup(backup)
    with pytest.raises(UploadExpiredError):
        cluster.call(ReserveUpload(commit.spec, is_renewal=True) if is_renewal else commit)
    output, content_ids = cluster.save_output("second try"), cluster.get_content_ids()
    assert content_ids[PATH] == output.content_id
    assert len(set(content_ids.values())) == len(content_ids) == 1 + is_search_open


@pytest.mark.parametrize("change", [None, RenameOutput(PATH, f"{PATH}2", False), RemoveOutput(PATH)])
def test_commit_whose_reply_was_lost_before_a_restore_takes_effect_once(cluster, change):
    backup, commit = cluster.create_backup(), cluster.write_upload("first")
    output = cluster.acknowledge_request(commit)
    if change:
        cluster.acknowledge_request(change)
    expected = cluster.get_content_ids()
    cluster.restore_backup(backup)
    assert cluster.call(commit).content_id == output.content_id
    assert cluster.get_content_ids() == expected


def test_refused_commit_frees_its_space_and_is_not_recovered(cluster):
    backup, loser = cluster.create_backup(), cluster.write_upload("loser", overwrite=False)
    winner = cluster.save_output("winner")
    with pytest.raises(PathExistsError):
        cluster.call(loser)
    assert set(cluster.get_states(0).values()) == {"DELETING"}
    other = cluster.save_output("other", f"{PATH}2")
    cluster.restore_backup(backup)
    assert cluster.get_content_ids() == {PATH: winner.content_id, other.path: other.content_id}


def test_refused_write_of_an_earlier_release_never_gets_the_name(cluster):
    backup, winner = cluster.create_backup(), cluster.write_upload("winner", needs_label=False)
    cluster.write_upload("loser", needs_label=False)
    output = cluster.call(winner)
    cluster.stopped.add("west-0")
    cluster.restore_backup(backup)
    assert cluster.get_content_ids()[PATH] == output.content_id
    cluster.acknowledge_request(RemoveOutput(PATH))
    cluster.run_search()
    assert [path for path in cluster.state.outputs if "/recovered-" not in path] == []


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_removal_applies_to_a_site_that_missed_it(cluster, is_in_backup):
    backup = cluster.create_backup()
    cluster.save_output("first")
    backup = cluster.create_backup() if is_in_backup else backup
    cluster.stop_servers("east")
    cluster.acknowledge_request(RemoveOutput(PATH))
    cluster.restore_backup(backup)
    assert not cluster.state.outputs
    cluster.stopped.clear()
    cluster.run_search()
    assert not cluster.state.outputs and not cluster.state.recoveries
    assert {replica.state for replica in cluster.state.files.iterate_replicas()} <= {ReplicaState.DELETING}


def test_removal_survives_the_replacement_of_every_disk(cluster):
    cluster.save_output("first")
    backup = cluster.create_backup()
    cluster.acknowledge_request(RemoveOutput(PATH))
    for name in cluster.state.servers:
        cluster.disks.pop(name, None)
        assert asyncio.run(labels.LabelWriter(cluster, cluster)._copy_markers())
    cluster.restore_backup(backup)
    assert not cluster.state.outputs


def test_drain_waits_for_an_open_search(cluster):
    cluster.stopped.add("west-0")
    cluster.restore_backup(cluster.create_backup())
    request = SetDraining(("east-0",), True)
    cluster.call(request, SERVICE)
    cluster.advance_time(6)
    assert cluster.call(request, SERVICE) == [
        "the broker is searching the block servers for outputs, and awaits west-0"
    ]
    cluster.stopped.clear()
    cluster.run_search()
    assert cluster.call(request, SERVICE) == []


def test_restore_keeps_the_changes_whose_labels_and_markers_reached_no_server(cluster):
    cluster.save_output("removed", f"{PATH}-removed")
    cluster.save_output("renamed", f"{PATH}-old")
    backup = cluster.create_backup()
    cluster.call(cluster.write_upload("saved"))
    cluster.call(RemoveOutput(f"{PATH}-removed"))
    cluster.call(RenameOutput(f"{PATH}-old", f"{PATH}-new", False))
    expected = cluster.get_content_ids()
    cluster.restore_backup(backup, has_present_state=True)
    assert cluster.get_content_ids() == expected
    assert cluster.state.outputs[PATH].is_complete and not cluster.state.pending_outputs


@pytest.mark.parametrize("has_data", [False, True])
def test_removal_whose_markers_have_expired_is_kept_unless_data_remains(cluster, has_data):
    cluster.save_output("removed")
    backup = cluster.create_backup()
    cluster.advance_time(1)
    cluster.call(RemoveOutput(PATH))
    cluster.state.removed_contents.clear()
    if not has_data:
        cluster.disks.clear()
    cluster.restore_backup(backup, has_present_state=True)
    assert (PATH in cluster.state.outputs) == has_data and not cluster.state.recoveries


@pytest.mark.parametrize("has_pieces", [False, True])
def test_job_ids_of_an_empty_state_start_at_1_only_in_a_new_cluster(cluster, has_pieces):
    if has_pieces:
        cluster.save_output("first")
    cluster.restore_backup(ClusterState())
    assert cluster.state.next_job_id == (int(cluster.now) if has_pieces else 1)


def test_removal_that_is_repeated_after_a_restore_spares_a_later_save(cluster):
    cluster.save_output("first")
    backup = cluster.create_backup()
    cluster.send_request(removal := RemoveOutput(PATH))
    output = cluster.save_output("second")
    cluster.restore_backup(backup)
    with pytest.raises(OutcomeUnknownError):
        cluster.send_request(removal)
    assert cluster.get_content_ids()[PATH] == output.content_id
    cluster.send_request(RemoveOutput(PATH))


def test_server_that_stops_answering_after_its_listing_hides_no_output(cluster, monkeypatch):
    backup, output = cluster.create_backup(), cluster.save_output("first")
    paused_name = next(name for name, disk in cluster.disks.items() if disk.pieces)
    list_server = search.PieceSearch._list_server

    async def list_then_pause(self, server):
        await list_server(self, server)
        cluster.stopped.update({server.name} & {paused_name})

    monkeypatch.setattr(search.PieceSearch, "_list_server", list_then_pause)
    monkeypatch.setattr(
        cluster, "run_search", lambda: asyncio.run(search.PieceSearch(cluster, b"key", cluster).run_pass())
    )
    cluster.restore_backup(backup)
    assert cluster.get_content_ids() == {PATH: output.content_id}


@pytest.mark.parametrize("has_older_version", [False, True])
def test_name_waits_for_a_version_whose_blocks_are_on_late_servers(cluster, has_older_version):
    if has_older_version:
        cluster.save_output("older")
    backup = cluster.create_backup()
    output = cluster.save_output("first")
    for site in ("archive", "east"):
        cluster.stop_servers(site)
    cluster.restore_backup(backup, has_present_state=True)
    with pytest.raises(UnavailableError, match="latest version"):
        cluster.reserve_upload("append", overwrite=True)
    with pytest.raises(UnavailableError, match="latest version"):
        cluster.call(RemoveOutput(PATH))
    cluster.stopped.clear()
    cluster.run_search()
    cluster.core.context.namespace.pending_names.check_path(PATH)
    assert cluster.get_content_ids() == {PATH: output.content_id}


def test_name_waits_for_a_labelled_output_that_cannot_be_copied_yet(cluster, monkeypatch):
    backup = cluster.create_backup()
    cluster.save_output("first")
    monkeypatch.setattr(search.PieceSearch, "_recover_replicas", mock.AsyncMock(side_effect=UnavailableError("ENOSPC")))
    cluster.restore_backup(backup)
    with pytest.raises(UnavailableError, match="has yet to register or copy"):
        cluster.reserve_upload("append")


def test_output_in_a_layout_that_only_the_present_state_has_needs_no_copy(cluster):
    backup = cluster.create_backup()
    cluster.call(SetDraining(("archive-0", "east-0"), True), SERVICE)
    output = cluster.save_output("first")
    expected = [replace(each, file_id=0) for each in cluster.state.files.list_replicas(output.file_id)]
    assert not any(replica.layout_id in backup.layouts for replica in expected)
    cluster.restore_backup(backup, has_present_state=True)
    assert cluster.state.files.list_replicas(0) == expected and not cluster.state.recoveries


@pytest.mark.parametrize("request_", [RenameOutput(PATH, f"{PATH}2", False), RemoveOutput(PATH)])
def test_change_is_acknowledged_only_once_two_servers_have_stored_it(cluster, monkeypatch, request_):
    cluster.save_output("first")
    backup = cluster.create_backup()
    holder = next(name for name, disk in cluster.disks.items() if disk.labels)
    cluster.stopped.update(cluster.state.servers.keys() - {holder})
    with monkeypatch.context() as patch:
        patch.setattr(labels, "_REPLY_TIMEOUT", 0.05)
        # Each call has a new `LabelWriter`, as after a failover.
        for is_repeated in (False, True):
            with pytest.raises(UnavailableError, match="not yet durable"):
                cluster.acknowledge_request(request_, is_repeated=is_repeated)
    cluster.stopped.clear()
    cluster.acknowledge_request(request_, is_repeated=True)
    expected = cluster.get_content_ids()
    cluster.restore_backup(backup)
    assert cluster.get_content_ids() == expected and PATH not in expected


def test_label_without_its_piece_is_not_durable_and_delays_no_other_output(cluster, monkeypatch):
    cluster.save_output("first")
    cluster.disks.clear()
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="not yet durable"):
        patch.setattr(labels, "_REPLY_TIMEOUT", 0.05)
        cluster.acknowledge_request(RenameOutput(PATH, f"{PATH}2", False))
    assert cluster.save_output("other", f"{PATH}3").path in cluster.state.outputs


def test_name_stays_out_of_segments_until_every_server_has_its_label(cluster, monkeypatch):
    async def select_after_writes():
        writer = labels.LabelWriter(cluster, cluster)
        assert archiver.select_outputs(cluster.state, writer.is_label_pending) is None
        items, writer._background_items = list(writer._background_items), {}
        await asyncio.gather(*await writer._write_batch(items))
        return archiver.select_outputs(cluster.state, writer.is_label_pending)

    monkeypatch.setattr(archiver, "OUTPUTS_PER_SEGMENT", 1)
    output = cluster.save_output("first")
    cluster.stop_servers("east")
    assert asyncio.run(select_after_writes()) is None
    cluster.stopped.clear()
    assert asyncio.run(select_after_writes()).outputs == (output,)


DIRECTORY = "/outputs/ada"


@pytest.mark.parametrize("restore_count", [1, 2])
@pytest.mark.parametrize("has_present_state", [False, True])
@pytest.mark.parametrize(
    "query",
    [
        lambda namespace: namespace.list_directory(ListDirectory(DIRECTORY)),
        lambda namespace: namespace.list_directory(ListDirectory("/", is_recursive=True)),
        lambda namespace: namespace.resolve_dataset([DIRECTORY], USER),
        lambda namespace: namespace.resolve_dataset([f"{DIRECTORY}/*/result"], USER),
        lambda namespace: namespace.resolve_dataset(["/**/result"]),
        lambda namespace: namespace.pending_names.check_path(f"{DIRECTORY}/later"),
    ],
)
def test_query_that_may_omit_an_output_of_late_servers_waits(cluster, query, has_present_state, restore_count):
    cluster.save_output("earlier", f"{DIRECTORY}/earlier/result")
    backup = cluster.create_backup()
    cluster.save_output("later", f"{DIRECTORY}/later/result")
    for site in ("archive", "east"):
        cluster.stop_servers(site)
    for index in range(restore_count):
        cluster.restore_backup(backup, has_present_state=has_present_state or index > 0)
    namespace = cluster.core.context.namespace
    with pytest.raises(UnavailableError, match="awaits the block servers archive-0"):
        query(namespace)
    assert namespace.list_directory(ListDirectory("/")).entries
    if has_present_state:
        assert len(namespace.resolve_dataset([f"{DIRECTORY}/e*/result"], USER)) == 1
        assert len(namespace.list_directory(ListDirectory("/outputs")).entries) == 1
    cluster.stopped.clear()
    cluster.run_search()
    query(namespace)
    assert len(cluster.state.outputs) == 2


def test_rename_that_only_a_late_site_has_stored_delays_lookups_but_one_late_server_does_not(cluster):
    cluster.save_output("first")
    backup = cluster.create_backup()
    cluster.stop_servers("archive")
    cluster.acknowledge_request(RenameOutput(PATH, f"{PATH}2", False))
    cluster.stopped.clear()
    cluster.stop_servers("east")
    cluster.restore_backup(backup)
    with pytest.raises(UnavailableError):
        cluster.core.context.namespace.pending_names.check_path(PATH)
    cluster.stopped = {"east-0"}
    cluster.run_search()
    assert [file.path for file in cluster.core.context.namespace.resolve_dataset([DIRECTORY])] == [f"{PATH}2"]


@pytest.mark.parametrize("is_removed", [True, False])
def test_output_without_pieces_and_markers_is_removed_or_fails_its_readers(cluster, is_removed):
    output = cluster.save_output("removed")
    backup = cluster.create_backup()
    cluster.now += TOMBSTONE_LIFETIME + 1
    cluster.disks.clear()
    cluster.disks["west-0"].expired_ids = [1, output.content_id if is_removed else 2]
    cluster.stopped.add("west-0")
    cluster.restore_backup(backup)
    with pytest.raises(UnavailableError, match="west-0"):
        cluster.core.context.namespace.list_directory(ListDirectory(DIRECTORY))
    cluster.stopped.clear()
    cluster.run_search()
    assert not cluster.state.recoveries and (PATH in cluster.state.outputs) != is_removed
    if not is_removed:
        with pytest.raises(IntegrityError, match="on no block server"):
            cluster.core.context.namespace.resolve_dataset([DIRECTORY], USER)
        assert not cluster.save_output("again").is_lost


def test_output_on_servers_that_are_given_up_fails_its_dataset(cluster):
    backup = cluster.create_backup()
    cluster.save_output("first")
    cluster.stopped = {name for name, disk in cluster.disks.items() if disk.pieces}
    cluster.restore_backup(backup, has_present_state=True)
    cluster.call(SetDraining(tuple(cluster.stopped), True), SERVICE)
    cluster.advance_time(LOST_TIMEOUT + 5)
    cluster.run_search()
    with pytest.raises(IntegrityError, match="on no block server"):
        cluster.core.context.namespace.resolve_dataset([DIRECTORY], USER)


def test_repair_that_finished_after_the_backup_is_sealed_without_its_sources(cluster):
    output = cluster.save_output("first")
    manifest = next(piece.record for disk in cluster.disks.values() for piece in disk.pieces.values())
    (layout,) = cluster.core.context.servers.list_active_layouts("west")
    replica = cluster.core.context.create_replica(output, layout, is_durable=True)
    backup, key = cluster.create_backup(), PieceKey(output.content_id, replica.generation)
    for disk in cluster.disks.values():
        disk.tombstones, disk.pieces = set(disk.pieces), {}
    for name, numbers in layout.map_pieces(output.content_id, output.size).items():
        cluster.disks[name].pieces[key] = PieceInfo(key, sorted(numbers), 0, manifest)
    cluster.restore_backup(backup)
    assert cluster.state.outputs[PATH] == output and cluster.get_states(output.file_id)["west"] == "SEALED"


def test_restore_keeps_the_cached_replicas_of_a_site_under_maintenance(cluster):
    cluster.apply_changes([CatalogSegment("segment", 0, 2, 0)])
    backup = cluster.create_backup()
    (layout,) = cluster.core.context.servers.list_active_layouts("west")
    replicas = [Replica(file_id, "west", ReplicaState.SEALED, 9, layout.layout_id, 1, file_id) for file_id in (1, 2)]
    cluster.apply_changes([*replicas, RecallCompletion(1, 1000.0), Maintenance("west-0", 5000.0)])
    assert keep_present_outputs(backup, cluster.state) is MissingNames.NONE
    assert list(backup.files.iterate_replicas()) == replicas[:1]
    assert (backup.files.get_recall_time(1), backup.next_generation) == (1000.0, 1)


@pytest.mark.parametrize(("old_name", "new_name"), [("a/file", "c"), ("a", "a/file")])
def test_listing_neither_repeats_nor_omits_entries_if_the_last_of_a_page_changes(cluster, old_name, new_name):
    for name in (old_name, "a.txt", "b"):
        cluster.save_output(name, f"{DIRECTORY}/{name}")
    namespace = cluster.core.context.namespace
    first = namespace.list_directory(ListDirectory(DIRECTORY, limit=1 + ("/" in old_name)))
    cluster.call(RemoveOutput(f"{DIRECTORY}/{old_name}"))
    cluster.save_output("new", f"{DIRECTORY}/{new_name}")
    second = namespace.list_directory(ListDirectory(DIRECTORY, start_after=first.cursor))
    assert [entry.path for entry in first.entries + second.entries].count(f"{DIRECTORY}/a.txt") == 1


def test_output_whose_cells_have_moved_since_the_backup_needs_no_copy(cluster):
    backup = cluster.create_backup()
    cluster.apply_changes(
        [replace(each, rows=tuple(row[1:] + row[:1] for row in each.rows)) for each in cluster.state.layouts.values()]
    )
    output = cluster.save_output("first")
    expected = cluster.state.files.list_replicas(output.file_id), dict(cluster.state.layouts)
    cluster.restore_backup(backup, has_present_state=True)
    assert (cluster.state.files.list_replicas(0), cluster.state.layouts) == expected and not cluster.state.recoveries


async def test_save_does_not_wait_for_the_label_of_the_output_that_had_its_path(cluster):
    cluster.call(cluster.write_upload("unreachable"))
    cluster.disks.clear()
    writer = labels.LabelWriter(cluster, cluster)
    task = asyncio.create_task(writer.run_forever())
    try:
        cluster.call(RenameOutput(PATH, f"{PATH}.old", False))
        cluster.call(commit := cluster.write_upload("new"))
        await writer.wait_for_labels(commit)
        assert writer.is_label_pending(cluster.state.outputs[f"{PATH}.old"])
    finally:
        task.cancel()
        await asyncio.wait([task])


def test_server_that_was_searched_before_a_failover_delays_no_lookup(cluster):
    backup = cluster.create_backup()
    cluster.save_output("first")
    cluster.stopped.add("west-0")
    cluster.restore_backup(backup)
    cluster.stopped.add("east-0")
    cluster.run_search()
    assert [file.path for file in cluster.core.context.namespace.resolve_dataset([DIRECTORY])] == [PATH]


@pytest.mark.parametrize("backup_age", [0, TOMBSTONE_LIFETIME + 1])
def test_output_that_old_disks_lack_fails_its_dataset(cluster, backup_age):
    cluster.save_output("first")
    backup = cluster.create_backup()
    cluster.now += backup_age
    cluster.disks.clear()
    cluster.restore_backup(backup)
    with pytest.raises(IntegrityError, match="on no block server"):
        cluster.core.context.namespace.resolve_dataset([DIRECTORY], USER)


@pytest.mark.parametrize("has_present_state", [False, True])
@pytest.mark.parametrize("do_servers_return", [False, True])
def test_search_awaits_servers_that_were_lost_and_draining_in_the_backup(cluster, has_present_state, do_servers_return):
    backup, output = cluster.create_backup(), cluster.save_output("first")
    names = tuple(sorted(name for name, disk in cluster.disks.items() if disk.pieces))
    for name in names:
        backup.apply(replace(backup.servers[name], state=ServerState.LOST, is_draining=True))
    cluster.call(SetDraining(names, has_present_state), SERVICE)
    cluster.stopped = set(names)
    cluster.restore_backup(backup, has_present_state=has_present_state)
    assert cluster.state.list_unsearched_servers() == names
    if do_servers_return:
        cluster.stopped.clear()
    else:
        cluster.call(SetDraining(names, True), SERVICE)
        cluster.advance_time(LOST_TIMEOUT + 5)
    cluster.run_search()
    assert not cluster.state.recoveries
    assert len(cluster.state.files.list_replicas(output.file_id)) == 2 * do_servers_return


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_upload_that_is_open_in_the_present_state_gets_no_name(cluster, is_in_backup):
    backup = cluster.create_backup()
    cluster.write_upload("interrupted")
    cluster.restore_backup(cluster.create_backup() if is_in_backup else backup, has_present_state=True)
    assert not cluster.state.outputs and not cluster.state.recoveries


def test_label_outranks_a_present_state_that_lacks_the_commit(cluster):
    backup, commit = cluster.create_backup(), cluster.write_upload("first")
    present, output = cluster.create_backup(), cluster.acknowledge_request(commit)
    cluster.state = present
    cluster.restore_backup(backup, has_present_state=True)
    assert cluster.get_content_ids() == {PATH: output.content_id}


@pytest.mark.parametrize("change", [RenameOutput(PATH, f"{PATH}2", False), RemoveOutput(PATH)])
def test_search_reopens_the_task_whose_output_has_lost_its_name(cluster, change):
    output = cluster.save_output("first")
    backup = cluster.create_backup()
    backup.apply(replace(output, job_id=1, task_index=0))
    backup.apply(
        Job(
            1, USER.user, JobSpec(kind=JobKind.COMPUTE, dataset=("/data",)), "east", 2, 1.0, 1.0, (7, 8), 2, cluster.now
        )
    )
    backup.apply(JobStatus(1, JobState.FAILED, ended_at=cluster.now, finished_tasks=encode_task_set([0])))
    cluster.acknowledge_request(change)
    cluster.restore_backup(backup)
    assert cluster.state.job_statuses[1].removed_tasks == encode_task_set([0])


def back_up_and_complete_job(cluster):
    """Return a backup in which job 1 is unfinished, and its finished task 0 has saved `PATH`."""
    output, context = cluster.save_output("first"), cluster.core.context
    context.apply(replace(output, job_id=1, task_index=0))
    spec = JobSpec(kind=JobKind.COMPUTE, dataset=("/data",))
    context.apply(Job(1, USER.user, spec, "east", 2, 1.0, 1.0, (7, 8), 2, cluster.now))
    context.apply(status := JobStatus(1, JobState.FAILED, ended_at=cluster.now, finished_tasks=encode_task_set([0])))
    backup = cluster.create_backup()
    context.apply(replace(status, state=JobState.COMPLETED))
    return backup


@pytest.mark.parametrize("change", [RenameOutput(PATH, f"{PATH}2", False), RemoveOutput(PATH)])
def test_restore_reopens_the_task_whose_output_has_lost_its_name_after_its_job_completed(cluster, change):
    backup = back_up_and_complete_job(cluster)
    cluster.acknowledge_request(change)
    for _ in range(2):
        cluster.restore_backup(backup, has_present_state=True)
        assert cluster.state.job_statuses[1].removed_tasks == encode_task_set([0])


@pytest.mark.parametrize("has_late_server", [False, True])
def test_restore_does_not_reopen_the_task_whose_output_was_replaced_after_its_job_completed(cluster, has_late_server):
    backup, output = back_up_and_complete_job(cluster), cluster.save_output("correction")
    cluster.advance_time(5)
    cluster.stopped.update(["west-0"] * has_late_server)
    cluster.restore_backup(backup, has_present_state=True)
    cluster.stopped.clear()
    cluster.run_search()
    assert (cluster.get_content_ids(), cluster.state.job_statuses[1].removed_tasks) == ({PATH: output.content_id}, b"")


def test_listing_waits_for_an_output_that_has_moved_to_late_servers(cluster):
    output = cluster.save_output("first")
    manifest = next(piece.record for disk in cluster.disks.values() for piece in disk.pieces.values())
    backup, (layout,) = cluster.create_backup(), cluster.core.context.servers.list_active_layouts("west")
    key = PieceKey(output.content_id, cluster.core.context.create_replica(output, layout, is_durable=True).generation)
    for disk in cluster.disks.values():
        disk.tombstones, disk.pieces = set(disk.pieces), {}
    for name, numbers in layout.map_pieces(output.content_id, output.size).items():
        cluster.disks[name].pieces[key] = PieceInfo(key, sorted(numbers), 0, manifest)
    cluster.stop_servers("west")
    cluster.restore_backup(backup, has_present_state=True)
    with pytest.raises(UnavailableError, match="west-0"):
        cluster.core.context.namespace.list_directory(ListDirectory(DIRECTORY))
    cluster.stopped = {"east-0"}
    cluster.run_search()
    assert [file.path for file in cluster.core.context.namespace.resolve_dataset([DIRECTORY])] == [PATH]


def test_restore_seals_no_damaged_replica(cluster):
    output, backup = cluster.save_output("first"), cluster.create_backup()
    for replica in cluster.state.files.list_replicas(output.file_id):
        cluster.core.context.set_replica_state(replica, ReplicaState.DAMAGED)
    cluster.restore_backup(backup, has_present_state=True)
    assert "SEALED" not in cluster.get_states(output.file_id).values()


async def test_agent_without_any_state_denies_no_output():
    lookups = mock.Mock(_state=ClusterState(), _follower=mock.AsyncMock())
    with pytest.raises(UnavailableError, match="no broker"):
        await LookupService._synchronize_state(lookups, has_outputs=True)


@pytest.mark.parametrize("site_count", [1, 2])
def test_drain_waits_for_the_last_replica_that_a_reader_may_have_open(cluster, site_count):
    replicas = cluster.state.files.list_replicas(cluster.save_output("first").file_id)
    sites = [replica.site for replica in replicas[:site_count]]
    cluster.call(RemoveOutput(PATH))
    request = SetDraining(tuple(name for name, each in cluster.state.servers.items() if each.site in sites), True)
    layouts = [cluster.state.layouts[replica.layout_id] for replica in replicas]
    for _ in range(10):
        cluster.call(request, SERVICE)
        cluster.advance_time(1)
    cluster.apply_changes([*layouts, *(replace(replica, state=ReplicaState.DELETING) for replica in replicas)])
    assert ["may be open" in reason for reason in cluster.call(request, SERVICE)] == [True, True] * (site_count - 1)
