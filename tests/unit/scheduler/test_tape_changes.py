"""Changes of the catalog, and faults of movers and clocks, in the cluster model."""

import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from costage.broker.names.registrar import build_removal, build_segment
from costage.model.errors import UnavailableError
from costage.model.identity import Identity
from costage.model.records import FileFailure, RecallCause
from costage.model.segments import ArchiveFile, CatalogSegment
from costage.model.state import ClusterState
from costage.model.tasks import list_unfinished_tasks, split_tasks
from costage.protocol.api.job_api import CancelJob, RetryJob
from costage.protocol.api.mover_api import MoverReport, RecallResult
from costage.protocol.api.stage_api import StageFiles
from costage.protocol.api.tape_api import ListRecalls, RetryRecalls
from costage.scheduler.tape.clock import LeaderClock, extend_recall_windows
from costage.store.catalog.dumps import DumpOptions, convert_row
from costage.store.catalog.registration import SortedFiles
from costage.testbed.topology import Tape

PATH = "/data/a/0003"
ADMIN = Identity("admin", is_admin=True)


def commit_segment(model, segment):
    context, state = model.core.context, model.state
    first_id, index = max(state.next_file_id, 2000), state.next_segment_index
    model.core.catalog_changes.withdraw_files(model.now, set(segment.removed_file_ids))
    context.apply(record := CatalogSegment(str(index), first_id, len(segment.files), index))
    context.namespace.catalog.load_segment(record, segment)


def get_catalog(model):
    return model.core.context.namespace.catalog


def repack_file(model, cartridge):
    file, empty_segment = get_catalog(model).get_file(PATH), build_segment(get_catalog(model), [])[0]
    commit_segment(
        model, replace(empty_segment, updated_files=(ArchiveFile(PATH, file.size, file.checksum, cartridge),))
    )


def send_report(model, **fields):
    return model.call(MoverReport("mover-0", sent_at=model.now, **fields)).orders


@pytest.fixture
def recalling_model(create_model):
    """The test plays the only mover, which has the order for `PATH`."""
    model = create_model({"a": 4, "b": 1}, tape=Tape(drives=1))
    model.unreachable.add("mover-0")
    model.advance(2)
    model.call(StageFiles((3,), "east"), ADMIN)
    assert [order.file.path for order in send_report(model)] == [PATH]
    model.step()
    return model


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("state", ["queued", "admitted", "running"])
def test_job_fails_when_an_input_is_replaced_and_its_retry_reads_the_new_file(create_model, state, has_failover):
    model = create_model({"a": 40, "b": 10})
    job_id, other_id = model.submit("/data/a"), model.submit("/data/b")
    model.wait_for_state(job_id, state)
    model.advance_until(lambda: state != "running" or job_id in model.runs)
    commit_segment(model, build_segment(get_catalog(model), [ArchiveFile(PATH, 7, "adler32:00000002", "a", 99)])[0])
    if has_failover:
        model.restart_broker()
    assert PATH in model.wait_for_state(job_id, "failed").reason
    model.wait_for_state(other_id, "completed")
    model.advance_until(lambda: not model.state.job_plans and not model.state.files.list_replicas(3))
    model.call(RetryJob(str(job_id)), Identity("demo"))
    model.wait_for_state(job_id, "completed")
    assert [replica.size for replica in model.state.files.list_replicas(model.state.jobs[job_id].file_ids[3])] == [7]


@pytest.mark.parametrize("size", [7, 90_000_000])
@pytest.mark.parametrize("excluded_index", range(3))
def test_retry_after_an_exclusion_and_a_replacement_runs_every_other_file(create_model, excluded_index, size):
    model, user = create_model({"a": 4}), Identity("demo")
    model.submit("/data/a", worker_count=4)
    model.call(CancelJob("1"), user)
    model.call(RetryJob("1", exclude=(f"/data/a/{excluded_index:04}",)), user)
    commit_segment(model, build_segment(get_catalog(model), [ArchiveFile(PATH, size, "adler32:00000002", "a", 99)])[0])
    model.call(RetryJob("1"), user)
    job = model.state.jobs[1]
    tasks = split_tasks(job, model.core.context.namespace.get_columns(job.file_ids).rows["size"].tolist())
    assert sorted(tasks[index] for index in list_unfinished_tasks(job, model.state.job_statuses[1])) == [[0], [1], [2]]


