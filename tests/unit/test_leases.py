"""The limits within which an agent keeps tombstoned outputs for their readers."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from costage.agent.leases import LEASE_LIFETIME, RENEWAL_TIMEOUT, LeaseKeeper
from costage.broker.storage.space import SpaceLedger
from costage.model.errors import AccessDeniedError, UnavailableError
from costage.model.identity import Identity
from costage.model.records import FileInfo, Replica, ReplicaRemoval, ReplicaState, Server
from costage.model.state import ClusterState
from costage.model.striping.domains import build_layout
from costage.protocol.api.user_api import ListLeases, OutputLease, RenewLeases
from costage.protocol.auth.capabilities import KEY_SIZE, CapabilityAuthority

AUTHORITY = CapabilityAuthority(bytes(KEY_SIZE))
LAYOUT = build_layout(1, "east", {f"server{index}": 10**8 for index in range(4)})
REPLICAS = [Replica(index, "east", ReplicaState.DELETING, 1, 1, 30 * 10**6, 70 + index, True) for index in range(3)]
"""Each takes a tenth of the site."""


class Agent:
    def __init__(self, monkeypatch, output_fraction=0.5):
        self.now, self.is_peer_reachable, self.deleted_ids, self.state = 0.0, True, set(), ClusterState()
        monkeypatch.setattr("costage.agent.leases.time", SimpleNamespace(monotonic=lambda: self.now))
        admin = mock.AsyncMock(**{"describe_pieces.side_effect": UnavailableError("connection refused")})
        monkeypatch.setattr("costage.agent.leased_repairs.ServerAdmin", lambda pool, server: admin)
        for record in (*(Server(name, "east", ":1", 10**8, 1e9, name) for name in LAYOUT.servers), LAYOUT, *REPLICAS):
            self.state.apply(record)
        agents = [SimpleNamespace(address=address) for address in ("east", "west")]
        follower = mock.AsyncMock(state=self.state, **{"peers.client.call": self.call_agent})
        self.keeper = LeaseKeeper(mock.Mock(agents=agents, output_fraction=output_fraction), follower, AUTHORITY, None)
        self.now += RENEWAL_TIMEOUT
        for replica in REPLICAS:
            self.keeper.defer_deletion(replica, lambda file_id=replica.file_id: self.deleted_ids.add(file_id))

    async def call_agent(self, address, request, timeout):
        if address == "west" and not self.is_peer_reachable:
            raise UnavailableError("connection refused")
        return await self.keeper.list_leases(mock.Mock(), request) if address == "east" else []

    async def renew_leases(self, file_ids, user="alice"):
        leases = [OutputLease(key, 70 + key, AUTHORITY.issue_grant("alice", 70 + key)) for key in file_ids]
        await self.keeper.renew_leases(Identity(user), RenewLeases(1, leases))

    async def list_deleted_ids(self, delay=0.0):
        self.now += delay
        await self.keeper.poll_leases()
        return sorted(self.deleted_ids)


async def test_lease_ends_with_its_release_or_its_lifetime(monkeypatch):
    await (agent := Agent(monkeypatch)).renew_leases([0, 1])
    assert await agent.list_deleted_ids() == [2]
    await agent.renew_leases([0])
    assert await agent.list_deleted_ids(LEASE_LIFETIME - 1) == [1, 2]
    assert await agent.list_deleted_ids(2) == [0, 1, 2]


async def test_replaced_output_stays_readable_while_its_lease_is_renewed(monkeypatch):
    (agent := Agent(monkeypatch)).now += 30 * 86400
    await agent.renew_leases([0])
    assert await agent.list_deleted_ids() == [1, 2]


async def test_old_lease_gives_its_space_to_a_new_one(monkeypatch):
    (agent := Agent(monkeypatch, 0.85)).now += 86401
    agent.keeper.defer_deletion(REPLICAS[2], lambda: agent.deleted_ids.add(2))
    await agent.renew_leases([0, 2])
    assert await agent.list_deleted_ids() == [0, 1]


@pytest.mark.parametrize(("output_fraction", "expected_ids"), [(0.5, [2]), (0.85, [1, 2]), (1.0, [0, 1, 2])])
async def test_leases_never_take_space_that_outputs_may_use(monkeypatch, output_fraction, expected_ids):
    await (agent := Agent(monkeypatch, output_fraction)).renew_leases([0, 1, 2])
    assert await agent.list_deleted_ids() == expected_ids


async def test_silent_agent_delays_deletions_until_its_readers_have_renewed_elsewhere(monkeypatch):
    (agent := Agent(monkeypatch)).is_peer_reachable = False
    assert await agent.list_deleted_ids(RENEWAL_TIMEOUT - 1) == [2]  # It exceeds the space limit.
    await agent.renew_leases([0])
    assert await agent.list_deleted_ids(2) == [1, 2]
    assert [key.file_id for key in agent.keeper.list_leased_replicas("east")] == [0]


async def test_lease_needs_the_users_own_grant(monkeypatch):
    with pytest.raises(AccessDeniedError):
        await Agent(monkeypatch).renew_leases([0], user="bob")


def test_broker_does_not_expect_the_space_of_a_leased_replica(monkeypatch):
    ledger = SpaceLedger(Agent(monkeypatch).state)
    ledger.set_leased_replicas("east", REPLICAS[:1])
    demand = ledger.compute_demand(LAYOUT, REPLICAS[:1])
    expected = {name: 10**8 - size for name, size in demand.items()}
    assert ledger.get_free_sizes(LAYOUT, after_deletions=True, for_output=True) == expected


async def test_agent_without_etcd_still_reports_its_leases(monkeypatch):
    await (agent := Agent(monkeypatch)).renew_leases([0])
    agent.keeper._follower.is_etcd_reachable = False
    agent.keeper._follower.wait_until.side_effect = TimeoutError
    assert await agent.list_deleted_ids(2 * RENEWAL_TIMEOUT) == [1, 2]


async def test_lease_follows_its_content_to_the_file_id_of_a_restore(monkeypatch):
    await (agent := Agent(monkeypatch)).renew_leases([0])
    agent.state.apply(ReplicaRemoval(0, "east"))
    await agent.renew_leases([0])
    agent.state.apply(recovered := replace(REPLICAS[0], file_id=9))
    agent.keeper.defer_deletion(recovered, lambda: agent.deleted_ids.add(9))
    assert await agent.list_deleted_ids() == [0, 1, 2]
    assert agent.keeper.list_replicas(OutputLease(0, 70, b"")) == [recovered]


@pytest.mark.parametrize("is_answered", [False, True])
async def test_lease_ends_once_the_servers_confirm_that_no_piece_remains(monkeypatch, is_answered):
    await (agent := Agent(monkeypatch)).renew_leases([0])
    admin = mock.AsyncMock(**{"describe_pieces.return_value": []})
    admin.describe_pieces.side_effect = None if is_answered else UnavailableError("connection refused")
    monkeypatch.setattr("costage.agent.leased_repairs.ServerAdmin", lambda pool, server: admin)
    assert await agent.list_deleted_ids(RENEWAL_TIMEOUT + 1) == [1, 2]
    await asyncio.sleep(0)
    assert await agent.list_deleted_ids(1) == [0] * is_answered + [1, 2]


async def test_short_leases_that_follow_each_other_are_reported_as_used_space(monkeypatch):
    agent = Agent(monkeypatch)
    for file_id in range(10, 15):
        agent.state.apply(replica := replace(REPLICAS[0], file_id=file_id, content_id=70 + file_id, size=1000))
        agent.keeper.record_lookup(FileInfo(file_id, "/outputs/alice/result", 1000, replica.content_id, ""))
        agent.keeper.defer_deletion(replica, lambda: None)
        await agent.list_deleted_ids(RENEWAL_TIMEOUT / 3)
        if file_id == 10:
            assert not agent.keeper.list_leased_replicas("east")
    assert 14 in [key.file_id for key in agent.keeper.list_leased_replicas("east")]


async def test_agent_that_has_not_loaded_a_restore_reports_a_lease_under_its_new_file_id(monkeypatch):
    await (agent := Agent(monkeypatch)).renew_leases([0])
    assert await agent.keeper.list_leases(mock.Mock(), ListLeases([9], 0, [REPLICAS[0].content_id])) == [9]
