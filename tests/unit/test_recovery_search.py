"""Restores with the real `BrokerCore`, `LabelWriter` and `PieceSearch`, on disks in memory."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from costage.broker import archiver
from costage.broker.recovery import labels, search
from costage.model.errors import OutcomeUnknownError, PathExistsError, UnavailableError, UploadExpiredError
from costage.model.placement import derive_request_key
from costage.model.records import ReplicaState, UploadManifest
from costage.model.state import ClusterState
from costage.protocol.admin_api import SetDraining
from costage.protocol.block import PieceKey
from costage.protocol.block_admin import InventoryPage, PieceInfo
from costage.protocol.upload_api import ReserveUpload
from costage.protocol.user_api import RemoveOutput, RenameOutput
from costage.store.output_names import require_latest_version
from costage.store.recovery import begin_recovery
from costage.store.restored_outputs import keep_present_outputs
from tests.unit.test_broker_storage import CHECKSUM, PATH, SERVICE, USER, Cluster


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
        self.disks = defaultdict(lambda: SimpleNamespace(pieces={}, labels={}, tombstones=set()))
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
        if has_present_state:
            present.time = self.now
            keep_present_outputs(self.state, present)
        begin_recovery(self.state, 2, self.now)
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
    require_latest_version(cluster.core.context.namespace, cluster.state, PATH)
    assert cluster.get_content_ids() == {PATH: output.content_id}


def test_name_waits_for_a_labelled_output_that_cannot_be_copied_yet(cluster, monkeypatch):
    backup = cluster.create_backup()
    cluster.save_output("first")
    monkeypatch.setattr(search.PieceSearch, "_recover_replicas", mock.AsyncMock(side_effect=UnavailableError("ENOSPC")))
    cluster.restore_backup(backup)
    with pytest.raises(UnavailableError, match="has yet to copy it"):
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
