"""Open bugs in searches and leases, on the broker's and the agent's state machines."""

from unittest import mock

from msgspec.structs import replace

from costage.model.identity import Identity
from costage.model.jobs import JobState
from costage.protocol.block import DiskFullError
from costage.protocol.job_api import RetryJob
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


@mark_known_bug("R9-5")
def test_retry_after_the_loss_of_all_state_repeats_no_attempt_number(create_model):  # noqa: F811
    model, identity = create_model({"a": 1}), Identity("demo")
    model.run_job("/data/a")
    saved_status, attempts = replace(model.state.job_statuses[1], state=JobState.FAILED, finished_tasks=b""), set()
    for recovered_at in (0.0, model.now):
        model.core.context.apply(saved_status)
        model.state.recovered_at = recovered_at
        attempts.add(model.call(RetryJob("1"), identity).attempt)
    check_promise(len(attempts) == 2, "the token of the lost attempt is valid again")
