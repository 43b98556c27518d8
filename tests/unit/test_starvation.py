import os
import queue
import shutil
import time
from types import SimpleNamespace

import msgspec
import pytest

from costage.client import reservation_monitor
from costage.client.counters import Counters
from costage.client.lag import LagMeter
from costage.client.starvation import Cause, RateMeter, add_increments
from costage.client.transfers import map_in_threads
from costage.client.wait_recorder import Wait, WaitRecorder
from costage.model.errors import JobNotFoundError, ReservationRevokedError
from costage.model.jobs import NoticeKind, RevokePolicy
from costage.protocol.api.worker_api import ReportNotice, Reservation
from costage.protocol.incidents import INCIDENT_FILE_VARIABLE, read_first_incident
from costage.testbed import wait_until

RATE = 50e6
STEP = 0.1


def iterate_notices(phases, cause=Cause.DATA, meter=None):
    """Play `(duration, fraction of RATE received, fraction of time waited)` phases; yield each time and notice."""
    meter, totals, now = meter or RateMeter(), Counters().totals, 0.0
    for duration, rate_fraction, wait_fraction in phases:
        for _ in range(round(duration / STEP)):
            now += STEP
            totals[0] += rate_fraction * RATE * STEP
            totals[cause] += wait_fraction * STEP
            if notice := meter.find_violation(now, totals, RATE):
                yield now, notice


def find_first_notice(phases, cause=Cause.DATA):
    return next(iterate_notices(phases, cause), (None, None))


@pytest.mark.parametrize(
    ("phases", "starved_at"),
    [
        ([(30, 1, 0), (30, 0, 1)], 35),
        ([(30, 0, 1)], 10),
        ([(30, 0, 0), (30, 0, 1)], 40),
        ([(1, 1, 0), (29, 0, 0), (30, 0, 1)], 35),
        ([(30, 0.4, 0.6)], 10),
    ],
)
def test_starvation_is_detected_within_half_a_second(phases, starved_at):
    noticed_at, notice = find_first_notice(phases)
    assert notice.kind is NoticeKind.REVOKED
    assert starved_at - STEP <= noticed_at <= starved_at + 0.5
    assert "of its reserved 50 MB/s" in notice.reason


@pytest.mark.parametrize(
    "phases", [[(200, 0.01, 0.01)], [(200, 3, 1)], [(200, 0.93, 0.07)], [(70, 1, 0), (4.5, 0, 1), (70, 1, 0)]]
)
def test_slow_consumer_greedy_reader_and_short_stall_get_no_notice(phases):
    assert find_first_notice(phases) == (None, None)


@pytest.mark.parametrize("start_time", [30.0, 30.1, 30.2, 30.3, 30.4])
@pytest.mark.parametrize(("wait_time", "expected_code"), [(5.1, "starved"), (4.9, None)])
def test_wait_before_a_burst_counts_in_full(start_time, wait_time, expected_code):
    _, notice = find_first_notice([(start_time, 1, 0), (wait_time, 0, 1), (STEP, 50, 0), (20, 1, 0)])
    assert (notice and notice.reason_code) == expected_code


def test_lasting_shortfall_gets_a_notice_with_the_received_rate():
    noticed_at, notice = find_first_notice([(200, 0.7, 0.3)])
    assert notice.kind is NoticeKind.RATE_REDUCED
    assert noticed_at == pytest.approx(60, abs=0.5)
    assert notice.rate == pytest.approx(0.7 * RATE, rel=0.01)


@pytest.mark.parametrize(
    ("phases", "expected_rate"), [([(25, 0.7, 0.3)], 0.7 * RATE), ([(25, 0.95, 0.05)], None), ([(3, 0.2, 0.8)], None)]
)
def test_short_job_that_missed_its_rate_gets_a_notice_at_its_end(phases, expected_rate):
    meter = RateMeter()
    assert not list(iterate_notices(phases, meter=meter))
    notice = meter.find_final_shortfall(RATE)
    assert (notice and notice.rate) == (expected_rate and pytest.approx(expected_rate, rel=0.03))


def test_first_window_starts_at_the_first_read():
    assert find_first_notice([(8, 0, 0), (40, 0.95, 1)]) == (None, None)


