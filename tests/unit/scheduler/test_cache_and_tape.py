import pytest

from costage.model.identity import Identity
from costage.model.jobs import JobKind
from costage.model.records import RecallCause
from costage.protocol.api.job_api import CancelJob, RetryJob
from costage.protocol.api.mover_api import MoverReport
from costage.protocol.api.stage_api import StageFiles
from costage.testbed.topology import Server, Site, Tape

SERVERS = (Server(count=5, capacity=10**9),)
ONE_CACHE_SITES = (Site("archive", 0, (Server(capacity=10**6),)), Site("east", 20, SERVERS))


def request_files(model, file_ids, site="east"):
    return model.call(StageFiles(tuple(file_ids), site), Identity("demo"))


def test_stampede_reads_each_file_once_across_failovers(create_model):
    model = create_model({"a": 20, "b": 20})
    request_files(model, range(5), "west")
    datasets = [("/data/a",), ("/data/b",), ("/data/a", "/data/b")]
    job_ids = []
    for index in range(30):
        job_ids.append(model.submit(datasets[index % 3], site=("east", "west")[index % 2], runtime=1, time_limit=9))
        model.advance(0.2)
        if index % 10 == 5:
            model.restart_broker()
    for job_id in job_ids:
        model.wait_for_state(job_id, "completed")
    tape = model.summarize_tape()
    assert (tape.amplification, tape.mount_count) == (1, 2)
    assert max(model.network.received_sizes.values()) <= 2e9 * 5 / 4


@pytest.mark.parametrize("fraction", [0.5, 0.95, 2.0])
def test_no_thrash_at_any_occupancy(create_model, fraction):
    names = [f"set{index}" for index in range(6)]
    model = create_model(dict.fromkeys(names, int(fraction * 13)), sites=ONE_CACHE_SITES, recall_window=30)
    job_ids = [model.submit(f"/data/{name}", user=user) for user in ("first", "second") for name in names]
    for job_id in job_ids:
        model.wait_for_state(job_id, "completed")
        model.assert_space_is_within_capacity()
    assert model.summarize_tape().amplification == 1


def test_retained_files_yield_to_a_job_and_their_next_recall_is_deferred(create_model):
    model = create_model({"a": 50, "b": 50}, sites=ONE_CACHE_SITES, recall_window=200)
    first = model.run_job("/data/a")
    second = model.run_job("/data/b")
    assert second.started_at - second.submitted_at < first.started_at - first.submitted_at + 1
    job_id = model.submit("/data/a")
    model.restart_broker()
    cached = model.run_job("/data/b")
    assert cached.started_at - cached.submitted_at < 2
    view = model.get_job(job_id)
    assert (view.state, view.reason_code) == ("queued", "recall_window") and not model.state.job_plans
    started_at = model.wait_for_state(job_id, "completed").started_at
    assert first.submitted_at + 200 < started_at == pytest.approx(view.estimated_start, abs=5)
    assert not model.summarize_tape().repeated_paths


def test_retained_files_stay_while_another_site_has_space(create_model):
    model = create_model({"a": 50, "b": 50}, recall_window=86400)
    for dataset in ("/data/a", "/data/b", "/data/a"):
        model.run_job(dataset)
    assert not model.state.recall_deferrals


def test_surplus_replica_is_evicted_within_the_window(create_model):
    model = create_model({"a": 50, "b": 50})
    for dataset, site in (("/data/a", "west"), ("/data/a", "east"), ("/data/b", "east")):
        model.run_job(dataset, site=site, kind=JobKind.STAGE)
    assert model.count_sealed("west") == 50


def test_replica_is_not_surplus_while_the_other_is_unreachable(create_model):
    model = create_model({"a": 50, "b": 50}, server_lost_timeout=600)
    for site in ("west", "east"):
        model.run_job("/data/a", site=site, kind=JobKind.STAGE)
    model.unreachable.add("west")
    model.advance(5)
    job_id = model.submit("/data/b", kind=JobKind.STAGE)
    model.advance(20)
    assert (model.get_job(job_id).reason_code, model.count_sealed("east")) == ("cache", 50)