@pytest.mark.parametrize("path", [PATH, "/data/a"])
def test_retry_fails_while_an_input_is_removed(create_model, path):
    model = create_model({"a": 40})
    model.wait_for_state(job_id := model.submit("/data/a"), "admitted")
    commit_segment(model, build_removal(get_catalog(model), path)[0])
    model.call(RetryJob(str(job_id)), Identity("demo"))
    assert model.wait_for_state(job_id, "failed").reason_code == "input_removed"


def test_only_the_removed_files_wait_while_their_segment_is_indexed(create_model):
    context = create_model({"a": 5}).core.context
    context.apply(CatalogSegment("removal", 5, 0, removed_id_range=(3, 4)))
    for look_up in (lambda: context.namespace.get_file(PATH), lambda: context.namespace.get_files([3])):
        with pytest.raises(UnavailableError):
            look_up()
    assert list(context.namespace.get_files([2, 4])) == [2, 4]


def test_repack_redirects_a_pending_recall_and_clears_a_failure(recalling_model):
    model = recalling_model
    repack_file(model, "second")
    model.step()
    orders = send_report(model, results=(RecallResult(3, None, "not on the cartridge", ("a", 3)),))
    assert [order.file.cartridge for order in orders] == ["second"] and not model.state.file_failures
    send_report(model, results=(RecallResult(3, None, "not on the cartridge", ("second", 0)),))
    model.restart_broker()
    model.step()
    assert [problem.path for problem in model.call(ListRecalls(), ADMIN).failed] == [PATH]
    repack_file(model, "third")
    model.step()
    assert not model.state.file_failures


def test_delayed_retry_clears_no_later_failure(recalling_model):
    for file_id in (1, 2):
        recalling_model.state.apply(FileFailure(file_id, "corrupt", failed_at=file_id))
    assert recalling_model.call(RetryRecalls(latest_failed_at=1), ADMIN) == 1
    assert list(recalling_model.state.file_failures) == [2]


def test_deferred_file_is_listed_and_blocks_no_other_cartridge(recalling_model):
    recalling_model.call(StageFiles((4,), "east"), ADMIN)
    assert len(send_report(recalling_model)) == 1
    assert len(send_report(recalling_model, deferral_messages={3: "offline"})) == 2
    assert [(each.path, each.message) for each in recalling_model.call(ListRecalls(), ADMIN).deferred] == [
        (PATH, "offline")
    ]


@pytest.mark.parametrize("does_agent_return", [True, False])
def test_order_is_held_after_a_spool_loss_until_the_destination_is_inspected_or_lost(
    recalling_model, does_agent_return
):
    def is_held():
        return send_report(model)[0].may_have_copy

    model, lost_at = recalling_model, recalling_model.now
    model.unreachable.add("east")
    send_report(model, has_new_ledger=True)
    model.advance_until(lambda: not is_held() or model.now > lost_at + 10)
    if does_agent_return:
        model.unreachable.remove("east")
    model.advance_until(lambda: not is_held(), timeout=1000)
    assert model.now - lost_at == pytest.approx(13 if does_agent_return else model.config.server_lost_timeout, abs=1.5)


def test_delayed_delta_does_not_move_the_estimate_of_the_leaders_clock(monkeypatch):
    clock = LeaderClock(state := ClusterState())
    monkeypatch.setattr("costage.scheduler.tape.clock.time", SimpleNamespace(monotonic=iter([5, 45, 50, 50]).__next__))
    for state.time in (1000, 1010):
        clock.record_state_time()
    assert clock.estimate_time() == 1045


def test_leader_whose_clock_is_ahead_keeps_the_recall_windows_whole(create_model):
    model = create_model({"old": 1, "new": 1}, recall_window=100)
    model.run_job("/data/old")
    model.advance(100)
    model.run_job("/data/new")
    batches = list(extend_recall_windows(model.state, 100, model.now, model.now + 3600))
    expected_time = model.state.files.get_recall_time(1) + 3600
    assert [(change.file_id, change.completed_at) for batch in batches for change in batch] == [(1, expected_time)]
    assert list(extend_recall_windows(model.state, 100, model.now, model.now + 0.1)) == []


@pytest.mark.parametrize("size_change", [0, 1])
@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ({"position": "9"}, ("V1", 9)),
        ({"position": "0"}, ("V1", 0)),
        ({"cartridge": "V1"}, ("V1", 5)),
        ({"cartridge": "V2"}, ("V2", 0)),
        ({}, ("V1", 5)),
    ],
)
def test_import_changes_exactly_the_given_parts_of_a_tape_position(create_model, row, expected, size_change):
    model = create_model({"a": 4})
    file = get_catalog(model).get_file(PATH)
    for size, fields in ((file.size, {"cartridge": "V1", "position": "5"}), (file.size + size_change, row)):
        new_file = convert_row({"path": PATH, "size": str(size), "checksum": file.checksum} | fields, DumpOptions())
        commit_segment(model, build_segment(get_catalog(model), list(SortedFiles([(1, new_file)])))[0])
    assert get_catalog(model).get_file(PATH).tape_position == expected


