"""An etcd member counts as damaged only if its keys differ from those of the majority."""

from unittest.mock import AsyncMock, MagicMock

import msgspec
import pytest

from costage.store.etcd import member_check


@pytest.mark.parametrize(
    ("peer_history", "expected"), [((1, 2, 3), True), ((1, 2), None), ((1, 9), False), ((1, 2, 9, 4), False)]
)
async def test_slow_peers_are_compared_at_their_own_revision(monkeypatch, peer_history, expected):
    histories = {"own": (1, 2, 3), "first": peer_history, "second": peer_history}

    async def fetch_hash(session, url, revision):
        if revision > len(history := histories[url]):
            return b"mvcc: required revision is a future revision"
        return msgspec.json.encode({"header": {"revision": len(history)}, "hash": hash(history[: revision or None])})

    monkeypatch.setattr(member_check, "_fetch_hash", fetch_hash)
    monkeypatch.setattr(member_check, "_REVISION_TIMEOUT", 0)
    session, members = MagicMock(), msgspec.json.encode([{"peerURLs": [url]} for url in histories])
    session.get.return_value.__aenter__.return_value.read = AsyncMock(return_value=members)
    assert await member_check.MemberCheck("own", "")._compare_with_voters(session) is expected
