"""The agent's sums of the block servers' measurements."""

import pytest
from msgspec.structs import replace

from costage.agent.storage.usage import UsageTracker
from costage.model.jobs import JobPlan
from costage.protocol.api.service_api import DiskLoad
from costage.protocol.block.management import JobLimits, JobUsage, ServerStatus

PLANS = {
    job_id: JobPlan(job_id, "east", 50e6, job_id, 0, 0, source_rates={"east": 100e6}, disk_counts={"east": 1.0})
    for job_id in (1, 2, 3)
}


def build_status(age, inventory_id="first"):
    """Job 1 keeps to its booking on two such servers. Job 2 takes more disk time, and job 3 more bytes."""
    rates = {1: (0.5, 50e6), 2: (0.75, 25e6), 3: (0.0, 100e6)}
    usage = {job_id: JobUsage(disk_count * age, int(rate * age)) for job_id, (disk_count, rate) in rates.items()}
    fields = "disk", inventory_id, 0, 0, 0, 0, [], 0, None, {}, {}, [], {}, 0, 1e9
    return ServerStatus(*fields, job_usage=usage, writing_time=age / 8)


def test_sums_over_the_servers_limit_only_the_jobs_above_their_booking():
    tracker = UsageTracker("east")
    for now in range(100, 110):
        limits = tracker.start_round(now, PLANS)
        for _ in range(2):
            tracker.record_status(build_status(now), build_status(now + 1))
    assert tracker.disk_loads == {1: DiskLoad(1.0, 100e6), 2: DiskLoad(1.5, 50e6), 3: DiskLoad(0.0, 200e6)}
    assert tracker.writing_disk_count == pytest.approx(0.25)
    assert limits == JobLimits(disk_counts={2: 1.0}, rates={3: 100e6})
    assert not tracker.start_round(109.9, {3: replace(PLANS[3], link_factor=2.0)}).rates
    for now in range(110, 116):
        limits = tracker.start_round(now, PLANS)
        tracker.record_status(build_status(110), build_status(110))
    assert (tracker.disk_loads, limits) == ({}, JobLimits({}, {}))


def test_totals_of_a_new_or_restarted_server_are_not_taken_for_recent_use():
    tracker = UsageTracker("east")
    tracker.start_round(0, PLANS)
    tracker.record_status(None, build_status(1000))
    tracker.record_status(build_status(1000), build_status(1, "second"))
    tracker.start_round(1, PLANS)
    assert (tracker.disk_loads, tracker.writing_disk_count) == ({}, 0)


@pytest.mark.parametrize(("server_count", "expected_counts"), [(4, {2: 1.0}), (5, {})])
def test_excess_disk_time_is_limited_only_if_other_jobs_may_need_it(server_count, expected_counts):
    """Job 3 uses none of its booking, which still counts: the jobs hold 3.5 disks."""
    tracker = UsageTracker("east")
    for now in range(100, 110):
        limits = tracker.start_round(now, PLANS)
        for index in range(server_count):
            tracker.record_status(build_status(now), build_status(now + (index < 2)))
    assert limits.disk_counts == expected_counts
