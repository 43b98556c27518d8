"""The shaping does what the topology says, measured with plain sockets.

A busy machine can only lower a rate or raise a delay, so caps and minimum delays have tight bounds, and the opposite
bounds are loose.
"""

import socket
import threading
import time
from contextlib import suppress

import pytest

from costage.testbed import Link, Server, Site, Tape, Topology, wait_until
from costage.testbed.tape_content import generate_content, matches_content

PORT = 7000
CHUNK_SIZE = 2**18


@pytest.fixture(scope="module")
def topology():
    return Topology(
        sites=(Site("a", servers=(Server(count=2, rate=20e6),)), Site("b", servers=(Server(),)), Site("c")),
        links=(Link(("a", "b"), round_trip=0.04, rate=10e6), Link(("a", "c"), round_trip=0.01)),
        tape=Tape(drives=1),
        mtu=9000,
    )


def serve_probes():
    """Echo datagrams, and stream generated content to each TCP connection."""

    def stream_content(connection):
        with connection, suppress(OSError):
            for offset in range(0, 2**30, CHUNK_SIZE):
                connection.sendall(generate_content("stream", offset, CHUNK_SIZE))

    def accept_connections(listener):
        while True:
            threading.Thread(target=stream_content, args=listener.accept()[:1]).start()

    threading.Thread(target=accept_connections, args=[socket.create_server(("", PORT))]).start()
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        endpoint.bind(("", PORT))
        for received_count in range(10**6):
            endpoint.sendto(b"%d" % received_count, endpoint.recvfrom(16)[1])


def send_probes(address, count, timeout=0.5):
    """Send `count` datagrams together, and return the server's counter from each reply."""
    replies = []
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint, suppress(TimeoutError):
        endpoint.settimeout(timeout)
        for _ in range(count):
            endpoint.sendto(b"probe", address)
        while len(replies) < count:
            replies.append(int(endpoint.recv(16)))
    return replies


def measure_round_trip(address):
    durations = []
    for _ in range(10):
        start = time.monotonic()
        assert send_probes(address, 1, timeout=5)
        durations.append(time.monotonic() - start)
    return min(durations)


def measure_rate(address, size):
    with socket.create_connection(address, timeout=30) as connection:
        start, offset = time.monotonic(), 0
        while offset < size:
            data = connection.recv(CHUNK_SIZE)
            assert data and matches_content("stream", offset, data)
            offset += len(data)
        return offset / (time.monotonic() - start)


@pytest.fixture(scope="module")
def addresses(testbed):
    assert testbed.get_status().shaped
    names = ("agent-a", "agent-b", "server-a-0", "server-a-1")
    addresses = {name: (testbed.get_process(name).address.partition(":")[0], PORT) for name in names}
    for name in names:
        testbed.start_function(name, serve_probes)
    wait_until(lambda: testbed.run_function("c", lambda: all(send_probes(each, 1) for each in addresses.values())))
    return addresses


def test_links_have_their_round_trips(testbed, addresses):
    assert testbed.run_function("a", measure_round_trip, addresses["server-a-0"]) < 0.01
    assert 0.01 <= testbed.run_function("c", measure_round_trip, addresses["agent-a"]) < 0.03
    assert 0.03 <= testbed.run_function("c", measure_round_trip, addresses["agent-b"]) < 0.05
    assert 0.04 <= testbed.run_function("b", measure_round_trip, addresses["agent-a"]) < 0.06


@pytest.mark.parametrize(("source", "destination"), [("a", "b"), ("b", "a")])
def test_link_caps_and_counts_each_direction(testbed, addresses, source, destination):
    def get_byte_count():
        links = testbed.get_status().links
        return next(link.byte_count for link in links if (link.source, link.destination) == (source, destination))

    initial_count = get_byte_count()
    assert 5e6 < testbed.run_function(destination, measure_rate, addresses[f"agent-{source}"], 15e6) <= 10.2e6
    assert 15e6 < get_byte_count() - initial_count < 22e6


def test_server_rate_is_capped_slowed_and_restored(testbed, addresses):
    testbed.faults.slow_server("server-a-0", 0.2)
    assert 2e6 < testbed.run_function("a", measure_rate, addresses["server-a-0"], 4e6) <= 4.3e6
    assert 10e6 < testbed.run_function("a", measure_rate, addresses["server-a-1"], 20e6) <= 21e6
    testbed.faults.restore_server("server-a-0")
    assert 10e6 < testbed.run_function("c", measure_rate, addresses["server-a-0"], 20e6) <= 21e6


def test_degraded_link_drops_packets_and_recovers(testbed, addresses):
    address = addresses["agent-a"]
    testbed.faults.degrade_link("a", "c", loss=0.3, round_trip=0.1)
    # 49% of 200 probes survive both directions; the bounds are six standard deviations.
    assert 55 < len(testbed.run_function("c", send_probes, address, 200, timeout=1.5)) < 141
    testbed.faults.degrade_link("a", "c", round_trip=0.1, rate=2e6)
    assert testbed.run_function("c", measure_round_trip, address) >= 0.1
    assert testbed.run_function("c", measure_rate, address, 2e6) <= 2.2e6
    testbed.faults.restore_link("a", "c")
    wait_until(lambda: testbed.run_function("c", measure_round_trip, address) < 0.03)
    assert len(testbed.run_function("c", send_probes, address, 200, timeout=5)) == 200


def test_tcp_stream_is_intact_when_frames_lose_segments(testbed, addresses):
    def count_lost_packets():
        return sum(link.lost_packet_count for link in testbed.get_status().links if link.source == "a")

    initial_count = count_lost_packets()
    testbed.faults.degrade_link("a", "c", loss=0.02)
    testbed.run_function("c", measure_rate, addresses["agent-a"], 3000 * 9000)
    testbed.faults.restore_link("a", "c")
    assert 20 < count_lost_packets() - initial_count < 140


def test_one_way_partition_drops_only_one_direction(testbed, addresses):
    address = addresses["agent-b"]
    [initial_count] = testbed.run_function("c", send_probes, address, 1, timeout=5)
    for side, other_side, probe_count in (("a", "b", 3), ("b", "a", 10)):
        testbed.faults.partition_network(side, other_side, one_way=True)
        assert testbed.run_function("a", send_probes, address, probe_count) == []
        testbed.faults.heal_network(side, other_side, one_way=True)
    assert testbed.run_function("a", send_probes, address, 1, timeout=5) == [initial_count + 10 + 1]


def test_partition_isolates_one_host(testbed, addresses):
    testbed.faults.partition_network("server-a-0")
    for site in ("a", "b"):
        assert not testbed.run_function(site, send_probes, addresses["server-a-0"], 1)
        assert testbed.run_function(site, send_probes, addresses["server-a-1"], 1, timeout=5)
    testbed.faults.heal_network()
    assert testbed.run_function("b", send_probes, addresses["server-a-0"], 1, timeout=5)
