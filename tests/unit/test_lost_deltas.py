"""What can confirm that etcd has lost no delta."""

from unittest.mock import AsyncMock, Mock

import pytest

from costage.model.errors import UnavailableError
from costage.protocol.api.store_api import PeerStatus, Position
from costage.store import peers
from costage.store.codec import encode_value
from costage.store.log.deltas import LoggedState
from costage.store.log.disk_log import DiskLog
from costage.store.log.follower import StateFollower
from costage.store.log.witnesses import evaluate_statuses


async def test_minority_of_the_sites_does_not_confirm_the_latest_delta(monkeypatch):
    monkeypatch.setattr(peers, "_MAJORITY_TIMEOUT", 0)
    client = peers.PeerClient(Mock(), [Mock(site=site, address=site) for site in ("archive", "east", "west")])
    statuses = {"east": PeerStatus(Position(1, 1), True, 0)}
    client.get_status = AsyncMock(side_effect=lambda peer, with_archive: statuses.get(peer.site))
    with pytest.raises(UnavailableError, match="only 1 of 3 sites"):
        await client.collect_site_statuses("east")
    statuses["west"] = PeerStatus(Position(1, 2), True, 0)
    assert statuses["west"] in (await client.collect_site_statuses("east")).values()


@pytest.mark.parametrize(("witness_sites", "has_quorum"), [("", False), ("a", False), ("b", False), ("ab", True)])
def test_one_witness_of_three_sites_may_have_been_cut_off(witness_sites, has_quorum):
    agents = [Mock(site=site) for site in "abc"]
    statuses = {peer: PeerStatus(Position(1, 1), True, 0, is_witness=peer.site in witness_sites) for peer in agents}
    survey = evaluate_statuses(Mock(agents=agents, brokers=[]), statuses)
    assert survey.has_witness_quorum == has_quorum


@pytest.mark.parametrize(("epoch", "is_witness"), [(1, False), (2, True)])
def test_delta_of_a_leader_that_etcd_may_name_again_makes_no_witness(tmp_path, epoch, is_witness):
    follower = StateFollower(Mock(), Mock(data_directory=tmp_path))
    follower.logged = LoggedState()
    follower._first_epoch = 1
    follower.status.head = follower.logged.position = Position(epoch, 2)
    follower._record_catch_up()
    assert follower.is_witness == is_witness


async def test_unconfirmed_disk_does_not_match_the_marker_of_an_earlier_process(tmp_path):
    (logged := LoggedState()).position = Position(1, 1)
    (disk := DiskLog(tmp_path / "state")).confirm_position(logged.position)
    disk.close()
    disk = DiskLog(tmp_path / "state")
    assert not disk.may_be_old(logged.position)
    disk.save_checkpoint(logged, is_full=True)
    await disk.load()
    assert disk.may_be_old(logged.position)


async def test_empty_log_does_not_confirm_that_there_are_no_outputs(tmp_path):
    follower = StateFollower(Mock(), Mock(data_directory=tmp_path))
    follower.logged, follower.namespace = LoggedState(), Mock(get_stale_kinds=set)
    follower.state, follower._read_head = follower.logged.state, AsyncMock(return_value=Position())
    with pytest.raises(UnavailableError):
        await follower.synchronize(0.1)
    follower.logged.position = Position(1, 1)
    await follower.synchronize(60)


@pytest.mark.parametrize("is_own", [False, True])
@pytest.mark.parametrize(
    "status", [PeerStatus(Position(1, 2), True, 0), PeerStatus(Position(1, 1), True, 0, Position(1, 2))]
)
async def test_head_of_etcd_confirms_no_state_that_lacks_a_delta_of_a_peer(tmp_path, monkeypatch, status, is_own):
    follower = StateFollower(Mock(agents=[], brokers=[]), Mock(data_directory=tmp_path))
    follower.logged, follower.namespace, follower.peers = LoggedState(), Mock(get_stale_kinds=set), Mock()
    follower.state, follower.logged.position = follower.logged.state, Position(1, 1)
    reply = Mock(header=Mock(raft_term=2), list_entries=lambda: [Mock(value=encode_value(Position(1, 1)))])
    follower.etcd, follower._lease_check = Mock(read_keys=AsyncMock(return_value=reply)), AsyncMock(raft_term=2)
    statuses = {} if is_own else {Mock(): status}
    follower._build_status = AsyncMock(return_value=status if is_own else PeerStatus(Position(1, 1), True, 0))
    monkeypatch.setattr("costage.store.log.follower.collect_latest_statuses", AsyncMock(return_value=statuses))
    assert await follower._read_head() == Position(1, 2)
    with pytest.raises(UnavailableError, match="cannot confirm"):
        await follower.synchronize(0.1)
    follower.logged.position = Position(1, 2)
    await follower.synchronize(60)
