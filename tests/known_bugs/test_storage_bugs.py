"""Open bugs in searches and leases, on the broker's and the agent's state machines."""

from unittest import mock

from costage.protocol.block import DiskFullError, PieceKey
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
async def test_open_replaced_outputs_may_exceed_a_quarter_of_a_site(monkeypatch):
    await (agent := Agent(monkeypatch)).renew_leases([0, 1, 2])
    check_promise(not await agent.list_deleted_ids(), "an open version is deleted, although the site has space")


@mark_known_bug("D10")
def test_lost_output_that_has_moved_since_the_backup_stays_listed(cluster):  # noqa: F811
    output = cluster.save_output("first")
    backup, replica = cluster.create_backup(), cluster.state.files.list_replicas(output.file_id)[0]
    cluster.disks.clear()
    cluster.disks[f"{replica.site}-0"].tombstones.add(PieceKey(replica.content_id, replica.generation))
    cluster.restore_backup(backup)
    check_promise(PATH in cluster.state.outputs, "the tombstone of a move counts as a removal")
