"""A broker whose disk fails gives way, and fills no other disk."""

from unittest.mock import AsyncMock, Mock

import pytest

from costage.broker.leader.election import Election
from costage.model.errors import UnavailableError
from costage.model.segments import Segment
from costage.store.catalog.segment_store import SegmentStore


async def test_broker_that_cannot_store_a_segment_sends_none_and_serves_no_agent(tmp_path):
    agent, directory = Mock(site="west", address="west:1"), tmp_path / "segments"
    peers = Mock(peers=[agent], client=AsyncMock())
    segments = SegmentStore(directory, "east", peers)
    election = Election(Mock(agents=[agent]), Mock(), Mock(segments=segments), Mock())
    election._peer_statuses[agent] = Mock()
    directory.rmdir()
    with pytest.raises(UnavailableError):
        await segments.save_segment(Segment())
    assert (peers.client.call.await_count, election.count_served_agents()) == (0, 0)
    directory.mkdir()
    await segments.save_segment(Segment())
    assert (peers.client.call.await_count, election.count_served_agents()) == (1, 1)
