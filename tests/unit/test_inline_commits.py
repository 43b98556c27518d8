"""The broker adopts the replicas that an agent has written for an inline commit, or the agent deletes them."""

import itertools
import random

import pytest
from msgspec.structs import replace

from costage.agent.storage.provisional import ProvisionalReplicas
from costage.model.errors import AccessDeniedError, PathExistsError, QuotaExceededError, UploadExpiredError
from costage.model.placement import ServerIndex
from costage.model.records import PROVISIONAL_LIFETIME, UserPolicy
from costage.protocol.api.admin_api import SetDraining
from costage.protocol.api.upload_api import MAX_INLINE_SIZE, CommitUpload, CommitUploads, UploadSpec
from costage.protocol.auth.write_receipts import WriteReceipt, sign_receipt
from costage.store.log.recovery import begin_recovery
from tests.unit.test_broker_storage import CHECKSUM, PATH, SERVICE, USER, Cluster

CONTENT_IDS = map(random.Random(1).getrandbits, itertools.repeat(63))


@pytest.fixture
def cluster():
    cluster = Cluster()
    cluster.placements = ProvisionalReplicas(cluster.config, cluster.state, ServerIndex(cluster.state))
    return cluster


def write_output(cluster, path=PATH, size=5000, overwrite=False, select_pieces=lambda pieces: pieces):
    replicas = cluster.placements.place_output(cluster.now, "east", next(CONTENT_IDS), size, ())
    pieces = {each.layout.layout_id: each.pieces for each in replicas}
    pieces[replicas[1].layout.layout_id] = select_pieces(replicas[1].pieces)
    receipt = sign_receipt(b"key", USER.user, size, WriteReceipt(*replicas[0].key, pieces))
    return CommitUpload(UploadSpec(f"{path}", path, size, overwrite, "east"), CHECKSUM, True, (), write_receipt=receipt)


def take_orphan_ids(cluster):
    cluster.state.time = cluster.now + PROVISIONAL_LIFETIME
    return {key.content_id for keys in cluster.placements.take_orphans().values() for key in keys}


@pytest.mark.parametrize("size", [0, 5000, MAX_INLINE_SIZE])
def test_repeated_commit_takes_effect_once_and_its_second_write_is_deleted(cluster, size):
    output = cluster.send_request(first := write_output(cluster, size=size, overwrite=True))
    assert cluster.get_states(output.file_id) == {"archive": "SEALED", "east": "SEALED"}
    later_output = cluster.call(cluster.reserve_upload(overwrite=True))
    second = replace(write_output(cluster, size=size, overwrite=True), condition=first.condition)
    assert cluster.send_request(second) == cluster.send_request(replace(first, write_receipt=None)) == output
    assert cluster.state.outputs == {PATH: later_output}
    assert take_orphan_ids(cluster) == {second.write_receipt.content_id}


def test_declined_commit_stays_declined_when_its_first_copy_arrives(cluster):
    commit = write_output(cluster)
    for request in (replace(commit, write_receipt=None), commit):
        with pytest.raises(UploadExpiredError):
            cluster.send_request(request)
    assert not cluster.state.outputs


@pytest.mark.parametrize("cause", ["no piece", "other blocks", "deadline", "drain", "unreachable", "full"])
def test_commit_is_declined_unless_both_replicas_count_now(cluster, cause):
    selections = {"no piece": lambda pieces: {}, "other blocks": lambda pieces: {name: [1] for name in pieces}}
    commit = write_output(cluster, select_pieces=selections.get(cause, dict))
    names = tuple(name for pieces in commit.write_receipt.pieces.values() for name in pieces if "east" in name)
    if cause == "deadline":
        cluster.advance_time(PROVISIONAL_LIFETIME)
    elif cause == "drain":
        cluster.call(SetDraining(names[:1], True), SERVICE)
    elif cause == "unreachable":
        cluster.stopped.update(names)
        cluster.advance_time(PROVISIONAL_LIFETIME - 2)
    elif cause == "full":
        cluster.core.context.apply(UserPolicy(USER.user, output_quota=10**12))
        cluster.core.context.space.output_footprints["east"] = 10**10
    with pytest.raises(UploadExpiredError):
        cluster.send_request(commit)
    assert not cluster.state.outputs and not list(cluster.state.files.iterate_replicas())
    assert take_orphan_ids(cluster) == {commit.write_receipt.content_id}


def test_recovery_tells_earlier_writes_from_later_ones(cluster):
    earlier = write_output(cluster)
    cluster.advance_time(2)
    begin_recovery(cluster.state, 2, cluster.now)
    later = write_output(cluster)
    assert [cluster.state.is_generation_lost(each.write_receipt.generation) for each in (earlier, later)] == [
        True,
        False,
    ]
    with pytest.raises(UploadExpiredError):
        cluster.send_request(earlier)
    cluster.send_request(later)
    assert not take_orphan_ids(cluster)


def test_receipt_needs_an_agents_signature(cluster):
    commit = write_output(cluster)
    for forged in (
        replace(commit, write_receipt=replace(commit.write_receipt, content_id=1)),
        replace(commit, spec=replace(commit.spec, size=1)),
    ):
        with pytest.raises(AccessDeniedError):
            cluster.send_request(forged)


def test_batch_commits_what_a_request_for_each_output_would(cluster):
    cluster.core.context.apply(UserPolicy(USER.user, output_quota=12_000))
    paths = [PATH, PATH, f"{PATH}/child", "/outputs/bob/file", f"{PATH}-2", f"{PATH}-3"]
    request = CommitUploads(commits=tuple(write_output(cluster, path) for path in paths))
    content_ids = cluster.send_request(request)
    assert [bool(each) for each in content_ids] == [True, False, False, False, True, False]
    assert cluster.send_request(request) == content_ids
    assert [output.content_id for output in cluster.state.outputs.values()] == list(filter(None, content_ids))
    for error_type, path in ((PathExistsError, PATH), (QuotaExceededError, paths[-1])):
        with pytest.raises(error_type):
            cluster.send_request(write_output(cluster, path))
    assert len(take_orphan_ids(cluster)) == 6


def test_unadopted_pieces_fill_a_bounded_part_of_each_server(cluster):
    def count_placements():
        placements = (cluster.placements.place_output(cluster.now, "east", each, 10**6, ()) for each in CONTENT_IDS)
        return len(list(itertools.takewhile(bool, placements)))

    assert 0 < (count := count_placements()) * 10**6 < 0.05 * 4 * 10**9
    assert not cluster.placements.take_orphans()
    assert len(take_orphan_ids(cluster)) == count
    assert count_placements() > count / 2


def test_consecutive_outputs_share_their_servers_and_later_ones_spread():
    cluster = Cluster(servers_per_site=12)
    placements = ProvisionalReplicas(cluster.config, cluster.state, ServerIndex(cluster.state))

    def list_servers(times):
        replicas = [each for now in times for each in placements.place_output(now, "east", next(CONTENT_IDS), 5000, ())]
        assert len({replica.key.content_id for replica in replicas}) == len(times)
        return {name for replica in replicas for name in replica.pieces}

    assert len(list_servers([cluster.now] * 100)) == 2 * 3
    assert len(list_servers([cluster.now + seconds for seconds in range(100)])) == 2 * 12
