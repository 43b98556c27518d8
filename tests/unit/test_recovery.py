"""The real `BrokerCore` and `UnknownOutputSearch` on a state that may lack deltas, with disks in memory."""

import asyncio
import contextlib
from collections import defaultdict
from unittest import mock

import pytest
from msgspec.structs import replace

from costage.agent.storage.archive_gate import ArchiveGate
from costage.broker.recovery import unknown_outputs
from costage.model.errors import (
    ConflictError,
    IntegrityError,
    OutcomeUnknownError,
    PathExistsError,
    UnavailableError,
    UploadExpiredError,
)
from costage.model.placement import derive_request_key
from costage.model.records import PendingOutput, RemovedContent, ReplicaState, StateSource
from costage.model.state import Change, ClusterState
from costage.protocol.api.admin_api import FinishSalvage, SetDraining
from costage.protocol.api.upload_api import ReserveUpload
from costage.protocol.api.user_api import ListDirectory, RemoveOutput, RenameOutput
from costage.protocol.block.frames import PieceKey
from costage.protocol.block.management import InventoryPage, PieceInfo
from costage.store.codec import decode_value, encode_value
from costage.store.log.recovery import begin_recovery, includes_state
from tests.unit.test_broker_storage import LOST_TIMEOUT, PATH, SERVICE, USER, Cluster

DIRECTORY = "/outputs/ada"
ADMIN = replace(USER, is_admin=True)


class RestorableCluster(Cluster):
    """No agent deletes pieces."""

    def __init__(self):
        self.disks = defaultdict(dict)
        super().__init__()

    def apply_changes(self, changes):
        for change in changes:
            self.core.context.apply(change)

    def write_upload(self, upload_id, *, overwrite=True, path=PATH):
        self.advance_time(1)
        commit = self.reserve_upload(upload_id, path, 5000, overwrite)
        content_id = derive_request_key(b"key", USER.user, upload_id)
        for replica in commit.replicas:
            key = PieceKey(content_id, replica.generation)
            for name, numbers in self.state.layouts[replica.layout_id].map_pieces(content_id, 5000).items():
                self.disks[name][key] = PieceInfo(key, sorted(numbers), 0, b"manifest")
        return commit

    def save_output(self, upload_id, path=PATH):
        return self.call(self.write_upload(upload_id, path=path))

    def copy_state(self):
        self.state.time, state = self.now, ClusterState()
        state.replace_with(self.state)
        return state

    def recover_state(self, state, source=StateSource.UNCONFIRMED):
        self.now += 1
        self.state = ClusterState()
        self.state.replace_with(state)
        begin_recovery(self.state, int(self.now), self.now, source)
        self.restart_broker()
        self.run_search()

    def run_search(self):
        """Return once the search has ended, or has made several passes."""
        passes = []

        def connect_server(pool, server):
            async def list_inventory(after_key):
                if server.name in self.stopped:
                    raise UnavailableError(f"{server.name} does not answer")
                return InventoryPage("", list(self.disks[server.name].values()), None)

            return mock.Mock(list_inventory=list_inventory)

        def load_servers():
            passes.append(None)
            if len(passes) > 5:
                raise TimeoutError
            return self.config.servers

        search = unknown_outputs.UnknownOutputSearch(self.state, None, self.apply_changes, load_servers)
        with (
            mock.patch.multiple(unknown_outputs, ServerAdmin=connect_server, _RETRY_INTERVAL=0),
            contextlib.suppress(ExceptionGroup),
        ):
            asyncio.run(search.run())

    def get_content_ids(self):
        return {path: output.content_id for path, output in self.state.outputs.items()}


@pytest.fixture
def cluster():
    return RestorableCluster()


@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("is_late", [False, True])
def test_pieces_of_an_output_that_the_state_lacks_are_kept_until_a_salvage(cluster, is_committed, is_late):
    state, commit = cluster.copy_state(), cluster.write_upload("later")
    if is_committed:
        cluster.call(commit)
    cluster.stopped = set(cluster.disks) if is_late else set()
    cluster.recover_state(state)
    assert cluster.state.list_unsearched_servers() == tuple(sorted(cluster.stopped))
    assert not any(cluster.state.is_generation_settled(replica.generation) for replica in commit.replicas)
    cluster.stopped.clear()
    cluster.run_search()
    assert not any(cluster.state.is_generation_settled(replica.generation) for replica in commit.replicas)
    assert "admin salvage" in cluster.call(SetDraining(("east-0",), True), SERVICE)[0]
    cluster.call(FinishSalvage(tuple(cluster.state.recoveries)), ADMIN)
    assert all(cluster.state.is_generation_settled(replica.generation) for replica in commit.replicas)


def test_search_ends_if_the_state_has_every_output(cluster):
    cluster.reserve_upload("open", f"{PATH}2")
    cluster.save_output("later than the open upload")
    cluster.recover_state(cluster.copy_state())
    assert PATH in cluster.state.outputs and not cluster.state.recoveries


def test_upload_that_a_confirmed_state_has_open_needs_no_salvage(cluster):
    cluster.write_upload("interrupted")
    cluster.recover_state(cluster.copy_state(), StateSource.CONFIRMED)
    assert not cluster.state.outputs and not cluster.state.recoveries


@pytest.mark.parametrize("is_renewal", [False, True])
def test_upload_across_a_recovery_starts_again_under_another_content_id(cluster, is_renewal):
    commit = cluster.write_upload("first try")
    cluster.recover_state(cluster.copy_state())
    with pytest.raises(UploadExpiredError):
        cluster.call(ReserveUpload(commit.spec, is_renewal=True) if is_renewal else commit)
    assert {PATH: cluster.save_output("second try").content_id} == cluster.get_content_ids()


