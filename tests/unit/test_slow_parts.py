"""Whatever makes no progress is left while there is an alternative, and nothing that is merely busy is."""

import time
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from costage.broker.leader.election import Election
from costage.model.disk_monitor import parse_counters, record_counters
from costage.model.errors import AuthenticationError, NotLeaderError
from costage.model.progress import MIN_RECOVERY_TIME, ProgressMonitor
from costage.protocol.api.admin_api import GetClusterStatus
from costage.protocol.api.upload_api import ReserveUpload
from costage.protocol.rpc.async_client import BrokerClient
from tests.unit.test_broker_storage import LOST_TIMEOUT, SERVICE, Cluster

STEP = 0.02


class Device:
    """The kernel's counters of a disk that always has a next command."""

    def __init__(self, *, counts_running_time=True):
        self.monitor = ProgressMonitor()
        self._counts_running_time = counts_running_time
        self._now = self._busy_time = self._command_time = 0.0
        self._command_count = self._sector_count = 0
        self._counters = self._read_counters()

    def _read_counters(self):
        busy_time = self._now if self._counts_running_time else self._busy_time
        text = f"{self._command_count} 0 {self._sector_count} 0 0 0 0 0 32 {round(1000 * busy_time)} 0"
        return parse_counters(self._now, text)

    def run_commands(self, duration, speed, size=4096):
        """Return the verdict after each step."""
        verdicts = []
        for _ in range(round(duration / STEP)):
            self._now += STEP
            self._command_time += STEP * speed
            while self._command_time >= (service_time := 0.012 + size / 200e6):
                self._command_time -= service_time
                self._command_count, self._sector_count = self._command_count + 1, self._sector_count + size // 512
                self._busy_time = self._now
            old, self._counters = self._counters, self._read_counters()
            record_counters(self.monitor, old, self._counters)
            verdicts.append(self.monitor.is_slow)
        return verdicts


@pytest.mark.parametrize(("speed", "size"), [(1, 4096), (1, 2**24), (0.5, 4096), (0.3, 2**20)])
def test_saturated_disk_is_not_slow(speed, size):
    assert not any(Device().run_commands(600, speed, size))


@pytest.mark.parametrize("counts_running_time", [True, False])
@pytest.mark.parametrize("speed", [0, 0.01, 0.1])
def test_disk_is_slow_within_seconds_and_until_it_is_measured_fast(speed, counts_running_time):
    device = Device(counts_running_time=counts_running_time)
    device.run_commands(3600 * STEP, 1)
    assert device.run_commands(2.5, speed)[-1]
    assert all(device.run_commands(60, speed))
    device.monitor.record_interval(3600, 0, 0)
    assert device.monitor.is_slow
    assert not device.run_commands(MIN_RECOVERY_TIME + 1, 1)[-1]


def test_disk_that_stalls_repeatedly_stays_slow_in_between():
    device = Device()
    device.run_commands(3, 0)
    assert all(all(device.run_commands(4, 1) + device.run_commands(3, 0)) for _ in range(5))


def slow_site(cluster, site):
    cluster.slow.update(server.name for server in cluster.config.servers if server.site == site)
    cluster.advance_time(0.5)


def list_sites(reservation):
    return {replica.site for replica in reservation.replicas}


def test_saves_avoid_slow_disks_only_beyond_parity_and_beside_two_fast_sites():
    cluster = Cluster()
    cluster.slow.add("east-0")
    cluster.advance_time(0.5)
    assert cluster.call(GetClusterStatus(), SERVICE).slow_disks == ("east-0",)
    assert list_sites(cluster.reserve_upload("a", "/outputs/ada/a")) == {"east", "archive"}
    slow_site(cluster, "east")
    assert list_sites(cluster.reserve_upload("b", "/outputs/ada/b")) == {"archive", "west"}
    slow_site(cluster, "archive")
    assert list_sites(cluster.reserve_upload("c", "/outputs/ada/c")) == {"west", "east"}
    cluster.slow.clear()
    cluster.advance_time(0.5)
    assert list_sites(cluster.reserve_upload("d", "/outputs/ada/d")) == {"east", "archive"}


def test_renewal_moves_only_a_pending_replica_off_slow_disks():
    cluster = Cluster()
    renewal = ReserveUpload((commit := cluster.reserve_upload()).spec, is_renewal=True)
    slow_site(cluster, "east")
    cluster.core.take_changes()
    assert set(cluster.call(replace(renewal, pending_sites=("archive",))).replicas) == set(commit.replicas)
    assert cluster.core.take_changes() == []
    moved = cluster.call(replace(renewal, pending_sites=("east",)))
    output = cluster.call(replace(commit, replicas=moved.replicas))
    assert cluster.get_states(output.file_id) == {"archive": "SEALED", "east": "DELETING", "west": "SEALED"}


def test_save_leaves_a_slow_site_only_for_a_fast_one():
    cluster = Cluster()
    renewal = ReserveUpload(cluster.reserve_upload().spec, is_renewal=True, pending_sites=("archive",))
    assert list_sites(cluster.call(replace(renewal, slow_sites=("archive", "west")))) == {"east", "archive"}
    assert list_sites(cluster.call(replace(renewal, slow_sites=("archive",)))) == {"east", "west"}
    spec = replace(renewal.spec, upload_id="second")
    assert list_sites(cluster.call(ReserveUpload(spec, slow_sites=("archive",)))) == {"east", "west"}


def test_slow_disks_keep_their_replicas_and_are_never_lost():
    cluster = Cluster()
    output = cluster.call(cluster.reserve_upload())
    slow_site(cluster, "east")
    cluster.advance_time(2 * LOST_TIMEOUT)
    assert cluster.get_states(output.file_id) == {"archive": "SEALED", "east": "SEALED"}


@pytest.mark.parametrize(("offsets", "expected_count"), [((0, 0, 0), 3), ((7200, 0, 0), 3), ((7200, 7200, 7200), 0)])
async def test_broker_whose_clock_differs_from_most_serves_no_agent(offsets, expected_count):
    agents, follower = [Mock() for _ in offsets], Mock(segments=Mock(is_failing=False))
    election = Election(Mock(agents=agents), Mock(), follower, Mock())
    for agent, offset in zip(agents, offsets, strict=True):
        follower.peers.get_status = AsyncMock(side_effect=[Mock(time=time.time() + offset)])
        (monitor := election.monitor_peer(agent)).send(None)
        monitor.close()
    assert election.count_served_agents() == expected_count
    assert [" is 2 h behind " in text for text in follower.impairments] == [True] * (not expected_count)


@pytest.mark.parametrize("rejection_count", [1, 2])
async def test_token_is_invalid_only_if_most_brokers_reject_it(rejection_count):
    attempt_counts = dict.fromkeys("abc", 0)

    async def call_broker(address, request, **options):
        attempt_counts[address] += 1
        if address in "ab"[:rejection_count]:
            raise AuthenticationError("the token has expired")
        if attempt_counts[address] < 2 or address != "c":
            raise NotLeaderError("a standby")
        return "reply"

    call = BrokerClient(Mock(call=call_broker), list("abc")).call(GetClusterStatus())
    if rejection_count == 1:
        assert await call == "reply"
    else:
        with pytest.raises(AuthenticationError):
            await call
