"""Open bugs in leases, on the agent's state machine."""

from tests.known_bugs.support import check_promise, mark_known_bug
from tests.unit.test_leases import Agent


@mark_known_bug("K54")
async def test_open_replaced_outputs_may_exceed_a_quarter_of_a_site(monkeypatch):
    await (agent := Agent(monkeypatch)).renew_leases([0, 1, 2])
    check_promise(not await agent.list_deleted_ids(), "an open version is deleted, although the site has space")