@pytest.mark.parametrize("change", [None, RenameOutput(PATH, f"{PATH}2", False), RemoveOutput(PATH)])
def test_commit_whose_reply_was_lost_before_a_recovery_takes_effect_once(cluster, change):
    output = cluster.call(commit := cluster.write_upload("first"))
    if change:
        cluster.call(change)
    expected = cluster.get_content_ids()
    cluster.recover_state(cluster.copy_state())
    assert cluster.call(commit).content_id == output.content_id
    assert cluster.get_content_ids() == expected


def test_refused_commit_frees_its_space_and_is_not_recovered(cluster):
    loser, winner = cluster.write_upload("loser", overwrite=False), cluster.save_output("winner")
    with pytest.raises(PathExistsError):
        cluster.call(loser)
    assert set(cluster.get_states(0).values()) == {"DELETING"}
    cluster.recover_state(cluster.copy_state())
    assert cluster.get_content_ids() == {PATH: winner.content_id} and not cluster.state.recoveries


@pytest.mark.parametrize("does_server_return", [False, True])
def test_drain_waits_for_an_open_search(cluster, does_server_return):
    cluster.stopped.add("west-0")
    cluster.recover_state(cluster.copy_state())
    request = SetDraining(("east-0",), True)
    cluster.call(request, SERVICE)
    cluster.advance_time(LOST_TIMEOUT + 5)
    cluster.run_search()
    assert cluster.call(request, SERVICE) == [
        "the broker is searching the block servers for outputs, and awaits west-0"
    ]
    cluster.stopped.clear() if does_server_return else cluster.call(SetDraining(("west-0",), True), SERVICE)
    cluster.run_search()
    cluster.advance_time(6)
    assert cluster.call(request, SERVICE) == []


def test_removal_that_is_repeated_after_a_restore_spares_a_later_save(cluster):
    cluster.save_output("first")
    backup = cluster.copy_state()
    cluster.send_request(removal := RemoveOutput(PATH))
    cluster.recover_state(backup, StateSource.BACKUP)
    output = cluster.save_output("second")
    with pytest.raises(OutcomeUnknownError):
        cluster.send_request(removal)
    assert cluster.get_content_ids()[PATH] == output.content_id
    cluster.send_request(RemoveOutput(PATH))


def test_output_of_a_backup_without_data_fails_its_dataset_but_a_later_one_is_spared(cluster):
    lost = cluster.save_output("lost")
    cluster.disks.clear()
    cluster.recover_state(cluster.copy_state(), StateSource.BACKUP)
    later = cluster.save_output("later", "/outputs/ada/later")
    cluster.call(FinishSalvage(tuple(cluster.state.recoveries), (lost.file_id, later.file_id)), ADMIN)
    with pytest.raises(IntegrityError, match="on no block server"):
        cluster.core.context.namespace.resolve_dataset([DIRECTORY], USER)
    assert cluster.state.outputs[later.path] == later and len(cluster.get_states(later.file_id)) == 2
    assert not cluster.save_output("again").is_lost


def test_state_includes_every_earlier_backup_except_those_from_lost_deltas(cluster):
    def take_backup():
        cluster.advance_time(1)
        return cluster.copy_state()

    older, newer = take_backup(), take_backup()
    assert includes_state(newer, older) and not includes_state(older, newer)
    cluster.recover_state(older, StateSource.BACKUP)
    restored = take_backup()
    for source in (StateSource.CONFIRMED, StateSource.UNCONFIRMED):
        cluster.recover_state(take_backup(), source)
        assert [includes_state(take_backup(), each) for each in (older, newer, restored)] == [True, False, True]
    cluster.recover_state(ClusterState())
    assert not includes_state(take_backup(), older)


def test_outputs_of_a_job_whose_record_an_earlier_release_has_lost_are_a_partial_result(cluster):
    output = cluster.save_output("first", f"{DIRECTORY}/7/0/part")
    cluster.apply_changes([replace(output, job_id=7)])
    with pytest.raises(ConflictError, match="a recovery lost the record of job 7"):
        cluster.core.context.namespace.resolve_dataset([f"{DIRECTORY}/7"], USER)


def test_records_of_the_former_search_are_decoded_and_removed(cluster):
    stored = [
        {"type": "RemovedContent", "content_id": 1, "removed_at": 5},
        {"type": "PendingOutput", "content_id": 2, "file_id": -1, "is_absent": True},
    ]
    changes = decode_value(encode_value(stored), list[Change])
    assert changes == [RemovedContent(1), PendingOutput(2)]
    cluster.apply_changes(changes)
    cluster.restart_broker()
    assert not (cluster.state.removed_contents or cluster.state.pending_outputs)


@pytest.mark.parametrize("is_undone", [False, True])
def test_pieces_are_deleted_only_once_the_archive_has_their_removal(cluster, is_undone):
    output, delete = cluster.save_output("first"), mock.Mock()
    before = cluster.copy_state()
    cluster.advance_time(1)
    cluster.call(RemoveOutput(PATH))
    state = cluster.copy_state()
    index = mock.Mock(state=state, find_replica=lambda key: state.files.list_replicas(output.file_id)[0])
    (gate := ArchiveGate(index)).hold_deletion(PieceKey(output.content_id, 1), "", delete)
    for epoch, sequence in [(0, state.sequence - 1), (1, state.sequence + 5)]:
        gate.handle_archived_position(epoch, sequence)
        assert not delete.called
    cluster.recover_state(before if is_undone else state)
    state.replace_with(cluster.state)
    state.epoch = 1
    gate.handle_archived_position(1, state.sequence)
    assert delete.called != is_undone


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
