"""Which answers of the other sites can confirm that etcd has lost no delta."""

from unittest.mock import AsyncMock, Mock

import pytest

from costage.model.errors import UnavailableError
from costage.protocol.store_api import PeerStatus, Position
from costage.store import peers


async def test_minority_of_the_sites_does_not_confirm_the_latest_delta(monkeypatch):
    monkeypatch.setattr(peers, "_MAJORITY_TIMEOUT", 0)
    client = peers.PeerClient(Mock(), [Mock(site=site, address=site) for site in ("archive", "east", "west")])
    statuses = {"east": PeerStatus(Position(1, 1), True, 0)}
    client.get_status = AsyncMock(side_effect=lambda peer: statuses.get(peer.site))
    with pytest.raises(UnavailableError, match="only 1 of 3 sites"):
        await client.collect_site_statuses("east")
    statuses["west"] = PeerStatus(Position(1, 2), True, 0)
    assert statuses["west"] in (await client.collect_site_statuses("east")).values()