def test_round_trips_get_one_notice_with_the_received_rate():
    [(noticed_at, notice)] = iterate_notices([(200, 0.04, 0.96)], Cause.ROUND_TRIP)
    assert (notice.kind, notice.reason_code) == (NoticeKind.RATE_REDUCED, "round_trips")
    assert noticed_at < 10.5 and notice.rate == pytest.approx(2e6, rel=0.02)


def test_warnings_about_unreserved_reads_keep_the_rate_and_become_rarer():
    notices = [notice for _, notice in iterate_notices([(500, 0, 1)], Cause.UNRESERVED)]
    assert [(notice.kind, notice.rate) for notice in notices] == [(NoticeKind.WARNING, RATE)] * 4


def test_wait_inside_a_request_of_the_mount_has_its_own_cause():
    recorder = WaitRecorder(Counters())
    request, recall = Wait(Cause.ROUND_TRIP, 1.0, 0.0, str), Wait(Cause.UNRESERVED, 1.1, 0.0, str)
    recorder.begin_wait(1.0, request)
    recorder.begin_wait(1.1, recall)
    recorder.end_wait(1.6, recall)
    recorder.end_wait(1.7, request)
    totals = recorder.counters.totals
    assert (totals[Cause.ROUND_TRIP], totals[Cause.UNRESERVED]) == pytest.approx((0.2, 0.5))


def test_overlapping_waits_of_threads_count_once():
    recorder = WaitRecorder(Counters())
    waits = [Wait(Cause.DATA, 1.0, 0.1, str) for _ in range(8)]
    for wait in waits:
        recorder.begin_wait(1.0, wait)
    for wait in waits:
        recorder.end_wait(1.3, wait)
    totals = recorder.counters.totals
    assert (totals[Cause.ROUND_TRIP], totals[Cause.DATA]) == pytest.approx((0.1, 0.2))


@pytest.mark.parametrize(("wait_times", "expected"), [([1, 1, 1], 1), ([0.4, 0], 0.4), ([0.5, 0.5], 0.75)])
def test_bytes_of_processes_add_up_and_their_waits_overlap(wait_times, expected):
    totals = add_increments([0, 0], [[10, wait_time] for wait_time in wait_times], duration=1.0)
    assert totals == pytest.approx([10 * len(wait_times), expected])


def test_the_same_waits_reduce_the_rate_once():
    notices = [notice.kind for _, notice in iterate_notices([(60, 0.7, 0.3), (140, 0.01, 0)])]
    assert notices == [NoticeKind.RATE_REDUCED]


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now, sleep=time.sleep)
    monkeypatch.setattr(reservation_monitor, "time", clock)
    return clock


@pytest.fixture
def notices():
    return queue.Queue()


@pytest.fixture(params=["1", "2"])
def monitor(request, clock, notices, tmp_path, monkeypatch):
    def call_agent(message):
        if not isinstance(message, ReportNotice):
            raise JobNotFoundError("job 1 is unknown")
        notices.put(message.notice)

    monkeypatch.setenv(INCIDENT_FILE_VARIABLE, str(tmp_path / "incidents"))
    monkeypatch.setenv("COSTAGE_WORKER_THREADS", request.param)
    monkeypatch.setenv("COSTAGE_JOB_ID", "1")
    reservation = Reservation(0, RATE, 2, 0.0, RevokePolicy.STOP, ())
    monkeypatch.setenv("COSTAGE_RESERVATION", msgspec.json.encode(reservation).decode())
    session = SimpleNamespace(job_id=1, call=call_agent, token=os.urandom(8).hex(), penalty_deadlines={})
    monitor = reservation_monitor.ReservationMonitor(session)
    yield monitor
    shutil.rmtree(monitor._directory.path)


def wait_for_data(monitor, clock, step_count):
    for _ in range(step_count):
        with monitor.measure_wait(Wait(Cause.DATA, clock.now, 0.0, str)):
            clock.now += STEP


