"""How the mount turns the kernel's read requests into the client's."""

import random

from hypothesis import given
from hypothesis import strategies as st

from costage.access.mount.cache_policy import CachePolicy
from costage.access.mount.runs import RunReader

CONTENT = random.Random(0).randbytes(20 * 2**20)
REQUEST_SIZE = 2**17


class RecordingFile:
    def __init__(self):
        self.lengths = []

    def pread_chunks(self, offset, length):
        self.lengths.append(length)
        return [CONTENT[offset : offset + length]]

    def read_ranges(self, ranges):
        return self.pread_chunks(*ranges[0])

    def close(self):
        pass


def read_runs(runs):
    """Read each `(offset, request count, request size)`, and return the lengths that the client was asked for."""
    file = RecordingFile()
    reader = RunReader(file, [0])
    for start, count, size in runs:
        for offset in range(start, start + count * size, size):
            assert b"".join(reader.read_chunks(offset, size)) == CONTENT[offset : offset + size]
    reader.close()
    return file.lengths


@given(st.lists(st.tuples(st.integers(0, len(CONTENT)), st.integers(1, 5), st.integers(1, REQUEST_SIZE)), min_size=6))
def test_any_reads_return_their_own_bytes(runs):
    read_runs(runs)


def test_repeated_runs_take_one_request_each_and_no_extra_byte():
    lengths = read_runs([(index * 2**20, 4, REQUEST_SIZE) for index in range(20)])
    assert lengths == [REQUEST_SIZE] * 12 + [4 * REQUEST_SIZE] * 17


def test_irregular_sparse_reads_fetch_few_extra_bytes():
    generator = random.Random(0)
    runs = [(generator.randrange(len(CONTENT)), 1, generator.randrange(10_000, 50_000)) for _ in range(1000)]
    assert sum(read_runs(runs)) < 1.15 * sum(size for _, _, size in runs)


def test_only_a_thread_with_large_reads_bypasses_the_page_cache():
    policy = CachePolicy(is_always_direct=False)
    policy.record_read(1, False, 0, REQUEST_SIZE, len(CONTENT))
    policy.record_read(2, False, 0, 16384, len(CONTENT))
    assert not policy.should_bypass_cache(1)
    policy.can_map_direct_files = True
    assert list(map(policy.should_bypass_cache, (1, 2, 3))) == [True, False, False]
    policy.record_read(1, True, 0, 8192, len(CONTENT))
    policy.record_read(1, False, 0, REQUEST_SIZE, len(CONTENT))
    assert not policy.should_bypass_cache(1)