def test_lost_reply_to_the_first_report_of_a_mover_gives_its_orders_no_cause(create_model):
    model = create_model({"a": 4}, tape=Tape(drives=1))
    model.unreachable.add("mover-0")
    model.advance(2)
    model.call(StageFiles((3,), "east"), ADMIN)
    for first_sent_at, cause in ((1.0, None), (1.0, None), (2.0, RecallCause.COPIES_LOST)):
        assert [order.cause for order in send_report(model, has_new_ledger=True, first_sent_at=first_sent_at)] == [
            cause
        ]
        model.step()


def test_restart_with_a_whole_ledger_gives_a_cause_only_to_the_reads_that_had_begun(create_model):
    model = create_model({"a": 2}, tape=Tape(drives=1))
    model.unreachable.add("mover-0")
    model.advance(2)
    model.call(StageFiles((0, 1), "east"), ADMIN)
    model.advance_until(lambda: len(send_report(model, queue_depth=10)) == 2)
    model.step()
    orders = send_report(model, has_new_ledger=True, begun_file_ids=(0,))
    assert {order.file.file_id: order.cause for order in orders} == {0: RecallCause.COPIES_LOST, 1: None}


def test_recall_goes_to_a_mover_that_fits_the_file_and_reaches_the_archive(create_model):
    def exchange_report(mover, **fields):
        model.step()
        orders = model.call(MoverReport(mover, sent_at=next(report_times), **fields)).orders
        return [order.is_reassigned for order in orders]

    model, report_times = create_model({"a": 1}, tape=Tape(drives=2)), itertools.count(10**10)
    model.unreachable |= {"mover-0", "mover-1"}
    model.advance(2)
    model.call(StageFiles((0,), "east"), ADMIN)
    assert exchange_report("mover-0", spool_capacity=1) == []
    assert exchange_report("mover-1") == [False]
    deferral = {"deferral_messages": {0: "not mounted"}}
    assert exchange_report("mover-1", **deferral) == [False]
    assert exchange_report("mover-1", **deferral, is_archive_unreachable=True) == [False]
    assert exchange_report("mover-0", spool_capacity=10**12) == []
    assert exchange_report("mover-1", **deferral, is_archive_unreachable=True) == [True]
    assert exchange_report("mover-1", returned_file_ids=(0,)) == []
    assert exchange_report("mover-0") == [False]
    assert exchange_report("mover-0", **deferral, is_archive_unreachable=True) == [False]


def test_cancellation_after_a_restart_of_the_mover_withdraws_the_order_and_keeps_its_cause(create_model):
    model = create_model({"a": 1}, tape=Tape(drives=1))
    model.unreachable.add("mover-0")
    job_id = model.submit("/data/a")
    model.advance_until(lambda: send_report(model))
    model.step()
    send_report(model, has_new_ledger=True)
    model.call(CancelJob(str(job_id)))
    model.advance_until(lambda: send_report(model)[0].is_withdrawn, timeout=30)
    model.step()
    assert send_report(model, returned_file_ids=(0,)) == []
    model.advance_until(lambda: not model.state.recalls)
    model.restart_broker()
    model.submit("/data/a")
    model.advance_until(lambda: send_report(model))
    assert model.state.recalls[0].cause is RecallCause.COPIES_LOST


def test_mover_with_a_slow_disk_returns_its_unread_orders_if_another_is_fast(create_model):
    def exchange_report(mover, **fields):
        model.step()
        orders = model.call(MoverReport(mover, sent_at=next(report_times), **fields)).orders
        return [order.is_reassigned for order in orders]

    model, report_times = create_model({"a": 1}, tape=Tape(drives=2)), itertools.count(10**10)
    model.unreachable |= {"mover-0", "mover-1"}
    model.advance(4)
    model.call(StageFiles((0,), "east"), ADMIN)
    assert exchange_report("mover-0", is_disk_slow=True) == [False]
    assert exchange_report("mover-1") == []
    assert exchange_report("mover-0", is_disk_slow=True, spooled_file_ids=(0,)) == [False]
    assert exchange_report("mover-0", is_disk_slow=True) == [True]
    assert exchange_report("mover-0", is_disk_slow=True, returned_file_ids=(0,)) == []
    assert exchange_report("mover-1") == [False]