def test_job_uses_ninety_five_percent_of_the_cache_even_if_partly_cached(create_model):
    model = create_model({"a": 74}, sites=ONE_CACHE_SITES, recall_window=20)
    model.run_job("/data/a/00[0-5]*")
    model.run_job("/data/a")
    assert model.count_sealed("east") == 74
    assert not model.summarize_tape().repeated_paths


def test_small_recalls_do_not_starve_a_job_that_needs_the_whole_cache(create_model):
    small_sets = {f"small{index}": 5 for index in range(40)}
    model = create_model({"large": 70} | small_sets, sites=ONE_CACHE_SITES, recall_window=20)
    for index, name in enumerate(small_sets):
        if index % 2:
            model.submit(f"/data/{name}", user=name, worker_count=2)
        else:
            request_files(model, range(70 + 5 * index, 75 + 5 * index))
        if index == 4:
            large_id = model.submit("/data/large")
        model.advance(3)
    assert model.get_job(large_id).state == "completed"


def test_cancelling_the_first_requester_causes_no_second_recall(create_model):
    model = create_model({"a": 40})
    first_id = model.submit("/data/a")
    model.advance(4)
    model.call(CancelJob(str(first_id)))
    model.run_job("/data/a", site="west")
    assert model.summarize_tape().amplification == 1


def test_unreachable_copy_is_recalled_again_only_once_it_is_lost(create_model):
    model = create_model({"a": 10})
    model.run_job("/data/a")
    model.unreachable.add("east")
    model.advance(5)
    job_id = model.submit("/data/a", site="west")
    model.advance(20)
    assert model.get_job(job_id).reason_code == "data_unreachable"
    assert "unreachable" in request_files(model, [0])[0].wait_reason and not model.state.recalls
    model.advance_until(lambda: model.state.recalls)
    assert {recall.cause for recall in model.state.recalls.values()} == {RecallCause.COPIES_LOST}
    model.wait_for_state(job_id, "completed")


@pytest.mark.parametrize("sealed_count", [1, 20], ids=["during the delivery", "after it"])
@pytest.mark.parametrize("death_count", [2, 3])
def test_dying_servers_repeat_a_recall_only_beyond_the_parity(create_model, sealed_count, death_count):
    servers = Server(count=10, capacity=10**9)
    model = create_model({"a": 20}, sites=(Site("archive", 0, SERVERS), Site("east", 20, (servers,))))
    job_id = model.submit("/data/a", kind=JobKind.STAGE)
    model.advance_until(lambda: model.count_sealed("east") >= sealed_count)
    exposed_count = model.count_sealed("east")
    model.sites["east"].stopped_servers = {f"server-east-{index}" for index in range(death_count)}
    model.advance(2 * model.config.server_lost_timeout)
    model.wait_for_state(job_id, "completed")
    model.run_job("/data/a")
    assert len(model.summarize_tape().repeated_paths) == exposed_count * (death_count > 2)


def test_job_uses_a_returning_disk_copy_without_waiting_for_tape(create_model):
    model = create_model({"a": 10})
    model.run_job("/data/a")
    model.stop_servers("east")
    model.advance(5)
    job_id = model.submit("/data/a", site="west")
    model.advance_until(lambda: model.state.recalls)
    for drive in model.drives.values():
        drive.is_failed = True
    model.sites["east"].restart_servers()
    model.wait_for_state(job_id, "completed", timeout=20)
    assert not model.state.recalls and model.summarize_tape().amplification == 1


def test_lost_destination_causes_no_second_read(create_model):
    model = create_model({"a": 10})
    model.submit("/data/a", kind=JobKind.STAGE)
    model.advance(1)
    job_id = model.submit("/data/a", site="west")
    model.unreachable.add("east")
    model.network.congestion["archive", "east"] = 0
    model.wait_for_state(job_id, "completed", timeout=20)
    assert model.summarize_tape().amplification == 1


def test_other_drive_takes_over_after_a_drive_failure(create_model):
    model = create_model({"a": 40})
    job_id = model.submit("/data/a")
    model.advance(4)
    model.drives[next(iter(model.state.recalls.values())).mover].is_failed = True
    model.wait_for_state(job_id, "completed")
    assert model.summarize_tape().amplification == 1