def test_worker_that_computes_after_a_stall_is_notified_without_another_read(monitor, clock, notices, tmp_path):
    wait_for_data(monitor, clock, 90)
    monitor.record_bytes(int(4.4 * RATE))
    monitor.check_revocation()
    clock.now = 10.3
    assert notices.get(timeout=30).reason_code == "starved"
    wait_until(lambda: getattr(read_first_incident(tmp_path / "incidents"), "kind", "") == "revoked")
    with pytest.raises(ReservationRevokedError):
        monitor.check_revocation()


def test_later_process_continues_the_measurement_and_avoids_the_same_agent(monitor, clock, notices):
    session = monitor._session
    session.penalty_deadlines["agent-east"] = 20.0
    wait_for_data(monitor, clock, 60)
    with monitor._lock:
        for collection in (monitor._recorders, monitor._caller_recorders, monitor._meters):
            collection.clear()
    later_session = SimpleNamespace(**vars(session) | {"penalty_deadlines": {}})
    wait_for_data(reservation_monitor.ReservationMonitor(later_session), clock, 45)
    assert notices.get(timeout=30).reason_code == "starved"
    assert later_session.penalty_deadlines == {"agent-east": 20.0}


def test_window_that_ended_between_two_samples_is_checked():
    meter, totals = RateMeter(), Counters().totals
    for index in range(1, 91):
        totals[Cause.DATA] += STEP
        assert meter.find_violation(index * STEP, totals, RATE) is None
    totals[0] += 1
    assert meter.find_violation(27.0, totals, RATE).kind is NoticeKind.REVOKED


def find_notice_for_reads(start_time, reads, cause, latency=0.0):
    """Return the first notice for `(wait time, seconds of RATE received at its end)` reads, sampled on time."""
    meter, recorder = RateMeter(), WaitRecorder(Counters())
    pending_reads, wait = list(reads), None
    for index in range(1, 3000):
        now = index / 100
        if wait and now >= wait.started_at + pending_reads[0][0] - 0.001:
            recorder.end_wait(now, wait)
            recorder.record_bytes(now, int(pending_reads.pop(0)[1] * RATE), RATE)
            wait = None
        if not wait and pending_reads and now >= start_time:
            recorder.begin_wait(now, wait := Wait(cause, now, latency, str))
        if index % 10 == 0:
            recorder.update_counters(now)
        if notice := meter.find_violation(now, recorder.counters.totals, RATE):
            return notice
    return None


@pytest.mark.parametrize("start_time", [1.0, 1.06, 1.12, 1.18, 1.24])
class TestWindowsBetweenSamples:
    @pytest.mark.parametrize(("wait_time", "expected_code"), [(10.02, "starved"), (9.4, None)])
    def test_first_window_starts_with_a_delayed_lookup(self, start_time, wait_time, expected_code):
        notice = find_notice_for_reads(start_time, [(wait_time, 30)], Cause.LOOKUP, latency=0.5)
        assert (notice and notice.reason_code) == expected_code

    @pytest.mark.parametrize(("wait_time", "expected_code"), [(10.02, "starved"), (9.7, None)])
    def test_window_between_two_bursts_is_checked(self, start_time, wait_time, expected_code):
        notice = find_notice_for_reads(start_time, [(1, 30), (wait_time, 30)], Cause.DATA)
        assert (notice and notice.reason_code) == expected_code


def test_lag_counts_only_waits_that_processing_does_not_hide_and_decays():
    def read_bytes(now, blocked_time):
        meter.blocked_time += blocked_time
        meter.record_bytes(now, processing_time=0.25)
        return meter.lag

    meter = LagMeter()
    assert read_bytes(0.0, blocked_time=0.0) == read_bytes(0.2, blocked_time=0.2) == 0
    assert read_bytes(5.0, blocked_time=0.0) == 0
    assert read_bytes(5.75, blocked_time=0.75) == pytest.approx(0.5)
    assert read_bytes(60.0, blocked_time=0.0) < 0.001


def test_waits_of_parallel_transfers_count_for_the_calling_worker_thread(monitor, clock):
    while clock.now < 12:
        wait_for_data(monitor, clock, 3)
        map_in_threads(lambda step_count: wait_for_data(monitor, clock, step_count), [3, 0])
        clock.now += 4 * STEP
    with pytest.raises(ReservationRevokedError):
        monitor.check_revocation()
