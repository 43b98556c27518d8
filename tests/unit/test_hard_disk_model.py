"""The timing and command order of the modelled hard disk."""

import random

import pytest

from costage.testbed.hard_disk_model import Command, Mechanism, SharedState

MIB = 2**20


def run_random_reads(length, queue_depth, state):
    """Return the commands a second."""
    mechanism, generator, now = Mechanism(state), random.Random(0), 0.0
    for _ in range(1000):
        while len(mechanism.queue) < queue_depth:
            mechanism.queue.add_command(Command(generator.randrange(10**13), length, False, now, 0))
        _, now = mechanism.start_command()
    assert (state.read_byte_count, state.busy_time) == (1000 * length, pytest.approx(now))
    return 1000 / now


@pytest.mark.parametrize(
    ("length", "queue_depth", "speed", "expected_rate"),
    [(4096, 1, 1.0, 83), (4096, 16, 1.0, 163), (4096, 128, 1.0, 183), (MIB, 1, 1.0, 58), (MIB, 1, 0.2, 11.6)],
)
def test_rate_of_random_reads(length, queue_depth, speed, expected_rate):
    rate = run_random_reads(length, queue_depth, SharedState(speed_loss=1 - speed))
    assert rate == pytest.approx(expected_rate, rel=0.01)


def test_interleaved_runs_cost_one_seek_each():
    mechanism = Mechanism(state := SharedState())
    for index in range(8):
        for start in (10**9, 10**10):
            mechanism.queue.add_command(Command(start + index * MIB, MIB, False, 0.0, 0))
    while mechanism.queue:
        mechanism.start_command()
    assert (state.command_count, state.seek_count) == (16, 2)


@pytest.mark.parametrize(("is_write", "max_latency"), [(True, 0.11), (False, 0.6)])
def test_endless_stream_does_not_starve_a_read(is_write, max_latency):
    mechanism, now = Mechanism(SharedState()), 0.0
    read = Command(10**12, 4096, False, 0.0, 0)
    for index in range(1000):
        mechanism.queue.add_command(Command(index * MIB, MIB, is_write, now, 0))
        command, now = mechanism.start_command()
        if index == 0:
            mechanism.queue.add_command(read)
        elif command == read:
            break
    assert now < max_latency
