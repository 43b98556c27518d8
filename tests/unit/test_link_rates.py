import asyncio
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from costage.agent.storage.links import LAUNCH_DURATION, MIN_UNRESERVED_FRACTION, LinkController
from costage.model.jobs import JobPlan, JobState, JobStatus
from costage.model.state import ClusterState
from costage.transfer.write.pacer import MIN_CONGESTED_RATE, SendPacer

LINK_RATE = 100e6


class Site:
    """An archive site with one server, and one link to east."""

    def __init__(self):
        config = SimpleNamespace(headroom=0.1, links=[SimpleNamespace(sites=("archive", "east"), rate=LINK_RATE)])
        self.state, self.calls = ClusterState(), mock.Mock()
        self.links = LinkController(config, "archive", self.state, self.calls, mock.MagicMock())

    def report_fills(self, now, sent_size, inventory_id="first"):
        sizes = {"east": sent_size}
        status = SimpleNamespace(
            inventory_id=inventory_id,
            sent_bytes=sizes,
            unreserved_sent_bytes=sizes,
            backlog_seconds={},
            throttled_sites=["east"] if sent_size else [],
        )
        self.links.handle_status(now, "server", status)
        self.links.update_rates(now)

    def allocate_rates(self, now, demands):
        for _ in range(2):
            rates = [
                self.links.allocate_mover_rates(now, f"mover-{index}", {"east": demand})["east"]
                for index, demand in enumerate(demands)
            ]
        return rates

    def launch_job(self, now, rate):
        self.state.apply(JobPlan(1, "east", rate, 0, 0.0, 0.0, source_rates={"archive": rate}))
        self.state.apply(JobStatus(1, JobState.RUNNING))
        self.links.update_rates(now)

    def get_server_limits(self):
        return self.calls.start_call.call_args.args[1]


@pytest.fixture
def site():
    site = Site()
    site.report_fills(0.0, 0)
    return site


def test_movers_share_what_other_movers_and_fills_leave(site):
    assert site.allocate_rates(0.0, [15e6, 1e9, 1e9]) == pytest.approx([15e6, 40e6, 40e6])
    site.report_fills(1.0, 90e6)
    assert site.allocate_rates(1.5, [1e9]) == pytest.approx([47.5e6])
    site.report_fills(2.0, 180e6)
    assert site.get_server_limits().rates["east"] == pytest.approx(47.5e6)


def test_launch_limits_servers_at_once_and_movers_until_the_job_ends(site):
    site.launch_job(0.1, 50e6)
    assert site.get_server_limits().rates["east"] == pytest.approx(MIN_UNRESERVED_FRACTION * LINK_RATE)
    assert sum(site.allocate_rates(0.2, [1e9, 1e9])) == pytest.approx(MIN_UNRESERVED_FRACTION * LINK_RATE)
    assert sum(site.allocate_rates(0.2 + LAUNCH_DURATION, [1e9, 1e9])) == pytest.approx(35e6)
    site.state.apply(JobStatus(1, JobState.COMPLETED))
    site.links.update_rates(2.0)
    assert sum(site.allocate_rates(2.0, [1e9, 1e9])) == pytest.approx(95e6)


def test_fills_start_at_the_rate_that_local_jobs_leave_of_links_and_servers(site):
    site.state.apply(JobPlan(1, "archive", 50e6, 0, 0.0, 0.0, source_rates={"east": 50e6}))
    site.state.apply(JobStatus(1, JobState.ADMITTED, site="archive"))
    site.links.update_rates(0.0)
    assert site.links.divide_fill_rate(0.0, ["east"], 1e9) == pytest.approx({"east": 95e6})
    assert site.links.divide_fill_rate(0.0, ["east", "west"], 100e6) == pytest.approx({"east": 15e6, "west": 15e6})
    site.state.apply(JobStatus(1, JobState.RUNNING, site="archive"))
    site.links.update_rates(0.0)
    assert site.links.divide_fill_rate(0.0, ["west"], 100e6) == pytest.approx({"west": 10e6})
    assert site.links.divide_fill_rate(LAUNCH_DURATION, ["east"], 1e9) == pytest.approx({"east": 35e6})


def test_unchanged_limits_are_sent_again_only_after_a_server_restart(site):
    site.report_fills(1.0, 0)
    assert site.calls.start_call.call_count == 1
    site.report_fills(2.0, 0, inventory_id="second")
    assert site.calls.start_call.call_count == 2


def create_connection(round_trip):
    return mock.Mock(pending_count=1, **{"measure_round_trip.return_value": round_trip})


@pytest.mark.parametrize(("round_trips", "expected_rate"), [([0.4, 0.03, 0.04], MIN_CONGESTED_RATE), ([0.4] * 3, 10e6)])
async def test_writes_slow_down_only_while_their_own_server_has_an_ingress_queue(round_trips, expected_rate):
    pacer, (first, *others) = SendPacer(10e6), map(create_connection, round_trips)
    for connection in [*others, first]:
        await pacer.acquire_bytes(connection, 1)
    first.set_pacing_rate.assert_called_with(expected_rate)
    for connection in others:
        connection.set_pacing_rate.assert_called_with(10e6)

    # The blocks that are already in the socket speed up without another write.
    first.measure_round_trip.return_value = 0.03
    async with asyncio.timeout(30):
        while first.set_pacing_rate.call_args != mock.call(10e6):
            await asyncio.sleep(0.02)


async def test_pacer_limits_the_rate_and_applies_a_new_one_to_a_waiting_block():
    pacer, connection = SendPacer(10e6), create_connection(0.03)
    pacer.server_rates = {connection.server.name: 10e6}
    start_time = time.monotonic()
    await asyncio.gather(*(pacer.acquire_bytes(connection, 500_000) for _ in range(5)))
    assert time.monotonic() - start_time > 0.17
    connection.set_pacing_rate.assert_called_with(8e6)

    await pacer.acquire_bytes(connection, 10**10)
    waiting_block = asyncio.create_task(pacer.acquire_bytes(connection, 1))
    await asyncio.sleep(0.05)
    assert not waiting_block.done()
    pacer.rate = 1e12
    await asyncio.wait_for(waiting_block, 30)
