"""Open bugs in searches, leases and drains, on the broker's and the agent's state machines."""

from unittest import mock

from costage.agent.leases import MAX_DEFERRAL_TIME
from costage.model.identity import Identity
from costage.model.jobs import JobKind
from costage.protocol.admin_api import SetDraining
from costage.protocol.block import DiskFullError
from costage.testbed import Server, Site
from tests.known_bugs.support import check_promise, mark_known_bug
from tests.unit.scheduler.conftest import create_model  # noqa: F401
from tests.unit.test_broker_storage import PATH
from tests.unit.test_leases import Agent
from tests.unit.test_recovery_search import MockServerAdmin, cluster  # noqa: F401


@mark_known_bug("K21")
def test_search_without_any_later_state_ends_on_full_disks(cluster, monkeypatch):  # noqa: F811
    backup = cluster.create_backup()
    cluster.save_output("first")
    monkeypatch.setattr("costage.broker.recovery.search.find_layout", lambda *arguments: None)
    copy_file = mock.AsyncMock(side_effect=DiskFullError("no space"))
    monkeypatch.setattr(MockServerAdmin, "copy_file", copy_file, raising=False)
    cluster.restore_backup(backup)
    check_promise(PATH in cluster.state.outputs, f"the search is open after {copy_file.call_count} refused copies")


@mark_known_bug("K54")
async def test_replaced_output_stays_readable_while_its_lease_is_renewed(monkeypatch):
    (agent := Agent(monkeypatch)).now += MAX_DEFERRAL_TIME
    await agent.renew_leases([0])
    check_promise(0 not in await agent.list_deleted_ids(), "the open version is deleted after a day")


@mark_known_bug("T3-3")
def test_drain_without_space_overfills_no_server(create_model):  # noqa: F811
    sites = Site("archive", 0, (Server(3, 10**6),)), Site("east", 20, (Server(12, 2 * 10**8),))
    model = create_model({"a": 33}, sites=sites, recall_window=86400)
    model.run_job("/data/a", kind=JobKind.STAGE)
    model.assert_space_is_within_capacity = lambda: None  # `check_promise` reports it instead.
    model.call(SetDraining(("server-east-0", "server-east-1"), True), Identity("admin", is_admin=True))
    for _ in range(40):
        model.state.sequence += 1
        model.advance(1)
    free_size = min(
        min(model.core.context.space.get_free_sizes(each).values()) for each in model.state.layouts.values()
    )
    check_promise(free_size >= 0, f"a server lacks {-free_size} bytes")
