import queue
from types import SimpleNamespace

import pytest

from costage.client import reservation_monitor
from costage.client.starvation import LagMeter, RateMeter
from costage.client.transfers import map_in_threads
from costage.model.errors import JobNotFoundError, ReservationRevokedError
from costage.model.jobs import NoticeKind
from costage.protocol.incidents import INCIDENT_FILE_VARIABLE, has_revocation
from costage.protocol.worker_api import ReportNotice
from costage.testbed import wait_until

RATE = 50e6
STEP = 0.1


def find_first_notice(phases):
    """Play `(duration, fraction of RATE received, fraction of time waited)` phases; return the time and the notice."""
    meter, now = RateMeter(0.0), 0.0
    for duration, rate_fraction, wait_fraction in phases:
        for _ in range(round(duration / STEP)):
            now += STEP
            meter.record_wait(now - wait_fraction * STEP, now)
            meter.record_bytes(now, int(rate_fraction * RATE * STEP))
            if notice := meter.find_violation(RATE):
                return now, notice
    return None, None


@pytest.mark.parametrize(
    ("phases", "starved_at"),
    [([(30, 1, 0), (30, 0, 1)], 35), ([(30, 0, 1)], 10), ([(30, 0, 0), (30, 0, 1)], 35), ([(30, 0.4, 0.6)], 10)],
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


def test_lasting_shortfall_lowers_the_rate_to_the_sustainable_one():
    noticed_at, notice = find_first_notice([(200, 0.7, 0.3)])
    assert notice.kind is NoticeKind.RATE_REDUCED
    assert noticed_at == pytest.approx(60, abs=0.5)
    assert notice.rate == pytest.approx(0.7 * RATE, rel=0.01)


def test_overlapping_waits_of_threads_count_once():
    meter = RateMeter(0.0)
    for index in range(200):
        for _ in range(8):
            meter.record_wait(index * STEP, (index + 0.3) * STEP)
        assert meter.find_violation(RATE) is None


def test_window_that_ended_between_two_reads_is_checked():
    meter = RateMeter(0.0)
    for index in range(90):
        meter.record_wait(index * STEP, (index + 1) * STEP)
        assert meter.find_violation(RATE) is None
    meter.record_bytes(27.0, 1)
    assert meter.find_violation(RATE).kind is NoticeKind.REVOKED


def test_the_same_waits_reduce_the_rate_once():
    meter, rate, notices = RateMeter(0.0), RATE, []
    for index in range(1, 2000):
        meter.record_wait((index - 0.3 * (index < 600)) * STEP, index * STEP)
        if notice := meter.find_violation(rate):
            notices.append(notice.kind)
            rate = notice.rate
    assert notices == [NoticeKind.RATE_REDUCED]


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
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
    monitor = reservation_monitor.ReservationMonitor(SimpleNamespace(job_id=1, call=call_agent))
    monitor.rate = RATE
    yield monitor
    monitor.close()


def test_worker_that_computes_after_a_stall_is_notified_without_another_read(monitor, clock, notices, tmp_path):
    for index in range(90):
        clock.now = (index + 1) * STEP
        monitor.record_wait(clock.now - STEP, clock.now)
    monitor.record_bytes(int(4.4 * RATE))
    monitor.check_revocation()
    clock.now = 10.3
    assert notices.get(timeout=30).reason_code == "starved"
    wait_until(lambda: has_revocation(tmp_path / "incidents"))
    with pytest.raises(ReservationRevokedError):
        monitor.check_revocation()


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
    def wait_for_data(step_count):
        for _ in range(step_count):
            clock.now += STEP
            monitor.record_wait(clock.now - STEP, clock.now)

    while clock.now < 12:
        wait_for_data(3)
        map_in_threads(wait_for_data, [3, 0])
        clock.now += 4 * STEP
    with pytest.raises(ReservationRevokedError):
        monitor.check_revocation()