def test_recalls_of_a_silent_mover_move_only_after_the_lost_timeout(create_model):
    model = create_model({"a": 10})
    request_files(model, range(10))
    model.advance(1)
    mover = model.state.recalls[0].mover
    model.unreachable.add(mover)
    model.advance(25)
    assert {recall.mover for recall in model.state.recalls.values()} == {mover}
    model.advance_until(lambda: model.state.recalls[0].mover not in (mover, None), timeout=10)
    assert model.state.recalls[0].cause is RecallCause.COPIES_LOST


def test_without_a_mover_cold_jobs_queue_and_no_last_replica_is_evicted(create_model):
    model = create_model({"a": 50, "b": 50, "cold": 1}, recall_window=1)
    model.run_job("/data/a")
    model.run_job("/data/b", site="west")
    model.unreachable.update(model.drives)
    model.advance(5)
    job_ids = [model.submit("/data/cold"), model.submit("/data/b", kind=JobKind.STAGE)]
    model.advance(5)
    assert [model.get_job(job_id).reason_code for job_id in job_ids] == ["tape", "cache"]
    assert not model.state.job_plans and model.count_sealed("east") == 50
    model.unreachable.clear()
    for job_id in job_ids:
        model.wait_for_state(job_id, "completed")


def test_corrupt_file_fails_only_the_jobs_that_need_it(create_model):
    model = create_model({"a": 20})
    failing_id, other_id = model.submit("/data/a"), model.submit("/data/a/001*")
    model.advance(1)
    model.drives[model.state.recalls[0].mover].corrupt_file_ids.add(0)
    assert "/data/a/0000" in model.wait_for_state(failing_id, "failed").reason
    model.wait_for_state(other_id, "completed")
    model.wait_for_state(model.submit("/data/a"), "failed", timeout=1)
    assert not model.state.files.list_replicas(0) and 0 not in model.state.recalls


def test_retry_of_a_failed_file_has_the_cause_read_failed(create_model):
    model = create_model({"a": 1})
    job_id = model.submit("/data/a")
    model.advance(1)
    (drive := model.drives[model.state.recalls[0].mover]).corrupt_file_ids.add(0)
    model.wait_for_state(job_id, "failed")
    drive.corrupt_file_ids.clear()
    job_id = model.call(RetryJob(str(job_id))).id
    model.restart_broker()
    model.advance_until(lambda: model.state.recalls)
    assert model.state.recalls[0].cause is RecallCause.READ_FAILED
    model.wait_for_state(job_id, "completed")
    assert not model.state.failed_recalls


def test_mover_that_restarts_with_an_earlier_clock_gets_a_cause_for_its_orders(create_model):
    model = create_model({"a": 1})
    request_files(model, [0])
    model.advance(1)
    reply = model.call(MoverReport(model.state.recalls[0].mover, sent_at=0.001, has_new_ledger=True))
    assert [order.cause for order in reply.orders] == [RecallCause.COPIES_LOST]
    assert reply.latest_sent_at > 0.001


def test_busy_cartridge_does_not_starve_another(create_model):
    model = create_model({"busy": 200, "other": 1}, tape=Tape(drives=1, rate=25e6), recall_window=10)
    request_files(model, range(3))
    model.advance(1)
    request_files(model, [200], "west")
    for file_id in range(3, 50):
        request_files(model, [file_id])
        model.advance(2)
    assert model.count_sealed("west") == 1


def test_best_effort_recalls_leave_half_of_the_cache_to_jobs(create_model):
    model = create_model({"a": 70, "b": 35}, sites=ONE_CACHE_SITES)
    estimates = request_files(model, range(70))
    assert "from tape" in estimates[0].wait_reason and "50% of a cache" in estimates[-1].wait_reason
    model.run_job("/data/b")


@pytest.mark.parametrize(("surplus_age", "first_id"), [(20, 1), (30, 0)])
def test_recently_used_second_replica_outlasts_a_much_older_last_one(create_model, surplus_age, first_id):
    model = create_model({"a": 2})
    for site, file_id, age in (("east", 0, surplus_age), ("west", 0, surplus_age), ("east", 1, 100)):
        model.fill_cache(site, [file_id], age)
    assert model.core.scheduler.cache.order.list_candidates(model.now, "east").file_ids[0] == first_id
