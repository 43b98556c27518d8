"""The broker executes a request at most once, and never after it is superseded."""

import copy
import importlib
import pkgutil

import pytest

import costage.protocol.api
from costage.broker.leader.request_guard import RECEIPT_RETENTION
from costage.model.errors import ConflictError, OutcomeUnknownError, PathNotFoundError, SupersededError
from costage.model.records import UserPolicy
from costage.protocol.api.admin_api import ContinueDrain, SetDraining, SetUserPolicy
from costage.protocol.api.mover_api import MoverReport
from costage.protocol.api.service_api import AgentReport
from costage.protocol.api.user_api import ListDatasets, RegisterDataset, RemoveOutput, RemoveOutputs, RenameOutput
from costage.protocol.rpc.base import BrokerRequest, ChangeRequest, GetRevision, list_request_types
from costage.protocol.rpc.conditions import REVISION_LIFETIME
from tests.unit.test_broker_storage import PATH, SERVICE, USER, Cluster

UNGUARDED_REQUESTS = {
    "changes nothing": {
        *("CheckOutputName", "GetPeerStatus", "GetSiteTelemetry", "IssueJobToken", "ListDirectory"),
        *("GetArchiveVersion", "ListLevels", "ListUnfinishedResults", "StatPaths"),
        *("ReadLogs", "ReadSegment", "ReadSnapshot", "ReadSpoolBlock", "GetCatalogVersion", "StatPath"),
        *("ConfirmReaders", "GetHealth", "GetLastFailure", "ListLeases", "ReadEnvironments"),
    },
    "changes the state only through a ChangeRequest": {"LocateFiles", "OpenUpload"},
    "stores data that counts only once a ChangeRequest names it": {"WriteSegment"},
    "affects only the attempt that its token names": {
        "ReportGatewayUse",
        "ReportNotice",
        "ReportReadFailure",
        "WatchReservation",
    },
    "repeats bytes of an append-only file, which are compared with its copy": {"CopyJournals"},
    "only brings the accounting up to date": {"GetUsageTotals", "ListFileUsage"},
    "only delays a deletion": {"RenewLeases"},
    "sets a rate that the next request replaces": {"AllocateSendRates"},
}
"""The requests that do not pass the broker's guard, by the reason why a late copy is harmless."""


@pytest.fixture
def cluster():
    return Cluster()


def delay_request(cluster, request):
    """Return the copy that stays in the network after `request` is sent."""
    request.condition.renew(cluster.call(GetRevision()))
    cluster.now += 0.01
    return copy.deepcopy(request)


def deliver_request(cluster, request, identity=USER):
    return cluster.core.receive_request(cluster.now, identity, request)


def skip_time(cluster, duration):
    cluster.now += duration
    cluster.core.guard.handle_tick(cluster.now)


def fail_over(cluster):
    cluster.state.epoch += 1
    cluster.restart_broker()


def test_every_request_type_is_guarded_or_has_a_stated_exemption():
    names = [module.name for module in pkgutil.iter_modules(costage.protocol.api.__path__)]
    request_types = list_request_types(*(importlib.import_module(f"costage.protocol.api.{name}") for name in names))
    unguarded_names = {each.__name__ for each in request_types if not issubclass(each, BrokerRequest)}
    assert unguarded_names == set().union(*UNGUARDED_REQUESTS.values())
    change_types = [each for each in request_types if issubclass(each, ChangeRequest)]
    assert RemoveOutput in change_types
    assert [each for each in change_types if each.list_subjects is ChangeRequest.list_subjects] == []


def test_request_without_a_condition_cannot_change_the_state(cluster):
    cluster.core.handlers[ListDatasets] = lambda *_: cluster.core.context.apply(UserPolicy("ada"))
    with pytest.raises(TypeError, match="ChangeRequest"):
        deliver_request(cluster, ListDatasets())
    with pytest.raises(SupersededError):
        deliver_request(cluster, SetUserPolicy(UserPolicy("ada")), SERVICE)
    assert not cluster.state.user_policies


