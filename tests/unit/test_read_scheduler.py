from collections import Counter

import pytest

from costage.blockserver.network.scheduler import SHORTAGE_DELAY, ReadScheduler
from costage.protocol.auth.capabilities import Claims, RequestClass


@pytest.mark.parametrize(("now", "expected"), [(10.0, "second"), (11.0 + 2 * SHORTAGE_DELAY, "first")])
def test_reserved_reads_follow_deadlines_until_a_shortage(now, expected):
    scheduler = ReadScheduler("east", 100e6, 1.0)
    for order, (connection, deadline) in enumerate({"first": 11.0, "second": 10.0}.items()):
        claims = Claims("demo", 0, RequestClass.RESERVED_READ, order, order, 10e6)
        scheduler.add_connection(connection, claims, "east", deadline)
    assert list(scheduler.choose_flow(now)[0].connections) == [expected]


SERVER_RATE, SEND_SIZE, DURATION = 100e6, 250_000, 100.0


def reserve_rate(order, rate):
    return Claims("demo", 0, RequestClass.RESERVED_READ, order, order, rate)


def measure_shares(flows, link_rates=None):
    """Return the fraction of a server's rate that each `(claims, site)` gets, if all have unlimited demand."""
    scheduler, sent_bytes = ReadScheduler("east", SERVER_RATE, 1.0), Counter()
    scheduler.set_link_rates(link_rates or {}, minimum_rate=1)
    for index, (claims, site) in enumerate(flows):
        scheduler.add_connection(index, claims, site)
    for turn in range(int(DURATION * SERVER_RATE / SEND_SIZE)):
        now = turn * SEND_SIZE / SERVER_RATE
        if flow := scheduler.choose_flow(now)[0]:
            scheduler.charge_flow(now, flow, SEND_SIZE)
            sent_bytes[next(iter(flow.connections))] += SEND_SIZE
    return [sent_bytes[index] / DURATION / SERVER_RATE for index in range(len(flows))]


def test_excess_over_a_reservation_has_no_priority_over_best_effort_readers():
    shares = measure_shares([(reserve_rate(0, 25e6), "east"), (Claims("a", 0), "east"), (Claims("b", 0), "east")])
    assert shares[0] >= 0.4 and min(shares[1:]) >= (1 - 0.4) / 3
    assert sum(shares) == pytest.approx(1)


def test_job_keeps_the_share_of_a_row_until_it_exceeds_its_booking_at_the_site():
    def count_unreserved_bytes(job_rates):
        scheduler = ReadScheduler("east", SERVER_RATE, 1 / 40)
        scheduler.add_connection("job", reserve_rate(1, 80e6), "east")
        scheduler.set_job_rates(job_rates)
        for step in range(1000):
            scheduler.charge_flow(step / 10, scheduler.choose_flow(step / 10)[0], 10**6)
        assert scheduler.job_sizes == {1: 10**9}
        return scheduler.unreserved_sent_bytes["east"]

    assert count_unreserved_bytes({}) == 0
    assert count_unreserved_bytes({1: 80e6}) == pytest.approx(0.77e9, rel=0.01)


def test_only_the_last_admitted_job_falls_short():
    first, second, third = measure_shares([(reserve_rate(order, 40e6), "east") for order in range(3)])
    assert min(first, second) >= 0.4 > third


def test_fills_precede_repairs_and_best_effort_reads_without_stalling_them():
    classes = [RequestClass.RESERVED_WRITE, RequestClass.REPAIR, RequestClass.BEST_EFFORT]
    fill, *others = measure_shares([(Claims("demo", 0, each), "east") for each in classes])
    assert fill > 0.95 and min(others) > 0.01
    assert measure_shares([(Claims("demo", 0, each), "east") for each in classes[1:]])[0] > 0.95


def test_link_limit_applies_only_to_unreserved_reads_from_its_site():
    flows = [(reserve_rate(0, 30e6), "west"), (Claims("a", 0), "north"), (Claims("a", 0), "east")]
    assert measure_shares(flows, {"west": 0, "north": 5e6}) == pytest.approx([0.33, 0.05, 0.62], abs=0.01)


def test_job_behind_a_link_limit_resumes_when_its_allowance_does():
    scheduler = ReadScheduler("east", 1e9, 1.0)
    scheduler.set_link_rates({"west": 1e6}, minimum_rate=1)
    scheduler.add_connection("job", reserve_rate(0, 10e6), "west")
    for byte_count in (23_100_000, 5_000_000):
        scheduler.charge_flow(0.0, scheduler.choose_flow(0.0)[0], byte_count)
    assert scheduler.choose_flow(0.0) == (None, pytest.approx(0.1))


@pytest.mark.parametrize(("byte_count", "is_displaced"), [(1_000_000, False), (5_000_000, True)])
def test_only_a_burst_of_reserved_reads_displaces_the_unreserved_reads_on_its_link(byte_count, is_displaced):
    scheduler = ReadScheduler("east", 1e9, 1.0)
    scheduler.set_link_rates({"west": 5e6}, minimum_rate=1)
    for _ in range(byte_count // SEND_SIZE):
        scheduler.charge_flow(0.0, scheduler.find_uncontended_flow(0.0, reserve_rate(0, 10e6), "west"), SEND_SIZE)
    scheduler.add_connection("greedy", Claims("a", 0), "west")
    assert (scheduler.choose_flow(0.05)[0] is None) == is_displaced
    assert scheduler.choose_flow(0.4)[0] is not None


def test_margin_of_a_job_borrows_from_the_link_limit_but_does_not_exceed_it():
    scheduler = ReadScheduler("east", 1e9, 1.0)
    scheduler.set_link_rates({"west": 1e6}, minimum_rate=1)
    scheduler.add_connection("job", reserve_rate(0, 1e6), "west")
    for byte_count in (12_000_000, 400_000, 400_000):
        scheduler.charge_flow(0.0, scheduler.choose_flow(0.0)[0], byte_count)
    assert scheduler.choose_flow(0.0) == (None, pytest.approx(0.25))