@pytest.mark.parametrize(
    "interrupt", [lambda cluster: None, fail_over, Cluster.restart_broker, lambda cluster: skip_time(cluster, 600)]
)
@pytest.mark.parametrize(
    ("early_request", "later_request"),
    [
        (RemoveOutput(f"{PATH}.new"), RenameOutput(PATH, f"{PATH}.new", False)),
        (RemoveOutputs((f"{PATH}.other", f"{PATH}.new")), RenameOutput(PATH, f"{PATH}.new", False)),
        (RegisterDataset("selection", ()), RegisterDataset("selection", (PATH,))),
        (SetUserPolicy(UserPolicy("ada", 2.0)), SetUserPolicy(UserPolicy("ada", 3.0))),
        (SetDraining(("east-0", "east-1"), True), SetDraining(("east-1",), False)),
        (AgentReport("east", 1), AgentReport("east", 2)),
        (MoverReport("mover", has_new_ledger=True, sent_at=9.0), MoverReport("mover", sent_at=1.0)),
    ],
)
def test_overtaken_request_has_no_effect(cluster, early_request, later_request, interrupt):
    cluster.call(cluster.reserve_upload())
    late_copy = delay_request(cluster, copy.deepcopy(early_request))
    cluster.send_request(copy.deepcopy(later_request), SERVICE)
    interrupt(cluster)
    cluster.core.take_changes()
    with pytest.raises(SupersededError):
        deliver_request(cluster, late_copy, SERVICE)
    assert cluster.core.take_changes() == []


def test_request_is_superseded_by_a_restore_that_sets_the_clock_back(cluster):
    late_copy = delay_request(cluster, SetUserPolicy(UserPolicy("ada")))
    cluster.now -= 5
    fail_over(cluster)
    cluster.now += 10
    with pytest.raises(SupersededError):
        deliver_request(cluster, late_copy, SERVICE)


def test_output_that_no_request_names_supersedes_a_removal(cluster):
    late_copy = delay_request(cluster, RemoveOutput(PATH))
    cluster.call(cluster.reserve_upload())
    with pytest.raises(SupersededError):
        deliver_request(cluster, late_copy)


def test_sender_that_still_waits_renews_its_condition(cluster):
    cluster.call(cluster.reserve_upload())
    late_copy = delay_request(cluster, removal := RemoveOutput(PATH))
    skip_time(cluster, REVISION_LIFETIME + 1)
    cluster.send_request(removal)
    assert PATH not in cluster.state.outputs
    cluster.call(cluster.reserve_upload("second"))
    deliver_request(cluster, late_copy)
    assert PATH in cluster.state.outputs


def test_refusal_is_final_across_a_failover_and_a_long_outage(cluster):
    with pytest.raises(PathNotFoundError):
        cluster.send_request(removal := RemoveOutput(PATH))
    cluster.send_request(cluster.reserve_upload())
    cluster.now += 2 * RECEIPT_RETENTION
    fail_over(cluster)
    skip_time(cluster, 1)
    with pytest.raises(PathNotFoundError):
        cluster.send_request(removal)
    assert PATH in cluster.state.outputs


def test_request_is_not_executed_again_after_its_receipt_has_expired(cluster):
    requests = [SetUserPolicy(UserPolicy("ada", share)) for share in (2.0, 3.0)]
    for request in requests:
        cluster.send_request(request, SERVICE)
        skip_time(cluster, 2 * RECEIPT_RETENTION)
    assert len(cluster.state.receipts) == 1
    fail_over(cluster)
    with pytest.raises(OutcomeUnknownError):
        cluster.send_request(requests[0], SERVICE)
    assert cluster.state.user_policies["ada"].share == 3.0


def test_waiting_drain_does_not_undo_a_resumption(cluster):
    for is_draining in (True, False):
        cluster.send_request(SetDraining(("east-0",), is_draining), SERVICE)
    with pytest.raises(ConflictError, match="resumed east-0"):
        cluster.send_request(ContinueDrain(("east-0",)), SERVICE)


def test_refused_batch_removes_nothing(cluster):
    cluster.call(cluster.reserve_upload())
    with pytest.raises(PathNotFoundError):
        cluster.send_request(RemoveOutputs((PATH, f"{PATH}.missing")))
    assert PATH in cluster.state.outputs
    cluster.send_request(RemoveOutputs((PATH, PATH)))
    assert not cluster.state.outputs
